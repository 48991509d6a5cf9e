package labeljoin.join.shuffle;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.record.BatchEntryReader;
import labeljoin.core.record.LogEntries;
import labeljoin.join.store.HashRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits log entries by the hash ranges of partitions, and each batch into its rows. A batch has
 * only a few rows for each open block, so its columns would gain nothing beyond here. Thread-safe.
 *
 * <p>A batch or a row that cannot be decoded is passed on as a {@link LogEntries#BATCH}. Its
 * partition then fails on it, and names it for {@code join quarantine}.
 */
public final class EntrySplitter {
  /**
   * The entries of each range, in log order.
   *
   * @param hasAliasEntries whether the input has an entry of an alias kind, in any range
   */
  public record Result(List<PooledBytes> entriesByRange, boolean hasAliasEntries) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(EntrySplitter.class);
  private static final int MAX_RETAINED_BYTES = 512 << 10;

  private final BatchEntryReader batch = new BatchEntryReader();
  private final List<ByteWriter> outputs = new ArrayList<>();

  /** With {@code includesScoredTimes}, each row becomes a {@link LogEntries#ATTEMPT}. */
  public synchronized Result splitEntries(
      ByteReader content, List<HashRange> ranges, boolean includesScoredTimes) {
    while (outputs.size() < ranges.size()) {
      outputs.add(new ByteWriter(0));
    }
    boolean hasAliasEntries = false;
    try {
      while (content.getRemaining() > 0) {
        int offset = content.skip(LogEntries.HEADER_BYTES);
        content.skip(
            LogEntries.getEntryLength(content.getArray(), offset) - LogEntries.HEADER_BYTES);
        addEntry(content.getArray(), offset, ranges, includesScoredTimes);
        hasAliasEntries |= LogEntries.isAliasKind(LogEntries.getKind(content.getArray(), offset));
      }
      return new Result(
          outputs.stream().limit(ranges.size()).map(PooledBytes::copyOf).toList(), hasAliasEntries);
    } finally {
      outputs.forEach(output -> output.clear(MAX_RETAINED_BYTES));
    }
  }

  private void addEntry(
      byte[] entries, int offset, List<HashRange> ranges, boolean includesScoredTimes) {
    int kind = LogEntries.getKind(entries, offset);
    int rowCount = kind == LogEntries.BATCH ? openBatch(entries, offset) : 0;
    for (int index = 0; index < ranges.size() && kind != LogEntries.PADDING; index++) {
      ByteWriter output = outputs.get(index);
      if (rowCount > 0) {
        for (long rows = selectRows(rowCount, ranges.get(index)); rows != 0; rows &= rows - 1) {
          addRow(entries, offset, Long.numberOfTrailingZeros(rows), includesScoredTimes, output);
        }
      } else if (kind == LogEntries.ERASURE
          || ranges.get(index).containsHash(LogEntries.getIdHash(entries, offset))) {
        output.writeBytes(entries, offset, LogEntries.getEntryLength(entries, offset));
      }
    }
  }

  /** Returns the row count, or 0 if the batch cannot be decoded. */
  private int openBatch(byte[] entries, int offset) {
    try {
      return batch.openBatch(LogEntries.readBody(entries, offset));
    } catch (RuntimeException failure) {
      LOGGER.error("cannot decode a batch entry", failure);
      return 0;
    }
  }

  /** A row fails by itself, so that no entry depends on the bounds of the ranges. */
  private void addRow(
      byte[] entries, int offset, int row, boolean includesScoredTime, ByteWriter output) {
    int size = output.getSize();
    try {
      batch.writeEntry(row, includesScoredTime, output);
    } catch (RuntimeException failure) {
      LOGGER.error("cannot decode row {} of a batch entry", row, failure);
      output.truncate(size);
      LogEntries.copyEntry(output, entries, offset, batch.getIdHash(row));
      // The failure may have left some columns unread.
      openBatch(entries, offset);
    }
  }

  /** Returns a mask of the batch's rows in {@code range}. A branch would often be mispredicted. */
  private long selectRows(int rowCount, HashRange range) {
    long rows = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = HashRange.getSlot(batch.getIdHash(row));
      rows |= (long) (((range.startSlot() - 1 - slot) & (slot - range.endSlot())) >>> 31) << row;
    }
    return rows;
  }
}
