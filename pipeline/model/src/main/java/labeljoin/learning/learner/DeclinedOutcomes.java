package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.Times;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Booster;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeGrower;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RetiredFeatures;

/**
 * Imputes the outcomes of the payments that were declined by a <i>hidden</i> feature, which the fit
 * lacks: one that has since been retired, or a log-only one that an imported model read.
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

  /** A fit that is further from the retained scores has labels that contradict them. */
  private static final double MAX_SHRINKAGE_FACTOR = 1.15;

  /** A lower share of measured rows in a leaf may be only those of its boundary bins. */
  private static final double MIN_MEASURED_SHARE = 0.1;

  /** Three standard errors. A false alarm only leaves declined rows out where labels exist. */
  private static final double MIN_CONTRADICTION_CHI_SQUARED = 9;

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
   * @return the end of the imputed period, or {@link Times#NONE}
   */
  static long imputeLabels(
      Schema schema, TrainingSample sample, List<SampledRow> rows, double[] exposures) {
    if (rows.stream().noneMatch(SampledRow::isDeclined)) {
      return Times.NONE;
    }
    DeclinedOutcomes outcomes = new DeclinedOutcomes(schema, sample, rows, exposures);
    List<Integer> hiddenIndexes = new ArrayList<>(RetiredFeatures.listIndexes(schema));
    int retiredEndRow = outcomes.findEndRow(hiddenIndexes);
    List<Integer> logOnlyIndexes =
        IntStream.range(0, schema.features().size())
            .filter(index -> schema.features().get(index).logOnly())
            .boxed()
            .toList();
    int importedEndRow = logOnlyIndexes.isEmpty() ? 0 : outcomes.findImportedEndRow();
    if (importedEndRow > 0) {
      hiddenIndexes.addAll(logOnlyIndexes);
    }
    int endRow = Math.max(retiredEndRow, importedEndRow);
    if (!dependsOnFeature(schema, hiddenIndexes, rows.subList(0, endRow))) {
      return Times.NONE;
    }
    double[] mixFactors = outcomes.computeMixFactors(endRow);
    for (int row = endRow; row > 0; ) {
      row = outcomes.imputePeriod(row, retiredEndRow, mixFactors);
    }
    return rows.get(endRow - 1).eventTime();
  }

  /**
   * Passes a fit's scores of {@code sampledRows} to {@link TrainingSample#retainScore}.
   * Regularization lowers a high score by some percent, which would add up from one generation of
   * rows to the next. So the scores are scaled by what the fit took from the retained scores that
   * it drew labels from.
   *
   * @param imputedRows {@code sampledRows} with the drawn labels
   */
  static void retainScores(
      TrainingSample sample,
      List<SampledRow> sampledRows,
      List<SampledRow> imputedRows,
      IntToDoubleFunction getScore) {
    double retainedSum = Double.MIN_NORMAL;
    double fittedSum = Double.MIN_NORMAL;
    for (int index = 0; index < imputedRows.size(); index++) {
      SampledRow row = imputedRows.get(index);
      double retainedScore = row.isDeclined() ? 0 : row.retainedScore();
      retainedSum += retainedScore * retainedScore;
      fittedSum += retainedScore * getScore.applyAsDouble(index);
    }
    double factor =
        Math.clamp(retainedSum / fittedSum, 1 / MAX_SHRINKAGE_FACTOR, MAX_SHRINKAGE_FACTOR);
    for (int index = 0; index < sampledRows.size(); index++) {
      sample.retainScore(
          sampledRows.get(index), Math.min(1, factor * getScore.applyAsDouble(index)));
    }
  }

  /**
   * Draws a label for each of {@code rows} that is still unmeasured and has a retained score,
   * unless the labels of similar rows contradict it. Their labels are current, while a retained
   * score may rest on labels that have since been corrected.
   */
  static void imputeRetainedScores(
      Schema schema,
      TrainingSample sample,
      List<SampledRow> rows,
      List<Column> columns,
      double[] exposures) {
    Predicate<SampledRow> isImputable =
        row -> row.retainedScore() > 0 && row.isUnmeasured() && sample.getWeight(row) > 0;
    if (rows.stream().noneMatch(isImputable)) {
      return;
    }
    DeclinedOutcomes outcomes = new DeclinedOutcomes(schema, sample, rows, exposures);
    int[] indexes =
        groupByPropensity(rows, columns).stream()
            .flatMap(
                group -> {
                  List<Integer> imputable =
                      group.stream().filter(index -> isImputable.test(rows.get(index))).toList();
                  return imputable.isEmpty() || outcomes.contradictsScores(group, imputable)
                      ? Stream.empty()
                      : imputable.stream();
                })
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    for (int index : indexes) {
      outcomes.drawLabel(index, rows.get(index).retainedScore());
    }
  }

  /**
   * Returns whether {@code group} has enough measured rows, and their fraud rate differs
   * significantly from the mean retained score of its rows {@code imputable}. Revised labels must
   * explain half of the difference.
   */
  private boolean contradictsScores(List<Integer> group, List<Integer> imputable) {
    if (group.stream().filter(index -> !rows.get(index).isUnmeasured()).count()
        < MIN_MEASURED_SHARE * group.size()) {
      return false;
    }
    double scoreSum = 0;
    double weightSum = 0;
    for (int index : imputable) {
      scoreSum += sample.getWeight(rows.get(index)) * rows.get(index).retainedScore();
      weightSum += sample.getWeight(rows.get(index));
    }
    double excess = 0;
    double variance = 0;
    double revisedCount = 0;
    for (int index : group) {
      SampledRow row = rows.get(index);
      if (sample.isSampledAsFlagged(row)
          && (row.isFraud() ? row.revisedToFraud() : row.reversedMask() != 0)) {
        revisedCount += (row.isFraud() ? 1 : -1) / sample.getFlaggedProbability(row);
      }
      if (sample.isLabeled(row)) {
        double weight = sample.getWeight(row);
        double expectedCount = weight * exposures[index] * scoreSum / weightSum;
        excess += (row.isFraud() ? weight : 0) - expectedCount;
        variance += expectedCount / sample.getFlaggedProbability(row);
      }
    }
    // The measured rows of a group may also differ because its declines are not random.
    return excess * excess > MIN_CONTRADICTION_CHI_SQUARED * variance
        && revisedCount / excess > 0.5;
  }

  /**
   * Returns the row indexes of each leaf of a tree that predicts which rows are unmeasured. The
   * tree also reads the served score, which separates all segments that a threshold has blocked in
   * one split.
   */
  private static Collection<List<Integer>> groupByPropensity(
      List<SampledRow> rows, List<Column> featureColumns) {
    byte[] scoreBins = new byte[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      scoreBins[row] =
          (byte) (1 + (Column.MAX_BIN_COUNT - 2) * Math.sqrt(rows.get(row).servedScore()));
    }
    List<Column> columns = new ArrayList<>(featureColumns);
    columns.add(
        new Column(
            new Input(Input.Kind.IMPORTED_FEATURE, 0, null),
            new long[Column.MAX_BIN_COUNT],
            false,
            scoreBins));
    double[] leafValues = new double[rows.size()];
    fitPropensityTrees(columns, rows, SampledRow::isUnmeasured).stream()
        .limit(1)
        .forEach(
            tree -> tree.addValues(columns, IntStream.range(0, rows.size()).toArray(), leafValues));
    return IntStream.range(0, rows.size())
        .boxed()
        .collect(Collectors.groupingBy(row -> leafValues[row]))
        .values();
  }

  /** Returns a tree that predicts {@code condition}, and its refits; none without a split. */
  private static List<TreeNode> fitPropensityTrees(
      List<Column> columns, List<SampledRow> rows, Predicate<SampledRow> condition) {
    Observations observations = new Observations(rows.size());
    int matchCount = 0;
    for (int row = 0; row < rows.size(); row++) {
      observations.labels[row] = condition.test(rows.get(row));
      matchCount += observations.labels[row] ? 1 : 0;
    }
    Arrays.fill(observations.margins, Observations.computeLogit(matchCount / (rows.size() + 1.0)));
    Booster booster = new Booster(columns, observations, TREE_OPTIONS);
    booster.addTrees(Booster.Scope.ALL_COLUMNS, 1);
    return booster.finishTrees();
  }

  /**
   * Returns whether a tree that predicts which of {@code rows} were declined splits on one of
   * {@code featureIndexes}. If not, the approved rows suffice, and logged scores that may be wrong
   * stay unused.
   */
  private static boolean dependsOnFeature(
      Schema schema, List<Integer> featureIndexes, List<SampledRow> rows) {
    if (rows.stream().noneMatch(SampledRow::isDeclined)) {
      return false;
    }
    Schema servedSchema =
        new Schema(
            IntStream.range(0, schema.features().size())
                .mapToObj(
                    index -> {
                      Schema.Feature feature = schema.features().get(index);
                      return featureIndexes.contains(index)
                          ? new Schema.Feature(feature.name(), feature.type(), false)
                          : feature;
                    })
                .toList());
    ColumnBuilder.Result binned = ColumnBuilder.buildColumns(servedSchema, rows, null);
    List<Column> columns = new ArrayList<>(binned.orderedColumns());
    binned.strings().forEach(strings -> columns.add(strings.createCategoryColumn(_ -> false)));
    List<Input> inputs =
        fitPropensityTrees(columns, rows, SampledRow::isDeclined).stream()
            .flatMap(TreeNode::streamSplits)
            .map(split -> columns.get(split.columnIndex()).input())
            .toList();
    return featureIndexes.stream().anyMatch(index -> RetiredFeatures.isRead(inputs, index));
  }

  /** Returns whether a policy declined it by an imported model, which has no merchant tables. */
  private boolean isDeclinedByImportedModel(SampledRow row) {
    return StoppedPayments.isStopped(row.getDecision(), false)
        && DerivedFeatures.areMissing(record.decodeHeader(row.record()));
  }

  /** Returns the index after the last row that {@link #isDeclinedByImportedModel}. */
  private int findImportedEndRow() {
    for (int row = rows.size() - 1; row >= 0; row--) {
      if (isDeclinedByImportedModel(rows.get(row))) {
        return row + 1;
      }
    }
    return 0;
  }

  /** Returns the index after the last row that has a feature of {@code retiredIndexes}. */
  private int findEndRow(List<Integer> retiredIndexes) {
    for (int row = rows.size() - 1; row >= 0 && !retiredIndexes.isEmpty(); row--) {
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

  /**
   * Imputes the period that ends before {@code endRow}, and returns its first row. From {@code
   * retiredEndRow} on, only an imported model's scores have read a hidden feature, so other
   * declined rows stay left out.
   */
  private int imputePeriod(int endRow, int retiredEndRow, double[] mixFactors) {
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
      if (row.isDeclined()
          && sample.getWeight(row) > 0
          && (index < retiredEndRow || isDeclinedByImportedModel(row))) {
        double probability = row.servedScore() * (row.isUnmeasured() ? 1 : ratio);
        drawLabel(index, Math.min(1, probability) * mixFactors[index]);
      }
    }
    return startRow;
  }

  private void drawLabel(int index, double probability) {
    fraudRemainder += probability * exposures[index];
    boolean fraud = fraudRemainder >= 1;
    fraudRemainder -= fraud ? 1 : 0;
    rows.set(index, sample.assignLabel(rows.get(index), fraud));
  }
}
