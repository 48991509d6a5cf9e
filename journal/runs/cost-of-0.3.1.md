# What the fixes of 0.3.1 cost

Commits 71227c6 (0.3.0) and 3afabd2 ran in turn, three times each, on one otherwise idle VM with 32 vCPUs. Every audit passed.

```sh
bin/labeljoin bench --protocol grpc-unary --pending 2400000 --seconds 30
```

| At 40,000/s | 71227c6 | 3afabd2 |
|---|---|---|
| CPU per authorization, µs | 69.5, 63.8, 71.0 | 67.3, 70.1, 66.3 |
| p99 of the worst second, ms | 13.3, 13.5, 13.3 | 13.1, 12.7, 23.7 |
| Requests over 25 ms | 2, 10, 0 | 0, 12, 326 |
| Disk bytes per prediction | 81.7, 81.8, 81.8 | 82.6, 83.0, 82.7 |

The CPU is within the range of 0.3.0, and the disk use is 1% higher. The one slow second of the last run was not traced.

Since [K16](../bugs/0.3.1/K16-rollback-with-identity-directory.md), each commit of the log has a second fsync. The same comparison then gave:

| At 40,000/s | 71227c6 | 19347e1 |
|---|---|---|
| CPU per authorization, µs | 67.9, 59.9, 68.5 | 72.3, 63.9, 75.5 |
| Median, ms | 4.7, 4.6, 4.7 | 5.2, 4.9, 5.2 |
| p99, ms | 10.7, 10.1, 10.5 | 11.1, 10.4, 11.3 |
| Requests over 25 ms | 7, 0, 0 | 0, 0, 0 |
| Disk bytes per prediction | 81.7, 81.8, 81.8 | 82.5, 82.5, 82.5 |

An independent tester, which is a model, compared 71227c6 with 3e57350 on a busy machine:

| Case | 71227c6 | 3e57350 |
|---|---|---|
| Past payments loaded by `bench` on 2 cores, in two pairs of runs | Mostly 45,000 to 80,000/s, with the join up to 43 s behind | Mostly 20,000 to 40,000/s. At `--rate 40000` the load does not catch up |
| `features add` while every fsync takes 450 ms, in one run | 0.9 s | 5.0 s |
| `GET /v1/models` in that run | Up to 1.5 s | Up to 3.0 s |

By reading, an old payment now waits for a flush, so the join's rate bounds a backfill.
