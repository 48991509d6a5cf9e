# ingest-3: `payments import` gave a row's label to another use of its id

- **Found by** a model tester. Ids wrapped around after 10 days, and labels took 15. All 50 frauds had label 0, and 50 other rows label 1.
- **Cause.** The labels had no `event_time`, so each went to the latest use before it. `replay` sent none either.
- **Fix.** Each label names its prediction's time. That is not always the row's: a retry in the file, or a served payment whose time the file has rounded, belongs to a prediction with another time, and its label would be held for good.
  `PredictionTimes` sorts the rows and the cluster's predictions by id, and applies rule 3. Of one prediction's rows only the earliest is sent, as already with aggregates, since the first logged would fix the time.
- **Rejected.** Refusing reused ids, which rule 3 allows. Naming the time only for ids that the file repeats: the other use may be in the cluster, or in the next file.
- **Tests.** `ImportEqualsLiveTest.aLabelNamesThePredictionThatItsRowBelongsTo`, and `inEveryFormatAndInAReplay`, which reuses 12 ids.
- **Cost.** One flush, a scan of the cluster's ids in the labelled rows' period, and a sort of about 30 bytes and the id for each row. A label is 8 bytes longer.
