# public-8: the example mapping for Stripe left three kinds of ended dispute as fraud

- **Found by** a model that read the mapping. It did not establish that Stripe sends the last two.
- **Cause.** Only a dispute that was `won` with the reason `fraudulent` was withdrawn. So an inquiry that ended as `warning_closed` stayed fraud, and so did a won dispute whose reason had changed. One that was created and won within a second tied, which fraud wins.
- **Fix.** Both statuses withdraw, whatever the reason, and every closing event has revision 1. A win still replaces a loss by its time.
- **Test.** `LabelMappingTest.theLastEventOfAStripeDisputeDecides`.
- **Cost.** Won disputes of other reasons become `withdrawn` labels, which change no example.
