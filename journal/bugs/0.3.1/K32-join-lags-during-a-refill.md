# K32: the join lagged while a zone was refilled (open)

- **Found by** a model, in one [run on 150 machines](../../runs/scale-runs.md#loss-and-return-of-a-zone) of release 0.2.0.
- **Symptom.** At 650,000/s on 1-core joiners, the lag reached 16 s and was rising when the load ended. No request failed, and the audit passed.
- **Cause.** Not traced.
- **Why it is open.** It was not reproduced, since that cluster was not available. No fix was tried.
- **Test.** None. A test that fails for this reason alone needs the cause.
