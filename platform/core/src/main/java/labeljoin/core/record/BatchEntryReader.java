package labeljoin.core.record;

import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;

/**
 * Reads rows of a {@link BatchFormat} entry, as entries of one record each. Malformed input throws
 * {@link CorruptDataException}. Not thread-safe.
 */
public final class BatchEntryReader {
  /** A column of numbers, or of strings and their lengths. */
  private static final class Column {
    int feature;
    long presentRows;

    /** The size of a value in a record, or of a string's length. */
    int valueBytes;

    boolean integral;
    int width;
    long valueMask;
    long base;
    int offset;

    /** The index in {@code stringOffsets} of the first string, or -1 for numbers. */
    int firstString;

    /** How many columns from this one on have a value of 4 bytes in every row. */
    int runLength;

    long readNumber(byte[] array, int index) {
      return base + (ByteReader.getLong(array, offset + index * width) & valueMask);
    }
  }

  private static final byte[] NO_BYTES = {};
  private static final int MAX_FEATURE_INDEX = 0xFFFE;

  private Column[] columns = {};
  private int[] stringOffsets = {};
  private ByteReader input = new ByteReader(NO_BYTES);
  private byte[] array = NO_BYTES;
  private int rowCount;
  private int hashOffset;
  private long scoredTime;

  /** The offset of the binary request ids, or -1 if they are the first column. */
  private int uuidOffset;

  /** 0 until a row is needed. */
  private int columnCount;

  private int stringCount;
  private int attemptColumn;

  /** The column of the send ids, or -1. */
  private int sendIdColumn;

  private int firstFeatureColumn;

  /** Whether every feature up to the last is present in every row. */
  private boolean dense;

  /** It includes what writing a value may overwrite beyond it. */
  private int maxRecordBytes;

  /** Starts to read {@code body}, and returns its row count. */
  public int openBatch(ByteReader body) {
    input = body;
    array = body.getArray();
    rowCount = body.readUnsignedByte();
    if (rowCount == 0 || rowCount > BatchFormat.MAX_ROW_COUNT) {
      throw new CorruptDataException("a batch entry has " + rowCount + " rows");
    }
    hashOffset = body.skip(rowCount * Long.BYTES);
    columnCount = 0;
    return rowCount;
  }

  public long getIdHash(int row) {
    return ByteReader.getLong(array, hashOffset + row * Long.BYTES);
  }

  /** Appends a {@link LogEntries#PREDICTION} or an {@link LogEntries#ATTEMPT} entry. */
  public void writeEntry(int row, ByteWriter output) {
    writeEntry(row, /* includesScoredTime= */ false, output);
  }

  /** With {@code includesScoredTime}, the entry is always an {@link LogEntries#ATTEMPT}. */
  public void writeEntry(int row, boolean includesScoredTime, ByteWriter output) {
    if (columnCount == 0) {
      readColumns();
    }
    boolean isAttempt =
        includesScoredTime || columns[attemptColumn].readNumber(array, row) != 0 || isResend(row);
    int entryOffset =
        LogEntries.beginEntry(
            output, isAttempt ? LogEntries.ATTEMPT : LogEntries.PREDICTION, getIdHash(row));
    int offset = output.reserve(maxRecordBytes);
    byte[] target = output.getArray();
    if (uuidOffset >= 0) {
      target[offset] = UuidText.TEXT_BYTES;
      UuidText.format(array, uuidOffset + row * UuidText.BINARY_BYTES, target, offset + 1);
      offset += 1 + UuidText.TEXT_BYTES;
    }
    offset = writeValues(0, firstFeatureColumn, row, target, offset);
    offset = writeShape(row, target, offset);
    output.truncate(writeValues(firstFeatureColumn, columnCount, row, target, offset));
    if (isAttempt) {
      output.writeLong(scoredTime);
    }
    LogEntries.finishEntry(output, entryOffset);
  }

  private boolean isResend(int row) {
    if (sendIdColumn < 0) {
      return false;
    }
    Column column = columns[sendIdColumn];
    int value = (int) column.readNumber(array, row);
    return SendIds.getResendNumber(column.integral ? value : (int) Float.intBitsToFloat(value)) > 0;
  }

  private void readColumns() {
    long allRows = BatchFormat.getLowBits(rowCount);
    stringCount = 0;
    maxRecordBytes = 1 + UuidText.TEXT_BYTES + PredictionRecord.SHORT_STRING_BYTES;
    scoredTime = input.readLong();
    uuidOffset = input.readUnsignedByte() == 0 ? -1 : input.skip(rowCount * UuidText.BINARY_BYTES);
    if (uuidOffset < 0) {
      readStrings(readNumbers(1, allRows));
    }
    readNumbers(Long.BYTES, allRows);
    attemptColumn = columnCount;
    readNumbers(Integer.BYTES, allRows);
    readNumbers(Integer.BYTES, allRows);
    readNumbers(Float.BYTES, allRows);
    Column derivedCount = addColumn(1, allRows, 0);
    derivedCount.base = input.readUnsignedByte();
    sendIdColumn =
        derivedCount.base > PredictionRecord.SEND_ID_INDEX
            ? columnCount + PredictionRecord.SEND_ID_INDEX
            : -1;
    for (int index = 0; index < derivedCount.base; index++) {
      readNumbers(Float.BYTES, allRows);
    }
    readStrings(readNumbers(1, allRows));
    readFeatureColumns(allRows);
    for (int position = columnCount - 1, runLength = 0; position >= 0; position--) {
      Column column = columns[position];
      runLength =
          column.valueBytes == Float.BYTES && column.presentRows == allRows ? runLength + 1 : 0;
      column.runLength = runLength;
    }
  }

  private void readFeatureColumns(long allRows) {
    firstFeatureColumn = columnCount;
    dense = true;
    int previousFeature = -1;
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      int feature = input.readUnsignedShort();
      int size = input.readUnsignedByte();
      int valueBytes = size & ~BatchFormat.SPARSE;
      if (feature <= previousFeature || feature > MAX_FEATURE_INDEX || valueBytes > Long.BYTES) {
        throw new CorruptDataException(
            "a batch entry has feature %d of size %d after feature %d"
                .formatted(feature, valueBytes, previousFeature));
      }
      dense &= size == valueBytes && feature == previousFeature + 1;
      Column column = readNumbers(valueBytes, size == valueBytes ? allRows : input.readLong());
      column.feature = feature;
      previousFeature = feature;
      if (valueBytes == PredictionRecord.STRING_PREFIX_BYTES) {
        readStrings(column);
      }
    }
    maxRecordBytes += Short.BYTES + Math.ceilDiv(previousFeature + 1, Byte.SIZE);
  }

  private Column readNumbers(int valueBytes, long presentRows) {
    int flags = input.readUnsignedByte();
    Column column = addColumn(valueBytes, presentRows, flags);
    column.base = (flags & BatchFormat.HAS_BASE) == 0 ? 0 : input.readLong();
    column.offset = input.skip(Long.bitCount(presentRows) * column.width);
    if (column.width > Long.BYTES || input.getRemaining() < BatchFormat.PADDING_BYTES) {
      throw new CorruptDataException(
          "a batch entry ends in a column of width %d".formatted(column.width));
    }
    return column;
  }

  private Column addColumn(int valueBytes, long presentRows, int flags) {
    if (columnCount == columns.length) {
      columns = Arrays.copyOf(columns, 2 * columnCount + 1);
      for (int position = columnCount; position < columns.length; position++) {
        columns[position] = new Column();
      }
    }
    Column column = columns[columnCount++];
    maxRecordBytes += valueBytes;
    column.valueBytes = valueBytes;
    column.presentRows = presentRows;
    column.integral = (flags & BatchFormat.INTEGRAL) != 0;
    column.width = flags & BatchFormat.WIDTH_MASK;
    column.valueMask = BatchFormat.getLowBits(column.width * Byte.SIZE);
    column.offset = hashOffset;
    column.firstString = -1;
    return column;
  }

  private void readStrings(Column lengths) {
    int count = Long.bitCount(lengths.presentRows);
    if (stringCount + count > stringOffsets.length) {
      stringOffsets = Arrays.copyOf(stringOffsets, 2 * (stringCount + count));
    }
    lengths.firstString = stringCount;
    int byteCount = 0;
    long allLengths = 0;
    for (int index = 0; index < count; index++) {
      long length = lengths.readNumber(array, index);
      stringOffsets[stringCount++] = input.getPosition() + byteCount;
      byteCount += (int) length;
      allLengths |= length;
    }
    if (allLengths >>> (Byte.SIZE * lengths.valueBytes) != 0) {
      throw new CorruptDataException("a string of a batch entry is too long for its record");
    }
    input.skip(byteCount);
    maxRecordBytes += (int) Math.min(allLengths, byteCount);
  }

  /** Returns the offset after the values. */
  private int writeValues(int startColumn, int endColumn, int row, byte[] target, int start) {
    byte[] source = array;
    Column[] allColumns = columns;
    long rowBit = 1L << row;
    int offset = start;
    for (int position = startColumn; position < endColumn; ) {
      Column column = allColumns[position];
      if (column.runLength > 0) {
        writeRun(position, position + column.runLength, row, target, offset);
        offset += Float.BYTES * column.runLength;
        position += column.runLength;
        continue;
      }
      position++;
      if ((column.presentRows & rowBit) == 0) {
        continue;
      }
      int index = Long.bitCount(column.presentRows & (rowBit - 1));
      long value = column.readNumber(source, index);
      ByteWriter.setLong(
          target,
          offset,
          column.integral ? BatchFormat.convertToFloatBits(value, column.valueBytes) : value);
      offset += column.valueBytes;
      if (column.firstString >= 0) {
        PredictionRecord.copyString(
            source, stringOffsets[column.firstString + index], target, offset, (int) value);
        offset += (int) value;
      }
    }
    return offset;
  }

  /** Most features are floats that every row has, so they get a loop without the other cases. */
  private void writeRun(int startColumn, int endColumn, int row, byte[] target, int offset) {
    byte[] source = array;
    Column[] allColumns = columns;
    int origin = offset - Float.BYTES * startColumn;
    for (int position = startColumn; position < endColumn; position++) {
      Column column = allColumns[position];
      long value = column.readNumber(source, row);
      ByteWriter.setInt(
          target,
          origin + Float.BYTES * position,
          (int) (column.integral ? BatchFormat.convertToFloatBits(value, Float.BYTES) : value));
    }
  }

  /** Writes the feature count and the presence bitmap, and returns the offset after them. */
  private int writeShape(int row, byte[] target, int offset) {
    int endColumn = columnCount;
    while (endColumn > firstFeatureColumn && !isPresent(endColumn - 1, row)) {
      endColumn--;
    }
    int featureCount = endColumn == firstFeatureColumn ? 0 : columns[endColumn - 1].feature + 1;
    ByteWriter.setInt(target, offset, featureCount);
    int start = offset + Short.BYTES;
    for (int feature = 0; feature < featureCount; feature += Long.SIZE) {
      ByteWriter.setLong(
          target,
          start + (feature >> 3),
          dense ? BatchFormat.getLowBits(Math.min(featureCount - feature, Long.SIZE)) : 0);
    }
    for (int position = firstFeatureColumn; position < endColumn && !dense; position++) {
      int feature = columns[position].feature;
      target[start + (feature >> 3)] |= (byte) (isPresent(position, row) ? 1 << (feature & 7) : 0);
    }
    return start + Math.ceilDiv(featureCount, Byte.SIZE);
  }

  private boolean isPresent(int position, int row) {
    return (columns[position].presentRows >>> row & 1) != 0;
  }
}
