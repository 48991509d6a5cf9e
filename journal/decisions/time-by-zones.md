# Time is agreed by zones

**In release 0.4.** Zones agree on the time as described. The second time for deletion, and the undoing of a step, were replaced by [verified steps](verified-clock-steps.md).

## The problem

An outside review lost all 200 acknowledged payments of a nine-node cluster. One zone's clocks were 200 days fast, and a new controller took the median of
the first four nodes that reported, three of them in that zone. Cut time never moved back, and expiry followed it. With one zone down and another slow, the
same median back-dated a version by 8 s, and turned valid payments into 400s.

The kind of fault: one reading decided an irreversible step.

## One wrong zone

| Option | Verdict |
|---|---|
| The lower median of at least two zones, as the review proposed | Safe for expiry, but with two live zones a slow one sets the time: versions are back-dated and scorers answer 400 |
| Stop cuts while two zones disagree | A wrong clock and a lost zone would stop the join |
| Follow the zone that is nearer to the last agreed time | A clock that drifts drags the cluster with it |
| Go on from the last agreed time on the monotonic clock (chosen) | No single zone moves it. It is clamped between the two zones, since one of them is right |

The last agreed time must survive a failover. Storing it in ZooKeeper does not work, because monotonic time does not carry across processes. Scorers already kept
it as their reference, so now every node does, and a restarted node copies a peer's, with a bounded round trip. Carrying it in heartbeats was rejected: a heartbeat
that was queued during a pause is arbitrarily late, and the error would have been kept for good.

If every node restarts and the two live zones disagree, nobody knows the time. Cuts then use a lower bound, which can delete nothing early. Publishing waits,
since `effective_from` needs an upper bound.

A clock with an unconfirmed step now has no vote. Before, it voted with its old value, for 2 s after a step forward and 0.5 s after a step back. That
protected against two clocks that are fast in turn, but not against two that are slow in turn.

## Three wrong zones

This describes release 0.3. [Verified steps](verified-clock-steps.md) replaced it, and made the last section unnecessary.

| Option | Verdict |
|---|---|
| Refuse a large step until an operator confirms it | Every outage of over 10 minutes would need an operator, and so would opening stored data |
| Let cut time catch up slowly | Watermarks are clamped to cut time, so flushes and frontiers would stall for days after a real outage |
| Let a watermark confirm the step | A source that derives its watermarks from the status would confirm a wrong one. It is used for frontiers and training, which watermarks decide anyway, but not for deletion |
| A second time in each cut, which only deletion follows (chosen) | Everything else works at once after an outage |

The join's state is a function of the deletion time and the [expiry time](expiry.md), which never decrease. So undoing a step needs no rollback: cut time
returns to the deletion time. That happens by itself when the zones agree on the earlier time, so the operator's action is to
correct the clocks. A separate undo command was considered, but it could do nothing before that, and would be one more step after it.

The lag changes at most once an hour, not in every cut. The join needs the clock time of old cuts to recognize late attempts, and a step function fits in its
manifest without a new column in the cut table.

`ClockScenarioTest` holds the reviews' sequences.

## The deletion, on the old code

No random seed of the widened simulator deleted data on ba1ed34. The staged sequence does. `ClockScenarioTest` was copied into that commit, without the tests that need
newer classes, and with `cluster.score` for its one renamed call. It uses seed 1, nine nodes, 180 days of retention and 20 payments that are 100 days old.

| `aWrongZoneThatStartsFirstAfterAPowerLossMovesNothing` | ba1ed34 | Now |
|---|---|---|
| Zone a is 200 days ahead | 0 of 20 examples | Passes |
| 8 s ahead | The cut's time is 7.5 s ahead | Passes |
| 8 s behind | Passes | Passes |
| 200 days behind | A valid watermark is refused as invalid | Passes |

In a variant that then corrects the clocks and runs for three minutes, cut time was still 200 days ahead, with 0 examples and no record of the first payment.

## Two zones that disagree, after a crash of every node

An independent check found that the wrong zone's scorer answered 503 until the third zone returned, and that an old request got its event time's version.
"Monotonic time does not carry across processes", above, was a wrong assumption: it does, until the machine reboots.

| Option | Verdict |
|---|---|
| Trust the zone that is nearer to the last stored time | A machine without a battery clock resumes from its last time, so it is always the nearer one |
| Store the reference with the kernel's boot id | It is wrong after a suspension, and needs code for each platform |
| Store the reference, and use it only if another zone's wall clock agrees (chosen) | Exact after a crash of the processes. After a reboot the value is arbitrary, and matches nothing. A node's own wall clock does not count, since a paused machine stops both of its clocks |
| Keep both zones' times as bounds (chosen, for a reboot) | A time is valid if it is so by either bound. A request is old by the lower one, which is at least the newest cut's time, so a retry never changes its version |

After a reboot, nothing can decide between the zones. Watermarks, which cannot be taken back, and `now` still wait. A time that is valid only by the wrong zone is accepted.

My first version failed `clock-crash-*` at a load average of 40: the wrong zone's scorer was up to 100 ms off, where the checker allows 20. Every sample replaced the reference,
however slow its call had been, and the first ones are taken in a cold JVM. A sample now moves the reference only into its own error interval.
One watermark was then still clamped 23 ms early, as the third zone returned: its first, delayed heartbeat was the median. A clock's first samples no longer lower the agreed time by
up to 250 ms. At a load average of 140, even the best of four heartbeats was up to 45 ms late, so the estimate now takes the best of 16.

The new file changed the simulator's schedules, and `aScoreAtTheEndOfAPartitionSucceeds` failed: a request that joined a refresh of the model schedule just before its timeout
failed with it, although the partition had ended. Such a request now waits for one more refresh.

## What undoing a step left wrong

| Fault | Fix |
|---|---|
| Versions that were published at the wrong time pushed the last right one out of the schedule. After the correction, a version scored before its `effective_from` | The schedule drops versions by the corroborated time, up to 128 versions |
| With every zone behind, the controller's clock stood still, and a version got an `effective_from` in the true past | Publishing waits until the zones reach that clock |
| The change feed hid the changes of predictions that seemed expired, and a consumer's cursor passed them for good | It hides by the corroborated time, and answers 503 until then |

Two ways to avoid the step back were rejected. Ignoring a step that the monotonic clocks did not see would leave a suspended laptop's cluster hours behind, and does nothing
after a reboot. Holding versions until a watermark confirms the step would stop publishing for a day after an outage of 11 minutes, if the sources send daily files.
So the cuts of the wrong time keep it, and the checker now demands that those, and the cuts of the true time, each never fall.
