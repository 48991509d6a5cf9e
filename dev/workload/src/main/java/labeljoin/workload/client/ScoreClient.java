package labeljoin.workload.client;

import java.util.concurrent.CompletableFuture;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;

/** Sends scoring requests, with retries and hedging. Thread-safe. */
public interface ScoreClient extends AutoCloseable {
  /** Exceeds what the hedges and retries of one call add to its {@code attempt}. */
  int ATTEMPT_STEP = 1000;

  /** Counts since the client's creation. */
  record Statistics(long requestCount, long hedgedCount, long retriedCount) {}

  /** Never blocks. The future fails with a {@link ClusterException}. */
  CompletableFuture<ScoreReply> score(ScoreRequest request);

  Statistics getStatistics();

  @Override
  void close();
}
