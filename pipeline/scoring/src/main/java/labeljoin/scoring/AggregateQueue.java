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
import org.jspecify.annotations.Nullable;

/**
 * The requests of one event loop that wait for their aggregates. Not thread-safe.
 *
 * <p>Only a {@linkplain AggregateWindow window} of them is in progress, so the copies' queues stay
 * shorter than the deadline. The others wait here, encoded, and those of bulk loads wait longest.
 * If a backlog lasts, new requests are shed: they get no values and cost the copies no read.
 *
 * <p>A request leaves at the latest one deadline after its arrival, from the backlog or from its
 * batch, with the values that it has by then. One timer is set for the oldest request and is never
 * cancelled, so a queue whose copies answer promptly sets it about once a deadline.
 */
final class AggregateQueue {

  private static final int MAX_BATCH_SIZE = 128;

  /** The burst of callers that have asked to wait on overload may last this many deadlines. */
  private static final int BULK_DEADLINE_COUNT = 5;

  /** A request in the window. It owns {@code record}. */
  record Request(PredictionRecord record, Version version, ScoreListener listener, int row) {}

  /** Receives requests on the executor. Those that were never sent have no values and no lease. */
  interface Sink {
    void accept(List<Request> requests, Aggregates.@Nullable Batch values, @Nullable Lease lease);
  }

  /** A batch, and the monotonic time at which its first request arrived. */
  private static final class Pending {
    final Aggregates.Batch batch;
    final long arrivalMillis;
    final List<Request> requests = new ArrayList<>();

    Pending(Aggregates.Batch batch, long arrivalMillis) {
      this.batch = batch;
      this.arrivalMillis = arrivalMillis;
    }
  }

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
  private final long deadlineMillis;

  /** The sent batches that have not expired. An expired one stays in the window until it ends. */
  private final ArrayDeque<Pending> sent = new ArrayDeque<>();

  /** Both are empty unless the window is full. */
  private final AggregateBacklog backlog;

  private final AggregateBacklog bulkBacklog;
  private final AggregateWindow window;
  private int shedCount;
  private boolean hasEndedRound;
  private boolean isTimerSet;

  /** These two describe the last call that was started. */
  private boolean isBulkLoad;

  private boolean isShedding;

  AggregateQueue(Aggregates aggregates, Clock clock, Executor executor, Sink sink) {
    this.aggregates = aggregates;
    flusher = aggregates.createFlusher();
    this.executor = executor;
    this.sink = sink;
    this.clock = clock;
    deadlineMillis = aggregates.getDeadlineMillis();
    window = new AggregateWindow(clock, deadlineMillis);
    backlog = new AggregateBacklog(clock, deadlineMillis);
    bulkBacklog = new AggregateBacklog(clock, BULK_DEADLINE_COUNT * deadlineMillis);
  }

  boolean isInUse() {
    return aggregates.isInUse();
  }

  /** Returns whether no request waits for its aggregates. */
  boolean isEmpty() {
    return sent.isEmpty() && unsent.isEmpty() && backlog.isEmpty() && bulkBacklog.isEmpty();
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
      unsent.addLast(new Pending(aggregates.createBatch(), clock.getMonotonicMillis()));
    }
    addToLastBatch(request);
  }

  private void addToLastBatch(Request request) {
    unsent.getLast().batch.addRecord(request.record);
    unsent.getLast().requests.add(request);
    window.addRequest();
  }

  /** Calls {@code decoder} once the window has room for its request, or at its deadline. */
  void addToBacklog(Supplier<Request> decoder) {
    (isBulkLoad ? bulkBacklog : backlog).addRequest(decoder);
  }

  void sendBatches() {
    if (!unsent.isEmpty()) {
      Round round = new Round(clock.getMonotonicMillis(), unsent.size());
      for (Pending pending : unsent) {
        sent.addLast(pending);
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
    if (!isTimerSet && !isEmpty()) {
      setTimer();
    }
    if (shedCount > 0) {
      aggregates.countShedRequests(shedCount);
      shedCount = 0;
    }
  }

  private void finishBatch(Pending pending, Round round, Lease lease, long endMillis) {
    hasEndedRound |= --round.remainingBatchCount == 0;
    boolean isWaiting = sent.remove(pending);
    window.removeRequests(
        pending.requests.size(), round.startMillis, endMillis - round.startMillis);
    if (!backlog.isEmpty() || !bulkBacklog.isEmpty()) {
      fillWindow(backlog);
      fillWindow(bulkBacklog);
      sendBatches();
    }
    if (isWaiting) {
      sink.accept(pending.requests, pending.batch, lease);
    }
  }

  /** A batch takes only requests of one arrival time, so that none expires with an older one. */
  private void fillWindow(AggregateBacklog source) {
    while (!source.isEmpty() && !isWindowFull()) {
      long arrivalMillis = source.getOldestArrivalMillis();
      if (unsent.isEmpty()
          || unsent.getLast().requests.size() == MAX_BATCH_SIZE
          || unsent.getLast().arrivalMillis != arrivalMillis) {
        unsent.addLast(new Pending(aggregates.createBatch(), arrivalMillis));
      }
      addToLastBatch(source.removeRequest());
    }
  }

  /** No later request can have an earlier deadline than the one that the timer is set for. */
  private void setTimer() {
    long nowMillis = clock.getMonotonicMillis();
    long oldestMillis = nowMillis;
    for (Pending pending : sent) {
      oldestMillis = Math.min(oldestMillis, pending.arrivalMillis);
    }
    for (AggregateBacklog source : List.of(backlog, bulkBacklog)) {
      if (!source.isEmpty()) {
        oldestMillis = Math.min(oldestMillis, source.getOldestArrivalMillis());
      }
    }
    isTimerSet = true;
    // The executor may have ended by then, as warm-up's does. The future absorbs its rejection.
    aggregates
        .createDelay(Math.max(0, oldestMillis + deadlineMillis - nowMillis))
        .thenRun(() -> executor.execute(this::expireRequests));
  }

  private void expireRequests() {
    long maxArrivalMillis = clock.getMonotonicMillis() - deadlineMillis;
    for (Pending pending : List.copyOf(sent)) {
      if (pending.arrivalMillis <= maxArrivalMillis) {
        sent.remove(pending);
        hasEndedRound = true;
        sink.accept(pending.requests, pending.batch, pending.batch.stopWaiting());
      }
    }
    expireBacklog(backlog, maxArrivalMillis);
    expireBacklog(bulkBacklog, maxArrivalMillis);
    isTimerSet = false;
    sendBatches();
  }

  /** Decodes one batch at a time, since decoded records are large. */
  private void expireBacklog(AggregateBacklog source, long maxArrivalMillis) {
    List<Request> requests = new ArrayList<>();
    do {
      requests.clear();
      while (requests.size() < MAX_BATCH_SIZE
          && !source.isEmpty()
          && source.getOldestArrivalMillis() <= maxArrivalMillis) {
        requests.add(source.removeExpiredRequest());
      }
      if (!requests.isEmpty()) {
        shedCount += requests.size();
        hasEndedRound = true;
        sink.accept(requests, null, null);
      }
    } while (requests.size() == MAX_BATCH_SIZE);
  }
}
