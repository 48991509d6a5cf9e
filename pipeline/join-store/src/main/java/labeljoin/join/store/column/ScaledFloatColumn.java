package labeljoin.join.store.column;

import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import org.jspecify.annotations.Nullable;

/**
 * Floats that are all an integer divided by one power of ten or two: counts, flags, amounts and
 * quantized values. {@link FloatScaler} checks that every value decodes to the same bits.
 */
record ScaledFloatColumn(boolean single, double divisor, LongColumn numerators)
    implements BytesColumn {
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

  private static long divideToBits(boolean single, long numerator, double divisor) {
    return convertToBits(single, divisor == 1 ? (double) numerator : numerator / divisor);
  }

  static long convertToBits(boolean single, double value) {
    return single ? Float.floatToRawIntBits((float) value) : Double.doubleToRawLongBits(value);
  }
}
