package labeljoin.core.cut;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.join.JoinProgress;

/**
 * Reads cuts, from any node. Thread-safe. Futures complete on any thread, and fail with a {@link
 * ServiceException}.
 */
public interface Cuts {

  /**
   * Returns up to {@code maxCount} consecutive cuts after {@code afterCut}; none if there is no
   * newer one. Cuts up to {@link JoinProgress#checkpointedCut} may be {@code EXPIRED}.
   */
  CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount);

  /**
   * Fails with {@code NOT_FOUND} for a future cut, and with {@code EXPIRED} for one older than the
   * retention.
   */
  CompletableFuture<CutSummary> readSummary(long cut);

  /**
   * Returns the newest joined cut, linearizably: never one older than any node has returned before.
   */
  CompletableFuture<CutSummary> readJoinedCut();

  /**
   * Returns a joined cut that holds all that was acknowledged before the call, with frontiers that
   * reflect it.
   */
  CompletableFuture<CutSummary> flush(long timeoutMillis);
}
