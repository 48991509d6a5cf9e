# Independent check of watermarks and input files in 0.4

The tester is a model, and wrote none of the code that it checked. It read the code, and then used three-node clusters and a real Kafka broker as a client does.

## Promises, and what was tried

| Promise | Trial | Result |
|---|---|---|
| No watermark or frontier passes a rejected label, or one whose alias is late (rules 7, 8, 11) | The fault run below | Held |
| Every hold has an exit | The same: at its end every payment must have its example. By reading: `sources resume` ends each hold, also that of a removed partition or a retired topic | Held |
| A paused partition holds only its own share (rule 9) | 14,400 payments from a client that omits `partition` for 0. Paused in turn: partition 0, one without labels, and a source of one partition without labels | Find 1 |
| A file that 0.3.1 read gives the same labels | 30,000 random tables, with four delimiters, quotes and line breaks, through both releases' readers | 29,997 equal. 0.3.1 refused the other 3 for a trailing blank value |
| No row is dropped or changed with exit code 0 | Titles, rows before the header, padding, dates and extra columns, through the command | Finds 2 to 4 |
| Other spellings of a file give the same labels | 54 variants of one label file, through the command, after the fixes | None was misread. 18 were refused with their cause, and the trial's own wrapper broke the one with a space in its path |
| The change feed takes `window` | Each window, none, an empty and an unknown one, and with `after_cut` | Held |
| A LightGBM model gives the library's scores through a `float32` feature | The script of outside-18 | Held |

**The fault run** sends payments, labels by id and by alias through Kafka with honest heartbeats, aliases 6 s (3 hours of event time) late with their watermark, and about 1% malformed fraud labels.
It starts on 0.3.1 and is upgraded. Then the controller, the connector and the broker are each killed and paused, another node is killed, and the topic gains a partition. An operator resends the malformed labels
and runs `sources resume` while a node is down or paused. Last, the cluster is restored from a backup made during the faults. The threshold is so high that only watermarks count, so no revision of any example may have a wrong label.

| Run | Payments | Malformed | Revisions with a wrong label | Payments without an example |
|---|---|---|---|---|
| Before the fixes | 3,066 | 44 | 0 | 0 |
| After them, in another order of faults | 3,187 | 39 | 0 | 0 |

A killed connector's partitions wait for Kafka's session timeout, so during some faults nothing was being read.

## Finds

Each test failed before its fix, except that of `replay` in find 3, which was written with it.

| | Find | Fix | Test |
|---|---|---|---|
| 1 | An omitted `partition` meant "any partition", though its default is 0 and a released gRPC client cannot send a 0. A paused partition without one label held the frontier 5.9 days back. Three fields had also left the released proto | The default is 0 again, and the lag 0.002 days. Imports and `replay` set `covers_other_partitions`, which HTTP now takes too. The fields are back | `HttpValuesTest.labelsBelongToPartitionZeroByDefault`, `GrpcApiTest.storesOrRefusesLabelsWhole` |
| 2 | Columns named `event_time` and `label_id` were read by default. With a time in whole seconds a fraud label was held and its example got 0. With a row's key as `label_id` a reversal left 1 | They are read only if named, and the command says that it ignored them. An error was no option, since 0.3.1 took such files | `FileCommandsTest.readsLabelIdsAndEventTimesOnlyFromNamedColumns` |
| 3 | `26/03/25` became 26 March 2025, though 25 March 2026 was within the retention too | An error if the whole column is current with its years first. A test of each row alone would refuse any month that has a 25th. `replay` compares the two spans | `LabelFileTest.refusesAColumnThatIsAlsoCurrentWithItsYearFirst`, `LoadCommandsTest.replayRefusesDatesThatAreCloserWithTheirYearsFirst` |
| 4 | A valid row before the header was skipped as a title if it lacked a last, unused column | A row needs only the required columns | `LabelFileTest.refusesARowBeforeTheHeaderThatLacksAnUnusedColumn` |
| 5 | A second `replay` on one cluster failed its audit. The cluster was right: the auditor took an earlier client's watermark for its own, and demanded labels in cuts from before they were sent | With other clients, only flushes set such deadlines. A watermark alone counts as another client | `AuditorTest.anotherClientsWatermarkProvesNothingAboutTheLabelsOfTheHistory`, `ClusterStatusTest` |
| 6 | The unary `Score` had no `event_time_expired` | The trailer `labeljoin-reason` | `GrpcApiTest.aUnaryRefusalHasItsReasonInATrailer` |

## Limits that remain

All but the first were found by reading.

- The import commands of 0.3.0 look like a live sender of partition 0 ([clients-56](../bugs/0.3.1/clients-56-import-command-of-0.3.0.md)).
- `sources resume` also accepts a message that was rejected after the operator read the topic of rejected messages.
- The alias watermark does not limit a source whose labels by alias all precede the upgrade. Marking every upgraded source would delay, for good, the windows that need no alias.
- `labels import` takes no label older than `retention`, even if a lagging frontier has kept its payment. `/v1/labels` does.

## Changed tests

Each was compared with its version before the change.

| Tests | Verdict |
|---|---|
| `GrpcApiTest.storesOrRefusesLabelsWhole`, `JsonFuzzTest`, `ImportedSharesTest`'s explicit partition | The first two had been adapted to find 1. All three now expect or use the default |
| `validLabelsContinueWhileTheRejectedTopicIsUnavailable` | It had lost its watermarks. Restored, with and without `skip` |
| `waitsForAClusterThatIsDownAtItsStart` | It no longer showed that reading starts afterwards. Restored as `readsOnceTheClusterIsAvailableAgain` |
| The other renamed or merged cases of `SourceWatermarkTest` and `KafkaConnectorTest` | As strict or stricter: one rejection now holds. Those that kept their names were read in their new form only |
| K24's test | Right under rule 7: it now checks the frontier and the first revision, with an alias watermark |
| `DeliveryPlannerTest` | No safety case is lost. One case of liveness is given up by design: after an upgrade, a paused partition holds as its whole source would until there is new history |
| `LabelFileTest`, `TableReaderTest`, `ImportPaymentsTest`, `JoinScenariosTest`, `TrainingStatusTest`, `StatusPageTest`, `HttpAliasesTest` | As strict, for the new rules |

## Bug scripts whose rule changed

| Script | Change | Replacement |
|---|---|---|
| The control of connectors-9 | It expects a rejection to hold the whole source. The partition with the rejections stays at the import's 2 July, and the other rightly shows 31 July. The script itself passes | `RejectedMessagesTest.aWatermarkWithoutOffsetsReleasesNoHeldOne` and `theFirstRejectedMessageHoldsItsPartitionAlone` |

K39a passes unchanged, now that the broker is on the test class path of `service/cli` again.

## Size

A search for unused methods and repeated blocks in these areas found one rule in three copies, the check of an exported id, which is now `Cell.checkExportedId`. The production code is still larger than before these changes.
