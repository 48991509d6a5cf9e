package labeljoin.aggregates.index;

import java.util.List;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;

/** The current request for the aggregates of one series, and their definitions in terms of rows. */
final class Query {
  /** Counts the values of the other predictions in an output's window. Windows ascend. */
  interface DistinctSource {
    long countDistinct(int outputIndex, Series.Output output);
  }

  final Series series;

  /** Its only row is the request's. */
  final Rows ownRow;

  /** Those of the other predictions in each window, which the caller computes. */
  final Totals[] totalsByWindow;

  /** A value for each output of the series. One that is not finite is missing. */
  final double[] values;

  private final Series.Output[] outputs;
  private final long dedupeWindowMillis;

  private Query(Series series, long dedupeWindowMillis) {
    this.series = series;
    this.dedupeWindowMillis = dedupeWindowMillis;
    ownRow = series.createRows();
    outputs = series.getOutputs().toArray(Series.Output[]::new);
    values = new double[outputs.length];
    totalsByWindow = new Totals[series.getWindowCount()];
    for (int index = 0; index < totalsByWindow.length; index++) {
      totalsByWindow[index] = new Totals(series);
    }
  }

  /** Returns one for each series, to be reused. */
  static Query[] createQueries(List<Series> allSeries, long dedupeWindowMillis) {
    return allSeries.stream()
        .map(series -> new Query(series, dedupeWindowMillis))
        .toArray(Query[]::new);
  }

  /** Reads a series index and a row, and returns that series' query. */
  static Query readQuery(Query[] queries, ByteReader reader) {
    Query query = queries[reader.readUnsignedByte()];
    RowCodec.readRows(reader, query.ownRow);
    return query;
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
    return !isOwnPrediction(rows, row)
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

  boolean isOwnPrediction(Rows rows, int row) {
    return series.getIdHash(rows, row) == getId()
        && Math.abs(series.getEventTime(rows, row) - getTime()) <= dedupeWindowMillis;
  }

  /** Returns the row count of the totals of an output's window. */
  long getRowCount(Series.Output output) {
    int windowIndex = 0;
    while (series.getWindowMillis(windowIndex) != output.windowMillis()) {
      windowIndex++;
    }
    return totalsByWindow[windowIndex].rowCount;
  }

  /** Sets {@link #values} from {@link #totalsByWindow}. */
  void computeValues(DistinctSource distinctSource) {
    int windowIndex = 0;
    for (int index = 0; index < values.length; index++) {
      Series.Output output = outputs[index];
      windowIndex += output.windowMillis() == series.getWindowMillis(windowIndex) ? 0 : 1;
      Totals totals = totalsByWindow[windowIndex];
      int column = output.column();
      values[index] =
          switch (output.function()) {
            case COUNT, FRAUD_COUNT -> (double) totals.rowCount;
            case SUM -> totals.getSum(column);
            case MEAN -> totals.getMean(column);
            case MAX -> totals.getMax(column);
            case RATIO_TO_MEAN ->
                series.isRoundingError(column, totals.getSum(column), totals.getAbsoluteSum(column))
                    ? Double.NaN
                    : Double.longBitsToDouble(ownRow.getValue(0, column)) / totals.getMean(column);
            case DISTINCT_COUNT -> (double) distinctSource.countDistinct(index, output);
          };
    }
  }
}
