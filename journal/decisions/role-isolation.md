# A role fails alone

**In release 0.4.** Roles are supervised as described. Scoring [no longer uses the join's client](old-requests.md), and `join quarantine` skips an entry on which every joiner fails.

Any exception or a full heap stopped the process. Rounds and cuts are replayed, so the node that took over stopped too, and with it its scorer.

## Exceptions

A role gets a context that records its loops, endpoints, subscriptions, gauges and files, and is stopped and started whole. To the cluster that is a crash, which it
already handles. Catching per task would go on with broken state. The simulator and the tests of real clusters still fail on an exception that they did not inject.

## Allocation

| Option | Verdict |
|---|---|
| A process per role | True isolation. But a node is one pid to kill or pause, each JVM costs a heap and its compilation, and 300 nodes must fit on a machine |
| Catch `OutOfMemoryError` in the role | Tried, by accident of a class path: on one node of three another thread failed first, at its second runaway. A collection retires every thread's allocation buffer |
| A thread that watches the heap and stops the role | Java cannot stop a task that is running |
| JVMTI's `StopThread` | Throws anywhere, also inside the network's and the metrics' locks |
| Checks written by hand | A runaway is where nobody expected one |
| Checks that the build inserts before each allocation, array store and insertion | Built. The error is thrown only in the role's own code. A Java agent could do it too, at each start and with a path in every launcher |

A role's thread looks at the heap after each 256 KiB. Above 94% it collects, and fails above 85%.

That was not enough for arrays of 350 KiB. They waste a third of each region, which after a full collection does not count as used, and the heap was full at
63%. A probe allocation after the collection passed, and the heap still ran out later. A soft reference to a reserve is exact: the JVM clears it before any allocation
fails, which both frees room and tells the next check. It is allocated once the heap is half full.

`ExitOnOutOfMemoryError` had to go, since the JDK's doubling of one collection fails in the role's thread and harms no other. An error that ends any other loop or thread still stops the node.

`RoleIsolationTest` runs an exception and four kinds of runaway in each of the two roles on three nodes of 512 MiB, and no score fails. From the forced collection to the
role's stop took 0.05 to 0.6 s, and up to 1.6 s for the doubled collection, on a busy machine; the process is paused for much of that. The role that allocates at that moment fails, which can be the innocent one.
The cost of the checks in CPU time has not been measured.

## Records of 2 MB filled a heap of 512 MiB

`keepsRecordsOfTheLargestSize` failed now and then with a full heap. The first fix bounded the gate's samples. Its cause had been inferred from the code, and was wrong.
Heap dumps during the test, summed by the path from a root, showed 420 MiB live against a limit of 435:

| Holder | MiB | Change |
|---|---|---|
| Each partition's encoder, output and read buffers, at the size of the largest block so far | 130 | Buffers over 2 MiB are released after use |
| Open blocks, doubled to 8 MiB by their last record | 30 | They shrink to 4 MiB when they are sealed |
| A trainer checkpoint: the sample, its encoding, and two copies of the file | 250 | A large value is measured first, and then encoded once into its final array |

With a full collection every half second, the highest of about 300 samples is now 243 MiB.

## The scorer's clients

An exception in a node's `CutClient` or `JoinClient` stopped the node. Catching it on the loop would go on with a broken cache or scan, so each is now a supervised role.
A stopped loop completes no future, and an old request would have waited for good, so `SupervisedClient` fails the pending calls with `UNAVAILABLE`.
Their scans are now under the roles' heap limit too.

## The rules of release 0.3.0

The joiner, the trainer, the controller, the archive's replica, the scorer's shuffle and each node's clients of the cuts and the join run under a supervisor. After an exception it stops that role,
which the cluster treats as a crash of that role alone. The role restarts from its stored state after 1 s, and the delay doubles up to 30 s until it has run
for a minute. Until then `status` shows the exception, and `labeljoin_role_failures_total` counts it. While a client restarts, that scorer answers reads with 503, and scores old requests
as it does when the join is down.

The roles share the heap with the scorer, so their threads have a lower limit: when the heap is 94% full they collect it, and the role that allocates fails
if over 85% is still in use. That collection pauses the process, for longer on a larger heap. An exception or a full heap
in the scorer, the log or the node's agent stops the node with exit code 70.
