package labeljoin.server.api;

import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Short byte strings that a decoder expects, by index. Up to 24 bytes are compared as three
 * overlapping words, from one flat array and without a loop. Immutable.
 */
public final class BytePatterns {
  private static final int MAX_SHORT_BYTES = 3 * Long.BYTES;
  private static final int NO_PATTERN = Integer.MAX_VALUE;

  private final byte[] @Nullable [] patterns;

  /** For each pattern: its first, middle and last words, and its length or {@link #NO_PATTERN}. */
  private final long[] keys;

  /** A null element of {@code patterns} matches nothing. */
  public BytePatterns(byte[] @Nullable [] patterns) {
    this.patterns = patterns.clone();
    keys = new long[4 * patterns.length];
    for (int index = 0; index < patterns.length; index++) {
      byte[] pattern = patterns[index];
      keys[4 * index + 3] = pattern == null ? NO_PATTERN : pattern.length;
      if (pattern != null) {
        byte[] padded = Arrays.copyOf(pattern, Math.max(pattern.length, Long.BYTES));
        int lastOffset = padded.length - Long.BYTES;
        keys[4 * index] = ByteReader.getLong(padded, 0);
        keys[4 * index + 1] = ByteReader.getLong(padded, lastOffset >> 1);
        keys[4 * index + 2] = ByteReader.getLong(padded, lastOffset);
      }
    }
  }

  /**
   * Returns the length of a pattern, which is not empty, if it starts at {@code position}, or -1.
   */
  public int matchPattern(int index, byte[] array, int position, int end) {
    int length = (int) keys[4 * index + 3];
    if (length > MAX_SHORT_BYTES || end - position < MAX_SHORT_BYTES) {
      return compareBytes(index, array, position, end);
    }
    int lastOffset = Math.max(0, length - Long.BYTES);
    long difference =
        (ByteReader.getLong(array, position) ^ keys[4 * index])
            | (ByteReader.getLong(array, position + (lastOffset >> 1)) ^ keys[4 * index + 1])
            | (ByteReader.getLong(array, position + lastOffset) ^ keys[4 * index + 2]);
    // The shift drops the bytes that follow a pattern of less than one word.
    return difference << (Byte.SIZE * (lastOffset - length)) == 0 ? length : -1;
  }

  private int compareBytes(int index, byte[] array, int position, int end) {
    byte[] pattern = patterns[index];
    return pattern != null
            && pattern.length <= end - position
            && Arrays.equals(pattern, 0, pattern.length, array, position, position + pattern.length)
        ? pattern.length
        : -1;
  }
}
