package labeljoin.learning.trainer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Pages;
import labeljoin.core.join.TrainingChange;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * Reads a round's changes as sorted chunks, in bounded memory.
 *
 * <p>The join returns changes in any order. A range of sort keys that exceeds the buffer is split
 * at the median of what arrived, and read again. Later ranges are sized by the density of the one
 * before, so that few overflow, and each is read while the learner takes the previous one. The
 * ranges depend on the heap size and on arrival order, but the sorted sequence does not, and chunks
 * are cut from that sequence by fixed limits. So every trainer gets the same chunks.
 */
final class SortedChangeReader {
  private record Key(long eventTime, long idHash) implements Comparable<Key> {
    static Key of(TrainingChange change) {
      return new Key(change.eventTime(), change.idHash());
    }

    @Override
    public int compareTo(Key other) {
      return eventTime != other.eventTime
          ? Long.compare(eventTime, other.eventTime)
          : Long.compare(idHash, other.idHash);
    }
  }

  /** The keys in {@code [from, to)}. */
  private record Range(Key from, Key to) {
    boolean contains(Key key) {
      return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }
  }

  /** Changing it changes the chunks, and so what a replay computes. */
  private static final long MAX_CHUNK_BYTES = 32 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 200;

  /** The share of the buffer that a range should fill; the rest absorbs a rise in the density. */
  private static final double TARGET_FILL = 0.6;

  private static final double MAX_SPAN_GROWTH = 4;
  private static final Key END = new Key(Long.MAX_VALUE - 1, Long.MAX_VALUE);
  private static final Comparator<TrainingChange> ORDER =
      (left, right) -> {
        if (left.eventTime() != right.eventTime()) {
          return Long.compare(left.eventTime(), right.eventTime());
        }
        return left.idHash() != right.idHash()
            ? Long.compare(left.idHash(), right.idHash())
            : Arrays.compare(left.record(), right.record());
      };

  private final TaskScope scope;
  private final JoinReader joinReader;
  private final TrainingRound round;
  private final TrainingQuery query;
  private final long bufferBytes;

  private final ArrayDeque<TrainingChange> sortedChanges = new ArrayDeque<>();

  /** The read of the keys after those in {@code sortedChanges}; null if there are none. */
  private @Nullable CompletableFuture<Buffer> pendingRead;

  /** The range of {@code pendingRead}. */
  private Range pendingRange;

  private boolean started;

  SortedChangeReader(
      TaskScope scope,
      JoinReader joinReader,
      TrainingRound round,
      int sampleShift,
      long bufferBytes) {
    this(
        scope,
        joinReader,
        round,
        new TrainingQuery(
            round.afterCut(), round.cut().number(), Long.MIN_VALUE, Long.MAX_VALUE, sampleShift),
        bufferBytes);
  }

  /** Reads the changes of {@code query}, whose cut is not after that of {@code round}. */
  SortedChangeReader(
      TaskScope scope,
      JoinReader joinReader,
      TrainingRound round,
      TrainingQuery query,
      long bufferBytes) {
    this.scope = scope;
    this.joinReader = joinReader;
    this.round = round;
    this.query = query;
    pendingRange = new Range(new Key(query.fromTime(), Long.MIN_VALUE), END);
    this.bufferBytes = bufferBytes;
  }

  /** Returns the next chunk; an empty one is the end. */
  CompletableFuture<List<TrainingChange>> readChunk() {
    if (!started) {
      started = true;
      startRead(pendingRange);
    }
    Buffer chunk = new Buffer();
    return scope
        .repeatWhile(
            () -> {
              while (!sortedChanges.isEmpty() && !chunk.isFullChunk()) {
                chunk.add(sortedChanges.removeFirst());
              }
              return chunk.isFullChunk() || pendingRead == null
                  ? CompletableFuture.completedFuture(false)
                  : pendingRead.thenApply(this::acceptBuffer);
            })
        .thenApply(_ -> chunk.changes);
  }

  private void startRead(Range range) {
    pendingRange = range;
    pendingRead =
        scope
            .retry("read the example changes up to cut " + query.cut(), () -> fillBuffer(range))
            .thenCompose(buffer -> scope.compute(buffer::sort));
  }

  /** Takes the result of {@code pendingRead}, starts the next read, and returns true. */
  private boolean acceptBuffer(Buffer buffer) {
    pendingRead = null;
    if (buffer.overflowed) {
      Key median = Key.of(buffer.changes.get(buffer.changes.size() / 2));
      Key split = median.equals(pendingRange.from()) ? Key.of(buffer.changes.getLast()) : median;
      startRead(new Range(pendingRange.from(), split));
    } else {
      sortedChanges.addAll(buffer.changes);
      if (!pendingRange.to().equals(END)) {
        startRead(new Range(pendingRange.to(), estimateNextEnd(buffer)));
      }
    }
    return true;
  }

  /** Returns the end of the range after {@code pendingRange}, whose changes {@code buffer} has. */
  private Key estimateNextEnd(Buffer buffer) {
    long startTime = pendingRange.to().eventTime();
    long previousStartTime =
        pendingRange.from().eventTime() != query.fromTime()
            ? pendingRange.from().eventTime()
            : buffer.changes.isEmpty() ? startTime : buffer.changes.getFirst().eventTime();
    double growth = Math.min(MAX_SPAN_GROWTH, TARGET_FILL * bufferBytes / buffer.byteCount);
    double endTime = startTime + Math.ceil(growth * Math.max(1, startTime - previousStartTime));
    // No example is later than the highest frontier.
    return endTime > Arrays.stream(round.cut().frontiers()).max().orElseThrow()
        ? END
        : new Key(Math.max(startTime + 1, (long) endTime), Long.MIN_VALUE);
  }

  private CompletableFuture<Buffer> fillBuffer(Range range) {
    Pages<TrainingChange> pages =
        joinReader.readTrainingChanges(
            new TrainingQuery(
                query.afterCut(),
                query.cut(),
                range.from().eventTime(),
                range.to().eventTime() + 1,
                query.sampleShift(),
                query.snapshot()));
    Buffer buffer = new Buffer();
    return scope
        .repeatWhile(
            () ->
                scope
                    .adopt(pages.readNext())
                    .thenApply(
                        page -> {
                          page.stream()
                              .filter(change -> range.contains(Key.of(change)))
                              .forEach(buffer::add);
                          buffer.overflowed =
                              !page.isEmpty()
                                  && buffer.byteCount > bufferBytes
                                  && buffer.hasDistinctKeys();
                          return !page.isEmpty() && !buffer.overflowed;
                        }))
        .whenComplete((_, _) -> pages.close())
        .thenApply(_ -> buffer);
  }

  private static final class Buffer {
    final List<TrainingChange> changes = new ArrayList<>();
    long byteCount;
    boolean overflowed;

    void add(TrainingChange change) {
      changes.add(change);
      byte[] previousRecord = change.previousRecord();
      byteCount +=
          CHANGE_OVERHEAD_BYTES
              + change.record().length
              + (previousRecord == null ? 0 : previousRecord.length);
    }

    boolean isFullChunk() {
      return changes.size() >= Learner.CHUNK_SIZE || byteCount >= MAX_CHUNK_BYTES;
    }

    boolean hasDistinctKeys() {
      return !Key.of(changes.getFirst()).equals(Key.of(changes.getLast()));
    }

    Buffer sort() {
      changes.sort(ORDER);
      return this;
    }
  }
}
