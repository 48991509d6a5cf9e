# Telling a broken feed from an attack

**In release 0.4.** These checks still watch each partition. Only a spike of fraud labels defers rounds, and an outage stops publishing alone. Changes of a whole source are judged by
[the nowcast](gate-nowcast.md), which also takes declared calendars.

## Problem

A feed whose labels stop while its watermark advances teaches the model that fraud has ended. One
that marks everything as fraud teaches the opposite. Both should hold training, but a false hold is
costly too: it stops learning exactly when an attack begins.

## Decision

Hold by not committing a round. The next round reads net changes over the whole hold, so wrong labels
that were corrected in it never reach the learner, and no model depends on the monitor's state.
Since [the publication gate](publication-gate.md), only a flood does so, and for a bounded time; silence stops publishing alone.

## Rules considered

These were worked through against cases, most of which are now tests in `FeedMonitorTest`.

| Rule | Fails on |
|---|---|
| Expected labels by elapsed time | The end of traffic; a paused partition |
| Expected labels by predictions | A surge, since its labels come later |
| **The lower of both, over what the watermark has passed** | Chosen for silence |
| Fraud per round, by arrival | A paused partition's catch-up, or a backfill |
| Fraud share of a feed's events | A feed that only ever sends fraud |
| **Net fraud by label time, against the feed's payments or its vanished other labels** | Chosen for floods. A correction takes its count back, so the hold ends by itself |

## What failed

The first version held training a second time after a flood had been corrected: "sent 49 labels where
about 2575 were expected". The flood's events had entered the baseline, against which the usual volume
looked like silence. One observation now adds at most three times its expectation.

The payment rate was first taken from cut times. In a replay that is slower than the cluster clock
that understates the payments per quarter-hour of labels, so the rate by watermark counts too.

## A false hold during a history load

On a large cluster that loaded history faster than cuts took it, `feed_silent` held training until an
operator resumed it. Labels enter a cut at once, while a watermark waits for the predictions before it. So
the monitor saw the labels with no advance, and then the advance with no labels. It now keeps labels whose
time is ahead of the watermark, and credits them evenly as it passes. A list by label time would be exact,
but two numbers are enough to tell "none" from "some". `FeedMonitorTest` has that sequence; the large run
was not repeated for this entry.

## Partial loss

| Option | Verdict |
|---|---|
| Hold when a feed's volume halves | Rejected by cases: the end of an attack halves a feed that only sends fraud, and the hold would keep the attack's scores |
| Hold on labels other than fraud alone | Rejected: the feeds that matter most send none |
| Warn, from totals over consecutive days | Built first. Feeds close their periods at different times, so when all halved together, the first to close was reported |
| **Warn, from decaying sums, relative to the other feeds** | Chosen |

## Not measured

The thresholds are judgments, checked on synthetic Poisson feeds, on the simulated cluster and on the
traffic generator. No real feed outage was available.

## The rules of release 0.4.0

- `feed_silent` means that the watermark advanced for three rounds, while at least 100 labels were expected and at most 2% of them came. Publishing continues when 80% have arrived, or the
  partition has run for four times its outage. For a partition that never sends `fraud`, and whose source neither declines nor overrides, it continues as soon as labels do. A paused partition is not silent, since its watermark stands still.
  Nor is a source of `declined` labels, once the examples show that the scores that it declined are no longer served; so its silence counts only when it is older than the shortest window. No label is expected on the closed days of a declared calendar, and declaring one ends the hold. Without one, a holiday or a first quiet weekend looks like an outage. Later weekends do not: a gap counts as usual until none as long has recurred for 90 to 180 days.
- `feed_all_fraud` means that fraud labels exceed 60% of the partition's payments and five times their usual rate, or that over 90% of a mixed feed has become fraud. Rounds then wait for up to
  1/32 of `retention`, so labels that are corrected in that time never reach the learner. A burst of under 2 hours is taken to be real once it has ended.
