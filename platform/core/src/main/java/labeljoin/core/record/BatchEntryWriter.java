package labeljoin.core.record;

import java.util.Arrays;
import labeljoin.core.format.ByteWriter;

/** Encodes scored records as log entries of {@link BatchFormat}. Not thread-safe. */
public final class BatchEntryWriter {
  public static final int MAX_ROW_COUNT = BatchFormat.MAX_ROW_COUNT;

  /** Bounds an entry, and what it expands to, unless its last record is large. */
  private static final int TARGET_RECORD_BYTES = 48 << 10;

  private final IdHasher hasher;
  private final PredictionRecord[] rows = new PredictionRecord[MAX_ROW_COUNT];
  private final long[] values = new long[MAX_ROW_COUNT];
  private final long[] integers = new long[MAX_ROW_COUNT];
  private final ByteWriter output;
  private int rowCount;

  /** The bits of the features, by feature and then by row. */
  private long[] columns = {};

  private long[] presentRowsByFeature = {};

  public BatchEntryWriter(IdHasher hasher, ByteWriter output) {
    this.hasher = hasher;
    this.output = output;
  }

  /**
   * Writes one entry with the first records from {@code start} before {@code end}, which share a
   * schema, and returns the index after its last. Its rows have one derived count.
   *
   * @param scoredTime the cluster time, which the join uses for an attempt or a resend
   */
  public int writeEntry(PredictionRecord[] records, int start, int end, long scoredTime) {
    rowCount = 0;
    int derivedCount = records[start].getDerivedCount();
    for (int byteCount = 0;
        start + rowCount < end
            && rowCount < MAX_ROW_COUNT
            && byteCount < TARGET_RECORD_BYTES
            && records[start + rowCount].getDerivedCount() == derivedCount;
        rowCount++) {
      rows[rowCount] = records[start + rowCount];
      byteCount += rows[rowCount].getMaxFeatureBytes();
    }
    int entryOffset = LogEntries.beginEntry(output, LogEntries.BATCH, 0);
    output.writeByte(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output.writeLong(hasher.hash(rows[row].requestId, 0, rows[row].requestIdLength));
    }
    output.writeLong(scoredTime);
    writeRequestIds();
    writeFixedFields();
    writeMerchantIds();
    writeFeatures();
    output.writeLong(0);
    LogEntries.finishEntry(output, entryOffset);
    Arrays.fill(rows, null);
    return start + rowCount;
  }

  private void writeRequestIds() {
    int start = output.getSize();
    output.writeByte(1);
    int offset = output.reserve(rowCount * UuidText.BINARY_BYTES);
    boolean uuids = true;
    for (int row = 0; row < rowCount && uuids; row++, offset += UuidText.BINARY_BYTES) {
      uuids =
          rows[row].requestIdLength == UuidText.TEXT_BYTES
              && UuidText.tryParse(rows[row].requestId, output.getArray(), offset);
    }
    if (uuids) {
      return;
    }
    output.truncate(start);
    output.writeByte(0);
    for (int row = 0; row < rowCount; row++) {
      values[row] = rows[row].requestIdLength;
    }
    writeNumbers(values, 0, rowCount, 1, 0);
    for (int row = 0; row < rowCount; row++) {
      output.writeBytes(rows[row].requestId, 0, rows[row].requestIdLength);
    }
  }

  private void writeFixedFields() {
    for (int row = 0; row < rowCount; row++) {
      values[row] = rows[row].eventTime;
    }
    writeNumbers(values, 0, rowCount, Long.BYTES, 0);
    for (int row = 0; row < rowCount; row++) {
      values[row] = rows[row].attempt;
    }
    writeNumbers(values, 0, rowCount, Integer.BYTES, 0);
    for (int row = 0; row < rowCount; row++) {
      values[row] = rows[row].modelVersion;
    }
    writeNumbers(values, 0, rowCount, Integer.BYTES, 0);
    for (int row = 0; row < rowCount; row++) {
      values[row] = Float.floatToRawIntBits(rows[row].score);
    }
    writeNumbers(values, 0, rowCount, Float.BYTES, 0);
    output.writeByte(rows[0].getDerivedCount());
    for (int index = 0; index < rows[0].getDerivedCount(); index++) {
      for (int row = 0; row < rowCount; row++) {
        values[row] = Float.floatToRawIntBits(rows[row].getDerivedValue(index));
      }
      writeFloats(values, 0, rowCount, Float.BYTES);
    }
  }

  private void writeMerchantIds() {
    for (int row = 0; row < rowCount; row++) {
      values[row] = rows[row].merchantIdLength;
    }
    writeNumbers(values, 0, rowCount, 1, 0);
    for (int row = 0; row < rowCount; row++) {
      writeString(rows[row].merchantId, 0, rows[row].merchantIdLength);
    }
  }

  private void writeFeatures() {
    int featureCount = rows[0].getFeatureCount();
    if (columns.length < featureCount * rowCount) {
      columns = new long[featureCount * rowCount];
    }
    if (presentRowsByFeature.length < featureCount) {
      presentRowsByFeature = new long[featureCount];
    }
    Arrays.fill(presentRowsByFeature, 0);
    for (int row = 0; row < rowCount; row++) {
      rows[row].copyToColumns(row, rowCount, columns, presentRowsByFeature);
    }
    int countOffset = output.reserve(Short.BYTES);
    int columnCount = 0;
    for (int feature = 0; feature < featureCount; feature++) {
      if (presentRowsByFeature[feature] != 0) {
        writeFeature(feature, presentRowsByFeature[feature]);
        columnCount++;
      }
    }
    output.setShort(countOffset, columnCount);
  }

  private void writeFeature(int feature, long presentRows) {
    int start = feature * rowCount;
    int count = Long.bitCount(presentRows);
    FeatureType type = rows[0].getType(feature);
    int valueBytes = PredictionRecord.getWidth(type);
    output.writeShort(feature);
    output.writeByte(valueBytes | (count < rowCount ? BatchFormat.SPARSE : 0));
    if (count < rowCount) {
      output.writeLong(presentRows);
      int target = start;
      for (long remaining = presentRows; remaining != 0; remaining &= remaining - 1) {
        columns[target++] = columns[start + Long.numberOfTrailingZeros(remaining)];
      }
    }
    switch (type) {
      case FLOAT32, FLOAT64 -> writeFloats(columns, start, count, valueBytes);
      case INT64, BOOL -> writeNumbers(columns, start, count, valueBytes, 0);
      case STRING -> writeStrings(feature, presentRows, count);
    }
  }

  private void writeStrings(int feature, long presentRows, int count) {
    for (int index = 0; index < count; index++) {
      values[index] = (int) columns[feature * rowCount + index];
    }
    writeNumbers(values, 0, count, Short.BYTES, 0);
    for (long remaining = presentRows; remaining != 0; remaining &= remaining - 1) {
      PredictionRecord record = rows[Long.numberOfTrailingZeros(remaining)];
      writeString(
          record.getStringArray(),
          record.getStringOffset(feature),
          record.getStringLength(feature));
    }
  }

  private void writeString(byte[] source, int offset, int length) {
    int targetOffset = output.reserve(length + PredictionRecord.SHORT_STRING_BYTES);
    PredictionRecord.copyString(source, offset, output.getArray(), targetOffset, length);
    output.truncate(targetOffset + length);
  }

  /** Counts and flags are often sent as floats, and then need a byte or two. */
  private void writeFloats(long[] floats, int start, int count, int valueBytes) {
    for (int index = 0; index < count; index++) {
      long bits = floats[start + index];
      integers[index] =
          valueBytes == Float.BYTES
              ? (int) Float.intBitsToFloat((int) bits)
              : (long) Double.longBitsToDouble(bits);
      if (BatchFormat.convertToFloatBits(integers[index], valueBytes) != bits) {
        writeNumbers(floats, start, count, valueBytes, 0);
        return;
      }
    }
    writeNumbers(integers, 0, count, Long.BYTES, BatchFormat.INTEGRAL);
  }

  /** Only the lowest {@code valueBytes} of each number count. */
  private void writeNumbers(long[] numbers, int start, int count, int valueBytes, int flags) {
    long min = numbers[start];
    long max = min;
    for (int index = 1; index < count; index++) {
      min = Math.min(min, numbers[start + index]);
      max = Math.max(max, numbers[start + index]);
    }
    int plainWidth = Math.min(valueBytes, countBytes(min | max));
    int offsetWidth = countBytes(max - min);
    boolean hasBase = (plainWidth - offsetWidth) * count > Long.BYTES;
    int width = hasBase ? offsetWidth : plainWidth;
    long base = hasBase ? min : 0;
    int offset = output.reserve(1 + count * width + 2 * Long.BYTES);
    byte[] array = output.getArray();
    array[offset++] = (byte) (flags | width | (hasBase ? BatchFormat.HAS_BASE : 0));
    if (hasBase) {
      ByteWriter.setLong(array, offset, base);
      offset += Long.BYTES;
    }
    for (int index = 0; index < count && width > 0; index++, offset += width) {
      // The next number overwrites the high bytes.
      ByteWriter.setLong(array, offset, numbers[start + index] - base);
    }
    output.truncate(offset);
  }

  private static int countBytes(long unsigned) {
    return Long.BYTES - Long.numberOfLeadingZeros(unsigned) / Byte.SIZE;
  }
}
