package labeljoin.aggregates;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Answers from one private index in memory, which only the warm-up's fixed samples fill. */
final class DryRunSender extends BatchSender {
  /** Small enough that pages are evicted, which runs their encoding and decoding too. */
  private static final long CACHE_BYTES = 512 << 10;

  private final SeriesIndex index;

  private final Routing routing;

  DryRunSender(BatchSender original) {
    super(original.context, original.state, original.loop, original.tickMicros);
    routing = original.getRouting();
    index =
        new SeriesIndex(
            new MemoryStore(),
            routing.targets().getFirst().allSeries(),
            SeriesIndex.Shape.DEFAULT,
            CACHE_BYTES,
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
    List<byte[]> contents =
        routing.isRead(slotIndex) ? sections.stream().map(index::answerBatch).toList() : List.of();
    Answers answers = new Answers(0, 0, 1, contents);
    return CompletableFuture.completedFuture(List.of(answers, answers));
  }

  @Override
  void countReads(int readCount, int unansweredCount) {}

  private static final class MemoryStore implements KeyValueStore {
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public byte @Nullable [] get(byte[] key) {
      return values.get(key);
    }

    @Override
    public List<Entry> listEntries(byte[] fromKey, int maxCount) {
      return values.tailMap(fromKey, true).entrySet().stream()
          .limit(maxCount)
          .map(entry -> new Entry(entry.getKey(), entry.getValue()))
          .toList();
    }

    @Override
    public void write(List<Entry> entries) {
      entries.forEach(entry -> values.compute(entry.key(), (_, _) -> entry.value()));
    }

    @Override
    public void clear() {
      values.clear();
    }

    @Override
    public void startSync() {}

    @Override
    public void close() {}
  }
}
