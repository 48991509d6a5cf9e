# state-62: `models pause` during `models pin` left another version pinned

- **Found by** a model, by reading. It was first ruled out, although a 4xx promises that nothing was stored.
- **Symptom.** The pin got a 409, and the newest version stayed pinned. `models resume` did the same, and both also to `models import`.
- **Cause.** A pin sets its flag and then publishes. Since [training-12](training-12-failed-pin-replaces-a-later-one.md), any later command cancelled the second step.
- **Fix.** After a pause or resume, a pin that is still running goes on until its deadline, as if it had been given after them. A pin that has already failed stays cancelled.
- **Rejected.** Undoing the first step, which could undo a concurrent pin that succeeded.
- **Not changed.** A later pin, import, rollback or unpin still gives it a 409, and leaves what both commands in order would have.
- **Test.** `RepeatedCommandTest.aPinIsCancelledOnlyByACommandThatChoosesAModel` failed before with a pause and with a resume. `aPinPastItsDeadlinePublishesNothingAfterAPause` covers the limit.
- **Cost.** Two messages between nodes have a further field.
