# public-3: an import logged aggregates that contained erased payments

- **Found by** a model tester. A history file still had an erased cardholder's rows. They were discarded, but a new row on that device had the erased amount as its `max`, and the erased fraud in its `fraud_count`.
- **Cause.** `payments import` and `replay` computed the values from every row. No call could tell an erased id from an unknown one.
- **Fix.** The gRPC call `FindErasedIds` asks a joiner, each of which has all tombstones. The commands leave those rows out of the computation. They send their ids only if the cluster has ever erased one.
- **Rejected.** The change feed lists only erased examples, and only until they would have expired. Sending the tombstones to the command needs the key of their hashes.
- **Test.** `ImportEqualsLiveTest.anErasedRowCountsForNoOtherRow`.
- **Cost.** A flush, and after any erasure one call for each 1,024 rows. The call needs the scope `admin` and protocol version 6; before `upgrade finalize` the command warns and imports as 0.4.0 did.
  An erasure that ends after the command has read a row does not remove it from the values.
