package labeljoin.core.aggregate;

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
 * row:  flags and the forms of two values (u8) | time - previous time (zigzag varint)
 *       | id (6 or 8 bytes) | attempt (varint), unless 0 | cut - previous cut, unless 0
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
    while (reader.getPosition() < end) {
      readRow(reader, rows);
    }
    if (reader.getPosition() != end) {
      throw new CorruptDataException("rows do not end at their length of " + length + " bytes");
    }
  }

  public static void skipRows(ByteReader reader) {
    reader.skip(Varints.readUnsignedInt(reader));
  }

  /** Returns the time of the first of the rows, of which there must be one. */
  public static long readFirstTime(ByteReader reader) {
    Varints.readUnsigned(reader);
    Varints.readUnsigned(reader);
    reader.skip(1);
    return Varints.readSigned(reader);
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

  private static void writeRow(
      Rows rows, int row, long previousTime, long previousCut, ByteWriter writer) {
    int formsOffset = writer.reserve(1);
    int forms = rows.isRemoved(row) ? IS_REMOVED : 0;
    Varints.writeSigned(writer, rows.getTime(row) - previousTime);
    forms |= writeInteger(rows.getId(row), writer) == FORM_64_BITS ? HAS_LONG_ID : 0;
    if (rows.getAttempt(row) != 0) {
      forms |= HAS_ATTEMPT;
      Varints.writeUnsigned(writer, rows.getAttempt(row));
    }
    if (rows.getCut(row) != previousCut) {
      forms |= HAS_NEW_CUT;
      Varints.writeSigned(writer, rows.getCut(row) - previousCut);
    }
    int shift = FIRST_FORM_SHIFT;
    for (int column = 0; column < rows.getValueCount(); column++, shift += 2) {
      if (shift == Byte.SIZE) {
        writer.getArray()[formsOffset] = (byte) forms;
        formsOffset = writer.reserve(1);
        forms = 0;
        shift = 0;
      }
      forms |= writeValue(rows.getValue(row, column), writer) << shift;
    }
    writer.getArray()[formsOffset] = (byte) forms;
  }

  private static void readRow(ByteReader reader, Rows rows) {
    int row = rows.getCount();
    int forms = reader.readUnsignedByte();
    long time = (row == 0 ? 0 : rows.getTime(row - 1)) + Varints.readSigned(reader);
    long id = (forms & HAS_LONG_ID) == 0 ? read48Bits(reader) : reader.readLong();
    int attempt = (forms & HAS_ATTEMPT) == 0 ? 0 : Varints.readUnsignedInt(reader);
    long cut =
        (row == 0 ? 0 : rows.getCut(row - 1))
            + ((forms & HAS_NEW_CUT) == 0 ? 0 : Varints.readSigned(reader));
    rows.addRow(time, id, attempt, cut, (forms & IS_REMOVED) != 0);
    int shift = FIRST_FORM_SHIFT;
    for (int column = 0; column < rows.getValueCount(); column++, shift += 2) {
      if (shift == Byte.SIZE) {
        forms = reader.readUnsignedByte();
        shift = 0;
      }
      rows.setValue(row, column, readValue(forms >>> shift & 3, reader));
    }
  }

  /** Returns the form that it has used. */
  private static int writeValue(long value, ByteWriter writer) {
    if (value >>> 48 != 0 || value == 0) {
      float narrowed = (float) Double.longBitsToDouble(value);
      if (value == Series.MISSING) {
        return FORM_MISSING;
      } else if (!Float.isNaN(narrowed) && Double.doubleToRawLongBits(narrowed) == value) {
        writer.writeFloat(narrowed);
        return FORM_FLOAT;
      }
    }
    return writeInteger(value, writer);
  }

  private static int writeInteger(long value, ByteWriter writer) {
    writer.writeLong(value);
    if (value >>> 48 != 0) {
      return FORM_64_BITS;
    }
    writer.truncate(writer.getSize() - 2);
    return FORM_48_BITS;
  }

  private static long readValue(int form, ByteReader reader) {
    return switch (form) {
      case FORM_MISSING -> Series.MISSING;
      case FORM_FLOAT -> Double.doubleToRawLongBits(reader.readFloat());
      case FORM_48_BITS -> read48Bits(reader);
      default -> reader.readLong();
    };
  }

  private static long read48Bits(ByteReader reader) {
    int offset = reader.skip(6);
    return Integer.toUnsignedLong(ByteReader.getInt(reader.getArray(), offset))
        | (long) ByteReader.getUnsignedShort(reader.getArray(), offset + 4) << 32;
  }
}
