package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;

/**
 * Makes the score of a missing value the expectation over its values.
 *
 * <p>Whichever branches a missing value takes, they give the score of some particular value. So the
 * payments that have the feature are scored with and without it, and a tree adds the offset that
 * makes both means equal. No label takes part, so immature rows cannot move it, and it exists
 * before any row lacks the feature.
 *
 * <p>The offsets of correlated features do not add up. So each set of features that is missing
 * together gets a further one.
 */
final class MissingValues {
  private static final int DRAWN_ROW_COUNT = 4096;

  /** This many of the newest rows show which features are missing together. */
  private static final int NEWEST_ROW_COUNT = 256;

  private static final int ITERATION_COUNT = 8;
  private static final int WORK_PER_TREE_ROW = 8;

  private final PaymentSample payments;
  private final double intercept;
  private final double[] importances;
  private long workCount;

  /** {@code trees} only tell which payments matter most to a mean score. */
  MissingValues(PaymentSample payments, double intercept, List<TreeNode> trees) {
    this.payments = payments;
    this.intercept = intercept;
    double[] margins = computeMargins(payments, trees);
    double meanScore = payments.sumScores(margins, 0) / Arrays.stream(payments.weights()).sum();
    importances =
        Arrays.stream(margins)
            .map(margin -> meanScore + Observations.computeSigmoid(margin))
            .toArray();
  }

  long getWorkCount() {
    return workCount;
  }

  PaymentSample drawPayments() {
    return payments.drawRows(payments.listRows(), importances, DRAWN_ROW_COUNT);
  }

  /**
   * Returns the trees to append to {@code trees}.
   *
   * @param includesUnseen whether to cover the features that no row lacks
   */
  List<TreeNode> fitOffsets(List<TreeNode> trees, boolean includesUnseen) {
    List<TreeNode> allTrees = new ArrayList<>(trees);
    for (List<Integer> group : listGroups(trees)) {
      int[] rows = selectPresentRows(group);
      if (rows.length > 0 && (includesUnseen || rows.length < importances.length)) {
        TreeNode tree = new TreeNode.Leaf((float) solveOffset(allTrees, rows, group, _ -> 0));
        for (int columnIndex : group) {
          tree = new TreeNode.Split(columnIndex, 0, 0, tree, new TreeNode.Leaf(0));
        }
        allTrees.add(tree);
      }
    }
    return List.copyOf(allTrees.subList(trees.size(), allTrees.size()));
  }

  /** Returns the same offset for a value of a string feature that no row has. */
  double solveUnseenOffset(List<TreeNode> trees, int columnIndex) {
    List<Integer> group = List.of(columnIndex);
    // Such a value is in the last category, and has the risk level 0.
    return solveOffset(
        trees,
        selectPresentRows(group),
        group,
        column -> column.categorical() ? column.upperKeys().length - 1 : column.findBin(0));
  }

  private int[] selectPresentRows(List<Integer> group) {
    return IntStream.range(0, importances.length).filter(row -> hasAnyValue(group, row)).toArray();
  }

  /**
   * Returns the offset that restores the mean score of {@code rows} after the features of {@code
   * group} are replaced.
   *
   * @param getBin returns the replacement for a column of those features
   */
  private double solveOffset(
      List<TreeNode> trees, int[] rows, List<Integer> group, ToIntFunction<Column> getBin) {
    PaymentSample drawn = payments.drawRows(rows, importances, DRAWN_ROW_COUNT);
    if (drawn.weights().length == 0) {
      return 0;
    }
    List<Column> maskedColumns = new ArrayList<>(drawn.columns());
    maskedColumns.replaceAll(
        column ->
            group.stream().anyMatch(index -> getInput(index).hasSameSource(column.input()))
                ? column.withConstantBin(getBin.applyAsInt(column))
                : column);
    double targetLogit = computeMeanLogit(drawn, computeMargins(drawn, trees), 0);
    double[] margins = computeMargins(new PaymentSample(maskedColumns, drawn.weights()), trees);
    double offset = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      offset += targetLogit - computeMeanLogit(drawn, margins, offset);
    }
    return offset;
  }

  /**
   * Returns sets of column indexes, smallest first: each feature that the trees use, those that the
   * newest rows lack together with it, all of the caller's features, and all derived ones.
   */
  private List<List<Integer>> listGroups(List<TreeNode> trees) {
    List<Integer> used = new ArrayList<>();
    for (int index :
        trees.stream()
            .flatMap(TreeNode::streamSplits)
            .mapToInt(TreeNode.Split::columnIndex)
            .sorted()
            .distinct()
            .toArray()) {
      Input input = getInput(index);
      if ((input.kind() == Input.Kind.FEATURE || input.kind() == Input.Kind.DERIVED_FEATURE)
          && used.stream().noneMatch(other -> getInput(other).hasSameSource(input))) {
        used.add(index);
      }
    }
    Set<List<Integer>> groups = new LinkedHashSet<>();
    for (int index : used) {
      int[] rows =
          IntStream.range(Math.max(0, importances.length - NEWEST_ROW_COUNT), importances.length)
              .filter(row -> isMissing(index, row))
              .toArray();
      groups.add(List.of(index));
      groups.add(
          selectColumns(
              used,
              other ->
                  2 * Arrays.stream(rows).filter(row -> isMissing(other, row)).count()
                      > rows.length));
      groups.add(selectColumns(used, other -> getInput(other).kind() == getInput(index).kind()));
    }
    groups.remove(List.<Integer>of());
    return groups.stream().sorted(Comparator.comparingInt(List::size)).toList();
  }

  private static List<Integer> selectColumns(List<Integer> indexes, Predicate<Integer> condition) {
    return indexes.stream().filter(condition).toList();
  }

  private boolean hasAnyValue(List<Integer> group, int row) {
    for (int columnIndex : group) {
      if (!isMissing(columnIndex, row)) {
        return true;
      }
    }
    return false;
  }

  private boolean isMissing(int columnIndex, int row) {
    return payments.columns().get(columnIndex).bins()[row] == 0;
  }

  private Input getInput(int columnIndex) {
    return payments.columns().get(columnIndex).input();
  }

  private double[] computeMargins(PaymentSample sample, List<TreeNode> trees) {
    workCount += (long) WORK_PER_TREE_ROW * sample.weights().length * trees.size();
    return sample.computeMargins(intercept, trees);
  }

  private static double computeMeanLogit(PaymentSample sample, double[] margins, double offset) {
    return Observations.computeLogit(
        Math.min(Observations.MAX_PROBABILITY, sample.sumScores(margins, offset)));
  }
}
