# tests-1: finished simulators filled the test JVM's heap

- **Symptom.** The simulation module ran out of its 8 GiB. A histogram showed 535 live simulators on 22 threads.
- **Wrong guess.** The fork-join pool had started many tests at once. A thread dump showed one test for each thread.
- **Cause.** The fix of [velocity-2](velocity-2-ratio-to-rounding-error.md) gave each series the node's state. A thread's `AnswerMerger` then reached the node, and so its own `ThreadLocal`, whose entry was never freed. A node's process has one state, and did not leak.
- **Fix.** `Routing` refers to the state weakly.
- **Cost.** None.
