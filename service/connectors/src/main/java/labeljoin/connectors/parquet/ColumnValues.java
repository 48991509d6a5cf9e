package labeljoin.connectors.parquet;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * The rows of one column of a row group, without an object for each. An index counts only the
 * values that are present.
 */
final class ColumnValues {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final PrimitiveTypeName typeName;
  private final boolean isText;
  private final BitSet nullRows = new BitSet();

  /** Each number's bits; or each text's offset in {@link #text}, and then the end of the last. */
  private final long[] values;

  private byte[] text = {};
  private int valueCount;
  private int nullCount;

  ColumnValues(PrimitiveType type, int rowCount) {
    typeName = type.getPrimitiveTypeName();
    isText = typeName == PrimitiveTypeName.BINARY;
    values = new long[rowCount + 1];
  }

  void addNull() {
    nullRows.set(valueCount + nullCount++);
  }

  /** {@code bits} is an integer, the bits of a float or double, or 1 for true. */
  void addNumber(long bits) {
    values[valueCount++] = bits;
  }

  void addText(byte[] utf8, int offset, int length) {
    int start = getTextOffset(valueCount);
    // getKey reads a whole word.
    int requiredSize = start + length + Long.BYTES;
    if (requiredSize > text.length) {
      text = Arrays.copyOf(text, Math.max(requiredSize, 2 * text.length));
    }
    System.arraycopy(utf8, offset, text, start, length);
    values[++valueCount] = (long) start + length;
  }

  int getValueCount() {
    return valueCount;
  }

  int getNullCount() {
    return nullCount;
  }

  boolean isNull(int row) {
    return nullRows.get(row);
  }

  /** Returns a number's bits, a short text with its length, or a negative hash of a long one. */
  long getKey(int index) {
    if (!isText) {
      return values[index];
    }
    int length = getTextLength(index);
    if (length >= Long.BYTES) {
      return HASHER.hashBytesToLong(text, getTextOffset(index), length) | Long.MIN_VALUE;
    }
    long word = (long) WORDS.get(text, getTextOffset(index));
    return (word & ((1L << (Byte.SIZE * length)) - 1)) | ((long) length << (Long.SIZE - Byte.SIZE));
  }

  /** Returns whether two values with the same {@code key} are equal. */
  boolean areEqual(long key, int index, int otherIndex) {
    return !isText
        || key >= 0
        || Arrays.equals(
            text,
            getTextOffset(index),
            getTextOffset(index + 1),
            text,
            getTextOffset(otherIndex),
            getTextOffset(otherIndex + 1));
  }

  /** Returns the values at {@code indexes} in Parquet's PLAIN encoding, and counts them. */
  ByteBuffer encodePlain(int[] indexes, Statistics<?> statistics) {
    int size =
        switch (typeName) {
          case BOOLEAN -> Math.ceilDiv(indexes.length, Byte.SIZE);
          case BINARY ->
              Arrays.stream(indexes).map(index -> Integer.BYTES + getTextLength(index)).sum();
          case INT32, FLOAT -> Integer.BYTES * indexes.length;
          case INT64, DOUBLE -> Long.BYTES * indexes.length;
          case INT96, FIXED_LEN_BYTE_ARRAY ->
              throw new IllegalStateException("no column has the type " + typeName);
        };
    ByteBuffer output = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    for (int position = 0; position < indexes.length; position++) {
      long value = values[indexes[position]];
      switch (typeName) {
        case BOOLEAN -> {
          output.array()[position / Byte.SIZE] |= (byte) (value << (position % Byte.SIZE));
          statistics.updateStats(value != 0);
        }
        case BINARY -> {
          int length = getTextLength(indexes[position]);
          output.putInt(length).put(text, (int) value, length);
          statistics.updateStats(Binary.fromReusedByteArray(text, (int) value, length));
        }
        case INT32 -> {
          output.putInt((int) value);
          statistics.updateStats((int) value);
        }
        case FLOAT -> {
          output.putInt((int) value);
          statistics.updateStats(Float.intBitsToFloat((int) value));
        }
        case INT64 -> {
          output.putLong(value);
          statistics.updateStats(value);
        }
        case DOUBLE -> {
          output.putLong(value);
          statistics.updateStats(Double.longBitsToDouble(value));
        }
        case INT96, FIXED_LEN_BYTE_ARRAY -> {}
      }
    }
    return output.clear();
  }

  private int getTextOffset(int index) {
    return (int) values[index];
  }

  private int getTextLength(int index) {
    return (int) (values[index + 1] - values[index]);
  }
}
