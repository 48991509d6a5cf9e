package labeljoin.learning.learner.tree;

import java.util.Arrays;
import labeljoin.learning.model.Input;

/**
 * One input over the sampled rows, reduced to at most 256 bins. Bin 0 holds missing values.
 *
 * @param upperKeys by bin: the highest key of an ordered column, or the only key of a categorical
 *     one
 * @param categorical if true, a split selects one bin, and the last bin holds all rare values
 * @param bins by row, unsigned
 */
public record Column(Input input, long[] upperKeys, boolean categorical, byte[] bins) {
  public static final int MAX_BIN_COUNT = 256;

  /**
   * Moves the rows whose bin is in {@code [lowBin, highBin]} to the front of {@code [start, end)},
   * keeping the order on both sides, and returns the index of the first other row.
   */
  public int partitionRows(int[] rows, int start, int end, int lowBin, int highBin, int[] buffer) {
    int middle = start;
    int outsideCount = 0;
    for (int index = start; index < end; index++) {
      int row = rows[index];
      int bin = bins[row] & 0xFF;
      int outside = ((bin - lowBin) | (highBin - bin)) >>> 31;
      rows[middle] = row;
      buffer[outsideCount] = row;
      middle += 1 - outside;
      outsideCount += outside;
    }
    System.arraycopy(buffer, 0, rows, middle, outsideCount);
    return middle;
  }

  public long getLowerKey(int bin) {
    return categorical || bin == 0 ? upperKeys[bin] : upperKeys[bin - 1] + 1;
  }

  /**
   * Returns the bin of {@code key}, or -1 for a category without a bin of its own. Of a category's
   * key, releases before 0.4 stored only the low 32 bits.
   */
  public int findBin(long key) {
    for (int bin = 0; bin < upperKeys.length - (categorical ? 1 : 0); bin++) {
      if (categorical ? (int) key == (int) upperKeys[bin] : key <= upperKeys[bin]) {
        return bin;
      }
    }
    return -1;
  }

  /** Returns this column with every row in {@code bin}. */
  public Column withConstantBin(int bin) {
    byte[] constantBins = new byte[bins.length];
    Arrays.fill(constantBins, (byte) bin);
    return new Column(input, upperKeys, categorical, constantBins);
  }

  /** Returns the column of the given rows, in their order. */
  public Column selectRows(int[] rows) {
    byte[] selected = new byte[rows.length];
    for (int index = 0; index < rows.length; index++) {
      selected[index] = bins[rows[index]];
    }
    return new Column(input, upperKeys, categorical, selected);
  }
}
