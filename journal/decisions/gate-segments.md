# Segments, and a single source, in the gate

**In release 0.4.** Segments are still compared with a reference model. The mean score, also with one source, now follows [the nowcast](gate-nowcast.md), and no change matures into a baseline.
[gate-calibration.md](gate-calibration.md) has the present rules and figures.

## Problem

A source that swapped `fraud` and `legit` left a risky segment at 0.26 of its true rate in one cluster run of three. And with one source of fraud labels, the gate only warned.
*Ratio* is the served mean score over the true rate. Figures are from `GatedRun`, in memory, on the tuning seeds 1 to 4.

The swap reproduced at once on a stream with three segments (0.21 on seed 1; seeds 2 and 3 passed). The false frauds raised the safe segments about three times as much as the risky
one. Against the median the risky segment had *fallen*, although its scores had risen, and its share of the frauds had fallen too, which confirmed it. The level correction then lowered it.
So the kind of fault is that shares confirm a segment's move, and a broken source changes shares. Looking for that kind found four more members.

## Changes

| Fault | Before | Change | After |
|---|---|---|---|
| Swapped values | 0.21 | A fall, or an attack, must move the uncorrected scores by 1.5 | 1.01 to 1.02 |
| The issuer omits the risky segment | 0.30 | While a source lacks labels, unconfirmed segments may lose a tenth of the level, not a quarter | Still 0.30 |
| | | Also, only sources without a finding confirm a fall | 0.77 |
| The only source omits the safe segments | 0.00 | It confirms nothing if its labels fell by label day | 0.77 to 0.90 |
| Disputes on 2% of all payments are sent as fraud, at a true rate of 0.7% | 1.83 on the safe segment | A risen payment must also be three times as risky as the mean. Flat false labels multiply the safest scores, but leave them ordinary | 1.06 |
| A source that had sent only `legit` swaps its values | Held, but no source was named | A finding for a source without a baseline | Named on day 0.5 |

The second row was a wrong guess: I took the tolerance for the cause, but the issuer's own missing labels had confirmed the fall. The tighter tolerance stays, since a unit test shows a fall of a fifth that only it holds.

I deleted the exemption for the end of an attack, by which a fall passed for a week after any source had fallen. On an attack, labelled declines and a surge (two seeds each), the ratios and the held rounds were the same without it.

## One source

| Option | Result |
|---|---|
| Warn, and follow the learner, as before | 0.35 with half of the labels lost, 0.00 a week slower, 2.36 with faster reports |
| Let early and late delays confirm each other, as two sources do | Not built. Late reports that move to the middle raise both bands for weeks |
| **Hold the level. Let it rise as far as some payments already have more labels than they would ever have had** | 0.94 to 1.19 in those three cases |

The cost is real: a tripling of all fraud reaches 0.8 of the truth after 45 days, and a fall to a third is served at 2.9 for 78 days, unless an operator accepts it. A skew that is named
and bounded by the real change is better than one that the delay correction multiplies. Attacks on a segment passed on the same day as without the gate.

A matured fall must become the baseline, and lost labels must not. They differ at the start: a loss begins on a label day, for payments of every age, and a fall in fraud on an event day.
The gate fits both change points and takes the more significant. A loss that begins on an event day, or that of a source whose labels all come within a day, still matures.

## Not identifiable

False frauds on a small segment give the labels of an attack that one source reports. I considered withdrawing such a segment once the other sources stay quiet. But a declined attack gets no
chargebacks either, and some cards have one source, so that would unblock real attacks.

## On a cluster

The first three cluster runs of seed 701 loaded 100 days and changed the feed 10 days later. On the busy machine the load took longer than that, so version 0 served until up to 1.5 days after the change
(lowest ratios 0.35, 0.58 and 0.75; highest 1.29). The loader now starts 20 days earlier, and those three were run again. The figures in [publication-gate.md](publication-gate.md#measured-on-release-030) are all from that loader.

## The rules of release 0.4.0

One factor cannot repair a candidate whose segments are wrong in different ways. So nothing is published, and the last good model serves, if the factor would exceed 20, or if a large part of the
payments moves apart from the rest without the support of the labels. Segments are compared with a model that passed 7 to 14 days ago, or before the warning. On a new cluster, the first such model needs 30 frauds in its examples, or a day that has passed the longest window. A fall passes once the recent frauds have left
those segments, as they do when an attack ends. Features that were added or retired since are left out of the comparison.

A payment that is declined without a `declined` label trains as legitimate, so the model forgets the attack that it blocks. The gate therefore counts the frauds that high scores
should have shown since their last label, and warns when at least 10 are missing. It expects fewer if the low scores lack labels too, as on a weekend. A candidate that would keep under 80% of those scores is then not published.
