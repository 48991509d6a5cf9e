package labeljoin.learning.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** The top levels of several trees, padded to full trees and stored in one heap. Immutable. */
final class TreeHeap {
  /** By position, the words of {@link Operands} and then the leaves. */
  private final int[] words;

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
    words = new int[Lanes.computeTableLength(layout.firstLeaf + layout.leafCount)];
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
      int start = position << depth;
      Arrays.fill(words, start, start + (1 << depth), encodeLeaf.applyAsInt(node));
      return;
    }
    words[position] = getWord.applyAsInt(node);
    int childIfTrue = Operands.getChildIfTrue(node);
    addNode(node.getChild(1 - childIfTrue), 2 * position, depth - 1, getWord, encodeLeaf);
    addNode(node.getChild(childIfTrue), 2 * position + 1, depth - 1, getWord, encodeLeaf);
  }

  /** Sets {@code lanes.words} to the leaf that each row reaches in each tree. */
  void descendAll(Lanes lanes) {
    lanes.moveToRoots(layout);
    for (int treeCount : layout.treeCounts) {
      descendLevel(lanes, lanes.rowOffsets, treeCount * lanes.rowCount);
    }
    Lanes.gatherValues(words, lanes.positions, lanes.words, layout.roots.length * lanes.rowCount);
  }

  /** Does the same for the first {@code count} lanes, which are at roots of the greatest depth. */
  void descend(Lanes lanes, int[] rowOffsets, int count) {
    for (int level = 0; level < layout.treeCounts.length; level++) {
      descendLevel(lanes, rowOffsets, count);
    }
    Lanes.gatherValues(words, lanes.positions, lanes.words, count);
  }

  private void descendLevel(Lanes lanes, int[] rowOffsets, int count) {
    Lanes.gatherValues(words, lanes.positions, lanes.words, count);
    locateOperands(lanes.words, rowOffsets, lanes.operands, count);
    Lanes.gatherValues(lanes.operandTable, lanes.operands, lanes.operands, count);
    moveToChildren(lanes.words, lanes.operands, lanes.positions, count);
  }

  private static void locateOperands(int[] words, int[] rowOffsets, int[] indexes, int count) {
    for (int lane = 0; lane < count; lane++) {
      indexes[lane] = rowOffsets[lane] + Operands.getOperandIndex(words[lane]);
    }
  }

  private static void moveToChildren(int[] words, int[] operands, int[] positions, int count) {
    for (int lane = 0; lane < count; lane++) {
      positions[lane] = 2 * positions[lane] + Operands.evaluateSplit(words[lane], operands[lane]);
    }
  }
}
