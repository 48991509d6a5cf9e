# A gate that does not trust the learner

**In release 0.4.** [The nowcast](gate-nowcast.md) has replaced the anchor and the baseline as the bound on the mean score, and no change matures any more. The correction by one factor, the checks of
segments and partitions, and the warning on high scores without labels remain. The thresholds and figures below are of release 0.3.0.

## Problem

Outside checks changed one label feed at a constant fraud rate. Served scores went to 0.09 of the truth when the issuer's ids stopped
matching, and to 28 times when it reported faster, with a green status: the quality gate and the alert both used the learner's exposures.
*Ratio* is the served mean score over the true rate. Figures are from `GatedRun`, in memory, on the tuning seeds 1 and 2.

## Options

| Option | Result |
|---|---|
| Stop publishing while a source looks wrong | Not built. A changed delay matures after 60 days, and no attack would be learned in that time |
| An absolute level from matured cohorts | Not built. It needs 90 days of history, and with declines the mean score is not the labelled rate |
| Counts from the trainer's example changes | Not built. A chargeback would show only when the 30-day window closes, too late to confirm a surge. The join now counts by event day and label day |
| **Correct the level against an anchor, by what two sources confirm** | Chosen. Unmatched: 0.05 to 0.15 became 0.89 to 0.94 at the lowest. A week slower: 0.04 became 0.88. Half lost: 0.45 became 0.94 |

The correction is a last tree of one leaf, so serving is unchanged. It makes the gate part of a round's deterministic state, and the operator's
acceptance a field of the committed round.

## What failed

| First version | Result | Change |
|---|---|---|
| Any segment that moved three times apart from the median was exempt, as an attack | Faster reports: 2.21, since the learner's error was uneven | The recent frauds must be concentrated in that segment: 1.33 |
| A source was compared with the others on the same payments only | A real surge was reported as a changed feed for 30 days, since a slow source has no labels on the latest payments | Any span may confirm. The last warning was on day 3.5 |
| The baseline was labels over payments | After an attack, its chargebacks looked like a change: 1.6 against 0.85 | Each day's fraud rate is fitted with the delays, and shrunk by empirical Bayes |
| A confirmation needed 3 standard errors, and ended a hold at once | A long hold was released or loosened by chance: level 0.68 | 3.5 for a rise and 4 for a fall, and the reference outlasts its last finding by four days |
| Any candidate was shifted | One that scored everything 1 cannot be: 70 | Beyond a factor of 20 it is held |
| A fall of a large segment needed the frauds to have left it | The end of an attack was held for 5 more days | It also passes if a source has fallen, the rest is steady and the segment ends up ordinary |
| High scores' missing labels were counted whatever the sources did | A slow or unmatched source raised `declined_labels_missing` in 2 of 4 cluster runs | The expected count is scaled by the lowest source's ratio |
| No hold deferred a round, as planned | A day of false fraud labels, corrected three days later, left the learner at 0.1 to 0.3 for 30 days | A flood defers rounds, as before, but for at most 1/32 of the retention |

A wrong guess: that the new checks would replace the three per-partition detectors. They need a week of days and see a source's fraud labels
only, whereas those act within hours, on one partition and on labels of any value. They stay, and no longer hold rounds for silence. A load of history
had blinded them, since its payments counted as current traffic. Leaving out only those payments then showed the same fault for labels, as a false `feed_degraded`.

## Open

With one source, more fraud and faster reports cannot be told apart.

## Measured on release 0.3.0

The *ratio* is the mean served score over the true fraud rate. Each run loads 80 days of history into three nodes with default settings at speed 43,200, and changes the
issuer's labels 30 days later. Stream A has 5,000 payments a day, 1.4% fraud and three sources; stream B has 15,000, 0.7% and two; stream C is A with one source. The ranges are over every half day of
the next 85 days, on seeds 701 to 703, which were not used for tuning. The machine was a busy 32-core VM.

| Change | Stream | Ratio | Ratio from day 75 | The status names the source on day |
|---|---|---|---|---|
| None, for 30 days | A | 1.00 to 1.10; never held | | Never |
| Its ids match nothing | B | 0.91 to 1.13 | 0.93 to 1.07 | 1.5 to 2.5 |
| | C | 0.92 to 1.07 | 0.92 to 1.01 | 2 to 3 |
| It is a week slower | B | 0.91 to 1.11 | 1.00 to 1.05 | 5 to 5.5 |
| | C | 0.97 to 1.10 | 0.97 to 1.10 | 3 to 4.5 |
| It reports 75% of the fraud, four times as fast | A | 0.99 to 1.12 | 0.99 to 1.06 | 2 to 3.5 |
| It is four times as fast | C | 1.01 to 1.53 | 1.01 to 1.06 | 3 to 6.5 |
| It loses half of its labels | A | 0.96 to 1.08 | 0.96 to 1.04 | 3.5 to 6.5 |
| | C | 0.95 to 1.06 | 0.96 to 1.01 | 3 to 3.5 |

`python3 -m checks --seed N local feed-inverted feed-segment-lost` follows three segments for 40 days. On the same seeds, each segment's ratio was 0.93 to 1.06 after the import.
On every second day it was 0.96 to 1.07 with `fraud` and `legit` swapped, and 0.67 to 1.15 with one segment's reports lost.

In memory, on two tuning seeds, a tripling of all fraud in stream A was served at 0.8 of the truth after 4.5 and 8 days. An attack on 4% of its payments was scored above 0.15 after 2.5 days, with
and without the gate. When those scores were declined without labels, in streams B and C, none of it was approved from day 15 to day 25, where the runs ended.

`FeedChangeLoad` sends a stream to a cluster, and `GatedRun` plays one in memory. Both are in the tests of `evaluation`:

```sh
bin/labeljoin --version && bin/mvn -q -pl :labeljoin-evaluation -am test-compile
java -cp 'dev/evaluation/target/test-classes:dev/tools/target/lib/*' labeljoin.evaluation.GatedRun THREE_SOURCES FASTER,ATTACK 101,102,103 30
```

## The thresholds of release 0.3.0

### The level

A model's *level* is its mean score on a sample of 2,048 recent payments. The reference has two parts: an *anchor*, which is a model that
passed 7 to 14 days ago, and a *baseline*, which is each source's fraud labels per payment at each delay, over the four weeks before the
anchor. Days are those of event and label time, so loaded history counts at once. A source needs 7 days and 30 fraud labels.

| The labels show | The gate takes it for | The level may move from the anchor's |
|---|---|---|
| No change | Steady fraud | By a factor of 1.3, or more with few labels |
| The same change in two sources | A change in fraud | By that change too |
| A change in one source alone | A change in reporting | By 1.05. The reference stays fixed, so that small steps cannot add up |
| A change in the only source | The same, in doubt | By 1.05, and up as far as a week's payments already have more labels than they would ever have had |
| Recent frauds that are concentrated in a segment that has become risky | An attack | That segment moves freely, also while the level is held |

While the level is held, the ranking goes on learning. A change has matured 14 days after the longest window, and becomes the new
baseline. Labels that match nothing, that are lost, or that are mostly retracted or overridden never mature into a lower level, and added labels
that contradict the ranking never mature into a higher one. Labels count as lost if one source alone lacks them. The only source's labels count as lost if they fell
on one day for payments of every age, since a fall in fraud leaves the late labels of earlier payments as they were.

Until the cluster has the longest window and two weeks of history, the learner's level rightly moves as it learns the delays. In that time only
a finding on a source holds it.

#### Segments

One factor cannot repair a candidate whose segments are wrong in different ways. Nothing is published in these cases, and the last good model serves:

- The factor would exceed 20.
- Over a third of the payments rise apart from the rest, on one source's labels.
- Under a corrected level, the risky or the safe payments move by a factor of 1.3 against the mean.
- Segments fall apart from the rest and take a quarter of the level with them, or a tenth while the level is corrected or a source lacks labels. Such a fall passes
  once the recent frauds of the sources without a finding have left those segments, as they do when an attack ends.

#### Limits

In each of these cases two different causes give the same labels, so no check of the labels can tell them apart.

| Case | The gate |
|---|---|
| The only source shows more fraud, or less. Until the labels have matured, faster or slower reports look the same | Names the source and holds the level. In memory, a tripling of all fraud was served at 0.8 of the truth after 45 days, and a fall to a third after 78. If you know the cause, run `labeljoin models resume` |
| Every source changes equally, as they do in a surge | Follows the change |
| A source's false fraud labels make a segment of under a third of the payments risky, as an attack does that only this source reports | Names the source, and publishes the segment |
| A source adds false fraud labels in proportion to the risk, as it does when it starts to report fraud that went unreported | Names the source, holds the level until the change has matured, then follows it |

An even surge waits for the second fastest source, and a source needs several days of evidence at a hundred frauds a day. An attack is reported as `feed_changed` until a
second source shows it. Its segment is published regardless.

### High scores without labels

A payment that is declined without a `declined` label trains as legitimate, so the model forgets the attack that it blocks. For eight
thresholds from 0.05 to 0.8, the gate counts the frauds that the scores above should have shown since their last label. It warns when that is at least 10
plus three times their labels of the last 56 days; the second term tells a blocked attack from one that has ended. A candidate that keeps under 80%
of those scores is then held, unless it has found an attack that is larger still.

### Broken partitions

These checks act within hours, on each source partition.

| Reason | Publishing stops when | It continues when |
|---|---|---|
| `feed_silent` | The watermark has advanced over three rounds with payments, at least 100 labels were expected and at most 2% came, and the gap is twice the partition's longest so far | 80% of the expected labels have arrived, or the partition has run for four times its outage |
| `feed_all_fraud` | Fraud labels exceed 60% of the partition's payments and five times their usual rate; or a partition with at most 30% fraud keeps its volume but sends over 90% fraud. In both cases by 50 labels | The corrections bring the counts back. A burst shorter than 2 hours (or 5 s of wall time) is taken to be real once it has ended |

The first needs 200 labels over 10 rounds of live traffic, and the second 30 labels in 8 quarter-hours. A paused partition is not broken, since its
watermark stands still. A partition's first quiet period, such as a weekend, does look like an outage.

`feed_all_fraud` also defers rounds, for up to 1/32 of `retention` at a time. A round reads net changes, so labels that are corrected within that time never reach the learner.
