package labeljoin.learning.model;

import java.util.Arrays;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;

/**
 * A {@link Forest} at the present time, laid out for scoring many records at once. It returns the
 * same bits as {@link Forest#computeMargin} with an event time of {@link Long#MAX_VALUE}.
 * Thread-safe. journal/scoring-by-column.md has the measurements.
 *
 * <p>A set of rows is a bit mask, so each split is evaluated once for all rows, without a branch:
 *
 * <ol>
 *   <li>For each bound of each input, a mask holds the rows whose key is at least that bound.
 *   <li>A tree's leaves are numbered from left to right. Each split is the border before one leaf,
 *       and yields the rows that end in that leaf or a later one.
 *   <li>Crossing a border flips one bit of the leaf number's Gray code. So XORing the borders'
 *       masks gives each bit of that code for all rows, and the code indexes the leaf values.
 * </ol>
 */
final class ServingForest {
  private static final int MAX_ROW_COUNT = Model.MAX_BATCH_SIZE;

  /** For fewer rows, following one path per tree is less work than evaluating every split. */
  private static final int MIN_COLUMN_ROW_COUNT = 4;

  private static final int BORDER_BITS = 9;
  private static final int BORDER_MASK = (1 << BORDER_BITS) - 1;
  private static final int SPLIT_WORD_COUNT = 3;

  /** Maps bit i of the index to the lowest bit of byte i. */
  private static final long[] SPREAD_BITS =
      IntStream.range(0, 1 << Byte.SIZE)
          .mapToLong(bits -> Long.expand(bits, 0x0101010101010101L))
          .toArray();

  /** Holds nothing between calls. */
  private static final class Buffers {
    final long[] column = new long[MAX_ROW_COUNT];
    final long[] borderMasks = new long[BORDER_MASK + 1];
    final long[] codeMasks = new long[Byte.SIZE];
    final long[] codes = new long[MAX_ROW_COUNT / Long.BYTES];
    long[] boundMasks = {};
    long[][] keysByRow = {{}};
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final Forest forest;
  private final ForestLayout layout;

  /** Each split's masks of its low bound and of the bound after its range, and its borders. */
  private final int[] splitWords;

  ServingForest(Forest forest) {
    this.forest = forest;
    layout = new ForestLayout(forest);
    splitWords = layout.splits.stream().flatMapToInt(this::encodeSplit).toArray();
  }

  Forest getForest() {
    return forest;
  }

  private IntStream encodeSplit(ForestLayout.Split split) {
    int input = forest.inputIndexes()[split.node()];
    int start = layout.boundStarts[input];
    int end = layout.boundStarts[input + 1] - 1;
    return IntStream.of(
        findBound(start, end, forest.lowKeys()[split.node()]),
        findBound(start, end, forest.highKeys()[split.node()]) + 1,
        (((split.endLeaf() << BORDER_BITS) | split.startLeaf()) << BORDER_BITS) | split.border());
  }

  /** Returns the log-odds of fraud for {@code record}. */
  double computeMargin(PredictionRecord record) {
    long[] keys = getBuffers().keysByRow[0];
    for (int input : layout.usedInputs) {
      keys[input] = forest.inputs().get(input).computeKey(record, Long.MAX_VALUE);
    }
    double margin = forest.intercept();
    for (int root : forest.roots()) {
      margin = forest.applyTree(root, keys, margin);
    }
    return margin;
  }

  /** Does the same for the first {@code rowCount} records, at most {@link #MAX_ROW_COUNT}. */
  void computeMargins(PredictionRecord[] records, int rowCount, double[] margins) {
    if (rowCount < MIN_COLUMN_ROW_COUNT) {
      for (int row = 0; row < rowCount; row++) {
        margins[row] = computeMargin(records[row]);
      }
      return;
    }
    Buffers buffers = getBuffers();
    for (int input : layout.usedInputs) {
      computeBoundMasks(input, records, rowCount, buffers);
    }
    Arrays.fill(margins, 0, rowCount, forest.intercept());
    for (ForestLayout.Tree tree : layout.trees) {
      if (tree.leafCount() > 0) {
        computeCodes(tree, rowCount, buffers);
        addLeaves(tree, rowCount, buffers.codes, margins);
      } else {
        for (int row = 0; row < rowCount; row++) {
          margins[row] = forest.applyTree(tree.root(), buffers.keysByRow[row], margins[row]);
        }
      }
    }
  }

  private Buffers getBuffers() {
    Buffers buffers = BUFFERS.get();
    if (buffers.boundMasks.length < layout.bounds.length) {
      buffers.boundMasks = new long[layout.bounds.length];
    }
    if (buffers.keysByRow[0].length <= forest.inputs().size()) {
      buffers.keysByRow = new long[MAX_ROW_COUNT][forest.inputs().size() + 1];
    }
    return buffers;
  }

  private void computeBoundMasks(
      int inputIndex, PredictionRecord[] records, int rowCount, Buffers buffers) {
    Input input = forest.inputs().get(inputIndex);
    long[] column = buffers.column;
    for (int row = 0; row < rowCount; row++) {
      column[row] = input.computeKey(records[row], Long.MAX_VALUE);
    }
    for (int row = 0; layout.hasLargeTree && row < rowCount; row++) {
      buffers.keysByRow[row][inputIndex] = column[row];
    }
    long[] masks = buffers.boundMasks;
    int start = layout.boundStarts[inputIndex];
    int end = layout.boundStarts[inputIndex + 1] - 1;
    Arrays.fill(masks, start, end + 1, 0);
    for (int row = 0; row < rowCount; row++) {
      masks[findBound(start, end, column[row])] |= 1L << row;
    }
    long laterRows = 0;
    for (int bound = end - 1; bound >= start; bound--) {
      laterRows |= masks[bound];
      masks[bound] = laterRows;
    }
  }

  /**
   * Returns the index of the highest bound up to {@code key}, from {@code start} before {@code
   * end}.
   */
  private int findBound(int start, int end, long key) {
    long[] bounds = layout.bounds;
    int index = start;
    // A binary search without branches on the data, which would be mispredicted half of the time.
    for (int count = end - start; count > 1; count -= count >>> 1) {
      int half = count >>> 1;
      long bound = bounds[index + half];
      long difference = key - bound;
      index += half & ~(int) ((difference ^ ((key ^ bound) & (difference ^ key))) >> 63);
    }
    return index;
  }

  /** Sets one byte of {@code buffers.codes} per row: the Gray code of its leaf's number. */
  private void computeCodes(ForestLayout.Tree tree, int rowCount, Buffers buffers) {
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
      long outside = ~boundMasks[words[offset]] | boundMasks[words[offset + 1]];
      int word = words[offset + 2];
      long laterRows =
          (borders[(word >>> BORDER_BITS) & borderMask] & outside)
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

  private void addLeaves(ForestLayout.Tree tree, int rowCount, long[] codes, double[] margins) {
    float[] values = layout.values;
    boolean hasAdditiveLeaf = tree.hasAdditiveLeaf();
    for (int row = 0; row < rowCount; row++) {
      // A shift takes its distance modulo 64.
      int leaf = tree.firstValue() + ((int) (codes[row >>> 3] >>> (row * Byte.SIZE)) & 0xFF);
      margins[row] =
          hasAdditiveLeaf && layout.additiveValues.get(leaf)
              ? Forest.addOdds(margins[row], values[leaf])
              : margins[row] + values[leaf];
    }
  }
}
