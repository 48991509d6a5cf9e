# connectors-11: the example mappings lose fraud labels

- **Found by:** an independent tester, which is a model.
- **How it showed:** Three Mastercard codes were skipped, and a won dispute withdrew the label of a lost one.
- **Cause:** The codes were missing. A label's key is the payment, not the dispute.
- **Fix:** `adyen.yaml` has 4840, 4849 and 4863, as the tester named them; Adyen's own documents were not available, but the help pages of a platform that processes through Adyen list the same six Mastercard codes, and also 4999, which is a residual category and is left out. A rule may fix the revision, and Stripe's lost dispute has revision 1.
- **Open:** Adyen sends no event for a chargeback that the merchant accepts, so no event marks it as final. An open Stripe dispute is withdrawn too, until it is lost.
  No mapping can fix this. The API orders a source's events of one payment totally. With `c` for a dispute's creation and `w` for its win, a win must follow its own creation (`c1 < w1`, `c2 < w2`) and precede the other's (`w1 < c2`, `w2 < c1`), which is a cycle.
  It takes a label per dispute, which changes the API, or a connector that stores every open dispute.
- **Test:** `LabelMappingTest.aWonDisputeDoesNotWithdrawALostOneOfTheSameCharge`, which now compares revisions, as the join does. Two further cases there are expected to fail.
- **Cost:** A Stripe dispute that is lost and later overturned stays fraud until it is withdrawn with revision 2.
