package labeljoin.core.format;

/** Converts eight hexadecimal digits at once, each in one byte of a word. */
public final class HexDigits {
  public static final long VALUE_MASK = 0x0F0F_0F0F_0F0F_0F0FL;
  private static final long ONES = 0x0101_0101_0101_0101L;

  private HexDigits() {}

  /** Returns the characters of {@code values}; {@code firstLetter} is that of 10. */
  public static long formatValues(long values, char firstLetter) {
    long letters = ((values + 6 * ONES) >>> 4) & ONES;
    return values + '0' * ONES + letters * (firstLetter - '0' - 10);
  }

  /** Returns the values of digits of either case, and some value below 16 for any other byte. */
  public static long parseCharacters(long characters) {
    return ((characters & VALUE_MASK) + 9 * ((characters >>> 6) & ONES)) & VALUE_MASK;
  }
}
