# admin-8: `models resume --accept-feeds` got 503 after a restart during a long pause

- **Found by:** an independent tester, which is a model.
- **How it showed:** The call said that no trainer had reported, although one ran.
- **Cause:** The fix of training-16 waits for a round's verdict. A trainer that had nothing to replay ran no round until the pause allowed one.
- **Fix:** A trainer without a verdict runs one round at once, which publishes nothing during a pause.
- **Test:** `RepeatedCommandTest.theFeedsCanBeAcceptedAfterARestartDuringALongPause`. Its first three versions passed without the fix: they retried the call until the next round, or left a round to replay.
- **Cost:** One round after such a restart.
