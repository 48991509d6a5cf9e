# feeds-5: `payments import` moved a label to its payment's time

- **Found by** a model tester. A row had `legit` with the payment's date, and `labels import` added a `fraud` of that date. Fraud wins that tie, but 0 of 20 examples were fraud.
- **Cause.** The command stored the later of the label's time and the payment's, so the row's label was the newer event.
- **Fix.** A label keeps its time, with or without a time of day. Only the file's own `fraud_count` starts a span no earlier than the payment, which no earlier request could have seen.
- **Test.** `ImportEqualsLiveTest.inEveryFormatAndInAReplay` compares the stored events with the live ones.
- **Cost.** None. An event that 0.4.0 moved stays the newer one, until a higher `revision` corrects it.
