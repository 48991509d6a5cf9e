package labeljoin.join.store.column;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.HexDigits;
import org.jspecify.annotations.Nullable;

/**
 * Strings of one length that differ only in up to 32 hexadecimal digits of one case, such as UUIDs,
 * with or without a prefix. The digits at {@code positions} of {@code template} fill two columns.
 */
record HexTextColumn(
    byte[] template, byte[] positions, byte[] alphabet, LongColumn low, LongColumn high)
    implements BytesColumn {
  private static final int DIGITS_PER_WORD = 16;
  private static final int MAX_LENGTH = 127;
  private static final byte[][] ALPHABETS = {
    "0123456789abcdef".getBytes(StandardCharsets.US_ASCII),
    "0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII)
  };

  /** Adds the column and returns true, if every value has this form. */
  static boolean tryEncode(ColumnWriter writer, Slices values, long[] low, long[] high) {
    int rowCount = writer.getRowCount();
    byte[] positions = findVaryingPositions(values, rowCount);
    if (positions == null) {
      return false;
    }
    int lowCount = Math.min(positions.length, DIGITS_PER_WORD);
    for (int alphabet = 0; alphabet < ALPHABETS.length; alphabet++) {
      char firstLetter = (char) ALPHABETS[alphabet][10];
      if (parseDigits(values, rowCount, positions, 0, lowCount, firstLetter, low)
          && parseDigits(
              values, rowCount, positions, lowCount, positions.length, firstLetter, high)) {
        Encoding.HEX_TEXT.write(writer);
        writer.writeParameter(values.lengths[0]);
        writer.header.writeBytes(values.array, values.offsets[0], values.lengths[0]);
        writer.writeParameter(positions.length);
        writer.header.writeBytes(positions);
        writer.writeParameter(alphabet);
        writer.addLongs(low);
        writer.addLongs(high);
        return true;
      }
    }
    return false;
  }

  static HexTextColumn readDescriptor(ColumnReader reader) {
    return new HexTextColumn(
        reader.getHeader().readBytes(reader.readParameter()),
        reader.getHeader().readBytes(reader.readParameter()),
        ALPHABETS[reader.readParameter()],
        reader.readLongColumn(),
        reader.readLongColumn());
  }

  @Override
  public void writeValue(ColumnReader reader, ByteWriter output) {
    int offset = output.getSize();
    output.writeBytes(template);
    int lowCount = Math.min(positions.length, DIGITS_PER_WORD);
    writeDigits(reader.getLong(low), 0, lowCount, output.getArray(), offset);
    writeDigits(reader.getLong(high), lowCount, positions.length, output.getArray(), offset);
  }

  @Override
  public void writeValues(
      ColumnReader reader, MiniblockRows rows, ByteWriter output, @Nullable ByteWriter lengths) {
    int start = output.getSize();
    for (int row = 0; row < rows.count; row++) {
      output.writeBytes(template);
      if (lengths != null) {
        lengths.writeShort(template.length);
      }
    }
    output.truncate(output.reserve(Long.BYTES));
    int lowCount = Math.min(positions.length, DIGITS_PER_WORD);
    writeRuns(reader.getLongs(low, rows), rows.count, 0, lowCount, output.getArray(), start);
    writeRuns(
        reader.getLongs(high, rows),
        rows.count,
        lowCount,
        positions.length,
        output.getArray(),
        start);
  }

  /** Like {@link #writeDigits} for adjacent values, with up to eight digits in one write. */
  private void writeRuns(long[] words, int rowCount, int start, int end, byte[] array, int offset) {
    char firstLetter = (char) alphabet[10];
    for (int index = start; index < end; ) {
      int count = countRun(positions, index, end);
      int position = offset + positions[index];
      int shift = Long.SIZE - 4 * (end - index);
      long mask = -1L >>> (Long.SIZE - Byte.SIZE * count);
      for (int row = 0; row < rowCount; row++, position += template.length) {
        int bytes = Integer.reverseBytes((int) (words[row] << shift >>> Integer.SIZE));
        long characters = HexDigits.formatBytes(bytes, firstLetter);
        ByteWriter.setLong(
            array, position, (characters & mask) | (ByteReader.getLong(array, position) & ~mask));
      }
      index += count;
    }
  }

  /** Returns how many positions from {@code start} on are adjacent, up to the bytes of a word. */
  private static int countRun(byte[] positions, int start, int end) {
    int count = 1;
    while (count < Long.BYTES
        && start + count < end
        && positions[start + count] == positions[start] + count) {
      count++;
    }
    return count;
  }

  @Override
  public int getMaxLength() {
    return template.length;
  }

  private void writeDigits(long word, int start, int end, byte[] array, int offset) {
    long digits = word;
    for (int index = end - 1; index >= start; index--, digits >>>= 4) {
      array[offset + positions[index]] = alphabet[(int) digits & 15];
    }
  }

  /** Returns null if the lengths differ or too many positions vary. */
  private static byte @Nullable [] findVaryingPositions(Slices values, int rowCount) {
    int length = values.lengths[0];
    for (int row = 0; row < rowCount; row++) {
      if (values.lengths[row] != length || length > MAX_LENGTH) {
        return null;
      }
    }
    ByteWriter positions = new ByteWriter(2 * DIGITS_PER_WORD);
    for (int start = 0; start < length; start += Long.BYTES) {
      long firstWord = ByteReader.getLong(values.array, values.offsets[0] + start);
      long difference = 0;
      for (int row = 1; row < rowCount; row++) {
        difference |= firstWord ^ ByteReader.getLong(values.array, values.offsets[row] + start);
      }
      for (int index = start; index < Math.min(length, start + Long.BYTES); index++) {
        if ((difference >>> (Byte.SIZE * (index - start)) & 0xFF) != 0) {
          positions.writeByte(index);
        }
      }
    }
    return positions.getSize() <= 2 * DIGITS_PER_WORD ? positions.toByteArray() : null;
  }

  /** Reads up to eight adjacent positions of a row as one word. */
  private static boolean parseDigits(
      Slices values,
      int rowCount,
      byte[] positions,
      int start,
      int end,
      char firstLetter,
      long[] words) {
    Arrays.fill(words, 0, rowCount, 0);
    byte[] array = values.array;
    int[] offsets = values.offsets;
    for (int index = start; index < end; ) {
      int position = positions[index];
      int count = countRun(positions, index, end);
      index += count;
      int unusedBits = Long.SIZE - Byte.SIZE * count;
      for (int row = 0; row < rowCount; row++) {
        long characters = ByteReader.getLong(array, offsets[row] + position);
        long digits = HexDigits.parseCharacters(characters);
        if ((HexDigits.formatValues(digits, firstLetter) ^ characters) << unusedBits != 0) {
          return false;
        }
        digits = Long.reverseBytes(digits << unusedBits);
        digits = (digits | (digits >>> 4)) & 0x00FF_00FF_00FF_00FFL;
        digits = (digits | (digits >>> 8)) & 0x0000_FFFF_0000_FFFFL;
        words[row] = (words[row] << (4 * count)) | ((digits | (digits >>> 16)) & 0xFFFF_FFFFL);
      }
    }
    return true;
  }
}
