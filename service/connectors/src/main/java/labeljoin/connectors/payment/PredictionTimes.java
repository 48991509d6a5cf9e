package labeljoin.connectors.payment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import labeljoin.connectors.payment.PaymentTable.Chunk;
import labeljoin.connectors.payment.PaymentTable.Payment;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Finds the event time of each row's prediction, which its label must name, since an id may be
 * reused. By rule 3 that is the row's own time, unless an earlier row or a prediction in the
 * cluster has its id within the dedupe window.
 *
 * <p>Add the rows and the cluster's predictions on any threads, and then call {@link
 * #resolveTimes}.
 *
 * <pre>
 * hash of the id | id | CLUSTER or ROW | time = row index
 * 0 | row index                               = prediction's time | whether an earlier row has it
 * </pre>
 */
final class PredictionTimes implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int CLUSTER = 0;
  private static final int ROW = 1;
  private static final int MAX_WRITER_COUNT = 16;
  private static final int MAX_BUFFER_BYTES = 8 << 20;

  private final ExternalSorter rowsById = createSorter();

  /** Has only the rows whose time is not their prediction's, and the retries. */
  private final ExternalSorter attemptsByRow = createSorter();

  void addRows(Chunk chunk) {
    rowsById.putEntries(
        writer -> {
          EntryWriter entries = new EntryWriter(writer);
          for (Payment payment : chunk.payments()) {
            entries.addUse(
                payment.id().getBytes(StandardCharsets.UTF_8),
                ROW,
                payment.eventTime(),
                chunk.firstRowIndex() + payment.index());
          }
        });
  }

  /** {@code producer} passes on each prediction's request id and event time. */
  void addClusterPredictions(Consumer<ObjLongConsumer<byte[]>> producer) {
    rowsById.putEntries(
        writer -> {
          EntryWriter entries = new EntryWriter(writer);
          producer.accept((id, time) -> entries.addUse(id, CLUSTER, time, 0));
        });
  }

  void resolveTimes(long dedupeWindowMillis) {
    try (rowsById) {
      rowsById.flushEntries();
      IntStream.range(0, ExternalSorter.PARTITION_COUNT)
          .parallel()
          .forEach(
              partition ->
                  attemptsByRow.putEntries(
                      writer -> resolvePartition(partition, dedupeWindowMillis, writer)));
    }
    attemptsByRow.flushEntries();
  }

  Cursor openCursor() {
    return new Cursor(Iterators.peekingIterator(attemptsByRow.readPartition(0).iterator()));
  }

  @Override
  public void close() {
    try (rowsById) {
      attemptsByRow.close();
    }
  }

  private static ExternalSorter createSorter() {
    Runtime runtime = Runtime.getRuntime();
    int writerCount = Math.min(MAX_WRITER_COUNT, runtime.availableProcessors());
    return new ExternalSorter(
        writerCount, (int) Math.min(MAX_BUFFER_BYTES, runtime.maxMemory() / 16 / writerCount));
  }

  private void resolvePartition(int partition, long windowMillis, ExternalSorter.Writer writer) {
    EntryWriter attempts = new EntryWriter(writer);
    LongArrayList clusterTimes = new LongArrayList();
    byte[] idKey = new byte[0];
    int clusterIndex = 0;
    boolean hasRow = false;
    long firstRowTime = 0;
    long predictionTime = 0;
    for (var entries = rowsById.readPartition(partition).iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      byte[] key = entry.key();
      int idEnd = key.length - Long.BYTES - 1;
      if (idKey.length != key.length || !Arrays.equals(key, 0, idEnd, idKey, 0, idEnd)) {
        idKey = key;
        clusterTimes.clear();
        clusterIndex = 0;
        hasRow = false;
      }
      long time = ExternalSorter.readLong(key, idEnd + 1);
      if (key[idEnd] == CLUSTER) {
        clusterTimes.add(time);
        continue;
      }
      if (!hasRow || time - predictionTime > windowMillis) {
        hasRow = true;
        firstRowTime = time;
        while (clusterIndex < clusterTimes.size()
            && clusterTimes.getLong(clusterIndex) < time - windowMillis) {
          clusterIndex++;
        }
        predictionTime =
            clusterIndex < clusterTimes.size()
                    && clusterTimes.getLong(clusterIndex) <= time + windowMillis
                ? clusterTimes.getLong(clusterIndex)
                : time;
      }
      if (time != predictionTime || time != firstRowTime) {
        attempts.addAttempt(
            ByteReader.getLong(entry.value(), 0), predictionTime, time != firstRowTime);
      }
    }
  }

  private static final class EntryWriter {
    private final ExternalSorter.Writer writer;
    private final ByteWriter key = new ByteWriter(128);
    private final ByteWriter value = new ByteWriter(16);

    EntryWriter(ExternalSorter.Writer writer) {
      this.writer = writer;
    }

    void addUse(byte[] id, int origin, long time, long rowIndex) {
      key.writeLong(HASHER.hashBytesToLong(id));
      key.writeByte(id.length);
      key.writeBytes(id, 0, id.length);
      key.writeByte(origin);
      ExternalSorter.appendLong(key, time);
      value.writeLong(rowIndex);
      finishEntry();
    }

    void addAttempt(long rowIndex, long predictionTime, boolean isRetry) {
      key.writeByte(0);
      ExternalSorter.appendLong(key, rowIndex);
      value.writeLong(predictionTime);
      value.writeByte(isRetry ? 1 : 0);
      finishEntry();
    }

    private void finishEntry() {
      writer.accept(key, value);
      key.truncate(0);
      value.truncate(0);
    }
  }

  /** Reads the results in ascending order of the rows. Not thread-safe. */
  static final class Cursor {
    private final PeekingIterator<Entry> attempts;

    private Cursor(PeekingIterator<Entry> attempts) {
      this.attempts = attempts;
    }

    long readPredictionTime(long rowIndex, long rowTime) {
      long time = rowTime;
      for (Entry entry; (entry = readBefore(rowIndex + 1)) != null; ) {
        time = getRowIndex(entry) == rowIndex ? ByteReader.getLong(entry.value(), 0) : time;
      }
      return time;
    }

    /**
     * Returns the unread rows before {@code endRowIndex} whose prediction has a row with an earlier
     * time, each with the prediction's time. They must not be sent, since the first logged record
     * would fix that time.
     */
    Map<Long, Long> readRetries(long endRowIndex) {
      Map<Long, Long> timesByRow = new HashMap<>();
      for (Entry entry; (entry = readBefore(endRowIndex)) != null; ) {
        if (entry.value()[Long.BYTES] == 1) {
          timesByRow.put(getRowIndex(entry), ByteReader.getLong(entry.value(), 0));
        }
      }
      return timesByRow;
    }

    private @Nullable Entry readBefore(long endRowIndex) {
      return attempts.hasNext()
              && getRowIndex(Objects.requireNonNull(attempts.peek())) < endRowIndex
          ? attempts.next()
          : null;
    }

    private static long getRowIndex(Entry entry) {
      return ExternalSorter.readLong(entry.key(), 1);
    }
  }
}
