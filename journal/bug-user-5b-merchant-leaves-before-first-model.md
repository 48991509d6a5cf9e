# user-5b: a merchant that left before the first model suppresses a surge (open)

- **Found by** one run of user-5's script on an overloaded machine.
- **Symptom.** The first model came two days after the merchant had left. A later surge was served at 0.43 to 0.48.
- **Cause.** By reading, `TrafficMix` had no reference from before the change.
- **Fix.** None was tried.
- **Test.** `TrafficMixTest.aMerchantThatLeftBeforeTheFirstModelDoesNotSuppressASurge`, expected to fail.

A model that wrote that test also got a false `feed_changed` with a first model one day before the merchant left.
