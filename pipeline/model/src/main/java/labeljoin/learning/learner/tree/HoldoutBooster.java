package labeljoin.learning.learner.tree;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;

/**
 * Ordinary gradient boosting: small steps, random columns and no significance test. It collects
 * many weak effects, which {@link Booster} rejects one by one. The holdout chooses its length.
 */
final class HoldoutBooster {
  private static final TreeGrower.Options OPTIONS = new TreeGrower.Options(6, 0.1, 1, 10, false);

  /** A tree searches half of the columns, and at least this many. */
  private static final int MIN_COLUMN_COUNT = 4;

  private static final int MAX_TREE_COUNT = 200;

  /** Boosting stops after this many trees without a better holdout loss. */
  private static final int EARLY_STOPPING_TREE_COUNT = 20;

  /** The median of a log-normal prior on the tree count. It decides if the holdout is small. */
  private static final double PRIOR_TREE_COUNT = 80;

  /** A split on these moves every request at once, so it is left to the tested trees. */
  private static final Set<Input.Kind> DRIFTING_KINDS =
      Set.of(Input.Kind.EVENT_TIME, Input.Kind.DERIVED_FEATURE);

  private final Dataset training;
  private final Dataset holdout;
  private final TreeGrower grower;
  private long workCount;

  HoldoutBooster(Dataset training, Dataset holdout) {
    this.training = training;
    this.holdout = holdout;
    grower = new TreeGrower(training.columns(), training.observations().getCount(), OPTIONS);
  }

  long getWorkCount() {
    return workCount + grower.getWorkCount();
  }

  /** Returns the trees, and adds their values to the margins of both datasets. */
  List<TreeNode> fitTrees() {
    double[] gradients = new double[training.observations().getCount()];
    double[] hessians = new double[gradients.length];
    List<TreeNode> trees = new ArrayList<>();
    double bestLoss = Double.POSITIVE_INFINITY;
    int bestCount = 0;
    double[] trainingMargins = new double[gradients.length];
    double[] holdoutMargins = new double[holdout.observations().getCount()];
    while (trees.size() < Math.min(MAX_TREE_COUNT, bestCount + EARLY_STOPPING_TREE_COUNT)) {
      training.observations().computeGradients(gradients, hessians);
      grower.setGradients(gradients, hessians);
      TreeNode tree = grower.growTree(drawColumns(trees.size())).root();
      trees.add(tree);
      training.addTree(tree);
      holdout.addTree(tree);
      workCount +=
          (long) Booster.WORK_PER_ROW * (gradients.length + holdout.observations().getCount());
      double distance = StrictMath.log(trees.size() / PRIOR_TREE_COUNT);
      double loss = holdout.observations().computeTotalLoss() + distance * distance;
      if (loss < bestLoss) {
        bestLoss = loss;
        bestCount = trees.size();
        copyMargins(training.observations().margins, trainingMargins);
        copyMargins(holdout.observations().margins, holdoutMargins);
      }
    }
    copyMargins(trainingMargins, training.observations().margins);
    copyMargins(holdoutMargins, holdout.observations().margins);
    return trees.subList(0, bestCount);
  }

  private static void copyMargins(double[] source, double[] target) {
    System.arraycopy(source, 0, target, 0, source.length);
  }

  private int[] drawColumns(int treeIndex) {
    List<Column> columns = training.columns();
    return IntStream.range(0, columns.size())
        .filter(index -> !DRIFTING_KINDS.contains(columns.get(index).input().kind()))
        .boxed()
        .sorted(
            Comparator.comparingLong(
                index -> HashCommon.murmurHash3((treeIndex + 1L) << 32 | index)))
        .limit(Math.max(MIN_COLUMN_COUNT, columns.size() / 2))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
