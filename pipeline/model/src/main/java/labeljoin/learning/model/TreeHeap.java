package labeljoin.learning.model;

import java.util.List;
import java.util.function.ToIntFunction;

/** The top levels of several trees, padded to full trees and stored in one heap. Immutable. */
final class TreeHeap {
  /** By position, the words of {@link Operands} and then the leaves. */
  private final int[] words;

  final HeapLayout layout;

  /** A subtree of this many last levels is contiguous with its leaves. */
  private static final int MAX_PACKED_LEVEL_COUNT = 2;

  private final int levelCount;
  private final int packedLevelCount;
  private final int packedOffset;

  private int getAddress(int position, int height) {
    int level = packedLevelCount - height;
    return level < 0
        ? position
        : computeAddress(position, level, packedLevelCount + 1, packedOffset + (1 << level));
  }

  private static int computeAddress(int position, int level, int shift, int offset) {
    return (position >> level << shift) + (position & ((1 << level) - 1)) + offset;
  }

  private static void computeAddresses(
      int[] positions, int[] addresses, int level, int shift, int offset, int count) {
    for (int lane = 0; lane < count; lane++) {
      addresses[lane] = computeAddress(positions[lane], level, shift, offset);
    }
  }

  private void loadWords(Lanes lanes, int height, int count) {
    int level = packedLevelCount - height;
    if (level >= 0) {
      computeAddresses(
          lanes.positions,
          lanes.words,
          level,
          packedLevelCount + 1,
          packedOffset + (1 << level),
          count);
    }
    Lanes.gatherValues(words, level < 0 ? lanes.positions : lanes.words, lanes.words, count);
  }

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
    levelCount = layout.treeCounts.length;
    packedLevelCount = Math.min(levelCount, MAX_PACKED_LEVEL_COUNT);
    int firstPacked = layout.firstLeaf >> packedLevelCount;
    packedOffset = ((firstPacked + 15) & -16) + 13 - (firstPacked << (packedLevelCount + 1));
    words =
        new int
            [Lanes.computeTableLength(
                2 * (layout.firstLeaf + layout.leafCount) + packedOffset + 32)];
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
      for (int leaf = start; leaf < start + (1 << depth); leaf++) {
        words[getAddress(leaf, 0)] = encodeLeaf.applyAsInt(node);
      }
      return;
    }
    words[getAddress(position, depth)] = getWord.applyAsInt(node);
    int childIfTrue = Operands.getChildIfTrue(node);
    addNode(node.getChild(1 - childIfTrue), 2 * position, depth - 1, getWord, encodeLeaf);
    addNode(node.getChild(childIfTrue), 2 * position + 1, depth - 1, getWord, encodeLeaf);
  }

  /** Sets {@code lanes.words} to the leaf that each row reaches in each tree. */
  void descendAll(Lanes lanes) {
    lanes.moveToRoots(layout);
    int height = levelCount;
    for (int treeCount : layout.treeCounts) {
      descendLevel(height--, lanes, lanes.rowOffsets, treeCount * lanes.rowCount);
    }
    loadWords(lanes, 0, layout.roots.length * lanes.rowCount);
  }

  /** Does the same for the first {@code count} lanes, which are at roots of the greatest depth. */
  void descend(Lanes lanes, int[] rowOffsets, int count) {
    for (int level = 0; level < layout.treeCounts.length; level++) {
      descendLevel(levelCount - level, lanes, rowOffsets, count);
    }
    loadWords(lanes, 0, count);
  }

  private void descendLevel(int height, Lanes lanes, int[] rowOffsets, int count) {
    loadWords(lanes, height, count);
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
