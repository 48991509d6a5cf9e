# Writing Parquet

## Problem

`examples export` of 4.2 million rows took 10 to 13 s on 8 vCPUs, and the command used three times the CPU of the nodes. The target was 4 s. DuckDB writes the same rows from memory in 1.9 s, at 2.8 µs a row.

The profile had no single cause. Each value was boxed, each string was decoded and encoded again, and Parquet's column writer then made about ten calls for it: levels, statistics, a dictionary, and a test of whether to give that up.
The stream also stood still while its batches were encoded.

## Options

| Option | Result | |
|---|---|---|
| Encode each column of a row group in one task, as one page, while the next row group arrives. The library still writes the runs, page headers, statistics and footer | The command's CPU time for 2.07 million rows on 2 vCPUs fell from 20.4 to 14.4 s, and its wall time from 20 to 11 s (one run each) | Kept |
| Texts of up to 7 bytes as their own dictionary keys; no dictionary after 4,096 values without repeats; one run for a column without nulls | Within the noise of a loaded machine | Kept: they aim at frames that had 2 to 8% of the profile |
| The parallel collector with a large young generation | No gain in three runs. The old writer gained 0.5 to 1.5 s | No |
| Less inlining, or only the first compiler | 10 to 18 s for every variant, in three rounds on a loaded machine | No |
| No dictionaries for numbers | Not tried. Their columns would take 4 B a value, where most take under 1 | |

Row groups are now 48 MiB of batches, about 170,000 rows, where they had 1.4 million. The file is 4% larger for each row. pyarrow reads equal tables from the old and the new file.

## Result

Three nodes and the command on 8 vCPUs of an idle VM, with 4.1 million rows. Release 0.3.1 and commit 9fe2fe7d ran alternately. Each figure is the third export of a cluster.

| | 0.3.1 | Now |
|---|---|---|
| Wall time, s | 10.8, 11.3, 9.4 | 6.7, 6.5, 6.1 |
| The command's CPU time, s | 41.6, 41.7, 36.1 | 23.9, 23.3, 22.5 |
| The nodes' CPU time, s | 9.9, 11.0, 8.5 | 11.3, 10.6, 10.4 |

## What stands in the way

The 34 s of CPU time are 4.2 s on 8 vCPUs, and the command's start is serial, so the target of 4 s is missed. By `perf`, on half the rows, the two JIT compilers take 36% of the command's time, the encoding 35% (2.6 µs a row, as much as DuckDB),
and gRPC with protobuf's parsing 15%, on one thread. So a larger export is cheaper for each row, and that one thread then limits it to about a million rows a second, by estimate. `--shard` runs several exports at once.
