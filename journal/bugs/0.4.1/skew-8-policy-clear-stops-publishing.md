# skew-8: `policy clear` stopped publishing with `feed_silent`

- **Found by** a model that tested the gate of 0.4.0. No version was published for 21 days.
- **Cause.** `DeclineForecast` predicted `declined` labels from the scores, which stay high after the policy's end.
- **Fix.** A policy's declines have a bin of their own, so their labels are expected only while there are such decisions.
- **Test.** `DeclineForecastTest.aSourceOfDeclinesIsIdleOnceThePolicyHasEnded`. In the matrix, 24 refused days became 0.
- **Cost.** None.
