package labeljoin.core.join;

import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.ExampleColumns.Field;
import labeljoin.core.join.ExampleColumns.Layout;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;

/**
 * Builds {@link ExampleColumns}, with buffers that it reuses. Each example needs {@link
 * #addOutcome} and a record. Records come in the same order, possibly later: one through {@link
 * #addRecord}, or several by appending to their columns and calling {@link #finishRecords}. Not
 * thread-safe.
 */
public final class ExampleColumnsWriter {
  /** The values of the rows that are present in one column. */
  public static final class ColumnBuffer {
    public final ByteWriter values = new ByteWriter(0);

    /** The length of each value, as a u16. Only a column of strings uses it. */
    public final ByteWriter lengths = new ByteWriter(0);

    private final BitSet absentRows = new BitSet(0);
    private final int width;

    private ColumnBuffer(int width) {
      this.width = width;
    }

    public boolean holdsStrings() {
      return width == 0;
    }

    /** Records that the rows in {@code [fromRow, toRow)} have no value. */
    public void markAbsent(int fromRow, int toRow) {
      absentRows.set(fromRow, toRow);
    }

    private void addString(byte[] array, int offset, int length) {
      values.writeBytes(array, offset, length);
      lengths.writeShort(length);
    }

    private void addBits(long bits) {
      values.writeLong(bits);
      values.truncate(values.getSize() - Long.BYTES + width);
    }

    private int getPresentCount() {
      return width == 0 ? lengths.getSize() / Short.BYTES : values.getSize() / width;
    }

    private int getEncodedBytes(int rowCount) {
      int presentCount = getPresentCount();
      int bitmapBytes = presentCount == rowCount ? 0 : Math.ceilDiv(rowCount, Byte.SIZE);
      return presentCount == 0
          ? Integer.BYTES
          : 2 * Integer.BYTES + bitmapBytes + lengths.getSize() + values.getSize();
    }

    private void moveTo(ByteWriter output, int rowCount) {
      int presentCount = getPresentCount();
      if (presentCount + absentRows.cardinality() != rowCount) {
        throw new IllegalStateException(
            "a column has %d present and %d absent rows; expected %d in all"
                .formatted(presentCount, absentRows.cardinality(), rowCount));
      }
      output.writeInt(presentCount);
      if (presentCount > 0) {
        output.writeInt(values.getSize());
        if (presentCount < rowCount) {
          absentRows.flip(0, rowCount);
          output.writeBytes(
              Arrays.copyOf(absentRows.toByteArray(), Math.ceilDiv(rowCount, Byte.SIZE)));
        }
        output.writeBytes(lengths.getArray(), 0, lengths.getSize());
        output.writeBytes(values.getArray(), 0, values.getSize());
      }
      absentRows.clear();
      lengths.truncate(0);
      values.truncate(0);
    }
  }

  private final Layout layout;
  private final ColumnBuffer[] columns;
  private final PredictionRecord record;
  private int recordCount;

  public ExampleColumnsWriter(Layout layout) {
    this.layout = layout;
    columns =
        Arrays.stream(layout.getWidths()).mapToObj(ColumnBuffer::new).toArray(ColumnBuffer[]::new);
    record = new PredictionRecord(layout.featureTypes().toArray(FeatureType[]::new));
  }

  public Layout getLayout() {
    return layout;
  }

  /** Returns the number of finished records, which is the row index of the next one. */
  public int getRecordCount() {
    return recordCount;
  }

  public ColumnBuffer getField(Field field) {
    return columns[field.ordinal()];
  }

  public ColumnBuffer getDerivedFeature(int index) {
    return columns[ExampleColumns.FIELD_COUNT + index];
  }

  public ColumnBuffer getFeature(int index) {
    return columns[ExampleColumns.FIELD_COUNT + layout.getDerivedCount() + index];
  }

  /** Adds every component of {@code example} but its record. */
  public void addOutcome(Example example) {
    getField(Field.EVENT_TIME).values.writeLong(example.eventTime());
    getField(Field.WINDOW_INDEX).values.writeByte(example.windowIndex());
    getField(Field.LABEL).values.writeByte(example.outcome().label());
    getField(Field.WEIGHT).values.writeByte(example.outcome().weight());
    getField(Field.SOURCE_INDEX).values.writeByte(example.outcome().sourceIndex());
    getField(Field.REVISION).values.writeInt(example.revision());
    getField(Field.CUT).values.writeLong(example.cut());
  }

  /** Adds an encoded record. Throws {@code UNAVAILABLE} if the layout lacks one of its features. */
  public void addRecord(byte[] encoded) {
    try {
      record.decode(encoded);
    } catch (CorruptDataException e) {
      throw ServiceException.unavailable(
          "the scorer's schema is older than a stored record: " + e.getMessage());
    }
    getField(Field.REQUEST_ID).addString(record.requestId, 0, record.requestIdLength);
    getField(Field.MERCHANT_ID).addString(record.merchantId, 0, record.merchantIdLength);
    getField(Field.ATTEMPT).values.writeInt(record.attempt);
    getField(Field.MODEL_VERSION).values.writeInt(record.modelVersion);
    getField(Field.SCORE).values.writeFloat(record.score);
    if (Decisions.isPresent(record.decision)) {
      getField(Field.DECISION).values.writeFloat(record.decision);
    } else {
      getField(Field.DECISION).markAbsent(recordCount, recordCount + 1);
    }
    for (int index = 0; index < layout.getDerivedCount(); index++) {
      getDerivedFeature(index).values.writeFloat(record.derivedFeatures[index]);
    }
    for (int index = 0, count = layout.getFeatureCount(); index < count; index++) {
      ColumnBuffer column = getFeature(index);
      if (!record.isPresent(index)) {
        column.markAbsent(recordCount, recordCount + 1);
      } else if (column.holdsStrings()) {
        column.addString(
            record.getStringArray(), record.getStringOffset(index), record.getStringLength(index));
      } else {
        column.addBits(record.getBits(index));
      }
    }
    recordCount++;
  }

  /** Counts {@code count} records whose values the caller has appended to every column. */
  public void finishRecords(int count) {
    recordCount += count;
  }

  /** Returns about what {@link ExampleColumns#estimateDenseBytes} would. */
  public long estimateDenseBytes() {
    long byteCount = 0;
    for (ColumnBuffer column : columns) {
      byteCount += column.values.getSize() + column.lengths.getSize();
      if (!column.absentRows.isEmpty()) {
        byteCount += (long) Long.BYTES * (recordCount - column.getPresentCount());
      }
    }
    return byteCount;
  }

  /** Returns the examples that were added since the last call. */
  public ExampleColumns takeColumns() {
    int byteCount = 2 * Integer.BYTES;
    for (ColumnBuffer column : columns) {
      byteCount += column.getEncodedBytes(recordCount);
    }
    ByteWriter output = new ByteWriter(byteCount);
    output.writeInt(recordCount);
    output.writeInt(columns.length);
    for (ColumnBuffer column : columns) {
      column.moveTo(output, recordCount);
    }
    recordCount = 0;
    return new ExampleColumns(output.getArray(), layout);
  }
}
