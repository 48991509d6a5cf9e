package labeljoin.connectors.payment;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.connectors.table.NamedRow;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/** The features of some rows, without an object for each value. Every value starts as missing. */
public final class FeatureValues {
  private static final int EXPECTED_STRING_BYTES = 8;

  private final FeatureType[] types;

  /** By feature and then by row: a number's raw bits, or a string's offset and length. */
  private final long[] bits;

  private final boolean[] isPresent;

  /** By row. */
  private final int[] presentCounts;

  private byte[] text;
  private int textLength;

  FeatureValues(FeatureType[] types, int rowCount) {
    this.types = types;
    bits = new long[rowCount * types.length];
    isPresent = new boolean[bits.length];
    presentCounts = new int[rowCount];
    int stringCount = (int) Arrays.stream(types).filter(FeatureType.STRING::equals).count();
    text = new byte[rowCount * stringCount * EXPECTED_STRING_BYTES];
  }

  /** Returns the boxed value, or null if it is missing. */
  public @Nullable Object getValue(int row, int feature) {
    int cell = getCell(row, feature);
    if (!isPresent[cell]) {
      return null;
    }
    return switch (types[feature]) {
      case FLOAT32 -> Float.valueOf(Float.intBitsToFloat((int) bits[cell]));
      case FLOAT64 -> Double.valueOf(Double.longBitsToDouble(bits[cell]));
      case INT64 -> Long.valueOf(bits[cell]);
      case BOOL -> Boolean.valueOf(bits[cell] != 0);
      case STRING -> new String(text, getOffset(cell), getLength(cell), StandardCharsets.UTF_8);
    };
  }

  /** Sets a missing feature of {@code record}, of the same type, unless the value is missing. */
  public void copyValue(int row, int feature, PredictionRecord record, int recordIndex) {
    int cell = getCell(row, feature);
    if (isPresent[cell] && types[feature] == FeatureType.STRING) {
      record.setString(recordIndex, text, getOffset(cell), getLength(cell));
    } else if (isPresent[cell]) {
      record.setBits(recordIndex, bits[cell]);
    }
  }

  /** Adds the values of {@code rows} to the column of their feature. */
  void writeColumn(int feature, int[] rows, FeatureColumnWriter column) {
    boolean isString = types[feature] == FeatureType.STRING;
    for (int row : rows) {
      int cell = getCell(row, feature);
      if (!isPresent[cell]) {
        column.addMissing();
      } else if (isString) {
        column.addString(text, getOffset(cell), getLength(cell));
      } else {
        column.addBits(bits[cell]);
      }
    }
  }

  boolean isPresent(int row, int feature) {
    return isPresent[getCell(row, feature)];
  }

  /** Returns whether no value of {@code row} is missing. */
  boolean isComplete(int row) {
    return presentCounts[row] == types.length;
  }

  /** Sets a missing value. */
  void setBits(int row, int feature, long value) {
    presentCounts[row]++;
    bits[getCell(row, feature)] = value;
    isPresent[getCell(row, feature)] = true;
  }

  /** The inverse of {@link #getValue}. */
  void setValue(int row, int feature, @Nullable Object value) {
    switch (value) {
      case null -> {}
      case Float number -> setBits(row, feature, Float.floatToRawIntBits(number));
      case Double number -> setBits(row, feature, Double.doubleToRawLongBits(number));
      case Long number -> setBits(row, feature, number);
      case Boolean flag -> setBits(row, feature, flag ? 1 : 0);
      case Object string -> {
        byte[] utf8 = string.toString().getBytes(StandardCharsets.UTF_8);
        reserveText(utf8.length);
        System.arraycopy(utf8, 0, text, textLength, utf8.length);
        finishString(row, feature, utf8.length);
      }
    }
  }

  /** Sets nothing unless the cell is plain text. */
  void copyPlainText(int row, int feature, NamedRow source, int columnIndex) {
    reserveText(Schema.MAX_STRING_BYTES);
    int length = source.copyPlainText(columnIndex, text, textLength, Schema.MAX_STRING_BYTES);
    if (length > 0) {
      finishString(row, feature, length);
    }
  }

  private void reserveText(int length) {
    if (length > text.length - textLength) {
      text = Arrays.copyOf(text, 2 * textLength + length);
    }
  }

  private void finishString(int row, int feature, int length) {
    setBits(row, feature, (long) textLength << Integer.SIZE | length);
    textLength += length;
  }

  private int getCell(int row, int feature) {
    return feature * presentCounts.length + row;
  }

  private int getOffset(int cell) {
    return (int) (bits[cell] >>> Integer.SIZE);
  }

  private int getLength(int cell) {
    return (int) bits[cell];
  }
}
