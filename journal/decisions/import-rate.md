# The rate of `payments import`

## First problem

The import reached 76,000 rows a second against a target of 100,000. It reads the file twice, since every row is checked before any is sent, and one thread splits it.

## Options

CPU samples of 10 ms, for 2 million rows of 40 features on a busy machine, one run each. Both changes were in the same run, but they act on different threads.

| Change | Thread | Before | After |
|---|---|---|---|
| Jackson's CSV parser in place of Commons CSV, and a block copy in the check for invalid characters | Reader | 2,442 | 1,400 |
| Floats without `BigDecimal`, and fewer checks for missing values and padding | Workers, CSV | 3,965 | 3,316 |
| Parquet decoded 256 rows at a time, by column | Reader | 1,385 | 952 |
| Parquet's floats without a round trip through text | Workers, Parquet | 4,655 | 2,696 |

Not built: FastCSV, which has no backslash escapes; splitting the file among threads, which needs a second parser for the quotes; and one pass, which would send rows before a bad one is found.

## Whole runs

`import_rate.py` with 2 million rows, the command and three nodes on 8 cores of a shared machine with a load average of 9 to 30, alternating. These show the gain, and are no figure for an idle machine.

| Seconds | Before (two runs) | After (three runs) |
|---|---|---|
| CSV | 32.6, 34.0 | 27.9, 25.4, 24.9 |
| Parquet | 31.5, 34.0 | 26.9, 24.9, 27.5 |

That is 72,000 to 80,000 rows a second, so the target is not shown. About 4 s of each run are fixed: the start of the command and of the cold nodes, and the first pass over 65,536 rows.

## What the new parser changed

60,000 random files went through both parsers. Without control characters or `--backslash-escapes`, values, line numbers and error causes were the same. Jackson takes a control character at
the end of a value for padding, which I accepted. It also drops a backslash that escapes nothing, as in `C:\data`, so a small reader doubles those.

## Second problem: a billion rows took three hours

The target became 400,000 rows a second on 8 cores, or 20 µs a row for the command and the nodes together. A model made these measurements, with 4 million rows of 40 features from `import_rate.py`.
The command and three new nodes shared 4 vCPUs of a VM with a load average of 30 to 78, which inflates every time. [check-0.4-import.md](../runs/check-0.4-import.md) has later runs on 8 cores.

| Alternating runs | 4ee20148 | Now |
|---|---|---|
| Parquet, rows a second | 70,000; 63,000; 78,000 | **161,000; 152,000; 157,000** |
| Its µs a row: command; nodes | 21.7 to 27.5; 26.1 to 31.2 | 8.9 to 9.5; 14.2 to 15.0 |
| CSV, one run: rows a second; command; nodes | 69,000; 27.2; 26.7 | 142,000; 12.6; 14.3 |

| µs a row, Parquet, first pair | Before | After | What it is now |
|---|---|---|---|
| Command: workers | 9.7 | 3.9 | Two passes: decoding, the cells' rules, batches |
| Command: main thread | 5.4 | 0.9 | Start-up, reading row groups, handing out chunks |
| Command: gRPC thread | 2.3 | 0.6 | Copies into the sockets |
| Command: collector; compilers | 2.9; 2.7 | 1.1; 1.6 | |
| Nodes: `client` and `import` | 2.8 | 2.0 | Decoding, scoring, log entries |
| Nodes: `peer-scoring`, `log-commit` | 4.0 | 2.1 | Three replicas |
| Nodes: `join-store`, `log-read`, `join-files` | 4.8 | 2.8 | |
| Nodes: `controller`, `peer`, `cluster-agent` | 3.6 | Under 1 | The flushes' cuts are gone |
| Nodes: compilers | 8.8 | 5.1 | A fixed 20 s of CPU |

The join and the log were changed in the same period, so their rows are not the import's gain alone. The four cores were busy for 92 to 93% of each run.

**The limit.** pyarrow reads such a file in 0.8 µs a row, so two passes need 1.6, and the floor of a batch on the nodes is 4.4. That is 6 µs. Without the compilers, a row now takes 16.4.

### What each change gave

One run each, in this order, at different loads. The nodes' time in the same run shows the load.

| Change | Command, µs a row | Nodes |
|---|---|---|
| 4ee20148 | 21.8 | 24.3 |
| `ImportPayments`, one flush for 500,000 labels, plain cells without objects, parallel decoding with parquet-mr's column reader | 19.4 | 18.4 |
| `PageDecoder`, stored timestamps without text, and no pattern for a label of 0 or 1; with the parallel collector | 9.6 | 14.1 |
| The same with G1, which therefore stays | 10.3 | 14.3 |
| Conversion by column over 1,024 rows | 10.0 | 15.8 |
| By column over 32 rows | 9.1 | 14.4 |

- I expected 4 µs of the first step. parquet-mr's reader alone took 31% of the samples, and timestamps, through their text, another 13%.
- Conversion by column took Parquet's workers from 4.4 to 3.4 µs, but CSV's from 3.7 to 5.2, since a chunk's text left the cache. With tiles of 32 rows they have 3.1 and 4.2.
- JFR put 12% and 25% of the samples on trivial methods. `perf` showed no such peak.

### Design

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| The call | A unary one, scored on background threads | A flag of `ScoreBatches`: each batch would hold a `client` thread for milliseconds |
| Admission | A window of the bytes that the join applied in the last 2 s | A limit on the lag: the import stops until the whole backlog is joined, and then the join idles |
| Parquet | The columns of 16,384 rows in parallel | Row groups in parallel: each takes 100 MB or more, and a file may have only one |
| CSV | One thread follows the quotes and cuts blocks, which FastCSV parses. A wrong cut can only be an error | Speculative cuts: a later block may be sent before an earlier one shows them wrong |
| Labels | Set aside during the check, and flushed 500,000 at a time | A third pass. One flush: the join would hold all labels of a billion rows |
| The check | A pass of its own, as before | Keeping the batches on disk: 230 GB for a billion rows |
| Flushes | A token bucket of 8 cuts, refilled every 50 ms or 5 ms a member | A fixed spacing, which slows the tests and `replay` |

Both versions parsed 4,110 files to the same values and messages: 4,000 mutated CSV files, 74 other spellings, and 36 Parquet files from pyarrow.

**Beside live traffic.** Gateways sent 4,000 payments a second on the same 4 vCPUs, and the command had a niceness of 19. While rows arrived, the p99 of most seconds rose from 5 to 11 ms to 11 to 23 ms, and the join's lag stayed under 0.5 s.
Four seconds had 42 to 79 ms. A run without an import had three seconds over 25 ms too. One run each.

**`labels import`** now parses on several threads, and has three batches in flight while replies are prompt. A million labels of joined payments took 10.0, 8.8 and 9.2 s, against 11.6, 11.1 and 11.6.
They are stored after 5.4 to 6.7 s, against 9.6 to 11.0. The rest is the wait for the join, which the count of matches needs.

### What stands in the way now

- A run of 4 million rows takes 23 to 24.5 µs a row, of which the compilers take 6.7. A second file into warm nodes cost them 9.0 µs, with 1.8 of compilers.
- The check sends nothing, and takes 7 of 25 s. On many cores it is bound by the main thread, which has 0.9 to 1.1 µs a row over both passes, start-up included. That allows about a million rows a second.
- The id, merchant, time and label of each row still go through `Cell` objects, in both passes.
