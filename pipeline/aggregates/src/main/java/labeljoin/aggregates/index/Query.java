package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * A request for the aggregates of one series, and their definitions in terms of rows.
 *
 * @param ownRow its only row is the request's
 */
public record Query(Series series, Rows ownRow, long dedupeWindowMillis) {
  /** The other predictions in a window that ends with the request. */
  interface Window {
    Totals computeTotals(long windowMillis);

    long countDistinct(Series.Output output);
  }

  long getTime() {
    return ownRow.getTime(0);
  }

  long getId() {
    return ownRow.getId(0);
  }

  /** Returns whether the row is not removed, and is of another prediction. */
  boolean countsRow(Rows rows, int row) {
    if (rows.isRemoved(row)) {
      return false;
    }
    return !isOwnPrediction(series.getIdHash(rows, row), series.getEventTime(rows, row))
        && (!series.isFraud()
            || (rows.getValue(row, Series.FRAUD_START_TIME) <= getTime()
                && getTime() < rows.getValue(row, Series.FRAUD_END_TIME)));
  }

  void addRow(Totals totals, Rows rows, int row) {
    if (!countsRow(rows, row)) {
      return;
    } else if (series.isFraud()) {
      totals.rowCount++;
    } else {
      totals.addRow(series, rows, row);
    }
  }

  boolean isOwnPrediction(long idHash, long eventTime) {
    return idHash == getId() && Math.abs(eventTime - getTime()) <= dedupeWindowMillis;
  }

  /** Returns a value for each output of the series. One that is not finite is missing. */
  double[] computeValues(Window window) {
    double[] values = new double[series.getOutputs().size()];
    Totals totals = new Totals(series);
    long windowMillis = 0;
    for (int index = 0; index < values.length; index++) {
      Series.Output output = series.getOutputs().get(index);
      if (output.windowMillis() != windowMillis) {
        windowMillis = output.windowMillis();
        totals = window.computeTotals(windowMillis);
      }
      int column = output.column();
      values[index] =
          switch (output.function()) {
            case COUNT, FRAUD_COUNT -> (double) totals.rowCount;
            case SUM -> totals.getSum(column);
            case MEAN -> totals.getMean(column);
            case MAX -> totals.getMax(column);
            case RATIO_TO_MEAN ->
                Double.longBitsToDouble(ownRow.getValue(0, column)) / totals.getMean(column);
            case DISTINCT_COUNT -> (double) window.countDistinct(output);
          };
    }
    return values;
  }
}
