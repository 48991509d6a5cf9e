# admin-4: a repeated command did not say what the first had done

Found by an independent tester, which is a model. After a lost reply, `declare-data-lost` said that no data had to be given up, and `tokens revoke` got 404.

## Cause

The controller kept neither result.

## Fix

It stores the last 1,000 declared losses, and lists them again with their time. It stores the last 100 revoked names; any other name still gets 404.
A controller that fails between a module's commit and that of its losses still leaves them only in its log.

## Tests

`MembershipTest.aRepeatedDeclarationListsTheEarlierLosses` and `AccessTest.tokensChangeOnEveryNodeAndOnOpenConnections` failed before the fix.
