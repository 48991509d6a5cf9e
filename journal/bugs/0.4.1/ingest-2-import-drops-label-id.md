# ingest-2: `labels import` dropped `label_id` and `event_time`

- **Found by** a model tester. An NDJSON file in the API's format had neither field on its first line. The command printed no notice, and 60 of 61 examples were wrong. A second import could not repair 40 of them.
- **Cause.** Only the first row was searched for the two names, and the notice came after the labels and the watermark were stored.
- **Fix.** NDJSON with the API's names for the id and the time reads both fields on every line. In any other file, a value in such a column is an error before anything is sent, until an option names or excludes the column.
- **Rejected.** Reading them in every file: [tables often have a row's key or a rounded time there](../../decisions/reading-files.md).
- **Tests.** `LabelFileTest.readsTheOptionalFieldsOfTheApiOnAnyLineOfNdjson`, `FileCommandsTest.readsLabelIdsAndEventTimesOnlyFromNamedColumns`, `ImportEqualsLiveTest`.
- **Cost.** A job whose table has such a column stops until it passes an option.
- **D21.** The command checks each rule of the scorers first, so only a clock that moves back can still refuse a batch. The error now waits for the batches in progress and counts those that were stored.
