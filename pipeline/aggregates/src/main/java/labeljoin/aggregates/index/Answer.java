package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** What one copy knows of a request's key. */
public sealed interface Answer {
  /** The sorted rows of a small key's longest window. Another copy may have further ones. */
  record RowList(Rows rows) implements Answer {}

  /** The values of a large key or of a series of frauds, by this copy alone. */
  record Values(double[] values) implements Answer {}

  /**
   * Returns the request's values from the answers of two copies.
   *
   * @param newer from the copy that has applied no fewer cuts
   */
  static double[] mergeAnswers(Query query, Answer newer, Answer older) {
    if (newer instanceof RowList(Rows first) && older instanceof RowList(Rows second)) {
      return computeValues(query, mergeRows(query, first, second));
    }
    return newer instanceof Values(double[] values) ? values : ((Values) older).values;
  }

  /** Returns the latest version of each row that counts, with one row for each prediction. */
  private static Rows mergeRows(Query query, Rows first, Rows second) {
    Rows merged = query.series().createRows();
    Long2IntOpenHashMap lastRowsById = new Long2IntOpenHashMap(first.getCount());
    lastRowsById.defaultReturnValue(-1);
    for (int left = 0, right = 0; left < first.getCount() || right < second.getCount(); ) {
      int order =
          left == first.getCount() || right == second.getCount()
              ? (left == first.getCount() ? 1 : -1)
              : Rows.comparePositions(
                  first.getTime(left),
                  first.getId(left),
                  second.getTime(right),
                  second.getId(right));
      boolean takesSecond = order > 0 || (order == 0 && second.supersedes(right, first, left));
      Rows rows = takesSecond ? second : first;
      int row = takesSecond ? right : left;
      left += order <= 0 ? 1 : 0;
      right += order >= 0 ? 1 : 0;
      if (!query.countsRow(rows, row)) {
        continue;
      }
      // Until its cut is applied, an attempt with another event time has a row of its own.
      int earlier = lastRowsById.get(rows.getId(row));
      if (earlier < 0 || rows.getTime(row) - merged.getTime(earlier) > query.dedupeWindowMillis()) {
        lastRowsById.put(rows.getId(row), merged.getCount());
        merged.insertRow(merged.getCount(), rows, row);
      } else if (merged.getCut(earlier) == 0 && rows.getCut(row) > 0) {
        merged.setRow(earlier, rows, row);
      }
    }
    return merged;
  }

  private static double[] computeValues(Query query, Rows rows) {
    return query.computeValues(
        new Query.Window() {
          @Override
          public Totals computeTotals(long windowMillis) {
            Totals totals = new Totals(query.series());
            for (int row = 0; row < rows.getCount(); row++) {
              if (rows.getTime(row) > query.getTime() - windowMillis) {
                totals.addRow(query.series(), rows, row);
              }
            }
            return totals;
          }

          @Override
          public long countDistinct(Series.Output output) {
            DistinctCounter counter = new DistinctCounter();
            for (int row = 0; row < rows.getCount(); row++) {
              if (rows.getTime(row) > query.getTime() - output.windowMillis()) {
                counter.addHash(rows.getValue(row, output.column()));
              }
            }
            return counter.countOthers(Series.MISSING);
          }
        });
  }

  default void encode(ByteWriter writer) {
    switch (this) {
      case RowList(Rows rows) -> {
        writer.writeShort(0);
        rows.encode(writer);
      }
      case Values(double[] values) -> {
        writer.writeShort(values.length);
        for (double value : values) {
          writer.writeLong(Double.doubleToRawLongBits(value));
        }
      }
    }
  }

  static Answer decode(ByteReader reader) {
    double[] values = new double[reader.readUnsignedShort()];
    Arrays.setAll(values, _ -> Double.longBitsToDouble(reader.readLong()));
    return values.length == 0 ? new RowList(Rows.decode(reader)) : new Values(values);
  }
}
