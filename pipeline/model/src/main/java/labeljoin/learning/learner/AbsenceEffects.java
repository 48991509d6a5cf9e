package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Input;

/**
 * Learns what the absence of a caller's feature says about fraud, as for a guest without an
 * account.
 *
 * <p>The labels describe the payments that lacked the feature when they were collected. So the
 * effect applies only while the newest rows lack it as often as the rows with exposure. In an
 * outage, and for an added feature, they do not, and {@link MissingValues} alone gives the score.
 */
final class AbsenceEffects {
  /** An effect, or a change of the missing share, is significant from this z-score. */
  private static final double MIN_Z_SCORE = 3;

  private AbsenceEffects() {}

  /**
   * Returns a tree for each feature whose absence is stable and has a significant effect.
   *
   * @param columns those of all rows, which are ordered by event time
   * @param weights by row: the payments that it stands for
   * @param exposures by row
   * @param training has the margins of all earlier trees, and gets the effects
   */
  static List<TreeNode> fitTrees(
      Schema schema, List<Column> columns, double[] weights, double[] exposures, Dataset training) {
    List<TreeNode> trees = new ArrayList<>();
    Observations observations = training.observations();
    double[] gradients = new double[observations.getCount()];
    double[] hessians = new double[observations.getCount()];
    observations.computeGradients(gradients, hessians);
    for (int index = 0; index < training.columns().size(); index++) {
      Column column = training.columns().get(index);
      if (isCallerFeature(schema, column.input())
          && hasSignificantEffect(column.bins(), gradients, hessians)
          && hasStableShare(columns.get(index).bins(), weights, exposures)) {
        trees.add(
            new TreeNode.Split(
                index,
                0,
                0,
                fitLeaf(observations, column.bins(), /* missing= */ true),
                fitLeaf(observations, column.bins(), /* missing= */ false)));
        observations.computeGradients(gradients, hessians);
      }
    }
    return trees;
  }

  /** An aggregate is also missing after a timeout, which says nothing about the payment. */
  private static boolean isCallerFeature(Schema schema, Input input) {
    return input.kind() == Input.Kind.FEATURE
        && input.riskTable() == null
        && schema.features().get(input.index()).aggregate() == null;
  }

  private static boolean hasSignificantEffect(byte[] bins, double[] gradients, double[] hessians) {
    double[] gradientSums = new double[2];
    double[] hessianSums = {TreeGrower.RIDGE, TreeGrower.RIDGE};
    for (int row = 0; row < bins.length; row++) {
      int side = bins[row] == 0 ? 0 : 1;
      gradientSums[side] += gradients[row];
      hessianSums[side] += hessians[row];
    }
    double difference = gradientSums[0] / hessianSums[0] - gradientSums[1] / hessianSums[1];
    return Math.abs(difference) > MIN_Z_SCORE * Math.sqrt(1 / hessianSums[0] + 1 / hessianSums[1]);
  }

  private static boolean hasStableShare(byte[] bins, double[] weights, double[] exposures) {
    double exposureSum = 0;
    double missingExposureSum = 0;
    for (int row = 0; row < bins.length; row++) {
      exposureSum += weights[row] * exposures[row];
      missingExposureSum += bins[row] == 0 ? weights[row] * exposures[row] : 0;
    }
    double share = missingExposureSum / exposureSum;
    double excess = 0;
    double variance = 0;
    for (int row = Math.max(0, bins.length - MissingValues.NEWEST_ROW_COUNT);
        row < bins.length;
        row++) {
      excess += weights[row] * ((bins[row] == 0 ? 1 : 0) - share);
      variance += weights[row] * weights[row] * share * (1 - share);
    }
    return Math.abs(excess) < MIN_Z_SCORE * Math.sqrt(variance);
  }

  private static TreeNode fitLeaf(Observations observations, byte[] bins, boolean missing) {
    int[] rows =
        IntStream.range(0, bins.length).filter(row -> (bins[row] == 0) == missing).toArray();
    return new TreeNode.Leaf((float) observations.fitOffset(rows, 0));
  }
}
