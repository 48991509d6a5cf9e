package labeljoin.learning.trainer;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.LostRange;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.gate.Verdict;
import labeljoin.learning.learner.RecentPayments;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.trainer.RoundRunner.FinishedRound;
import labeljoin.learning.trainer.feed.FeedMonitor;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Assignment;
import labeljoin.learning.trainer.protocol.TrainingProtocol.BeginRound;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryPoint;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's time as the active trainer, from its recovery point on.
 *
 * <pre>
 * restore, replay -> wait for a cut -> check the feeds -> commit the round -> train, gate -> offer, checkpoint
 *                         ^------------ spike ---'                                                  |
 *                         '-------------------------------------------------------------------------'
 * </pre>
 *
 * <p>A hold stops the offer alone, so that data goes on expiring. A spike of fraud labels also
 * defers the round, for at most 1/32 of the retention: a round reads net changes, so the learner
 * never sees a label that was both sent and corrected within it.
 */
final class TrainerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrainerSession.class);
  private static final long POLL_MILLIS = 50;
  private static final long MIN_ROUND_SPACING_MILLIS = 900;

  private static final long MIN_OUTAGE_MILLIS = 5000;

  /** The round that an outage interrupts, and the one that reads the outage's cuts. */
  private static final int MAX_SKIPPED_OFFER_COUNT = 2;

  private static final int ROUNDS_PER_RETENTION = 64;
  private static final int SPIKE_ROUNDS_PER_RETENTION = 32;

  private final TrainerServices services;
  private final long maxRoundCutCount;
  private final long maxRoundItemCount;
  private final TaskScope scope;
  private final TrainerMetrics metrics;
  private final long epoch;
  private final RoundRunner runner;
  private final CandidateUploader uploader;
  private final CheckpointWriter checkpoints;
  private final RecoveryPoint recoveryPoint;
  private final CompletableFuture<?> termination = new CompletableFuture<>();
  private FeedMonitor monitor;
  private TrainingState.@Nullable Result lastResult;
  private @Nullable FinishedRound lastReplayedRound;
  private @Nullable String holdReason;
  private List<String> feedWarnings = List.of();
  private List<Integer> retiredFeatures = List.of();
  private int consecutiveOutageRoundCount;
  private long trainedCut;
  private long examinedCut;
  private long nextRoundTime = Times.NONE;
  private long nextRoundMillis = Long.MIN_VALUE;

  TrainerSession(
      TrainerServices services,
      TaskScope scope,
      TrainerMetrics metrics,
      long epoch,
      RecoveryPoint recoveryPoint) {
    this.services = services;
    this.scope = scope;
    this.metrics = metrics;
    this.epoch = epoch;
    this.recoveryPoint = recoveryPoint;
    NodeContext context = services.context();
    maxRoundCutCount = context.getLimits().training().maxRoundCutCount();
    maxRoundItemCount = context.getLimits().training().maxRoundItemCount();
    runner = new RoundRunner(context, services.state(), services.joinReader(), scope);
    uploader = new CandidateUploader(context, services.state(), services.archive(), scope, epoch);
    checkpoints = new CheckpointWriter(context, services.archive(), scope, epoch, recoveryPoint);
    monitor = new FeedMonitor(context.getCluster().config(), new FeedMonitor.State());
    trainedCut = recoveryPoint.checkpoint().cut();
  }

  /** Trains until the scope is closed. The future fails if the session must start again. */
  CompletableFuture<?> run() {
    long startMillis = getMonotonicMillis();
    continueAfter(
        runner
            .restore(services.archive(), recoveryPoint.checkpoint())
            .thenCompose(
                monitorState -> {
                  monitor = new FeedMonitor(getConfig(), monitorState);
                  return runner.replay(recoveryPoint.newestRound(), this::handleReplayedRound);
                })
            .thenCompose(_ -> finishRecovery(startMillis)));
    return termination;
  }

  Report createReport(long failingMillis, List<String> featureWarnings) {
    TrainingState.Result result = lastResult;
    if (result == null) {
      return new Report(
          epoch,
          trainedCut,
          holdReason,
          holdReason != null,
          holdReason != null,
          failingMillis,
          scope.getStalledMillis(),
          Double.NaN,
          List.of(),
          featureWarnings,
          List.of(),
          null,
          holdReason == null);
    }
    Verdict verdict = result.verdict();
    return new Report(
        epoch,
        trainedCut,
        holdReason != null ? holdReason : result.learned().refusalReason(),
        holdReason != null,
        holdReason != null || verdict.acceptable(),
        failingMillis,
        scope.getStalledMillis(),
        result.learned().observedFraudRate(),
        verdict.matchRates(),
        Stream.of(
                verdict.warnings(),
                feedWarnings,
                featureWarnings,
                result.learned().listWarnings(),
                listPolicyWarnings(result))
            .flatMap(List::stream)
            .toList(),
        verdict.suggestions(),
        verdict.interval(),
        false);
  }

  private List<String> listPolicyWarnings(TrainingState.Result result) {
    return services.state().getSchema().policies().getNewest().policy() == null
        ? result.payments().getUndecidedDeclinesWarnings()
        : List.of();
  }

  /** Returns null until a round has run. */
  @Nullable RecentPayments getRecentPayments() {
    return lastResult == null ? null : lastResult.payments();
  }

  private void handleReplayedRound(FinishedRound finished) {
    monitor.setConfig(getConfig());
    monitor.setCalendars(runner.getState().getDeclarations().calendars());
    monitor.observe(finished.round().cut(), finished.activity(), finished.round().acceptedCut());
    trainedCut = finished.round().cut().number();
    lastReplayedRound = finished;
  }

  /** Offers the last round again, since its former trainer may have failed before publishing it. */
  private CompletableFuture<?> finishRecovery(long startMillis) {
    TrainingState.Totals totals = runner.getState().getTotals();
    LOGGER.info(
        "training from round {} and cut {}, after replaying {} rounds in {} ms",
        totals.round(),
        totals.cut(),
        totals.round() - recoveryPoint.checkpoint().round(),
        getMonotonicMillis() - startMillis);
    examinedCut = totals.cut();
    if (runner.usesOtherLearnerVersion()) {
      // Otherwise no version could be reproduced until the next regular base checkpoint.
      checkpoints.requireBase();
    }
    FinishedRound finished = lastReplayedRound;
    // Without a replay, nothing says that the checkpoint's round was offered.
    if (finished != null && !finished.round().intermediate()) {
      nextRoundTime = getNextIntervalStart(totals.cutTime());
    }
    lastReplayedRound = null;
    return finished == null
        ? CompletableFuture.completedFuture(false)
        : handleResult(finished, startMillis);
  }

  private void continueAfter(CompletableFuture<?> step) {
    scope.getLoop().onComplete(step, _ -> pollForRound(), termination::completeExceptionally);
  }

  private void pollForRound() {
    CutSummary newest = services.state().get(StateKeys.NEWEST_CUT);
    JoinProgress join = services.state().get(StateKeys.JOIN_PROGRESS);
    // The node has the schema of a cut only once it has seen that cut.
    long cut = newest == null || join == null ? 0 : Math.min(newest.number(), join.joinedCut());
    if (newest == null
        || cut <= examinedCut
        || !isRoundDue(newest.time())
        || getMonotonicMillis() < nextRoundMillis) {
      scope.getLoop().scheduleMillis(POLL_MILLIS, this::pollForRound);
      return;
    }
    long lastCut = Math.min(cut, monitor.getObservedCut() + maxRoundCutCount);
    if (lastCut == cut) {
      continueAfter(
          examineCut(
              cut == newest.number() ? CompletableFuture.completedFuture(newest) : readCut(cut)));
    } else {
      continueAfter(runBacklogRound(lastCut, cut));
    }
  }

  private CompletableFuture<CutSummary> readCut(long cut) {
    return scope.retry("read cut " + cut, () -> services.cuts().readSummary(cut));
  }

  /** A retirement waits for a model, so it does not wait for the interval too. */
  private boolean isModelDue(long time) {
    return (time >= nextRoundTime
            || !retiredFeatures.containsAll(
                TrainingRound.listRetiredFeatures(services.state().getSchema())))
        && !getAssignment().paused();
  }

  /**
   * A pause or a long interval still has rounds, since expiry waits for them. So does a session
   * that has none yet, since only a round tells whether the feeds hold training.
   */
  private boolean isRoundDue(long time) {
    long trainedTime = runner.getState().getTotals().cutTime();
    return isModelDue(time)
        || (lastResult == null && holdReason == null)
        || trainedTime <= time - computePeriodMillis(time, ROUNDS_PER_RETENTION);
  }

  private long computePeriodMillis(long time, int periodsPerRetention) {
    return getConfig()
        .computeErasureDelayMillis(time, retentionMillis -> retentionMillis / periodsPerRetention);
  }

  private CompletableFuture<?> examineCut(CompletableFuture<CutSummary> summary) {
    return summary.thenCompose(
        cut -> {
          examinedCut = cut.number();
          if (!isRoundDue(cut.time())) {
            return CompletableFuture.completedFuture(false);
          }
          nextRoundMillis = getMonotonicMillis() + MIN_ROUND_SPACING_MILLIS;
          boolean modelDue = isModelDue(cut.time());
          nextRoundTime = modelDue ? getNextIntervalStart(cut.time()) : nextRoundTime;
          return runBoundedRound(cut, !modelDue).thenApply(_ -> true);
        });
  }

  /**
   * Trains up to {@code lastCut}. If that has expired in a long outage, it trains up to {@code
   * joinedCut}.
   */
  private CompletableFuture<?> runBacklogRound(long lastCut, long joinedCut) {
    return findCutBefore(lastCut, joinedCut)
        .thenCompose(
            cut -> cut.map(CompletableFuture::completedFuture).orElseGet(() -> readCut(joinedCut)))
        .thenCompose(cut -> runBoundedRound(cut, /* intermediate= */ true));
  }

  /** Runs a round up to {@code cut}, or an intermediate one if that would have too many items. */
  private CompletableFuture<?> runBoundedRound(CutSummary cut, boolean intermediate) {
    long startMillis = getMonotonicMillis();
    long observedCut = monitor.getObservedCut();
    return runner
        .readActivity(observedCut, cut.number())
        .thenCompose(
            activity -> {
              long partCount = Math.ceilDiv(countItems(activity), maxRoundItemCount);
              long lastCut =
                  observedCut + Math.ceilDiv(cut.number() - observedCut, Math.max(1, partCount));
              return findCutBefore(lastCut, cut.number())
                  .thenCompose(
                      earlierCut -> {
                        if (earlierCut.isEmpty()) {
                          return checkFeedsAndRunRound(cut, intermediate, activity, startMillis)
                              .thenApply(_ -> true);
                        }
                        examinedCut = observedCut;
                        nextRoundTime = intermediate ? nextRoundTime : Times.NONE;
                        return runBoundedRound(earlierCut.get(), /* intermediate= */ true)
                            .thenApply(_ -> true);
                      });
            });
  }

  /** Returns the new predictions, examples and label events, which bound a round's changes. */
  private static long countItems(JoinActivity activity) {
    return activity.predictionCount()
        + Arrays.stream(activity.exampleCounts()).sum()
        + activity.labelCounts().stream().mapToLong(JoinActivity.LabelCount::eventCount).sum();
  }

  /** Returns the cut {@code number}, unless it has expired or is not before {@code limit}. */
  private CompletableFuture<Optional<CutSummary>> findCutBefore(long number, long limit) {
    return number >= limit
        ? CompletableFuture.completedFuture(Optional.empty())
        : readCut(number)
            .thenApply(Optional::of)
            .exceptionallyCompose(
                failure ->
                    ServiceException.unwrap(failure) instanceof ServiceException cause
                            && cause.getCode() == ErrorCode.EXPIRED
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<?> checkFeedsAndRunRound(
      CutSummary cut, boolean intermediate, JoinActivity activity, long startMillis) {
    long observedCut = monitor.getObservedCut();
    monitor.setConfig(getConfig());
    monitor.setCalendars(getAssignment().statements().declarations().calendars());
    monitor.observe(cut, activity, getAssignment().acceptedCut());
    if (monitor.hasFraudSpike()
        && runner.getState().getTotals().cutTime()
            > cut.time() - computePeriodMillis(cut.time(), SPIKE_ROUNDS_PER_RETENTION)) {
      examinedCut = cut.number();
      updateHoldReason(monitor.findHoldReason());
      Optional.ofNullable(holdReason).ifPresent(metrics::recordRefusal);
      return CompletableFuture.completedFuture(false);
    }
    return commitAndRunRound(cut, intermediate, observedCut, activity, startMillis);
  }

  /** {@code activity} is that from {@code observedCut} to {@code cut}. */
  private CompletableFuture<?> commitAndRunRound(
      CutSummary cut,
      boolean intermediate,
      long observedCut,
      JoinActivity activity,
      long startMillis) {
    TrainingState.Totals totals = runner.getState().getTotals();
    LostRange.History lost =
        Objects.requireNonNullElse(
            services.state().get(StateKeys.LOST_RANGES), LostRange.History.EMPTY);
    TrainingRound proposal =
        runner
            .getState()
            .addStatements(
                TrainingRound.create(
                    totals.round() + 1,
                    totals.cut(),
                    cut,
                    services.state().getSchema(),
                    getAssignment().acceptedCut(),
                    intermediate),
                getAssignment().statements())
            .withLostRanges(lost.ranges().stream().skip(totals.lostRangeCount()).toList());
    return scope
        .callController(TrainingProtocol.BEGIN_ROUND, new BeginRound(epoch, proposal))
        .thenCompose(
            round ->
                round.afterCut() == observedCut && round.cut().number() == cut.number()
                    ? runner.runRound(round, activity)
                    : runner.runRound(round))
        .thenCompose(
            finished -> {
              metrics.recordRound(getMonotonicMillis() - startMillis);
              return handleResult(finished, startMillis);
            });
  }

  private CompletableFuture<?> handleResult(FinishedRound finished, long startMillis) {
    TrainingState state = runner.getState();
    Verdict verdict = finished.result().verdict();
    RoundResult learned = finished.result().learned();
    lastResult = finished.result();
    retiredFeatures = finished.round().retiredFeatures();
    monitor.acceptIdleSources(verdict.idleSourceIndexes());
    monitor.setAdditiveSources(verdict.additiveSourceIndexes());
    feedWarnings = monitor.listWarnings();
    updateHoldReason(Optional.ofNullable(monitor.findHoldReason()).orElse(verdict.holdReason()));
    Optional.ofNullable(holdReason != null ? holdReason : learned.refusalReason())
        .ifPresent(metrics::recordRefusal);
    trainedCut = finished.round().cut().number();
    examinedCut = Math.max(examinedCut, trainedCut);
    RoundResult.Candidate model = verdict.candidate();
    if (model != null
        && holdReason == null
        && !finished.round().intermediate()
        && !postponeOfferAfterOutage(finished)
        && isComplete(finished.round().cut())) {
      Map<String, String> notes = new TreeMap<>(learned.notes());
      notes.putAll(verdict.notes());
      finished.round().cut().sourceProgress().rejectedCounts().values().stream()
          .reduce(Long::sum)
          .ifPresent(count -> notes.put("rejected_count", count.toString()));
      uploader.offer(
          new CandidateUploader.Offer(
              finished.round(),
              state.getTotals().changedRound(),
              model,
              state.summarizeWindows(finished.round().cut()),
              notes));
    }
    return checkpoints.checkpointIfDue(
        getConfig(), state, monitor, getMonotonicMillis() - startMillis);
  }

  /**
   * Leaves the offer to an immediate next round, which starts from a newer base checkpoint. It does
   * so only twice in a row, since every round of a fast clock may be as long as an outage.
   */
  private boolean postponeOfferAfterOutage(FinishedRound finished) {
    consecutiveOutageRoundCount = spansOutage(finished) ? consecutiveOutageRoundCount + 1 : 0;
    if (consecutiveOutageRoundCount == 0 || consecutiveOutageRoundCount > MAX_SKIPPED_OFFER_COUNT) {
      return false;
    }
    nextRoundTime = Times.NONE;
    return true;
  }

  /**
   * Returns whether the round started from a cut so old that its records may be erased while its
   * version must still be reproducible.
   */
  private boolean spansOutage(FinishedRound finished) {
    NodeContext context = services.context();
    CutSummary newest = services.state().get(StateKeys.NEWEST_CUT);
    return newest != null
        && finished.afterCutTime() != Times.NONE
        && newest.time() - finished.afterCutTime()
            > computePeriodMillis(newest.time(), ROUNDS_PER_RETENTION)
                + context.getClusterClock().toEventDuration(MIN_OUTAGE_MILLIS);
  }

  /** The completeness gate: every window that has a frontier must meet the threshold there. */
  private boolean isComplete(CutSummary cut) {
    double threshold = services.context().getCluster().config().completenessThreshold();
    return IntStream.range(0, cut.frontiers().length)
        .allMatch(
            window ->
                cut.frontiers()[window] == Times.NONE || cut.completeness()[window] >= threshold);
  }

  private void updateHoldReason(@Nullable String reason) {
    if (reason != null && holdReason == null) {
      LOGGER.warn("holding new models: {}", reason);
    } else if (reason == null && holdReason != null) {
      LOGGER.info("the hold has ended; new models are published");
    }
    holdReason = reason;
  }

  /**
   * Rounds follow fixed boundaries, so that their mean spacing is the interval whenever cuts fall.
   */
  private long getNextIntervalStart(long time) {
    long interval = services.context().getCluster().config().trainingIntervalMillis();
    return (Math.floorDiv(time, interval) + 1) * interval;
  }

  private PipelineConfig getConfig() {
    return services.state().getConfig(services.context());
  }

  private Assignment getAssignment() {
    return Objects.requireNonNull(services.state().get(TrainingProtocol.ASSIGNMENT));
  }

  private long getMonotonicMillis() {
    return services.context().getClock().getMonotonicMillis();
  }
}
