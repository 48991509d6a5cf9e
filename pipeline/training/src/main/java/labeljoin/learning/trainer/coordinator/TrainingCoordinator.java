package labeljoin.learning.trainer.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerModule;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.ScoreTotals;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.storage.Archive;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.ModelPeriods;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.learning.serving.ServingProtocol.VersionPage;
import labeljoin.learning.trainer.coordinator.VersionPublisher.Conditions;
import labeljoin.learning.trainer.protocol.CandidateList;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Assignment;
import labeljoin.learning.trainer.protocol.TrainingProtocol.BeginRound;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Publish;
import labeljoin.learning.trainer.protocol.TrainingProtocol.PublishTables;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RoundPage;
import labeljoin.learning.trainer.protocol.TrainingProtocol.TableRequest;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/**
 * Training's part of the controller: it assigns the trainer, and commits rounds, checkpoints and
 * versions.
 *
 * <p>Safety rests on two ledgers, not on there being one trainer. Rounds are committed before they
 * run and cover the cuts without gap or overlap, and the learner is deterministic, so any two
 * trainers compute the same bytes for a round. Versions get their numbers here, one commit at a
 * time. The trainer's epoch only keeps a replaced trainer from competing with its successor.
 */
public final class TrainingCoordinator implements ControllerModule {
  private final ClusterState state;
  private final Archive archive;
  private @Nullable ActiveTerm activeTerm;

  public TrainingCoordinator(ClusterState state, Archive archive) {
    this.state = state;
    this.archive = archive;
  }

  @Override
  public CompletableFuture<?> start(ControllerTerm term) {
    return term.read(StoredValue.KEY_PREFIX)
        .thenAccept(
            stored -> {
              activeTerm = new ActiveTerm(term, state, archive, stored);
              activeTerm.start();
            });
  }

  /**
   * Lets the trainer skip the rounds that the join can no longer serve. The join reports the loss
   * itself.
   */
  @Override
  public CompletableFuture<?> acceptDataLoss() {
    return Objects.requireNonNull(activeTerm).acceptDataLoss();
  }

  private static final class ActiveTerm {
    private static final long TICK_MILLIS = 250;

    private final ControllerTerm term;
    private final RoundLedger rounds;
    private final VersionLedger versions;
    private final CandidateLedger candidates;
    private final VersionPublisher publisher;
    private final DeclineThresholds thresholds;
    private final ThresholdReviser thresholdReviser;
    private final FeatureRetirement retirement;
    private final TrainerSelector selector;
    private final StoredValue<Assignment> assignment;
    private final TrainingCommands commands;
    private final RecentScores recentScores = new RecentScores();
    private Report report;
    private long trainedCut;
    private long lastExpiryTime = Times.NONE;

    ActiveTerm(
        ControllerTerm term, ClusterState state, Archive archive, Map<String, byte[]> stored) {
      this.term = term;
      rounds = new RoundLedger(term, archive, stored);
      versions = new VersionLedger(term, archive, stored);
      candidates = new CandidateLedger(term, archive, stored);
      selector = new TrainerSelector(term.getContext(), term.getLoop());
      assignment =
          new StoredValue<>(term, stored, "assignment", Assignment.class, Assignment.INITIAL);
      thresholds =
          new DeclineThresholds(term, state, () -> assignment.getCommitted().trainerNodeId());
      publisher =
          new VersionPublisher(term, versions, () -> assignment.getLatest().lostCut(), thresholds);
      thresholdReviser =
          new ThresholdReviser(term, versions, thresholds, publisher, this::mayPublishAgain);
      retirement = new FeatureRetirement(term, state, archive);
      report = Report.createEmpty(0, 0, 0);
      commands =
          new TrainingCommands(
              term,
              stored,
              assignment,
              versions,
              publisher,
              thresholds,
              () -> report,
              this::publishState);
    }

    void start() {
      versions.publishSchedule(versions.getSchedule());
      publisher.resumePublication();
      publishState();
      serveTrainer();
      serveReaders();
      candidates.serveRequests();
      commands.serveRequests();
      term.serve(
          ServingProtocol.CONFIRM_STAGED,
          (sender, model) -> {
            publisher.confirmStaged(sender, model);
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          });
      term.serve(
          ScoreTotals.REPORT,
          (_, totals) -> {
            recentScores.addScores(term.getEventTime(), totals);
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          });
      term.getLoop().repeatMillis(TICK_MILLIS, this::runPeriodicTasks);
    }

    private void serveTrainer() {
      term.serve(
          TrainingProtocol.REPORT,
          (_, request) -> {
            requireEpoch(request.epoch());
            selector.handleReport(request);
            report = request;
            trainedCut = Math.max(trainedCut, request.trainedCut());
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          });
      term.serve(TrainingProtocol.BEGIN_ROUND, (_, request) -> beginRound(request));
      term.serve(TrainingProtocol.PUBLISH, (_, request) -> publish(request));
      term.serve(
          TrainingProtocol.STAGE_LEARNER,
          (_, request) -> {
            requireEpoch(request.epoch());
            return candidates
                .recordLearner(CandidateList.LEARNER_DIRECTORY, request.candidate())
                .thenApply(_ -> new TableRequest(findVersionWithOtherTables(request.candidate())));
          });
      term.serve(TrainingProtocol.PUBLISH_TABLES, (_, request) -> publishTables(request));
      term.serve(
          TrainingProtocol.COMMIT_CHECKPOINT,
          (_, request) -> {
            requireEpoch(request.epoch());
            return rounds.commitCheckpoint(request.checkpoint()).thenApply(_ -> Empty.INSTANCE);
          });
    }

    private void serveReaders() {
      term.serve(
          TrainingProtocol.FIND_THRESHOLD,
          (_, policy) -> {
            PublishedVersion newest = versions.getSchedule().getNewest();
            return thresholds.findThreshold(policy, newest == null ? null : newest.files());
          });
      term.serve(
          TrainingProtocol.FIND_RECOVERY_POINT,
          (_, query) ->
              term.confirmLeadership().thenApply(_ -> rounds.findRecoveryPoint(query.round())));
      term.serve(
          TrainingProtocol.READ_ROUNDS,
          (_, query) -> rounds.readRounds(query.firstRound()).thenApply(RoundPage::new));
      term.serve(
          ServingProtocol.READ_VERSIONS,
          (_, query) -> {
            // Versions never change, so only the answer that there is no further one needs a
            // current controller. The scorers may already serve a version that is being committed.
            CompletableFuture<?> current =
                query.firstVersion() > versions.getSchedule().getNewestNumber()
                    ? publisher.awaitCommit().thenCompose(_ -> term.confirmLeadership())
                    : CompletableFuture.completedFuture(true);
            return current
                .thenCompose(_ -> versions.readVersions(query.firstVersion(), query.maxCount()))
                .thenApply(VersionPage::new);
          });
    }

    private CompletableFuture<TrainingRound> beginRound(BeginRound request) {
      requireEpoch(request.epoch());
      return rounds.beginRound(request.round());
    }

    private CompletableFuture<PublishedVersion> publish(Publish request) {
      requireEpoch(request.epoch());
      runInBackground(candidates.recordLearner(ModelFiles.ARCHIVE_DIRECTORY, request.candidate()));
      PublishedVersion newest = versions.getSchedule().getNewest();
      if (newest != null && newest.publishedRound() >= request.changedRound()) {
        return CompletableFuture.completedFuture(newest);
      }
      requireAutomaticPublishing();
      return publisher.publish(
          request.candidate(),
          /* chosen= */ false,
          Conditions.ofFeatures(index -> !request.retiredFeatures().contains(index)));
    }

    /** Returns the newest version if it is pinned, and is to follow the learner's tables now. */
    private @Nullable PublishedVersion findVersionWithOtherTables(Candidate learner) {
      PublishedVersion newest = versions.getSchedule().getNewest();
      return newest != null
              && newest.manifest().notes().containsKey(ImportedModel.TABLES_NOTE)
              && !newest.files().tableHashes().equals(learner.files().tableHashes())
              && assignment.getLatest().pinned()
              && !assignment.getLatest().paused()
              && mayPublishAgain()
          ? newest
          : null;
    }

    /** Returns whether the newest model may get a further version without a command. */
    private boolean mayPublishAgain() {
      return publisher.isIdle() && !commands.isCommandRunning();
    }

    private CompletableFuture<PublishedVersion> publishTables(PublishTables request) {
      requireEpoch(request.epoch());
      PublishedVersion parent = findVersionWithOtherTables(request.candidate());
      if (parent == null || parent.getNumber() != request.parentVersion()) {
        throw TrainingProtocol.createConflict(
            "version " + request.parentVersion() + " needs no tables now");
      }
      return publisher.publish(request.candidate(), /* chosen= */ false, Conditions.NONE);
    }

    CompletableFuture<?> acceptDataLoss() {
      return commands.acceptDataLoss();
    }

    private CompletableFuture<?> setAssignment(Assignment value) {
      return assignment.set(value).thenRun(this::publishState);
    }

    private void runPeriodicTasks() {
      Assignment current = assignment.getLatest();
      String nodeId =
          selector.selectTrainer(
              current.trainerNodeId(),
              Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)),
              rounds.isCheckpointOverdue(term.getEventTime()));
      if (!Objects.equals(nodeId, current.trainerNodeId())) {
        runInBackground(setAssignment(current.withTrainer(nodeId)));
      }
      if (!report.recovering()
          && !report.acceptable()
          && report.trainedCut() > current.resumedCut()) {
        runInBackground(assignment.set(assignment.getLatest().withResumedCut(0)));
      }
      publisher.commitIfStaged();
      commands.endAbandonedChoice();
      if (publisher.isIdle()) {
        thresholds.setMissingThreshold(versions.getSchedule().getNewest(), trainedCut);
      }
      thresholdReviser.checkThresholdIfDue();
      retirement.finishRetirements(publisher.listCurrentAndLaterModels());
      rounds.archiveOldRounds();
      versions.archiveOldVersions();
      expireIfDue();
      publishState();
    }

    private void expireIfDue() {
      CutSummary newest = Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT));
      long now = newest.time();
      PipelineConfig config = term.getConfig();
      long stepMillis = ModelPeriods.getPeriodLength(term.getContext(), config.retentionMillis());
      if (newest.number() > 0 && now >= lastExpiryTime + stepMillis) {
        lastExpiryTime = now;
        runInBackground(versions.expireBefore(config.getRetainedTime(now)));
        candidates.deleteUnusedFiles();
      }
      if (newest.number() > 0) {
        runInBackground(rounds.expireCheckpoints(now));
      }
    }

    /**
     * Ignores an expected failure: a failed write ends the term, and a failed deletion is repeated.
     */
    private void runInBackground(CompletableFuture<?> task) {
      term.getLoop().onComplete(task, _ -> {}, _ -> {});
    }

    private void publishState() {
      Assignment committed = assignment.getCommitted();
      term.publish(TrainingProtocol.ASSIGNMENT, committed);
      term.publish(
          StateKeys.TRAINING_PROGRESS,
          new TrainingProgress(
              committed.trainerNodeId(),
              versions.getSchedule().getNewestNumber(),
              Math.max(trainedCut, rounds.getCheckpointCut()),
              rounds.getCheckpointCut(),
              committed.paused(),
              committed.pinned(),
              report.refusalReason(),
              recentScores.computeMean(),
              report.observedFraudRate(),
              report.warnings(),
              report.matchRates(),
              report.suggestions(),
              report.interval()));
      List<WaitReason> waitReasons = new ArrayList<>();
      if (committed.paused()) {
        waitReasons.add(WaitReason.Code.TRAINING_PAUSED.createReason());
      } else if (committed.trainerNodeId() == null) {
        waitReasons.add(WaitReason.Code.TRAINER_MISSING.createReason());
      }
      Optional.ofNullable(publisher.getWaitReason()).ifPresent(waitReasons::add);
      waitReasons.addAll(retirement.listWaitReasons());
      term.reportHealth("training", new Health(0, waitReasons, List.of()));
    }

    private void requireEpoch(long epoch) {
      if (epoch != assignment.getLatest().epoch()) {
        throw TrainingProtocol.createConflict(
            "trainer epoch "
                + epoch
                + " has ended; the current one is "
                + assignment.getLatest().epoch());
      }
    }

    private void requireAutomaticPublishing() {
      if (assignment.getLatest().paused()) {
        throw TrainingProtocol.createConflict("training is paused");
      }
      if (assignment.getLatest().pinned()) {
        throw TrainingProtocol.createConflict("a version is pinned");
      }
      if (commands.isChoosing()) {
        throw TrainingProtocol.createConflict("a command is choosing the next version");
      }
    }
  }
}
