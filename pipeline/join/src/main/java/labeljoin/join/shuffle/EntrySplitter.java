package labeljoin.join.shuffle;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.record.BatchEntryReader;
import labeljoin.core.record.LogEntries;
import labeljoin.join.store.HashRange;

/**
 * Splits log entries by the hash ranges of partitions, and each batch into its rows. A batch has
 * only a few rows for each open block, so its columns would gain nothing beyond here. Thread-safe.
 */
public final class EntrySplitter {
  /**
   * The entries of each range, in log order.
   *
   * @param hasAliasEntries whether the input has an entry of an alias kind, in any range
   */
  public record Result(List<PooledBytes> entriesByRange, boolean hasAliasEntries) {}

  private static final int MAX_RETAINED_BYTES = 512 << 10;

  private final BatchEntryReader batch = new BatchEntryReader();
  private final List<ByteWriter> outputs = new ArrayList<>();

  public synchronized Result splitEntries(ByteReader content, List<HashRange> ranges) {

    while (outputs.size() < ranges.size()) {
      outputs.add(new ByteWriter(0));
    }
    boolean hasAliasEntries = false;
    try {
      while (content.getRemaining() > 0) {
        int offset = content.skip(LogEntries.HEADER_BYTES);
        content.skip(
            LogEntries.getEntryLength(content.getArray(), offset) - LogEntries.HEADER_BYTES);
        addEntry(content.getArray(), offset, ranges);
        hasAliasEntries |= LogEntries.isAliasKind(LogEntries.getKind(content.getArray(), offset));
      }
      return new Result(
          outputs.stream().limit(ranges.size()).map(PooledBytes::copyOf).toList(), hasAliasEntries);
    } finally {
      outputs.forEach(output -> output.clear(MAX_RETAINED_BYTES));
    }
  }

  private void addEntry(byte[] entries, int offset, List<HashRange> ranges) {
    int kind = LogEntries.getKind(entries, offset);
    int rowCount =
        kind == LogEntries.BATCH ? batch.openBatch(LogEntries.readBody(entries, offset)) : 0;
    for (int index = 0; index < ranges.size() && kind != LogEntries.PADDING; index++) {
      ByteWriter output = outputs.get(index);
      if (kind == LogEntries.BATCH) {
        for (long rows = selectRows(rowCount, ranges.get(index)); rows != 0; rows &= rows - 1) {
          batch.writeEntry(Long.numberOfTrailingZeros(rows), output);
        }
      } else if (kind == LogEntries.ERASURE
          || ranges.get(index).containsHash(LogEntries.getIdHash(entries, offset))) {
        output.writeBytes(entries, offset, LogEntries.getEntryLength(entries, offset));
      }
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
