# K24: a watermark does not cover aliases

- **Found by:** a model that listed the documented limits.
- **How it showed:** A label whose alias is late trains as a negative until it is corrected.
- **Cause:** Aliases have no watermark.
- **Fix:** Aliases have a watermark of their own: see [source-facts.md](../../decisions/source-facts.md#the-alias-watermark). A sender that uses none gets corrections, as before. So does a producer that breaks the promise of `--max-lateness`: the connector cannot tell it from an idle one, and heartbeats are the default.
- **Test:** `SourceWatermarkTest.anExampleWaitsForTheAliasOfItsLabel`.
