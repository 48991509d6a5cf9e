package labeljoin.scoring;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;

/**
 * The requests of one event loop that wait for their aggregates. Few batches are in progress at a
 * time, so a bulk load waits here, and does not use up the batches' deadline. Not thread-safe.
 */
final class AggregateQueue<T> {
  private static final int MAX_BATCH_SIZE = 128;
  private static final int MAX_SENT_BATCH_COUNT = 4;

  /** Receives a batch that has been answered, on the executor. */
  interface Sink<T> {
    void accept(List<T> requests, Aggregates.Batch values, Lease lease);
  }

  private record Pending<T>(Aggregates.Batch batch, List<T> requests) {}

  private final Aggregates aggregates;
  private final Executor executor;
  private final Sink<T> sink;
  private final ArrayDeque<Pending<T>> unsent = new ArrayDeque<>();
  private int sentCount;

  AggregateQueue(Aggregates aggregates, Executor executor, Sink<T> sink) {
    this.aggregates = aggregates;
    this.executor = executor;
    this.sink = sink;
  }

  boolean isInUse() {
    return aggregates.isInUse();
  }

  void addRequest(PredictionRecord record, byte[] encoded, T request) {
    if (unsent.isEmpty() || unsent.getLast().requests.size() == MAX_BATCH_SIZE) {
      unsent.addLast(new Pending<>(aggregates.createBatch(), new ArrayList<>()));
    }
    unsent.getLast().batch.addRecord(record, encoded);
    unsent.getLast().requests.add(request);
  }

  void sendBatches() {
    while (!unsent.isEmpty() && sentCount < MAX_SENT_BATCH_COUNT) {
      Pending<T> pending = unsent.removeFirst();
      sentCount++;
      pending.batch.send().thenAccept(lease -> executor.execute(() -> finishBatch(pending, lease)));
    }
  }

  private void finishBatch(Pending<T> pending, Lease lease) {
    sentCount--;
    sendBatches();
    sink.accept(pending.requests, pending.batch, lease);
  }
}
