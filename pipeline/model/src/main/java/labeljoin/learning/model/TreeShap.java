package labeljoin.learning.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Shapley values of one record's features in a forest, by the path-dependent TreeSHAP that
 * LightGBM and XGBoost use. A split on a feature outside the coalition takes both sides in the
 * ratio of their weights, or evenly in a forest without weights.
 *
 * <p>Successive splits on one feature are one split with many branches. That changes no value, and
 * visits a subtree once although an imported split may reach it from many ranges of keys.
 */
final class TreeShap {
  /** The feature of an input whose splits always follow the record. */
  static final int CONSTANT = -1;

  /** Below this distance from the base, the earlier trees have no contribution to rescale. */
  private static final double MIN_MARGIN_DISTANCE = 1e-9;

  /**
   * A node below a split.
   *
   * @param share of the split's payments
   * @param taken whether the record reaches it from the split
   */
  private record Branch(int node, double share, boolean taken) {
    Branch merge(Branch other) {
      return new Branch(node, share + other.share, taken || other.taken);
    }
  }

  private final Forest forest;
  private final long[] keys;
  private final int[] featuresByInput;
  private final double[] contributions;
  private final Map<Integer, List<GaussLegendre.Point>> pointsByCount = new HashMap<>();

  /** The distinct features on the path to the visited node. */
  private final IntArrayList path = new IntArrayList();

  /** By feature: the product of the shares of its branches on the path. */
  private final double[] shares;

  /** By feature: whether the record takes all of its branches on the path. */
  private final boolean[] taken;

  /** The record's and the mean log-odds after the trees before the visited one. */
  private double margin;

  private double base;

  /** The visited tree's mean term at {@link #margin} and at {@link #base}. */
  private double meanAtMargin;

  private double meanAtBase;

  /** {@code keys} and {@code featuresByInput} are by input. */
  TreeShap(Forest forest, long[] keys, int[] featuresByInput, int featureCount) {
    this.forest = forest;
    this.keys = keys;
    this.featuresByInput = featuresByInput;
    contributions = new double[featureCount];
    shares = new double[featureCount];
    taken = new boolean[featureCount];
    Arrays.fill(shares, 1);
    Arrays.fill(taken, true);
    margin = forest.intercept();
    base = margin;
    for (int root : forest.roots()) {
      addTree(root);
    }
  }

  double getBase() {
    return base;
  }

  double getContribution(int feature) {
    return contributions[feature];
  }

  /**
   * The term of an additive leaf depends on the earlier trees' margin. The change of the tree's
   * mean term goes to the features that moved that margin, in proportion, so the base is constant.
   */
  private void addTree(int root) {
    double[] earlier = contributions.clone();
    meanAtMargin = 0;
    meanAtBase = 0;
    visitNode(root);
    if (Math.abs(margin - base) > MIN_MARGIN_DISTANCE) {
      double slope = (meanAtMargin - meanAtBase) / (margin - base);
      Arrays.setAll(contributions, feature -> contributions[feature] + slope * earlier[feature]);
    }
    base += meanAtBase;
    margin = forest.applyTree(root, keys, margin);
  }

  private void visitNode(int node) {
    if (forest.inputIndexes()[node] < 0) {
      addLeaf(node);
      return;
    }
    int feature = getFeature(node);
    if (feature == CONSTANT) {
      visitNode(forest.findChild(node, keys));
      return;
    }
    boolean isNew = !path.contains(feature);
    if (isNew) {
      path.add(feature);
    }
    Branch entry = new Branch(node, shares[feature], taken[feature]);
    for (Branch branch : listBranches(entry, feature)) {
      shares[feature] = branch.share();
      taken[feature] = branch.taken();
      visitNode(branch.node());
    }
    shares[feature] = entry.share();
    taken[feature] = entry.taken();
    if (isNew) {
      path.popInt();
    }
  }

  /** Returns the first nodes below {@code entry} that do not split on {@code feature}. */
  private List<Branch> listBranches(Branch entry, int feature) {
    List<Branch> branches = new ArrayList<>();
    // Copies of a split have the same children, which follow those of every split above it.
    TreeMap<Integer, Branch> splitsByChild = new TreeMap<>();
    splitsByChild.put(forest.children()[entry.node()], entry);
    while (!splitsByChild.isEmpty()) {
      Branch split = splitsByChild.pollFirstEntry().getValue();
      if (getFeature(split.node()) != feature) {
        branches.add(split);
        continue;
      }
      int firstChild = forest.children()[split.node()];
      for (int child = firstChild; child <= firstChild + 1; child++) {
        Branch branch =
            new Branch(
                child,
                split.share() * computeShare(child, firstChild),
                split.taken() && child == forest.findChild(split.node(), keys));
        if (branch.share() == 0 && !branch.taken()) {
          continue;
        }
        if (forest.inputIndexes()[child] < 0) {
          branches.add(branch);
        } else {
          splitsByChild.merge(forest.children()[child], branch, Branch::merge);
        }
      }
    }
    return branches;
  }

  private double computeShare(int child, int firstChild) {
    float[] weights = forest.weights();
    if (weights == null) {
      return 0.5;
    }
    double sum = (double) weights[firstChild] + weights[firstChild + 1];
    return sum > 0 ? weights[child] / sum : 0.5;
  }

  private void addLeaf(int node) {
    double term = computeTerm(node, margin);
    double leafShare = 1;
    for (int index = 0; index < path.size(); index++) {
      leafShare *= shares[path.getInt(index)];
    }
    meanAtMargin += leafShare * term;
    meanAtBase += leafShare * computeTerm(node, base);
    // A Shapley value is the mean effect on random coalitions that have each other feature with
    // probability p, integrated over p. The integrand is a polynomial of a degree below the path's
    // length, so the quadrature is exact. Its terms have one sign, so no digits cancel.
    for (GaussLegendre.Point point :
        pointsByCount.computeIfAbsent(Math.ceilDiv(path.size(), 2), GaussLegendre::computePoints)) {
      double product = point.weight() * term;
      for (int index = 0; index < path.size(); index++) {
        product *= computePassProbability(path.getInt(index), point.position());
      }
      for (int index = 0; index < path.size(); index++) {
        int feature = path.getInt(index);
        contributions[feature] +=
            product
                / computePassProbability(feature, point.position())
                * ((taken[feature] ? 1 : 0) - shares[feature]);
      }
    }
  }

  /** Returns the probability of taking all branches of {@code feature} on the path; above 0. */
  private double computePassProbability(int feature, double coalitionProbability) {
    return (taken[feature] ? coalitionProbability : 0)
        + (1 - coalitionProbability) * shares[feature];
  }

  /** Returns what {@code leaf} adds to {@code logOdds}. */
  private double computeTerm(int leaf, double logOdds) {
    float value = forest.values()[leaf];
    return forest.inputIndexes()[leaf] == Forest.LEAF
        ? value
        : Forest.addOdds(logOdds, value) - logOdds;
  }

  private int getFeature(int split) {
    return featuresByInput[forest.inputIndexes()[split]];
  }
}
