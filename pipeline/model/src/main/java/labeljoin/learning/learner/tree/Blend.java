package labeljoin.learning.learner.tree;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Averages the log-odds of the tested trees of {@link Booster} and the untested ones of {@link
 * HoldoutBooster}. The first suit a few strong effects and the second many weak ones, so the
 * holdout chooses the weights.
 */
public final class Blend {
  private static final int WEIGHT_STEP_COUNT = 8;

  // A normal prior on the weight of the untested trees. It decides if the holdout is small.
  private static final double PRIOR_WEIGHT = 0.7;
  private static final double PRIOR_STRENGTH = 8;

  /** Untested trees make scoring several times as costly, so they must gain this share of loss. */
  private static final double MIN_RELATIVE_GAIN = 0.002;

  private final Dataset training;
  private final Dataset holdout;
  private final double intercept;
  private double weight;
  private long workCount;

  /** The added odds of both datasets are those of the patterns. */
  public Blend(Dataset training, Dataset holdout, double intercept) {
    this.training = training;
    this.holdout = holdout;
    this.intercept = intercept;
  }

  /** Returns the weight of the untested trees. */
  public double getWeight() {
    return weight;
  }

  public long getWorkCount() {
    return workCount;
  }

  /**
   * Returns the blended trees, and changes the training margins from those of the tested trees to
   * theirs.
   */
  public List<TreeNode> blendTrees(List<TreeNode> testedTrees) {
    double[] testedMargins = training.observations().margins.clone();
    holdout.resetMargins(intercept, testedTrees);
    double[] testedHoldoutMargins = holdout.observations().margins.clone();
    training.resetMargins(intercept, List.of());
    holdout.resetMargins(intercept, List.of());
    HoldoutBooster booster = new HoldoutBooster(training, holdout);
    List<TreeNode> untestedTrees = booster.fitTrees();
    workCount = booster.getWorkCount();
    weight = chooseWeight(testedHoldoutMargins, holdout.observations().margins.clone());
    double[] margins = training.observations().margins;
    Arrays.setAll(
        margins, row -> testedMargins[row] + weight * (margins[row] - testedMargins[row]));
    return Stream.concat(scaleTrees(testedTrees, 1 - weight), scaleTrees(untestedTrees, weight))
        .toList();
  }

  private double chooseWeight(double[] testedMargins, double[] untestedMargins) {
    double bestWeight = 0;
    double bestLoss = Double.POSITIVE_INFINITY;
    for (int step = 0; step <= WEIGHT_STEP_COUNT; step++) {
      double candidate = (double) step / WEIGHT_STEP_COUNT;
      Arrays.setAll(
          holdout.observations().margins,
          row -> testedMargins[row] + candidate * (untestedMargins[row] - testedMargins[row]));
      double loss =
          holdout.observations().computeTotalLoss() * (step == 0 ? 1 - MIN_RELATIVE_GAIN : 1)
              + PRIOR_STRENGTH * (candidate - PRIOR_WEIGHT) * (candidate - PRIOR_WEIGHT);
      if (loss < bestLoss) {
        bestLoss = loss;
        bestWeight = candidate;
      }
    }
    return bestWeight;
  }

  private static Stream<TreeNode> scaleTrees(List<TreeNode> trees, double factor) {
    return factor == 0 ? Stream.of() : trees.stream().map(tree -> tree.scaleLeaves(factor));
  }
}
