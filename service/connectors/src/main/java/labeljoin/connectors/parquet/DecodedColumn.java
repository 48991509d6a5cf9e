package labeljoin.connectors.parquet;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.PlainNumbers;
import labeljoin.connectors.table.TableException;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/**
 * One column's values for a range of rows, in arrays. The methods for plain values are those of
 * {@link NamedRow}. Once it is filled, any thread may read it.
 */
final class DecodedColumn {
  /** What the stored values are, if they can be plain. */
  private enum Kind {
    FLOAT,
    DOUBLE,
    /** A signed integer, or a decimal that is stored as one. */
    SCALED_INTEGER,
    TEXT,
    OTHER
  }

  final PrimitiveType type;

  private final Kind kind;
  private final int scale;

  final boolean[] isPresent;

  /** By row: an integer, the bits of a float or a double, or 0 or 1. Empty for a binary column. */
  final long[] numbers;

  final byte[][] binaries;

  private int decodedCount;
  private @Nullable TableException failure;

  DecodedColumn(PrimitiveType type, int rowCount) {
    this.type = type;
    LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
    kind = findKind(type);
    scale = annotation instanceof DecimalLogicalTypeAnnotation decimal ? decimal.getScale() : 0;
    boolean isBinary = type.getPrimitiveTypeName().javaType == Binary.class;
    isPresent = new boolean[rowCount];
    numbers = new long[isBinary ? 0 : rowCount];
    binaries = new byte[isBinary ? rowCount : 0][];
  }

  private static Kind findKind(PrimitiveType type) {
    LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
    return switch (type.getPrimitiveTypeName()) {
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case INT32, INT64 ->
          annotation == null
                  || annotation instanceof DecimalLogicalTypeAnnotation
                  || (annotation instanceof IntLogicalTypeAnnotation integer
                      && (integer.isSigned() || integer.getBitWidth() < Integer.SIZE))
              ? Kind.SCALED_INTEGER
              : Kind.OTHER;
      case BINARY ->
          annotation == null || annotation instanceof StringLogicalTypeAnnotation
              ? Kind.TEXT
              : Kind.OTHER;
      case BOOLEAN, FIXED_LEN_BYTE_ARRAY, INT96 -> Kind.OTHER;
    };
  }

  /** Puts the values that {@code ids} name into consecutive rows. Rows share their arrays. */
  void copyValues(int start, DecodedColumn dictionary, int[] ids, int count) {
    if (binaries.length > 0) {
      for (int index = 0; index < count; index++) {
        binaries[start + index] = dictionary.binaries[ids[index]];
      }
    } else {
      for (int index = 0; index < count; index++) {
        numbers[start + index] = dictionary.numbers[ids[index]];
      }
    }
  }

  /** Completes the next rows, by moving their consecutive values to the rows that have one. */
  void spreadValues(boolean[] hasValue, int valueCount) {
    int source = decodedCount + valueCount - 1;
    for (int row = decodedCount + hasValue.length - 1;
        row > source && source >= decodedCount;
        row--) {
      if (hasValue[row - decodedCount] && binaries.length > 0) {
        binaries[row] = binaries[source--];
      } else if (hasValue[row - decodedCount]) {
        numbers[row] = numbers[source--];
      }
    }
    System.arraycopy(hasValue, 0, isPresent, decodedCount, hasValue.length);
    decodedCount += hasValue.length;
  }

  int getDecodedCount() {
    return decodedCount;
  }

  /** Makes {@link #getValue} throw for the rows that are not decoded. */
  void setFailure(@Nullable TableException failure) {
    this.failure = failure;
  }

  /** Returns the boxed value, or null if it is missing. */
  @Nullable Object getValue(int row) {
    if (row >= decodedCount) {
      throw Objects.requireNonNull(failure);
    } else if (!isPresent[row]) {
      return null;
    }
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> Boolean.valueOf(numbers[row] != 0);
      case INT32 -> Integer.valueOf((int) numbers[row]);
      case INT64 -> Long.valueOf(numbers[row]);
      case FLOAT -> Float.valueOf(Float.intBitsToFloat((int) numbers[row]));
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(numbers[row]));
      case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> Binary.fromConstantByteArray(binaries[row]);
    };
  }

  /** Returns the text of a usual string or integer, which is exact; otherwise null. */
  @Nullable String findExactText(int row) {
    if (isPresent[row] && kind == Kind.TEXT) {
      String text = new String(binaries[row], StandardCharsets.UTF_8);
      return text.indexOf('\ufffd') < 0 ? text : null;
    }
    long integer = findPlainInteger(row);
    return integer == NamedRow.NO_INTEGER ? null : Long.toString(integer);
  }

  boolean isBinary(int row) {
    return binaries.length > 0 && isPresent[row];
  }

  boolean isEmpty(int row) {
    return !isPresent[row] && row < decodedCount;
  }

  float findPlainFloat(int row) {
    if (!isPresent[row]) {
      return Float.NaN;
    } else if (kind == Kind.FLOAT) {
      return Float.intBitsToFloat((int) numbers[row]);
    } else if (kind == Kind.DOUBLE) {
      return (float) Double.longBitsToDouble(numbers[row]);
    }
    return kind == Kind.SCALED_INTEGER ? PlainNumbers.scaleToFloat(numbers[row], scale) : Float.NaN;
  }

  /** A float is not plain, since its double is that of its shortest text. */
  double findPlainDouble(int row) {
    if (isPresent[row] && kind == Kind.DOUBLE) {
      return Double.longBitsToDouble(numbers[row]);
    }
    long integer = findPlainInteger(row);
    return integer == NamedRow.NO_INTEGER ? Double.NaN : (double) integer;
  }

  long findPlainInteger(int row) {
    return isPresent[row] && kind == Kind.SCALED_INTEGER && scale == 0
        ? numbers[row]
        : NamedRow.NO_INTEGER;
  }

  int copyPlainText(int row, byte[] target, int offset, int maxLength) {
    if (!isPresent[row] || kind != Kind.TEXT) {
      return -1;
    }
    byte[] text = binaries[row];
    if (text.length == 0 || text.length > maxLength) {
      return -1;
    }
    int allBits = 0;
    for (int index = 0; index < text.length; index++) {
      allBits |= text[index];
      target[offset + index] = text[index];
    }
    return allBits >= 0 ? text.length : -1;
  }
}
