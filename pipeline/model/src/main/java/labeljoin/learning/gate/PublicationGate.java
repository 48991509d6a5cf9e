package labeljoin.learning.gate;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.model.RateInterval;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.model.Artifacts;
import org.jspecify.annotations.Nullable;

/**
 * Checks each candidate against raw facts: the join's label counts, and the scores that models give
 * to recent payments. It uses none of the learner's estimates, so it does not share their errors.
 *
 * <p>Its state and results are a pure function of the calls made, and it may change a model's
 * bytes; so a change of its results needs a new {@link Learner#VERSION}. Not thread-safe.
 */
public final class PublicationGate {
  record State(
      LabelHistory.State history,
      Reference level,
      HighScoreGuard.State highScores,
      List<RecordSample.Row> rows,
      List<RecordSample.Row> fraudRows,
      long acceptedCut,
      DeclineForecast.@Nullable State declines,
      @Nullable List<RecordSample.Row> sourceFraudRows,
      RateEstimator.@Nullable State estimator,
      @Nullable Declarations declarations,
      float lastShift) {}

  /**
   * The reference models. Only release 0.3 wrote the other components.
   *
   * @param firstBaselineDay the labels of earlier days are from before an accepted change
   */
  record Reference(
      @JsonProperty("anchors") List<ReferenceModel> referenceModels,
      @Nullable Hold hold,
      int firstBaselineDay) {
    RateEstimator.State convertToEstimator() {
      return RateEstimator.State.createInitial(
          hold == null || hold.sourceIndexes().isEmpty()
              ? null
              : new FaultSearch.Fault(hold.sourceIndexes(), new Onset(true, hold.baselineEndDay())),
          firstBaselineDay);
    }
  }

  /** The sources that had a finding in release 0.3, whose labels were usual up to the day. */
  record Hold(int baselineEndDay, List<Integer> sourceIndexes) {}

  static final Envelope ENVELOPE = new Envelope("LJPG", 3, 1);
  private static final int SAMPLE_CAPACITY = 2048;
  private static final int FRAUD_SAMPLE_CAPACITY = 512;
  private static final int MATCH_DAY_COUNT = 14;

  /** A source that never matched better is reported below this rate. */
  private static final double MIN_MATCH_RATE = 0.5;

  private final PipelineConfig config;
  private final LabelHistory history;
  private final RateEstimator estimator;
  private final LevelGuard level;
  private final HighScoreGuard highScores;
  private final DeclineForecast declines;
  private final RecordSample sample;
  private final RecordSample fraudSample;
  private long acceptedCut;
  private long imputedEndTime = Times.NONE;
  private Declarations declarations;

  /** The logarithm of the last factor on a candidate's odds. */
  private float lastShift;

  /** Each source's latest rows of {@code fraudSample}, which stay when its labels stop. */
  private List<RecordSample.Row> sourceFraudRows;

  /** Creates a gate that is told of every payment from {@code startTime} on. */
  public PublicationGate(PipelineConfig config, long startTime) {
    this(
        config,
        new State(
            LabelHistory.createState(DailyCount.toDay(startTime) + 1),
            new Reference(List.of(), null, Integer.MIN_VALUE / 2),
            HighScoreGuard.createState(config),
            new ArrayList<>(),
            new ArrayList<>(),
            0,
            null,
            null,
            null,
            null,
            0));
  }

  private PublicationGate(PipelineConfig config, State state) {
    this.config = config;
    history = new LabelHistory(config, state.history());
    estimator =
        new RateEstimator(
            config,
            history,
            Objects.requireNonNullElseGet(state.estimator(), state.level()::convertToEstimator));
    level = new LevelGuard(state.level().referenceModels());
    declarations = Objects.requireNonNullElse(state.declarations(), Declarations.NONE);
    highScores = new HighScoreGuard(state.highScores());
    declines = new DeclineForecast(config, state.declines());
    sample = new RecordSample(state.rows(), SAMPLE_CAPACITY);
    fraudSample = new RecordSample(state.fraudRows(), FRAUD_SAMPLE_CAPACITY);
    acceptedCut = state.acceptedCut();
    lastShift = state.lastShift();
    sourceFraudRows = Objects.requireNonNullElse(state.sourceFraudRows(), List.of());
  }

  /** Returns the gate whose {@link #saveState} gave {@code state}. */
  public static PublicationGate restore(PipelineConfig config, byte[] state) {
    return new PublicationGate(config, ENVELOPE.decode(state, State.class));
  }

  /** Returns the whole state. Call it between rounds. */
  public byte[] saveState() {
    return ENVELOPE.encode(
        new State(
            history.getState(),
            new Reference(level.getReferenceModels(), null, 0),
            highScores.getState(),
            sample.getRows(),
            fraudSample.getRows(),
            acceptedCut,
            declines.getState(),
            sourceFraudRows,
            estimator.getState(),
            declarations,
            lastShift));
  }

  /** Returns the cut of the last statement of the operator that a round has applied. */
  public long getAcceptedCut() {
    return acceptedCut;
  }

  public Declarations getDeclarations() {
    return declarations;
  }

  /** Sets the declarations of this round and the later ones. */
  public void setDeclarations(Declarations newDeclarations) {
    declarations = newDeclarations;
  }

  /** Looks up the first payment of each merchant that has become large, by the merchant's id. */
  public void dateLargeMerchants(ToLongFunction<String> findFirstPaymentTime) {
    estimator.getMix().dateMerchants(findFirstPaymentTime);
  }

  /**
   * Returns the declarations for the learner, with the coverage that is assumed of new merchants.
   */
  public Declarations completeDeclarations() {
    return estimator.assumeCoverage(declarations);
  }

  /** Sets {@link RoundResult#getImputedEndTime} of this round's candidate. It is not saved. */
  public void setImputedEndTime(long time) {
    imputedEndTime = time;
  }

  /** Adds a round's counts. */
  public void addActivity(JoinActivity activity) {
    estimator.addActivity(activity);
  }

  /** Adds a chunk of the round's changes, which were read with {@code sampleShift}. */
  public void addChanges(
      CutSummary cut, List<TrainingChange> chunk, Schema schema, int sampleShift) {
    PredictionRecord record = new PredictionRecord(schema);
    Set<Long> retractedIdHashes = new HashSet<>();
    estimator.getMix().addChanges(chunk, schema, sampleShift);
    for (TrainingChange change : chunk) {
      boolean sampled = RecordSample.isEligible(change, sampleShift);
      if (sampled) {
        sample.addRecord(change, change.eventTime());
      }
      if (isFraudOrDeclined(change.after()) && !isFraudOrDeclined(change.before())) {
        fraudSample.addRecord(change, cut.time());
      } else if (isFraudOrDeclined(change.before()) && !isFraudOrDeclined(change.after())) {
        retractedIdHashes.add(change.idHash());
      }
      float score = record.decodeHeader(change.record()).score;
      highScores.addChange(change, score, sampled);
      declines.addChange(change, score, PredictionRecord.readDecision(change.record()));
    }
    removeFrauds((idHash, _) -> retractedIdHashes.contains(idHash));
  }

  /** Subtracts the predictions of {@code erasures}, which is not empty, from the label counts. */
  public void subtractErasures(List<TrainingChange> erasures) {
    Map<Integer, Long> countsByDay = new TreeMap<>();
    erasures.forEach(
        erasure -> countsByDay.merge(DailyCount.toDay(erasure.eventTime()), 1L, Long::sum));
    SplittableRandom random = new SplittableRandom(erasures.getFirst().idHash());
    countsByDay.forEach((eventDay, count) -> history.removePayments(eventDay, count, random));
  }

  /** Removes erased or lost predictions from every sample. */
  public void removeRecords(PredictionFilter filter) {
    sample.removeRecords(filter);
    highScores.removeRecords(filter);
    removeFrauds(filter);
  }

  private void removeFrauds(PredictionFilter filter) {
    fraudSample.removeRecords(filter);
    sourceFraudRows =
        sourceFraudRows.stream()
            .filter(row -> !filter.matches(row.idHash(), row.eventTime()))
            .toList();
  }

  /**
   * Ends the round.
   *
   * @param newAcceptedCut the cut at which an operator last accepted the label feeds as they were
   * @param statements what the operator has said since the last round; an acceptance needs none
   * @param learned the learner's candidate, if it has one
   * @param refitted whether this round fitted it
   */
  public Verdict reviewRound(
      CutSummary cut,
      Schema schema,
      long newAcceptedCut,
      List<Resolution> statements,
      RoundResult.@Nullable Candidate learned,
      boolean refitted) {
    int[] completeDays = findCompleteDays(cut);
    int today = Arrays.stream(completeDays).max().orElseThrow();
    List<Resolution> resolutions =
        statements.isEmpty() && newAcceptedCut > acceptedCut
            ? List.of(Resolution.ACCEPTED)
            : statements;
    acceptedCut = Math.max(acceptedCut, newAcceptedCut);
    if (resolutions.stream().anyMatch(Resolution::acceptsLabels)) {
      level.getReferenceModels().clear();
      highScores.clearBands();
    }
    long minEventTime = config.getExpirableTime(cut.getDeletionTime());
    sample.trimRows(minEventTime);
    fraudSample.trimRows(minEventTime);
    highScores.finishRound(today, minEventTime);

    RoundResult.Candidate candidate = learned;
    sourceFraudRows =
        fraudSample.mergeBySource(sourceFraudRows, LevelMove.RECENT_FRAUD_COUNT, minEventTime);
    RateEstimator.Result labels =
        estimator.finishRound(
            completeDays,
            level.getReferenceModels().isEmpty() ? null : level.getReferenceModels().getFirst(),
            sample.getRows(),
            schema,
            declarations,
            resolutions);
    List<SourceFinding> findings = labels.findings();
    if (candidate != null && labels.support() != null && labels.coverage() != null) {
      candidate = labels.coverage().offsetOmittedMerchants(candidate, schema);
    }
    var samples =
        new LevelGuard.Samples(
            schema, sample.getRows(), labels.measured(), fraudSample.getRows(), sourceFraudRows);
    LevelGuard.Correction correction =
        candidate == null
                || labels.support() == null
                || (findings.isEmpty()
                    && DailyCount.toDay(imputedEndTime) >= today - DelayCurve.RECENT_DAY_COUNT)
            ? LevelGuard.Correction.NONE
            : level.reviewCandidate(
                loadModel(candidate),
                labels.support(),
                findings,
                samples,
                StrictMath.exp(lastShift));
    List<String> warnings =
        new ArrayList<>(findings.stream().map(SourceFinding::description).toList());
    Map<String, String> notes = new TreeMap<>();
    ReferenceModel fallback = correction.fallback();
    if (fallback != null
        && candidate != null
        && labels.support() != null
        && !fallback.readsRetiredFeature(schema)) {
      String note =
          "the model of "
              + LocalDate.ofEpochDay(fallback.day())
              + " serves, because of "
              + correction.holdReason();
      notes.put("model_held", note);
      warnings.add("model_held: " + note);
      candidate =
          new RoundResult.Candidate(
              Artifacts.encode(
                  Artifacts.readForest(fallback.artifact()),
                  candidate.tables().stream().map(RoundResult.Table::sha256).toList()),
              candidate.tables());
      correction =
          level.reviewCandidate(fallback.loadModel(), labels.support(), findings, samples, 1);
    }
    float shift = Math.round(100 * StrictMath.log(correction.factor())) / 100f;
    if (candidate != null && correction.holdReason() == null && shift != 0) {
      candidate =
          new RoundResult.Candidate(
              Artifacts.shiftMargin(candidate.artifact(), shift), candidate.tables());
      String factor = String.format(Locale.ROOT, "%.2f", StrictMath.exp(shift));
      notes.put("calibration_factor", factor);
      if (!findings.isEmpty()) {
        String note =
            "the candidate's odds were multiplied by "
                + factor
                + ", since the label counts do not support its move";
        notes.put("level_held", note);
        warnings.add("level_held: " + note);
      }
    }
    String holdReason =
        Optional.ofNullable(checkHighScores(candidate, findings, schema, warnings))
            .orElse(correction.holdReason());
    ReferenceModel passed = null;
    if (holdReason == null && candidate != null) {
      lastShift = shift;
      RateInterval interval = labels.interval();
      passed =
          new ReferenceModel(
              today,
              candidate.artifact(),
              history.countRetractions(today - FeedChecks.BASELINE_DAY_COUNT, today),
              schema.features().size(),
              interval == null ? 1 : interval.priorShare());
      if (refitted
          && interval != null
          && hasTrainedOnFrauds(today)
          && (findings.isEmpty() || level.getReferenceModels().isEmpty())) {
        level.addReferenceModel(passed);
      }
    }
    estimator.linkModels(passed, resolutions);
    List<Double> matchRates = checkMatches(cut, findings, warnings);
    warnings.addAll(estimator.describeNewMerchants(declarations));
    return new Verdict(
        holdReason == null ? candidate : null,
        holdReason,
        holdReason != null || !findings.isEmpty(),
        notes,
        warnings,
        estimator.listSuggestions(declarations),
        labels.interval(),
        matchRates,
        declines.finishRound(today),
        declines.listAdditiveSources());
  }

  /**
   * Returns whether the examples have enough frauds to learn segments from, or a day has passed the
   * longest window. The counts show frauds earlier, while the candidates still score all payments
   * alike; against such a reference model, every later model would seem to move its segments apart.
   */
  private boolean hasTrainedOnFrauds(int today) {
    return fraudSample.getRows().size() >= Nowcast.MIN_FRAUD_COUNT
        || history.countPayments(Integer.MIN_VALUE, today - history.getMaxDelay()) > 0;
  }

  /**
   * Adds a warning if high scores get no labels, and returns it if the candidate would forget them.
   */
  private @Nullable String checkHighScores(
      RoundResult.@Nullable Candidate candidate,
      List<SourceFinding> findings,
      Schema schema,
      List<String> warnings) {
    HighScoreGuard.Gap gap =
        highScores.findGap(
            findings.stream().mapToDouble(SourceFinding::ratio).reduce(1, Math::min));
    if (gap == null) {
      return null;
    }
    String warning =
        String.format(
            Locale.ROOT,
            "declined_labels_missing: no payment with a score of %s or more has had a label since %s, where about %.0f frauds were expected; if they are declined, send a `declined` label for each, or they train as legitimate",
            gap.threshold(),
            LocalDate.ofEpochDay(gap.firstDay()),
            gap.expectedCount());
    warnings.add(warning);
    return candidate != null
            && HighScoreGuard.wouldForget(gap, sample.getRows(), schema, loadModel(candidate))
        ? warning
        : null;
  }

  /** Returns each source's match rate, and adds a warning for a low one that has no finding. */
  private List<Double> checkMatches(
      CutSummary cut, List<SourceFinding> findings, List<String> warnings) {
    List<Double> matchRates = new ArrayList<>();
    int endDay = DailyCount.toDay(cut.time()) + 1;
    for (int index = 0; index < config.labelSources().size(); index++) {
      int sourceIndex = index;
      LabelHistory.MatchCounts counts =
          history.countMatches(
              index, endDay - MATCH_DAY_COUNT, endDay, FeedChecks.MATCH_EVENT_COUNT);
      matchRates.add(counts.getMatchRate());
      if (counts.eventCount() >= FeedChecks.MATCH_EVENT_COUNT
          && counts.getMatchRate() < MIN_MATCH_RATE
          && findings.stream()
              .noneMatch(
                  finding ->
                      finding.sourceIndex() == sourceIndex
                          && finding.kind() == SourceFinding.Kind.UNMATCHED)) {
        warnings.add(FeedChecks.describeMatches(config, index, counts));
      }
    }
    return matchRates;
  }

  /** Returns, by source, the day of its lowest watermark. */
  private int[] findCompleteDays(CutSummary cut) {
    return IntStream.range(0, config.labelSources().size())
        .map(
            source ->
                DailyCount.toDay(
                    Arrays.stream(
                            cut.watermarks(),
                            config.getFeedIndex(source, 0),
                            config.getFeedIndex(source + 1, 0))
                        .min()
                        .orElseThrow()))
        .toArray();
  }

  private static boolean isFraudOrDeclined(@Nullable Outcome[] outcomes) {
    for (Outcome outcome : outcomes) {
      if (outcome != null && (outcome.label() == 1 || outcome.weight() == 0)) {
        return true;
      }
    }
    return false;
  }

  private static Model loadModel(RoundResult.Candidate candidate) {
    return Artifacts.load(candidate.artifact(), List.of());
  }
}
