package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * The count and the arithmetic of some rows of a series. Tombstones add only their times. A sum
 * carries its rounding error, so amounts that cancel leave the others exact.
 */
final class Totals {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int MAX = 2;
  private static final int SUM_ERROR = 3;
  private static final int ABSOLUTE_SUM = 4;
  private static final int FIELD_COUNT = 5;

  /** Packed totals have this many fields of each input first, and then optionally the others. */
  private static final int BASIC_FIELD_COUNT = 3;

  /** The columns of packed totals. */
  static final int MIN_TIME = 0;

  static final int MAX_TIME = 1;
  static final int LAST_CHANGE_TIME = 2;
  static final int MIN_EVENT_TIME = 3;
  private static final int UNRESOLVED_TIME = 4;
  static final int ROW_COUNT = 5;
  private static final int FIRST_FIELD = 6;

  long minTime;
  long maxTime;

  /** In a series of frauds, the count of the spans that have not ended. */
  long rowCount;

  /** In a series of frauds, {@link #rowCount} is right for any request after this time. */
  long lastChangeTime;

  /** In a series of frauds, the counts for requests before this time are unknown. */
  long unresolvedTime;

  /** The earliest event time of a row's prediction. */
  long minEventTime;

  private final double[] fields;

  Totals(Series series) {
    fields = new double[FIELD_COUNT * series.getNumberCount()];
    clear();
  }

  /** Release 0.4.0 packed neither the rounding errors nor the sums of absolute values. */
  static int getColumnCount(Series series, boolean isPrecise) {
    return FIRST_FIELD + (isPrecise ? FIELD_COUNT : BASIC_FIELD_COUNT) * series.getNumberCount();
  }

  void clear() {
    minTime = Long.MAX_VALUE;
    maxTime = Long.MIN_VALUE;
    rowCount = 0;
    lastChangeTime = Long.MIN_VALUE;
    unresolvedTime = Long.MIN_VALUE;
    minEventTime = Long.MAX_VALUE;
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      fields[offset + COUNT] = 0;
      fields[offset + SUM] = 0;
      fields[offset + MAX] = Double.NEGATIVE_INFINITY;
      fields[offset + SUM_ERROR] = 0;
      fields[offset + ABSOLUTE_SUM] = 0;
    }
  }

  /** Adds the rows in {@code [fromRow, toRow)}, which are sorted by time. */
  void addRows(Series series, Rows rows, int fromRow, int toRow) {
    if (series.isFraud() || toRow - fromRow <= 1) {
      for (int row = fromRow; row < toRow; row++) {
        addRow(series, rows, row);
      }
      return;
    }
    minTime = Math.min(minTime, rows.getTime(fromRow));
    maxTime = Math.max(maxTime, rows.getTime(toRow - 1));
    minEventTime = Math.min(minEventTime, rows.getTime(fromRow));
    for (int row = fromRow; row < toRow; row++) {
      rowCount += rows.isRemoved(row) ? 0 : 1;
    }
    for (int column = 0; column * FIELD_COUNT < fields.length; column++) {
      int count = 0;
      double sum = 0;
      double sumError = 0;
      double absoluteSum = 0;
      double max = Double.NEGATIVE_INFINITY;
      for (int row = fromRow; row < toRow; row++) {
        double value = Double.longBitsToDouble(rows.getValue(row, column));
        if (!rows.isRemoved(row) && !Double.isNaN(value)) {
          count++;
          sumError += getAdditionError(sum, value);
          sum += value;
          absoluteSum += Math.abs(value);
          max = Math.max(max, value);
        }
      }
      addFields(column * FIELD_COUNT, count, sum, max, sumError, absoluteSum);
    }
  }

  void addRow(Series series, Rows rows, int row) {
    minTime = Math.min(minTime, rows.getTime(row));
    maxTime = Math.max(maxTime, rows.getTime(row));
    minEventTime = Math.min(minEventTime, series.getEventTime(rows, row));
    if (rows.isRemoved(row)) {
      if (series.isUnresolvedRow(rows, row)) {
        unresolvedTime = Math.max(unresolvedTime, rows.getTime(row));
      }
      return;
    } else if (series.isFraud()) {
      long endTime = rows.getValue(row, Series.FRAUD_END_TIME);
      boolean isOpen = endTime == Long.MAX_VALUE;
      long changeTime = isOpen ? rows.getValue(row, Series.FRAUD_START_TIME) : endTime;
      lastChangeTime = Math.max(lastChangeTime, changeTime);
      rowCount += isOpen ? 1 : 0;
      return;
    }
    rowCount++;
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      double value = Double.longBitsToDouble(rows.getValue(row, offset / FIELD_COUNT));
      if (!Double.isNaN(value)) {
        addFields(offset, 1, value, value, 0, Math.abs(value));
      }
    }
  }

  void addTotals(Totals other) {
    minTime = Math.min(minTime, other.minTime);
    maxTime = Math.max(maxTime, other.maxTime);
    lastChangeTime = Math.max(lastChangeTime, other.lastChangeTime);
    unresolvedTime = Math.max(unresolvedTime, other.unresolvedTime);
    minEventTime = Math.min(minEventTime, other.minEventTime);
    rowCount += other.rowCount;
    double[] added = other.fields;
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      addFields(
          offset,
          added[offset + COUNT],
          added[offset + SUM],
          added[offset + MAX],
          added[offset + SUM_ERROR],
          added[offset + ABSOLUTE_SUM]);
    }
  }

  private void addFields(
      int offset, double count, double sum, double max, double sumError, double absoluteSum) {
    fields[offset + COUNT] += count;
    fields[offset + SUM_ERROR] += sumError + getAdditionError(fields[offset + SUM], sum);
    fields[offset + ABSOLUTE_SUM] += absoluteSum;
    fields[offset + SUM] += sum;
    fields[offset + MAX] = Math.max(fields[offset + MAX], max);
  }

  /** Returns exactly what {@code first + second} loses by rounding (Knuth's TwoSum). */
  private static double getAdditionError(double first, double second) {
    double sum = first + second;
    double roundedSecond = sum - first;
    return (first - (sum - roundedSecond)) + (second - roundedSecond);
  }

  double getSum(int column) {
    return fields[column * FIELD_COUNT + SUM] + fields[column * FIELD_COUNT + SUM_ERROR];
  }

  double getAbsoluteSum(int column) {
    return fields[column * FIELD_COUNT + ABSOLUTE_SUM];
  }

  /** Returns NaN if no row has the value. */
  double getMean(int column) {
    return getSum(column) / fields[column * FIELD_COUNT + COUNT];
  }

  /** Returns an infinity if no row has the value. */
  double getMax(int column) {
    return fields[column * FIELD_COUNT + MAX];
  }

  int getByteCount() {
    return Long.BYTES * (10 + fields.length);
  }

  /** Sets the values of a row of {@link #getColumnCount} columns. */
  void pack(Rows packed, int row) {
    packed.setValue(row, MIN_TIME, minTime);
    packed.setValue(row, MAX_TIME, maxTime);
    packed.setValue(row, LAST_CHANGE_TIME, lastChangeTime);
    packed.setValue(row, MIN_EVENT_TIME, minEventTime);
    packed.setValue(row, UNRESOLVED_TIME, unresolvedTime);
    packed.setValue(row, ROW_COUNT, rowCount);
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      for (int field = 0; field < (isPrecise(packed) ? FIELD_COUNT : BASIC_FIELD_COUNT); field++) {
        packed.setValue(
            row,
            getPackedColumn(offset, field),
            Double.doubleToRawLongBits(fields[offset + field]));
      }
    }
  }

  private boolean isPrecise(Rows packed) {
    return packed.getValueCount() == FIRST_FIELD + fields.length;
  }

  private int getPackedColumn(int offset, int field) {
    int input = offset / FIELD_COUNT;
    return field < BASIC_FIELD_COUNT
        ? FIRST_FIELD + BASIC_FIELD_COUNT * input + field
        : FIRST_FIELD
            + BASIC_FIELD_COUNT * (fields.length / FIELD_COUNT - 1)
            + (FIELD_COUNT - BASIC_FIELD_COUNT) * input
            + field;
  }

  private double readField(Rows packed, int row, int offset, int field) {
    return Double.longBitsToDouble(packed.getValue(row, getPackedColumn(offset, field)));
  }

  void addPackedTotals(Rows packed, int row) {
    minTime = Math.min(minTime, packed.getValue(row, MIN_TIME));
    maxTime = Math.max(maxTime, packed.getValue(row, MAX_TIME));
    lastChangeTime = Math.max(lastChangeTime, packed.getValue(row, LAST_CHANGE_TIME));
    minEventTime = Math.min(minEventTime, packed.getValue(row, MIN_EVENT_TIME));
    unresolvedTime = Math.max(unresolvedTime, packed.getValue(row, UNRESOLVED_TIME));
    rowCount += packed.getValue(row, ROW_COUNT);
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      double count = readField(packed, row, offset, COUNT);
      double sum = readField(packed, row, offset, SUM);
      double max = readField(packed, row, offset, MAX);
      if (isPrecise(packed)) {
        addFields(
            offset,
            count,
            sum,
            max,
            readField(packed, row, offset, SUM_ERROR),
            readField(packed, row, offset, ABSOLUTE_SUM));
      } else {
        // An upper bound, since the positive values add up to at most count * max.
        addFields(offset, count, sum, max, 0, 2 * count * Math.max(0, max) - sum);
      }
    }
  }
}
