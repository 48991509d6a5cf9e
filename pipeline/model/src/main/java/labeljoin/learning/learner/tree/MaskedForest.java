package labeljoin.learning.learner.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Computes the margins of rows with some columns replaced. It evaluates only the trees that read
 * those, so masking each of 2,000 features in turn costs a few dozen passes of the forest.
 */
public final class MaskedForest {
  private static final int WORK_PER_TREE_ROW = 8;

  /** Trees whose values add up, with their sum by row. */
  private final class Stage {
    final List<TreeNode> trees = new ArrayList<>();
    final List<BitSet> columnsByTree = new ArrayList<>();
    final double[] sums = new double[allRows.length];

    void addTree(TreeNode tree) {
      BitSet readColumns = new BitSet();
      tree.streamSplits().forEach(split -> readColumns.set(split.columnIndex()));
      trees.add(tree);
      columnsByTree.add(readColumns);
      applyTree(tree, columns, allRows, sums);
    }

    void addValues(List<Column> maskedColumns, BitSet mask, int[] rows, double[] margins) {
      for (int row : rows) {
        margins[row] += sums[row];
      }
      for (int index = 0; index < trees.size(); index++) {
        if (columnsByTree.get(index).intersects(mask)) {
          applyTree(trees.get(index).scaleLeaves(-1), columns, rows, margins);
          applyTree(trees.get(index), maskedColumns, rows, margins);
        }
      }
    }
  }

  private final List<Column> columns;
  private final int[] allRows;
  private final Stage base;
  private final List<TreeNode> patterns = new ArrayList<>();
  private final Stage corrections;
  private long workCount;

  /** {@code trees} are base trees, then those of patterns, and then corrections. */
  public MaskedForest(List<Column> columns, double intercept, List<TreeNode> trees) {
    this.columns = columns;
    allRows = IntStream.range(0, columns.getFirst().bins().length).toArray();
    base = new Stage();
    corrections = new Stage();
    Arrays.fill(base.sums, intercept);
    trees.forEach(this::addTree);
  }

  public long getWorkCount() {
    return workCount;
  }

  public void addTree(TreeNode tree) {
    if (tree.streamSplits().anyMatch(split -> split.inside() instanceof TreeNode.AdditiveLeaf)) {
      patterns.add(tree);
    } else {
      (patterns.isEmpty() ? base : corrections).addTree(tree);
    }
  }

  public BitSet findReadColumns() {
    BitSet readColumns = new BitSet();
    base.columnsByTree.forEach(readColumns::or);
    corrections.columnsByTree.forEach(readColumns::or);
    patterns.stream()
        .flatMap(TreeNode::streamSplits)
        .forEach(split -> readColumns.set(split.columnIndex()));
    return readColumns;
  }

  /**
   * Returns an array by row that has the margins of {@code rows}.
   *
   * @param getBin returns the bin that replaces the values of a column in {@code mask}
   */
  public double[] computeMargins(int[] rows, BitSet mask, ToIntFunction<Column> getBin) {
    List<Column> maskedColumns = new ArrayList<>(columns);
    mask.stream()
        .forEach(
            index ->
                maskedColumns.set(
                    index,
                    columns.get(index).withConstantBin(getBin.applyAsInt(columns.get(index)))));
    double[] margins = new double[allRows.length];
    base.addValues(maskedColumns, mask, rows, margins);
    patterns.forEach(tree -> applyTree(tree, maskedColumns, rows, margins));
    corrections.addValues(maskedColumns, mask, rows, margins);
    return margins;
  }

  private void applyTree(TreeNode tree, List<Column> treeColumns, int[] rows, double[] margins) {
    workCount += (long) WORK_PER_TREE_ROW * rows.length;
    tree.addValues(treeColumns, rows.clone(), margins);
  }
}
