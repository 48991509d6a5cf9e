package labeljoin.learning.model;

import java.util.Arrays;

/**
 * The positions of several full binary trees in one binary heap: the children of position i are 2i
 * and 2i + 1. All trees end on the heap's last level, so a shallower one starts further down.
 * Immutable.
 */
final class HeapLayout {
  /** The inner nodes are before this position, and the leaves from it on. */
  final int firstLeaf;

  final int leafCount;

  /** By tree: the position of its root. */
  final int[] roots;

  /** By level, from the top: the number of trees that have an inner node there. */
  final int[] treeCounts;

  /** {@code depths} must be descending. */
  HeapLayout(int[] depths) {
    treeCounts = new int[depths.length == 0 ? 0 : depths[0]];
    leafCount = Arrays.stream(depths).map(depth -> 1 << depth).sum();
    firstLeaf = Math.ceilDiv(leafCount, 1 << treeCounts.length) << treeCounts.length;
    roots = new int[depths.length];
    for (int tree = 0, leaf = firstLeaf; tree < depths.length; leaf += 1 << depths[tree++]) {
      roots[tree] = leaf >> depths[tree];
      Arrays.fill(treeCounts, treeCounts.length - depths[tree], treeCounts.length, tree + 1);
    }
  }
}
