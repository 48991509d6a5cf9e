package labeljoin.scoring;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Lease;

/**
 * The requests of one event loop that wait for their aggregates. Not thread-safe.
 *
 * <p>Only a {@linkplain AggregateWindow window} of them is in progress, so the copies' queues stay
 * shorter than the deadline. The others wait here, encoded, and those of bulk loads wait longest.
 * If a backlog lasts, new requests are shed: they get no values and cost the copies no read.
 */
final class AggregateQueue {

  private static final int MAX_BATCH_SIZE = 128;

  /** The burst of callers that have asked to wait on overload may last this many deadlines. */
  private static final int BULK_DEADLINE_COUNT = 5;

  /** A request in the window. It owns {@code record}. */
  record Request(PredictionRecord record, Version version, ScoreListener listener, int row) {}

  /** Receives a batch that has been answered, on the executor. */
  interface Sink {
    void accept(List<Request> requests, Aggregates.Batch values, Lease lease);
  }

  private record Pending(Aggregates.Batch batch, List<Request> requests) {}

  /** The batches that were sent together. */
  private static final class Round {
    final long startMillis;
    int remainingBatchCount;

    Round(long startMillis, int batchCount) {
      this.startMillis = startMillis;
      remainingBatchCount = batchCount;
    }
  }

  private final Aggregates aggregates;
  private final Clock clock;
  private final Runnable flusher;
  private final Executor executor;
  private final Sink sink;
  private final ArrayDeque<Pending> unsent = new ArrayDeque<>();

  /** Both are empty unless the window is full. */
  private final AggregateBacklog backlog;

  private final AggregateBacklog bulkBacklog;
  private final AggregateWindow window;
  private int shedCount;
  private boolean hasEndedRound;

  /** These two describe the last call that was started. */
  private boolean isBulkLoad;

  private boolean isShedding;

  AggregateQueue(Aggregates aggregates, Clock clock, Executor executor, Sink sink) {
    this.aggregates = aggregates;
    flusher = aggregates.createFlusher();
    this.executor = executor;
    this.sink = sink;
    this.clock = clock;
    window = new AggregateWindow(clock, aggregates.getDeadlineMillis());
    backlog = new AggregateBacklog(clock, aggregates.getDeadlineMillis());
    bulkBacklog = new AggregateBacklog(clock, BULK_DEADLINE_COUNT * aggregates.getDeadlineMillis());
  }

  boolean isInUse() {
    return aggregates.isInUse();
  }

  /** Returns whether no request waits for its aggregates. */
  boolean isEmpty() {
    return window.isEmpty();
  }

  /**
   * Returns whether the queue is empty, or the batches that were sent together have all been
   * answered since the last call. With a round trip of over a tick, it is never empty.
   */
  boolean takeEndOfRound() {
    boolean isEnd = hasEndedRound || isEmpty();
    hasEndedRound = false;
    return isEnd;
  }

  /**
   * Decides for all requests of a call whether they may wait, so that a large call is no overload.
   *
   * @param isMemoryShort whether a longer backlog would soon make the scorer refuse requests
   */
  void startCall(boolean isBulk, boolean isMemoryShort) {
    isBulkLoad = isBulk;
    isShedding = !(isBulk ? bulkBacklog : backlog).tryAdmit(isMemoryShort);
  }

  boolean isWindowFull() {
    return window.isFull();
  }

  /** Returns whether the next request must go on without values, and if so counts it. */
  boolean tryShedRequest() {
    boolean isShed = isShedding && isWindowFull();
    shedCount += isShed ? 1 : 0;
    return isShed;
  }

  /** The window must not be full. */
  void addRequest(Request request) {
    if (unsent.isEmpty() || unsent.getLast().requests.size() == MAX_BATCH_SIZE) {
      unsent.addLast(new Pending(aggregates.createBatch(), new ArrayList<>()));
    }
    unsent.getLast().batch.addRecord(request.record);
    unsent.getLast().requests.add(request);
    window.addRequest();
  }

  /** Calls {@code decoder} once the window has room for its request. */
  void addToBacklog(Supplier<Request> decoder) {
    (isBulkLoad ? bulkBacklog : backlog).addRequest(decoder);
  }

  void sendBatches() {
    if (!unsent.isEmpty()) {
      Round round = new Round(clock.getMonotonicMillis(), unsent.size());
      for (Pending pending : unsent) {
        pending
            .batch
            .submit()
            .thenAccept(
                lease -> {
                  long endMillis = clock.getMonotonicMillis();
                  executor.execute(() -> finishBatch(pending, round, lease, endMillis));
                });
      }
      unsent.clear();
      flusher.run();
    }
    if (shedCount > 0) {
      aggregates.countShedRequests(shedCount);
      shedCount = 0;
    }
  }

  private void finishBatch(Pending pending, Round round, Lease lease, long endMillis) {
    hasEndedRound |= --round.remainingBatchCount == 0;
    window.removeRequests(
        pending.requests.size(), round.startMillis, endMillis - round.startMillis);
    if (!backlog.isEmpty() || !bulkBacklog.isEmpty()) {
      fillWindow(backlog);
      fillWindow(bulkBacklog);
      sendBatches();
    }
    sink.accept(pending.requests, pending.batch, lease);
  }

  private void fillWindow(AggregateBacklog source) {
    while (!source.isEmpty() && !isWindowFull()) {
      addRequest(source.removeRequest());
    }
  }
}
