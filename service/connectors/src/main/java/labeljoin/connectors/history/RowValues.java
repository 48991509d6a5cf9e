package labeljoin.connectors.history;

import java.util.List;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;

/**
 * The aggregates of some consecutive rows, which it numbers from 0. Thread-safe.
 *
 * <pre>
 * row index = series index | for each output, a small count or a tag and a number
 * row index = empty, for a skipped row
 * </pre>
 */
public final class RowValues {
  /** The first byte of every key, since a row index is below 2^56. */
  static final int PARTITION = 0x80;

  private static final int MISSING_TAG = 253;
  private static final int FLOAT_TAG = 254;
  private static final int DOUBLE_TAG = 255;

  /** Writes the entries of {@link RowValues}. Not thread-safe. */
  static final class Encoder {
    private final ExternalSorter.Writer writer;
    private final ByteWriter key = new ByteWriter(Long.BYTES);
    private final ByteWriter value = new ByteWriter(256);

    Encoder(ExternalSorter.Writer writer) {
      this.writer = writer;
    }

    void addSkippedRow(long rowIndex) {
      value.truncate(0);
      writeEntry(rowIndex);
    }

    void addValues(long rowIndex, Series series, double[] results) {
      value.truncate(0);
      value.writeShort(series.getIndex());
      for (double result : results) {
        if (Double.isNaN(result)) {
          value.writeByte(MISSING_TAG);
        } else if (result >= 0 && result < MISSING_TAG && result == (int) result) {
          value.writeByte((int) result);
        } else if (result == (float) result) {
          value.writeByte(FLOAT_TAG);
          value.writeFloat((float) result);
        } else {
          value.writeByte(DOUBLE_TAG);
          value.writeLong(Double.doubleToRawLongBits(result));
        }
      }
      writeEntry(rowIndex);
    }

    private void writeEntry(long rowIndex) {
      key.truncate(0);
      writer.accept(ExternalSorter.appendLong(key, rowIndex), value);
    }
  }

  private final List<Series> allSeries;
  private final List<Entry> entries;

  /** By row, the index of its first entry, and then the number of entries. */
  private final int[] entryStarts;

  RowValues(List<Series> allSeries, long firstRowIndex, int rowCount, List<Entry> entries) {
    this.allSeries = allSeries;
    this.entries = entries;
    entryStarts = new int[rowCount + 1];
    for (int row = 0, index = 0; row < rowCount; entryStarts[++row] = index) {
      while (index < entries.size() && getRowIndex(entries.get(index)) == firstRowIndex + row) {
        index++;
      }
    }
  }

  static long getRowIndex(Entry entry) {
    return ExternalSorter.readLong(entry.key(), 0);
  }

  /** Returns whether another row with the same id stands for the prediction. */
  public boolean isSkipped(int row) {
    return entryStarts[row] < entryStarts[row + 1]
        && entries.get(entryStarts[row]).value().length == 0;
  }

  /** Replaces the features of {@code record} by the aggregates of a row that is not skipped. */
  public void copyValues(int row, PredictionRecord record) {
    record.clearFeatures();
    for (int index = entryStarts[row]; index < entryStarts[row + 1]; index++) {
      ByteReader reader = new ByteReader(entries.get(index).value());
      Series series = allSeries.get(reader.readUnsignedShort());
      double[] results = new double[series.getOutputs().size()];
      for (int output = 0; output < results.length; output++) {
        int tag = reader.readUnsignedByte();
        results[output] =
            switch (tag) {
              case MISSING_TAG -> Double.NaN;
              case FLOAT_TAG -> reader.readFloat();
              case DOUBLE_TAG -> Double.longBitsToDouble(reader.readLong());
              default -> tag;
            };
      }
      series.setValues(record, results);
    }
  }
}
