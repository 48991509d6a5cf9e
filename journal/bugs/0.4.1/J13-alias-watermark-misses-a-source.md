# J13 and K24b: aliases or labels that no watermark covers (open)

- **Found by** models that read release 0.4.0.
- **Cause.** A source is marked before its first label by alias is logged, which releases before 0.4 did not do (J13). Without an alias watermark, or with a producer that breaks the promise of `--max-lateness`, nothing says that a message is still to come (K24b).
- **Not fixed.** By reasoning: marking every upgraded source would delay, for good, the windows that need no alias, and finding the right ones takes a scan of all stored labels. The source's next label by alias marks it.
  An alias that has not arrived looks like a payment that has none, and a silent producer like an idle one. A late label is still applied.
- **Test.** `DeliveryPlannerTest.theAliasWatermarkLimitsNoOtherSource` passes, since such a source equals one without aliases.
