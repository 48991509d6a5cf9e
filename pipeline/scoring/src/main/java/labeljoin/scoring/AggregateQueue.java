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
 * <p>Only a window of them is in progress, so the copies' queues stay far shorter than the
 * deadline. The others wait here, encoded, and those of bulk loads wait longest. If the backlog of
 * the rest lasts, new requests are shed: they get no values and cost the copies no read.
 */
final class AggregateQueue {
  static final int WINDOW_REQUEST_COUNT = 512;
  private static final int MAX_BATCH_SIZE = 128;

  /** A backlog is first taken for a burst or a stall, until a request has waited for this long. */
  private static final long BURST_WAIT_MILLIS = 250;

  /** Then this applies, until nothing has been shed for {@link #RECOVERY_MILLIS}. */
  private static final long OVERLOAD_WAIT_MILLIS = 5;

  private static final long RECOVERY_MILLIS = 1000;

  /** A request in the window. It owns {@code record}. */
  record Request(PredictionRecord record, Version version, ScoreListener listener, int row) {}

  /** Receives a batch that has been answered, on the executor. */
  interface Sink {
    void accept(List<Request> requests, Aggregates.Batch values, Lease lease);
  }

  private record Pending(Aggregates.Batch batch, List<Request> requests) {}

  private record Waiting(long startMillis, Supplier<Request> decoder) {}

  private final Aggregates aggregates;
  private final Runnable flusher;
  private final Executor executor;
  private final Sink sink;
  private final Clock clock;
  private final ArrayDeque<Pending> unsent = new ArrayDeque<>();

  /** Both are empty unless the window is full. */
  private final ArrayDeque<Waiting> backlog = new ArrayDeque<>();

  private final ArrayDeque<Waiting> bulkBacklog = new ArrayDeque<>();
  private int windowCount;
  private int shedCount;
  private long overloadEndMillis = Long.MIN_VALUE;

  /** These two describe the last call that was started. */
  private boolean isBulkLoad;

  private boolean isShedding;

  AggregateQueue(Aggregates aggregates, Clock clock, Executor executor, Sink sink) {
    this.aggregates = aggregates;
    flusher = aggregates.createFlusher();
    this.executor = executor;
    this.sink = sink;
    this.clock = clock;
  }

  boolean isInUse() {
    return aggregates.isInUse();
  }

  /** Returns whether no request waits for its aggregates. */
  boolean isEmpty() {
    return windowCount == 0;
  }

  /**
   * Decides for all requests of a call whether they may wait, so that a large call is no overload.
   *
   * @param isMemoryShort whether a longer backlog would soon make the scorer refuse requests
   */
  void startCall(boolean isBulk, boolean isMemoryShort) {
    isBulkLoad = isBulk;
    isShedding = false;
    if (!isBulk && !backlog.isEmpty()) {
      long nowMillis = clock.getMonotonicMillis();
      boolean isOverloaded = isMemoryShort || nowMillis < overloadEndMillis;
      isShedding =
          nowMillis - backlog.getFirst().startMillis
              > (isOverloaded ? OVERLOAD_WAIT_MILLIS : BURST_WAIT_MILLIS);
      overloadEndMillis = isShedding ? nowMillis + RECOVERY_MILLIS : overloadEndMillis;
    }
  }

  boolean isWindowFull() {
    return windowCount == WINDOW_REQUEST_COUNT;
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
    windowCount++;
  }

  /** Calls {@code decoder} once the window has room for its request. */
  void addToBacklog(Supplier<Request> decoder) {
    (isBulkLoad ? bulkBacklog : backlog).addLast(new Waiting(clock.getMonotonicMillis(), decoder));
  }

  void sendBatches() {
    if (!unsent.isEmpty()) {
      for (Pending pending : unsent) {
        pending
            .batch
            .submit()
            .thenAccept(lease -> executor.execute(() -> finishBatch(pending, lease)));
      }
      unsent.clear();
      flusher.run();
    }
    if (shedCount > 0) {
      aggregates.countShedRequests(shedCount);
      shedCount = 0;
    }
  }

  private void finishBatch(Pending pending, Lease lease) {
    windowCount -= pending.requests.size();
    if (!backlog.isEmpty() || !bulkBacklog.isEmpty()) {
      fillWindow(backlog);
      fillWindow(bulkBacklog);
      sendBatches();
    }
    sink.accept(pending.requests, pending.batch, lease);
  }

  private void fillWindow(ArrayDeque<Waiting> source) {
    while (!source.isEmpty() && !isWindowFull()) {
      addRequest(source.removeFirst().decoder.get());
    }
  }
}
