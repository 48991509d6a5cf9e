# clients-103: `labels import` misread four kinds of file, and sent the watermark

An independent tester, which is a model, found them. In each, 20 of 20 frauds got label 0. The tests are in `LabelFileTest`.

| File | Cause | Fix | Test |
|---|---|---|---|
| The label `F` | It was PostgreSQL's false, in any case | It is an error, so a file of `T` and `F` must be converted | `refusesALabelThatMayMeanFraudOrFalse` |
| A column `time_zone_name` | The pattern matched only a name's end | `name`, `id`, `code` and `offset` may follow | `refusesAnUnusedTimeZoneColumn` |

The other two were rows before the header, and `26/07/21` with `--skip-expired`. [Reading files](../../decisions/reading-files.md) has their rules.
