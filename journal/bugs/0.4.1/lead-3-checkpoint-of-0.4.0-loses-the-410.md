# lead-3: a checkpoint of 0.4.0 lost the change feed's 410

- **Found by** a model that read 0.4.1 before its release.
- **Cause.** That release does not store the last cut that emitted overdue examples, and the absent value was read as 0. A consumer that had missed such examples got an empty 200.
- **Fix.** It is read as the checkpoint's cut, if a row of the store had passed the retention by then.
- **Wrong at first (check9-5).** Without that condition, another model got 410 in a cluster that was a minute old, from a cut before the first frontier.
- **Test.** `OverdueCutTest`.
- **Cost.** A read from before the upgrade also gets 410 if its examples were emitted in time, and may have expired since.
