# skew-10: a promotion or a refused import left a pin

- **Found by** a model tester, from a lead of a design review.
- **Symptom.** After an overlapping rollback the cluster was pinned, so `models resume` published nothing. A refused rollback left training paused.
- **Cause.** These commands committed their pin or pause first, to keep the rounds from publishing, and nothing undid it.
- **Fix.** The pin or pause is committed with the version, and a separate hold that expires keeps the rounds back. [Operator commands](../../decisions/operator-commands.md) has the rejected option.
- **Tests.** `CommandRulesTest.isSerializableBesideEveryOtherCommand`, and `RepeatedCommandTest` for a failover and a dead scorer between the steps.
  Its `startDelayedPin` asserted that an unfinished pin is already in effect, which was the bug. It now asserts the opposite, and its tests check the pin at their end.
- **Cost.** A rollback that fails no longer pauses training. If a scorer dies during a command, the rounds publish nothing for 20 s. Two endpoints and the key `training.open-choice` are used from protocol version 6.
