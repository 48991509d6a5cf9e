# D4: a change feed's retry got an empty 200 for examples that had expired

- **Found by** a model that tested 0.4.0 at volume. A stalled frontier released 848,126 overdue predictions. A consumer's read was aborted after 30 s, and its retry got 200 with no example, so its cursor passed them all.
- **Cause.** The feed hides expired predictions, as rule 1 says. An example that is emitted past `retention` expires 15 s later, so hiding it loses data that the consumer had no time to read.
- **Fix.** A store remembers the last cut that moved a frontier over rows past the retention. A read from before that cut gets 410 once examples of its range have expired. `after_cut=0` still gives all that is retained.
- **Rejected, by reasoning.** A 410 for every hidden change: a label on a prediction's last day would fail each consumer that lags by minutes, and so would a backfill near `retention`. Deciding at read time, without state: once the rows are
  deleted, a cluster's first watermark looks like the release of overdue predictions.
- **Tests.** `PostponedExpiryTest.aConsumerThatHasMissedTheExampleGetsAnError`, and `PartitionStorePropertyTest`, whose model requires the error for each such example and allows it only before such a cut.
  Two cases of `ExpiryBoundaryTest` expected the empty reply. They now expect it from cut 0, and the error otherwise.
- **Cost.** With `retention` equal to the longest window, a consumer of that window that lags by over 15 s gets 410. It used to lose those examples silently.
