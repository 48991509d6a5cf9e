package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.model.Input;

/**
 * Each row's exposure: the expected number of labels 1 at its stage for each at the longest window,
 * given its features.
 *
 * <p>For each step between windows, E[y(j)] / E[y(j+1)] = P(y(j) | y(j+1)) / P(y(j+1) | y(j)). The
 * numerator is the share of fraud that is reported early; the denominator is the share of early
 * flags that survive reversals and overrides. Each is a small forest over the flagged rows, with
 * the step as one more input.
 */
final class MaturityModel {
  private static final Booster.Options OPTIONS = new Booster.Options(3, 0.5, 16);
  private static final int MAX_TREE_COUNT = 20;
  private static final double MAX_SHARE = 1 - 1e-6;
  private static final int INTERCEPT_ITERATIONS = 3;

  /** Limits the influence of young rows after a feed has sent many false flags. */
  private static final double MAX_EXPOSURE = 16;

  private final List<SampledRow> rows;
  private final List<Column> columns;
  private final int[] flaggedRows;
  private final DevelopmentFactors factors;
  private long workCount;

  MaturityModel(
      List<SampledRow> rows, List<Column> columns, int[] flaggedRows, DevelopmentFactors factors) {
    this.rows = rows;
    this.columns = columns;
    this.flaggedRows = flaggedRows;
    this.factors = factors;
  }

  long getWorkCount() {
    return workCount;
  }

  /** Returns the exposures, by row. */
  double[] computeExposures() {
    double[] earlyShares = computeShareProducts(factors.earlyShares, 1, 0);
    double[] confirmedShares = computeShareProducts(factors.confirmedShares, 0, 1);
    Arrays.setAll(
        earlyShares, row -> Math.min(MAX_EXPOSURE, earlyShares[row] / confirmedShares[row]));
    return earlyShares;
  }

  /**
   * Returns, by row, the product over its remaining steps j of P(y(j + targetOffset) | y(j +
   * conditionOffset)).
   */
  private double[] computeShareProducts(
      double[] meanShares, int conditionOffset, int targetOffset) {
    IntArrayList rowIndexes = new IntArrayList();
    IntArrayList steps = new IntArrayList();
    for (int row : flaggedRows) {
      for (int step = 0; step < meanShares.length; step++) {
        if (DevelopmentFactors.hasStep(rows.get(row), step)
            && rows.get(row).wasFraudAt(step + conditionOffset)) {
          rowIndexes.add(row);
          steps.add(step);
        }
      }
    }
    double[] intercepts =
        Arrays.stream(meanShares)
            .map(share -> Observations.computeLogit(Math.min(MAX_SHARE, share)))
            .toArray();
    Observations observations = new Observations(steps.size());
    for (int index = 0; index < steps.size(); index++) {
      int step = steps.getInt(index);
      observations.labels[index] =
          rows.get(rowIndexes.getInt(index)).wasFraudAt(step + targetOffset);
      observations.margins[index] = intercepts[step];
    }
    Booster booster = new Booster(selectColumns(rowIndexes, steps), observations, OPTIONS);
    booster.addTrees(Booster.Scope.PERIODS_AND_ROOTS, MAX_TREE_COUNT);
    List<TreeNode> trees = booster.finishTrees();
    workCount += booster.getWorkCount();
    for (int step = 0; step < intercepts.length && !trees.isEmpty(); step++) {
      intercepts[step] += solveShift(observations, steps, step, meanShares[step]);
    }
    return multiplyShares(trees, intercepts);
  }

  /**
   * Returns the change of one step's intercept that makes its mean prediction equal {@code
   * meanShare}.
   */
  private static double solveShift(
      Observations observations, IntArrayList steps, int step, double meanShare) {
    double shift = 0;
    for (int iteration = 0; iteration < INTERCEPT_ITERATIONS; iteration++) {
      double gradient = 0;
      double hessian = DevelopmentFactors.PRIOR_COUNT;
      for (int index = 0; index < steps.size(); index++) {
        if (steps.getInt(index) == step) {
          double share = Observations.computeSigmoid(observations.margins[index] + shift);
          gradient += meanShare - share;
          hessian += share * (1 - share);
        }
      }
      shift += gradient / hessian;
    }
    return shift;
  }

  private double[] multiplyShares(List<TreeNode> trees, double[] intercepts) {
    double[] products = new double[rows.size()];
    Arrays.fill(products, 1);
    for (int step = 0; step < intercepts.length; step++) {
      int currentStep = step;
      int[] pendingRows =
          IntStream.range(0, rows.size())
              .filter(row -> rows.get(row).getStage() <= currentStep)
              .toArray();
      double[] margins = new double[rows.size()];
      if (factors.hasHistory(step)) {
        int[] stepByRow = new int[rows.size()];
        Arrays.fill(stepByRow, step);
        List<Column> stepColumns = new ArrayList<>(columns);
        stepColumns.add(createStepColumn(IntArrayList.wrap(stepByRow)));
        trees.forEach(tree -> tree.addValues(stepColumns, pendingRows, margins));
      }
      for (int row : pendingRows) {
        products[row] *= Observations.computeSigmoid(intercepts[step] + margins[row]);
      }
    }
    return products;
  }

  private List<Column> selectColumns(IntArrayList rowIndexes, IntArrayList steps) {
    int[] indexes = rowIndexes.toIntArray();
    return Stream.concat(
            columns.stream().map(column -> column.selectRows(indexes)),
            Stream.of(createStepColumn(steps)))
        .toList();
  }

  /** These trees are never exported, so the column's input and keys have no meaning. */
  private static Column createStepColumn(IntArrayList steps) {
    byte[] bins = new byte[steps.size()];
    for (int index = 0; index < bins.length; index++) {
      bins[index] = (byte) (1 + steps.getInt(index));
    }
    return new Column(
        new Input(Input.Kind.FEATURE, 0, null),
        new long[1 + PipelineConfig.MAX_WINDOW_COUNT],
        false,
        bins);
  }
}
