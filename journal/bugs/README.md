# Bugs by mechanism

Each report has a bug's symptom, cause, fix and test as of the release that its directory names. Release 0.4 replaced several of these mechanisms, and with them their fixes,
so each section links the present design. [Known issues](../../README.md#known-issues) lists what is open.

## Release 0.4.1

By ID. The sections after this one have the earlier releases' bugs.

- [access-1, access-2: payments that were declared lost stayed in the aggregates](0.4.1/access-1-lost-payments-stay-in-aggregates.md)
- [access-3: a call in progress outlived its token](0.4.1/access-3-revoked-token-publishes-model.md)
- [access-4: a long `training.interval` kept erased records past the deadline](0.4.1/access-4-long-interval-keeps-checkpoints.md)
- [access-5: one waiting erasure blocked all later ones](0.4.1/access-5-waiting-erasure-blocks-later-ones.md)
- [access-6: `erase --feature` deleted another cardholder's payment](0.4.1/access-6-erase-deletes-another-cardholders-payment.md)
- [access-7: after a pause, gRPC served reads to a revoked token](0.4.1/access-7-grpc-serves-revoked-token.md)
- [access-8: a declaration that lost nothing marked every later manifest](0.4.1/access-8-declaration-without-loss.md)
- [candidates-1: an honest model that reads merchant features was refused after an import of history (partly open)](0.4.1/candidates-1-check-lacks-merchant-features.md)
- [check1-1: a hedged redelivery replaced the served record](0.4.1/check1-1-hedged-redelivery-replaces-the-served-record.md)
- [check1-2: `erase --feature` took another cardholder's payment for a retry](0.4.1/check1-2-erase-takes-another-payment-for-a-retry.md)
- [check1-3: a backfilled payment expired before its cut was joined](0.4.1/check1-3-backfill-expires-before-it-is-joined.md)
- [check2-1: a rebooted scorer with one live peer and no coordinator does not score (open)](0.4.1/check2-1-rebooted-scorer-with-one-peer-refuses.md)
- [check2-2: on full disks, the members of a closed group refused watermarks](0.4.1/check2-2-closed-group-refuses-watermarks.md)
- [check2-3: `restore` accepted a host that TLS cannot verify](0.4.1/check2-3-restore-accepts-host-with-underscore.md)
- [check2-4: `erase` waited for copies of aggregates that were deleted](0.4.1/check2-4-erase-waits-for-deleted-copies.md)
- [check2-5: a forming group stopped a rebooted machine from scoring in its intact group](0.4.1/check2-5-forming-group-blocks-rebooted-scorer.md)
- [check2-6: restarts on full disks stopped every flush](0.4.1/check2-6-restart-on-full-disks-stops-flushes.md)
- [check2-6b: restarts on full disks stopped flushes if the gaps did not fit](0.4.1/check2-6b-gap-does-not-fit.md)
- [check3-1: a large key's retry gets another `distinct_count` (open)](0.4.1/check3-1-retry-of-a-large-key-differs.md)
- [check3-2: `recover-copy` set the copy's own logs aside](0.4.1/check3-2-recover-copy-sets-own-log-aside.md)
- [check4-1: a later fraud label revived a withdrawn `declined`](0.4.1/check4-1-fraud-revives-a-withdrawn-decline.md)
- [check4-2: withdrawing a false `declined` restored the legitimate payments, but not the frauds](0.4.1/check4-2-withdrawn-decline-leaves-frauds-stopped.md)
- [check4-3: an imported model's declines made the history's declines train as legitimate](0.4.1/check4-3-imported-declines-train-as-legitimate.md)
- [check4-4: retained scores kept the effect of corrected labels](0.4.1/check4-4-retained-scores-keep-corrected-labels.md)
- [check4-5: after an import, false retractions lowered the level that the gate holds (partly open)](0.4.1/check4-5-false-retractions-lower-the-held-level.md)
- [check5-1: a restore expired held labels by the backup's retention](0.4.1/check5-1-restore-expires-held-labels.md)
- [check5-2: `payments import` dropped a new prediction as a retry](0.4.1/check5-2-import-drops-a-row-as-a-retry.md)
- [check5-3: a scorer of 0.4.0 ignored `--rejected-count`](0.4.1/check5-3-old-scorer-ignores-the-rejected-count.md)
- [check5-4: `payments import` lost a dated label near the retention's limit](0.4.1/check5-4-import-loses-a-dated-label-near-the-retention.md)
- [check6-1: a restore emptied the training sample by the backup's retention](0.4.1/check6-1-restore-empties-the-training-sample.md)
- [clients-1, clients-4, clients-5: a decline rate's threshold was fitted to part of a day](0.4.1/clients-1-threshold-fits-part-of-a-day.md)
- [clients-2: `policy set --decline-rate` failed while the join was down](0.4.1/clients-2-decline-rate-needs-the-join.md)
- [clients-3: `payments import` accepted an aggregate's key that was formatted as a number](0.4.1/clients-3-import-keeps-reformatted-key.md)
- [core2-1: a snapshot hides a loss in two zones (fixed where any evidence survives)](0.4.1/core2-1-snapshot-hides-loss-in-two-zones.md)
- [check6-2: a backfilled payment expired unread while the join was down](0.4.1/check6-2-backfill-expires-while-the-join-is-down.md)
- [config-2: a longer retention kept expired records on the disks](0.4.1/config-2-longer-retention-keeps-expired-records.md)
- [core2-2: with TLS, a machine whose clock was far off never rejoined](0.4.1/core2-2-tls-with-a-wrong-clock.md)
- [core2-3: after a correction of the clocks, every aggregate was missing for hours](0.4.1/core2-3-clock-correction-disables-aggregates.md)
- [core2-4: `clock confirm` made the next attempt of a recent payment late](0.4.1/core2-4-attempt-after-clock-confirm.md)
- [core2-5: an attempt overwrote another use of its id in the aggregates](0.4.1/core2-5-attempt-overwrites-other-use.md)
- [core2-6: with `--log-dir`, a recovered copy never formed a quorum](0.4.1/core2-6-recovered-copy-with-newer-log-directory.md)
- [core2-7: a congested link to the controller's node stopped the join](0.4.1/core2-7-congested-controller-stops-the-join.md)
- [core3-1: when a partition ended, an old request got the previous policy's decision](0.4.1/core3-1-old-request-gets-previous-policy.md)
- [core3-2: `policy set` succeeded although two of three scorers could not learn of it](0.4.1/core3-2-policy-passes-undelivered-scorers.md)
- [core3-3: after a failover of the join, exports followed an earlier retention](0.4.1/core3-3-replaying-store-uses-an-earlier-retention.md)
- [core4-1: a pushed version hid a missing policy](0.4.1/core4-1-pushed-version-hides-a-policy.md)
- [core3-4, core3-5: a held label became unmatched while its payment was live](0.4.1/core3-4-label-is-unmatched-before-its-payment-is-joined.md)
- [core3-6: after an outage of the coordinators, a late attempt replaced the record (partly open)](0.4.1/core3-6-outage-makes-a-late-attempt-prompt.md)
- [core4-2: a policy that no scorer had heard of took effect in the past](0.4.1/core4-2-unannounced-policy-applies-to-the-past.md)
- [core4-3: separated scorers did not count an added one](0.4.1/core4-3-stale-membership-proves-a-schedule.md)
- [check7-1, check7-2: a reply confirmed what its sender refused](0.4.1/check7-1-peers-confirm-what-they-lack.md)
- [core4-4: a shorter retention expired a backfill that no cut had covered (partly open)](0.4.1/core4-4-shorter-retention-expires-an-uncovered-backfill.md)
- [check7-3: expired copies served stale values without end](0.4.1/check7-3-expired-copies-serve-without-end.md)
- [check9-4, check9-1: `declare-data-lost` emptied a node that counted as congested](0.4.1/check9-4-declaration-empties-a-congested-node.md)
- [D4: a change feed's retry got an empty 200 for examples that had expired](0.4.1/D4-change-feed-skips-expired-examples.md)
- [D6: a manual watermark passed a rejected Kafka message](0.4.1/D6-manual-watermark-passes-a-hold.md)
- [D9: a merchant stayed blocked for weeks after its attack had ended (partly open)](0.4.1/D9-ended-attack-stays-blocked.md)
- [disk-1: a disk without space for one checkpoint had no exit](0.4.1/disk-1-no-space-for-a-checkpoint.md)
- [disk-2: erased rows stayed in aggregates that had no space for a merge (partly open)](0.4.1/disk-2-no-space-for-a-merge.md)
- [erasure-14: a later write of an erased id counted in the aggregates (partly open)](0.4.1/erasure-14-discarded-write-counts.md)
- [estimate-1 and quality-1: precision and recall missed if the delay depends on features](0.4.1/estimate-1-delay-depends-on-the-risk.md)
- [erasure-6: a large erasure looked like a fault of the slow sources](0.4.1/erasure-6-erased-payments-look-like-a-fault.md)
- [estimate-2, training-8: a declined attack took the nowcast to 1, and publishing stopped](0.4.1/estimate-2-declined-attack-stops-publishing.md)
- [feed-1: false `declined` labels raised the scores 2.4 times](0.4.1/feed-1-false-declines-raise-scores.md)
- [feeds-1: an acknowledged alias loses to a later, conflicting one (partly open)](0.4.1/feeds-1-later-alias-wins.md)
- [feeds-2: importing payments that were scored live made them unmeasured](0.4.1/feeds-2-import-removes-exploration-weights.md)
- [feeds-3: after a restore, a source that was added since the backup took watermarks at once](0.4.1/feeds-3-added-source-skips-the-resend.md)
- [feeds-4: after a restore, the alias watermark passed the lost aliases](0.4.1/feeds-4-alias-watermark-passes-a-restore.md)
- [feeds-5: `payments import` moved a label to its payment's time](0.4.1/feeds-5-import-moves-dated-label.md)
- [feeds-6: a directory import skipped an unreadable part](0.4.1/feeds-6-directory-import-skips-a-part.md)
- [feeds-7: a backlog of refused messages made the Kafka connector repeat one poll](0.4.1/feeds-7-refused-messages-repeat-a-poll.md)
- [feeds-8: one payment with an unknown feature failed the others of its batch](0.4.1/feeds-8-lost-feature-fails-other-payments.md)
- [feeds-9: `examples export` hung while one scorer was paused](0.4.1/feeds-9-export-hangs-on-a-paused-scorer.md)
- [full-1: with tens of thousands of large keys, most replies lack values (open)](0.4.1/full-1-many-large-keys-lack-values.md)
- [gate-18: the factor for a faulty source also raised a merchant that it omits (partly open)](0.4.1/gate-18-factor-raises-an-omitted-merchant.md)
- [gate-19: irregular batches of the only source scaled a right model by up to 16](0.4.1/gate-19-batches-move-the-level.md)
- [gate-20: a loss of labels just after `models resume --real` was followed](0.4.1/gate-20-loss-after-a-real-change.md)
- [gate-21: with a longest window of a few hours, the nowcast was 1 and models were refused](0.4.1/gate-21-short-window-refuses-models.md)
- [gate-22: `models resume --real` during a backlog took the scores to a tenth](0.4.1/gate-22-real-change-accepts-a-backlog.md)
- [gate-23: a pilot after an import scales a calibrated model (open)](0.4.1/gate-23-pilot-scales-a-calibrated-model.md)
- [ingest-1: a label with only a date leaked into `fraud_count`](0.4.1/ingest-1-dated-label-leaks-into-fraud-count.md)
- [ingest-2: `labels import` dropped `label_id` and `event_time`](0.4.1/ingest-2-import-drops-label-id.md)
- [ingest-3: `payments import` gave a row's label to another use of its id](0.4.1/ingest-3-label-moves-to-reused-id.md)
- [ingest-4: an import mixed two versions of a file](0.4.1/ingest-4-import-mixes-two-versions.md)
- [ingest-5: a stale broker hid an added partition from the watermark](0.4.1/ingest-5-stale-broker-hides-a-partition.md)
- [tools-1: a topic's only replica hid an added partition](0.4.1/tools-1-only-replica-hides-a-partition.md)
- [tools-3, tools-5: a late report shrank a source](0.4.1/tools-3-late-report-shrinks-a-source.md)
- [tools-4: two resends revise an example that has not changed (open)](0.4.1/tools-4-resends-revise-an-equal-example.md)
- [ingest-6: `exposure` ignored `date_only`](0.4.1/ingest-6-exposure-ignores-dates.md)
- [ingest-7: Parquet's empty string was stored as missing](0.4.1/ingest-7-empty-string-becomes-missing.md)
- [ingest-8: `--for-training` kept a retiring feature](0.4.1/ingest-8-export-keeps-retiring-feature.md)
- [ingest-9: `payments import` filled its heap while the join was down](0.4.1/ingest-9-import-fills-its-heap.md)
- [lead-1: `declare-data-lost` emptied the partitions of a joiner that was starting](0.4.1/lead-1-declaration-empties-a-starting-joiner.md)
- [lead-2: a restored cluster's aggregates counted the payments of `--erasures`](0.4.1/lead-2-restored-aggregates-count-erased-payments.md)
- [lead-3: a checkpoint of 0.4.0 lost the change feed's 410](0.4.1/lead-3-checkpoint-of-0.4.0-loses-the-410.md)
- [J8: `full-disks-3` failed once, and its cluster did not stop](0.4.1/J8-remounted-volume-stays-shut-down.md)
- [J9: the simulator's check of erasures exempted what a job had missed](0.4.1/J9-erasure-check-exempts-its-misses.md)
- [J12: `sources resume` accepted a message that was rejected after the operator's read (partly open)](0.4.1/J12-resume-accepts-an-unread-rejection.md)
- [J13 and K24b: aliases or labels that no watermark covers (open)](0.4.1/J13-alias-watermark-misses-a-source.md)
- [J15: the dead-letter topic lost a message's body after any failed write](0.4.1/J15-dead-letter-loses-the-body.md)
- [J19: `feature_missing` ended on an outage's second day](0.4.1/J19-outage-becomes-its-own-reference.md)
- [J20: `feed_degraded` named the source of `declined` labels after the model declined less](0.4.1/J20-fewer-declines-are-a-degraded-feed.md)
- [J25: `labels import` refused the labels of payments whose expiry was postponed](0.4.1/J25-import-refuses-labels-of-kept-payments.md)
- [leads-1: `PaymentBatchWriter` turned a lone surrogate into `?`](0.4.1/leads-1-batch-replaces-lone-surrogate.md)
- [leads-2: the Java client never found a cluster that had moved behind its seed address](0.4.1/leads-2-client-forgets-its-seeds.md)
- [leads-3: the Kafka connector kept reading a topic that became compacted](0.4.1/leads-3-topic-compacted-later.md)
- [network-1: a copy that lagged an import overrode a current one](0.4.1/network-1-lagging-copy-outvotes-newer.md)
- [operator2-1: a restore revived the expired payments of an erased card](0.4.1/operator2-1-restore-revives-expired-payments.md)
- [operator2-2: a scorer of 0.4.0 ignored `nodes replace --generation`, and the command reported success](0.4.1/operator2-2-earlier-release-ignores-generation.md)
- [operator2-3, operator2-5: the merchants' fraud counts mixed the rules of two releases](0.4.1/operator2-3-merchant-counts-across-the-upgrade.md)
- [operator2-4: a longer retention postponed the purge of an earlier erasure](0.4.1/operator2-4-longer-retention-postpones-a-purge.md)
- [ops-1: a corrected `cold-storage enable` left payments under the first URL](0.4.1/ops-1-changed-bucket-leaves-objects.md)
- [ops-2: a replaced coordinator never joined ZooKeeper if its DNS record was set later](0.4.1/ops-2-replaced-coordinator-keeps-old-address.md)
- [ops-3: `declare-data-lost` ignored a lost object that no committed checkpoint names](0.4.1/ops-3-declare-data-lost-ignores-a-new-object.md)
- [ops-4: with TLS, a host with an underscore was accepted, and no peer could connect to it](0.4.1/ops-4-host-with-underscore.md)
- [ops-5: a restore deleted predictions before a longer retention could be repeated](0.4.1/ops-5-restore-expires-by-the-earlier-retention.md)
- [outside-6: no first backup in a bucket that answers 403 for an absent key](0.4.1/outside-6-bucket-denies-absent-keys.md)
- [outside-10: large gRPC metadata failed its call, or ended the connection](0.4.1/outside-10-large-metadata-ends-the-connection.md)
- [outside-14: epoch seconds as a Parquet DOUBLE were refused](0.4.1/outside-14-epoch-seconds-as-double.md)
- [peak-1: a late witness omitted a key that was small at the request's time](0.4.1/peak-1-late-witness-omits-small-key.md)
- [policy-1: the decline rate drifted while training was paused (partly open)](0.4.1/policy-1-pause-keeps-the-threshold.md)
- [public-2: a slice of an XGBoost 3.2 model was served with wrong scores](0.4.1/public-2-xgboost-slice-loses-categories.md)
- [public-3: an import logged aggregates that contained erased payments](0.4.1/public-3-import-counts-erased-rows.md)
- [public-5: explanations of deep trees were off by up to 1e10](0.4.1/public-5-deep-tree-explanations.md)
- [public-7: a local time in a clock change was guessed](0.4.1/public-7-repeated-local-hour.md)
- [public-8: the example mapping for Stripe left three kinds of ended dispute as fraud](0.4.1/public-8-stripe-mapping-keeps-fraud.md)
- [quality-3: a source's closed days biased a week's fraud rate](0.4.1/quality-3-closed-days-bias-the-fraud-rate.md)
- [quality-4: a sampled report's `payment_count` was an estimate (partly open)](0.4.1/quality-4-payment-count-is-an-estimate.md)
- [ready-1: a scorer that started while the join was down was not ready for 20 s](0.4.1/ready-1-readiness-waits-for-the-join.md)
- [record-1: the example carried another reply than the caller got](0.4.1/record-1-example-has-another-reply.md)
- [record-2: a policy took effect without the scorers](0.4.1/record-2-policy-takes-effect-without-scorers.md)
- [record-3: an old request got the previous version](0.4.1/record-3-old-request-gets-previous-version.md)
- [record-4: a backfilled payment got 200, and never a record or an example](0.4.1/record-4-backfill-expires-before-its-cut.md)
- [record-5: the first label of an expired payment goes to the next use of its id (open)](0.4.1/record-5-label-of-an-expired-payment.md)
- [record-6: manifests omitted some erased examples](0.4.1/record-6-manifests-omit-erased-examples.md)
- [record-7: an erasure's purge emptied all three copies of the aggregates](0.4.1/record-7-purge-empties-every-copy.md)
- [replica-1: a destroyed block of ZooKeeper's log stopped the cluster](0.4.1/replica-1-destroyed-block-of-zookeeper-log.md)
- [replica-2: a torn group commit of ZooKeeper counted as damage](0.4.1/replica-2-torn-group-commit-counts-as-damage.md)
- [replica-3, replica-8: an idle log kept erased and expired records](0.4.1/replica-3-idle-log-keeps-erased-records.md)
- [replica-4: an empty or older disk forgot a seal, so a flush passed an acknowledged label](0.4.1/replica-4-empty-disk-forgets-seal.md)
- [replica-5: a reinstalled scorer acknowledged scores in a deleted group](0.4.1/replica-5-reinstalled-scorer-acknowledges-in-deleted-group.md)
- [replica-6: a lost commit of ZooKeeper changed a flushed cut](0.4.1/replica-6-lost-metadata-commit-changes-cut.md)
- [replica-7: `now` goes back after every machine has rebooted (partly open)](0.4.1/replica-7-now-goes-back-after-a-reboot.md)
- [replica-9: repeated power losses left every log of ZooKeeper "damaged"](0.4.1/replica-9-repeated-power-loss-tears-every-log.md)
- [replica-10: a snapshot acknowledges with a replaced machine (open)](0.4.1/replica-10-snapshot-beside-a-replaced-machine.md)
- [restore-1: a longer retention deleted the predictions whose expiry was postponed](0.4.1/restore-1-longer-retention-deletes-postponed-predictions.md)
- [restore-2: a second replacement at one address did nothing, and reported success](0.4.1/restore-2-second-replacement-keeps-old-key.md)
- [restore-3: a paused scorer ran `erase` after its deadline](0.4.1/restore-3-erase-after-its-deadline.md)
- [restore-4: two `nodes replace` at once retired two coordinators](0.4.1/restore-4-two-replacements-at-once.md)
- [restore-5: a backup under a held clock was pruned within `--keep`](0.4.1/restore-5-backup-under-a-held-clock.md)
- [review-11: a gap in the cuts rebuilt the aggregates](0.4.1/review-11-restore-builds-the-aggregates-twice.md)
- [review-12: `declare-data-lost` succeeded without giving up a lost partition](0.4.1/review-12-declaration-skips-a-partition.md)
- [seals-1: a version that scorers had served was postponed](0.4.1/seals-1-served-version-is-postponed.md)
- [skew-1: one busy hour made an established merchant new, and halved its scores](0.4.1/skew-1-established-merchant-taken-for-new.md)
- [skew-2: a segment without exploration was approved in full after `retention`](0.4.1/skew-2-unmeasured-segment-is-forgotten.md)
- [skew-3: the learner's fraud rate halved while an imported model declined by a log-only feature](0.4.1/skew-3-explored-payments-have-no-weight.md)
- [skew-4: `--decline-rate 0.02` declined 19% while the newest frontier lagged](0.4.1/skew-4-threshold-fits-old-payments.md)
- [skew-5: a rollback published a model that reads a retired feature](0.4.1/skew-5-rollback-reads-retired-feature.md)
- [skew-6: a model of a new feature declined 30% instead of 2% (partly open)](0.4.1/skew-6-threshold-ignores-a-new-feature.md)
- [skew-7: a decline rate got the threshold of another model](0.4.1/skew-7-decline-rate-races-with-a-version.md)
- [skew-8: `policy clear` stopped publishing with `feed_silent`](0.4.1/skew-8-policy-clear-stops-publishing.md)
- [skew-9: history with reversals caused a `feed_changed` that never ended](0.4.1/skew-9-imported-reversals-cause-feed-changed.md)
- [skew-10: a promotion or a refused import left a pin](0.4.1/skew-10-failed-command-leaves-a-pin.md)
- [skew-11: blocked merchants were approved again during their attack](0.4.1/skew-11-blocked-merchants-are-approved-again.md)
- [skew-12: a card's first payment was scored as the average (partly open)](0.4.1/skew-12-first-payment-is-an-outage.md)
- [status-13: the model page showed stale figures as current](0.4.1/status-13-model-page-shows-stale-figures.md)
- [status-14: the status named a batched source beside a silent partition](0.4.1/status-14-status-names-healthy-partitions.md)
- [status-15: the model page called a feature stable that had been missing for 12 days](0.4.1/status-15-missing-feature-is-stable.md)
- [status-16: the badge blamed the labels for a missing feature](0.4.1/status-16-badge-blames-the-labels.md)
- [status-17: `by` changed a report's figures of the whole period](0.4.1/status-17-segments-change-the-totals.md)
- [status-18: a five-digit year gave "This scorer does not answer"](0.4.1/status-18-invalid-date-blames-the-scorer.md)
- [status-19: the model page ignored a time with a zone, `v30` and a new candidate](0.4.1/status-19-model-page-ignores-input.md)
- [status-20: a stable id had a drift of 1e-27, and ranges were unsorted](0.4.1/status-20-drift-and-ranges.md)
- [tests-1: finished simulators filled the test JVM's heap](0.4.1/tests-1-simulators-fill-the-heap.md)
- [tests-2: a longer retention returned predictions that had left the reads](0.4.1/tests-2-longer-retention-returns-hidden-predictions.md)
- [tests-3: five simulator tests passed only with their seeds' timing](0.4.1/tests-3-simulator-tests-depend-on-timing.md)
- [tests-4: two planted bugs in the aggregates' quorum failed no seed](0.4.1/tests-4-planted-quorum-bugs-fail-no-seed.md)
- [tools-2: a repeated `erase --feature` left `--output` empty](0.4.1/tools-2-repeated-erase-lists-no-ids.md)
- [v7-1: a rare feature disables the decline rate](0.4.1/v7-1-rare-feature-disables-the-decline-rate.md)
- [v7-2: a round in progress replaces a rollback](0.4.1/v7-2-round-replaces-a-rollback.md)
- [v7-3: a second rollback of a pinned imported model published nothing](0.4.1/v7-3-second-rollback-does-nothing.md)
- [velocity-1: with short windows, a late retry counted as a new payment](0.4.1/velocity-1-retry-of-expired-prediction-counts.md)
- [velocity-2: refunds gave a ratio of 1e16](0.4.1/velocity-2-ratio-to-rounding-error.md)
- [velocity-3: a large key's retry got another distinct count](0.4.1/velocity-3-retry-changes-distinct-count.md)
- [velocity-4: a lagging copy served an erased card's count and sum](0.4.1/velocity-4-lagging-copy-serves-erased-key.md)
- [velocity-5: an import counted a dated fraud before its report](0.4.1/velocity-5-dated-fraud-counts-before-its-report.md)
- [velocity-6: quick retries with new event times left a permanent extra row](0.4.1/velocity-6-moved-row-outlives-its-tombstone.md)
- [volume-1: `aggregates add` filled the disks to 0 bytes](0.4.1/volume-1-aggregates-fill-the-disks.md)
- [review-1: an overloading bulk load gets fewer values than half of it (open)](0.4.1/review-1-bulk-requests-expire-in-progress.md)
- [review-2: the change feed answers 410 although nothing was missed (open)](0.4.1/review-2-change-feed-gives-a-needless-410.md)
- [volume-2: a full disk refused the watermarks that would free it](0.4.1/volume-2-full-disk-refuses-watermarks.md)
- [volume-3: slow copies of aggregates made scores wait for seconds, and fail](0.4.1/volume-3-slow-copies-fail-scores.md)
- [volume-4: every answer carried a key's tombstones](0.4.1/volume-4-answers-carry-every-tombstone.md)
- [volume-5: after a latency spike, most values stayed missing](0.4.1/volume-5-window-stays-at-its-minimum.md)
- [workflow-1: the intervals of a new segment or model missed](0.4.1/workflow-1-intervals-miss-recent-payments.md)
- [workflow-2: a customer's confirmation of a declined payment collapsed its segment's scores](0.4.1/workflow-2-confirmed-declines-skew-training.md)
- [workflow-3: `feature_drift` was always on for a large merchant's aggregates](0.4.1/workflow-3-large-merchant-drifts.md)
- [workflow-4: `cold_start` stayed after an import of chargebacks](0.4.1/workflow-4-cold-start-despite-history.md)
- [workflow-5: no form of an int64 category of LightGBM could be imported](0.4.1/workflow-5-lightgbm-integer-category.md)
- [workflow-6: after a first import, `--decline-rate` approved everything until the next round](0.4.1/workflow-6-no-threshold-before-a-round.md)
- [zone-1: a silent zone failed some of the gateways' requests](0.4.1/zone-1-silent-zone-fails-requests.md)

## Copies, snapshots and forks

Design: [explicit-lineage](../decisions/explicit-lineage.md), [reboots-fail-closed](../decisions/reboots-fail-closed.md).

- [K2: a zone's snapshot forked the cuts, and the returning zone lost its branch](0.3.1/K2-forked-history.md)
- [K3: A copy of the directories deleted the original's cold objects](0.3.1/K3-directory-copy-deletes-cold-objects.md)
- [K3b: A copy of the directories names deleted cold objects](0.3.1/K3b-directory-copy-names-deleted-objects.md)
- [K3c: an upgraded copy deleted the cold objects of an original on 0.3.0](0.3.1/K3c-upgraded-copy-deletes-cold-objects.md)
- [K16: a log disk that went back was believed](0.3.1/K16-rollback-with-identity-directory.md)
- [admin-12: the recovery of a copy reused version numbers](0.3.1/admin-12-recovered-copy-reuses-versions.md)
- [admin-14, admin-15: the runbook could not back up some copies](0.3.1/admin-14-admin-15-backup-of-a-copy.md)
- [admin-23: a copy from before the upgrade started without its position](0.3.1/admin-23-copy-from-before-the-upgrade.md)
- [admin-27: a copy that had started beside a newer node could not be recovered](0.3.1/admin-27-copy-beside-a-newer-node.md)
- [admin-28, admin-29: a node with newer data made older ones delete their log](0.3.1/admin-28-admin-29-newer-node-erases-a-copys-log.md)
- [copies-1: stale `access-state` revived a token after a return to 0.3.0](0.3.1/copies-1-stale-access-state.md)
- [copies-2: the recovery of a copy reused cut numbers](0.3.1/copies-2-recovered-copy-reuses-cuts.md)
- [copies-3: a connection that was open before a fork passed the check](0.3.1/copies-3-open-connection-passes-fork-check.md)
- [copies-4: a forked node was accepted with its separate log directory](0.3.1/copies-4-forked-log-directory.md)
- [copies-5: a refused coordinator won every ZooKeeper election](0.3.1/copies-5-refused-coordinator-blocks-election.md)
- [copies-42: a live cluster ignores a watermark after a lost identity directory](0.3.1/copies-42-emptied-position-drops-a-watermark.md)
- [copies-43: a copy's last node brings log-41 back](0.3.1/copies-43-late-node-brings-a-watermark-back.md)
- [copies-44: a second outage brought join-42 back](0.3.1/copies-44-second-outage.md)
- [copies-45: log-43 remains if only a copy's scorers ran beside a newer node](0.3.1/copies-45-only-scorers-had-the-schema.md)
- [core-105: a short rollback forked the metadata although the identity directory was current](0.3.1/core-105-short-rollback-forks-the-metadata.md)
- [log-41, log-44: a recovered copy had a watermark past its lost labels](0.3.1/log-41-log-44-copy-logs-a-watermark.md)
- [log-42: the recovery dropped what a copy had logged in a newer group](0.3.1/log-42-copy-omits-newer-groups.md)
- [log-43: a recovered copy had records of a schema that it had discarded](0.3.1/log-43-copy-forgets-newer-schema.md)
- [log-71: a coordinator that started empty skipped the recovery of a copy](0.3.1/log-71-empty-coordinator-skips-the-recovery.md)
- [log-71b: a copy with an empty archive needs every coordinator for its backup](0.3.1/log-71b-empty-archive-of-a-copy.md)
- [log-81: a scorer stopped saving the log's position once a copy replaced its identity directory](0.3.1/log-81-replaced-identity-directory.md)
- [operator-9, K25, K40: data directories that were put back from a copy](0.3.1/operator-9-directories-put-back.md)
- [storage-2: the backup of a recovered copy hid the original's later backups](0.3.1/storage-2-backup-of-a-copy-hides-later-ones.md)
- [storage-12: a copy that had started once refused its own joiners](0.3.1/storage-12-started-copy-refuses-its-nodes.md)
- [storage-13: a copy accepted a revoked token after its controller restarted](0.3.1/storage-13-copy-accepts-revoked-token.md)

## Backup and restore

Design: [backup-and-restore](../decisions/backup-and-restore.md).

- [K1: a lagging listing cost a kept backup its files](0.3.1/K1-listing-omits-manifest.md)
- [K4: later backups reused a damaged object](0.3.1/K4-backup-reuses-damaged-object.md)
- [admin-3: one damaged archive copy failed every backup](0.3.1/admin-3-damaged-copy-fails-backups.md)
- [admin-10: a paused scorer began a finished backup again](0.3.1/admin-10-finished-backup-begins-again.md)
- [admin-11: a failing backup destroyed the earlier ones](0.3.1/admin-11-failed-backup-destroys-earlier-ones.md)
- [admin-63: one broken link failed every backup](0.3.1/admin-63-backup-with-a-broken-link.md)
- [admin-101: a restored cluster refused valid input until its first controller](0.3.1/admin-101-restored-cluster-refuses-valid-input.md)
- [admin-102: a repeated first start after a restore skipped the download](0.3.1/admin-102-repeated-first-start-skips-the-download.md)
- [archive-1: a backup's listing trusted a coordinator that had lost files](0.3.1/archive-1-listing-trusts-a-wiped-coordinator.md)
- [backup-1: a full location was never pruned](0.3.1/backup-1-full-location-never-prunes.md)
- [backup-2: a lost lease, a stale listing or a bad sector spoiled backups](0.3.1/backup-2-lease-and-read-errors.md)
- [backup-3: a rehearsal's backup became the newest of its source](0.3.1/backup-3-rehearsal-becomes-newest.md)
- [backup-4: a clock that was ahead stopped pruning, and made its backup the newest](0.3.1/backup-4-dates-of-a-clock-that-was-ahead.md)
- [operator-1: one wrong clock deleted every backup](0.3.1/operator-1-wrong-clock-deletes-backups.md)
- [operator-2: a replacement machine needed the expired source backup](0.3.1/operator-2-replacement-needs-deleted-backup.md)
- [operator-3: a restore needed write access to the backup](0.3.1/operator-3-restore-needs-write-access.md)
- [operator-4: pruned objects stayed as hidden files](0.3.1/operator-4-pruned-objects-stay.md)
- [operator-5: a paused scorer stalled a backup](0.3.1/operator-5-backup-with-paused-scorer.md)
- [operator-6: five coordinators allowed no backup during a zone outage](0.3.1/operator-6-no-backup-with-five-coordinators.md)
- [operator-11: a restored node trusted the old cluster's position files](0.3.1/operator-11-restore-on-surviving-machine.md)
- [reading-4: `s3:/bucket` was taken for a directory](0.3.1/reading-4-bucket-url-taken-for-a-directory.md)
- [Consecutive backups stopped all deletion in the bucket](0.3.1/review-lead-9-backups-stop-deletion.md)
- [state-113: a restored node that repeats its first start exits if the backup is gone](0.3.1/state-113-repeated-first-start-needs-the-backup.md)
- [storage-1: `restore` selected the source's backup over the restored cluster's](0.3.1/storage-1-restore-selects-the-source.md)
- [storage-11: a killed backup made `restore` select an older one](0.3.1/storage-11-killed-backup-changes-the-newest.md)

## Retries and old payments

Design: [old-requests](../decisions/old-requests.md).

- [K15: an old retry was scored again while the join was up](0.3.1/K15-old-retry-scored-again.md)
- [schedule-1: a scorer on an older disk confirmed an incomplete schedule](0.4.0/schedule-1-older-disk-confirms-a-schedule.md)
- [K15b: old requests waited for the failovers of a rolling restart](0.3.1/K15b-old-requests-wait-in-rolling-restart.md)
- [A test waited for training during an outage of the bucket](0.3.1/ci-cold-retry-test-waits-for-training.md)
- [clients-21: one old payment delayed the Java client's current ones](0.3.1/clients-21-old-payment-delays-batch.md)
- [clients-22: old payments that waited for the join made a scorer refuse current ones](0.3.1/clients-22-old-payments-shed-current-ones.md)
- [clients-23: the Java client reported `INVALID_ARGUMENT` for a stored payment](0.3.1/clients-23-refused-payment-is-stored.md)
- [clients-41: an old retry was scored again just after the join had returned](0.3.1/clients-41-retry-after-join-returns.md)
- [clients-46: a retry that expired during its look-up got another score](0.3.1/clients-46-retry-expires-while-it-waits.md)
- [core-11: a scorer took its own partition for an outage of the join](0.3.1/core-11-returning-scorer-takes-join-for-down.md)
- [core-33: an attempt just after a suspend counted as late](0.3.1/core-33-attempt-after-suspend-is-late.md)
- [core-35: a slow failover changed the answers to old retries](0.3.1/core-35-slow-failover-changes-old-retries.md)
- [core-36: a problem of cold storage changed retries of local records](0.3.1/core-36-cold-storage-notice-changes-hot-retries.md)
- [core-61: an old retry changed if a version took effect during its look-up](0.3.1/core-61-version-changes-during-a-look-up.md)
- [core-65: an old retry missed a record whose append was slow](0.3.1/core-65-slow-append-misses-the-flush.md)
- [core-66: old retries changed while a flush waited for a replica group](0.3.1/core-66-waiting-flush-opens-the-breaker.md)
- [core-104: an old attempt got another score just before a restoration](0.3.1/core-104-attempt-before-a-restoration.md)
- [last-1: a pause just before an append let an old retry get another score](0.3.1/last-1-pause-before-an-append.md)
- [One failure of `ClusterCommandTest`](0.3.1/leads-of-one-failed-flush.md)
- [retry-1: an old retry of an id with 16 MiB of records got 503 for good](0.3.1/retry-1-large-history-is-never-answered.md)
- [state-12: waiting bulk streams made a scorer refuse current payments](0.3.1/state-12-bulk-streams-shed-current-payments.md)
- [state-14: a backfill made a scorer refuse another caller's old retries](0.3.1/state-14-backfill-sheds-old-retries.md)
- [state-42: a resumed machine changed old retries](0.3.1/state-42-resumed-machine-changes-old-retries.md)
- [state-43: a failing bucket made old retries skip their flush](0.3.1/state-43-bucket-notice-skips-flush.md)
- [state-61: a slow join counted as down](0.3.1/state-61-slow-join-counts-as-down.md)
- [state-71: coordinators that could not vote blocked old payments](0.3.1/state-71-faulty-coordinators-block-old-payments.md)
- [state-71b, state-71c: a join that was stuck by a partition blocked old payments](0.3.1/state-71b-one-way-partitions-block-old-payments.md)
- [state-81: coordinators with stalled disks blocked old payments](0.3.1/state-81-stalled-coordinators-block-old-payments.md)
- [state-82: joiners with stalled disks blocked old payments](0.3.1/state-82-stalled-joiners-block-old-payments.md)
- [state-111: a scorer that was paused during a look-up scored with an outdated version](0.3.1/state-111-pause-during-a-look-up.md)
- [state-112: retries of joined records change while every joiner has a fault](0.3.1/state-112-retries-change-while-all-joiners-fail.md)
- [One old payment halved a young cluster's scores (training-3)](0.3.1/training-3-old-payment.md)
- [training-6, history-5, api-3, operator-10: retiring a feature changed a retry's score](0.3.1/training-6-retirement-changes-retry.md)
- [training-9, history-12, api-12: a retry across the horizon missed its record](0.3.1/training-9-retry-across-horizon.md)

## Clocks and suspends

Design: [verified-clock-steps](../decisions/verified-clock-steps.md).

- [K35: a watermark from the future stalled its partition](0.3.1/K35-future-watermark-stalls-partition.md)
- [clock-1: a feature's retirement or restoration kept a wrong time](0.3.1/clock-1-retirement-keeps-wrong-time.md)
- [core-1, core-2: a suspended machine trusted its monotonic clock](0.3.1/core-1-suspend-keeps-leases.md)
- [core-15: one node with an undone retirement stopped scoring on every scorer](0.3.1/core-15-undone-retirement-stops-scoring.md)
- [core-31: a watermark just after a suspend was lowered](0.3.1/core-31-suspend-lowers-watermark.md)
- [core-32: a resumed machine answered 400 to valid times](0.3.1/core-32-resumed-machine-refuses-valid-times.md)
- [join-41: after a corrected clock error, no early label reached its payment](0.3.1/join-41-early-labels-after-a-corrected-clock.md)
- [join-71: a payment that was logged during a wrong step never got its early label](0.3.1/join-71-early-label-lost-in-a-wrong-step.md)
- [state-11: a restored feature was dropped after the clocks stepped back](0.3.1/state-11-restored-feature-after-a-short-step.md)
- [state-13: a rollback had no effect after a correction of the clocks](0.3.1/state-13-rollback-after-step-back.md)
- [state-41: a resumed machine lowered correct watermarks](0.3.1/state-41-resumed-machine-lowers-watermark.md)

## Expiry and erasure

Design: [expiry](../decisions/expiry.md).

- [K19: The change feed has expired predictions after an outage](0.3.1/K19-change-feed-shows-expired.md)
- [K42, K43: expired records were kept without a bound](0.3.1/K42-K43-erasure.md)
- [X25: a recent version got 410 from `models reproduce`](0.3.1/X25-reproduction-expiry.md)
- [clients-42: `payments import --skip-expired` failed after a restore](0.3.1/clients-42-row-expires-while-deletion-lags.md)
- [core-4: an early label expired with the earlier use of its id](0.3.1/core-4-early-label-expires-with-earlier-use.md)
- [core-5, core-7: a short outage of the join, or a slow scan, hid late examples](0.3.1/core-5-outage-hides-late-examples.md)
- [core-6: the feed had no late example during an expiry lag](0.3.1/core-6-no-late-examples-after-outage.md)
- [core-34 = clients-43: after an outage, an acknowledged label was in no call](0.3.1/core-34-label-vanishes-after-outage.md)
- [erasure-1: a frontier that stood still delayed the erasure](0.3.1/erasure-1-stalled-frontier-delays-erasure.md)
- [erasure-4: a file with backfilled records was erased at the edge of the deadline](0.3.1/erasure-4-backfilled-file-erased-late.md)
- [erasure-13: nodes that had missed an erasure exported its rows](0.4.0/erasure-13-stale-nodes-export-erased-rows.md)
- [expiry-1: exports had expired predictions while the join lagged](0.3.1/expiry-1-exports-while-the-join-lags.md)
- [expiry-2: the change feed had expired predictions while the join lagged](0.3.1/expiry-2-change-feed-while-the-join-lags.md)
- [history-8: A record was dropped if the first record of its id had expired](0.3.1/history-8-attempt-dropped-after-expiry.md)
- [join-2: The cuts after a long outage expired early](0.3.1/join-2-cuts-expire-early-after-outage.md)
- [join-42: a label vanished if its payment expired after the newest watermark](0.3.1/join-42-label-behind-a-trailing-watermark.md)
- [join-43: a scorer that rebooted during a stall showed expired changes](0.3.1/join-43-rebooted-scorer-shows-expired-changes.md)
- [storage-3: the first version after an outage of training could not be reproduced](0.3.1/storage-3-reproduction-after-an-outage.md)
- [training-5 = history-6: A prediction that expired before its frontier got no example](0.3.1/training-5-no-examples-at-minimum-retention.md)

## The log and disks

Design: [log-protocol](../decisions/log-protocol.md), [disk-faults](../decisions/disk-faults.md).

- [K8: the connector trusts an unmarked offset](0.3.1/K8-trusted-offset.md)
- [K33: two suspect log replicas waited for an operator](0.3.1/K33-two-suspect-log-replicas.md)
- [K37: state grows without a bound (open)](0.3.1/K37-growth-during-an-outage.md)
- [K53: two surviving scorers of different groups could not score](0.3.1/K53-two-surviving-scorers.md)
- [core-3: an empty data directory let the log be refilled on the wrong device](0.3.1/core-3-unmounted-log-directory.md)
- [core-62: a node that could not write its positions went on acknowledging](0.3.1/core-62-unwritable-position.md)
- [core-101: a replica with a slow disk never saved its position](0.3.1/core-101-slow-disk-saves-no-position.md)
- [Leads on the log and the operator's tools that were ruled out](0.3.1/leads-of-log-and-operator.md)
- [log-1: a scorer that restarted on a full disk never wrote again](0.3.1/log-1-restart-on-full-log-device.md)
- [log-3: a node with a slow disk kept its roles](0.3.1/log-3-slow-disk-keeps-roles.md)
- [log-4: read errors and a restart left every replica suspect](0.3.1/log-4-read-errors-then-restart.md)
- [log-5: the refill of a sparse stream never ended](0.3.1/log-5-refill-of-sparse-stream.md)
- [log-7: read errors made every replica delete acknowledged records](0.3.1/log-7-read-errors-delete-retired-group.md)
- [log-9: an interrupted append kept expired records in the log](0.3.1/log-9-interrupted-batch-pins-log-file.md)
- [log-10 = operator-8: an interrupted first start left a cluster that never formed](0.3.1/log-10-interrupted-first-start.md)
- [log-72: a healthy scorer with a read-only identity directory confirmed no labels](0.3.1/log-72-read-only-identity-fails-labels.md)
- [meta-111: cuts stopped at 400 ms for each fsync](0.3.1/meta-111-slow-disks-stop-cuts.md)
- [reading-1: the archive took unreadable files for absent ones](0.3.1/reading-1-unreadable-archive-files.md)

## ZooKeeper and the controller

Design: [control-protocol](../decisions/control-protocol.md), [zookeeper-disks](../decisions/zookeeper-disks.md).

- [K67: a coordinator waited for good on an unreadable file](0.3.1/K67-unreadable-zookeeper-log.md)
- [ci-1: a producer's first messages never reached a new partition](0.3.1/ci-1-first-write-to-a-new-partition.md)
- [history-2 = log-2: a controller that could not open connections was never replaced](0.3.1/history-2-controller-without-outbound-connections.md)
- [history-4: a ZooKeeper leader that accepted no connections won every election](0.3.1/history-4-unreachable-zookeeper-leader.md)
- [history-7: a node that could not open connections caused an election every 4 s](0.3.1/history-7-controllers-depose-each-other.md)
- [history-9, connectors-15: a scorer that missed a resize closed windows](0.3.1/history-9-stale-scorer-passes-added-partition.md)
- [history-10, api-8: a scorer that missed a change refused valid input](0.3.1/history-10-stale-scorer-refuses-valid-input.md)
- [log-6: a damaged log of a running ZooKeeper caused an endless reload](0.3.1/log-6-zookeeper-log-damaged-while-running.md)
- [log-101: a restart beside a silent coordinator left no controller](0.3.1/log-101-restart-beside-a-silent-coordinator.md)
- [log-111: a coordinator whose disk was slow during an election never rejoined](0.3.1/log-111-coordinator-never-rejoins.md)
- [log-112: a coordinator that is cut off one way keeps a restarted majority from serving](0.3.1/log-112-one-way-coordinator-blocks-the-gate.md)
- [log-113: with five coordinators, one that is cut off one way can win every election](0.3.1/log-113-relayed-vote-for-a-partitioned-leader.md)
- [meta-112: an intact database was set aside while it could not be refilled](0.3.1/meta-112-intact-database-set-aside.md)
- [reading-2: a second repair deleted the first ZooKeeper database that was set aside](0.3.1/reading-2-first-damaged-database-replaced.md)
- [review-2: cuts stopped after 2^31 of them](0.3.1/review-2-znode-counter-overflow.md)
- [review-3, and K33 for ZooKeeper: two coordinators discarded intact databases](0.3.1/review-3-majority-discards-zookeeper-database.md)

## The join and cold storage

Design: [join-protocol](../decisions/join-protocol.md), [cold-storage](../decisions/cold-storage.md).

- [K28: One lost cold object stops the join](0.3.1/K28-lost-cold-object-stops-join.md)
- [K28b: a lost payment that is scored again counts twice](0.3.1/K28b-lost-payment-counts-twice.md)
- [K29: Exports of large records filled the joiners' heaps](0.3.1/K29-exports-fill-joiner-heap.md)
- [K31: One id's held labels delay the join of all payments](0.3.1/K31-claim-of-held-labels-blocks-join.md)
- [K32: the join lagged while a zone was refilled (open)](0.3.1/K32-join-lags-during-a-refill.md)
- [K36: an input that throws in the joiner or the trainer stops each successor](0.3.1/K36-replayed-input-stops-each-successor.md)
- [K66: A fix of a division by zero had no test](0.3.1/K66-scan-of-closed-store.md)
- [X11: Alias conflicts beyond 64 are not reported](0.3.1/X11-alias-conflicts-unreported.md)
- [admin-62: a lost cold object was given up in one half of a split](0.3.1/admin-62-lost-cold-object-after-a-split.md)
- [cold-1: a restarted joiner got its partitions back before it could read the bucket](0.3.1/cold-1-handover-before-the-bucket-works.md)
- [core-13: a third use of an id claimed a label that preceded the second](0.3.1/core-13-third-use-claims-earlier-label.md)
- [history-3 = log-8: a joiner that accepted no connections kept its partitions](0.3.1/history-3-joiner-without-inbound-connections.md)
- [history-3b: one broken link failed a scorer's exports](0.3.1/history-3b-broken-link-to-one-owner.md)
- [join-1 = history-1: A redelivered label moved to the next use of its id](0.3.1/join-1-label-moves-to-reused-id.md)
- [join-3: A slow consumer lost its scan](0.3.1/join-3-slow-consumer-loses-scan.md)
- [join-4: A repeated alias stopped the join](0.3.1/join-4-repeated-alias-stops-join.md)
- [join-5: A long cut restarted on one joiner after another](0.3.1/join-5-long-cut-restarts.md)
- [join-6: Labels for an id with many uses stopped the join](0.3.1/join-6-many-uses-of-one-id.md)
- [join-44: a look-up missed joined records during a failover's replay](0.3.1/join-44-stale-look-up-during-a-replay.md)
- [state-71c: a joiner that reaches no scorer keeps getting its partitions back](0.3.1/state-71c-joiner-without-scorers-regains-partitions.md)

## Files, imports and mappings

Design: [reading-files](../decisions/reading-files.md).

- [K27: a CSV import trimmed control characters](0.3.1/K27-csv-control-character.md)
- [clients-4: `payments import` stored markers of missing values](0.3.1/clients-4-missing-markers-in-payments.md)
- [clients-5: `payments import` changed four kinds of value](0.3.1/clients-5-values-changed-by-import.md)
- [clients-26: `payments import` appended zeros to `DECIMAL` ids](0.3.1/clients-26-decimal-ids.md)
- [clients-34: a rounded int64 with an exponent was imported](0.3.1/clients-34-rounded-int64-with-exponent.md)
- [clients-61: an Adyen dispute that was lost in arbitration kept label 0](0.3.1/clients-61-adyen-arbitration.md)
- [clients-62: `replay` trained on declined payments as legitimate](0.3.1/clients-62-replay-drops-declines.md)
- [clients-66: three faults of imports and exports](0.3.1/clients-66-import-and-export-options.md)
- [clients-75: a retired feature took the column of its replacement](0.3.1/clients-75-retired-feature-takes-a-column.md)
- [clients-103: `labels import` misread four kinds of file, and sent the watermark](0.3.1/clients-103-misread-label-files.md)
- [clients-104: `payments import` changed string values](0.3.1/clients-104-double-for-a-string-feature.md)
- [connectors-5: floating-point ids were accepted](0.3.1/connectors-5-floating-point-ids.md)
- [connectors-6: an unused time zone column was ignored](0.3.1/connectors-6-time-zone-column.md)
- [connectors-12: imports accepted damaged files](0.3.1/connectors-12-damaged-input.md)
- [files-1: a thousands separator was read as a decimal point](0.3.1/files-1-point-as-thousands-separator.md)
- [files-2: a database's marker for no value was an id](0.3.1/files-2-marker-of-a-missing-value.md)
- [files-3: a header with a quoted line break was not found](0.3.1/files-3-header-with-a-line-break.md)
- [files-4: an unquoted TSV value cannot start with a quote](0.3.1/files-4-unquoted-tsv.md)
- [files-5: an invisible character became part of a feature's name](0.3.1/files-5-invisible-character-in-a-name.md)
- [files-6: a cell's control characters reached the terminal](0.3.1/files-6-control-characters-in-an-error.md)
- [files-7: a full heap gave a stack trace](0.3.1/files-7-stack-trace-of-a-full-heap.md)
- [files-8: an error did not name `--string-columns`](0.3.1/files-8-text-in-a-numeric-column.md)
- [review-4: an all-null Parquet page was refused](0.3.1/review-4-empty-parquet-page.md)

## Completeness and frontiers

Design: [delivery-estimator](../decisions/delivery-estimator.md).

- [K21: completeness was 0.99 while 7 of 9 declines had arrived](0.3.1/K21-completeness-of-rare-events.md)
- [clients-44: a feed that overlapped an import let a frontier pass a paused partition](0.3.1/clients-44-feed-overlaps-an-import.md)
- [clients-45: a second import let a frontier pass a paused partition](0.3.1/clients-45-second-import.md)
- [clients-48: a paused partition without labels held every window](0.3.1/clients-48-paused-partition-without-labels.md)
- [clients-51: an import whose label times were dates hid a paused partition](0.3.1/clients-51-import-with-dates.md)
- [clients-52: the import of one label let a paused partition hold a window](0.3.1/clients-52-small-import.md)
- [clients-54: clients-44 remains for history that 0.3.0 imported](0.3.1/clients-54-overlapped-import-of-0.3.0.md)
- [clients-55: a rebuilt history forgot the imports of 0.3.0](0.3.1/clients-55-rebuilt-history.md)
- [clients-56: 0.3.0's import command brings training-2 back in a new cluster](0.3.1/clients-56-import-command-of-0.3.0.md)
- [clients-76: after the import of 10 labels among 2,900, a paused partition holds a window](0.3.1/clients-76-import-of-ten-labels.md)
- [training-2 = connectors-1: after an import, a paused partition held no frontier](0.3.1/training-2-imported-labels-hide-paused-partitions.md)

## The API and the Java client

Design: [request-limits](../decisions/request-limits.md), [overload](../decisions/overload.md).

- [K39b: a large reply failed on a slow link](0.3.1/K39b-large-reply-on-slow-link.md)
- [K48: refusals under overload took over a second](0.3.1/K48-slow-refusals.md)
- [X19: A consumer that read every second was disconnected](0.3.1/X19-slow-consumer-is-disconnected.md)
- [api-1, history-11: an empty string feature stopped batch scoring](0.3.1/api-1-empty-string-stops-batches.md)
- [api-2: a revoked token still scored, and added an admin token](0.3.1/api-2-revoked-token-still-writes.md)
- [api-4: the Java client sent expired batches under overload](0.3.1/api-4-client-sends-expired-batches.md)
- [api-5: a valid stream ended with INVALID_ARGUMENT after its half-close](0.3.1/api-5-half-closed-stream-refused.md)
- [api-6: a truncated HTTP/1.0 export looked complete](0.3.1/api-6-truncated-export-looks-complete.md)
- [api-7: unread gRPC replies filled the heap](0.3.1/api-7-unread-grpc-replies.md)
- [api-9: a failed stream of batches had stored rows without replies](0.3.1/api-9-failed-stream-drops-replies.md)
- [api-10: A look-up truncated its reply, and old retries were scored again](0.3.1/api-10-truncated-look-up.md)
- [api-11: Parallel HTTP exports filled a scorer's heap](0.3.1/api-11-parallel-export-fills-heap.md)
- [api-13: one expired payment failed the Java client's whole batch](0.3.1/api-13-one-row-fails-client-batch.md)
- [api-14: an OutOfMemoryError hung an event loop's scoring](0.3.1/api-14-out-of-memory-hangs-scoring.md)
- [api-15: two valid batches of bool features stopped a node](0.3.1/api-15-bool-batches-fill-heap.md)
- [api-16: over TLS, a half-closed client got no reply](0.3.1/api-16-tls-half-close.md)
- [clients-6: after a restore, the Java client kept a lost feature](0.3.1/clients-6-client-keeps-lost-feature.md)
- [clients-24, clients-27: clients trusted the features of a scorer that was cut off](0.3.1/clients-24-stale-discovery.md)
- [clients-33: a fast caller outran the backpressure of `scoreWhenReady`](0.3.1/clients-33-caller-outruns-backpressure.md)
- [Leads on the servers, the log and the archive that were not changed](0.3.1/leads-of-the-servers-and-storage.md)
- [state-32: small bulk loads could starve a large batch](0.3.1/state-32-small-batches-starve-a-large-one.md)
- [stress-1: idle connections exhausted the file descriptors, and stopped the join](0.3.1/stress-1-idle-connections-exhaust-descriptors.md)

## Model versions, pins and imports

Design: [training-protocol](../decisions/training-protocol.md), [imported-models](../decisions/imported-models.md).

- [K14: a version was announced after its effective_from](0.3.1/K14-version-announced-late.md)
- [admin-21: a LightGBM list of strings was bound to the wrong feature](0.3.1/admin-21-list-of-unused-feature.md)
- [clients-86: a pin failed after a pause and a controller failover](0.3.1/clients-86-pin-across-pause-and-failover.md)
- [core-14: a version that a scorer served got a later effective_from](0.3.1/core-14-served-version-is-postponed.md)
- [core-63: a failed write of the model schedule was never repeated](0.3.1/core-63-schedule-write-not-repeated.md)
- [core-64: an unannounced retirement took effect in the past](0.3.1/core-64-retirement-without-scorers.md)
- [core-103: a wiped scorer listed the models without the newest](0.3.1/core-103-wiped-scorer-omits-versions.md)
- [flood-1: the round after a flood hold has no bound (open)](0.3.1/flood-1-unbounded-round-after-a-hold.md)
- [learning-1: a LightGBM category list with an unused value was bound to the wrong feature](0.3.1/learning-1-unused-category.md)
- [learning-1b: an ambiguous LightGBM list of 0 to n, or one beside a flag, was accepted](0.3.1/learning-1b-ambiguous-lists.md)
- [state-31: a version that waited after a long outage blocked rollbacks](0.3.1/state-31-held-version-blocks-commands.md)
- [state-62: `models pause` during `models pin` left another version pinned](0.3.1/state-62-pause-cancels-a-pin.md)
- [training-10: a LightGBM category list was bound to the wrong feature](0.3.1/training-10-category-list-of-another-feature.md)
- [training-12: a failed `pin` replaced a later, successful one](0.3.1/training-12-failed-pin-replaces-a-later-one.md)
- [training-14: 32-bit hashes confused or refused an imported model's categories](0.3.1/training-14-category-hash-collisions.md)

## Watermarks, Kafka and rejected messages

Design: [source-facts](../decisions/source-facts.md).

- [K24: a watermark does not cover aliases](0.3.1/K24-watermark-and-aliases.md)
- [admin-2: a connector's watermark passes labels that a restore lost](0.3.1/admin-2-watermark-passes-restored-gap.md)
- [admin-61: a watermark reached no cut after the partition that held it was removed](0.3.1/admin-61-resize-drops-watermark.md)
- [clients-1: offsets of a transactional topic had no leader epoch](0.3.1/clients-1-transactional-offset-without-epoch.md)
- [clients-2: another partition's watermark released a held one](0.3.1/clients-2-other-partition-releases-held-watermark.md)
- [clients-3: `--max-lateness` passed labels while a follower caught up](0.3.1/clients-3-watermark-while-follower-catches-up.md)
- [clients-7: rejections at offsets that a truncation freed were not counted](0.3.1/clients-7-rejections-after-truncation.md)
- [clients-8: a run of rejections that spanned two samples held nothing](0.3.1/clients-8-rejections-across-samples.md)
- [clients-10: one topic's watermark passed a partition that was added to another](0.3.1/clients-10-partition-added-to-one-topic.md)
- [clients-11 and clients-15: what the hold after a restore knows](0.3.1/clients-11-hold-after-earlier-restore.md)
- [clients-12 and clients-16: two fixes did not cover positions that 0.3.0 stored](0.3.1/clients-12-positions-of-0.3.0.md)
- [clients-13: one slow write to the rejected topic ended all commits](0.3.1/clients-13-no-commit-after-slow-rejection.md)
- [clients-25: a backlog of many partitions diluted a run of rejections](0.3.1/clients-25-rejections-across-partitions.md)
- [clients-25b: a backlog dilutes a run with under three rejections a partition](0.3.1/clients-25b-short-runs-in-a-backlog.md)
- [clients-28: two consumer groups shared one position](0.3.1/clients-28-two-groups-share-a-position.md)
- [clients-29: a retired topic's partitions stopped the watermark](0.3.1/clients-29-retired-topic-leaves-partitions.md)
- [clients-31: connectors of two releases counted as two groups](0.3.1/clients-31-connectors-of-two-releases.md)
- [clients-32: later rejections evicted a run](0.3.1/clients-32-later-rejections-evict-a-run.md)
- [clients-35: retiring a source's only topic left its partitions](0.3.1/clients-35-only-topic-leaves-partitions.md)
- [clients-47: the resume after a restore also ended a hold for rejected messages](0.3.1/clients-47-resume-after-a-restore.md)
- [clients-49: an earlier `--accept-deleted-before` skipped labels after a restore](0.3.1/clients-49-accepted-deletion-outlives-a-restore.md)
- [clients-53: watermarks passed a stopped connector's labels after a restore](0.3.1/clients-53-stopped-connector-holds-one-partition.md)
- [clients-63: transaction markers hid a run of rejected messages](0.3.1/clients-63-transaction-markers.md)
- [clients-64: a topic did not count while its brokers were down at its first start](0.3.1/clients-64-brokers-down-at-first-start.md)
- [clients-65: the restore procedure resumed a source before it resized it](0.3.1/clients-65-resize-after-resume.md)
- [clients-67: a topic that was created again with fewer partitions stalled its source](0.3.1/clients-67-narrower-replaced-topic.md)
- [clients-68: only the first truncated partition was reported](0.3.1/clients-68-second-truncated-partition.md)
- [clients-71: a repeated `sources resize` logged a watermark that passed a partition](0.3.1/clients-71-resize-releases-a-watermark.md)
- [clients-72: after a truncation and a reset to the latest offsets, labels were skipped](0.3.1/clients-72-reset-after-a-truncation.md)
- [clients-73: a narrower topic inherited the watermark of the fastest partition](0.3.1/clients-73-replaced-topic-inherits-a-watermark.md)
- [clients-74: a topic did not count if its connector's first start failed](0.3.1/clients-74-failed-first-start.md)
- [clients-81: a resize after a restore logged a watermark before `sources resume`](0.3.1/clients-81-resize-after-a-restore.md)
- [clients-82: `--accept-topic-id` hid a topic's labels after a restore](0.3.1/clients-82-accepted-topic-id-outlives-a-restore.md)
- [clients-83: a truncated partition was missed if it had grown again](0.3.1/clients-83-truncated-partition-grows-again.md)
- [clients-84: a narrower topic's watermark passed a partition after a repeated resize](0.3.1/clients-84-second-topic-after-a-resize.md)
- [clients-85: an invalid topic name held its source, and a repeated import dropped a value](0.3.1/clients-85-invalid-topic-and-similar-names.md)
- [clients-87: four leads on the connectors and the tools](0.3.1/clients-87-four-leads.md)
- [clients-101: valid `legit` messages hid that every fraud message was rejected](0.3.1/clients-101-legit-labels-dilute-rejections.md)
- [clients-102: the items of valid messages diluted the rejections](0.3.1/clients-102-items-dilute-rejections.md)
- [clients-105, clients-106: a topic's fastest partition outlived it](0.3.1/clients-105-106-inherited-watermarks.md)
- [clients-106: `--retire-topic` released a watermark that rejections held](0.3.1/clients-106-retired-topic-releases-a-held-watermark.md)
- [clients-111: a backlog dilutes a run of rejected fraud labels](0.3.1/clients-111-backlog-dilutes-rejected-frauds.md)
- [clients-112: valid fraud labels hide that every other label is rejected](0.3.1/clients-112-frauds-dilute-other-rejections.md)
- [connectors-2: a partition under `min.insync.replicas` looked idle](0.3.1/connectors-2-watermark-under-min-isr.md)
- [connectors-3: a restarted connector skipped messages after a truncation](0.3.1/connectors-3-offset-without-leader-epoch.md)
- [connectors-4: a backlog diluted rejections](0.3.1/connectors-4-backlog-dilutes-hold.md)
- [connectors-7: the rejected topic had one replica](0.3.1/connectors-7-rejected-topic-replicas.md)
- [connectors-8: one topic's watermark passes another's backlog](0.3.1/connectors-8-two-topics-one-source.md)
- [connectors-9: an import released held watermarks](0.3.1/connectors-9-import-releases-held-watermark.md)
- [connectors-10: an import emitted examples before their labels](0.3.1/connectors-10-payment-joined-before-label.md)
- [connectors-13: a connector that started during an outage exited (also K39a)](0.3.1/connectors-13-exit-during-outage.md)
- [connectors-14: an accepted deletion applies to a recreated topic](0.3.1/connectors-14-accepted-deletion-outlives-topic.md)
- [connectors-16: a label in unknown fields was dropped](0.3.1/connectors-16-label-beside-watermark.md)
- [final-1: an earlier `--accept-deleted-before` applied to a replaced topic after a restore](0.3.1/final-1-advice-keeps-an-accepted-deletion.md)
- [final-2: a restore from before a Kafka truncation skipped labels](0.3.1/final-2-restore-from-before-a-truncation.md)
- [final-3: needless refusals after the fixes of clients-83 and clients-85](0.3.1/final-3-needless-refusals.md)
- [Leads on the Java client and the connectors that were not changed](0.3.1/leads-of-the-clients-and-connectors.md)
- [sources-1: a retired topic held back a partition that returned](0.3.1/sources-1-topic-retired-after-a-resize.md)
- [state-21: retiring a topic undid `sources resize`](0.3.1/state-21-retired-topic-undoes-resize.md)

## The learner and the gate

Design: [gate-nowcast](../decisions/gate-nowcast.md), [exploration](../decisions/exploration.md).

- [Limits of the learner and the gate (K9 to K13, K20, K23, K34, K58; open)](0.3.1/K9-to-K58-limits-of-learning.md)
- [Weekly files and pilots skewed a young cluster (part of K20)](0.3.1/K20-weekly-files-and-pilots.md)
- [A new merchant with quick labels was scored too high for a month (part of K20)](0.3.1/K20b-new-merchant.md)
- [A worse model was accepted after 8 refusals (K22)](0.3.1/K22-worse-candidate-accepted.md)
- [A retired feature still quartered the scores after an upgrade (admin-6)](0.3.1/admin-6-retirement-after-an-upgrade.md)
- [admin-8: `models resume --accept-feeds` got 503 after a restart during a long pause](0.3.1/admin-8-accept-feeds-after-restart.md)
- [admin-22: an upgrade during a hold made a skewed model the anchor](0.3.1/admin-22-upgrade-ends-hold.md)
- [admin-24: an import during a hold made a skewed model the anchor](0.3.1/admin-24-import-ends-hold.md)
- [admin-25: a monthly file during a hold made a skewed model the anchor](0.3.1/admin-25-monthly-file-ends-hold.md)
- [admin-26: `models resume` after a change of delays serves a skewed model (partly open)](0.3.1/admin-26-resume-after-slower-source.md)
- [calendar-1: a confirmed fall was held again on every other day](0.3.1/calendar-1-confirmation-of-weekly-file.md)
- [calendar-2: an added feature looked like a change of the traffic mix](0.3.1/calendar-2-added-feature-changes-mix.md)
- [calendar-3: retiring a feature that decided declines halved the scores](0.3.1/calendar-3-retirement-during-declines.md)
- [calendar-4: a change of the mix just before a retirement was counted twice](0.3.1/calendar-4-mix-counted-twice.md)
- [calendar-5: the first live days after an import looked like a surge](0.3.1/calendar-5-false-surge-after-an-import.md)
- [calendar-6: a first model misses 0.9 to 1.1 by sampling error (partly open)](0.3.1/calendar-6-noise-of-a-first-model.md)
- [calendar-7: new declines, or the retirement of their feature, named a source](0.3.1/calendar-7-declines-name-a-source.md)
- [calendar-8, calendar-9: holds of honest traffic that skew the level (open)](0.3.1/calendar-8-9-holds-of-honest-traffic.md)
- [calendar-10: a change of the mix during a pilot causes a false hold (open)](0.3.1/calendar-10-mix-change-during-a-pilot.md)
- [calendar-11: the end of recent declines looked like a silent feed](0.3.1/calendar-11-late-declines-look-silent.md)
- [learning-2: a blocked attack on most payments stopped publishing](0.3.1/learning-2-blocked-attack-stops-publishing.md)
- [learning-3: a model that had trained on lost declines was published](0.3.1/learning-3-lost-declines.md)
- [learning-4: retiring a feature released a model with false labels (partly open)](0.3.1/learning-4-retirement-ends-ranking-check.md)
- [learning-5: lost labels lowered the segment that only their source reports](0.3.1/learning-5-lost-labels-lower-a-segment.md)
- [learning-11, learning-12: the estimate by source skewed other new merchants](0.3.1/learning-11-12-source-estimate.md)
- [learning-41: an anchor outlasted the backlog that it lacked](0.3.1/learning-41-late-backlog.md)
- [learning-42, recent-1: the level after a retirement rested on served scores](0.3.1/learning-42-retirement-copies-pinned-level.md)
- [learning-43: a model from before a first watermark became a mature anchor](0.3.1/learning-43-first-watermark.md)
- [learning-71: an accepted real fall was postponed by ten days](0.3.1/learning-71-accepted-fall-is-postponed.md)
- [learning-72: false labels passed before a slow source's first watermark](0.3.1/learning-72-no-guard-before-a-first-watermark.md)
- [learning-81: restoring another feature hid a retirement](0.3.1/learning-81-restore-hides-a-retirement.md)
- [learning-91: a second retirement lost the level that the first had kept](0.3.1/learning-91-second-retirement.md)
- [learning-92: a false `feed_changed` as declines begin (open)](0.3.1/learning-92-declines-begin.md)
- [learning-93: scores fall between a retirement and the next version](0.3.1/learning-93-scores-fall-after-a-retirement.md)
- [learning-111: an earlier retirement restored the level of an attack that had ended](0.3.1/learning-111-ended-attack-returns.md)
- [learning-112: scores fall after a feature is briefly restored](0.3.1/learning-112-briefly-restored-feature.md)
- [learning-121: scores fall after two interacting features are retired](0.3.1/learning-121-interacting-retired-features.md)
- [A retired feature made the gate quarter the scores (training-1)](0.3.1/training-1-retired-feature.md)
- [Imported history was held as a flood (training-4)](0.3.1/training-4-imported-history.md)
- [The late labels of a backfill were held as a flood (training-4b)](0.3.1/training-4b-late-labels-after-a-backfill.md)
- [An added feature made the gate quadruple the odds (training-7)](0.3.1/training-7-added-feature.md)
- [The end of a declined attack stopped publishing (training-8)](0.3.1/training-8-ended-attack.md)
- [training-11 = known-1: one `models resume` was applied twice, and accepted a broken feed](0.3.1/training-11-repeated-resume-accepts-a-feed.md)
- [An attack could repeat its probes (training-13)](0.3.1/training-13-repeated-probes.md)
- [A weekly schedule saturated the scores (training-15)](0.3.1/training-15-weekly-schedule.md)
- [training-15b: the bound from label counts held every model of a small cluster](0.3.1/training-15b-bound-at-low-volume.md)
- [Friday's last hours tripled the scores (training-15c)](0.3.1/training-15c-last-hours-before-a-weekend.md)
- [training-16: `models resume` during a failover succeeded without effect](0.3.1/training-16-resume-without-effect.md)
- [A real fall was held on a young cluster (training-17)](0.3.1/training-17-fall-on-a-young-cluster.md)
- [The end of a pilot was held as a flood (user-1)](0.3.1/user-1-end-of-pilot.md)
- [Working days made the gate rescale a young cluster (user-2, user-3)](0.3.1/user-2-user-3-weekday-baselines.md)
- [Declines and a departed merchant looked like lost labels (user-4, user-5)](0.3.1/user-4-user-5-traffic-mix.md)
- [user-5b: a merchant that left before the first model suppressed a surge](0.3.1/user-5b-merchant-leaves-before-first-model.md)
- [`observed_fraud_rate` was weeks old (user-6)](0.3.1/user-6-observed-rate.md)
- [Weekends stopped publishing (user-7, K34)](0.3.1/user-7-K34-weekends.md)

## Commands, tokens and upgrades

Design: [identity-and-access](../decisions/identity-and-access.md).

- [K41: a revoked token worked on a partitioned node](0.3.1/K41-revoked-token-on-partitioned-node.md)
- [admin-1: a paused scorer ran an old command after later ones](0.3.1/admin-1-paused-scorer-runs-an-old-command.md)
- [admin-1b: `models import` failed on a slow link](0.3.1/admin-1b-deadline-of-slow-upload.md)
- [admin-4: a repeated command did not say what the first had done](0.3.1/admin-4-repeated-commands.md)
- [admin-7: release 0.3.0 opened the directories of 0.3.1](0.3.1/admin-7-previous-release-overwrites-log-state.md)
- [admin-9: a scorer that was paused within a command undid a later one](0.3.1/admin-9-paused-scorer-finishes-old-command.md)
- [admin-13: a restart of every node undid a command until a coordinator returned](0.3.1/admin-13-restart-undoes-command.md)
- [admin-64: `tokens add` exited with 0 when it could not write the token](0.3.1/admin-64-unwritten-token.md)
- [admin-65: the C locale changed a feature's name](0.3.1/admin-65-argument-in-the-c-locale.md)
- [`nodes remove` accepted the last trainer](0.3.1/last-trainer-removed.md)
- [operator-7: `cluster start` reported another cluster's nodes](0.3.1/operator-7-start-reports-other-cluster.md)
- [operator-12: `cluster stop` stopped nothing after a JDK update](0.3.1/operator-12-stop-after-jdk-update.md)
- [reading-3: a draining scorer could be removed at once while cuts waited for the archive](0.3.1/reading-3-removal-while-cuts-wait.md)
- [storage-13b: a copy adopted only the revocations that its controller's node knew](0.3.1/storage-13b-revocation-on-other-nodes.md)
- [upgrade-1: nodes of 0.3.0 and 0.3.1 accepted each other](0.3.1/upgrade-1-releases-accept-each-other.md)
- [upgrade-2: an upgrade changed cuts that 0.3.0 had served](0.3.1/upgrade-2-replay-changes-joined-cuts.md)

## Aggregates

Design: [aggregates-copies](../decisions/aggregates-copies.md), [aggregates-calls](../decisions/aggregates-calls.md).

- [network-1: an overloaded copy gave a large key's values too old](0.4.0/network-1-large-key-lags-under-overload.md)

## Status and alerts

- [review-1: half of the payments were shed, and the alert did not fire](0.3.1/review-1-shed-batches-do-not-alert.md)
- [review-5: a partitioned coordinator suppressed alerts](0.3.1/review-5-partitioned-coordinator-metrics.md)
- [status-1: pinned training was "running" with every frontier 12 hours behind](0.3.1/status-1-pinned-training-always-runs.md)
- [status-2: the status blamed the wrong partition after a resize](0.3.1/status-2-wrong-partition-after-a-resize.md)
- [status-3: the page called imported and pinned versions "trained"](0.3.1/status-3-origin-of-a-version.md)
- [status-4: only one of two stopped partitions was marked](0.3.1/status-4-majority-of-partitions-lags.md)
- [status-5: the page said "Healthy" with four of five windows 23 hours behind](0.3.1/status-5-healthy-with-held-windows.md)
- [status-6: a search for an alias said that no label has it](0.3.1/status-6-search-for-an-alias.md)
- [status-7: a search without a joiner said "signal timed out"](0.3.1/status-7-search-without-the-join.md)
- [A status had the counts of a later cut](0.3.1/status-counts-of-another-cut.md)

## Limits, tests and documents

- [Listed limits of 0.3.0 that have no reproduction](0.3.1/K5-to-K71-without-a-reproduction.md)
- [K30, K70: memory outside the budget](0.3.1/K30-K70-memory-outside-the-budget.md)
- [K61: simulator seed 906938 failed](0.3.1/K61-permanent-fault-after-healing.md)
- [K64, K65: checks that were loosened after a failure](0.3.1/K64-K65-loosened-checks.md)
- [K68: one-off failures of the checks](0.3.1/K68-one-off-failures.md)
- [X1 to X28: documents that disagreed](0.3.1/X-documents-that-disagreed.md)
- [Leads in control and tokens that are no bugs](0.3.1/leads-of-control.md)
- [Leads on training and the gate that were not settled](0.3.1/leads-of-the-gate.md)
- [Alias files and fences grew without a useful bound](0.3.1/review-leads-1-and-8-large-tables.md)
- [What else would stop the system at the brief's size](0.3.1/review-leads-at-size.md)
- [user-8: the alias example got a 400, and the archive had broken links](0.3.1/user-8-example-and-links.md)
