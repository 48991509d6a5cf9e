package labeljoin.learning.model;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Forest} at the present time, laid out for scoring. It returns the same bits as {@link
 * Forest#computeMargin} with an event time of {@link Long#MAX_VALUE}. Thread-safe.
 * journal/decisions/scoring-by-column.md has the measurements.
 *
 * <p>Each record becomes {@link Operands}. The trees of a block then descend together, one level at
 * a time, in a {@link TreeHeap}, for all rows at once: see {@link Lanes}. A path that is longer
 * than the block's heap goes on in a heap of subtrees. A large batch of small trees takes a {@link
 * MaskedForest} instead.
 */
final class ServingForest {
  private static final int MAX_BLOCK_DEPTH = 8;
  private static final int SUBTREE_DEPTH = 4;
  private static final int MAX_BLOCK_TREE_COUNT = 512;

  // A leaf is the bits of its value, or a NaN that holds the index of a subtree or additive value.
  private static final int FIRST_SUBTREE = 0x7F800001;
  private static final int FIRST_ADDITIVE_VALUE = 0xFF800001;

  /** Consecutive trees. {@code heapIndexes} has the index in the heap of each. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Block(TreeHeap heap, int[] heapIndexes, boolean hasSubtrees) {}

  /** Holds nothing between calls. */
  private static final class Buffers {
    final MaskedForest.Buffers masks = new MaskedForest.Buffers();
    final Lanes lanes = new Lanes();
    int[] leaves = {};
    int[] pendingLanes = {};
    int[] pendingRowOffsets = {};
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final Forest forest;
  private final Operands operands;
  private final @Nullable MaskedForest masked;
  private final Block[] blocks;
  private final TreeHeap subtrees;
  private final float[] additiveValues;

  ServingForest(Forest forest) {
    this.forest = forest;
    List<DecisionNode> trees = DecisionNode.convertTrees(forest);
    List<DecisionNode> allSplits = listSplits(trees);
    Operands.Builder splits = new Operands.Builder(forest.inputs(), allSplits);
    operands = splits.build();
    masked = MaskedForest.create(trees, allSplits, operands, splits);
    LeafEncoder leaves = new LeafEncoder();
    List<Block> allBlocks = new ArrayList<>();
    for (int start = 0; start < trees.size(); start += MAX_BLOCK_TREE_COUNT) {
      int end = Math.min(trees.size(), start + MAX_BLOCK_TREE_COUNT);
      allBlocks.add(createBlock(trees.subList(start, end), splits, leaves));
    }
    blocks = allBlocks.toArray(Block[]::new);
    leaves.addNestedSubtrees();
    subtrees =
        new TreeHeap(leaves.subtrees, _ -> SUBTREE_DEPTH, splits::getWord, leaves::encodeLeaf);
    additiveValues = leaves.additiveValues.toFloatArray();
  }

  Forest getForest() {
    return forest;
  }

  /** Returns the log-odds of fraud for {@code record}. */
  double computeMargin(PredictionRecord record) {
    double[] margins = new double[1];
    computeMargins(new PredictionRecord[] {record}, 1, margins);
    return margins[0];
  }

  /** Does the same for the first {@code rowCount} records, at most {@link Model#MAX_BATCH_SIZE}. */
  void computeMargins(PredictionRecord[] records, int rowCount, double[] margins) {
    if (operands.getCount() > Operands.MAX_COUNT) {
      long[] keys = new long[forest.inputs().size()];
      for (int row = 0; row < rowCount; row++) {
        margins[row] = forest.computeMargin(records[row], Long.MAX_VALUE, keys);
      }
      return;
    }
    Buffers buffers = BUFFERS.get();
    Lanes lanes = buffers.lanes;
    Arrays.fill(margins, 0, rowCount, forest.intercept());
    if (masked != null && rowCount >= masked.minRowCount) {
      lanes.reset(0, rowCount, operands.getGroupCount(), 0);
      masked.addTrees(records, lanes, buffers.masks, margins);
      return;
    }
    lanes.reset(
        Math.min(MAX_BLOCK_TREE_COUNT, forest.roots().length),
        rowCount,
        operands.getGroupCount(),
        operands.getCount());
    operands.computeOperands(records, lanes);
    for (Block block : blocks) {
      block.heap.descendAll(lanes);
      int[] leaves =
          block.hasSubtrees
              ? descendSubtrees(block.heapIndexes.length * rowCount, buffers)
              : lanes.words;
      for (int row = 0; row < rowCount; row++) {
        margins[row] = addLeaves(block.heapIndexes, leaves, row, rowCount, margins[row]);
      }
    }
  }

  /** Adds the leaves in the order of the trees, as the forest does. */
  private double addLeaves(
      int[] heapIndexes, int[] leaves, int row, int rowCount, double startMargin) {
    double margin = startMargin;
    for (int index : heapIndexes) {
      margin = addLeaf(margin, leaves[index * rowCount + row]);
    }
    return margin;
  }

  private double addLeaf(double margin, int leaf) {
    float value = Float.intBitsToFloat(leaf);
    return Float.isNaN(value)
        ? Forest.addOdds(margin, additiveValues[leaf - FIRST_ADDITIVE_VALUE])
        : margin + value;
  }

  /** Returns the final leaf of each lane, given the leaves of a block's heap. */
  private int[] descendSubtrees(int laneCount, Buffers buffers) {
    Lanes lanes = buffers.lanes;
    if (buffers.leaves.length < laneCount) {
      buffers.leaves = new int[laneCount];
      buffers.pendingLanes = new int[laneCount];
      buffers.pendingRowOffsets = new int[laneCount];
    }
    int[] leaves = buffers.leaves;
    int[] pendingLanes = buffers.pendingLanes;
    System.arraycopy(lanes.words, 0, leaves, 0, laneCount);
    int count = 0;
    for (int lane = 0; lane < laneCount; lane++) {
      // Without a branch: the next lane overwrites this one unless its leaf is a subtree.
      pendingLanes[count] = lane;
      count += countSubtrees(leaves[lane]);
    }
    while (count > 0) {
      for (int index = 0; index < count; index++) {
        int lane = pendingLanes[index];
        lanes.positions[index] = subtrees.layout.roots[0] + (leaves[lane] - FIRST_SUBTREE);
        buffers.pendingRowOffsets[index] = lanes.rowOffsets[lane];
      }
      subtrees.descend(lanes, buffers.pendingRowOffsets, count);
      int pendingCount = 0;
      for (int index = 0; index < count; index++) {
        int lane = pendingLanes[index];
        int leaf = lanes.words[index];
        leaves[lane] = leaf;
        pendingLanes[pendingCount] = lane;
        pendingCount += countSubtrees(leaf);
      }
      count = pendingCount;
    }
    return leaves;
  }

  /** Returns 1 if {@code leaf} refers to a subtree, and otherwise 0. */
  private static int countSubtrees(int leaf) {
    return (int) ((FIRST_SUBTREE - 1L - leaf) >>> 63);
  }

  private static int getBlockDepth(DecisionNode tree) {
    return Math.min(MAX_BLOCK_DEPTH, tree.depth);
  }

  private static List<DecisionNode> listSplits(List<DecisionNode> trees) {
    List<DecisionNode> splits = new ArrayList<>();
    Set<DecisionNode> visited = new ObjectOpenHashSet<>();
    for (ArrayDeque<DecisionNode> stack = new ArrayDeque<>(trees); !stack.isEmpty(); ) {
      DecisionNode node = stack.pop();
      if (!node.isLeaf() && visited.add(node)) {
        splits.add(node);
        stack.push(node.getChild(0));
        stack.push(node.getChild(1));
      }
    }
    return splits;
  }

  private static Block createBlock(
      List<DecisionNode> trees, Operands.Builder splits, LeafEncoder leaves) {
    List<Integer> order =
        IntStream.range(0, trees.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> -getBlockDepth(trees.get(index))))
            .toList();
    int[] heapIndexes = new int[trees.size()];
    for (int index = 0; index < heapIndexes.length; index++) {
      heapIndexes[order.get(index)] = index;
    }
    return new Block(
        new TreeHeap(
            order.stream().map(trees::get).toList(),
            ServingForest::getBlockDepth,
            splits::getWord,
            leaves::encodeLeaf),
        heapIndexes,
        trees.stream().anyMatch(tree -> tree.depth > MAX_BLOCK_DEPTH));
  }

  /** Numbers the subtrees and the additive values that leaves refer to. */
  private static final class LeafEncoder {
    final List<DecisionNode> subtrees = new ArrayList<>();
    final FloatArrayList additiveValues = new FloatArrayList();
    private final Object2IntMap<DecisionNode> codes = new Object2IntOpenHashMap<>();

    int encodeLeaf(DecisionNode node) {
      // Adding NaN as odds gives NaN too.
      if (node.inputIndex == Forest.LEAF && !Float.isNaN(node.value)) {
        return Float.floatToIntBits(node.value);
      } else if (!codes.containsKey(node) && node.isLeaf()) {
        codes.put(node, FIRST_ADDITIVE_VALUE + additiveValues.size());
        additiveValues.add(node.value);
      } else if (!codes.containsKey(node)) {
        codes.put(node, FIRST_SUBTREE + subtrees.size());
        subtrees.add(node);
      }
      return codes.getInt(node);
    }

    /** Adds the subtrees below the subtrees, at any depth. */
    void addNestedSubtrees() {
      for (int index = 0; index < subtrees.size(); index++) {
        encodeDescendants(subtrees.get(index), SUBTREE_DEPTH);
      }
    }

    private void encodeDescendants(DecisionNode node, int depth) {
      if (depth == 0 || node.isLeaf()) {
        encodeLeaf(node);
      } else {
        encodeDescendants(node.getChild(0), depth - 1);
        encodeDescendants(node.getChild(1), depth - 1);
      }
    }
  }
}
