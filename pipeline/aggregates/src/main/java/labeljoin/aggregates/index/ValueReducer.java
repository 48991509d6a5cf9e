package labeljoin.aggregates.index;

import java.util.Queue;
import labeljoin.aggregates.store.Reducer;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * Applies the changes of small keys to their lists during a compaction, and drops what has expired.
 * A tree spans many values, so it only reports the large keys that need such work.
 */
final class ValueReducer implements Reducer {
  private final IndexRules rules;
  private final ExpiryBounds bounds;
  private final Queue<SeriesKey> reportedKeys;
  private final RowList[] lists;
  private final RowPositions positions = new RowPositions();
  private final Rows partRows = new Rows(0);
  private final Rows changeRows = new Rows(0);

  /** {@code reportedKeys} must be thread-safe. */
  ValueReducer(IndexRules rules, ExpiryBounds bounds, Queue<SeriesKey> reportedKeys) {
    this.rules = rules;
    this.bounds = bounds;
    this.reportedKeys = reportedKeys;
    lists = RowList.createLists(rules);
  }

  @Override
  public long getTime() {
    return bounds.minRequestTime();
  }

  @Override
  public boolean reduceValue(
      long high, long low, ValueBuffer value, Scope scope, ByteWriter output) {
    int tag = value.getArray()[value.getOffset()];
    boolean isSinglePart =
        RowCodec.findEnd(value.getArray(), value.getOffset() + 1)
            == value.getOffset() + value.getLength();
    int kind = Parts.getKind(tag);
    if (kind == Parts.CHILD || (isSinglePart && scope != Scope.WHOLE_STORE)) {
      return false;
    }
    Series series = rules.allSeries().get(Parts.getSeriesIndex(tag));
    if (kind == Parts.POSITION) {
      positions.reduceParts(Parts.openValue(value), rules, bounds, scope != Scope.SUFFIX, output);
      return true;
    } else if (kind == Parts.ROOT) {
      if (scope == Scope.WHOLE_STORE && (!isSinglePart || hasExpiredRows(series, value))) {
        reportedKeys.add(new SeriesKey(high, low));
      }
      return false;
    } else if (kind == Parts.LIST && isSinglePart && !mayHaveExpiredRows(series, value)) {
      return false;
    }
    boolean isSmall =
        scope == Scope.SUFFIX
            ? combineChanges(series, value, output)
            : writeList(lists[series.getIndex()], value, output);
    if (!isSmall) {
      reportedKeys.add(new SeriesKey(high, low));
    }
    return isSmall;
  }

  private boolean hasExpiredRows(Series series, ValueBuffer root) {
    Totals totals =
        Page.readPart(Parts.openValue(root), series, partRows, null)
            .computeTotals(series, new Totals(series));
    return bounds.isExpired(series, totals.minTime, totals.minEventTime);
  }

  private boolean mayHaveExpiredRows(Series series, ValueBuffer list) {
    long firstTime = RowCodec.readFirstTime(list.getArray(), list.getOffset() + 1);
    return series.isFraud() || bounds.isExpired(series, firstTime, firstTime);
  }

  private boolean writeList(RowList list, ValueBuffer value, ByteWriter output) {
    boolean isSmall = list.readValue(Parts.openValue(value), bounds);
    if (isSmall) {
      list.writeValue(output);
    }
    return isSmall;
  }

  /**
   * Writes the changes as one, without each scorer's row that the join has repeated: a copy that
   * has missed the first ends with the same rows. Returns false if there are too many.
   */
  private boolean combineChanges(Series series, ValueBuffer value, ByteWriter output) {
    Rows rows = changeRows;
    rows.clear(series.getValueCount());
    for (ByteReader reader = Parts.openValue(value); reader.getRemaining() > 0; ) {
      reader.skip(1);
      RowCodec.readRows(reader, partRows);
      rows.addRows(partRows, 0, partRows.getCount());
      if (rows.getCount() > 4 * rules.shape().maxSmallKeyRowCount()) {
        return false;
      }
    }
    bounds.removeExpiredRows(series, rows);
    int count = 0;
    for (int row = 0; row < rows.getCount(); row++) {
      if (!(rows.getCut(row) == 0 && isRepeated(rows, row)) && count++ < row) {
        rows.setRow(count - 1, rows, row);
      }
    }
    rows.removeRows(count, rows.getCount());
    Parts.writeRows(Parts.CHANGE, series, rows, output);
    return true;
  }

  private static boolean isRepeated(Rows rows, int row) {
    for (int later = row + 1; later < rows.getCount(); later++) {
      if (rows.getId(later) == rows.getId(row)) {
        return rows.getTime(later) == rows.getTime(row)
            && rows.getAttempt(later) == rows.getAttempt(row)
            && rows.hasSameContent(later, rows, row);
      }
    }
    return false;
  }
}
