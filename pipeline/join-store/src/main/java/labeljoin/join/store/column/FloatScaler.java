package labeljoin.join.store.column;

import java.util.Arrays;
import labeljoin.core.format.Varints;

/** Encodes floats as a {@link ScaledFloatColumn}, if they have that form. */
final class FloatScaler {
  private static final double MAX_DECIMAL_DIVISOR = 1e5;
  private static final int MAX_BINARY_SCALE = 40;
  private static final int ALWAYS_ACCEPTED_WIDTH = 24;

  /** Adding it rounds a number below 2^51 to an integer, which is then the low bits of the sum. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  private static final long MAX_NUMERATOR = (1L << 51) - 1;

  /** The rows that are checked at once, in the first-level cache. */
  private static final int STEP_ROW_COUNT = 1024;

  /** A wrong divisor mostly fails within these. */
  private static final int FIRST_STEP_ROW_COUNT = 16;

  /** The caller fills in the column. */
  final double[] values;

  private final ColumnWriter writer;
  private final double[] decoded;

  FloatScaler(ColumnWriter writer, int capacity) {
    this.writer = writer;
    values = new double[capacity];
    decoded = new double[capacity];
  }

  /** Adds the column and returns true, unless the raw bits would be as short. */
  boolean tryEncode(boolean single, long[] numerators) {
    double divisor = findDivisor(single);
    if (divisor == 0) {
      return false;
    }
    ValueRange range = computeNumerators(divisor, numerators);
    if (range.min() < -MAX_NUMERATOR
        || range.max() > MAX_NUMERATOR
        || (range.getWidth() > ALWAYS_ACCEPTED_WIDTH && range.getWidth() >= findRawWidth(single))) {
      return false;
    }
    Encoding.SCALED_FLOAT.write(writer);
    writer.writeParameter(single ? 1 : 0);
    Varints.writeUnsigned(writer.header, (long) divisor);
    writer.addLongs(numerators, range);
    return true;
  }

  /** Returns 0 if there is none. */
  private double findDivisor(boolean single) {
    for (double divisor = 1; divisor <= MAX_DECIMAL_DIVISOR; divisor *= 10) {
      if (isLossless(single, divisor)) {
        return divisor;
      }
    }
    int rowCount = writer.getRowCount();
    int scale = findBinaryScale(Math.min(rowCount, FIRST_STEP_ROW_COUNT));
    if (scale <= MAX_BINARY_SCALE && isLossless(single, Math.scalb(1.0, scale))) {
      return Math.scalb(1.0, scale);
    }
    scale = findBinaryScale(rowCount);
    return scale <= MAX_BINARY_SCALE && isLossless(single, Math.scalb(1.0, scale))
        ? Math.scalb(1.0, scale)
        : 0;
  }

  /** Returns whether each value decodes from its numerator, if none exceeds the maximum. */
  private boolean isLossless(boolean single, double divisor) {
    int rowCount = writer.getRowCount();
    for (int start = 0; start < rowCount; ) {
      int end = Math.min(rowCount, start + (start == 0 ? FIRST_STEP_ROW_COUNT : STEP_ROW_COUNT));
      decodeRows(single, divisor, start, end);
      // It compares bits, so -0.0 fails. A NaN passes, and then exceeds the maximum.
      if (!Arrays.equals(values, start, end, decoded, start, end)) {
        return false;
      }
      start = end;
    }
    return true;
  }

  /** The compiler vectorizes these loops, which it does not if they take the bits of a float. */
  private void decodeRows(boolean single, double divisor, int start, int end) {
    double[] source = values;
    double[] target = decoded;
    if (Long.bitCount((long) divisor) == 1) {
      double inverse = 1 / divisor;
      for (int row = start; row < end; row++) {
        target[row] = (source[row] * divisor + ROUNDING_OFFSET - ROUNDING_OFFSET) * inverse;
      }
    } else if (single) {
      for (int row = start; row < end; row++) {
        target[row] =
            (float) ((source[row] * divisor + ROUNDING_OFFSET - ROUNDING_OFFSET) / divisor);
      }
    } else {
      for (int row = start; row < end; row++) {
        target[row] = (source[row] * divisor + ROUNDING_OFFSET - ROUNDING_OFFSET) / divisor;
      }
    }
  }

  private ValueRange computeNumerators(double divisor, long[] numerators) {
    double[] source = values;
    long offsetBits = Double.doubleToRawLongBits(ROUNDING_OFFSET);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0, rowCount = writer.getRowCount(); row < rowCount; row++) {
      long numerator =
          Double.doubleToRawLongBits(source[row] * divisor + ROUNDING_OFFSET) - offsetBits;
      numerators[row] = numerator;
      if (numerator < min) {
        min = numerator;
      }
      if (numerator > max) {
        max = numerator;
      }
    }
    return new ValueRange(min, max);
  }

  /** Returns the most binary digits that one of the first values has after the point. */
  private int findBinaryScale(int rowCount) {
    int scale = 0;
    for (int row = 0; row < rowCount && scale <= MAX_BINARY_SCALE; row++) {
      double value = values[row];
      int fractionBits =
          52 - Long.numberOfTrailingZeros(Double.doubleToRawLongBits(value) | 1L << 52);
      scale = Math.max(scale, value == 0 ? 0 : fractionBits - Math.getExponent(value));
    }
    return scale;
  }

  private int findRawWidth(boolean single) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < writer.getRowCount(); row++) {
      long bits = ScaledFloatColumn.convertToBits(single, values[row]);
      min = Math.min(min, bits);
      max = Math.max(max, bits);
    }
    return new ValueRange(min, max).getWidth();
  }
}
