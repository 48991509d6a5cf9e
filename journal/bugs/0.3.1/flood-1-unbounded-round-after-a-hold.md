# flood-1: the round after a flood hold has no bound (open)

- **Found by** an independent reviewer, which is a model, by reading.
- **Symptom.** In the simulator, that round read 235 cuts against a limit of 64. The reviewer estimated 1.4 to 23 hours after a hold of 5.6 days at 40,000/s. A failover repeats the round.
- **Cause.** The bounds apply from the observed cut, and the round starts at the trained cut.
- **Why it is open.** The hold exists so that one round reads the flood and its corrections as a net change. Splitting by cuts would train on the flood, and skew the model. Splitting by event time needs checkpoints within a round, which was not built.
- **Test.** `BrokenFeedTest.theRoundAfterAFloodIsBounded`, expected to fail.
- **Measured.** 100,000 honest payments were followed by 600,000 that were all flagged and then corrected. Read as one net change, they left 2,089 frauds in the sample. Read as two rounds they left 32, none from before the flood,
  and the safe payments scored 0.67 of their rate. The flood takes the sample's capacity for flagged rows, and a dropped row never returns. So no estimate of exposures can fix this, and a flood that outlasts the hold costs as much.
