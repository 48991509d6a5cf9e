package labeljoin.aggregates.index;

import java.util.Arrays;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * Keeps the totals of the middle of each window of a large key's payments, so that a request adds
 * only a few rows at either end. The results are exact.
 *
 * <pre>
 * edgeFromTime   fromTime                     splitTime     request
 *      | edge rows |         totals               | the tree |
 * </pre>
 */
final class TotalsViews {
  /**
   * A view is rebuilt once its window has passed its edge rows. Their number doubles each time, so
   * that a window that hardly moves takes little memory.
   */
  private static final int MIN_EDGE_ROW_COUNT = 2;

  private static final int MAX_EDGE_ROW_COUNT = 32;

  private static final int REQUESTS_PER_ADVANCE = 8;

  /** After this many consecutive requests before {@link #splitTime}, it moves back. */
  private static final int MAX_EARLY_REQUEST_COUNT = 16;

  private static final class View {
    final Rows edgeRows;
    final Totals totals;
    long edgeFromTime;
    int maxEdgeRowCount = MIN_EDGE_ROW_COUNT;

    /** {@link Long#MIN_VALUE} while the view is invalid. */
    long fromTime = Long.MIN_VALUE;

    View(Series series) {
      edgeRows = series.createRows();
      totals = new Totals(series);
    }
  }

  private final Series series;
  private final View[] views;
  private long splitTime = Long.MIN_VALUE;
  private int requestCount;
  private int earlyRequestCount;

  TotalsViews(Series series) {
    this.series = series;
    views = new View[series.isFraud() ? 0 : series.getWindowCount()];
    Arrays.setAll(views, _ -> new View(series));
  }

  /** Follows the insertion of a row. */
  void addRow(Rows rows, int row) {
    long time = rows.getTime(row);
    for (int index = 0; time <= splitTime && index < views.length; index++) {
      View view = views[index];
      if (time > view.fromTime) {
        view.totals.addRow(series, rows, row);
      } else if (time > view.edgeFromTime) {
        view.fromTime = Long.MIN_VALUE;
      }
    }
  }

  /** Follows the change of a row at {@code time}. */
  void invalidateViews(long time) {
    for (View view : views) {
      if (time > view.edgeFromTime && time <= splitTime) {
        view.fromTime = Long.MIN_VALUE;
      }
    }
  }

  /** Sets the query's totals of each window. It overwrites {@code scratch}. */
  void computeWindows(SeriesTree tree, RangeSum sum, Totals scratch) {
    long time = sum.query.getTime();
    advanceSplitTime(tree, sum, scratch);
    Rows ownRows = sum.getOwnRows();
    if (time < splitTime || (ownRows.getCount() > 0 && ownRows.getTime(0) <= splitTime)) {
      sum.computeWindows(tree);
      return;
    }
    scratch.clear();
    sum.addCountedRows(tree, splitTime, time, scratch);
    for (int index = 0; index < views.length; index++) {
      Totals totals = sum.query.totalsByWindow[index];
      totals.clear();
      long fromTime = sum.getFromTime(index);
      if (fromTime >= splitTime) {
        sum.addCountedRows(tree, fromTime, time, totals);
        continue;
      }
      View view = views[index];
      if (fromTime > view.fromTime) {
        buildView(view, tree, sum, fromTime);
      } else if (fromTime < view.edgeFromTime) {
        sum.addAllRows(tree, fromTime, view.edgeFromTime, totals);
      }
      Rows edgeRows = view.edgeRows;
      int fromRow = 0;
      while (fromRow < edgeRows.getCount() && edgeRows.getTime(fromRow) <= fromTime) {
        fromRow++;
      }
      totals.addRows(series, edgeRows, fromRow, edgeRows.getCount());
      totals.addTotals(view.totals);
      totals.addTotals(scratch);
    }
  }

  /** It stays behind the requests, which arrive slightly out of order. */
  private void advanceSplitTime(SeriesTree tree, RangeSum sum, Totals scratch) {
    long time = sum.query.getTime();
    long newTime = time - 1 - tree.rules.slackMillis() / 2;
    earlyRequestCount = time < splitTime ? earlyRequestCount + 1 : 0;
    if (splitTime == Long.MIN_VALUE || earlyRequestCount == MAX_EARLY_REQUEST_COUNT) {
      invalidateViews(splitTime);
      splitTime = newTime;
    } else if (newTime > splitTime && ++requestCount >= REQUESTS_PER_ADVANCE) {
      scratch.clear();
      sum.addAllRows(tree, splitTime, newTime, scratch);
      for (View view : views) {
        view.totals.addTotals(scratch);
      }
      splitTime = newTime;
      requestCount = 0;
    }
  }

  private void buildView(View view, SeriesTree tree, RangeSum sum, long edgeFromTime) {
    if (view.fromTime != Long.MIN_VALUE) {
      view.maxEdgeRowCount = Math.min(MAX_EDGE_ROW_COUNT, 2 * view.maxEdgeRowCount);
    }
    int maxCount = view.maxEdgeRowCount;
    view.fromTime = Long.MIN_VALUE;
    view.edgeFromTime = edgeFromTime;
    Rows edgeRows = view.edgeRows;
    tree.collectRows(edgeFromTime, splitTime, maxCount, edgeRows);
    long fromTime = edgeRows.getCount() < maxCount ? splitTime : edgeRows.getTime(maxCount - 1) - 1;
    edgeRows.removeRows(edgeRows.findFirstRowAfter(fromTime), edgeRows.getCount());
    view.totals.clear();
    sum.addAllRows(tree, fromTime, splitTime, view.totals);
    view.fromTime = fromTime;
  }

  long computeByteCount() {
    long byteCount = 64;
    for (View view : views) {
      byteCount += 80 + view.edgeRows.getByteCount() + view.totals.getByteCount();
    }
    return byteCount;
  }
}
