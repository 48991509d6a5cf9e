package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.learner.maturity.DeclaredCoverage;
import labeljoin.learning.learner.maturity.DevelopmentFactors;
import labeljoin.learning.learner.maturity.ExposureCheck;
import labeljoin.learning.learner.maturity.MaturityModel;
import labeljoin.learning.learner.maturity.ReversalBursts;
import labeljoin.learning.learner.maturity.SourceMixCorrection;
import labeljoin.learning.learner.pattern.BlockedPatterns;
import labeljoin.learning.learner.pattern.FraudPattern;
import labeljoin.learning.learner.pattern.ValuePatterns;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.sample.ValueWatch;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Dataset;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/**
 * One fit of a forest to the training sample, from the start. Of earlier models it uses only the
 * {@link BlockedPatterns}, and the scores of {@link TrainingSample#retainScore}, to which it adds.
 */
final class ForestFit {

  /**
   * The cost of one value outside the trees, mostly decoding and binning, in the booster's units of
   * work.
   */
  private static final int WORK_PER_VALUE = 80;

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
  private final long imputedEndTime;
  private final @Nullable String refusalReason;
  private final List<String> predictiveAbsences = new ArrayList<>();
  private long workCount;

  /**
   * @param sampledRows those of {@code sample}; at least one is labeled
   * @param steps see {@code FraudCounts.summarizeSteps}
   * @param blends whether to try a {@code Blend}
   */
  ForestFit(
      PipelineConfig config,
      Schema schema,
      Declarations declarations,
      TrainingSample sample,
      ValueWatch watch,
      MerchantStatistics merchants,
      List<SampledRow> sampledRows,
      List<DevelopmentFactors.StepEvidence> steps,
      List<BlockedPatterns.StoredPattern> previousPatterns,
      boolean blends) {
    this.schema = schema;
    this.sample = sample;
    rows = new ArrayList<>(sampledRows);
    ColumnBuilder.Result binned =
        ColumnBuilder.buildColumns(
            schema,
            rows,
            MerchantHistory.computeFraudRates(config, schema, sample, rows, merchants));
    List<Column> columns = new ArrayList<>(binned.orderedColumns());
    BlockedMerchants.lowerFraudCounts(schema, sample, rows, columns);
    for (StringValues strings : binned.strings()) {
      Input input = strings.getInput();
      columns.add(
          strings.createCategoryColumn(
              hash ->
                  watch.isWatched(input, hash)
                      || previousPatterns.stream()
                          .anyMatch(pattern -> pattern.namesValue(input, hash))));
    }

    DeclaredCoverage coverage =
        new DeclaredCoverage(
            config,
            declarations,
            schema,
            rows,
            ReversalBursts.removeBursts(sample, rows, selectRows(sample::isSampledAsFlagged)));
    int[] flaggedRows = coverage.selectMainRows();
    factors =
        new DevelopmentFactors(Arrays.stream(flaggedRows).mapToObj(rows::get).toList(), steps);
    MaturityModel maturity = new MaturityModel(rows, columns, flaggedRows, factors);
    exposures = maturity.computeExposures();
    ExposureCheck.raiseContradicted(
        sample, rows, exposures, maturity.computeTimelessExposures(config));
    SourceMixCorrection sourceMix =
        new SourceMixCorrection(
            sample,
            rows,
            factors::getExposure,
            stage -> getFactors().computePriorExposure(config, stage));
    sourceMix.correctExposures(columns, exposures);
    coverage.replaceExposures(factors, exposures);
    imputedEndTime = DeclinedOutcomes.imputeLabels(schema, sample, rows, exposures);
    List<SampledRow> rowsWithDeclines = List.copyOf(rows);
    DeclinedOutcomes.imputeRetainedScores(schema, sample, rows, columns, exposures);
    holdout = Holdout.choose(rows);

    int[] labeledRows = selectRows(sample::isLabeled);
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
    List<Column> pointInTimeColumns = new ArrayList<>(columns);
    for (StringValues strings : binned.strings()) {
      if (strings.getValueCount() > RiskEncoder.MIN_VALUE_COUNT) {
        columns.add(encoder.createRiskColumn(strings, /* usesFinalLevels= */ true));
        pointInTimeColumns.add(encoder.createRiskColumn(strings, /* usesFinalLevels= */ false));
      }
    }
    List<Column> trainingColumns =
        columns.stream().map(column -> column.selectRows(trainingRows)).toList();
    EnsembleFit ensemble = new EnsembleFit(trainingColumns, observations, intercept);
    BlockedPatterns blocked = new BlockedPatterns(sample, rowsWithDeclines, columns);
    int[] holdoutRows =
        Arrays.stream(labeledRows).filter(row -> holdout.containsRow(rows.get(row))).toArray();
    Dataset holdoutSet = createDataset(columns, holdoutRows);
    List<FraudPattern> knownPatterns = new ArrayList<>(blocked.restoreBlocked(previousPatterns));
    if (rows.stream().mapToDouble(sample::getWeight).sum() > SPARSE_SAMPLE_WEIGHT * rows.size()) {
      knownPatterns.addAll(
          ValuePatterns.proposePatterns(
              watch, new Dataset(trainingColumns, observations), knownPatterns));
    }
    List<TreeNode> trees =
        ensemble.fitBaseAndPatterns(
            knownPatterns, blends && holdoutRows.length > 0 ? holdoutSet : null);
    blendWeight = ensemble.getBlendWeight();
    patterns = ensemble.getPatterns().stream().map(blocked::storePattern).toList();
    PaymentSample payments =
        addCorrections(
            trees, intercept, ensemble, columns, new Dataset(trainingColumns, observations));
    double[] margins = new double[rows.size()];
    Arrays.fill(margins, intercept);
    trees.forEach(
        tree -> tree.addValues(columns, IntStream.range(0, margins.length).toArray(), margins));
    double[] labeledMargins = Arrays.stream(labeledRows).mapToDouble(row -> margins[row]).toArray();
    double shift = calibration.solveShift(labeledMargins);
    recentRates = Calibration.computeRecentRates(sample, rows, margins, shift);
    trees.add(new TreeNode.Leaf((float) shift));
    forest =
        new EndedAttacks(
                sample, rowsWithDeclines, row -> margins[row] + shift, this::createObservations)
            .lowerScores(ForestBuilder.buildForest(intercept, trees, payments), schema);
    pointInTimeColumns.addAll(columns.subList(pointInTimeColumns.size(), columns.size()));
    Dataset gateSet = createDataset(pointInTimeColumns, holdoutRows);
    gateSet.resetMargins(intercept, trees);
    refusalReason = QualityGate.findRefusalReason(forest, gateSet.observations(), intercept);
    if (refusalReason == null) {
      DeclinedOutcomes.retainScores(
          sample, sampledRows, rows, row -> Observations.computeSigmoid(margins[row] + shift));
    }
    workCount +=
        maturity.getWorkCount()
            + sourceMix.getWorkCount()
            + ensemble.getWorkCount()
            + (long) WORK_PER_VALUE * rows.size() * columns.size();
  }

  /**
   * Appends the trees that follow the patterns, and the columns that only they read. Returns the
   * payments whose mean score a missing value keeps.
   */
  private PaymentSample addCorrections(
      List<TreeNode> trees,
      double intercept,
      EnsembleFit ensemble,
      List<Column> columns,
      Dataset training) {
    // What the base trees attribute to missing values is undone, and left to the other inputs.
    MissingValues base =
        new MissingValues(schema, PaymentSample.create(sample, rows, columns), intercept, trees);
    for (TreeNode tree : base.fitOffsets(/* includesUnseen= */ false)) {
      trees.add(tree);
      training.addTree(tree);
    }
    // That moves the level, which the next tree or offset would otherwise take for its own effect.
    int firstIndex = trees.size();
    Observations observations = training.observations();
    trees.add(
        new TreeNode.Leaf(
            (float)
                observations.fitOffset(IntStream.range(0, observations.getCount()).toArray(), 0)));
    List<TreeNode> emptyWindowTrees = EmptyWindows.fitTrees(schema, training);
    trees.addAll(ensemble.fitCorrections());
    trees.subList(firstIndex, trees.size()).forEach(base::addTree);
    NewCategories.addOffsets(trees, columns, training, base);
    trees.addAll(Calibration.fitMerchantOffsets(training.columns(), observations));
    MissingValues corrected =
        new MissingValues(schema, PaymentSample.create(sample, rows, columns), intercept, trees);
    for (TreeNode tree : corrected.fitOffsets(/* includesUnseen= */ true)) {
      trees.add(tree);
      training.addTree(tree);
    }
    // They are 0 in an outage, so the offsets above must not cancel them.
    trees.addAll(emptyWindowTrees);
    emptyWindowTrees.forEach(corrected::addTree);
    predictiveAbsences.addAll(corrected.listPredictiveAbsences(training));
    workCount += base.getWorkCount() + corrected.getWorkCount();
    return corrected.drawPayments();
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

  /** See {@link MissingValues#listPredictiveAbsences}. */
  List<String> getPredictiveAbsences() {
    return predictiveAbsences;
  }

  /** See {@link DeclinedOutcomes#imputeLabels}. */
  long getImputedEndTime() {
    return imputedEndTime;
  }

  double getBlendWeight() {
    return blendWeight;
  }

  long getWorkCount() {
    return workCount;
  }

  @Nullable String getRefusalReason() {
    return refusalReason;
  }

  private int[] selectRows(Predicate<SampledRow> condition) {
    return IntStream.range(0, rows.size()).filter(row -> condition.test(rows.get(row))).toArray();
  }

  private Dataset createDataset(List<Column> columns, int[] rowIndexes) {
    return new Dataset(
        columns.stream().map(column -> column.selectRows(rowIndexes)).toList(),
        createObservations(rowIndexes));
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
