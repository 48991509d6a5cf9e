package labeljoin.learning.model;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Scores a large batch with small trees, which is faster than descending them row by row.
 * Immutable. A set of rows is a bit mask, so each split is evaluated once for all rows:
 *
 * <ol>
 *   <li>For each bound of each input, a mask holds the rows whose key is at least that bound.
 *   <li>A tree's leaves are numbered from left to right. Each split is the border before one leaf,
 *       and yields the rows that end in that leaf or a later one.
 *   <li>Crossing a border flips one bit of the leaf number's Gray code. So XORing the borders'
 *       masks gives each bit of that code for all rows, and the code indexes the leaf values.
 * </ol>
 */
final class MaskedForest {
  private static final int MAX_LEAF_COUNT = 1 << Byte.SIZE;
  private static final int BORDER_BITS = 9;
  private static final int SPLIT_WORD_COUNT = 3;

  /** A split costs a batch as much as this many steps of a descent cost one row. */
  private static final int STEPS_PER_SPLIT = 3;

  /** Maps bit i of the index to the lowest bit of byte i. */
  private static final long[] SPREAD_BITS =
      IntStream.range(0, 1 << Byte.SIZE)
          .mapToLong(bits -> Long.expand(bits, 0x0101010101010101L))
          .toArray();

  /** A tree of {@code leafCount} - 1 consecutive splits. Its values are indexed by Gray code. */
  private record Tree(int leafCount, int firstSplit, int firstValue, boolean hasAdditiveLeaf) {}

  private record Subtree(DecisionNode node, int startLeaf) {}

  /** Holds nothing between calls. */
  static final class Buffers {
    private final long[] borderMasks = new long[1 << BORDER_BITS];
    private final long[] codeMasks = new long[Byte.SIZE];
    private final long[] codes = new long[Model.MAX_BATCH_SIZE / Long.BYTES];
    private long[] boundMasks = {};
  }

  /** For fewer rows, descending the trees is less work. */
  final int minRowCount;

  private final Operands operands;

  /** By group of {@link #operands}: the index of its first bound's mask. The last mask is empty. */
  private final int[] boundStarts;

  private final Tree[] trees;

  /** Each split's two bounds, and its borders. */
  private final int[] splitWords;

  private final float[] values;
  private final BitSet additiveValues = new BitSet();

  private MaskedForest(
      List<DecisionNode> roots, Operands operands, Operands.Builder splits, int minRowCount) {
    this.minRowCount = minRowCount;
    this.operands = operands;
    boundStarts = splits.listBoundStarts();
    ToIntBiFunction<DecisionNode, Integer> findBound = splits.indexBounds();
    IntArrayList words = new IntArrayList();
    FloatArrayList allValues = new FloatArrayList();
    trees =
        roots.stream().map(root -> addTree(root, findBound, words, allValues)).toArray(Tree[]::new);
    splitWords = words.toIntArray();
    values = allValues.toFloatArray();
  }

  /** Returns null if masks cannot score these trees, or would be slower for every batch. */
  static @Nullable MaskedForest create(
      List<DecisionNode> roots,
      List<DecisionNode> allSplits,
      Operands operands,
      Operands.Builder splits) {
    if (roots.stream().anyMatch(root -> root.pathCount > MAX_LEAF_COUNT)
        || allSplits.stream().anyMatch(split -> split.rangeStarts.length > 3)) {
      return null;
    }
    long splitCount = roots.stream().mapToLong(root -> root.pathCount - 1).sum();
    // Finding a row's leaf from the masks takes about one step.
    long savedStepCount = roots.stream().mapToLong(root -> root.depth - 1).sum();
    long minRowCount = STEPS_PER_SPLIT * splitCount / Math.max(1, savedStepCount) + 1;
    return minRowCount > Model.MAX_BATCH_SIZE
        ? null
        : new MaskedForest(roots, operands, splits, (int) minRowCount);
  }

  /** Adds the splits breadth first, so that each follows those whose borders it reads. */
  private Tree addTree(
      DecisionNode root,
      ToIntBiFunction<DecisionNode, Integer> findBound,
      IntArrayList words,
      FloatArrayList allValues) {
    int firstSplit = words.size() / SPLIT_WORD_COUNT;
    int firstValue = allValues.size();
    allValues.size(firstValue + Integer.highestOneBit(2 * root.pathCount - 1));
    for (var queue = new ArrayDeque<>(List.of(new Subtree(root, 0))); !queue.isEmpty(); ) {
      DecisionNode node = queue.element().node();
      int start = queue.remove().startLeaf();
      if (node.isLeaf()) {
        int valueIndex = firstValue + (start ^ (start >>> 1));
        allValues.set(valueIndex, node.value);
        additiveValues.set(valueIndex, node.inputIndex == Forest.ADDITIVE_LEAF);
      } else {
        int border = start + node.getChild(0).pathCount;
        words.add(findBound.applyAsInt(node, 1));
        words.add(
            node.rangeStarts.length > 2
                ? findBound.applyAsInt(node, 2)
                : boundStarts[boundStarts.length - 1]);
        words.add(((((start + node.pathCount) << BORDER_BITS) | start) << BORDER_BITS) | border);
        queue.add(new Subtree(node.getChild(0), start));
        queue.add(new Subtree(node.getChild(1), border));
      }
    }
    return new Tree(root.pathCount, firstSplit, firstValue, additiveValues.length() > firstValue);
  }

  /** Applies the trees to {@code margins}. */
  void addTrees(PredictionRecord[] records, Lanes lanes, Buffers buffers, double[] margins) {
    int rowCount = lanes.rowCount;
    int groupCount = boundStarts.length - 1;
    if (buffers.boundMasks.length <= boundStarts[groupCount]) {
      buffers.boundMasks = new long[boundStarts[groupCount] + 1];
    }
    long[] masks = buffers.boundMasks;
    Arrays.fill(masks, 0, boundStarts[groupCount] + 1, 0);
    operands.findRanks(records, lanes);
    for (int row = 0; row < rowCount; row++) {
      for (int group = 0; group < groupCount; group++) {
        masks[boundStarts[group] + operands.getRank(lanes, group, row)] |= 1L << row;
      }
    }
    for (int group = 0; group < groupCount; group++) {
      long laterRows = 0;
      for (int bound = boundStarts[group + 1] - 1; bound >= boundStarts[group]; bound--) {
        laterRows |= masks[bound];
        masks[bound] = laterRows;
      }
    }
    for (Tree tree : trees) {
      computeCodes(tree, rowCount, buffers);
      addLeaves(tree, rowCount, buffers.codes, margins);
    }
  }

  /** Sets one byte of {@code buffers.codes} per row: the Gray code of its leaf's number. */
  private void computeCodes(Tree tree, int rowCount, Buffers buffers) {
    long[] boundMasks = buffers.boundMasks;
    long[] borders = buffers.borderMasks;
    long[] codeMasks = buffers.codeMasks;
    int borderMask = borders.length - 1;
    borders[0] = -1;
    borders[tree.leafCount()] = 0;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      codeMasks[bit] = 0;
    }
    int[] words = splitWords;
    int end = (tree.firstSplit() + tree.leafCount() - 1) * SPLIT_WORD_COUNT;
    for (int offset = tree.firstSplit() * SPLIT_WORD_COUNT;
        offset < end;
        offset += SPLIT_WORD_COUNT) {
      long toSecondChild = boundMasks[words[offset]] ^ boundMasks[words[offset + 1]];
      int word = words[offset + 2];
      long laterRows =
          (borders[(word >>> BORDER_BITS) & borderMask] & toSecondChild)
              | borders[(word >>> (2 * BORDER_BITS)) & borderMask];
      borders[word & borderMask] = laterRows;
      codeMasks[Integer.numberOfTrailingZeros(word) & (codeMasks.length - 1)] ^= laterRows;
    }
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(tree.leafCount() - 1);
    for (int row = 0; row < rowCount; row += Long.BYTES) {
      long codes = 0;
      for (int bit = 0; bit < bitCount; bit++) {
        codes |= SPREAD_BITS[(int) (codeMasks[bit] >>> row) & 0xFF] << bit;
      }
      buffers.codes[row / Long.BYTES] = codes;
    }
  }

  private void addLeaves(Tree tree, int rowCount, long[] codes, double[] margins) {
    boolean hasAdditiveLeaf = tree.hasAdditiveLeaf();
    for (int row = 0; row < rowCount; row++) {
      // A shift takes its distance modulo 64.
      int leaf = tree.firstValue() + ((int) (codes[row >>> 3] >>> (row * Byte.SIZE)) & 0xFF);
      margins[row] =
          hasAdditiveLeaf && additiveValues.get(leaf)
              ? Forest.addOdds(margins[row], values[leaf])
              : margins[row] + values[leaf];
    }
  }
}
