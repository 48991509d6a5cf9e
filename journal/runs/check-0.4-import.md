# Independent check of the imports in 0.4

The tester is a model, and wrote none of the code that it checked. All runs used real processes on 8 vCPUs of a 32-vCPU VM, which they shared with other work: the load average was 33 to 137.

## The one find: a connection was capped at 21 MB a second

`bench` loaded its history at a constant 265,000 to 272,000 rows a second, on 32 idle cores and on these 8 alike. The join's lag was 0.2 to 0.6 s, and the generators waited for the client's window.

The first guesses were the labels, a limit on a cut, and `ImportWindow`. All were wrong. The rate was the same to the row in two intervals, which suggests a timer, and a history of smaller rows loaded faster, which suggests bytes.
90,000 rows of about 240 bytes for each scorer are 64 KiB in each 3 ms tick of the log.

`LoopBinding` gives each connection a new `AdaptiveRecvByteBufAllocator`, for larger first reads. Netty sets 16 reads a poll only on a channel's own allocator; a new one has 1. A busy loop polls once in a tick.
So every client connection had this cap, of gRPC and of HTTP. It now has 16 reads again. `LoopBindingTest` failed before.

| History of `bench --rate 100000 --pending 8000000`, one run each | Rows a second, in intervals of 5 s |
|---|---|
| Before | 200,000; 272,000; 272,000; 265,000; 269,000 |
| After | 308,000; 514,000; 501,000 |

The new bound is 1 MiB a tick, or 350 MB a second for each connection. No limit at all would let one sender hold a `client` thread.

## Promises, and what was tried

Exports were compared with the generator's values, field by field. Each promise held.

| Promise | Trial |
|---|---|
| Each row and label arrives once, with its values | 150,000 rows of all five types, with quotes, CR, LF and CRLF inside most strings. CSV, two-member gzip, CSV parts, Parquet with small pages and dictionary fallback, and Parquet parts with version 2 pages and delta encodings. 4ee20148 gave the same examples |
| A bad row changes nothing, and is named | Row 79,001 of 80,000 in CSV (line 198,192) and in Parquet; line 600,002 of a label file |
| A repeated or interrupted import changes nothing | A million rows with 600,072 labels, into closed windows. After `kill -9`, all 197,632 examples had their labels. After the second run each row had one revision, and 1,004 sampled ones had one record |
| A paused scorer | One of three was stopped during that second run, which took 12 s |
| A join outage | Nine nodes with TLS. All joiners were killed for 40 s; the command warned, and finished after their restart with 400,000 exact rows |
| `labels import` | 620,000 labels in gzip, killed and repeated. All matched; 2,940 sampled ones were stored once |
| Scopes of `ImportPayments` | An unknown token, `read` and `label:` are refused. `score` is accepted, but not with `imported_aggregates` |
| The version of a row | At `effective_from` of three versions, and 1 ms before: the version and score of `/v1/score`. A named version is refused for a current row, and so is an unknown one |
| Earlier programs | The command of 0.3.1 imports into 0.4. CSV on the standard input works |
| Other spellings of a file | 77 variants of a payment file and 57 of a label file. None was misread; 35 were refused with their cause, and the trial's own wrapper broke one. Strings keep their Unicode form |
| Live traffic | 4,000 payments a second beside 7 million rows, with the command at a niceness of 19. None failed. The p99 of a second was 5 to 18 ms before, and 14 to 38 ms while rows arrived; the p50 rose from 3 to about 7 ms. One run |

Not tried: imports with aggregates, the spacing of flushes' cuts (read only), and a cluster of two releases.

## The rate

`import_rate.py` with 6 million rows, the command and three new nodes with heaps of 2,500 MB, alternating.

| Rows a second | 0.3.1 | ef99f1de |
|---|---|---|
| CSV | 115,000; 105,000; 110,000 | 302,000; 235,000; 293,000 |
| Parquet | 85,000; 106,000; 118,000 | 327,000; 287,000; 280,000 |

**The target of 400,000 is missed**, on cores that were not idle.

## What stands in the way now

- The check sends nothing. For 7 million rows it took 8 to 9 s of 25, with the command's start; then rows arrived at 310,000 a second, rising to 550,000.
- During the check of Parquet a third of the cores' time is idle. The main thread takes part in the decoding of each batch of columns, and hands out no chunk meanwhile. Decoding one batch ahead was not tried.
- During the check of CSV 15% is idle, and the main thread runs for 78% of the time, mostly in the two scans of `BlockSplitter` and `LineReader`.
