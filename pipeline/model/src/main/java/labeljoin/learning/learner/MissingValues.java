package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Dataset;
import labeljoin.learning.learner.tree.MaskedForest;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeGrower;
import labeljoin.learning.learner.tree.TreeNode;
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
 * together gets a further one. journal/decisions/missing-values.md has the alternatives.
 */
final class MissingValues {
  private static final int DRAWN_ROW_COUNT = 4096;

  /** This many of the newest rows show which features are missing now. */
  private static final int NEWEST_ROW_COUNT = 256;

  /** A sparse schema has as many sets as features, and each costs a node for each member. */
  private static final int MAX_OBSERVED_GROUP_COUNT = 8;

  private static final int ITERATION_COUNT = 8;

  private final Schema schema;
  private final PaymentSample payments;
  private final MaskedForest forest;

  /** By row: how much it matters to a mean score, with or without some feature. */
  private final double[] importances;

  MissingValues(Schema schema, PaymentSample payments, double intercept, List<TreeNode> trees) {
    this.schema = schema;
    this.payments = payments;
    forest = new MaskedForest(payments.columns(), intercept, trees);
    double[] margins = forest.computeMargins(payments.rows(), new BitSet(), _ -> 0);
    double meanScore = payments.computeMeanScore(margins, 0);
    importances =
        Arrays.stream(margins)
            .map(margin -> meanScore + Observations.computeSigmoid(margin))
            .toArray();
  }

  long getWorkCount() {
    return forest.getWorkCount();
  }

  PaymentSample drawPayments() {
    return payments.drawRows(payments.rows(), importances, DRAWN_ROW_COUNT);
  }

  /** Appends a tree to those that the offsets are computed for. */
  void addTree(TreeNode tree) {
    forest.addTree(tree);
  }

  /**
   * Appends the trees of the offsets, and returns them.
   *
   * @param includesUnseen whether to cover the sets of features that no row lacks
   */
  List<TreeNode> fitOffsets(boolean includesUnseen) {
    List<TreeNode> trees = new ArrayList<>();
    for (List<Integer> group : listGroups()) {
      int[] rows = selectPresentRows(group);
      if (rows.length > 0 && (includesUnseen || rows.length < payments.rows().length)) {
        TreeNode tree = new TreeNode.Leaf((float) solveOffset(rows, group, _ -> 0));
        for (int columnIndex : group) {
          tree = new TreeNode.Split(columnIndex, 0, 0, tree, new TreeNode.Leaf(0));
        }
        trees.add(tree);
        addTree(tree);
      }
    }
    return trees;
  }

  /**
   * Returns the names of the features whose missing rows have significantly more or less fraud than
   * the margins of {@code training} explain. The model ignores that, since a request cannot tell it
   * from an outage.
   */
  List<String> listPredictiveAbsences(Dataset training) {
    Set<String> names = new LinkedHashSet<>();
    for (Column column : training.columns()) {
      if (column.input().kind() == Input.Kind.FEATURE
          && hasStrongResidual(
              training.observations(),
              IntStream.range(0, column.bins().length)
                  .filter(row -> column.bins()[row] == 0)
                  .toArray())) {
        names.add(schema.features().get(column.input().index()).name());
      }
    }
    return List.copyOf(names);
  }

  /** Returns whether {@code rows} have significantly more or less fraud than their margins. */
  static boolean hasStrongResidual(Observations observations, int[] rows) {
    double gradient = 0;
    double hessian = TreeGrower.RIDGE;
    for (int row : rows) {
      double probability = observations.computeProbability(row, observations.margins[row]);
      gradient += (observations.labels[row] ? 1 : 0) - probability;
      hessian += probability * (1 - probability);
    }
    return gradient * gradient > TreeGrower.MIN_STRONG_GAIN * hessian;
  }

  /**
   * Returns the same offset for the values of a string feature outside {@code knownBins}, less what
   * the trees have already learned of them. It never undoes what they have learned.
   */
  double solveNewValueOffset(int columnIndex, BitSet knownBins) {
    List<Integer> group = List.of(columnIndex);
    int[] rows = selectPresentRows(group);
    byte[] bins = payments.columns().get(columnIndex).bins();
    int[] newRows = Arrays.stream(rows).filter(row -> !knownBins.get(bins[row] & 0xFF)).toArray();
    // An unseen value is in the last category, and has the risk level 0.
    ToIntFunction<Column> getUnseenBin =
        column -> column.categorical() ? column.upperKeys().length - 1 : column.findBin(0);
    double offset = solveOffset(rows, group, getUnseenBin);
    return Math.clamp(
        offset - solveOffset(newRows, group, getUnseenBin),
        Math.min(0, offset),
        Math.max(0, offset));
  }

  /**
   * Returns the offset that restores the mean score of {@code rows} after the features of {@code
   * group} are replaced.
   *
   * @param getBin returns the replacement for a column of those features
   */
  private double solveOffset(int[] rows, List<Integer> group, ToIntFunction<Column> getBin) {
    PaymentSample drawn = payments.drawRows(rows, importances, DRAWN_ROW_COUNT);
    BitSet mask = new BitSet();
    for (int index = 0; index < payments.columns().size(); index++) {
      for (int member : group) {
        if (getInput(index).hasSameSource(getInput(member))) {
          mask.set(index);
        }
      }
    }
    double[] margins = forest.computeMargins(drawn.rows(), mask, getBin);
    double targetLogit =
        computeMeanLogit(drawn, forest.computeMargins(drawn.rows(), new BitSet(), getBin), 0);
    double offset = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT && rows.length > 0; iteration++) {
      offset += targetLogit - computeMeanLogit(drawn, margins, offset);
    }
    return offset;
  }

  /**
   * Returns sets of column indexes, smallest first: each feature that the trees use, those that the
   * newest rows lack together, and those of each origin.
   */
  private List<List<Integer>> listGroups() {
    List<Integer> used = new ArrayList<>();
    Map<String, List<Integer>> usedByOrigin = new LinkedHashMap<>();
    for (int index : forest.findReadColumns().stream().toArray()) {
      Input input = getInput(index);
      if (!listOrigins(input).isEmpty()
          && used.stream().noneMatch(other -> getInput(other).hasSameSource(input))) {
        used.add(index);
        listOrigins(input)
            .forEach(
                origin -> usedByOrigin.computeIfAbsent(origin, _ -> new ArrayList<>()).add(index));
      }
    }
    Set<List<Integer>> groups = new LinkedHashSet<>(usedByOrigin.values());
    used.forEach(index -> groups.add(List.of(index)));
    groups.addAll(listObservedGroups(used));
    return groups.stream().sorted(Comparator.comparingInt(List::size)).toList();
  }

  /**
   * Returns, for the features that are missing most, all of {@code used} that go missing with each.
   */
  private List<List<Integer>> listObservedGroups(List<Integer> used) {
    int[] allRows = payments.rows();
    int[] newestRows =
        Arrays.copyOfRange(allRows, Math.max(0, allRows.length - NEWEST_ROW_COUNT), allRows.length);
    Set<List<Integer>> groups = new LinkedHashSet<>();
    for (int index :
        used.stream()
            .sorted(Comparator.comparingInt(column -> -countMissing(column, newestRows)))
            .toList()) {
      int[] rows = Arrays.stream(newestRows).filter(row -> isMissing(index, row)).toArray();
      if (rows.length == 0 || groups.size() == MAX_OBSERVED_GROUP_COUNT) {
        break;
      }
      List<Integer> group =
          used.stream().filter(other -> countMissing(other, rows) == rows.length).toList();
      if (group.size() > 1) {
        groups.add(group);
      }
    }
    return List.copyOf(groups);
  }

  /** Returns the names of the sets in which {@code input} can go missing; none if it cannot. */
  private List<String> listOrigins(Input input) {
    if (input.kind() != Input.Kind.FEATURE) {
      return input.kind() == Input.Kind.DERIVED_FEATURE ? List.of("merchant table") : List.of();
    }
    Aggregate aggregate = schema.features().get(input.index()).aggregate();
    return aggregate == null
        ? List.of("caller")
        : List.of("aggregates", "key " + aggregate.keyIndex());
  }

  private int countMissing(int columnIndex, int[] rows) {
    int count = 0;
    for (int row : rows) {
      count += isMissing(columnIndex, row) ? 1 : 0;
    }
    return count;
  }

  /** Returns the rows that have any feature of {@code group}. */
  private int[] selectPresentRows(List<Integer> group) {
    byte[][] bins =
        group.stream().map(index -> payments.columns().get(index).bins()).toArray(byte[][]::new);
    return Arrays.stream(payments.rows()).filter(row -> hasAnyValue(bins, row)).toArray();
  }

  private static boolean hasAnyValue(byte[][] binsByColumn, int row) {
    for (byte[] bins : binsByColumn) {
      if (bins[row] != 0) {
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

  private static double computeMeanLogit(PaymentSample sample, double[] margins, double offset) {
    return Observations.computeLogit(
        Math.min(Observations.MAX_PROBABILITY, sample.computeMeanScore(margins, offset)));
  }
}
