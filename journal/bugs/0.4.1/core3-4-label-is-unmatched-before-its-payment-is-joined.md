# core3-4, core3-5: a held label became unmatched while its payment was live

- **Found by** a model that tested 0.4.1. Another model reproduced both on six processes, and each example had label 0.
  - core3-4: a backfill was acknowledged while the coordinators were down, and its labels passed `retention` before the next cut.
  - core3-5: the aliases' watermark postponed a payment's expiry, and its alias arrived after its label had passed `retention`.
- **Cause.** A prediction's expiry waits for cuts and frontiers. A held label's followed the clock, and nothing could claim an unmatched one.
- **Fix.** A new prediction claims the events that were within the retention when it was [scored](core3-6-outage-makes-a-late-attempt-prompt.md). A new alias resolves all that a live prediction could own.
  An unmatched event is kept until one retention after the expiry time has passed it, even if it is no longer listed.
- **A mistake of the first version.** An alias's second, rejected id claimed the events that its first had left before the upgrade. The generated comparison found that.
- **Rejected, by reasoning.** Holding labels until the expiry time: without watermarks, none would ever be listed as unmatched. Letting every live prediction claim unmatched events: rule 6 refuses one that was unmatched before the payment was sent.
- **Tests.** `DelayedJoinTest`, whose four cases of these failed before, and `PartitionStorePropertyTest.everyQueryMatchesTheNaiveJoinWithDelayedRecords`. Its model has the new rule for finalized cuts, and the earlier one for the others.
- **Cost.** `/v1/unmatched-labels` can list an event that is matched later, and a postponed expiry keeps unmatched events on disk too. The join's manifest has one more component. It applies from `upgrade finalize` on.

## check8-2: an alias brought back a label that was unmatched before its payment

- **Found by** a model that tested this fix. The label preceded a backfill, and labelled it only if the alias came last.
- **Cause.** The alias's partition does not know when the payment was scored, and the payment's took the event for a new one.
- **Fix.** The outbox marks an unmatched event. A later payment refuses it if it was scored after that event's deadline, which `RecordDelays` gives within 5 s of wall time. Within that time, the payment gets the label.
- **Tests.** `DelayedJoinTest.anAliasResolvesOnlyALabelThatWasHeldWhenItsPaymentWasScored` and the generated comparison. The tester's script passes.
- **Cost.** One more kind of entry in the outboxes. The refused event is listed under its request id.
