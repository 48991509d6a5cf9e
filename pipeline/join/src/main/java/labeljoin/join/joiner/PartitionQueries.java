package labeljoin.join.joiner;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import labeljoin.core.ServiceException;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.query.QueryProtocol;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.partition.PartitionStore;

/**
 * Runs the look-ups and scans of one {@link PartitionRunner}'s store, on its loop. The methods may
 * be called from any thread, except where noted.
 */
final class PartitionQueries {
  private final PartitionRunner runner;
  private final EventLoop loop;
  private final String nodeId;
  private final ScanCursors scanCursors;

  PartitionQueries(NodeContext context, RandomGenerator random, PartitionRunner runner) {
    this.runner = runner;
    loop = runner.getLoop();
    nodeId = context.getSelf().id();
    scanCursors = new ScanCursors(context, random, runner);
  }

  /**
   * Runs {@code query} on the store, or fails with {@code UNAVAILABLE} unless that is open and has
   * applied {@code cut}. A query that waits for the bucket is run again, and fails if the read
   * does.
   */
  <T> CompletableFuture<T> submitQuery(long cut, Function<PartitionStore, T> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> completeQuery(cut, query, result));
    return result;
  }

  private <T> void completeQuery(
      long cut, Function<PartitionStore, T> query, CompletableFuture<T> result) {
    try {
      result.complete(runQuery(cut, query));
    } catch (ServiceException failure) {
      result.completeExceptionally(failure);
    } catch (ReadPendingException pending) {
      loop.onComplete(
          pending.getRead(),
          _ -> completeQuery(cut, query, result),
          failure -> result.completeExceptionally(createBucketFailure(failure)));
    }
  }

  /** A missing object must not reach a client as {@code NOT_FOUND}. */
  static ServiceException createBucketFailure(ServiceException cause) {
    return ServiceException.unavailable("cold storage failed: " + cause.getMessage());
  }

  /** Like {@link #submitQuery}, on the store loop; it passes on a {@link ReadPendingException}. */
  <T> T runQuery(long cut, Function<PartitionStore, T> query) {
    String partition = "join partition " + PartitionTable.formatRange(runner.getRange());
    PartitionStore store = runner.findOpenStore();
    if (store == null || store.getAppliedCut() < cut) {
      throw ServiceException.unavailable(
          partition + " has not applied cut " + cut + " on node " + nodeId);
    }
    try {
      return query.apply(store);
    } catch (CorruptDataException | UncheckedIOException e) {
      runner.fail(e);
      throw ServiceException.unavailable(partition + " is being repaired: " + e.getMessage());
    }
  }

  CompletableFuture<QueryProtocol.Page> readPage(
      QueryProtocol.ScanRequest request, QueryProtocol.PagePosition position, int storeCount) {
    return loop.submit(() -> scanCursors.readPage(request, position, storeCount))
        .thenCompose(page -> page);
  }

  void renewScan(long scanId) {
    loop.execute(() -> scanCursors.renewCursor(scanId));
  }

  void closeScan(long scanId) {
    loop.execute(() -> scanCursors.removeCursor(scanId));
  }

  /** Closes the scans that their readers have not renewed. Call it on the store loop. */
  void removeIdleScans() {
    scanCursors.removeIdleCursors();
  }

  /** Call it on the store loop. */
  boolean hasOpenScans() {
    return !scanCursors.isEmpty();
  }
}
