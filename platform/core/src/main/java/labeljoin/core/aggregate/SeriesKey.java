package labeljoin.core.aggregate;

/** The keyed 128-bit hash of a {@link Series} and one value of its key, such as a card. */
public record SeriesKey(long high, long low) {
  /** The positions are the numbers from 0 to before this. */
  public static final long POSITION_COUNT = 1L << 32;

  /** Returns the number by which the key is placed on scorers. */
  public long getPosition() {
    return getPosition(high);
  }

  static long getPosition(long high) {
    return high >>> 32;
  }
}
