# Auditing from the clients' history

**Problem.** An audit must know what was logged, but a request that timed out may or may not have
been, and may join any later cut. The benchmark also has tens of millions of payments, too many to keep.

**Uncertain writes.** Options considered, of which only the last was built:

- Leave uncertain ids out. They are the ones that a failure touches, so this skips the likeliest bugs.
- Retry everything until it is acknowledged. No write stays uncertain, so that case is never tested.
- Ask the cluster what it holds, check that this lies between "acknowledged" and "sent", and feed it
  to the naive join. Look-ups before and after the flush must agree.

The first version required the two look-ups to have equal sizes. Simulator seed 5059 expired an id
between them, and the audit never settled. It now repeats only if a look-up gained something.

**Intermediate cuts.** The history does not say which cut first held a label. It does say by which
cut the label was due: that of a later flush, or of a later watermark. Each old revision in the change
feed must be explained by some subset of the events that includes those due. This is what detects a
watermark that overtakes a label; the final examples are right even then.

**Large runs.** Looking up each labelled id was rejected without a trial, since a look-up decodes a
block. Instead the request id holds the SplitMix64 output of the sequence number, which can be
inverted, so a scanned row is checked by regenerating its payment, with one bit of state. On a shared
32-core VM, all 98.7 million examples of 26.3 million payments took 65 s over gRPC without features.

**What failed.**

- The first chaos run died in its audit: a planned rebalance aborted a scan. Reads now resume, and
  skip a row only as often as it was already delivered, so that a real duplicate still shows.
- With 31 parallel scans, the joiners evicted the cursors of running ones, ten retries in a row. The
  audit now runs 8.

## What each audit checks in release 0.3.0

The full audit (`Auditor`) keeps every transmission and its result: acknowledged, refused or
uncertain. It computes the expected examples with a naive join that shares no code with the product.
The streaming audit (`StreamingAuditor`) regenerates the run instead, in bounded memory. Each check
has a test with a planted fault that makes it fail.

| Check | Full | Streaming |
|---|---|---|
| No lost record; one example per window; labels and weights | Every example | Every example |
| No lost label event | Look-up of up to 2,000 labelled ids, and all uncertain ones | 500 ids |
| Nothing stored that was refused or never sent | Yes | Yes |
| Features as served | Every example | 500 ids |
| Revisions; a cut holds what preceded its flush or watermarks | Yes | No |
| Watermarks and frontiers | Every cut | No |
| Share of labels that arrive after their frontier | Over the whole run | No |
| Manifests and artifacts | Yes; 5 artifacts | Yes; 5 artifacts |
| Manifest counts | Every manifest | The last |
| Version rule | Every reply | Up to 40,000 replies |
| Bit-equal rescoring | About 500 records | 500 records |

An audit prints a note for what it skipped, such as expired predictions.
