package labeljoin.client;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import labeljoin.api.v1.ScoreBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decides which scorer gets each batch, and when another one gets it too. Used by one event loop.
 *
 * <p>A paused scorer keeps its connections open, so only the caller's clock can detect it. There is
 * no failure detector with states to tune. One measure drives everything: a scorer's
 * <em>delay</em>, the age of its oldest unanswered batch.
 *
 * <ul>
 *   <li>New batches rotate over the scorers whose delay is below the hedge threshold. A silent one
 *       is excluded within that time, and is used again as soon as it has caught up.
 *   <li>A scorer whose {@link ScorerLatency} is far above another's gets few new batches.
 *   <li>A batch older than the threshold is also sent to a scorer with a low delay. Only the newest
 *       send's reply is used, as {@link PendingBatch} explains. A reply to an earlier send shows
 *       how long to wait for it, so that hedges cannot supersede every reply.
 *   <li>A scorer that has reconnected may have a cold JVM. Its batches are hedged at once until it
 *       answers promptly, so it warms up on real requests without delaying them.
 *   <li>The threshold is the {@link HedgeDelay}. If the whole cluster is slow, the threshold rises
 *       and no scorer has a low delay, so hedging does not add to an overload.
 *   <li>While every stream's window is full, batches wait here. The newest is sent first, since the
 *       oldest would expire on its way.
 * </ul>
 */
final class BatchDispatcher implements ScorerStream.Listener {
  /**
   * Bounds the extra load of one slow batch: further sends wait {@link #BACKOFF_FACTOR} times as
   * long.
   */
  private static final int MAX_PROMPT_SEND_COUNT = 3;

  private static final int BACKOFF_FACTOR = 10;

  /** The delay before rows that were refused twice are sent again, and its limit as it grows. */
  private static final long ROW_RETRY_DELAY_NANOS = 5_000_000;

  private static final long MAX_ROW_RETRY_DELAY_NANOS = 100_000_000;

  private final HedgeDelay hedgeDelay;
  private final ClientCounters counters;
  private final LongSupplier nanoClock;
  private final List<ScorerStream> streams = new ArrayList<>();
  private final Set<PendingBatch> pending = new java.util.LinkedHashSet<>();

  /** Answered batches with refused rows, which an outstanding send may still store. */
  private final Set<PendingBatch> refused = new HashSet<>();

  private final CompletableFuture<Boolean> firstReady = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> backlogEnd = CompletableFuture.completedFuture(true);
  private int nextStreamIndex;
  private int nextWarmStreamIndex;

  BatchDispatcher(Duration minHedgeDelay, ClientCounters counters, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    hedgeDelay = new HedgeDelay(minHedgeDelay);
    this.counters = counters;
  }

  /** Completes when a stream first becomes ready. */
  CompletableFuture<Boolean> getFirstReady() {
    return firstReady;
  }

  /** Completes once no new batch waits for a ready stream's window. Thread-safe. */
  CompletableFuture<Boolean> getBacklogEnd() {
    return backlogEnd;
  }

  boolean hasPendingBatches() {
    return !pending.isEmpty() || !refused.isEmpty();
  }

  void setScorers(List<String> addresses, Function<String, ManagedChannel> openChannel) {
    for (String address : addresses) {
      if (streams.stream().noneMatch(stream -> stream.getAddress().equals(address))) {
        streams.add(new ScorerStream(address, openChannel.apply(address), this, nanoClock));
      }
    }
    for (ScorerStream stream : List.copyOf(streams)) {
      if (!addresses.contains(stream.getAddress())) {
        streams.remove(stream);
        stream.close(
            new LabeljoinException(Status.Code.UNAVAILABLE, stream.getAddress() + " has left"));
      }
    }
  }

  void dispatch(PendingBatch batch, long nowNanos) {
    pending.add(batch);
    if (!sendToBestStream(batch, nowNanos, Long.MAX_VALUE)
        && hasReadyStream()
        && backlogEnd.isDone()) {
      backlogEnd = new CompletableFuture<>();
    }
  }

  void maintainConnections(long nowNanos) {
    for (ScorerStream stream : streams) {
      stream.maintainConnection(nowNanos);
    }
  }

  /** Expires, retries and hedges the pending batches. */
  void checkPendingBatches(long nowNanos) {
    long thresholdNanos = hedgeDelay.getNanos();
    List.copyOf(refused).forEach(batch -> settleRefusals(batch, nowNanos));
    List<PendingBatch> batches = List.copyOf(pending);
    for (int index = batches.size() - 1; index >= 0; index--) {
      PendingBatch batch = batches.get(index);
      if (nowNanos - batch.deadlineNanos >= 0) {
        failBatch(batch, createTimeout(batch));
      } else if (!batch.isNewestSendOutstanding()) {
        retryBatch(batch, nowNanos);
      }
    }
    boolean hasBacklog = false;
    for (PendingBatch batch : List.copyOf(pending)) {
      long ageNanos = nowNanos - batch.lastSendNanos;
      hasBacklog |= batch.sendCount == 0;
      if (batch.isNewestSendOutstanding()
          && ageNanos > thresholdNanos * getHedgeDelayFactor(batch)
          && ageNanos > 2 * batch.supersededLatencyNanos
          && sendToBestStream(batch, nowNanos, Math.max(thresholdNanos, ageNanos / 2))) {
        countHedge(batch);
      }
    }
    if (!hasBacklog) {
      backlogEnd.complete(true);
    }
  }

  void close() {
    List.copyOf(pending).forEach(batch -> failBatch(batch, LabeljoinException.createClosed()));
    streams.forEach(stream -> stream.close(LabeljoinException.createClosed()));
    streams.clear();
    backlogEnd.complete(true);
  }

  @Override
  public void onFinalReply(
      ScorerStream stream, PendingBatch.Send send, ScoreBatch reply, long latencyNanos) {
    PendingBatch batch = send.batch;
    if (!stream.coldStart.isCold()) {
      stream.latency.recordReply(nanoClock.getAsLong(), latencyNanos);
    }
    stream.coldStart.recordReply(latencyNanos <= hedgeDelay.getNanos());
    send.finish(reply);
    if (!send.isNewest()) {
      batch.supersededLatencyNanos = Math.max(batch.supersededLatencyNanos, latencyNanos);
    } else if (pending.remove(batch)) {
      hedgeDelay.recordReply(latencyNanos);
      List<PendingBatch.Row> retryableRows = batch.listRetryableRows(reply);
      counters.pendingSlots.release(batch.getRowCount() - retryableRows.size());
      if (!retryableRows.isEmpty()) {
        PendingBatch remainder =
            new PendingBatch(batch.message.getBatchId(), batch.message.getCallTag(), retryableRows);
        remainder.sendCount = batch.sendCount;
        remainder.rowRefusalCount = 1;
        remainder.lastFailure = PendingBatch.findRetryableFailure(reply);
        pending.add(remainder);
        retryBatch(remainder, nanoClock.getAsLong());
      }
      batch.complete(reply);
      if (batch.hasRefusedRows()) {
        refused.add(batch);
      }
    }
    if (refused.contains(batch)) {
      batch.completeRefusedRows();
    }
    settleRefusals(batch, nanoClock.getAsLong());
  }

  private void settleRefusals(PendingBatch batch, long nowNanos) {
    if ((batch.outstandingCount == 0 || nowNanos - batch.deadlineNanos >= 0)
        && refused.remove(batch)) {
      counters.failedCount.add(batch.failRefusedRows());
    }
  }

  @Override
  public void onSendFailed(PendingBatch.Send send, LabeljoinException failure) {
    PendingBatch batch = send.batch;
    send.finish(null);
    batch.lastFailure = failure;
    long nowNanos = nanoClock.getAsLong();
    if (send.isNewest() && pending.contains(batch) && nowNanos - batch.deadlineNanos < 0) {
      retryBatch(batch, nowNanos);
    }
    settleRefusals(batch, nowNanos);
  }

  @Override
  public void onReady() {
    firstReady.complete(true);
  }

  private void retryBatch(PendingBatch batch, long nowNanos) {
    if (batch.rowRefusalCount > 1
        && nowNanos - batch.lastRowRefusalNanos
            < Math.min(
                MAX_ROW_RETRY_DELAY_NANOS, ROW_RETRY_DELAY_NANOS * (batch.rowRefusalCount - 1))) {
      return;
    }
    boolean sentBefore = batch.sendCount > 0;
    if (sendToBestStream(batch, nowNanos, Long.MAX_VALUE)) {
      counters.retriedCount.add(sentBefore ? batch.getRowCount() : 0);
      return;
    }
    LabeljoinException failure = sentBefore || hasReadyStream() ? null : findStreamFailure();
    if (failure != null && !failure.isRetryable()) {
      failBatch(batch, failure);
    }
  }

  private boolean hasReadyStream() {
    return streams.stream().anyMatch(ScorerStream::isReady);
  }

  /**
   * Sends to the next stream without a delay, or else to the least delayed one within the limit.
   */
  private boolean sendToBestStream(PendingBatch batch, long nowNanos, long maxDelayNanos) {
    long thresholdNanos = hedgeDelay.getNanos();
    double bestLatencyNanos = findBestLatency(nowNanos);
    ScorerStream best = null;
    long bestDelayNanos = maxDelayNanos;
    for (int count = 0;
        count < streams.size() && (best == null || bestDelayNanos > thresholdNanos);
        count++) {
      nextStreamIndex = (nextStreamIndex + 1) % streams.size();
      ScorerStream stream = streams.get(nextStreamIndex);
      if (!stream.canSend(batch)) {
        continue;
      }
      long delayNanos = stream.getDelayNanos(nowNanos);
      if (batch.sendCount == 0
          && !stream.coldStart.isCold()
          && !stream.latency.takeTurn(bestLatencyNanos)) {
        delayNanos = Math.max(delayNanos, thresholdNanos + 1);
      }
      if (delayNanos < bestDelayNanos) {
        best = stream;
        bestDelayNanos = delayNanos;
      }
    }
    if (best == null) {
      return false;
    }
    best.send(batch, nowNanos);
    if (best.coldStart.isCold() || best.latency.isSlow()) {
      hedgeToWarmStream(batch, nowNanos);
    }
    return true;
  }

  private double findBestLatency(long nowNanos) {
    double bestNanos = Double.POSITIVE_INFINITY;
    for (ScorerStream stream : streams) {
      if (stream.isReady() && stream.getDelayNanos(nowNanos) <= hedgeDelay.getNanos()) {
        bestNanos = Math.min(bestNanos, stream.latency.getMeanNanos());
      }
    }
    return bestNanos;
  }

  /** Has its own rotation, so that a cold scorer keeps its usual share of the batches. */
  private void hedgeToWarmStream(PendingBatch batch, long nowNanos) {
    for (int count = 0; count < streams.size(); count++) {
      nextWarmStreamIndex = (nextWarmStreamIndex + 1) % streams.size();
      ScorerStream stream = streams.get(nextWarmStreamIndex);
      if (!stream.coldStart.isCold()
          && !stream.latency.isSlow()
          && stream.canSend(batch)
          && stream.getDelayNanos(nowNanos) <= hedgeDelay.getNanos()) {
        stream.send(batch, nowNanos);
        countHedge(batch);
        return;
      }
    }
  }

  private void countHedge(PendingBatch batch) {
    if (!batch.hedged) {
      batch.hedged = true;
      counters.hedgedCount.add(batch.getRowCount());
    }
  }

  /** Hedging never stops, since every send so far may have gone to one lost zone. */
  private static int getHedgeDelayFactor(PendingBatch batch) {
    return batch.outstandingCount < MAX_PROMPT_SEND_COUNT ? 1 : BACKOFF_FACTOR;
  }

  private @Nullable LabeljoinException findStreamFailure() {
    return streams.stream()
        .map(ScorerStream::getLastFailure)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(LabeljoinException::isRetryable))
        .orElse(null);
  }

  private LabeljoinException createTimeout(PendingBatch batch) {
    LabeljoinException cause = batch.lastFailure == null ? findStreamFailure() : batch.lastFailure;
    return new LabeljoinException(
        Status.Code.DEADLINE_EXCEEDED,
        "no scorer answered within the timeout"
            + (cause == null ? "" : "; the last failure was " + cause.getMessage()));
  }

  private void failBatch(PendingBatch batch, LabeljoinException failure) {
    pending.remove(batch);
    counters.pendingSlots.release(batch.getRowCount());
    counters.failedCount.add(batch.fail(failure));
  }
}
