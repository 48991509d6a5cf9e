# Overload

**In release 0.4.** [One shedder and one pool](#one-shedder-and-one-pool) is the present design. The earlier sections describe the two rules that it replaced.

## Problem

A lane that is short of CPU queues requests in its socket buffers, where no limit on accepted requests
sees them. The first rule refused the rest of a turn of the event loop after 250 ms and 2,000 requests. With
three nodes on two cores of a VM and 150,000 HTTP requests a second for 15 s, about 20,000 a second were
scored and the rest refused. But replies of both kinds took 5 to 11 s, and recovery took 6 s: each
turn admitted 250 ms of work again, so the buffers never drained.

## Options

Three nodes on two cores of a machine with a load average of 50, `benchmarks/plain-http.sh` with 60,000/s for
10 s. One run each.

| Rule | Scored per second, after the first | p99 of refusals |
|---|---|---|
| 250 ms in every turn | 4,700 to 8,500 | 3 to 10 s |
| 10 ms a turn once overloaded (commit ad08ce3), and a prebuilt refusal | 25 to 4,700 | 6 to 9 s |
| The same, with the JIT compiler at normal priority | 27 to 860 | 7 to 11 s |

Short turns gained nothing there, and starved scoring. The guess was that refusing is always much cheaper
than the arrival rate. A lane that gets a seventh of a core cannot even read 20,000 requests a second.

The final rule gives scoring a quarter of the previous turn's length, between 10 and 250 ms. Turns shrink
while refusals are cheap, and it equals the first rule when they are not.

The same three nodes on two cores of a VM without other users, while two benchmarks ran on its other cores. One run each, in seconds 6 and
10 of the overload:

| Offered | Rule | Scored per second | p99 of refusals | Refusals end after |
|---|---|---|---|---|
| 100,000/s | 250 ms in every turn | 27,000 to 41,000 | 1.4 to 1.5 s | 1 s |
| 100,000/s | **Final** | 30,000 to 57,000 | 50 ms | 1 s |
| 150,000/s | 250 ms in every turn | 26,000 to 42,000 | 5.0 to 5.6 s | 5 s |
| 150,000/s | **Final** | 5,000 to 24,000 | 7.9 to 9.4 s | more than 6 s |

Both runs of each pair had the prebuilt refusal, whose own gain was not measured. The final rule gives quick refusals as long as the
lane can read the offered load, and is worse beyond that. Refusing without decoding the HTTP head, or closing connections, was not tried.

## Refusals that decode nothing

The rule was sound, and refusals cost too much: each went through Netty's HTTP decoder, a copy of the body, a concatenated reply head
and a buffer of its own. Now a repeated head is recognized by comparison (api-protocols.md), a refused body is skipped, and
the replies of one read share a buffer. These were not measured apart. With the same rule, 250,000 requests a second
on two cores got their 503s in 104 to 223 ms after the first second, while 36,000 to 65,000 were scored. The caller was rewritten to
offer that much; it had needed a system call per request and a thread per connection.

The first tests of recovery dropped to 6,000/s, and it took a second. At 20,000/s it did not finish: in two runs, 0.3 to 6% were still refused
in each of the 5 s that followed. On busy cores a 10 ms turn refuses a little of any load, and each refusal renewed the overloaded state. That
state now ends after a second in which under a fifth of the calls were refused, and refusals ended after 2 s in three runs of three.
In the worse of the two earlier runs, the p99 of the refusals also reached 1.0 s in the fourth second of the overload; the cause was not traced.

Closing connections was not tried: a caller that cannot pipeline is already bounded by its connection count.

## gRPC streams

The first measurement showed that a stream was never refused. At 750,000 payments a second on two cores, replies took 13 s and
rose. Flow control keeps the backlog at the sender and Netty reads 1 MiB a turn, so turns never reached 250 ms. The code assumed that
senders of batches limit what is outstanding, which holds for our client and not for a stock one.

One run each, on two vCPUs of a VM that was busy on others. The nodes sustain 110,000 to 120,000 a second.

| Rule for a stream | Offered | p99 of refusals | Scored per second | At 120,000/s |
|---|---|---|---|---|
| None | 750,000/s | Almost none; scores take over 13 s | | No refusal |
| A turn of 256 KiB is full. After 250 ms of those, refuse beyond that size, and the whole next turn | 750,000/s | 1.5 to 6.9 s, rising | 51,000 to 76,000 | Half refused |
| Full is 768 KiB, for 500 ms. Refuse only after a full turn | 600,000/s | 0.7 to 8.5 s, rising | 59,000 to 91,000 | Up to a sixth |
| **The same until four turns in a row are not full, and parse a batch only once it is admitted** | 500,000/s | 0.13 to 0.47 s, level | 83,000 to 145,000 | No refusal |

The last run's nodes also had only the first JIT compiler, and the third's had a profiler, so the rows differ by more than the rule. The third's profile
showed why it failed: a backlogged sender has short turns too, while it waits for a window update, and each one admitted a full turn. And protobuf
parsing was 31% of the lane's time, against 13% for scoring.

A scorer cannot tell a sender that is falling behind from a bulk load that saturates it on purpose, for which a refusal only means sending
again. So a batch can set `wait_on_overload`, and the Java client does: it has `maxPendingCount` and deadlines of its own. Estimating the
sender's delay from event times needs no field, but would misjudge a replay; it was not built.

Unary gRPC calls were not measured. One connection carries at most 1,024, and the rest wait in the caller's library.

## One shedder and one pool

The rules for an event loop and for a stream had the same shape: a burst is answered, then little is admitted until the queue is empty, and scoring keeps a share. `LoadShedder` now has that rule once, on the
time since the queue was last empty. The two ways to keep a share (a quarter of the last iteration; one batch per 100 ms) became a duty cycle of 10 ms in 40. A stream keeps its own instance, so that it cannot get
other callers refused. Three counters of bytes became the accounts of `MemoryPool`, and HTTP's scores no longer share a limit with its labels.

A batch with `wait_on_overload` could still be refused: by the event loop's rule, or when other streams had filled the memory. It now waits.

`PlainLoad` of commit ebd833d offered 10 s of overload to three nodes on two cores of an 8-core VM. Each pair of runs shared a VM, in opposite orders. The figures are medians of seconds 3 to 10.

| Offered | Rule | Scored per second | p99 of refusals, ms |
|---|---|---|---|
| HTTP, 120,000/s | Two rules | 54,000; 68,000 | 115; 118 |
| | One shedder | 50,000; 40,000 | 123; 146 |
| Streams, 400,000/s | Two rules | 120,000; 130,000 | 1,740; 433 |
| | One shedder | 127,000; 74,000 | 91; 1,180 |

Neither is clearly quicker. The builds also differ in the log's entries and the join, so the lower HTTP goodput is not traced to the shedder.
