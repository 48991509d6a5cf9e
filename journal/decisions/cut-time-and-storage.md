# The time of a cut, and where cuts are kept

**In release 0.4.** Cuts are stored as described. The cluster clock is no longer the median of nodes: [zones agree on it](time-by-zones.md), and it
[follows only verified steps](verified-clock-steps.md). A clamped watermark no longer stalls its partition ([K35](../bugs/0.3.1/K35-future-watermark-stalls-partition.md)).

## Time

Cut time expires data and bounds watermarks, and it never moves back, so one wrong reading is permanent. It is the lower median of the
nodes' clocks: with two live nodes, an upper median or a mean would follow the fast one. A term starts no module before it has two
clocks, since its own may be the wrong one.

Delay makes a heartbeat's clock look slow, so the first version took each node's highest of four samples. **That was a bug.** A
whole-cluster test made each clock an hour fast in turn, never two together. A corrected clock stayed fast for four more samples, overlapped
with the next, and moved a frontier 23 hours ahead at speed 360. The random-fault runs had missed it, since they always skewed the same node.
Now a step forward counts after 2 s and a step back after 0.5 s. The same delay ignores heartbeats that were queued during a controller's pause.

A watermark from the future, accepted by a scorer with a fast clock, had two treatments:

| Option | Cost |
|---|---|
| Show min(watermark, time) in every cut | The watermark follows the clock although its source is silent, and windows close without their labels |
| Clamp it once, when it is first reported | The log reports only the highest watermark, so honest lower ones are hidden until they pass it |

The second was chosen: training may lag, but must not be wrong. Clamping exactly to the time would cut honest watermarks by the ordinary
skew, so the bound is 1 s later, and a flush waits until the time has reached it.

### Scorers follow the median

The clamp left three faults. A partition stalled until real time passed the logged watermark. A node's clock never moved back, so one
reading during a forward step kept it wrong until a restart. And a window could still close early: the Kafka connector sends a scorer's time
less the maximum lateness, so a clock that is fast by less than that lateness gave a watermark that was too high and yet not in the future,
which no clamp can notice. The cause of all three is that a scorer believed its own clock.

| Option | Verdict |
|---|---|
| Report every watermark, not only the highest | Ends the stall alone |
| Bound the clock by the newest cut's time | That time is old by an unknown amount, and absent during an outage |
| Add the median to the heartbeat's reply | A long poll has no usable round trip, and a changed format would end rolling upgrades |
| Ask the controller for the median, and peers when it is down | Chosen. One request per scorer every 10 s |

The controller's lower median of two clocks follows a slow one. That is safe for cuts, but a healthy scorer that adopted it would refuse current
payments as future ones. So two clocks that disagree give no reference, and the previous one stays.

The simulation's audit had allowed for the whole 3 s of a clock step. It now allows 1 s, and passed seeds 2,000 to 2,799.

A longer sweep then failed about 1 seed in 5,000, such as 502,104: a flushed cut lacked an acknowledged watermark. In all seven, the controller had
two clocks, one 2.4 to 2.8 s slow. Scorers kept the right time, but the controller's clamp followed the lower median and reduced correct watermarks.
The 3 s allowance had hidden that. Among two clocks the clamp now uses the later one. Cut time still uses the earlier, so no window closes early.

The next sweep failed three seeds in the same check, now at the scorers. In 665,294 no clock was wrong: a deposed controller resumed, took its
median from queued heartbeats, and set its own scorer back by 4 s. A sample that would step a confirmed clock must now be repeated. In 670,808 and 672,854 a
scorer kept a wall clock that was 1.1 and 1.4 s slow, evidently because a reference from two clocks could be 1 s off, and the wall clock 1 s off that. The two allowances
are now 250 and 750 ms. An asymmetric round trip can still add to them.

## Storage

ZooKeeper's data must stay bounded while all joiners are down, yet they need every cut after their checkpoint.

| Option | Verdict |
|---|---|
| Stop cutting when the join is far behind | Bounded, but the outage then lands in a few huge cuts: ten minutes at 40,000/s is 6 GB of log |
| Move whole cuts to the archive, and slow to one cut a second | Built. In the simulator, with blocks of 8, ten minutes without a join left fewer than 25 keys |

One tier of files does not do. Small files keep ZooKeeper small, but at 64 cuts a file and four cuts a second, 180 days are a million files.
So checkpointed blocks are compacted into pages of 1,024 summaries: 61,000 files. That is still many for a cluster at wall-clock speed, and was not run.
