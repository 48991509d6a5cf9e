package labeljoin.learning.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** The top levels of several trees, padded to full trees and stored in one heap. Immutable. */
final class TreeHeap {
  private static final int INTS_PER_CACHE_LINE = 16;

  /** By position, the words of {@link Operands}. */
  private final int[] words;

  /** The positions from {@code words.length} on. */
  private final int[] leaves;

  final HeapLayout layout;

  /**
   * Lays out {@code trees}, in descending order of {@code getDepth}.
   *
   * @param encodeLeaf takes a leaf, or a split that is below the tree's depth
   */
  TreeHeap(
      List<DecisionNode> trees,
      ToIntFunction<DecisionNode> getDepth,
      ToIntFunction<DecisionNode> getWord,
      ToIntFunction<DecisionNode> encodeLeaf) {
    int[] depths = trees.stream().mapToInt(getDepth).toArray();
    layout = new HeapLayout(depths);
    leaves = new int[layout.leafCount];
    words = new int[layout.firstLeaf];
    for (int index = 0; index < depths.length; index++) {
      addNode(trees.get(index), layout.roots[index], depths[index], getWord, encodeLeaf);
    }
  }

  private void addNode(
      DecisionNode node,
      int position,
      int depth,
      ToIntFunction<DecisionNode> getWord,
      ToIntFunction<DecisionNode> encodeLeaf) {
    if (depth == 0 || node.isLeaf()) {
      int start = (position << depth) - words.length;
      Arrays.fill(leaves, start, start + (1 << depth), encodeLeaf.applyAsInt(node));
      return;
    }
    words[position] = getWord.applyAsInt(node);
    int childIfTrue = Operands.getChildIfTrue(node);
    addNode(node.getChild(1 - childIfTrue), 2 * position, depth - 1, getWord, encodeLeaf);
    addNode(node.getChild(childIfTrue), 2 * position + 1, depth - 1, getWord, encodeLeaf);
  }

  /** Sets element i of {@code positions} to the last position of tree i. */
  void descendAll(int[] operands, int[] positions) {
    System.arraycopy(layout.roots, 0, positions, 0, layout.roots.length);
    for (int count : layout.treeCounts) {
      descendLevel(words, operands, positions, count);
    }
  }

  /**
   * Moves the first {@code count} of {@code positions} from roots of the greatest depth to leaves.
   */
  void descend(int[] operands, int[] positions, int count) {
    for (int level = 0; level < layout.treeCounts.length; level++) {
      descendLevel(words, operands, positions, count);
    }
  }

  /** Reads every cache line in order, and returns a sum that the caller must store. */
  int prefetch() {
    int sum = 0;
    for (int index = 0; index < leaves.length; index += INTS_PER_CACHE_LINE) {
      sum += words[index] + leaves[index];
    }
    return sum;
  }

  int getLeaf(int position) {
    return leaves[position - words.length];
  }

  /** The iterations are independent and have no branch, so their loads overlap. */
  private static void descendLevel(int[] words, int[] operands, int[] positions, int count) {
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      positions[index] = 2 * position + Operands.evaluateSplit(words[position], operands);
    }
  }
}
