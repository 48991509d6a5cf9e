package labeljoin.learning.learner.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Fits the leaves of strong splits once more, without a learning rate or a significance test.
 *
 * <p>Boosting approaches an effect in small steps and stops when the rest is insignificant, so it
 * leaves every effect about three standard errors short. The test is needed to select a split, but
 * not to estimate one that is already certain.
 */
final class LeafRefitter {
  private static final int MAX_TREE_COUNT = 12;
  private static final int PASS_COUNT = 3;

  private final List<Column> columns;
  private final Observations observations;
  private final SequencedSet<TreeNode> structures = new LinkedHashSet<>();
  private final double[] gradients;
  private final double[] hessians;
  private final int[] rows;
  private final int[] rowBuffer;

  LeafRefitter(List<Column> columns, Observations observations) {
    this.columns = columns;
    this.observations = observations;
    gradients = new double[observations.getCount()];
    hessians = new double[gradients.length];
    rows = new int[gradients.length];
    rowBuffer = new int[gradients.length];
  }

  /**
   * Adds the splits of {@code structure}. Beyond the limit the earliest is dropped: later trees
   * have already corrected it the most.
   */
  void addTree(TreeNode structure) {
    if (structure instanceof TreeNode.Split) {
      structures.addLast(clearLeaves(structure));
    }
    if (structures.size() > MAX_TREE_COUNT) {
      structures.removeFirst();
    }
  }

  /** Returns the number of times that {@link #fitTrees} computes every row's gradient. */
  int getStepCount() {
    return PASS_COUNT * structures.size();
  }

  /** Returns a tree for each structure, and adds their values to the observations' margins. */
  List<TreeNode> fitTrees() {
    List<TreeNode> trees = new ArrayList<>(structures);
    for (int step = 0; step < getStepCount(); step++) {
      observations.computeGradients(gradients, hessians);
      Arrays.setAll(rows, row -> row);
      int index = step % trees.size();
      trees.set(index, updateLeaves(trees.get(index), 0, rows.length));
    }
    return trees;
  }

  private static TreeNode clearLeaves(TreeNode node) {
    return node instanceof TreeNode.Split split
        ? new TreeNode.Split(
            split.columnIndex(),
            split.lowBin(),
            split.highBin(),
            clearLeaves(split.inside()),
            clearLeaves(split.outside()))
        : new TreeNode.Leaf(0);
  }

  private TreeNode updateLeaves(TreeNode node, int start, int end) {
    if (node instanceof TreeNode.Split split) {
      int middle =
          columns
              .get(split.columnIndex())
              .partitionRows(rows, start, end, split.lowBin(), split.highBin(), rowBuffer);
      return new TreeNode.Split(
          split.columnIndex(),
          split.lowBin(),
          split.highBin(),
          updateLeaves(split.inside(), start, middle),
          updateLeaves(split.outside(), middle, end));
    }
    double gradient = 0;
    double hessian = 0;
    for (int index = start; index < end; index++) {
      gradient += gradients[rows[index]];
      hessian += hessians[rows[index]];
    }
    double step = TreeGrower.computeLeafStep(gradient, hessian + TreeGrower.RIDGE);
    for (int index = start; index < end; index++) {
      observations.margins[rows[index]] += step;
    }
    return new TreeNode.Leaf((float) (((TreeNode.Leaf) node).value() + step));
  }
}
