package labeljoin.client;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.api.v1.Discovery;

/**
 * Chooses the {@link ScorePipeline} of each request. Thread-safe.
 *
 * <p>An old request may wait for its model version to be loaded. Such requests get pipelines of
 * their own, so that they share no batch, window or latency estimate with current ones.
 */
final class ScorePipelines {
  /** Consecutive requests go to one thread for about a millisecond, which keeps batches large. */
  private static final int PIPELINE_SELECTION_SHIFT = 20;

  /** A request that reaches the horizon within this wall time counts as old already. */
  private static final long HORIZON_MARGIN_MILLIS = 1000;

  private record Reading(Discovery discovery, long arrivalNanos) {}

  private final int threadCount;
  private final Supplier<ScorePipeline> factory;

  /** Those for current requests and, from the first old request on, as many for old ones. */
  private final List<ScorePipeline> pipelines = new CopyOnWriteArrayList<>();

  private volatile Reading reading = new Reading(Discovery.getDefaultInstance(), 0);
  private List<String> addresses = List.of();
  private boolean closed;

  ScorePipelines(int threadCount, Supplier<ScorePipeline> factory) {
    this.threadCount = threadCount;
    this.factory = factory;
    addPipelines();
  }

  List<ScorePipeline> getAll() {
    return pipelines;
  }

  synchronized void setCluster(Discovery discovery, List<String> scorerAddresses) {
    reading = new Reading(discovery, System.nanoTime());
    addresses = scorerAddresses;
    pipelines.forEach(pipeline -> pipeline.setScorers(scorerAddresses));
  }

  void submit(PendingBatch.Row row, long nowNanos) {
    pipelines
        .get(
            selectFirstIndex(row.request(), nowNanos)
                + Math.floorMod(nowNanos >> PIPELINE_SELECTION_SHIFT, threadCount))
        .submit(row);
  }

  /** Blocks while a pipeline for {@code request} has batches that the scorers cannot take yet. */
  void awaitBacklogEnd(ScoreRequest request) {
    int firstIndex = selectFirstIndex(request, System.nanoTime());
    for (int index = firstIndex; index < firstIndex + threadCount; index++) {
      ScorePipeline pipeline = pipelines.get(index);
      // A callback that waited for its own I/O thread would deadlock.
      if (pipeline.hasBacklog() && pipelines.stream().noneMatch(ScorePipeline::isCurrentThread)) {
        pipeline.awaitBacklogEnd();
      }
    }
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    pipelines.forEach(ScorePipeline::close);
  }

  private int selectFirstIndex(ScoreRequest request, long nowNanos) {
    return isOld(request, nowNanos) && (pipelines.size() > threadCount || startOldPipelines())
        ? threadCount
        : 0;
  }

  private boolean isOld(ScoreRequest request, long nowNanos) {
    Reading last = reading;
    Discovery cluster = last.discovery();
    double elapsedMillis = (nowNanos - last.arrivalNanos()) / 1e6 + HORIZON_MARGIN_MILLIS;
    return request.eventTimeMillis
        < cluster.getNowMs()
            + (long) (elapsedMillis * cluster.getSpeed())
            - cluster.getRetryHorizonMs();
  }

  /** Returns false if the client is closed. */
  private synchronized boolean startOldPipelines() {
    if (!closed && pipelines.size() == threadCount) {
      addPipelines();
    }
    return !closed;
  }

  private void addPipelines() {
    List<ScorePipeline> added = Stream.generate(factory).limit(threadCount).toList();
    added.forEach(pipeline -> pipeline.setScorers(addresses));
    pipelines.addAll(added);
  }
}
