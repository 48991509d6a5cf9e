package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/** Converts trees over bins to a forest over keys, with only the inputs that they use. */
final class ForestBuilder {
  private ForestBuilder() {}

  /** {@code payments} give the nodes' weights. */
  static Forest buildForest(double intercept, List<TreeNode> trees, PaymentSample payments) {
    List<Column> columns = payments.columns();
    // Breadth-first order puts the roots first, and siblings next to each other.
    List<TreeNode> nodes = new ArrayList<>(trees);
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index) instanceof TreeNode.Split split) {
        nodes.add(split.inside());
        nodes.add(split.outside());
      }
    }
    IntArrayList usedColumns = new IntArrayList();
    int[] inputIndexes = new int[nodes.size()];
    long[] lowKeys = new long[nodes.size()];
    long[] highKeys = new long[nodes.size()];
    int[] children = new int[nodes.size()];
    float[] values = new float[nodes.size()];
    float[] weights = new float[nodes.size()];
    double weightSum = payments.sumWeights(payments.rows());
    int nextChild = trees.size();
    ArrayDeque<int[]> rowsByNode =
        new ArrayDeque<>(Collections.nCopies(trees.size(), payments.rows()));
    for (int index = 0; index < nodes.size(); index++) {
      int[] rows = rowsByNode.remove();
      weights[index] = (float) (payments.sumWeights(rows) / weightSum);
      switch (nodes.get(index)) {
        case TreeNode.Leaf leaf -> {
          inputIndexes[index] = Forest.LEAF;
          values[index] = leaf.value();
        }
        case TreeNode.AdditiveLeaf leaf -> {
          inputIndexes[index] = Forest.ADDITIVE_LEAF;
          values[index] = leaf.logOdds();
        }
        case TreeNode.Split split -> {
          if (!usedColumns.contains(split.columnIndex())) {
            usedColumns.add(split.columnIndex());
          }
          inputIndexes[index] = usedColumns.indexOf(split.columnIndex());
          lowKeys[index] = columns.get(split.columnIndex()).getLowerKey(split.lowBin());
          highKeys[index] = columns.get(split.columnIndex()).upperKeys()[split.highBin()];
          children[index] = nextChild;
          nextChild += 2;
          int[] sorted = rows.clone();
          int middle =
              columns
                  .get(split.columnIndex())
                  .partitionRows(
                      sorted,
                      0,
                      rows.length,
                      split.lowBin(),
                      split.highBin(),
                      new int[rows.length]);
          rowsByNode.add(Arrays.copyOf(sorted, middle));
          rowsByNode.add(Arrays.copyOfRange(sorted, middle, rows.length));
        }
      }
    }
    List<Input> inputs =
        usedColumns.intStream().mapToObj(index -> columns.get(index).input()).toList();
    return new Forest(
        intercept,
        inputs,
        IntStream.range(0, trees.size()).toArray(),
        inputIndexes,
        lowKeys,
        highKeys,
        children,
        values,
        weights);
  }
}
