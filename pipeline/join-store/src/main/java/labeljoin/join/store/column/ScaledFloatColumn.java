package labeljoin.join.store.column;

import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import org.jspecify.annotations.Nullable;

/**
 * Floats that are all an integer divided by one power of ten or two: counts, flags, amounts and
 * quantized values. The encoder checks that every value decodes to the same bits.
 */
record ScaledFloatColumn(boolean single, double divisor, LongColumn numerators)
    implements BytesColumn {
  private static final double MAX_DECIMAL_DIVISOR = 1e5;
  private static final int MAX_BINARY_SCALE = 40;
  private static final int ALWAYS_ACCEPTED_WIDTH = 24;

  /** Adds the column and returns true, unless the raw {@code bits} would be as short. */
  static boolean tryEncode(ColumnWriter writer, boolean single, long[] bits, long[] numerators) {
    int rowCount = writer.getRowCount();
    double divisor = 1;
    while (divisor <= MAX_DECIMAL_DIVISOR
        && !scaleValues(single, bits, rowCount, divisor, numerators)) {
      divisor *= 10;
    }
    if (divisor > MAX_DECIMAL_DIVISOR) {
      int scale = findBinaryScale(single, bits, rowCount);
      divisor = Math.scalb(1.0, scale);
      if (scale > MAX_BINARY_SCALE || !scaleValues(single, bits, rowCount, divisor, numerators)) {
        return false;
      }
    }
    ValueRange range = writer.findRange(numerators);
    if (range.getWidth() > ALWAYS_ACCEPTED_WIDTH
        && range.getWidth() >= writer.findRange(bits).getWidth()) {
      return false;
    }
    Encoding.SCALED_FLOAT.write(writer);
    writer.writeParameter(single ? 1 : 0);
    Varints.writeUnsigned(writer.header, (long) divisor);
    writer.addLongs(numerators, range);
    return true;
  }

  static ScaledFloatColumn readDescriptor(ColumnReader reader) {
    return new ScaledFloatColumn(
        reader.readParameter() == 1,
        (double) Varints.readUnsigned(reader.getHeader()),
        reader.readLongColumn());
  }

  @Override
  public void writeValue(ColumnReader reader, ByteWriter output) {
    long bits = divideToBits(single, reader.getLong(numerators), divisor);
    if (single) {
      output.writeInt((int) bits);
    } else {
      output.writeLong(bits);
    }
  }

  @Override
  public void writeValues(
      ColumnReader reader, MiniblockRows rows, ByteWriter output, @Nullable ByteWriter lengths) {
    if (!single) {
      BytesColumn.super.writeValues(reader, rows, output, lengths);
      return;
    }
    long[] numbers = reader.getLongs(numerators, rows);
    int count = rows.count;
    int offset = output.reserve(Float.BYTES * count);
    byte[] array = output.getArray();
    for (int index = 0; index < count; index++) {
      ByteWriter.setInt(
          array, offset + Float.BYTES * index, (int) divideToBits(true, numbers[index], divisor));
    }
  }

  @Override
  public int getMaxLength() {
    return single ? Float.BYTES : Double.BYTES;
  }

  private static boolean scaleValues(
      boolean single, long[] bits, int rowCount, double divisor, long[] numerators) {
    for (int row = 0; row < rowCount; row++) {
      long numerator = (long) Math.rint(toDouble(single, bits[row]) * divisor);
      if (divideToBits(single, numerator, divisor) != bits[row]) {
        return false;
      }
      numerators[row] = numerator;
    }
    return true;
  }

  /** Returns the most binary digits that a value has after the point. */
  private static int findBinaryScale(boolean single, long[] bits, int rowCount) {
    int scale = 0;
    for (int row = 0; row < rowCount && scale <= MAX_BINARY_SCALE; row++) {
      double value = toDouble(single, bits[row]);
      int fractionBits =
          52 - Long.numberOfTrailingZeros(Double.doubleToRawLongBits(value) | 1L << 52);
      scale = Math.max(scale, value == 0 ? 0 : fractionBits - Math.getExponent(value));
    }
    return scale;
  }

  private static double toDouble(boolean single, long bits) {
    return single ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits);
  }

  private static long divideToBits(boolean single, long numerator, double divisor) {
    double value = divisor == 1 ? (double) numerator : numerator / divisor;
    return single ? Float.floatToRawIntBits((float) value) : Double.doubleToRawLongBits(value);
  }
}
