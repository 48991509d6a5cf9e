package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Coverage;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;

/** Answers from one private index in memory, which only the warm-up's fixed samples fill. */
final class DryRunSender extends BatchSender {
  /** Small enough that runs are written, merged and read. */
  private static final long MEMORY_BYTES = 512 << 10;

  private static final BitSet RECENT_KEYS = BitSet.valueOf(new long[] {0x1111_1111});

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
    List<byte[]> read = new ArrayList<>();
    List<byte[]> confirmed = new ArrayList<>();
    for (byte[] section : routing.isRead(slotIndex) ? sections : List.<byte[]>of()) {
      // No read of this disk is cold, so each call has answered when it returns.
      index.answerBatch(section, loop, read::add);
      index.answerBatch(section, RECENT_KEYS, loop, confirmed::add);
    }
    return CompletableFuture.completedFuture(
        List.of(
            new Answers(0, 0, Coverage.NONE, 1, read),
            new Answers(0, 0, Coverage.NONE, 1, confirmed)));
  }

  @Override
  void countReads(int readCount, int unansweredCount) {}
}
