# feeds-1: an acknowledged alias loses to a later, conflicting one (partly open)

- **Found by** a model that tested 0.4.0. It sent each alias for a second request id to another scorer, 20 ms after the first one's 200. The second won for 16 to 19 of 60, and got the label. `/v1/alias-conflicts` lists each.
- **Cause.** Each scorer has its own log streams, and a cut orders its entries by stream. Both calls must fall within about one cut, which is up to a second while a controller is up. A `flush` between them gives the expected order.
- **Fix.** A scorer claims each batch at the controller before it logs it, and flushes first if another id has claimed one of its aliases. A claim outlasts the cut of an alias that is durable within 2 s, and a slower one claims again.
  A new controller, or one with over 190,000 claims in 2 s, does not know all claims, so every batch then tries a flush.
- **Tests.** `AliasOrderTest.theFirstIdStaysWithinACut`, which failed before, `theFirstIdStaysWhateverTheDelayWhileTheJoinIsDown`, and `AliasClaimsTest`.
- **Cost.** A round trip to the controller for each batch, which a scorer combines, and a flush every 2 s while aliases arrive. A conflicting batch waits up to 5 s for its flush, and any batch may wait 1.5 s for a controller that has just failed. The new call waits for `upgrade finalize`.
- **Open.** A scorer without a controller logs at once. The exact alternative, 503 for every alias during that outage, would stop all senders for the sake of those that send conflicts. `AliasOrderTest.theFirstIdStaysWithoutAController` is expected to fail.

The other options were not built. Their costs follow from the constants.

| Option | Why not |
|---|---|
| A time in each entry | Clocks may differ by a second. A cut does not read the streams at one instant, so it can also hold the second entry without the first |
| Reply once a cut holds the alias | It is exact. But each call takes 50 ms to 1 s instead of a log write, and gets 503 without a controller |
| One scorer logs all aliases | There may be one for each payment, and the order still breaks when that scorer or its stream changes |

## check8-3: aliases got 503 while two scorers of a group were down

- **Found by** a model that tested this fix. A batch with one conflict got 503 for the whole outage, and after 190,000 aliases every call took 1.5 s.
- **Cause.** A flush needs every replica group, though the cuts go on. Claims expire only after one, and a conflict required one.
- **Fix.** A batch is logged after its flush has failed too. Once the controller's own flush has failed, only a conflict waits, for 1.5 s, in which the cuts take the other groups' entries.
- **Tests.** `AliasOrderTest.aliasesAreAcceptedInOrderWhileTwoScorersOfAGroupAreDown`, which failed before, and `AliasClaimsTest`. The tester's script passes.
- **Cost.** While flushes fail, the later alias can win if the first is in no cut or the table is full.
