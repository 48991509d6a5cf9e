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
    negatedBounds = new long[Lanes.computeTableLength(layout.firstLeaf)];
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

  /** Searches for {@code lanes.keys}, where each list is a tree. */
  void findRanks(Lanes lanes) {
    lanes.moveToRoots(layout);
    for (int listCount : layout.treeCounts) {
      int count = listCount * lanes.rowCount;
      Lanes.gatherValues(negatedBounds, lanes.positions, lanes.bounds, count);
      moveToChildren(lanes.bounds, lanes.keys, lanes.positions, count);
    }
  }

  /** After {@link #findRanks}, returns the index of the list's last bound up to the row's key. */
  int getRank(Lanes lanes, int list, int row) {
    return lanes.positions[list * lanes.rowCount + row] - firstLeaves[list];
  }

  private static void moveToChildren(
      long[] negatedBounds, long[] keys, int[] positions, int count) {
    for (int lane = 0; lane < count; lane++) {
      long key = keys[lane];
      long negatedBound = negatedBounds[lane];
      // Half of their sum, rounded down, which cannot overflow.
      long halfDifference = (key & negatedBound) + ((key ^ negatedBound) >> 1);
      positions[lane] = 2 * positions[lane] + 1 + (int) (halfDifference >> 63);
    }
  }
}
