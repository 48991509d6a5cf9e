# connectors-10: an import emitted examples before their labels

- **Found by:** an independent tester, which is a model.
- **How it showed:** While nodes paused, up to 22,528 fraud rows had label 0 for one cut.
- **Cause:** The labels were durable, but a cut could take the payments' stream first.
- **Fix:** Each chunk with labels flushes before it sends its payments.
- **Test:** `ImportOrderTest`. The tester's script passed in its one run.
- **Cost:** One flush per chunk, which was not measured. The import waits while the join is down.
