package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Booster;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeGrower;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.RetiredFeatures;

/**
 * Imputes the outcomes of the payments that were declined while a retired feature was served.
 *
 * <p>As long as a fit has every feature that decided the declines, the approved payments give the
 * fraud rate of each combination of values, and declined rows are left out. Without one of those
 * features, the approved payments are a biased sample of each combination. The declined ones then
 * train with labels that are drawn from their logged scores, times the ratio of observed to
 * expected fraud among the explored payments of their period, weighted by the inverse of {@code
 * approve_probability}. An unmeasured payment keeps its logged score.
 *
 * <p>journal/decisions/exploration.md compares this with weights on the explored rows themselves.
 */
final class DeclinedOutcomes {
  /** A period ends once its explored rows are expected to have this many frauds. */
  private static final double PERIOD_FRAUD_COUNT = 15;

  /** The weight of the logged scores in a period's ratio, in explored frauds. */
  private static final double PRIOR_FRAUD_COUNT = 3;

  /** A day with fewer rows is extended, so that its mean score is stable. */
  private static final int MIN_DAY_ROW_COUNT = 500;

  private static final TreeGrower.Options TREE_OPTIONS =
      new TreeGrower.Options(8, 1, 25, TreeGrower.RIDGE, false);

  private final TrainingSample sample;
  private final List<SampledRow> rows;
  private final double[] exposures;
  private final PredictionRecord record;

  /** Carried from row to row, so that the number of drawn frauds has no sampling noise. */
  private double fraudRemainder = 0.5;

  private DeclinedOutcomes(
      Schema schema, TrainingSample sample, List<SampledRow> rows, double[] exposures) {
    this.sample = sample;
    this.rows = rows;
    this.exposures = exposures;
    record = new PredictionRecord(schema);
  }

  /**
   * Replaces each such decline in {@code rows} by a row with a label.
   *
   * @param exposures by row, the share of its final fraud that its label shows
   */
  static void imputeLabels(
      Schema schema, TrainingSample sample, List<SampledRow> rows, double[] exposures) {
    List<Integer> retiredIndexes = RetiredFeatures.listIndexes(schema);
    if (retiredIndexes.isEmpty() || rows.stream().noneMatch(SampledRow::isDeclined)) {
      return;
    }
    DeclinedOutcomes outcomes = new DeclinedOutcomes(schema, sample, rows, exposures);
    int endRow = outcomes.findEndRow(retiredIndexes);
    if (dependsOnRetiredFeature(schema, rows.subList(0, endRow))) {
      double[] mixFactors = outcomes.computeMixFactors(endRow);
      while (endRow > 0) {
        endRow = outcomes.imputePeriod(endRow, mixFactors);
      }
    }
  }

  /**
   * Returns whether a tree that predicts which of {@code rows} were declined splits on a retired
   * feature. If not, the approved rows suffice, and logged scores that may be wrong stay unused.
   */
  private static boolean dependsOnRetiredFeature(Schema schema, List<SampledRow> rows) {
    long declinedCount = rows.stream().filter(SampledRow::isDeclined).count();
    if (declinedCount == 0) {
      return false;
    }
    Schema servedSchema =
        new Schema(
            schema.features().stream()
                .map(feature -> feature.withRetirement(false, List.of()))
                .toList());
    ColumnBuilder.Result binned = ColumnBuilder.buildColumns(servedSchema, rows, null);
    List<Column> columns = new ArrayList<>(binned.orderedColumns());
    binned.strings().forEach(strings -> columns.add(strings.createCategoryColumn(_ -> false)));
    Observations declines = new Observations(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      declines.labels[row] = rows.get(row).isDeclined();
    }
    Arrays.fill(declines.margins, Observations.computeLogit(declinedCount / (rows.size() + 1.0)));
    Booster booster = new Booster(columns, declines, TREE_OPTIONS);
    booster.addTrees(Booster.Scope.ALL_COLUMNS, 1);
    return RetiredFeatures.isAnyRead(
        booster.finishTrees().stream()
            .flatMap(TreeNode::streamSplits)
            .map(split -> columns.get(split.columnIndex()).input())
            .toList(),
        schema);
  }

  /** Returns the index after the last row that has a feature of {@code retiredIndexes}. */
  private int findEndRow(List<Integer> retiredIndexes) {
    for (int row = rows.size() - 1; row >= 0; row--) {
      record.decode(rows.get(row).record());
      if (retiredIndexes.stream().anyMatch(record::isPresent)) {
        return row + 1;
      }
    }
    return 0;
  }

  /**
   * Returns, by row, the share of its day's declined scores that makes the day's mean score no
   * higher than that of the last day before {@code endRow}. Risky payments that have stopped coming
   * would otherwise stay in the level, since the fit lacks the feature that shows their absence.
   */
  private double[] computeMixFactors(int endRow) {
    double[] factors = new double[endRow];
    double lastMeanScore = 0;
    for (int end = endRow, start = endRow; end > 0; end = start) {
      long startTime = rows.get(end - 1).eventTime() - DailyCount.DAY_MILLIS;
      double paymentCount = 0;
      double approvedSum = 0;
      double declinedSum = 0;
      while (start > 0
          && (end - start < MIN_DAY_ROW_COUNT || rows.get(start - 1).eventTime() > startTime)) {
        SampledRow row = rows.get(--start);
        double weight = sample.getWeight(row);
        paymentCount += weight;
        approvedSum += row.isDeclined() ? 0 : weight * row.servedScore();
        declinedSum += row.isDeclined() ? weight * row.servedScore() : 0;
      }
      lastMeanScore = end == endRow ? (approvedSum + declinedSum) / paymentCount : lastMeanScore;
      if (declinedSum > 0) {
        Arrays.fill(
            factors,
            start,
            end,
            Math.clamp((lastMeanScore * paymentCount - approvedSum) / declinedSum, 0, 1));
      }
    }
    return factors;
  }

  /** Imputes the period that ends before {@code endRow}, and returns its first row. */
  private int imputePeriod(int endRow, double[] mixFactors) {
    int startRow = endRow;
    double exploredCount = 0;
    double observedSum = 0;
    double expectedSum = 0;
    while (startRow > 0 && exploredCount < PERIOD_FRAUD_COUNT) {
      SampledRow row = rows.get(--startRow);
      if (!row.isDeclined() && row.getInversePropensity() > 1) {
        double weight = sample.getWeight(row) * row.getInversePropensity();
        double expectedCount = row.servedScore() * exposures[startRow];
        exploredCount += expectedCount;
        expectedSum += weight * expectedCount;
        observedSum += row.isFraud() ? weight : 0;
      }
    }
    double observedCount = expectedSum == 0 ? 0 : exploredCount * observedSum / expectedSum;
    double ratio = (observedCount + PRIOR_FRAUD_COUNT) / (exploredCount + PRIOR_FRAUD_COUNT);
    for (int index = startRow; index < endRow; index++) {
      SampledRow row = rows.get(index);
      if (row.isDeclined() && sample.getWeight(row) > 0) {
        double probability = row.servedScore() * (row.isUnmeasured() ? 1 : ratio);
        fraudRemainder += Math.min(1, probability) * mixFactors[index] * exposures[index];
        boolean fraud = fraudRemainder >= 1;
        fraudRemainder -= fraud ? 1 : 0;
        rows.set(index, sample.assignLabel(row, fraud));
      }
    }
    return startRow;
  }
}
