# Fuzzing and extreme values

## Problem

An exception that leaves a loop's task stops the node, and joiners replay the same log. One request that trips a decoder or fills
the heap can therefore stop every joiner, again after each restart.

## Decoders

`Fuzzer` in `testkit` mutates valid inputs from a seed: bit flips, truncation, splices, boundary integers and format tokens. An input
fails if it throws anything but the decoder's refusal, or allocates more than 64 MiB. Most tests also bound the share of refused
inputs, so that they reach the accepting paths. It is not coverage-guided, which keeps CI deterministic and needs no agent.

| Decoder | Check | Inputs in the long run |
|---|---|---|
| Write-ahead log | Only intact chunks are found, and a missing one is reported | 300,000 |
| Every kind of join store file | An error, or the same answers | 500 per file |
| Log entries, records, five kinds of scan page | Refused or decoded; a record encodes canonically | 3,000,000 |
| Artifact, merchant table, learner state | Always refused | 420,000 |
| Artifact and table under a valid checksum | Refused, or usable; a score is a probability | 2,000,000 |
| Peer frames | No altered frame is delivered | 500,000 |
| JSON scores and labels | Refused, or equal to a tree read with the JDK's conversions | 6,000,000 |
| gRPC batches | Refused, or equal to a row-by-row reading | 3,000,000 |
| HTTP requests on a socket | The connection ends, and the scorer still serves | 150,000 |

CI runs a hundredth of this. The long run (`LABELJOIN_FUZZ_SCALE=100 LABELJOIN_FUZZ_SEED=2`) found nothing. The first short run had
found two faults, both needing damage under a valid checksum: an example without an outcome threw `IndexOutOfBoundsException`, and
an artifact with a damaged field name was not reported as corrupt. Store files, the log and the learner's state were not fuzzed under a valid
checksum.

## Extreme values

The guess was that times and numeric extremes would break an encoding. They did not: clocks in the years 0 and 9999, a retention of
100 years, float and int64 extremes, no features, 16 windows and batches of 50,000 labels passed at once. Every fault was one of size.
`ExtremeValuesTest` runs three processes with 512 MiB of heap each.

| Input | Before | Change | After |
|---|---|---|---|
| A look-up of one id with 40 records of 2 MB | The reply of 82 MB exceeded a peer message, and the joiner stopped | An oversized reply fails its call; a history has at most 40 MiB | 413 |
| More such records for one id | By reading: they were one value, loaded whole for each new record and in each merge | The `attempts` table holds the records, and annotations only refer to them | 300 records, 600 MB, are joined |
| 24 concurrent look-ups of 25 MB | By reading: each was held in memory several times | Histories above 256 KiB are read one at a time, and rendered in chunks | All are answered |
| 32 concurrent exports of 2 MB records | Two of three nodes ran out of heap | A stream's weight grows with the schema's string features | 2 complete, 30 get 503 |
| 32 sources of 1,024 partitions | `flush` never returned; see [library-review.md](library-review.md) | At most 2,048 partitions | 2,047 are trained on |

A cap on the records of one id would have been shorter than the `attempts` table, but would drop acknowledged data. Millions of label
events for one id stalled the join until [join-hot-ids.md](../decisions/join-hot-ids.md).

## Open

- Stream admission is per scorer. Many scorers that export 2 MB records at once could still fill a joiner's heap, and a joiner with
  more than about 16 partitions of such records could exceed a peer message in one scan reply, which fails the scan.
