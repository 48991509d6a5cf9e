package labeljoin.core.aggregate;

import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Varints;

/**
 * Packs {@link Rows} for messages and files. A payment with an amount and one counted value takes
 * about 22 bytes.
 *
 * <pre>
 * rows: length of the rest (varint) | values a row (varint) | row...
 * row:  flags and the forms of two values (u8) | time - previous time (1 to 9 bytes)
 *       | id (6 or 8 bytes) | attempt, unless 0 | cut - previous cut, unless 0
 *       | values, with a byte of forms before each further four
 * </pre>
 */
public final class RowCodec {
  private static final int IS_REMOVED = 1;
  private static final int HAS_LONG_ID = 2;
  private static final int HAS_ATTEMPT = 4;
  private static final int HAS_NEW_CUT = 8;
  private static final int FIRST_FORM_SHIFT = 4;

  private static final int FORM_MISSING = 0;
  private static final int FORM_FLOAT = 1;
  private static final int FORM_48_BITS = 2;
  private static final int FORM_64_BITS = 3;
  private static final int MAX_NUMBER_BYTES = 9;
  private static final int MAX_VALUE_COUNT = 4096;

  private RowCodec() {}

  public static void writeRows(Rows rows, ByteWriter writer) {
    writeRows(rows, 0, rows.getCount(), writer);
  }

  public static void writeRows(Rows rows, int fromRow, int toRow, ByteWriter writer) {
    int lengthOffset = reserveLength(writer);
    Varints.writeUnsigned(writer, rows.getValueCount());
    long time = 0;
    long cut = 0;
    for (int row = fromRow; row < toRow; row++) {
      writeRow(rows, row, time, cut, writer);
      time = rows.getTime(row);
      cut = rows.getCut(row);
    }
    setLength(writer, lengthOffset);
  }

  /** Replaces the content of {@code rows}. */
  public static void readRows(ByteReader reader, Rows rows) {
    int length = Varints.readUnsignedInt(reader);
    int end = reader.getPosition() + length;
    int valueCount = Varints.readUnsignedInt(reader);
    if (valueCount < 0 || valueCount > MAX_VALUE_COUNT) {
      throw new CorruptDataException("a row cannot have " + valueCount + " values");
    }
    rows.clear(valueCount);
    // A row is read in words of 8 bytes, so the last ones of an array are read from a longer copy.
    int maxRowBytes = getMaxRowBytes(valueCount);
    byte[] array = reader.getArray();
    int position = reader.skip(end - reader.getPosition());
    while (position < end) {
      if (position > array.length - maxRowBytes) {
        end -= position;
        array = Arrays.copyOfRange(array, position, position + end + maxRowBytes);
        position = 0;
      }
      position = readRow(array, position, rows);
    }
    if (position != end) {
      throw new CorruptDataException("rows do not end at their length of " + length + " bytes");
    }
  }

  public static void skipRows(ByteReader reader) {
    reader.skip(Varints.readUnsignedInt(reader));
  }

  /** Returns where the rows that start at {@code offset} end. They must have been validated. */
  public static int findEnd(byte[] array, int offset) {
    int contentOffset = skipVarint(array, offset);
    int length = 0;
    for (int position = contentOffset - 1; position >= offset; position--) {
      length = length << 7 | (array[position] & 0x7F);
    }
    return contentOffset + length;
  }

  /**
   * Returns whether the rows at {@code offset} are those at {@code requestOffset}, except that only
   * the former have a cut. Both must have been validated.
   */
  public static boolean confirmsRows(byte[] array, int offset, byte[] request, int requestOffset) {
    int end = findEnd(array, offset);
    int requestEnd = findEnd(request, requestOffset);
    int start = skipVarint(array, skipVarint(array, offset));
    int requestStart = skipVarint(request, skipVarint(request, requestOffset));
    if (start == end
        || requestStart == requestEnd
        || (request[requestStart] & HAS_NEW_CUT) != 0
        || array[start] != (request[requestStart] | HAS_NEW_CUT)) {
      return false;
    }
    int forms = array[start];
    int cutOffset = start + 1 + getNumberBytes(array, start + 1);
    cutOffset += (forms & HAS_LONG_ID) == 0 ? 6 : 8;
    cutOffset += (forms & HAS_ATTEMPT) == 0 ? 0 : getNumberBytes(array, cutOffset);
    int valuesOffset = cutOffset + getNumberBytes(array, cutOffset);
    int requestValuesOffset = requestStart + cutOffset - start;
    return end - valuesOffset == requestEnd - requestValuesOffset
        && Arrays.equals(
            array, start + 1, cutOffset, request, requestStart + 1, requestValuesOffset)
        && Arrays.equals(array, valuesOffset, end, request, requestValuesOffset, requestEnd);
  }

  private static int skipVarint(byte[] array, int offset) {
    int position = offset;
    while (array[position] < 0) {
      position++;
    }
    return position + 1;
  }

  /** Returns the time of the first of the rows at {@code offset}, of which there must be one. */
  public static long readFirstTime(byte[] array, int offset) {
    int position = skipVarint(array, skipVarint(array, offset)) + 1;
    return position + MAX_NUMBER_BYTES <= array.length
        ? readNumber(array, position)
        : readNumber(Arrays.copyOfRange(array, position, position + MAX_NUMBER_BYTES), 0);
  }

  /** Returns the id of the first of the rows, of which there must be one. */
  public static long readFirstId(ByteReader reader) {
    int forms = reader.getArray()[skipHeader(reader)];
    reader.skip(getNumberBytes(reader.getArray(), reader.getPosition()));
    return (forms & HAS_LONG_ID) != 0
        ? reader.readLong()
        : Integer.toUnsignedLong(reader.readInt()) | (long) reader.readUnsignedShort() << 32;
  }

  /** Moves past the flags of the first row, and returns their offset. */
  private static int skipHeader(ByteReader reader) {
    Varints.readUnsigned(reader);
    Varints.readUnsigned(reader);
    return reader.skip(1);
  }

  /**
   * Starts content that is preceded by its length, and returns the offset for {@link #setLength}.
   */
  public static int reserveLength(ByteWriter writer) {
    return writer.reserve(1);
  }

  /** Ends that content. It moves if its length takes several bytes. */
  public static void setLength(ByteWriter writer, int lengthOffset) {
    int length = writer.getSize() - lengthOffset - 1;
    if (length < 0x80) {
      writer.getArray()[lengthOffset] = (byte) length;
      return;
    }
    int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length)) / 7;
    writer.reserve(extraBytes);
    byte[] array = writer.getArray();
    System.arraycopy(array, lengthOffset + 1, array, lengthOffset + 1 + extraBytes, length);
    writer.truncate(lengthOffset);
    Varints.writeUnsigned(writer, length);
    writer.reserve(length);
  }

  /** Includes the bytes that a word may have beyond the row. */
  private static int getMaxRowBytes(int valueCount) {
    return 48 + 9 * valueCount;
  }

  private static void writeRow(
      Rows rows, int row, long previousTime, long previousCut, ByteWriter writer) {
    int valueCount = rows.getValueCount();
    int formsOffset = writer.reserve(getMaxRowBytes(valueCount));
    byte[] array = writer.getArray();
    int forms = rows.isRemoved(row) ? IS_REMOVED : 0;
    int position = writeNumber(array, formsOffset + 1, rows.getTime(row) - previousTime);
    ByteWriter.setLong(array, position, rows.getId(row));
    boolean hasLongId = rows.getId(row) >>> 48 != 0;
    forms |= hasLongId ? HAS_LONG_ID : 0;
    position += hasLongId ? 8 : 6;
    if (rows.getAttempt(row) != 0) {
      forms |= HAS_ATTEMPT;
      position = writeNumber(array, position, rows.getAttempt(row));
    }
    if (rows.getCut(row) != previousCut) {
      forms |= HAS_NEW_CUT;
      position = writeNumber(array, position, rows.getCut(row) - previousCut);
    }
    int shift = FIRST_FORM_SHIFT;
    for (int column = 0; column < valueCount; column++, shift += 2) {
      if (shift == Byte.SIZE) {
        array[formsOffset] = (byte) forms;
        formsOffset = position++;
        forms = 0;
        shift = 0;
      }
      long value = rows.getValue(row, column);
      int form = selectForm(value);
      ByteWriter.setLong(
          array,
          position,
          form == FORM_FLOAT
              ? Float.floatToRawIntBits((float) Double.longBitsToDouble(value))
              : value);
      position += getFormBytes(form);
      forms |= form << shift;
    }
    array[formsOffset] = (byte) forms;
    writer.truncate(position);
  }

  /** Appends the row that starts at {@code start}, and returns where it ends. */
  private static int readRow(byte[] array, int start, Rows rows) {
    int row = rows.getCount();
    int forms = array[start];
    int position = start + 1;
    long time = (row == 0 ? 0 : rows.getTime(row - 1)) + readNumber(array, position);
    position += getNumberBytes(array, position);
    long id = ByteReader.getLong(array, position);
    id &= (forms & HAS_LONG_ID) == 0 ? Series.SHORT_HASH_MASK : -1;
    position += (forms & HAS_LONG_ID) == 0 ? 6 : 8;
    int attempt = 0;
    if ((forms & HAS_ATTEMPT) != 0) {
      attempt = (int) readNumber(array, position);
      position += getNumberBytes(array, position);
    }
    long cut = row == 0 ? 0 : rows.getCut(row - 1);
    if ((forms & HAS_NEW_CUT) != 0) {
      cut += readNumber(array, position);
      position += getNumberBytes(array, position);
    }
    rows.addRowWithoutValues(time, id, attempt, cut, (forms & IS_REMOVED) != 0);
    int shift = FIRST_FORM_SHIFT;
    for (int column = 0; column < rows.getValueCount(); column++, shift += 2) {
      if (shift == Byte.SIZE) {
        forms = array[position++];
        shift = 0;
      }
      int form = forms >>> shift & 3;
      rows.setValue(row, column, decodeValue(form, ByteReader.getLong(array, position)));
      position += getFormBytes(form);
    }
    return position;
  }

  private static int selectForm(long value) {
    if (value >>> 48 == 0 && value != 0) {
      return FORM_48_BITS;
    }
    float narrowed = (float) Double.longBitsToDouble(value);
    if (!Float.isNaN(narrowed) && Double.doubleToRawLongBits(narrowed) == value) {
      return FORM_FLOAT;
    }
    return value == Series.MISSING ? FORM_MISSING : FORM_64_BITS;
  }

  private static int getFormBytes(int form) {
    return 0x8640 >>> (4 * form) & 0xF;
  }

  private static long decodeValue(int form, long word) {
    if (form == FORM_FLOAT) {
      return Double.doubleToRawLongBits(Float.intBitsToFloat((int) word));
    } else if (form == FORM_48_BITS) {
      return word & Series.SHORT_HASH_MASK;
    }
    return form == FORM_MISSING ? Series.MISSING : word;
  }

  /**
   * Writes the zigzag form of {@code value} above as many bits as it takes bytes, of which only the
   * last is set; or after a zero byte. Unlike a varint, that is read without a loop. Returns the
   * end.
   */
  private static int writeNumber(byte[] array, int position, long value) {
    long zigzag = (value << 1) ^ (value >> 63);
    int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(zigzag | 1) + 6) / 7;
    if (byteCount > Long.BYTES) {
      array[position] = 0;
      ByteWriter.setLong(array, position + 1, zigzag);
      return position + 1 + Long.BYTES;
    }
    ByteWriter.setLong(array, position, (2 * zigzag + 1) << (byteCount - 1));
    return position + byteCount;
  }

  private static long readNumber(byte[] array, int position) {
    int byteCount = getNumberBytes(array, position);
    long zigzag =
        byteCount > Long.BYTES
            ? ByteReader.getLong(array, position + 1)
            : ByteReader.getLong(array, position)
                << (Long.SIZE - Byte.SIZE * byteCount)
                >>> (Long.SIZE - 7 * byteCount);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private static int getNumberBytes(byte[] array, int position) {
    return Integer.numberOfTrailingZeros(array[position] | 0x100) + 1;
  }
}
