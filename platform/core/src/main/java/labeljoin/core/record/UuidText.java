package labeljoin.core.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.HexDigits;

/** Converts between a UUID's text in lower case and its 16 bytes, without allocation. */
final class UuidText {
  static final int TEXT_BYTES = 36;
  static final int BINARY_BYTES = 16;

  private static final byte[] PAIR_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };
  private static final byte[] HYPHEN_OFFSETS = {8, 13, 18, 23};
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] DIGIT_VALUES = new byte[256];

  static {
    Arrays.fill(DIGIT_VALUES, (byte) -1);
    for (int value = 0; value < DIGITS.length; value++) {
      DIGIT_VALUES[DIGITS[value]] = (byte) value;
    }
  }

  private UuidText() {}

  /** Returns false if the first 36 bytes of {@code text} have any other form. */
  static boolean tryParse(byte[] text, byte[] target, int targetOffset) {
    int invalid = 0;
    for (int index = 0; index < BINARY_BYTES; index++) {
      int offset = PAIR_OFFSETS[index];
      int value = DIGIT_VALUES[text[offset] & 0xFF] << 4 | DIGIT_VALUES[text[offset + 1] & 0xFF];
      invalid |= value;
      target[targetOffset + index] = (byte) value;
    }
    for (int offset : HYPHEN_OFFSETS) {
      invalid |= text[offset] == '-' ? 0 : -1;
    }
    return invalid >= 0;
  }

  static void format(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    long second = HexDigits.formatBytes(ByteReader.getInt(source, sourceOffset + 4), 'a');
    long third = HexDigits.formatBytes(ByteReader.getInt(source, sourceOffset + 8), 'a');
    ByteWriter.setLong(
        target, targetOffset, HexDigits.formatBytes(ByteReader.getInt(source, sourceOffset), 'a'));
    ByteWriter.setInt(target, targetOffset + 9, (int) second);
    ByteWriter.setInt(target, targetOffset + 14, (int) (second >>> Integer.SIZE));
    ByteWriter.setInt(target, targetOffset + 19, (int) third);
    ByteWriter.setInt(target, targetOffset + 24, (int) (third >>> Integer.SIZE));
    ByteWriter.setLong(
        target,
        targetOffset + 28,
        HexDigits.formatBytes(ByteReader.getInt(source, sourceOffset + 12), 'a'));
    for (int offset : HYPHEN_OFFSETS) {
      target[targetOffset + offset] = '-';
    }
  }
}
