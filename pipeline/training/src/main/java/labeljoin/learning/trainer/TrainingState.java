package labeljoin.learning.trainer;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Sha256;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.LostRange;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.gate.PublicationGate;
import labeljoin.learning.gate.Verdict;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.learner.RecentPayments;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.trainer.protocol.Statements;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state of training after a round: the learner, the gate and the exact example
 * counts. Its methods that call the learner belong on the compute loop.
 */
final class TrainingState {
  /**
   * The saved form, apart from the learner.
   *
   * @param changedRound the newest round that changed an example or a frontier, or whose candidate
   *     differs from the one before because the learner had postponed work; 0 before the first
   *     example
   * @param artifactHash of the last candidate; empty if there was none
   * @param firstEventTime no record that was trained on is older; 0 in a checkpoint of release
   *     0.2.0
   * @param configVersion that of {@code cut}
   * @param lostRangeCount how many of {@code StateKeys.LOST_RANGES} the rounds have had
   */
  record Totals(
      long round,
      long cut,
      long cutTime,
      long changedRound,
      String artifactHash,
      long[] frontiers,
      long[] exampleCounts,
      long[] positiveCounts,
      long firstEventTime,
      int configVersion,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int lostRangeCount) {}

  /** A round's result, and what the gate made of it. */
  record Result(RoundResult learned, Verdict verdict, RecentPayments payments) {}

  /** Without the added windows. */
  private PipelineConfig config;

  private final TrainedWindows windows;
  private Learner learner;
  private PublicationGate gate;
  private long[] exampleCounts;
  private long[] positiveCounts;
  private long firstEventTime;
  private Totals totals;
  private boolean roundChangedExamples;
  private int sampleShift;

  /** {@code config} is that of {@code learner} and {@code gate}. */
  TrainingState(PipelineConfig config, Learner learner, PublicationGate gate, Totals totals) {
    this.config = config;
    windows = new TrainedWindows(config.windows().size());
    this.gate = gate;
    this.learner = learner;
    this.totals = totals;
    firstEventTime = totals.firstEventTime();
    exampleCounts = totals.exampleCounts().clone();
    positiveCounts = totals.positiveCounts().clone();
  }

  static TrainingState createInitial(PipelineConfig config) {
    int windowCount = config.windows().size();
    return new TrainingState(
        config,
        new Learner(config),
        new PublicationGate(config, Times.NONE),
        new Totals(
            0,
            0,
            Times.NONE,
            0,
            "",
            new long[0],
            new long[windowCount],
            new long[windowCount],
            Long.MAX_VALUE,
            0,
            0));
  }

  /** Returns the totals after the last finished round. */
  Totals getTotals() {
    return totals;
  }

  /** Returns {@code round} with those of the operator's statements that no earlier round has. */
  TrainingRound addStatements(TrainingRound round, Statements statements) {
    return round.withStatements(
        statements.declarations().equals(gate.getDeclarations()) ? null : statements.declarations(),
        statements.listResolutionsAfter(gate.getAcceptedCut()));
  }

  Declarations getDeclarations() {
    return gate.getDeclarations();
  }

  byte[] saveLearner() {
    return learner.saveState();
  }

  byte[] saveGate() {
    return gate.saveState();
  }

  /** Makes the next round follow {@code newConfig}, which its cut names. */
  void setConfig(PipelineConfig newConfig) {
    if (newConfig.version() != config.version()) {
      config = newConfig.omitAddedWindows();
      learner = Learner.restore(config, learner.saveState());
      gate = PublicationGate.restore(config, gate.saveState());
      exampleCounts = Arrays.copyOf(exampleCounts, newConfig.windows().size());
      positiveCounts = Arrays.copyOf(positiveCounts, exampleCounts.length);
    }
  }

  /** Starts a round, and returns the sample shift with which to read it. */
  int beginRound(CutSummary cut, Schema schema, JoinActivity activity) {
    CutSummary trainedCut = cut.adaptToConfig(config);
    JoinActivity trainedActivity = windows.selectActivity(activity);
    gate.addActivity(trainedActivity);
    sampleShift = learner.chooseSampleShift(trainedCut, trainedActivity);
    learner.beginRound(trainedCut, schema, trainedActivity);
    roundChangedExamples = Arrays.stream(activity.exampleCounts()).anyMatch(count -> count > 0);
    for (int window = 0; window < activity.exampleCounts().length; window++) {
      exampleCounts[window] += activity.exampleCounts()[window];
    }
    return sampleShift;
  }

  /**
   * Selects the rule for the merchants' counts by the protocol version of the round's {@code cut}.
   * Returns the snapshot that {@link #reweighExamples} needs before the round's changes, if any.
   */
  Optional<TrainingQuery> selectMerchantWeights(CutSummary cut) {
    if (cut.protocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      learner.disableMerchantWeights();
      return Optional.empty();
    }
    return learner.enableMerchantWeights().stream()
        .mapToObj(fromTime -> TrainingQuery.createSnapshot(totals.cut(), fromTime, sampleShift))
        .findFirst();
  }

  void reweighExamples(List<TrainingChange> snapshot) {
    learner.reweighExamples(selectTrainedChanges(snapshot));
  }

  void finishReweighing() {
    learner.finishReweighing();
  }

  private List<TrainingChange> selectTrainedChanges(List<TrainingChange> changes) {
    return windows.selectChanges(changes).stream().map(TrainingChange::applyDecision).toList();
  }

  /** Trains on {@code chunk}. Positives are never sampled out, so counting them here is exact. */
  void train(CutSummary cut, List<TrainingChange> changes, Schema schema) {
    Set<Long> erasedIdHashes =
        changes.stream()
            .filter(TrainingChange::isErasure)
            .map(TrainingChange::idHash)
            .collect(Collectors.toSet());
    List<TrainingChange> chunk = changes;
    if (!erasedIdHashes.isEmpty()) {
      removeRecords((idHash, _) -> erasedIdHashes.contains(idHash));
      gate.subtractErasures(changes.stream().filter(TrainingChange::isErasure).toList());
      changes.stream().filter(TrainingChange::isErasure).forEach(this::countErasedExamples);
      chunk = changes.stream().filter(change -> !change.isErasure()).toList();
    }
    List<TrainingChange> trainedChunk = selectTrainedChanges(chunk);
    gate.addChanges(cut.adaptToConfig(config), trainedChunk, schema, sampleShift);
    for (TrainingChange change : chunk) {
      firstEventTime = Math.min(firstEventTime, change.eventTime());
      for (int window = 0; window < positiveCounts.length; window++) {
        positiveCounts[window] +=
            getLabel(change.after()[window]) - getLabel(change.before()[window]);
      }
    }
    roundChangedExamples = true;
    learner.train(trainedChunk);
  }

  /** Call it before the round's changes. No erasure reports a prediction that the join lacks. */
  void removeLostRecords(List<LostRange> ranges) {
    if (!ranges.isEmpty()) {
      removeRecords(
          (idHash, eventTime) ->
              ranges.stream().anyMatch(range -> range.containsPrediction(idHash, eventTime)));
    }
  }

  private void removeRecords(PredictionFilter filter) {
    learner.removeRecords(filter);
    gate.removeRecords(filter);
  }

  /** The round's activity omits them, since nothing is trained on them. */
  private void countErasedExamples(TrainingChange erasure) {
    for (int window = 0; window < erasure.after().length; window++) {
      Outcome before = erasure.before()[window];
      Outcome after = erasure.after()[window];
      exampleCounts[window] += before == null && after != null ? 1 : 0;
      positiveCounts[window] += getLabel(after) - getLabel(before);
    }
  }

  Result finishRound(TrainingRound round, Schema schema) {
    Declarations declarations =
        round.declarations() == null ? gate.getDeclarations() : round.declarations();
    gate.setDeclarations(declarations);
    gate.dateLargeMerchants(learner::findFirstPaymentTime);
    learner.setDeclarations(gate.completeDeclarations());
    RoundResult result = learner.finishRound();
    gate.setImputedEndTime(result.getImputedEndTime());
    Verdict verdict =
        gate.reviewRound(
            round.cut().adaptToConfig(config),
            schema,
            round.acceptedCut(),
            round.resolutions(),
            result.candidate(),
            result.refitted());
    RoundResult.Candidate candidate = verdict.candidate();
    String artifactHash =
        candidate == null ? totals.artifactHash() : Sha256.computeHash(candidate.artifact());
    boolean changed =
        roundChangedExamples
            || (totals.changedRound() > 0
                && (!artifactHash.equals(totals.artifactHash())
                    || !Arrays.equals(round.cut().frontiers(), totals.frontiers())));
    totals =
        new Totals(
            round.number(),
            round.cut().number(),
            round.cut().time(),
            changed ? round.number() : totals.changedRound(),
            artifactHash,
            round.cut().frontiers(),
            exampleCounts.clone(),
            positiveCounts.clone(),
            firstEventTime,
            round.cut().configVersion(),
            totals.lostRangeCount() + round.lostRanges().size());
    return new Result(result, verdict, learner.collectRecentPayments());
  }

  /** Returns the manifest's windows, given the cut of the last finished round. */
  List<WindowSummary> summarizeWindows(CutSummary cut) {
    return IntStream.range(0, exampleCounts.length)
        .mapToObj(
            window ->
                new WindowSummary(
                    cut.frontiers()[window],
                    cut.completeness()[window],
                    totals.exampleCounts()[window],
                    totals.positiveCounts()[window]))
        .toList();
  }

  private static int getLabel(@Nullable Outcome outcome) {
    return outcome == null ? 0 : outcome.label();
  }
}
