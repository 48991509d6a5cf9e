package labeljoin.learning.learner;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.learner.maturity.FraudCounts;
import labeljoin.learning.learner.pattern.BlockedPatterns;
import labeljoin.learning.learner.sample.OutcomeMasks;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.sample.ValueWatch;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.MerchantTable;
import labeljoin.learning.model.RetiredFeatures;
import org.jspecify.annotations.Nullable;

/**
 * Trains the model from example changes. Its state and results are a pure function of the calls
 * made. Not thread-safe.
 *
 * <p>A round is {@link #chooseSampleShift}, {@link #beginRound}, any number of {@link #train}
 * calls, and {@link #finishRound}. After a round that was abandoned, discard the learner and
 * restore it.
 *
 * <p>Changes update a bounded {@link TrainingSample}, and each {@link ForestFit} starts from that
 * sample alone. Nothing accumulates in the weights, so neither the order of the changes nor the
 * size of a round can skew the model, and a corrected label leaves no trace. A row trains with the
 * label of its longest emitted window, and the {@code MaturityModel} says how much of the final
 * fraud that window shows, so a young negative is weak evidence.
 *
 * <p>The sample bounds the cost of a fit. Fits are limited to a share of one core, by counting
 * their work against the cuts' times; a round in between publishes new merchant tables alone. At
 * the wall clock's speed every round has a fit, and so has a round without new predictions.
 */
public final class Learner {
  /**
   * Rises with each change that makes the same rounds give other bytes. Release 0.1.0 recorded no
   * version, which decodes as 0.
   */
  public static final int VERSION = 6;

  /** The recommended number of changes in a chunk. */
  public static final int CHUNK_SIZE = 65_536;

  private static final Envelope ENVELOPE = new Envelope("LJLR", 5, 3);

  /** The state of releases before 0.3.0, which lacks some components. */
  private static final Envelope OLD_ENVELOPE = new Envelope("LJLS", 2);

  private static final double WORK_PER_CORE_MILLISECOND = 1e6;

  /** The share of a core that fits may use while every row is read, and once rows are sampled. */
  private static final double LOW_TRAFFIC_CORE_SHARE = 0.35;

  private static final double HIGH_TRAFFIC_CORE_SHARE = 0.06;
  private static final long WORK_PER_PAUSED_BLEND = 100_000_000;

  /** With a training interval of this length, every fit has the time to try a blend. */
  private static final double LONG_INTERVAL_WALL_MILLIS = 60_000;

  private static final int MAX_BLEND_PAUSE_COUNT = 12;
  private static final long MAX_WORK_CREDIT = 3_000_000_000L;
  private static final double PREDICTION_COUNT_HALF_LIFE_MILLIS = 7 * 86_400_000.0;
  private static final double MIN_SAMPLED_PREDICTION_COUNT = 8.0 * TrainingSample.NEGATIVE_CAPACITY;
  private static final double SAMPLED_ROWS_PER_WALL_SECOND = 2000;

  private static final double PREDICTIONS_PER_SCALE = 500_000;

  /** From this shift up, the join avoids reading most rows. */
  private static final int COMMON_SAMPLE_SHIFT = 4;

  /** With fewer examples, a single label would decide every score. */
  static final int MIN_EXAMPLE_COUNT = 100;

  /** The last forest that passed the gate, and the outcome of the last fit. */
  private record FitState(
      Forest servingForest,
      @Nullable String refusalReason,
      Map<String, String> notes,
      Calibration.Rates rates) {}

  private record State(
      TrainingSample.State sample,
      MerchantStatistics.State merchants,
      FraudCounts.State fraudCounts,
      FitState fit,
      long cutTime,
      double recentPredictionCount,
      long workCredit,
      boolean fitOutdated,
      @Nullable List<BlockedPatterns.StoredPattern> patterns,
      int blendPauseCount,
      ValueWatch.@Nullable State watch) {}

  private final PipelineConfig config;
  private final TrainingSample sample;
  private final MerchantStatistics merchants;
  private final FraudCounts fraudCounts;
  private final ValueWatch watch;
  private FitState fitState;
  private List<BlockedPatterns.StoredPattern> patterns;
  private long cutTime;
  private double recentPredictionCount;
  private long workCredit;
  private boolean fitOutdated;
  private Schema schema;
  private Declarations declarations = Declarations.NONE;

  /**
   * The number of further fits that try no {@code Blend}, because the last ones gained nothing. It
   * is -1 after a gain, since the holdout rejects a useful blend by chance in one fit of ten.
   */
  private int blendPauseCount;

  /** Whether the current round has no new prediction, so that a fit competes with no scoring. */
  private boolean idle;

  private boolean isSampled;

  public Learner(PipelineConfig config) {
    this(
        config,
        new State(
            TrainingSample.createState(),
            MerchantStatistics.createState(),
            FraudCounts.createState(config),
            new FitState(
                Forest.createPrior(),
                null,
                new TreeMap<>(),
                new Calibration.Rates(Double.NaN, Double.NaN)),
            Times.NONE,
            0,
            MAX_WORK_CREDIT,
            false,
            List.of(),
            0,
            null));
  }

  private Learner(PipelineConfig config, State state) {
    this.config = config;
    sample = new TrainingSample(config, state.sample());
    merchants = new MerchantStatistics(config, state.merchants());
    fraudCounts = new FraudCounts(config, state.fraudCounts());
    watch = new ValueWatch(Objects.requireNonNullElseGet(state.watch(), ValueWatch::createState));
    fitState = state.fit();
    patterns = Objects.requireNonNullElse(state.patterns(), List.of());
    blendPauseCount = state.blendPauseCount();
    cutTime = state.cutTime();
    recentPredictionCount = state.recentPredictionCount();
    workCredit = state.workCredit();
    fitOutdated = state.fitOutdated();
    schema = config.initialSchema();
  }

  /** Returns the learner whose {@link #saveState} gave {@code state}. */
  public static Learner restore(PipelineConfig config, byte[] state) {
    String magic = new String(state, 0, Math.min(4, state.length), StandardCharsets.US_ASCII);
    Envelope envelope = magic.equals(OLD_ENVELOPE.magic()) ? OLD_ENVELOPE : ENVELOPE;
    return new Learner(config, envelope.decode(state, State.class));
  }

  /** Returns the whole state. Call it between rounds. */
  public byte[] saveState() {
    return ENVELOPE.encode(
        new State(
            sample.getState(),
            merchants.getState(),
            fraudCounts.getState(),
            fitState,
            cutTime,
            recentPredictionCount,
            workCredit,
            fitOutdated,
            patterns,
            blendPauseCount,
            watch.getState()));
  }

  /**
   * Returns the {@code sampleShift} with which to read the round that ends at {@code cut}. It
   * changes no state.
   */
  public int chooseSampleShift(CutSummary cut, JoinActivity activity) {
    int shiftBySize =
        Math.getExponent(
            computeRecentPredictionCount(cut, activity) / MIN_SAMPLED_PREDICTION_COUNT);
    if (shiftBySize < 0) {
      return 0;
    }
    double wallSeconds = Math.max(1, computeWallMillis(cut) / 1000);
    int shiftByRate =
        Math.getExponent(activity.predictionCount() / wallSeconds / SAMPLED_ROWS_PER_WALL_SECOND);
    if (shiftByRate < COMMON_SAMPLE_SHIFT - 1) {
      return Math.min(shiftBySize, COMMON_SAMPLE_SHIFT);
    }
    // The upper limit leaves enough negatives to fill half of the sample.
    return Math.clamp(
        shiftByRate,
        COMMON_SAMPLE_SHIFT,
        Math.min(COMMON_SAMPLE_SHIFT + shiftBySize, TrainingSample.MAX_SAMPLE_SHIFT));
  }

  /**
   * Starts the round that ends at {@code cut}, whose changes are read with the shift of {@link
   * #chooseSampleShift}.
   */
  public void beginRound(CutSummary cut, Schema schema, JoinActivity activity) {
    int sampleShift = chooseSampleShift(cut, activity);
    fraudCounts.addActivity(activity);
    sample.beginRound(cut, schema, sampleShift, chooseSampleScale());
    watch.beginRound(schema, cut.time());
    recentPredictionCount = computeRecentPredictionCount(cut, activity);
    isSampled = sampleShift > 0;
    double coreShare = isSampled ? HIGH_TRAFFIC_CORE_SHARE : LOW_TRAFFIC_CORE_SHARE;
    workCredit =
        (long)
            Math.min(
                MAX_WORK_CREDIT,
                workCredit + computeWallMillis(cut) * coreShare * WORK_PER_CORE_MILLISECOND);
    cutTime = cut.time();
    idle = activity.predictionCount() == 0;
    this.schema = schema;
  }

  /** Sets the declarations of the next fit. They are no part of the saved state. */
  public void setDeclarations(Declarations newDeclarations) {
    declarations = newDeclarations;
  }

  /**
   * Trains on the next chunk of the round's changes, which are sorted by (eventTime, idHash,
   * record) across chunks.
   */
  public void train(List<TrainingChange> chunk) {
    PredictionRecord record = new PredictionRecord(schema);
    for (TrainingChange change : chunk) {
      long merchantKey = MerchantTable.computeKey(record.decode(change.record()));
      int previousLabel = OutcomeMasks.getNewestLabel(change.before());
      int label = OutcomeMasks.getNewestLabel(change.after());
      int previousStage = OutcomeMasks.getStage(change.before());
      int paymentCount = previousStage < 0 ? change.sampleWeight() : 0;
      fraudCounts.addChange(change);
      boolean declined = OutcomeMasks.getDeclinedMask(change.after()) != 0;
      double rateChange =
          fraudCounts.getFraudRate(OutcomeMasks.getStage(change.after()))
              - fraudCounts.getFraudRate(previousStage);
      ValueWatch.Floors floors =
          watch.countChange(
              record,
              label - previousLabel,
              declined ? 0 : Math.max(0, rateChange) * change.sampleWeight(),
              paymentCount);
      sample.applyChange(change, record.score, floors);
      double previousCount;
      if (change.previousRecord() == null) {
        previousCount = estimateFraudCount(change.before(), record, change);
      } else {
        previousCount = 0;
        record.decode(change.previousRecord());
        merchants.addCounts(
            MerchantTable.computeKey(record),
            change.idHash(),
            change.eventTime(),
            0,
            -estimateFraudCount(change.before(), record, change));
        record.decode(change.record());
      }
      merchants.addCounts(
          merchantKey,
          change.idHash(),
          change.eventTime(),
          paymentCount,
          estimateFraudCount(change.after(), record, change) - previousCount);
      fitOutdated = true;
    }
  }

  /**
   * Returns the frauds that a payment adds to its merchant's count. An explored one stands for
   * those that were declined at random. An unmeasured one leaves the merchant's rate as it is.
   */
  private double estimateFraudCount(
      @Nullable Outcome[] outcomes, PredictionRecord record, TrainingChange change) {
    if (!merchants.isWeighted(change.eventTime())) {
      return OutcomeMasks.getReportedLabel(outcomes);
    } else if (!OutcomeMasks.isStopped(outcomes)) {
      return OutcomeMasks.getNewestLabel(outcomes)
          * StoppedPayments.getInversePropensity(record.decision);
    }
    return Decisions.isRandomDecline(record.decision)
        ? 0
        : change.sampleWeight() * merchants.getFraudRate(MerchantTable.computeKey(record));
  }

  /** Counts each merchant's frauds as release 0.4.0 does, which may continue from this state. */
  public void disableMerchantWeights() {
    merchants.disableWeights();
  }

  /**
   * Ends {@link #disableMerchantWeights}, with which a state of release 0.4.0 starts too. Call it
   * before the round's changes.
   *
   * @return the event time from which {@link #reweighExamples} needs the examples; none if the
   *     weights were enabled before
   */
  public OptionalLong enableMerchantWeights() {
    return merchants.enableWeights(cutTime);
  }

  /** Applies rule 15 to a chunk of the examples that the earlier rounds have counted without it. */
  public void reweighExamples(List<TrainingChange> snapshot) {
    PredictionRecord record = new PredictionRecord(schema);
    for (TrainingChange change : snapshot) {
      long merchantKey = MerchantTable.computeKey(record.decode(change.record()));
      double fraudCount = 0;
      if (OutcomeMasks.isStopped(change.after()) && !Decisions.isRandomDecline(record.decision)) {
        merchants.addUnmeasuredPayments(merchantKey, change.eventTime(), change.sampleWeight());
      } else {
        fraudCount = estimateFraudCount(change.after(), record, change);
      }
      merchants.addCounts(
          merchantKey,
          change.idHash(),
          change.eventTime(),
          0,
          fraudCount - OutcomeMasks.getReportedLabel(change.after()));
      sample.removeStoppedLabel(change);
      fitOutdated = true;
    }
  }

  /** Call it after the last {@link #reweighExamples}. */
  public void finishReweighing() {
    merchants.countUnmeasuredPayments();
  }

  /**
   * Removes erased or lost predictions from the sample. The counts, which name no payment, keep
   * them.
   */
  public void removeRecords(PredictionFilter filter) {
    sample.removeRows(filter);
    fitOutdated = true;
  }

  /** Ends the round. */
  public RoundResult finishRound() {
    sample.expireRows(cutTime);
    long exampleCount = fraudCounts.getExampleCount();
    boolean hasMinimumData = exampleCount >= MIN_EXAMPLE_COUNT;
    String shortage =
        "too_few_examples: "
            + exampleCount
            + " predictions have an example; the first model needs "
            + MIN_EXAMPLE_COUNT;
    boolean refitted =
        hasMinimumData
            && (RetiredFeatures.isAnyRead(fitState.servingForest().inputs(), schema)
                || (fitOutdated && (workCredit >= 0 || idle || hasGrownSinceFit())))
            && fitForest();
    List<RoundResult.Table> tables = merchants.updateTables(cutTime);
    String refusalReason = hasMinimumData ? fitState.refusalReason() : shortage;
    RoundResult.Candidate candidate =
        refusalReason != null
            ? null
            : new RoundResult.Candidate(
                Artifacts.encode(
                    fitState.servingForest(),
                    tables.stream().map(RoundResult.Table::sha256).toList()),
                tables);
    return new RoundResult(
        candidate,
        refusalReason,
        new TreeMap<>(fitState.notes()),
        fitState.rates().predictedFraudRate(),
        fitState.rates().observedFraudRate(),
        refitted);
  }

  /** Returns the event time of the merchant's oldest sampled payment, or {@link Long#MAX_VALUE}. */
  public long findFirstPaymentTime(String merchantId) {
    PredictionRecord record = new PredictionRecord(schema);
    return sample.listRows().stream()
        .filter(row -> record.decodeHeader(row.record()).getMerchantId().equals(merchantId))
        .mapToLong(SampledRow::eventTime)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Call it between rounds. It changes no state. */
  public RecentPayments collectRecentPayments() {
    return RecentPayments.collectPayments(sample);
  }

  /**
   * Returns whether growth forces a fit beyond the budget. A sampled fit takes many seconds, so a
   * window that has just begun to close would cause one after another.
   */
  private boolean hasGrownSinceFit() {
    return isSampled ? fraudCounts.hasTotalGrownSinceFit() : fraudCounts.hasGrownSinceFit();
  }

  /** Returns whether a new forest passed the gate. */
  private boolean fitForest() {
    fitOutdated = false;
    fraudCounts.markFit();
    List<SampledRow> rows = sample.collectRows();
    if (rows.stream().noneMatch(sample::isLabeled)) {
      return false;
    }
    boolean blends =
        blendPauseCount <= 0 || idle || getIntervalWallMillis() >= LONG_INTERVAL_WALL_MILLIS;
    ForestFit fit =
        new ForestFit(
            config,
            schema,
            declarations,
            sample,
            watch,
            merchants,
            rows,
            fraudCounts.summarizeSteps(sample, rows, cutTime),
            patterns,
            blends);
    // Fits that growth forces are few, and must not postpone the later ones.
    workCredit = Math.max(workCredit, 0) - fit.getWorkCount();
    String refusalReason = fit.getRefusalReason();
    if (refusalReason == null) {
      patterns = fit.getPatterns();
      if (!blends) {
        blendPauseCount--;
      } else if (fit.getBlendWeight() > 0) {
        blendPauseCount = -1;
      } else if (blendPauseCount < 0) {
        blendPauseCount = 0;
      } else {
        blendPauseCount =
            (int) Math.min(MAX_BLEND_PAUSE_COUNT, fit.getWorkCount() / WORK_PER_PAUSED_BLEND);
      }
      fitState = new FitState(fit.getForest(), null, createNotes(fit, rows), fit.getRecentRates());
    } else {
      fitState =
          new FitState(
              fitState.servingForest(), refusalReason, fitState.notes(), fit.getRecentRates());
    }
    return refusalReason == null;
  }

  private Map<String, String> createNotes(ForestFit fit, List<SampledRow> rows) {
    TreeMap<String, String> notes = new TreeMap<>();
    List<String> maturities = new ArrayList<>();
    List<String> priorSteps = new ArrayList<>();
    List<Window> windows = config.windows();
    for (int step = 0; step < windows.size() - 1; step++) {
      maturities.add(
          String.format(
              Locale.ROOT,
              "%s=%.3f",
              windows.get(step).name(),
              fit.getFactors().getExposure(step)));
      if (!fit.getFactors().hasHistory(step)) {
        priorSteps.add(windows.get(step).name() + " to " + windows.get(step + 1).name());
      }
    }
    if (!maturities.isEmpty()) {
      notes.put("maturity", String.join(", ", maturities));
    }
    if (!priorSteps.isEmpty()) {
      notes.put("maturity_prior", String.join(", ", priorSteps));
      notes.put(
          RoundResult.COLD_START_NOTE,
          "the predicted fraud rate rests on training.delay_prior for the fraud reported from "
              + String.join(", ", priorSteps)
              + " after a payment, because too few frauds are that old");
    }
    if (!fit.getPredictiveAbsences().isEmpty()) {
      notes.put("predictive_absence", String.join(", ", fit.getPredictiveAbsences()));
    }
    if (fit.getImputedEndTime() != Times.NONE) {
      notes.put(RoundResult.IMPUTED_UNTIL_NOTE, Times.formatTime(fit.getImputedEndTime()));
    }
    notes.put("blend_weight", Double.toString(fit.getBlendWeight()));
    notes.put("fit_time", Times.formatTime(cutTime));
    notes.put("pattern_count", Integer.toString(fit.getPatterns().size()));
    notes.put("sampled_row_count", Integer.toString(rows.size()));
    notes.put("tree_count", Integer.toString(fit.getForest().roots().length));
    return notes;
  }

  /** The sample grows while there are payments to fill it, and an interval has time for its fit. */
  private int chooseSampleScale() {
    double scaleByTraffic = fraudCounts.getPredictionCount() / PREDICTIONS_PER_SCALE;
    double scaleByInterval = getIntervalWallMillis() / LONG_INTERVAL_WALL_MILLIS;
    return (int) Math.clamp(Math.min(scaleByTraffic, scaleByInterval), 1, TrainingSample.MAX_SCALE);
  }

  private double getIntervalWallMillis() {
    return config.trainingIntervalMillis() / config.clockSpeed();
  }

  private double computeWallMillis(CutSummary cut) {
    return (cutTime == Times.NONE ? config.trainingIntervalMillis() : cut.time() - cutTime)
        / config.clockSpeed();
  }

  private double computeRecentPredictionCount(CutSummary cut, JoinActivity activity) {
    double halfLives = ((double) cut.time() - cutTime) / PREDICTION_COUNT_HALF_LIFE_MILLIS;
    return recentPredictionCount * StrictMath.pow(0.5, halfLives) + activity.predictionCount();
  }
}
