# api-1, history-11: an empty string feature stopped batch scoring

Found by an independent tester, which is a model. After one large batch, every small batch whose string column was `""` in each row ended its stream
with `UNAVAILABLE`, on every scorer.

## Cause

Proto3 omits an empty `data` field, and `BatchColumn.clear` kept the previous message's `dataStart`. The copy of zero bytes from beyond the new array
threw, and `ScoreStream.submitRows` caught only `ServiceException`.

## Fix

`clear` resets every offset. Any exception in a row now fails that row alone. By reading, the other pooled objects (`PaymentReader`, `RecordParser`,
`PredictionRecord`, `BatchEntryWriter`) set each field before they use it.

## Test

`PaymentBatchFuzzTest.readsRandomSequencesWithOneReaderAndOneRecord` compares 3,000 random batches with the generated protobuf classes. It threw
`ArrayIndexOutOfBoundsException` before the fix. The older fuzz test mutated one message, so its sizes hardly varied.

## Cost

None.
