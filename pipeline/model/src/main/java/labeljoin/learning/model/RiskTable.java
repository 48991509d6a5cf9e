package labeljoin.learning.model;

import labeljoin.core.format.CorruptDataException;

/**
 * The risk level of each value of a string feature: the base-2 logarithm of observed over expected
 * fraud, in half steps. An unlisted value has level 0.
 *
 * @param hashes ascending
 */
public record RiskTable(long[] hashes, byte[] levels) {
  public RiskTable {
    if (hashes.length != levels.length) {
      throw new CorruptDataException(
          "risk table has " + hashes.length + " hashes and " + levels.length + " levels");
    }
  }

  int findLevel(long hash) {
    // A binary search without branches on the data, which would be mispredicted half of the time.
    int index = 0;
    for (int count = hashes.length; count > 1; count -= count >>> 1) {
      int half = count >>> 1;
      index += hashes[index + half] <= hash ? half : 0;
    }
    return hashes.length > 0 && hashes[index] == hash ? levels[index] : 0;
  }
}
