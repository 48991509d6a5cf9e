package labeljoin.aggregates;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/** Sends each {@link RequestBatch} to the copies of its slots. */
abstract class BatchSender implements Aggregates {
  final NodeContext context;
  final List<Series> allSeries;
  final EventLoop loop;

  BatchSender(NodeContext context, List<Series> allSeries, EventLoop loop) {
    this.context = context;
    this.allSeries = allSeries;
    this.loop = loop;
  }

  @Override
  public final Batch createBatch() {
    return new RequestBatch(this);
  }

  @Override
  public final Aggregates createDryRun() {
    return new DryRunSender(context, allSeries, loop);
  }

  abstract int findSlotIndex(SeriesKey key);

  /** Returns the first two answers, or fewer. Call it on the loop, where it also completes. */
  abstract CompletableFuture<List<Answers>> callCopies(int slotIndex, byte[] requests);

  abstract void countReads(int readCount, int unansweredCount);
}
