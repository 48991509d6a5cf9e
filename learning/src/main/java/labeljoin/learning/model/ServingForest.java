package labeljoin.learning.model;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.record.PredictionRecord;

/**
 * A {@link Forest} at the present time, laid out for scoring. It returns the same bits as {@link
 * Forest#computeMargin} with an event time of {@link Long#MAX_VALUE}. Thread-safe.
 *
 * <p>Walking one tree at a time is a chain of dependent loads and mispredicted branches. Here all
 * trees descend one level per pass, without branches, so their loads overlap. A leaf leads to
 * itself. Splits on time are resolved in advance, and inputs that no split reads are not computed.
 */
final class ServingForest {
  /** A node is its low key, its high key minus that, and (first child << 32 | key index). */
  private static final int NODE_WORD_COUNT = 3;

  /** Holds nothing between calls. */
  private static final class Buffers {
    long[] keys = new long[1];
    int[] nodes = new int[0];
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final double intercept;
  private final Input[] inputs;
  private final long[] nodeWords;
  private final float[] values;
  private final boolean[] additive;

  /** The roots by descending depth, so that the trees of each level are a prefix. */
  private final int[] sortedRoots;

  private final int[] treeCountsByLevel;

  /** For each tree in the order of summation, its index in {@link #sortedRoots}. */
  private final int[] sortedIndexes;

  ServingForest(Forest forest) {
    Layout layout = new Layout(forest);
    int[] roots = Arrays.stream(forest.roots()).map(layout::skipConstantSplits).toArray();
    int[] depths = layout.computeDepths();
    int[] trees =
        IntStream.range(0, roots.length)
            .boxed()
            .sorted(Comparator.comparingInt(tree -> -depths[roots[tree]]))
            .mapToInt(Integer::intValue)
            .toArray();
    sortedRoots = new int[trees.length];
    sortedIndexes = new int[trees.length];
    treeCountsByLevel = new int[trees.length == 0 ? 0 : depths[roots[trees[0]]]];
    for (int index = 0; index < trees.length; index++) {
      int root = roots[trees[index]];
      sortedRoots[index] = layout.addTree(root);
      sortedIndexes[trees[index]] = index;
      Arrays.fill(treeCountsByLevel, 0, depths[root], index + 1);
    }
    intercept = forest.intercept();
    inputs = layout.inputs.toArray(Input[]::new);
    nodeWords = layout.words.toLongArray();
    values = layout.values.toFloatArray();
    additive = new boolean[values.length];
    layout.additiveNodes.stream().forEach(node -> additive[node] = true);
  }

  /** Returns the log-odds of fraud for {@code record}. */
  double computeMargin(PredictionRecord record) {
    Buffers buffers = BUFFERS.get();
    if (buffers.keys.length < inputs.length) {
      buffers.keys = new long[inputs.length];
    }
    if (buffers.nodes.length < sortedRoots.length) {
      buffers.nodes = new int[sortedRoots.length];
    }
    long[] keys = buffers.keys;
    int[] nodes = buffers.nodes;
    for (int index = 0; index < inputs.length; index++) {
      keys[index] = inputs[index].computeKey(record, Long.MAX_VALUE);
    }
    System.arraycopy(sortedRoots, 0, nodes, 0, sortedRoots.length);
    for (int treeCount : treeCountsByLevel) {
      descendOneLevel(nodes, treeCount, keys);
    }
    double margin = intercept;
    for (int index : sortedIndexes) {
      int node = nodes[index];
      margin = additive[node] ? Forest.addOdds(margin, values[node]) : margin + values[node];
    }
    return margin;
  }

  private void descendOneLevel(int[] nodes, int treeCount, long[] keys) {
    long[] words = nodeWords;
    for (int tree = 0; tree < treeCount; tree++) {
      int offset = nodes[tree] * NODE_WORD_COUNT;
      long link = words[offset + 2];
      long span = words[offset + 1];
      long distance = keys[(int) link] - words[offset];
      // The borrow of span - distance: 1 exactly if the key is outside the node's range.
      long outside = ((~span & distance) | (~(span ^ distance) & (span - distance))) >>> 63;
      nodes[tree] = (int) ((link >>> 32) + outside);
    }
  }

  /** Copies the nodes that the present time can reach. */
  private static final class Layout {
    final List<Input> inputs = new ArrayList<>();
    final LongArrayList words = new LongArrayList();
    final FloatArrayList values = new FloatArrayList();
    final BitSet additiveNodes = new BitSet();
    private final Forest forest;
    private final int[] keyIndexes;

    /** For each node of the forest, the copy of its first child, or 0. */
    private final int[] copiedChildren;

    Layout(Forest forest) {
      this.forest = forest;
      keyIndexes = new int[forest.inputs().size()];
      Arrays.fill(keyIndexes, -1);
      copiedChildren = new int[forest.children().length];
    }

    /**
     * Returns the first node from {@code start} that is a leaf or whose branch depends on the
     * record.
     */
    int skipConstantSplits(int start) {
      int node = start;
      while (!isLeaf(node) && (isTimeSplit(node) || hasEmptyRange(node))) {
        boolean inside = !hasEmptyRange(node) && forest.highKeys()[node] == Long.MAX_VALUE;
        node = forest.children()[node] + (inside ? 0 : 1);
      }
      return node;
    }

    private boolean isTimeSplit(int node) {
      return getInput(node).kind() == Input.Kind.EVENT_TIME && getInput(node).riskTable() == null;
    }

    private boolean hasEmptyRange(int node) {
      return forest.lowKeys()[node] > forest.highKeys()[node];
    }

    /** Returns, for each node of the forest, the most splits on a path from it. */
    int[] computeDepths() {
      int[] depths = new int[copiedChildren.length];
      for (int node = depths.length - 1; node >= 0; node--) {
        if (!isLeaf(node)) {
          depths[node] = 1 + Math.max(depths[getChild(node, 0)], depths[getChild(node, 1)]);
        }
      }
      return depths;
    }

    /** Copies a tree breadth first, and returns the copy of its root. */
    int addTree(int root) {
      int first = values.size();
      IntArrayList queue = IntArrayList.of(root);
      for (int index = 0; index < queue.size(); index++) {
        int node = queue.getInt(index);
        if (isLeaf(node)) {
          additiveNodes.set(first + index, forest.inputIndexes()[node] == Forest.ADDITIVE_LEAF);
          addNode(0, -1, first + index, 0, forest.values()[node]);
          continue;
        }
        if (copiedChildren[node] == 0) {
          copiedChildren[node] = first + queue.size();
          queue.add(getChild(node, 0));
          queue.add(getChild(node, 1));
        }
        long lowKey = forest.lowKeys()[node];
        addNode(
            lowKey, forest.highKeys()[node] - lowKey, copiedChildren[node], findKeyIndex(node), 0);
      }
      return first;
    }

    private void addNode(long lowKey, long span, int child, int keyIndex, float value) {
      words.add(lowKey);
      words.add(span);
      words.add((long) child << 32 | keyIndex);
      values.add(value);
    }

    private int findKeyIndex(int node) {
      int input = forest.inputIndexes()[node];
      if (keyIndexes[input] < 0) {
        keyIndexes[input] = inputs.size();
        inputs.add(getInput(node));
      }
      return keyIndexes[input];
    }

    private boolean isLeaf(int node) {
      return forest.inputIndexes()[node] < 0;
    }

    private Input getInput(int node) {
      return forest.inputs().get(forest.inputIndexes()[node]);
    }

    private int getChild(int node, int side) {
      return skipConstantSplits(forest.children()[node] + side);
    }
  }
}
