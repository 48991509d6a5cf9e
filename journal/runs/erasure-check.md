# The independent check of erasure

The tester was a model that wrote none of the code. It followed `docs/erasure.md` on clusters of three processes, with a retention of 180 days at speed 14,400 and
100 to 250 payments a second. Rule 13's deadline is then 135 s, plus 5 minutes for the fast clock.

The oracle had two parts. The client recorded each record and label that it sent, and compared look-ups with that. And each window's examples and the change feed of a
cut from before the erasure had to equal their earlier content less the expected ids.

| Promise | Run | Result |
|---|---|---|
| Exactly the matching ids leave | A card with retries, aliases, held and unmatched labels and alias conflicts, beside values that differ by one character. Look-ups, explanations, earlier cuts, the feed and a Parquet export | Held |
| Every type matches exactly | int64 above 2^53 and negative, float32, float64, bool, and strings that are empty, not ASCII or have `=`, each beside a nearby value | Held. `merchant_id` and aggregates are refused as unknown features |
| The job survives faults | SIGKILL of the trainer's node, twice of the controller, and of all nodes, each while the job was running | Each command finished, and `--output` was exact |
| Aggregates omit them | `count`, `sum`, `fraud_count` and `distinct_count` of a small key. The first three of a large key, added after an erasure | Exact |
| Later writes are discarded | Records, labels, aliases, and labels by an erased alias | Held |
| `include_deleted=true` | Over HTTP | One deletion for each emitted example, in cut order |
| The bytes leave | Before, 81 files and 12 objects in SeaweedFS had the card's value | None at the next search, 11 minutes later, which is after the deadline |
| After an upgrade from 0.3.1 | The same comparisons and search, without a bucket | Held. No file had the bytes after 70 s |
| Restores | A backup from before with `--erasures`, and one from after without it | No read showed an erased id, from the first on. Files and objects were clean within 2 minutes, and training went on |
| Calibration | 10,626 of 26,819 payments erased at random, with a true fraud rate of 0.111 | The mean score was 0.115 to 0.120 in the four samples up to then, and 0.112 to 0.117 over the next 19 versions |

The labels of that last run came at once. So it says nothing about labels that are discarded after their payment was counted.

## Findings

| Finding | Action |
|---|---|
| Two concatenated files with byte order marks, or UTF-16 without one, gave "Erased 2 request ids" or the like and left predictions readable | Fixed (erasure-11); `erasure.md` has this and the next three |
| The command counts the ids that it was given, so one with quotes or a trailing space counts as erased while the prediction stays | Fixed (erasure-8) |
| `--feature` also erases another card's prediction under a reused id | Fixed (erasure-10) |
| An alias of an erased id stays on disk if another id was sent for it later, as that conflict's entry. No listing shows it | Fixed (erasure-9) |

## Wrong guesses

The search first found the card's value in 162 files after the deadline. Every hit was one of two kept values that start with it. A marker must be no prefix of another.

## Changed tests

- The change feed's audit accepts a revision without a visible difference for another client's id. That is weaker and right, since the summary lacks that client's features. Numbers and cut order are still checked.
- The auditor skips the manifests' counts in histories with erasures. No earlier test is weakened, but nothing replaces that check.

## Not run

gRPC, TLS, more than three nodes, splits, imports of erased ids, `models reproduce`, and the limit of 200,000 ids.
