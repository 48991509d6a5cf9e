package labeljoin.learning.learner.maturity;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.tree.Booster;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeGrower;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Input;

/**
 * Each row's exposure: the expected number of labels 1 at its stage for each at the longest window,
 * given its features.
 *
 * <p>For each step between windows, E[y(j)] / E[y(j+1)] = P(y(j) | y(j+1)) / P(y(j+1) | y(j)). The
 * numerator is the share of fraud that is reported early; the denominator is the share of early
 * flags that survive reversals and overrides. Each is a small forest over the flagged rows.
 *
 * <p>Steps share no forest, because a change over time in one step says nothing about the steps
 * that the changed rows have not reached. The denominator has no splits on time at all: reversals
 * that have yet to arrive would look like a trend.
 *
 * <p>The numerator also splits on the hour of the week and of the day, since sources have working
 * hours and weekly files.
 */
public final class MaturityModel {
  private static final TreeGrower.Options OPTIONS =
      new TreeGrower.Options(3, 0.5, 16, TreeGrower.RIDGE, true);
  private static final int MAX_TREE_COUNT = 10;
  private static final double MAX_SHARE = 1 - 1e-6;
  private static final int INTERCEPT_ITERATIONS = 3;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int EPOCH_HOUR_OF_WEEK = 3 * 24;

  /** Limits the influence of young rows after a feed has sent many false flags. */
  private static final double MAX_EXPOSURE = 16;

  private final List<SampledRow> rows;
  private final List<Column> columns;
  private final int[] flaggedRows;
  private final DevelopmentFactors factors;
  private long workCount;

  public MaturityModel(
      List<SampledRow> rows, List<Column> columns, int[] flaggedRows, DevelopmentFactors factors) {
    this.rows = rows;
    // Derived features drift, so they would stand in for the event time.
    this.columns =
        Stream.concat(
                columns.stream()
                    .filter(column -> column.input().kind() != Input.Kind.DERIVED_FEATURE),
                Stream.of(createHourColumn(rows, 7 * 24), createHourColumn(rows, 24)))
            .toList();
    this.flaggedRows = flaggedRows;
    this.factors = factors;
  }

  public long getWorkCount() {
    return workCount;
  }

  /** Returns the exposures, by row. */
  public double[] computeExposures() {
    return computeExposures(Booster.Scope.ALL_COLUMNS);
  }

  /** Returns exposures, by row, that depend on no particular period. */
  public double[] computeTimelessExposures(PipelineConfig config) {
    double[] exposures = computeExposures(Booster.Scope.WITHOUT_TIME);
    double[] stageFactors = new double[config.windows().size()];
    Arrays.setAll(stageFactors, stage -> factors.computePartialWeekFactor(config, stage));
    Arrays.setAll(
        exposures,
        row -> Math.min(MAX_EXPOSURE, exposures[row] * stageFactors[rows.get(row).getStage()]));
    return exposures;
  }

  private double[] computeExposures(Booster.Scope scope) {
    double[] exposures = new double[rows.size()];
    Arrays.fill(exposures, 1);
    for (int step = 0; step < factors.earlyShares.length; step++) {
      applyStep(step, scope, exposures);
    }
    Arrays.setAll(exposures, row -> Math.min(MAX_EXPOSURE, exposures[row]));
    return exposures;
  }

  /** Returns each row's hour within periods of {@code hourCount} that start on a Monday, in UTC. */
  private static Column createHourColumn(List<SampledRow> rows, int hourCount) {
    byte[] bins = new byte[rows.size()];
    for (int row = 0; row < bins.length; row++) {
      long hour = Math.floorDiv(rows.get(row).eventTime(), HOUR_MILLIS) + EPOCH_HOUR_OF_WEEK;
      bins[row] = (byte) (1 + Math.floorMod(hour, hourCount));
    }
    return new Column(
        new Input(Input.Kind.EVENT_TIME, 0, null), new long[1 + hourCount], false, bins);
  }

  private void applyStep(int step, Booster.Scope scope, double[] exposures) {
    int[] pendingRows =
        IntStream.range(0, rows.size()).filter(row -> rows.get(row).getStage() <= step).toArray();
    double[] earlyMargins = fitEarlyShare(step, scope, pendingRows);
    double[] confirmedMargins =
        fitShare(
            row -> factors.hasEnoughLabels(step) && factors.showsConfirmation(row, step),
            step + 1,
            factors.confirmedShares[step],
            Booster.Scope.WITHOUT_TIME,
            pendingRows);
    for (int row : pendingRows) {
      exposures[row] *=
          Observations.computeSigmoid(earlyMargins[row])
              / Observations.computeSigmoid(confirmedMargins[row]);
    }
  }

  private double[] fitEarlyShare(int step, Booster.Scope scope, int[] pendingRows) {
    return fitShare(
        row ->
            factors.hasEnoughLabels(step)
                && DevelopmentFactors.hasStep(row, step)
                && row.wasFraudAt(step + 1),
        step,
        factors.earlyShares[step],
        scope,
        pendingRows);
  }

  /**
   * Returns, by row, the log-odds of label 1 at {@code targetWindow} for each of {@code
   * pendingRows}, fitted to the flagged rows that meet {@code condition}.
   */
  private double[] fitShare(
      Predicate<SampledRow> condition,
      int targetWindow,
      double meanShare,
      Booster.Scope scope,
      int[] pendingRows) {
    int[] fittedRows =
        Arrays.stream(flaggedRows).filter(row -> condition.test(rows.get(row))).toArray();
    double intercept = Observations.computeLogit(Math.min(MAX_SHARE, meanShare));
    Observations observations = new Observations(fittedRows.length);
    for (int index = 0; index < fittedRows.length; index++) {
      observations.labels[index] = rows.get(fittedRows[index]).wasFraudAt(targetWindow);
      observations.margins[index] = intercept;
    }
    Booster booster =
        new Booster(
            columns.stream().map(column -> column.selectRows(fittedRows)).toList(),
            observations,
            OPTIONS);
    booster.addTrees(scope, MAX_TREE_COUNT);
    List<TreeNode> trees = booster.finishTrees();
    workCount += booster.getWorkCount();
    double[] margins = new double[rows.size()];
    Arrays.fill(
        margins, trees.isEmpty() ? intercept : intercept + solveShift(observations, meanShare));
    trees.forEach(tree -> tree.addValues(columns, pendingRows.clone(), margins));
    return margins;
  }

  /** Returns the change of the intercept that makes the mean prediction equal {@code meanShare}. */
  private static double solveShift(Observations observations, double meanShare) {
    double shift = 0;
    for (int iteration = 0; iteration < INTERCEPT_ITERATIONS; iteration++) {
      double gradient = 0;
      double hessian = DevelopmentFactors.PRIOR_COUNT;
      for (double margin : observations.margins) {
        double share = Observations.computeSigmoid(margin + shift);
        gradient += meanShare - share;
        hessian += share * (1 - share);
      }
      shift += gradient / hessian;
    }
    return shift;
  }
}
