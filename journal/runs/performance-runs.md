# Benchmark runs

## Release 0.2.0

### Summary

With the default settings labeljoin uses about a tenth of the peer's CPU at full rate, and a quarter at 40,000/s. It does not hold a p99 of
25 ms at 600,000/s on one disk. Commas separate repeated runs.

| | Peer | Target | labeljoin | Verdict |
|---|---|---|---|---|
| CPU at full rate, gRPC | 110 µs (84 to 115) | 8 times less: 12 µs | 17.4, 10.6, 11.6 µs | Met in two runs of three: 9.5 times less at the median, or 7.3 than the peer's best run |
| The same with a consumer of every example | 110 µs | 4 times less | 26.1, 24.2, 24.7 µs at 300,000/s | Met: 4.5 times less, or 3.4 than the peer's best run |
| CPU at 40,000/s, gRPC | 135 µs | 4 times less: 32 µs | 30.7 to 45.0 µs, median 34.0 | **Missed** by 2 µs, and met in two runs of six: 4.0 times less. On a busy VM, 2.5 times |
| CPU at 40,000/s, HTTP | 135 µs | 65 µs | 61.0, 69.3, 56.3 µs | Met in two runs of three |
| Rate with every second's p99 within 25 ms | The join reaches 156,000/s | 600,000/s | 300,000/s, in one run | **Missed** |
| p99 at 40,000/s | 17.9 ms, the log alone | 10 ms | 8.3 to 28.3 ms | Met in three runs of six |

- **The disk limits the rate.** At 600,000/s the three nodes write 700 MB/s to one virtual disk. While it keeps up, a second's p99 is 17 to 32 ms, and
  no thread is more than about half busy. In every run it slowed down for 8 s or more, and requests queued. In the first run it fell to 80 MB/s, the backlog reached
  29 s and 22,882 requests failed. A disk for each node has not been measured at this rate. See [disk-contention.md](../decisions/disk-contention.md).
- **At 40,000/s** fixed costs dominate: messages and fsyncs take 10 µs, the learner 1.5 to 2.6, and the JIT compiler 2.5 to 2.8. The host was contended
  in the run with 45 µs. Two runs had a second of 76 ms, whose cause was not found; the one that was inspected had no long collector pause.

[roofline.md](roofline.md) has each stage's floor, and [baseline.md](baseline.md) compares earlier versions.

### labeljoin

| `bin/labeljoin bench ...` | CPU, µs | Client's CPU, µs | p99, ms | Worst second's p99, ms | Disk per prediction, B |
|---|---|---|---|---|---|
| `--rate 600000 --seconds 30` (the first run reached 433,000/s) | 17.4, 10.6, 11.6 | 7.8, 6.2, 7.5 | 29,491, 248, 930 | Failures, 317, 1,016 | 85.8, 84.4, 84.4 |
| `--rate 400000 --seconds 30` | 11.9 | 6.3 | 208 | 322 | 84.5 |
| `--rate 300000 --seconds 30` (a contended host) | 15.8 | 7.1 | 14.7 | 21.0 | 84.0 |
| `--rate 40000 --seconds 20` | 30.7, 45.0, 32.1 | 14.6, 19.7, 15.2 | 28.3, 16.9, 8.3 | 75.8, 25.7, 9.5 | 84.2, 84.2, 84.3 |
| The same, on another VM | 36.0, 37.3, 31.4 | 16.4, 16.2, 14.6 | 18.4, 9.0, 8.3 | 75.8, 10.3, 23.4 | 84.4, 84.1, 84.3 |
| `--protocol http --rate 40000 --pending 2400000 --seconds 15` | 61.0, 69.3, 56.3 | 52.6, 57.6, 49.7 | 9.3, 10.4, 9.3 | 11.3, 14.2, 12.2 | 81.1, 81.4, 81.1 |
| `--consumer --rate 300000 --pending 18000000 --warmup-seconds 35 --seconds 15` | 26.1, 24.2, 24.7 | 11.4, 9.4, 9.5 | 19.6, 15.4, 16.3 | 37.4, 20.1, 21.6 | 84.2, 83.7, 83.5 |

At 600,000/s, 36 million predictions are pending, and at the other rates at least 20 million unless the command says otherwise. The consumer reads
1.5 million examples a second. The last two rows are from another VM of the same type.

The variants ran one at a time on 16 cores of a *busy* VM, whose other 16 cores and disk had heavy load. That raises the CPU time by about half, so compare
them with the first row here, and not with the table above.

| `bench --rate 40000 --pending 4000000 --warmup-seconds 25 --seconds 20 ...` | CPU, µs | p99, ms | Worst second's p99, ms | Disk per prediction, B |
|---|---|---|---|---|
| No variant | 49.3, 48.9, 49.6 | 9.5, 21.8, 9.7 | 13.0, 137, 14.3 | 83.1, 83.5, 82.7 |
| `--labelled-share 0.1` | 49.3 | 9.2 | 21.6 | 85.5 |
| `--tls` | 54.9 | 11.8 | 19.8 | 83.4 |
| `--features 200` | 69.2 | 16.3 | 42.8 | 260 |

## Release 0.3.0, on one machine

docs/performance.md has the runs of 73f01e0. Against the targets:

| | Target | Measured |
|---|---|---|
| Gateways at 40,000/s: CPU | 40 µs | Unary 64.9, 58.4, 59.0, against 105.0, 95.8, 95.5 for ba1ed34 with the same driver; streams 58.6; HTTP 59.7 |
| Gateways: rate held for 120 s, three times | 200,000/s | Not shown. 100,000/s held in one run of 30 s |
| Batches: rate held | 1,000,000/s at 6 µs | 300,000/s missed at 15.1 µs. A run at 600,000/s exceeded the 230 s that its script allowed, during the audit, and has no figure |
| Batches at 40,000/s: CPU | 18 µs | 37.6. The review measured 33 to 34 for ba1ed34 on another VM, so batches gained nothing, and may have lost to the larger model and the stall probe |

Five of the eight completed runs had a late second, and the first late second of each was a slow sync. No control run without the join was made, so it is not known whether the join's files or the host caused them.

## Release 0.3.0, on separate machines

Commit f871c2f, three 8-core VMs and a fourth for the driver: `bench --url ... --protocol grpc-unary --pending 0 --warmup-seconds 45 --seconds 90`, with a power loss of one node
and its restart. One run. No request failed and the audit passed, over 5.8 million payments. The bound was missed in 80 of 90 seconds, before the fault too: p50 16.6 ms, p99 34 ms, 109 µs a call.
`late_seconds` gives 150,017 late requests to the host (steal time and descheduling), 67,757 to syncs and 4,770 to collector pauses. No quorum probe ran beside it, so the machines' floor is unknown.

`payments import` of 4 million rows of 40 features took 52.6, 52.7 and 54.7 s on one 8-core VM that also ran the three nodes: 76,000 rows a second against a target of 100,000.
One thread splits the CSV, once to check it and once to send it, and spends 81% of its time in Commons CSV's lexer.

## Figures that 8e8008b replaced

### labeljoin

These are runs of commit 73f01e0. Each has 20 million pending predictions and 30 measured seconds. *Gateways* are 200 connections with one payment a message.

| Callers | `bin/labeljoin bench ...` | Runs | CPU, µs | p99, ms | Worst second's p99, ms |
|---|---|---|---|---|---|
| Gateways, unary gRPC, 40,000/s | `--protocol grpc-unary` | 3 | 59.0 (58.4 to 64.9) | 10.2 (10.2 to 10.4) | 13.2 (12.8 to **32.8**) |
| The same, against release 0.2.0, alternately | The same with `--url` | 3 | 95.8 (95.5 to 105.0) | 11.0 (10.9 to 13.0) | 20.6 (12.3 to **30.1**) |
| Gateways, unary gRPC, 100,000/s | `--protocol grpc-unary --rate 100000` | 1 | 35.4 | 9.6 | 11.7 |
| Gateways, gRPC streams, 40,000/s | `--connections 200` | 1 | 58.6 | 11.6 | **60** |
| Gateways, HTTP, 40,000/s | `--protocol http --connections 200` | 1 | 59.7 | 21.9 | **98** |
| Batches, 40,000/s | | 1 | 37.6 | 11.2 | **84** |
| Batches, 300,000/s | `--rate 300000 --warmup-seconds 30` | 1 | 15.1 | 17.8 | **39** |

A bold figure misses the bound of 25 ms. In each such run of this release, `bench` gave [the first late second](../../docs/latency.md#what-held-a-late-second) to syncs of the log on the shared disk. A separate
machine can keep its log on [a device of its own](../../docs/deployment.md).

Of a unary call's 59 µs at 40,000/s, the `client` threads take 25, replication and syncs 10.5, the join's store 4.4, the learner 3.3 and the optimizing compiler 2.5. Much of that is per tick or per second,
so a call costs less at a higher rate. [journal/runs/roofline.md](roofline.md) has each stage's floor.

### Kafka and Flink

```sh
cd dev/benchmarks/peer && ./run.sh build
./run.sh join "pending=20000000 parallelism=16 fillPercent=110 seconds=20 repeats=3 pacedSeconds=30"
tuned="keyed=0 partitions=12 linger.ms=5 max.in.flight.requests.per.connection=1"
./run.sh log "$tuned seconds=15" "$tuned rate=300000 producers=2 seconds=10" "$tuned rate=600000 producers=3 seconds=10"
```

| | Rate | CPU, µs | p99, ms |
|---|---|---|---|
| Flink, at full rate | 137,000, 156,000, 143,000/s | 111, 80, 106 | |
| Flink | 40,000/s | 121 | |
| Kafka's brokers | 40,000/s | 13.9 | 17.9 |
| | 300,000/s | 4.2 | 24.4 |
| | 600,000/s | 3.6 | 43.0 |
| **Together** | Full rate | **115, 84, 110** | |
| | 40,000/s | **135** | |

Those figures are from an otherwise idle VM of the same type as labeljoin's, not the same VM. On 16 cores of a busy VM, with
phases of 6 to 20 s, Flink reached 132,000, 154,000 and 91,000/s, and the totals were 95, 88 and 155 µs at full rate and 122 µs at 40,000/s.

Flink's figures are net of its generator (0.8 µs at full rate, 2.5 µs at 40,000/s). Kafka's exclude the producer and the JIT compiler.
The totals are a lower bound on the peer's cost: it serves no request, scores nothing, trains no model, serializes no example and does
not replicate its checkpoints. Its [README](../../dev/benchmarks/peer/README.md) has the tuning and the other caveats.

### Other interfaces

These figures are of release 0.2.0, over HTTP and one connection, with the nodes and the caller on 16 vCPUs of a VM of the same type, whose other 16 were saturated. One run each, on
freshly started nodes. The change feed and example reads return whole records as JSON, about 1 KB each.

```sh
bin/labeljoin bench --print-config --rate 8000 --pending 4000000 > /tmp/pipeline.yaml   # small: --rate 150 --pending 10000
bin/labeljoin cluster start --data-dir /tmp/cluster --config /tmp/pipeline.yaml
bin/labeljoin bench --url http://127.0.0.1:7400 --rate 8000 --pending 4000000 --seconds 2 --audit-examples 20000
dev/benchmarks/interfaces.py http://127.0.0.1:7400
```

| | 12,000 predictions | 4.1 million |
|---|---|---|
| One label, median | 3.0 ms | 2.0 ms |
| A batch of 10,000 labels, median | 21 ms | 16 ms |
| `flush` after 30 such batches | 0.05 s | 0.41 s |
| Look-up by id, median and maximum | 7.3 ms, 23 ms | 6.2 ms, 12 ms |
| Examples of a short interval | 10 in 11 ms | 2,494 in 15 ms |
| Examples of a whole window | 48 ms | 10.1 s: 406,000/s |
| Changes of one cut | None, in 9 ms | None, in 14 ms |
| Changes of all cuts | 43,700 in 0.26 s | 14.1 million in 38 s: 367,000/s |
| First start of three nodes, until ready | 8.4 s | 7.2 s |
| Restart until ready, and until the first `flush` after that | 9.7 s, 0.1 s | 8.5 s, 0.1 s |

- **Bulk JSON** is bound by formatting, on up to four threads a stream. gRPC sends the stored columns without that: `bench --consumer` reads 1.5 million
  examples a second beside 300,000 authorizations.
- **A start** includes a 3 s warm-up of the scoring path, and most of the rest loads classes. With all three nodes on two cores it takes 13 to 15 s.
  The JVM's AOT cache takes a fifth off; [journal/decisions/start-up.md](../decisions/start-up.md) says how to use it.

## The runs of 8e8008b, against the targets

The VM's host reported how long its vCPUs waited in each run. CPU cost and late seconds both follow it, which is the nearest thing to a control.

| Run | Wait, s | CPU, µs | Worst second, ms | Largest cause |
|---|---|---|---|---|
| Unary, 40,000/s | 58; 32; 17 | 65.3; 65.6; 58.0 | 17; 154; 11 | The driver's own threads were saturated in the late second |
| The same, 0.2.0 | 542; 20; 20 | 130.6; 110.6; 103.7 | 229; 23; 16 | Stolen time |
| Unary, 200,000/s | 157; 79; 2 | 30.2; 29.7; 25.4 | 113; 25.6; 19 | Syncs; the collector |
| Batches, 300,000/s | 48 | 14.5 | 42 | Syncs and the collector, a third each |

The targets of 40 µs at 40,000/s, 18 µs for batches (33 and 37 in single runs) and 1,000,000/s at 6 µs are missed. 200,000/s held in one run of three, and in both runs of 20 s.
In the calmest runs at 40,000/s and 200,000/s, 1.6 cores are fixed and a call adds 17 µs. So 40 µs at 40,000/s would need the fixed part nearly halved.

On three VMs of 8 vCPUs, HTTP at 20,000/s cost 196, 175 and 181 µs with 22d80cc, and 195, 154 and 147 µs with this commit. The old driver is not a gateway workload, and the new build's model is larger.

### Settings that were tried at 40,000/s

One run of 20 s each. `client` is given over `peer-scoring`, since the host's speed varied; the default had 3.6 to 4.0.

| Setting | Result |
|---|---|
| One `client` thread instead of three | 3.1 and 2.9, or about 4.5 µs less. Not adopted: one thread serves 60,000 calls a second, and moving connections at a failover would add to the tail |
| Lower thresholds for the optimizing compiler | It took 5.1 µs instead of 3.0, and nothing else fell |
| 150 s of warm-up | The compiler still took 2.4 µs |
| A young generation of 24 MB, to stay in the cache | The collector took 2.3 µs instead of 0.5, and nothing else fell |

### The worst gaps of the other interfaces

| Interface | Cause | Before | After |
|---|---|---|---|
| `examples export`, 4.2 million rows | One thread, and a look-up by name for each cell | 59 s | 13 to 17 s, with the columns encoded in parallel |
| `labels import`, a million rows | Three regular expressions per time, in four passes | 27 s | 13 to 14 s |
| `payments import`, 3 million CSV rows, on a busy machine | Streams on the reading thread, and perhaps false sharing with the parsing threads | 31 s | 25 s |
