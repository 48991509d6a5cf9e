# Baseline

The tag `baseline`, commit 22d80ccd5694, is the first version that ran the whole pipeline. Its `bench` sends payments over HTTP alone, so
the comparison uses HTTP, at a rate and size that it can load.

```sh
bin/labeljoin bench --protocol http --rate 20000 --pending 1200000 --seconds 10 --audit-examples 100000
```

One otherwise idle 32-vCPU EPYC VM, alternately, in this order. Both versions used G1. Every run with figures passed its audit.

| Commit | CPU per authorization, µs | p99, ms | Worst second, ms | Over 25 ms | Disk per prediction, B |
|---|---|---|---|---|---|
| baseline | 220 | 251 | 281 | 24,611 | 85.2 |
| 1b1a294 | 157 | 9.7 | 11.8 | 0 | 81.2 |
| baseline | 211 | 8.7 | 11.4 | 0 | 83.8 |
| 1b1a294 | no result | | | | |
| baseline | 224 | 9.2 | 12.3 | 0 | 84.2 |
| 1b1a294 | 164 | 10.4 | 12.0 | 0 | 81.2 |

- The gain is about a quarter. Latency did not improve; the baseline's bad first run had a contended host.
- The run without a result was stopped by the script's limit of 85 s, after its measurement and after its audit had begun. It was probably
  waiting for an idle partition's checkpoint, which had cost earlier runs their disk figure. `bench` now waits long enough for that.
- These figures are far above those of docs/performance.md because the rate is low and the state small. Fixed costs are spread over half as
  many requests, and with so little history the learner reads every row and may use more of a core: it took 36 µs here.

## After the second round

Alternately, on 16 cores of a VM whose other 16 cores and disk were heavily loaded. Every run passed its audit. The first two rows use the command above, and
the others `bench --rate 40000 --pending 4000000 --warmup-seconds 25 --seconds 20`, over gRPC.

| Commit | CPU per authorization, µs | p99, ms | Worst second, ms | Disk per prediction, B |
|---|---|---|---|---|
| baseline, HTTP | 229, 229, 219 | 14.4, 10.8, 13.4 | 28.0, 17.8, 24.2 | 84.8, 84.8, 84.5 |
| 6b0bdf6, HTTP | 183, 142, 191 | 108, 8.3, 16.3 | 135, 9.5, 21.2 | 81.4, 81.2, 81.4 |
| 8af6476, gRPC | 68.8, 67.9, 65.7 | 13.9, 12.3, 14.3 | 15.9, 16.1, 17.9 | 83.8, 82.2, 83.8 |
| 6b0bdf6, gRPC | 49.3, 48.9, 49.6 | 9.5, 21.8, 9.7 | 13.0, 137, 14.3 | 83.1, 83.5, 82.7 |

The new version has one run with a bad second in each pair of rows, and the old ones have none. The disk was shared with test suites, and the cause was not traced.

Alternately on an otherwise idle 32-vCPU VM, with `bench --seconds 20 --audit-examples 100000` and 20 million pending. Every audit passed.

| Commit | CPU per authorization, µs | p99, ms | Worst second, ms | Predicted over true fraud rate |
|---|---|---|---|---|
| 8af6476 | 47.2, 45.6, 49.8 | 9.5, 16.5, 9.8 | 10.9, 102, 12.7 | 1.01, 0.95, 1.05 |
| 2a81b41 | 36.0, 37.3, 31.4 | 18.4, 9.0, 8.3 | 75.8, 10.3, 23.4 | 0.98, 0.97, 1.01 |

Here each version had one such second, so the new one did not introduce them. The old version's vCPUs waited longer for the host: 19 to 163 s against 2 to 6.
