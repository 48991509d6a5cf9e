package labeljoin.aggregates;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/** Sends each {@link RequestBatch} to the copies of its slots. */
abstract class BatchSender implements Aggregates {
  final NodeContext context;
  final ClusterState state;
  final EventLoop loop;

  BatchSender(NodeContext context, ClusterState state, EventLoop loop) {
    this.context = context;
    this.state = state;
    this.loop = loop;
  }

  @Override
  public final boolean isInUse() {
    return getRouting().hasSeries();
  }

  @Override
  public final boolean isComputed(int featureIndex) {
    return getRouting().placement().serving().declarations().stream()
        .anyMatch(declaration -> declaration.featureIndex() == featureIndex);
  }

  @Override
  public final Batch createBatch() {
    return new RequestBatch(this);
  }

  @Override
  public final Aggregates createDryRun() {
    return new DryRunSender(this);
  }

  abstract Routing getRouting();

  /**
   * Returns the first two answers, or none. Call it on the loop, where it also completes.
   *
   * @param isRead false if the copies only store the requests
   */
  abstract CompletableFuture<List<Answers>> callCopies(
      Routing routing, Slot slot, boolean isRead, byte[] requests);

  abstract void countReads(int readCount, int unansweredCount);
}
