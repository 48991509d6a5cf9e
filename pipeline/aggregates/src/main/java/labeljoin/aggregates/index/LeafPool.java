package labeljoin.aggregates.index;

import java.util.ArrayDeque;
import java.util.List;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * Reuses the arrays of leaves that have left the cache. A cached leaf outlives a young collection,
 * whose pause would otherwise copy every new one.
 */
final class LeafPool {
  private final List<ArrayDeque<Rows>> rowsBySeries;

  /** A leaf is split once it exceeds the maximum. */
  private final int rowCapacity;

  private long byteCount;
  private long maxBytes;

  LeafPool(IndexRules rules) {
    rowsBySeries = rules.allSeries().stream().map(_ -> new ArrayDeque<Rows>()).toList();
    rowCapacity = rules.shape().maxRowCount() + 1;
  }

  /** Returns an empty list that will not have to grow. */
  Rows acquireRows(Series series) {
    Rows rows = rowsBySeries.get(series.getIndex()).pollLast();
    if (rows == null) {
      return new Rows(series.getValueCount(), rowCapacity);
    }
    byteCount -= rows.getByteCount();
    rows.clear(series.getValueCount());
    return rows;
  }

  /** Nothing may use {@code rows} afterwards. */
  void releaseRows(Series series, Rows rows) {
    if (byteCount + rows.getByteCount() <= maxBytes) {
      byteCount += rows.getByteCount();
      rowsBySeries.get(series.getIndex()).addLast(rows);
    }
  }

  void setMaxBytes(long newMaxBytes) {
    maxBytes = newMaxBytes;
    if (byteCount > maxBytes) {
      rowsBySeries.forEach(ArrayDeque::clear);
      byteCount = 0;
    }
  }

  long getByteCount() {
    return byteCount;
  }
}
