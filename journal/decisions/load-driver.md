# Reaching and measuring the benchmark's steady state

**In release 0.4.** The schedule holds. An old payment now [gets the version of its time](old-requests.md), so `replay` names `model_version`. Gateways pipeline their HTTP requests.

**Problem.** The benchmark needs 20 million pending predictions with all five windows closing. At
40,000/s, sending them on time takes 500 s, and the cluster clock does not stop for a preload.

**Options.** Loading a fixed history and then starting at the current time leaves a gap as long as the
load took (about 10 simulated days), over which the short windows have nothing to close and the
pending count falls. It was not built. The driver instead has one schedule that starts 60 days back
and sends late payments as fast as it can, until it catches up. On a shared 32-core VM that loaded
65,000 to 470,000/s and took about 90 s. It cannot catch up with a rate above the loading rate, so
high rates send more of their history on time (`--warmup-seconds`).

**A wrong figure.** The first version divided CPU time by the requests that were *due* in the measured
seconds. Offered 600,000/s on a busy machine, the run fell 15 to 22 s behind and still printed a rate
of 600,000 and 10.7 µs per authorization; only its latency showed the overload. Rate and CPU now use
the replies that *arrived* while CPU time was measured.

**Pipelining.** The server accepts pipelined HTTP, which would save it system calls. The measured client
sends one request at a time on each connection, as most HTTP clients do.

**Two cores.** At 1,000/s on two shared cores the demo collapsed: 17,040 of 84,000 requests timed out,
the median was 57 s, and the run took 261 s. Its audit passed. At 250/s, with the nodes' optimizing
compiler and warm-up off, none timed out, the median was 14 ms, and it took 117 s. The two changes
were not measured apart. The default rate now follows the core count.

**Replay.** Mapping a file's times onto the cluster clock would make each model at least a second or two
of wall time stale, which is days at a useful speed. `replay` sends times far behind the clock, which
the newest version scores, and waits for a model between batches. One run of each, audits passed:

| Data | Label delay | Rows scored for the figure | ROC AUC | Average precision | Wall time |
|---|---|---|---|---|---|
| Fraud Detection Handbook, 872,005 rows | 7 days | From 2018-08-08: 67,080 rows, 568 fraud | 0.899 | 0.724 | 300 s |
| ULB sample, 56,874 rows | 1 hour | Second day: 27,970 rows, 45 fraud | 0.985 | 0.779 | 125 s |

The Handbook figure keeps the customers that the book's test leaves out, so it is not comparable with
the book's baselines.

**Tables.** A column was first taken as numeric if 90% of its values parsed. In re-saved copies of a small
file, amounts written as `$5`, `(5)` or `5-` silently became a string feature. They now count as
numbers when the type is inferred, and are then refused with their line.

## The reference workload of release 0.3.0

A payment is a function of the seed and its sequence number.

| | Reference workload |
|---|---|
| Request | A UUID, 32 floats and 8 strings |
| Merchants | 12 million, Zipf; the busiest has 15% |
| Fraud | 0.1%, from linear terms, a U-shaped term, two interactions, two categories and the merchant |
| Labels | On 3% of payments: confirmations, fraud, false alarms and declines |
| Delays | `customer` 1 minute to 16 hours, `issuer` 6 hours to 12 days, `chargeback` 3 to 45 days. Three segments, set by the features, report fraud at different speeds |
| Of the labels | 10% arrive before their payment, 5% twice, and 5% are corrected |
| Watermarks, `min_delay` | Honest |

`labeljoin.workload.traffic` also offers a daily peak, a surge, a new fraud pattern, and a paused,
slow or replaying source partition. Partition 0 holds the busiest merchant.

## Gateways that are not the limit

The gateways cost 31 to 42 µs a call, so 400,000/s would have taken 12 cores or more. Figures are from 4 shared vCPUs, one run each.

| Change | Unary calls at 40,000/s, µs |
|---|---|
| Before: the threads that send | 23.7 |
| Floats are not boxed, and follow prebuilt prefixes; a thread per 20,000 calls a second, not 10,000; only the status is kept of a reply's headers | 17.5 to 19.6, and up to 26 while the machine was busier |

The three changes were not measured apart. At 90,000/s a call takes 17.6 to 18.6 µs, which extrapolates to 7 or 8 cores at 400,000/s. With 200 features it takes 33 µs at 20,000/s.

What remains is 7.6 µs for the `send` of each call and 3 for wake-ups. Joining calls in one write would remove most of that, but gateways do not batch. The replies still go through Netty's decoders, which keeps them
an independent check of the server's frames.

## Faults and `replay` in release 0.4

| `--fault` | Effect, after a third of the measurement |
|---|---|
| `kill`, `pause` | SIGKILL or SIGSTOP of `--fault-node`, from a separate process. It returns after 10 s, or a further third if that is shorter |
| `restart` | SIGTERM and restart of every node in turn, each once the last is ready and `under_replicated_count` is 0 |
| `replay` | Every label partition sends all its labels again and again, as fast as they are accepted, for as long |
| `burst` | The history has one second at ten times the rate in every `--seconds`, so one such burst reaches the end of the 60-day window during the measurement |

| Fault | Effect on a node, or on a zone |
|---|---|
| `kill` | SIGKILL, and a restart up to 6 s later |
| `pause` | SIGSTOP, and SIGCONT |
| `wipe` | A restart on an empty directory |
| `rollback` | A restart on a copy of the directory from a few seconds earlier |
| `corrupt` | A restart after three files had a bit flipped, were truncated, or were deleted |
| `restart_all` | SIGKILL of every node at once |

In `replay`, every other column is a feature. It is a string if most of its values are text, if they are IP addresses or codes such as `02134`, or if
`--string-columns` names it. Otherwise it is a float32, or an int64 or float64 if its values have more digits than that holds. Numbers may have a
decimal point or comma and digit grouping; empty cells, `NA`, `N/A`, `NaN`, `null` and `\N` are missing. With semicolons, `1.250` needs `--decimal-mark` unless another value shows the mark.
In the output, an id that a spreadsheet would evaluate, such as `=1+1`, gets a leading apostrophe.

With `--url`, the features are the cluster's, and times are shifted by whole
days if they do not fit its clock and retention. `replay` raises the watermarks of every source, so
do not point it at a cluster that serves real traffic. If the cluster has one of a sample of the file's ids, as after an earlier replay, its models may have learned the labels, so the result has no ROC AUC or average precision.

The file may be larger than memory: `replay` sorts it in Java's temporary directory. The audit takes about 2 kB for each row and 100 bytes for each value. If that exceeds a third of the heap, it covers a sample of the ids, and says so.
