package labeljoin.learning.gate;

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
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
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
      LevelGuard.State level,
      HighScoreGuard.State highScores,
      List<RecordSample.Row> rows,
      List<RecordSample.Row> fraudRows,
      long acceptedCut,
      DeclineForecast.@Nullable State declines,
      @Nullable List<RecordSample.Row> sourceFraudRows) {}

  static final Envelope ENVELOPE = new Envelope("LJPG", 2, 1);
  private static final int SAMPLE_CAPACITY = 2048;
  private static final int FRAUD_SAMPLE_CAPACITY = 512;
  private static final int MATCH_DAY_COUNT = 14;

  /** A source that never matched better is reported below this rate. */
  private static final double MIN_MATCH_RATE = 0.5;

  private final PipelineConfig config;
  private final LabelHistory history;
  private final LevelGuard level;
  private final HighScoreGuard highScores;
  private final DeclineForecast declines;
  private final RecordSample sample;
  private final RecordSample fraudSample;
  private long acceptedCut;

  /** Each source's latest rows of {@code fraudSample}, which stay when its labels stop. */
  private List<RecordSample.Row> sourceFraudRows;

  /** Creates a gate that is told of every payment from {@code startTime} on. */
  public PublicationGate(PipelineConfig config, long startTime) {
    this(
        config,
        new State(
            LabelHistory.createState(DailyCount.toDay(startTime) + 1),
            LevelGuard.State.INITIAL,
            HighScoreGuard.createState(config),
            new ArrayList<>(),
            new ArrayList<>(),
            0,
            null,
            null));
  }

  private PublicationGate(PipelineConfig config, State state) {
    this.config = config;
    history = new LabelHistory(config, state.history());
    level = new LevelGuard(config, history, state.level());
    highScores = new HighScoreGuard(state.highScores());
    declines = new DeclineForecast(config, state.declines());
    sample = new RecordSample(state.rows(), SAMPLE_CAPACITY);
    fraudSample = new RecordSample(state.fraudRows(), FRAUD_SAMPLE_CAPACITY);
    acceptedCut = state.acceptedCut();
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
            level.getState(),
            highScores.getState(),
            sample.getRows(),
            fraudSample.getRows(),
            acceptedCut,
            declines.getState(),
            sourceFraudRows));
  }

  /** Adds a round's counts. */
  public void addActivity(JoinActivity activity) {
    level.observeRemovals(activity.dailyCounts());
    activity.dailyCounts().forEach(history::addCount);
  }

  /** Adds a chunk of the round's changes, which were read with {@code sampleShift}. */
  public void addChanges(
      CutSummary cut, List<TrainingChange> chunk, Schema schema, int sampleShift) {
    PredictionRecord record = new PredictionRecord(schema);
    Set<Long> retractedIdHashes = new HashSet<>();
    int newestDay =
        DailyCount.toDay(
            sample.getRows().stream()
                .mapToLong(RecordSample.Row::eventTime)
                .max()
                .orElse(Times.NONE));
    for (TrainingChange change : chunk) {
      boolean sampled = RecordSample.isEligible(change, sampleShift);
      if (sampled) {
        // One round may cover months, as that of imported history does.
        if (DailyCount.toDay(change.eventTime()) > newestDay) {
          sample.trimRows(Times.NONE);
          fraudSample.removeRecords(retractedIdHashes);
          fraudSample.trimRows(Times.NONE);
          level.finishDay(newestDay, getSamples(), schema);
          newestDay = DailyCount.toDay(change.eventTime());
        }
        sample.addRecord(change, change.eventTime());
      }
      if (isFraudOrDeclined(change.after()) && !isFraudOrDeclined(change.before())) {
        fraudSample.addRecord(change, cut.time());
      } else if (isFraudOrDeclined(change.before()) && !isFraudOrDeclined(change.after())) {
        retractedIdHashes.add(change.idHash());
      }
      float score = record.decodeHeader(change.record()).score;
      highScores.addChange(change, score, sampled);
      declines.addChange(change, score);
    }
    fraudSample.removeRecords(retractedIdHashes);
    sourceFraudRows =
        sourceFraudRows.stream().filter(row -> !retractedIdHashes.contains(row.idHash())).toList();
  }

  /**
   * Ends the round.
   *
   * @param newAcceptedCut the cut at which an operator last accepted the label feeds as they were
   * @param learned the learner's candidate, if it has one
   * @param refitted whether this round fitted it
   */
  public Verdict reviewRound(
      CutSummary cut,
      Schema schema,
      long newAcceptedCut,
      RoundResult.@Nullable Candidate learned,
      boolean refitted) {
    int[] completeDays = findCompleteDays(cut);
    int today = Arrays.stream(completeDays).max().orElseThrow();
    int frontierDay = DailyCount.toDay(cut.frontiers()[cut.frontiers().length - 1]);
    if (newAcceptedCut > acceptedCut) {
      acceptedCut = newAcceptedCut;
      level.acceptFeeds(today);
      highScores.clearBands();
    }
    sample.trimRows(cut.getDeletionTime() - config.retentionMillis());
    fraudSample.trimRows(cut.getDeletionTime() - config.retentionMillis());
    highScores.finishRound(today, cut.getDeletionTime() - config.retentionMillis());

    RoundResult.Candidate candidate = learned;
    sourceFraudRows =
        fraudSample.mergeBySource(
            sourceFraudRows,
            LevelMove.RECENT_FRAUD_COUNT,
            cut.getDeletionTime() - config.retentionMillis());
    LevelGuard.Samples samples = getSamples();
    LevelGuard.Correction correction =
        level.reviewRound(
            completeDays,
            frontierDay,
            samples,
            schema,
            candidate == null ? null : loadModel(candidate));
    List<String> warnings =
        new ArrayList<>(correction.findings().stream().map(SourceFinding::description).toList());
    Map<String, String> notes = new TreeMap<>();
    float shift = Math.round(100 * StrictMath.log(correction.factor())) / 100f;
    if (candidate != null && correction.holdReason() == null && shift != 0) {
      candidate =
          new RoundResult.Candidate(
              Artifacts.shiftMargin(candidate.artifact(), shift), candidate.tables());
      String note =
          String.format(
              Locale.ROOT,
              "the candidate's odds were multiplied by %.2f, since the label counts do not support its move",
              StrictMath.exp(shift));
      notes.put("level_held", note);
      warnings.add("level_held: " + note);
    }
    String holdReason =
        Optional.ofNullable(checkHighScores(candidate, correction.findings(), schema, warnings))
            .orElse(correction.holdReason());
    if (holdReason == null && candidate != null) {
      List<RecordSample.Row> approved =
          sample.getRows().stream().filter(row -> !row.declined()).toList();
      holdReason =
          LevelBound.findHoldReason(
              config,
              history,
              completeDays,
              RecordSample.computeScores(approved, schema, loadModel(candidate)),
              (double) approved.size() / sample.getRows().size());
    }
    if (holdReason == null && candidate != null && refitted) {
      level.offerAnchor(
          completeDays,
          frontierDay,
          candidate.artifact(),
          shift != 0,
          !correction.findings().isEmpty(),
          samples,
          schema);
    }
    List<Double> matchRates = checkMatches(cut, correction.findings(), warnings);
    return new Verdict(
        holdReason == null ? candidate : null,
        holdReason,
        holdReason != null || shift != 0 || level.isHolding(),
        notes,
        warnings,
        matchRates,
        declines.finishRound(today),
        declines.listAdditiveSources());
  }

  private LevelGuard.Samples getSamples() {
    return new LevelGuard.Samples(sample.getRows(), fraudSample.getRows(), sourceFraudRows);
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
              index, endDay - MATCH_DAY_COUNT, endDay, LabelEvidence.MATCH_EVENT_COUNT);
      matchRates.add(counts.getMatchRate());
      if (counts.eventCount() >= LabelEvidence.MATCH_EVENT_COUNT
          && counts.getMatchRate() < MIN_MATCH_RATE
          && findings.stream()
              .noneMatch(
                  finding ->
                      finding.sourceIndex() == sourceIndex
                          && finding.kind() == SourceFinding.Kind.UNMATCHED)) {
        warnings.add(LabelEvidence.describeMatches(config, index, counts));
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
