package labeljoin.workload.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ImportClient;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * Imports generated payments, as fast as the join takes them. It generates the batches on several
 * threads, and sends no labels. Not thread-safe.
 */
public final class HistoryLoader implements AutoCloseable {
  private static final int BATCH_ROW_COUNT = 1024;
  private static final int MAX_PENDING_BATCH_COUNT = 128;
  private static final int MAX_THREAD_COUNT = 8;

  private final TrafficGenerator generator;
  private final ClientShare share;
  private final ImportClient client;
  private final ExecutorService threads;
  private final ArrayDeque<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();

  public HistoryLoader(TrafficGenerator generator, HttpCluster cluster, ClientShare share) {
    this.generator = generator;
    this.share = share;
    client = new ImportClient(cluster);
    threads =
        Executors.newFixedThreadPool(
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("history-", 0).daemon().factory());
  }

  /** Is {@link #submit}, but returns once every payment so far is acknowledged. */
  public void load(long fromSequence, long toSequence) throws InterruptedException {
    submit(fromSequence, toSequence);
    waitForAll();
  }

  public void waitForAll() throws InterruptedException {
    waitForBatches(0);
  }

  /**
   * Starts to import this client's share of the payments in a range: those whose distance from
   * {@code fromSequence} it owns. It blocks while too many are unacknowledged.
   */
  public void submit(long fromSequence, long toSequence) throws InterruptedException {
    long batchSpan = (long) BATCH_ROW_COUNT * share.count();
    for (long start = fromSequence + share.index(); start < toSequence; start += batchSpan) {
      long first = start;
      long end = Math.min(toSequence, start + batchSpan);
      waitForBatches(MAX_PENDING_BATCH_COUNT - 1);
      pendingBatches.add(
          CompletableFuture.supplyAsync(
                  () -> client.importBatch(generateRequests(first, end)), threads)
              .thenCompose(receipt -> receipt));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    client.close();
  }

  private List<ScoreRequest> generateRequests(long firstSequence, long endSequence) {
    return LongStream.iterate(
            firstSequence, sequence -> sequence < endSequence, sequence -> sequence + share.count())
        .mapToObj(sequence -> generator.toScoreRequest(generator.getPayment(sequence)))
        .toList();
  }

  private void waitForBatches(int maxPendingCount) throws InterruptedException {
    while (pendingBatches.size() > maxPendingCount) {
      try {
        pendingBatches.remove().get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new ClusterException("an import failed", e);
      }
    }
  }
}
