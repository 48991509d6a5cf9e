# Check of new thresholds, quarantine, erasure, the import limit and the Parquet writer

The tester is a model that wrote none of this code. Each run used three node processes on 2 cores, once.

## New thresholds

A day lasted 20 s and had about 4,000 payments, at `--decline-rate 0.1`. The feeds were stopped or a model was pinned, and the amounts then shifted.

| Check | Result |
|---|---|
| The version of each reply, against the manifests | Right for all 95,000 payments |
| 900 retries on any scorer, up to 6 days later, under a pinned model without aggregates | Equal replies. With the learner's model only the versions were equal, since an old request has no aggregates (rule 14) |
| Pin, unpin, rollback to a version with a new threshold, `models list` | As documented; the pin stayed |
| The daily rate | 0.07 to 0.13, except 0.17 to 0.38 in the two days of a step upwards |
| `served_model_age_seconds` with stopped feeds | **Bug:** each new threshold reset it, about every 5 hours. The note `model_effective_from` now carries the time; the gauge then rose to 108 hours over 15 new thresholds |

## Quarantine

No input is known to fail, so the nodes ran a build whose store throws on two request ids, one with each kind of failure.

- **Bug, found by reading:** any id of an unjoined cut was accepted. A typing error printed `Quarantined` and left the join stopped. After one joiner's transient failure, a successor could have applied the entry, which a replay would then drop.
  The controller now requires that the status names the entry for two joiners, or for the only live one. That held from 2 to 5 s after the first failure.
- **Bug, found by reading:** an erasure could be skipped, while `erase` reported success. A failure on an erasure now names no id. No test covers that.
- Only the named record was missing, and its neighbours stayed: after the command, a repeat, a kill of all nodes with one disk emptied, and a backup and restore. The list of entries survived each.
- Not run: a partition split. The id does not depend on the range.
- Open: afterwards only the command's output and the controller's log list the entries, and the file with the bytes may be on one disk alone.

## The import limit

One node for each 1,600 bytes of heap **refused models that 0.3.1 served**. On 1 GiB, the default heap of a 2 GiB machine, it refused 1,900 trees of depth 8 (971,000 nodes) and a categorical model of 1.9 million nodes. 0.3.1 served three such models in turn there, and two of the larger on 512 MiB.
The crash that the limit was for came from the sum of the loaded models, so the limit now counts those. Versions that differ only in their merchant tables share one forest; each had its own copy.

| Bytes for a resident and a new node | 512 MiB | 256 MiB |
|---|---|---|
| 200 and 250 | Refused a model of 971,000 nodes after 2.15 million | Served 500 trees of depth 8 |
| 100 and 180 (chosen) | Served two of 1.9 million (252 MB live) and refused the third; served four of 971,000 (301 MB) | Served 971,000, and then 255,500 |

No node or role failed; these clusters had no traffic. A pin or rollback to an old version is not checked, nor are imports that run at once.

## Erasure

No finding. Eleven id files (byte order marks, UTF-16, three line endings, a header, `psql` output, quotes, two columns, windows-1252, concatenation) were read or refused as documented, and each unmatched line was listed.
The three outcomes for a reused id were right. `--all-matches` erased exactly the 209,625 of 215,000 ids. Within 3 minutes (45 days) no file had an erased card or alias, also of conflicts in either order, while the kept ones were still found.

## Parquet

No finding. Window exports (one empty), `newest` and the change feed, of up to 200,880 rows and 32 columns, equalled the HTTP replies bit for bit in pyarrow, DuckDB, polars and fastparquet.
The values included both zeros, the extremes of int64 and float64, empty and 4-byte strings, and columns of nulls. Each column's statistics bounded its values, and filters on its minimum and maximum returned the right counts in the first three readers.
Every file had at most one row group, and `exposure` has no HTTP counterpart.
