# Reading files without guessing

## Problem

Independent testers, which are models, found files that imported with exit code 0 and lost data. In most, the watermark then gave the frauds label 0.

| Bug | File | What happened |
|---|---|---|
| clients-113b, last-2 | Rows before the header, as after a sort | They were skipped as titles |
| clients-103b, outside-1 | `26/07/21` with its year first, or `07142026`, and `--skip-expired` | They were read as 2021 or 1970, and skipped |
| clients-104b | `"ACME1   "` | The padding was removed, so the history differed from live payments |
| clients-114 | A Parquet double for a retired string feature | `5411.0` was logged |

Two earlier fixes had counted lines that look like rows: over two lines, of three or more columns, with the shape of a time. Each was followed by a file that passed the count.

## Decision

Input is skipped or changed only if no valid reading makes it data. Otherwise the command fails before it sends anything, and names the option.

| Question | Rejected | Chosen |
|---|---|---|
| Titles | The first row is the header, or `--skip-rows`: reports with a title would stop working | A record before the header with the header's width, an id, a time in any format and a label is an error. Others are printed. The cost: `Created,2026-03-01` above a file of two columns needs `--title-rows` |
| Date order | ISO 8601 or a pattern only; refusing every year of two digits. Both refuse ordinary files | An expired date is an error if it is current in another order under which the whole column is valid and past |
| Expired numbers | A list of digit dates to test: `2026195` showed that it has no end | One is skipped only if the format was given, or a current epoch time of the same length is in the column |
| Padding | Keeping it changes the ids of earlier imports; removing it was the bug | An error inside the quotes of an id or string, until `--padding` says which |
| A double for a retired string | An error blocks the import for a feature that nothing reads; `5411` guesses the text | Missing |

A column that is also within the retention with its years first is an error. `replay` has no such range, so there it is one if the dates span less time that way. Left: in `replay`, a column with only one date.

## Libraries

FastCSV replaced Jackson's CSV parser, since it says whether a value was quoted and keeps control characters. Commons Compress replaced a check of the gzip trailer.

- We planned on FastCSV 4.1, which accepts an unclosed quote at the end of a file. That would have swallowed every later row, so 4.4 is used with `allowUnclosedQuote(false)`.
- It has no backslash escapes, so `BackslashReader` stays. Its errors have no codes, so one message lists the three causes of a malformed record.
- Splitting 600,000 rows of 43 columns took 1,481, 1,820 and 1,554 ms of CPU, against 1,615, 1,954 and 1,928 ms before. The runs alternated on a busy machine, and each is a third pass.

## Other spellings

About 320 generated spellings of four small files went through `labels import`, `payments import` and `replay` on a running cluster. None was misread. Two ordinary ones were refused,
and are now read: a label of `1E+00`, and padding around a label in NDJSON. Strings in another Unicode normal form stay different, as they do in the API.

## The rules of release 0.4.1

| Input | Handling |
|---|---|
| Parquet | Snappy, Zstandard, gzip or LZ4_RAW. Nested columns are left out |
| A directory | Its files are read as one, and must have the same format and columns. A subdirectory `name=value` adds a column. Names that start with `.` or `_` are skipped. A dangling link, or an empty Parquet or gzip part, is an error. Directories of a Delta Lake, Hudi or Iceberg table are refused, since they keep superseded files. Export the current rows |
| Encoding | UTF-8, or UTF-16 with a byte-order mark. Any other needs `--encoding` |
| Header | It is the first line that has the named columns under a comma, semicolon, tab or bar. Case, spaces, hyphens and underscores in names do not matter |
| Other rows | Blank rows and a repeated header are skipped. So are titles, which are printed. A valid row before the header is an error; if it is a title, pass `--title-rows N`. Totals at the end need `--footer-rows N` |
| Quotes | A quote inside a value is doubled, or follows a backslash with `--backslash-escapes`. `--literal-quotes` reads a file that quotes nothing. White space around a value is removed. Inside the quotes of an id or a string feature it needs `--padding keep` or `strip`. A row has at most 4 million characters |
| Times | ISO 8601, day or month first, English month names, AM and PM, `202603140930`, and epoch seconds or milliseconds |
| A label time that is a date alone | The start of that day. The label enters no window shorter than a day. A timestamp at the midnight before its payment is an error, unless a column `date_only` says what it is |
| Time zones | An offset, a region such as `Europe/Paris`, or an unambiguous abbreviation such as `CEST`. Otherwise `--time-zone` applies, by default UTC. A local time that a clock change repeats or skips is an error |
| A date, time of day or zone in its own column | Repeat the option: `--time-column date --time-column time --time-column zone` |
| `01/02/2024`, `26-03-14`, `14072026`, `46024.5`, `1,234` | Resolved by the other rows, or by `--time-format` and `--decimal-mark`. With slashes or points, a year of two digits is last. That needs `--time-format dmy` if the whole column is also within retention with its years first, or in `replay` spans less time so |
| Ids | `="0042"` is the text `0042`. An id that was formatted as a number, such as `4.4E+15`, is an error; in an import so is `4400003.0` |

NDJSON with the API's field names means what it means in the API, `label_id` and `event_time` included. Elsewhere, columns with those names often hold a row's key or a rounded time,
so a value in one is an error until `--label-id-column`, `--event-time-column` or `--exclude` decides. A file that changes between two passes is an error. The label `F` is an error, since it may mean fraud or false.
