package labeljoin.core.format;

/** Converts eight hexadecimal digits at once, each in one byte of a word. */
public final class HexDigits {
  private static final long VALUE_MASK = 0x0F0F_0F0F_0F0F_0F0FL;
  private static final long ONES = 0x0101_0101_0101_0101L;

  private HexDigits() {}

  /** Returns the characters of {@code values}; {@code firstLetter} is that of 10. */
  public static long formatValues(long values, char firstLetter) {
    long letters = ((values + 6 * ONES) >>> 4) & ONES;
    return values + '0' * ONES + letters * (firstLetter - '0' - 10);
  }

  /** Returns the eight characters of four bytes. Both are little-endian. */
  public static long formatBytes(int bytes, char firstLetter) {
    long spread = Integer.toUnsignedLong(bytes);
    spread = (spread | (spread << 16)) & 0x0000_FFFF_0000_FFFFL;
    spread = (spread | (spread << 8)) & 0x00FF_00FF_00FF_00FFL;
    return formatValues(((spread >>> 4) | (spread << 8)) & VALUE_MASK, firstLetter);
  }

  /** Returns the values of digits of either case, and some value below 16 for any other byte. */
  public static long parseCharacters(long characters) {
    return ((characters & VALUE_MASK) + 9 * ((characters >>> 6) & ONES)) & VALUE_MASK;
  }
}
