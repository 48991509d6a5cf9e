package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/** Adds up ranges of a key's rows for the current request of one series. */
final class RangeSum implements RowTable.Visitor {
  final Query query;
  private final Series series;
  private Rows ownRows;
  private ExpiryBounds bounds = ExpiryBounds.NONE;
  private Totals target;
  private boolean selectsRows;

  RangeSum(Query query) {
    this.query = query;
    series = query.series;
    ownRows = series.createRows();
    target = query.totalsByWindow[0];
  }

  /** {@code rows} are those of the request's id, at whatever time its other attempts had. */
  void startRequest(Rows rows, ExpiryBounds currentBounds) {
    ownRows = rows;
    bounds = currentBounds;
  }

  Rows getOwnRows() {
    return ownRows;
  }

  /** Returns the exclusive start of one of the request's windows. */
  long getFromTime(int windowIndex) {
    long windowMillis = series.getWindowMillis(windowIndex);
    return series.isFraud()
        ? query.getTime() - windowMillis
        : bounds.getFromTime(query.getTime(), windowMillis);
  }

  /** Sets the query's totals of each window. */
  void computeWindows(RowTable table) {
    long toTime = query.getTime();
    for (int index = 0; index < series.getWindowCount(); index++) {
      Totals totals = query.totalsByWindow[index];
      totals.clear();
      if (index > 0) {
        totals.addTotals(query.totalsByWindow[index - 1]);
      }
      long fromTime = Math.min(toTime, getFromTime(index));
      addCountedRows(table, fromTime, toTime, totals);
      toTime = fromTime;
    }
  }

  /** Adds the rows in {@code (fromTime, toTime]} that count for the request. */
  void addCountedRows(RowTable table, long fromTime, long toTime, Totals totals) {
    selectsRows = series.isFraud() || ownRows.getCount() > 0;
    target = totals;
    table.visitRange(fromTime, toTime, this);
  }

  /** Adds all rows in {@code (fromTime, toTime]} of a series of payments. */
  void addAllRows(RowTable table, long fromTime, long toTime, Totals totals) {
    selectsRows = false;
    target = totals;
    table.visitRange(fromTime, toTime, this);
  }

  @Override
  public boolean takeChild(Page parent, int index) {
    if (selectsRows
        && (parent.getChildTime(index, Totals.MIN_EVENT_TIME) < bounds.minEventTime()
            || parent.getChildTime(index, Totals.LAST_CHANGE_TIME) >= query.getTime()
            || hasOwnRow(parent, index))) {
      return false;
    }
    target.addPackedTotals(parent.rows, index);
    return true;
  }

  @Override
  public void visitRows(Rows rows, int fromRow, int toRow) {
    if (!selectsRows) {
      target.addRows(series, rows, fromRow, toRow);
      return;
    }
    for (int row = fromRow; row < toRow; row++) {
      if (series.getEventTime(rows, row) >= bounds.minEventTime()) {
        query.addRow(target, rows, row);
      }
    }
  }

  private boolean hasOwnRow(Page parent, int index) {
    for (int own = 0; own < ownRows.getCount(); own++) {
      long time = ownRows.getTime(own);
      if (time >= parent.getChildTime(index, Totals.MIN_TIME)
          && time <= parent.getChildTime(index, Totals.MAX_TIME)
          && parent.findChild(time, ownRows.getId(own)) == index) {
        return true;
      }
    }
    return false;
  }
}
