package labeljoin.aggregates.index;

import java.util.Arrays;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** The count and the arithmetic of some rows of a series. Tombstones add only their times. */
final class Totals {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int MAX = 2;
  private static final int FIELD_COUNT = 3;

  long minTime = Long.MAX_VALUE;
  long maxTime = Long.MIN_VALUE;

  /** In a series of frauds, the count of the spans that have not ended. */
  long rowCount;

  /** In a series of frauds, {@link #rowCount} is right for any request after this time. */
  long lastChangeTime = Long.MIN_VALUE;

  /** In a series of frauds, the counts for requests before this time are unknown. */
  long unresolvedTime = Long.MIN_VALUE;

  /** The earliest event time of a row's prediction. */
  long minEventTime = Long.MAX_VALUE;

  private final double[] fields;

  Totals(Series series) {
    fields = new double[FIELD_COUNT * series.getNumberCount()];
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      fields[offset + MAX] = Double.NEGATIVE_INFINITY;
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
        addFields(offset, 1, value, value);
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
      addFields(offset, added[offset + COUNT], added[offset + SUM], added[offset + MAX]);
    }
  }

  private void addFields(int offset, double count, double sum, double max) {
    fields[offset + COUNT] += count;
    fields[offset + SUM] += sum;
    fields[offset + MAX] = Math.max(fields[offset + MAX], max);
  }

  double getSum(int column) {
    return fields[column * FIELD_COUNT + SUM];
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

  void encode(ByteWriter writer) {
    writer.writeLong(minTime);
    writer.writeLong(maxTime);
    writer.writeLong(rowCount);
    writer.writeLong(lastChangeTime);
    writer.writeLong(unresolvedTime);
    writer.writeLong(minEventTime);
    for (double field : fields) {
      writer.writeLong(Double.doubleToRawLongBits(field));
    }
  }

  static Totals decode(Series series, ByteReader reader) {
    Totals totals = new Totals(series);
    totals.minTime = reader.readLong();
    totals.maxTime = reader.readLong();
    totals.rowCount = reader.readLong();
    totals.lastChangeTime = reader.readLong();
    totals.unresolvedTime = reader.readLong();
    totals.minEventTime = reader.readLong();
    Arrays.setAll(totals.fields, _ -> Double.longBitsToDouble(reader.readLong()));
    return totals;
  }
}
