# state-112: retries of joined records change while every joiner has a fault

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** They got another score from 11 s after every joiner's fsync hung. Before, they got their answer or 503.
- **Cause.** Since the fix of [state-82](state-82-stalled-joiners-block-old-payments.md), such a join counts as down, so that scoring goes on.
- **Open, and no fix was tried.** It is a further trigger of K15 in the known issues, and has no test of its own.
