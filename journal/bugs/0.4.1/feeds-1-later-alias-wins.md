# feeds-1: an acknowledged alias loses to a later, conflicting one (open)

- **Found by** a model that tested 0.4.0. It sent each alias for a second request id to another scorer, 20 ms after the first one's 200. The second won for 16 to 19 of 60, and got the label. `/v1/alias-conflicts` lists each.
- **Cause.** Each scorer has its own log streams, and a cut orders its entries by stream. Both calls must fall within about one cut, which is up to a second while a controller is up. A `flush` between them gives the expected order.
- **Test.** `AliasOrderTest.theFirstIdStaysWithinACut` is expected to fail.

None of these was built. The costs follow from the constants.

| Option | Why not |
|---|---|
| A time in each entry | Clocks may differ by a second. A cut does not read the streams at one instant, so it can also hold the second entry without the first |
| Reply once a cut holds the alias | It is exact. But each call takes 50 ms to 1 s instead of a log write, and gets 503 without a controller |
| One scorer logs all aliases | There may be one for each payment, and the order still breaks when that scorer or its stream changes |
| The controller remembers the aliases that no cut holds yet, and a conflicting call flushes first | It is exact, and the most promising. Each batch needs two calls to the controller, which the scorers would have to combine, and gets 503 without one |
