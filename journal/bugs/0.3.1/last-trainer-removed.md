# `nodes remove` accepted the last trainer

Found by an independent tester, which is a model, as a lead. The cluster then published no more models.

## Cause and fix

A trainer holds no data, so nothing listed it as required. Its removal now gets 409 unless another trainer is a member and is not draining.

## Test

`MembershipTest.theLastTrainerCannotBeRemoved`, which failed before the fix.
