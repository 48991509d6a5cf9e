package labeljoin.learning.model;

import java.util.Arrays;
import labeljoin.core.format.CorruptDataException;

/**
 * The code by which an imported model's trees know each value of a feature.
 *
 * @param keys ascending
 */
public record CategoryCodes(long[] keys, int[] codes) {
  public CategoryCodes {
    if (keys.length != codes.length) {
      throw new CorruptDataException(
          "category table has " + keys.length + " keys and " + codes.length + " codes");
    }
  }

  /** Returns {@link Input#MISSING} for an unlisted {@code key}. */
  long findCode(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? Input.MISSING : codes[index];
  }
}
