package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RetiredFeatures;

/**
 * One fit of a forest to the training sample, from the start. Of earlier models it uses only the
 * {@link BlockedPatterns}.
 */
final class ForestFit {

  /**
   * The cost of one value outside the trees, mostly decoding and binning, in the booster's units of
   * work.
   */
  private static final int WORK_PER_VALUE = 80;

  /**
   * The gate judges on this newest share of the fraud, for which both forests' risk tables are
   * current.
   */
  private static final double GATE_SHARE = 0.25;

  /** If a row stands for more payments than this, the history of a rare value is not sampled. */
  private static final double SPARSE_SAMPLE_WEIGHT = 64;

  private final Schema schema;
  private final TrainingSample sample;
  private final List<SampledRow> rows;
  private final Holdout holdout;
  private final double[] exposures;
  private final DevelopmentFactors factors;
  private final Forest forest;
  private final Calibration.Rates recentRates;
  private final List<BlockedPatterns.StoredPattern> patterns;
  private final double blendWeight;
  private final long workCount;

  /**
   * @param sampledRows those of {@code sample}; at least one is labeled
   * @param steps see {@link FraudCounts#summarizeSteps}
   * @param blends whether to try a {@link Blend}
   */
  ForestFit(
      PipelineConfig config,
      Schema schema,
      TrainingSample sample,
      ValueWatch watch,
      List<SampledRow> sampledRows,
      List<DevelopmentFactors.StepEvidence> steps,
      List<BlockedPatterns.StoredPattern> previousPatterns,
      boolean blends) {
    this.schema = schema;
    this.sample = sample;
    rows = new ArrayList<>(sampledRows);
    ColumnBuilder.Result binned = ColumnBuilder.buildColumns(schema, rows);
    List<Column> columns = new ArrayList<>(binned.orderedColumns());
    for (StringValues strings : binned.strings()) {
      Input input = strings.getInput();
      columns.add(
          strings.createCategoryColumn(
              hash ->
                  watch.isWatched(input, hash)
                      || previousPatterns.stream()
                          .anyMatch(pattern -> pattern.namesValue(input, hash))));
    }

    int[] flaggedRows =
        ReversalBursts.removeBursts(sample, rows, selectRows(0, sample::isSampledAsFlagged));
    factors =
        new DevelopmentFactors(Arrays.stream(flaggedRows).mapToObj(rows::get).toList(), steps);
    MaturityModel maturity = new MaturityModel(rows, columns, flaggedRows, factors);
    exposures = maturity.computeExposures();
    maturity.applyPostponedReports(sample, exposures);
    ExposureCheck.raiseContradicted(
        sample, rows, exposures, maturity.computeTimelessExposures(config));
    SourceMixCorrection sourceMix =
        new SourceMixCorrection(
            sample,
            rows,
            factors::getExposure,
            stage -> getFactors().computePriorExposure(config, stage));
    sourceMix.correctExposures(columns, exposures);
    DeclinedOutcomes.imputeLabels(schema, sample, rows, exposures);
    holdout = Holdout.choose(rows);

    int[] labeledRows = selectRows(0, sample::isLabeled);
    Calibration calibration =
        new Calibration(
            sample,
            holdout,
            Arrays.stream(labeledRows).mapToObj(rows::get).toList(),
            createObservations(labeledRows));

    int[] trainingRows =
        Arrays.stream(labeledRows).filter(row -> !holdout.containsRow(rows.get(row))).toArray();
    Observations observations = createObservations(trainingRows);
    double intercept = calibration.solveShift(new double[labeledRows.length]);
    Arrays.fill(observations.margins, intercept);
    RiskEncoder encoder =
        new RiskEncoder(config, rows, computeExpectedCounts(trainingRows, observations), factors);
    binned.strings().stream()
        .filter(strings -> strings.getValueCount() > RiskEncoder.MIN_VALUE_COUNT)
        .forEach(strings -> columns.add(encoder.createRiskColumn(strings)));

    List<Column> trainingColumns =
        columns.stream().map(column -> column.selectRows(trainingRows)).toList();
    EnsembleFit ensemble = new EnsembleFit(trainingColumns, observations, intercept);
    BlockedPatterns blocked = new BlockedPatterns(sample, rows, columns);
    int[] holdoutRows =
        Arrays.stream(labeledRows).filter(row -> holdout.containsRow(rows.get(row))).toArray();
    Dataset holdoutSet =
        new Dataset(
            columns.stream().map(column -> column.selectRows(holdoutRows)).toList(),
            createObservations(holdoutRows));
    List<FraudPattern> knownPatterns = new ArrayList<>(blocked.restoreBlocked(previousPatterns));
    if (rows.stream().mapToDouble(sample::getWeight).sum() > SPARSE_SAMPLE_WEIGHT * rows.size()) {
      knownPatterns.addAll(
          ValuePatterns.proposePatterns(
              watch, new Dataset(trainingColumns, observations), knownPatterns));
    }
    EnsembleFit.Result model =
        ensemble.fitModel(knownPatterns, blends && holdoutRows.length > 0 ? holdoutSet : null);
    blendWeight = model.blendWeight();
    patterns = model.patterns().stream().map(blocked::storePattern).toList();
    List<TreeNode> trees = new ArrayList<>(model.baseTrees());
    model.patterns().forEach(pattern -> trees.add(pattern.createTree(pattern.createLeaf())));
    trees.addAll(model.correctionTrees());
    AddedFeatures addedFeatures =
        new AddedFeatures(
            columns,
            rows.stream().mapToDouble(sample::getWeight).toArray(),
            new Dataset(trainingColumns, observations));
    addedFeatures.correctTrees(intercept, trees);
    trees.addAll(Calibration.fitMerchantOffsets(trainingColumns, observations));
    double[] margins = new double[rows.size()];
    Arrays.fill(margins, intercept);
    trees.forEach(
        tree -> tree.addValues(columns, IntStream.range(0, margins.length).toArray(), margins));
    double[] labeledMargins = Arrays.stream(labeledRows).mapToDouble(row -> margins[row]).toArray();
    double shift = calibration.solveShift(labeledMargins);
    recentRates = Calibration.computeRecentRates(sample, rows, margins, shift);
    trees.add(new TreeNode.Leaf((float) shift));
    forest = ForestBuilder.buildForest(intercept, trees, columns);
    workCount =
        maturity.getWorkCount()
            + sourceMix.getWorkCount()
            + ensemble.getWorkCount()
            + addedFeatures.getWorkCount()
            + (long) WORK_PER_VALUE * rows.size() * columns.size();
  }

  Forest getForest() {
    return forest;
  }

  DevelopmentFactors getFactors() {
    return factors;
  }

  Calibration.Rates getRecentRates() {
    return recentRates;
  }

  List<BlockedPatterns.StoredPattern> getPatterns() {
    return patterns;
  }

  double getBlendWeight() {
    return blendWeight;
  }

  long getWorkCount() {
    return workCount;
  }

  /** Returns the log loss of {@code model} on each recent row that is held out. */
  double[] computeHoldoutLosses(Forest model) {
    int[] fraudRows = selectRows(0, SampledRow::isFraud);
    int firstRow =
        fraudRows.length == 0 ? 0 : fraudRows[(int) (fraudRows.length * (1 - GATE_SHARE))];
    int[] holdoutRows =
        selectRows(firstRow, row -> holdout.containsRow(row) && sample.isLabeled(row));
    Observations observations = createObservations(holdoutRows);
    PredictionRecord record = new PredictionRecord(schema);
    long[] keys = new long[model.inputs().size()];
    double[] losses = new double[holdoutRows.length];
    for (int index = 0; index < losses.length; index++) {
      SampledRow row = rows.get(holdoutRows[index]);
      losses[index] =
          observations.computeLogLoss(
              index,
              model.computeMargin(
                  RetiredFeatures.decodeWithoutRetired(record, row.record(), schema),
                  row.eventTime(),
                  keys));
    }
    return losses;
  }

  private int[] selectRows(int firstRow, Predicate<SampledRow> condition) {
    return IntStream.range(firstRow, rows.size())
        .filter(row -> condition.test(rows.get(row)))
        .toArray();
  }

  private Observations createObservations(int[] rowIndexes) {
    Observations observations = new Observations(rowIndexes.length);
    for (int index = 0; index < rowIndexes.length; index++) {
      SampledRow row = rows.get(rowIndexes[index]);
      observations.labels[index] = row.isFraud();
      observations.exposures[index] = exposures[rowIndexes[index]];
      observations.samplingOdds[index] =
          holdout.getOddsFactor(row)
              * sample.getFlaggedProbability(row)
              / sample.getNegativeProbability(row);
    }
    return observations;
  }

  private double[] computeExpectedCounts(int[] trainingRows, Observations observations) {
    double[] expectedCounts = new double[rows.size()];
    for (int index = 0; index < trainingRows.length; index++) {
      expectedCounts[trainingRows[index]] =
          observations.computeProbability(index, observations.margins[index]);
    }
    return expectedCounts;
  }
}
