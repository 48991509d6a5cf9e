package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;

/** Answers from one private index in memory, which only the warm-up's fixed samples fill. */
final class DryRunSender extends BatchSender {
  /** Small enough that runs are written, merged and read. */
  private static final long MEMORY_BYTES = 512 << 10;

  private final SeriesIndex index;

  private final Routing routing;

  DryRunSender(BatchSender original) {
    super(original.context, original.state, original.loop, original.tickMicros);
    routing = original.getRouting();
    index =
        new SeriesIndex(
            new HashStore(new MemoryDisk(), "warm-up", Runnable::run),
            routing.targets().getFirst().allSeries(),
            SeriesIndex.Shape.DEFAULT,
            MEMORY_BYTES,
            context.getCluster().config().dedupeWindowMillis(),
            context.getClusterClock().toEventDuration(1000));
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public CompletableFuture<Long> readAppliedCut() {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  Routing getRouting() {
    return routing;
  }

  @Override
  CompletableFuture<List<Answers>> callCopies(
      Routing unused, int slotIndex, List<byte[]> sections) {
    List<byte[]> contents = new ArrayList<>();
    if (routing.isRead(slotIndex)) {
      // No read of this disk is cold, so each call has answered when it returns.
      sections.forEach(section -> index.answerBatch(section, loop, contents::add));
    }
    Answers answers = new Answers(0, 0, 1, contents);
    return CompletableFuture.completedFuture(List.of(answers, answers));
  }

  @Override
  void countReads(int readCount, int unansweredCount) {}
}
