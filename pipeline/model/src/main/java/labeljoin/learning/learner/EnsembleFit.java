package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.pattern.FraudPattern;
import labeljoin.learning.learner.pattern.PatternFit;
import labeljoin.learning.learner.pattern.PatternSearch;
import labeljoin.learning.learner.pattern.TimeIndex;
import labeljoin.learning.learner.tree.Blend;
import labeljoin.learning.learner.tree.Booster;
import labeljoin.learning.learner.tree.Booster.Scope;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Dataset;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeGrower;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/**
 * Fits the model {@code odds = (exp(base trees) + patterns) * exp(correction trees)}.
 *
 * <p>A new attack adds its own fraud to a region, however safe the region's payments looked before.
 * Trees multiply, so they would need many leaves, and many labels, to undo each other there; and
 * trees that were fitted to the attack would misjudge all other payments. So an attack is a {@link
 * FraudPattern}, with one parameter and a few bounds, and the base trees are fitted with its odds
 * in place.
 *
 * <ol>
 *   <li>{@link PatternSearch} looks for patterns, first without trees and then against a few. After
 *       each find the trees start again, since they have absorbed part of it.
 *   <li>The base trees are boosted until no significant split remains, while {@link PatternFit}
 *       adjusts the patterns to them.
 *   <li>A {@link Blend} averages them with ordinary boosted trees, if the holdout favours that.
 *   <li>Correction trees take what that form cannot express: variation within a pattern, a recent
 *       change that the blend has diluted, and an interaction without main effects.
 * </ol>
 */
final class EnsembleFit {
  /**
   * Far from a node's optimum, the same effect gives rows with other sampling odds other Newton
   * steps. Those odds depend on a row's age, so the difference would pass for a change over time.
   */
  private static final double MAX_STEP_FOR_TIME = 0.5;

  private static final TreeGrower.Options OPTIONS =
      new TreeGrower.Options(6, 0.35, 11, TreeGrower.RIDGE, true, MAX_STEP_FOR_TIME);
  private static final TreeGrower.Options ADDED_FEATURE_OPTIONS =
      new TreeGrower.Options(1, 1, 1, TreeGrower.RIDGE, false);

  private static final int ADDED_FEATURE_STUMP_COUNT = 2;
  private static final int PILOT_TREE_COUNT = 4;
  private static final int MAX_BASE_TREE_COUNT = 80;
  private static final int MAX_TREE_COUNT = 100;
  private static final int MAX_NEW_PATTERN_COUNT = 3;
  private static final int MAX_PATTERN_COUNT = 16;

  private final List<Column> columns;
  private final Observations observations;
  private final double intercept;
  private final TimeIndex times;
  private final PatternFit patterns;
  private final Booster booster;
  private int baseTreeCount;
  private double blendWeight;
  private long workCount;

  /** Every margin of {@code observations} is {@code intercept}. */
  EnsembleFit(List<Column> columns, Observations observations, double intercept) {
    this.columns = columns;
    this.observations = observations;
    this.intercept = intercept;
    times = new TimeIndex(columns);
    patterns = new PatternFit(columns, observations, times);
    booster = new Booster(columns, observations, OPTIONS);
  }

  long getWorkCount() {
    return workCount + booster.getWorkCount() + patterns.getWorkCount();
  }

  List<FraudPattern> getPatterns() {
    return patterns.getPatterns();
  }

  double getBlendWeight() {
    return blendWeight;
  }

  /**
   * Returns the base trees followed by those of the patterns, and applies them to the margins.
   *
   * @param knownPatterns the patterns to start from
   * @param holdout null for a model of tested trees alone
   */
  List<TreeNode> fitBaseAndPatterns(List<FraudPattern> knownPatterns, @Nullable Dataset holdout) {
    knownPatterns.forEach(patterns::addKnownPattern);
    patterns.refinePatterns();
    findPatterns();
    booster.addTrees(Scope.ALL_COLUMNS, MAX_BASE_TREE_COUNT - booster.getTreeCount());
    baseTreeCount = booster.getTreeCount();
    List<TreeNode> trees = booster.finishTrees();
    patterns.refinePatterns();
    patterns.removeUnconfirmedPatterns();
    if (holdout != null) {
      for (FraudPattern pattern : patterns.getPatterns()) {
        for (int row : pattern.selectRows(holdout.columns())) {
          holdout.observations().addedOdds[row] += pattern.addedOdds();
        }
      }
      Blend blend = new Blend(new Dataset(columns, observations), holdout, intercept);
      trees = new ArrayList<>(blend.blendTrees(trees));
      blendWeight = blend.getWeight();
      workCount += blend.getWorkCount();
    }
    observations.mergeAddedOdds();
    for (FraudPattern pattern : getPatterns()) {
      trees.add(pattern.createTree(pattern.createLeaf()));
    }
    trees.addAll(fitAddedFeatures());
    return trees;
  }

  /**
   * Returns a few stumps on the features that the older half of the rows lacks. The operator chose
   * to add them, so they need no test against the chance gains of all other columns.
   */
  private List<TreeNode> fitAddedFeatures() {
    int rowCount = observations.getCount();
    int[] addedColumns =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).input().kind() == Input.Kind.FEATURE)
            .filter(
                index ->
                    IntStream.range(0, rowCount / 2)
                        .allMatch(row -> columns.get(index).bins()[row] == 0))
            .toArray();
    if (addedColumns.length == 0) {
      return List.of();
    }
    TreeGrower grower = new TreeGrower(columns, rowCount, ADDED_FEATURE_OPTIONS);
    grower.ignoreMissingValues();
    double[] gradients = new double[rowCount];
    double[] hessians = new double[rowCount];
    List<TreeNode> stumps = new ArrayList<>();
    while (stumps.size() < ADDED_FEATURE_STUMP_COUNT) {
      observations.computeGradients(gradients, hessians);
      grower.setGradients(gradients, hessians);
      TreeNode stump = grower.growTree(addedColumns).root();
      new Dataset(columns, observations).addTree(stump);
      stumps.add(stump);
    }
    workCount += grower.getWorkCount();
    return stumps;
  }

  /** Returns the correction trees for the current margins, and applies them. */
  List<TreeNode> fitCorrections() {
    booster.ignoreMissingValues();
    booster.addTrees(Scope.HALVED_ROOTS, MAX_TREE_COUNT - baseTreeCount);
    return booster.finishTrees();
  }

  private void findPatterns() {
    // A few trees can absorb a pattern that covers most of the sample, so one search precedes them.
    int maxCount =
        Math.min(MAX_PATTERN_COUNT, patterns.getPatterns().size() + MAX_NEW_PATTERN_COUNT);
    if (patterns.getPatterns().size() < maxCount) {
      tryAddPattern();
    }
    do {
      booster.addTrees(Scope.WITHOUT_TIME, PILOT_TREE_COUNT - booster.getTreeCount());
    } while (patterns.getPatterns().size() < maxCount && tryAddPattern());
  }

  private boolean tryAddPattern() {
    PatternSearch search = new PatternSearch(columns, observations, times);
    List<FraudPattern.Condition> conditions = search.findConditions();
    workCount += search.getWorkCount();
    if (conditions == null) {
      return false;
    }
    discardTrees();
    patterns.addPattern(conditions);
    // A refinement adds at most one condition, and the search may have missed several.
    patterns.refinePatterns();
    patterns.refinePatterns();
    booster.addTrees(Scope.WITHOUT_TIME, PILOT_TREE_COUNT);
    patterns.refinePatterns();
    if (patterns.removeUnconfirmedPatterns()) {
      discardTrees();
      return false;
    }
    return true;
  }

  private void discardTrees() {
    booster.discardTrees();
    Arrays.fill(observations.margins, intercept);
  }
}
