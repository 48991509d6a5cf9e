package labeljoin.learning.model;

import java.util.Arrays;
import java.util.List;

/**
 * Searches several lists of bounds at once, one key in each. The searches advance together, so
 * their loads overlap, and none branches on its key. Immutable.
 */
final class RankSearch {
  private final HeapLayout layout;

  /** By position: the lowest key of the second child, negated. Padding is below any such. */
  private final long[] negatedBounds;

  private final int[] firstLeaves;

  /** Each list ascends from {@link Input#MISSING}, and none is longer than the one before it. */
  RankSearch(List<long[]> boundLists) {
    int[] depths =
        boundLists.stream()
            .mapToInt(bounds -> Integer.SIZE - Integer.numberOfLeadingZeros(bounds.length - 1))
            .toArray();
    layout = new HeapLayout(depths);
    negatedBounds = new long[layout.firstLeaf];
    Arrays.fill(negatedBounds, Long.MIN_VALUE);
    firstLeaves = new int[depths.length];
    for (int list = 0; list < depths.length; list++) {
      firstLeaves[list] = layout.roots[list] << depths[list];
      long[] bounds = boundLists.get(list);
      for (int rank = 1; rank < bounds.length; rank++) {
        // The lowest common ancestor of this rank's leaf and the one before it.
        negatedBounds[(firstLeaves[list] + rank) >> (Integer.numberOfTrailingZeros(rank) + 1)] =
            -bounds[rank];
      }
    }
  }

  /** Sets element i of {@code ranks} to the index of list i's last bound up to key i. */
  void findRanks(long[] keys, int[] ranks) {
    System.arraycopy(layout.roots, 0, ranks, 0, firstLeaves.length);
    for (int count : layout.treeCounts) {
      descendLevel(negatedBounds, keys, ranks, count);
    }
    for (int list = 0; list < firstLeaves.length; list++) {
      ranks[list] -= firstLeaves[list];
    }
  }

  private static void descendLevel(long[] negatedBounds, long[] keys, int[] positions, int count) {
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      long key = keys[index];
      long negatedBound = negatedBounds[position];
      // Half of their sum, rounded down, which cannot overflow.
      long halfDifference = (key & negatedBound) + ((key ^ negatedBound) >> 1);
      positions[index] = 2 * position + 1 + (int) (halfDifference >> 63);
    }
  }
}
