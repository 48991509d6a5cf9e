package labeljoin.aggregates.index;

import java.util.ArrayDeque;
import java.util.List;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * Reuses the leaves and sketches that have left the cache. A cached one outlives a young
 * collection, whose pause would otherwise copy every new one.
 */
final class TreePool {
  private final List<ArrayDeque<Rows>> rowsBySeries;

  /** A leaf is split once it exceeds the maximum. */
  private final int rowCapacity;

  private final ArrayDeque<DistinctCounter> counters = new ArrayDeque<>();

  private long rowByteCount;
  private long counterByteCount;
  private long maxBytes;

  TreePool(IndexRules rules) {
    rowsBySeries = rules.allSeries().stream().map(_ -> new ArrayDeque<Rows>()).toList();
    rowCapacity = rules.shape().maxRowCount() + 1;
  }

  /** Returns an empty list that will not have to grow. */
  Rows acquireRows(Series series) {
    Rows rows = rowsBySeries.get(series.getIndex()).pollLast();
    if (rows == null) {
      return new Rows(series.getValueCount(), rowCapacity);
    }
    rowByteCount -= rows.getByteCount();
    rows.clear(series.getValueCount());
    return rows;
  }

  /** Nothing may use {@code rows} afterwards. */
  void releaseRows(Series series, Rows rows) {
    if (rowByteCount + rows.getByteCount() <= maxBytes / 2) {
      rowByteCount += rows.getByteCount();
      rowsBySeries.get(series.getIndex()).addLast(rows);
    }
  }

  /** Returns a counter that the caller must clear. It may have the array of a sketch. */
  DistinctCounter acquireCounter() {
    DistinctCounter counter = counters.pollLast();
    if (counter == null) {
      return new DistinctCounter();
    }
    counterByteCount -= counter.getByteCount();
    return counter;
  }

  /** Nothing may use {@code counter} afterwards. */
  void releaseCounter(DistinctCounter counter) {
    if (counter.hasSketch() && counterByteCount + counter.getByteCount() <= maxBytes / 2) {
      counterByteCount += counter.getByteCount();
      counters.addLast(counter);
    }
  }

  /** Leaves and counters get half each. */
  void setMaxBytes(long newMaxBytes) {
    maxBytes = newMaxBytes;
    if (Math.max(rowByteCount, counterByteCount) > maxBytes / 2) {
      counters.clear();
      counterByteCount = 0;
      rowsBySeries.forEach(ArrayDeque::clear);
      rowByteCount = 0;
    }
  }

  long getByteCount() {
    return rowByteCount + counterByteCount;
  }
}
