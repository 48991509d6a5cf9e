# core3-3: after a failover of the join, exports followed an earlier retention

- **Found by** a model that tested 0.4.1 before its release. After a longer retention, a restart of the joiners made expired examples readable again. The reproduction also showed the reverse: 0 to 28 of 30 live examples, with status 200.
- **Cause.** An export of an earlier cut needed only that cut, so a store served it during its replay. That store lacked the later expiry. It also hid what was past *its* retention at the present time, though a later cut had made that longer.
- **Fix.** The controller's answer to each export, which named the last erasure's cut, now names at least one with the last change of the retention: the checkpointed cut if that has it, or else the joined one. The join may also have stopped before the change. So while a longer retention expires nothing, the reader passes the time of the change as the clock.
- **Wrong at first.** It always named the joined cut, which a new owner cannot reach while the shuffle is stalled. `StalledJoinExpiryTest` failed.
- **Rejected, by reasoning.** Waiting for the change's cut: a join that has stopped would then serve no export at all.
- **Test.** `ReplayedRetentionTest`. Eight of its nine cases failed before.
- **Cost.** Until every partition has a checkpoint with the change, an export of an earlier cut waits for the replay, as one of the newest cut does. No message changes.
