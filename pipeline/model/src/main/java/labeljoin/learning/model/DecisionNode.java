package labeljoin.learning.model;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link Forest} at the present time. Splits on time are resolved, and a search over
 * one input that has only two outcomes, such as an imported categorical split, is one node again.
 * Nodes are shared, and compared by identity. Immutable.
 */
@SuppressWarnings("ReferenceEquality")
final class DecisionNode {
  /** As in {@link Forest#inputIndexes}. */
  final int inputIndex;

  final float value;

  /** Ascending from {@link Input#MISSING}. Range i leads to the child i mod 2. */
  final long[] rangeStarts;

  /** The number of splits on the longest path to a leaf. */
  final int depth;

  /** The number of paths to a leaf, up to 2 to the power of 29. */
  final int pathCount;

  private final @Nullable DecisionNode firstChild;
  private final @Nullable DecisionNode secondChild;

  private DecisionNode(int leafKind, float value) {
    inputIndex = leafKind;
    this.value = value;
    rangeStarts = LongArrays.EMPTY_ARRAY;
    depth = 0;
    pathCount = 1;
    firstChild = null;
    secondChild = null;
  }

  private DecisionNode(
      int inputIndex, long[] rangeStarts, DecisionNode first, DecisionNode second) {
    this.inputIndex = inputIndex;
    value = 0;
    this.rangeStarts = rangeStarts;
    depth = 1 + Math.max(first.depth, second.depth);
    pathCount = Math.min(1 << 29, first.pathCount + second.pathCount);
    firstChild = first;
    secondChild = second;
  }

  /** Returns the root of each tree. */
  static List<DecisionNode> convertTrees(Forest forest) {
    DecisionNode[] nodes = new DecisionNode[forest.children().length];
    // A forest shares a subtree by copying its root, so equal copies must become one node.
    Long2ObjectMap<DecisionNode> leavesByBits = new Long2ObjectOpenHashMap<>();
    int[] parentsByChild = new int[nodes.length];
    for (int node = nodes.length - 1; node >= 0; node--) {
      int inputIndex = forest.inputIndexes()[node];
      if (inputIndex < 0) {
        float value = forest.values()[node];
        nodes[node] =
            leavesByBits.computeIfAbsent(
                (long) Float.floatToIntBits(value) << 1 | (inputIndex & 1),
                _ -> new DecisionNode(inputIndex, value));
        continue;
      }
      int other = parentsByChild[forest.children()[node]];
      parentsByChild[forest.children()[node]] = node;
      boolean isCopy =
          other > node
              && forest.inputIndexes()[other] == inputIndex
              && forest.lowKeys()[other] == forest.lowKeys()[node]
              && forest.highKeys()[other] == forest.highKeys()[node];
      nodes[node] = isCopy ? nodes[other] : convertSplit(forest, node, nodes);
    }
    return Arrays.stream(forest.roots()).mapToObj(root -> nodes[root]).toList();
  }

  boolean isLeaf() {
    return inputIndex < 0;
  }

  DecisionNode getChild(int index) {
    return Objects.requireNonNull(index % 2 == 0 ? firstChild : secondChild);
  }

  private static DecisionNode convertSplit(Forest forest, int node, DecisionNode[] nodes) {
    int inputIndex = forest.inputIndexes()[node];
    long low = forest.lowKeys()[node];
    long high = forest.highKeys()[node];
    DecisionNode inside = nodes[forest.children()[node]];
    DecisionNode outside = nodes[forest.children()[node] + 1];
    Input input = forest.inputs().get(inputIndex);
    if (input.kind() == Input.Kind.EVENT_TIME
        && input.riskTable() == null
        && input.categories() == null) {
      return high == Long.MAX_VALUE ? inside : outside;
    }
    boolean mergesInside = inside.isMergeable(inputIndex, outside);
    boolean mergesOutside = outside.isMergeable(inputIndex, inside);
    // After the highest key, high + 1 wraps around to the lowest, which is a start anyway.
    LongArrayList candidates = LongArrayList.of(Input.MISSING, low, high + 1);
    if (mergesInside) {
      candidates.addElements(candidates.size(), inside.rangeStarts);
    }
    if (mergesOutside) {
      candidates.addElements(candidates.size(), outside.rangeStarts);
    }
    candidates.sort(null);
    LongArrayList starts = new LongArrayList(2);
    DecisionNode[] children = new DecisionNode[2];
    for (int index = 0; index < candidates.size(); index++) {
      long key = candidates.getLong(index);
      boolean isInside = key >= low && key <= high;
      DecisionNode next = isInside ? inside : outside;
      if (isInside ? mergesInside : mergesOutside) {
        int range = Arrays.binarySearch(next.rangeStarts, key);
        next = next.getChild(range < 0 ? ~range - 1 : range);
      }
      if (starts.isEmpty() || next != children[(starts.size() - 1) % 2]) {
        children[starts.size() % 2] = next;
        starts.add(key);
      }
    }
    return starts.size() == 1
        ? children[0]
        : new DecisionNode(inputIndex, starts.toLongArray(), children[0], children[1]);
  }

  /** Returns whether this node and {@code sibling} together lead to only this one's children. */
  private boolean isMergeable(int parentInputIndex, DecisionNode sibling) {
    return inputIndex == parentInputIndex
        && (hasChild(sibling) || (sibling.inputIndex == inputIndex && hasSameChildren(sibling)));
  }

  private boolean hasSameChildren(DecisionNode other) {
    return hasChild(other.firstChild) && hasChild(other.secondChild);
  }

  private boolean hasChild(@Nullable DecisionNode node) {
    return firstChild == node || secondChild == node;
  }
}
