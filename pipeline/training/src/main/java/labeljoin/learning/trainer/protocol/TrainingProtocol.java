package labeljoin.learning.trainer.protocol;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest.WindowSummary;
import labeljoin.core.model.RateInterval;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.serving.PublishedVersion;
import org.jspecify.annotations.Nullable;

/** The endpoints of the {@code TrainingCoordinator}. Each may be called again after a timeout. */
public final class TrainingProtocol {
  /** How long an operator's command repeats each of its calls. */
  public static final long COMMAND_TIMEOUT_MILLIS = 20_000;

  /** Whether training is paused after a command, and whether that accepted the label feeds. */
  public record PauseState(boolean paused, boolean feedsAccepted) {}

  /**
   * Who trains, and the operator's settings.
   *
   * @param epoch rises whenever the trainer changes; requests with another one get {@code CONFLICT}
   * @param acceptedCut the operator has accepted the state of the label feeds as of this cut
   * @param lostCut the operator has given up whatever the join lacks up to this cut
   * @param pinned rounds run, but only the operator publishes versions
   * @param resumedCut the newest cut when a pause ended; 0 once a later round had nothing to accept
   * @param commandNumber rises with each command that chooses what serves
   * @param pinCommandNumber that of the last pin, while only pauses and resumes have followed it;
   *     otherwise {@link #NO_COMMAND}
   */
  public record Assignment(
      @Nullable String trainerNodeId,
      long epoch,
      boolean paused,
      long acceptedCut,
      long lostCut,
      boolean pinned,
      long resumedCut,
      long commandNumber,
      long pinCommandNumber,
      Statements statements) {
    /** An assignment of release 0.3 has no statements. */
    public Assignment {
      statements = Objects.requireNonNullElse(statements, Statements.NONE);
    }

    /** Commands are numbered from 1. */
    public static final long NO_COMMAND = 0;

    public static final Assignment INITIAL =
        new Assignment(null, 0, false, 0, 0, false, 0, 0, NO_COMMAND, Statements.NONE);

    public Assignment withTrainer(@Nullable String nodeId) {
      return new Assignment(
          nodeId,
          epoch + 1,
          paused,
          acceptedCut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          statements);
    }

    public Assignment withPaused(boolean newValue) {
      return new Assignment(
          trainerNodeId,
          epoch,
          newValue,
          acceptedCut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          statements);
    }

    public Assignment withPinned(boolean newValue) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          lostCut,
          newValue,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          statements);
    }

    public Assignment withAcceptedCut(long cut) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          cut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          statements);
    }

    public Assignment withStatements(Statements newValue) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          newValue);
    }

    public Assignment withResumedCut(long cut) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          lostCut,
          pinned,
          cut,
          commandNumber,
          pinCommandNumber,
          statements);
    }

    public Assignment withNextCommand() {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber + 1,
          pinCommandNumber,
          statements);
    }

    public Assignment withPinCommandNumber(long number) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          lostCut,
          pinned,
          resumedCut,
          commandNumber,
          number,
          statements);
    }

    public Assignment withLostCut(long cut) {
      return new Assignment(
          trainerNodeId,
          epoch,
          paused,
          acceptedCut,
          cut,
          pinned,
          resumedCut,
          commandNumber,
          pinCommandNumber,
          statements);
    }
  }

  /**
   * The active trainer's heartbeat.
   *
   * @param held whether the gate or a broken feed stops publishing
   * @param acceptable whether `models resume` has a hold or a correction to end
   * @param failingMillis for how long a request of the trainer has been failing
   * @param stalledMillis for how long it has waited for a request without any progress
   * @param recovering whether it does not yet know {@code held} and {@code acceptable}
   */
  public record Report(
      long epoch,
      long trainedCut,
      @Nullable String refusalReason,
      boolean held,
      boolean acceptable,
      long failingMillis,
      long stalledMillis,
      double observedFraudRate,
      List<Double> matchRates,
      List<String> warnings,
      List<String> suggestions,
      @Nullable RateInterval interval,
      boolean recovering) {
    /** Returns the report of a trainer that has not run a round. */
    public static Report createEmpty(long epoch, long failingMillis, long stalledMillis) {
      return new Report(
          epoch,
          0,
          null,
          false,
          false,
          failingMillis,
          stalledMillis,
          Double.NaN,
          List.of(),
          List.of(),
          List.of(),
          null,
          true);
    }
  }

  /** Asks where to start in order to reach the state after {@code round}. */
  public record RecoveryQuery(long round) {}

  /**
   * Where to start a replay.
   *
   * @param newestBaseTime the cut time of the newest base checkpoint
   */
  public record RecoveryPoint(
      CheckpointPointer checkpoint, long newestRound, long newestBaseTime) {}

  public record RoundQuery(long firstRound) {}

  public record RoundPage(List<TrainingRound> rounds) {}

  public record BeginRound(long epoch, TrainingRound round) {}

  public record CommitCheckpoint(long epoch, CheckpointPointer checkpoint) {}

  /**
   * A model whose files are in the archive, with the parts of its manifest that the trainer knows.
   */
  public record Candidate(
      long round,
      long cut,
      ModelFiles files,
      List<WindowSummary> windows,
      Map<String, String> notes) {
    /** Returns this model with the tables of {@code learner}, and so with its cut and period. */
    public Candidate withTablesOf(Candidate learner) {
      return new Candidate(
          round,
          learner.cut,
          new ModelFiles(learner.files.period(), files.artifactHash(), learner.files.tableHashes()),
          learner.windows,
          notes);
    }

    public Candidate withPeriod(long period) {
      return new Candidate(
          round,
          cut,
          new ModelFiles(period, files.artifactHash(), files.tableHashes()),
          windows,
          notes);
    }
  }

  /**
   * Asks to publish a candidate.
   *
   * @param changedRound the newest round that changed an example, a frontier or the model; nothing
   *     is published if a version includes it
   * @param retiredFeatures those of the candidate's round
   */
  public record Publish(
      long epoch, long changedRound, List<Integer> retiredFeatures, Candidate candidate) {}

  /** Records the learner's candidate during a pin. Its files are in the learner's directory. */
  public record StageLearner(long epoch, Candidate candidate) {}

  /** {@code version} is the pinned one if it needs the staged candidate's tables, or else null. */
  public record TableRequest(@Nullable PublishedVersion version) {}

  /** Asks to publish the pinned model of {@code parentVersion} with newer tables. */
  public record PublishTables(long epoch, int parentVersion, Candidate candidate) {}

  /** Ends the pin of the command with {@code commandNumber}, unless a later command replaced it. */
  public record EndPin(long commandNumber) {}

  /** Asks from which score the model of {@code files} gives the decline rate of {@code policy}. */
  public record ThresholdQuery(Policy policy, ModelFiles files) {}

  /**
   * Asks to publish a model that the operator chose, while training is paused or pinned.
   *
   * @param parentVersion the expected newest version, so that a repeated request has no effect
   * @param commandNumber that of the command's first step; a later command cancels the request
   * @param tokenHash see {@code CommandGuard}; release 0.4.0 neither sends nor checks it
   */
  public record PublishChosen(
      int parentVersion,
      Candidate candidate,
      long commandNumber,
      long deadline,
      @Nullable String tokenHash) {}

  /** What a command that chooses a model does to later rounds. The name is sent. */
  public enum Effect {
    PAUSE,
    PIN,
    UNPIN
  }

  /**
   * Asks to commit {@code effect} together with a version of {@code candidate}.
   *
   * @param parentVersion the newest version when the choice began
   * @param commandNumber that of {@link #BEGIN_CHOICE}; a later command cancels the request
   * @param candidate null if {@code parentVersion} has the model
   * @param featureIndexes those of the features that the model reads
   */
  public record Choice(
      int parentVersion,
      long commandNumber,
      Effect effect,
      @Nullable Candidate candidate,
      List<Integer> featureIndexes) {}

  public record Pause(boolean rollback) {}

  public record SetPinned(boolean pinned) {}

  public record NewestVersion(@Nullable PublishedVersion version, long commandNumber) {
    public int getNumber() {
      return version == null ? 0 : version.getNumber();
    }
  }

  /** {@code resolution} is null for a resume that states no cause. */
  public record Resume(boolean acceptFeeds, @Nullable Resolution resolution, long deadline) {}

  /** A null {@code calendar} removes the declaration. */
  public record DeclareCalendar(String source, @Nullable ReportCalendar calendar, long deadline) {}

  /** A null {@code coverage} removes the declaration. */
  public record DeclareCoverage(String source, @Nullable Coverage coverage, long deadline) {}

  public static final StateKey<Assignment> ASSIGNMENT =
      new StateKey<>("training-assignment", Assignment.class, false).withUrgentRoles(Role.TRAINER);

  public static final Endpoint<Report, Empty> REPORT = define("report", Report.class, Empty.class);

  /** Served by each trainer node: succeeds if it can read from every partition of the join. */
  public static final Endpoint<Empty, Empty> PROBE_JOIN =
      define("probe-join", Empty.class, Empty.class);

  /** Served by the active trainer. */
  public static final Endpoint<ThresholdQuery, Threshold> COMPUTE_THRESHOLD =
      define("compute-threshold", ThresholdQuery.class, Threshold.class);

  /**
   * Served by the active trainer. Replies with the policy's threshold while that suits the newest
   * payments.
   */
  public static final Endpoint<ThresholdQuery, Threshold> REVISE_THRESHOLD =
      define("revise-threshold", ThresholdQuery.class, Threshold.class);

  /** Replies for the newest version. */
  public static final Endpoint<Policy, Threshold> FIND_THRESHOLD =
      define("find-threshold", Policy.class, Threshold.class);

  public static final Endpoint<RecoveryQuery, RecoveryPoint> FIND_RECOVERY_POINT =
      define("find-recovery-point", RecoveryQuery.class, RecoveryPoint.class);
  public static final Endpoint<RoundQuery, RoundPage> READ_ROUNDS =
      define("read-rounds", RoundQuery.class, RoundPage.class);

  /** Returns the committed round of that number, which an earlier request may have proposed. */
  public static final Endpoint<BeginRound, TrainingRound> BEGIN_ROUND =
      define("begin-round", BeginRound.class, TrainingRound.class);

  public static final Endpoint<CommitCheckpoint, Empty> COMMIT_CHECKPOINT =
      define("commit-checkpoint", CommitCheckpoint.class, Empty.class);

  /** Replies once a version includes the changed round. {@code CONFLICT} drops the candidate. */
  public static final Endpoint<Publish, PublishedVersion> PUBLISH =
      define("publish", Publish.class, PublishedVersion.class);

  /**
   * Cancels an earlier choice, and holds back the rounds' versions while the caller copies a
   * model's files. It changes no setting. It replies once no version is being committed.
   */
  public static final Endpoint<Effect, NewestVersion> BEGIN_CHOICE =
      define("begin-choice", Effect.class, NewestVersion.class);

  public static final Endpoint<Choice, PublishedVersion> COMMIT_CHOICE =
      define("commit-choice", Choice.class, PublishedVersion.class);

  /** Sets a policy with a decline rate, and with the threshold of the newest version. */
  public static final Endpoint<Policy, Empty> SET_RATE_POLICY =
      define("set-rate-policy", Policy.class, Empty.class);

  /** Until {@code upgrade finalize}, it follows a pause or pin in place of a choice. */
  public static final Endpoint<PublishChosen, PublishedVersion> PUBLISH_CHOSEN =
      define("publish-chosen", PublishChosen.class, PublishedVersion.class);

  public static final Endpoint<StageLearner, TableRequest> STAGE_LEARNER =
      define("stage-learner", StageLearner.class, TableRequest.class);
  public static final Endpoint<PublishTables, PublishedVersion> PUBLISH_TABLES =
      define("publish-tables", PublishTables.class, PublishedVersion.class);
  public static final Endpoint<Empty, CandidateList> READ_CANDIDATES =
      define("read-candidates", Empty.class, CandidateList.class);

  /** Replaces the staged entries if the change count is current. Replies with the list after it. */
  public static final Endpoint<CandidateList, CandidateList> REPLACE_CANDIDATES =
      define("replace-candidates", CandidateList.class, CandidateList.class);

  public static final Endpoint<EndPin, Empty> END_PIN =
      define("end-pin", EndPin.class, Empty.class);

  /** Replies once no version is being committed. */
  public static final Endpoint<Pause, NewestVersion> PAUSE =
      define("pause", Pause.class, NewestVersion.class);

  public static final Endpoint<Resume, PauseState> RESUME =
      define("resume", Resume.class, PauseState.class);

  /** Replies once no version is being committed. */
  public static final Endpoint<SetPinned, NewestVersion> SET_PINNED =
      define("set-pinned", SetPinned.class, NewestVersion.class);

  public static final Endpoint<DeclareCalendar, Declarations> DECLARE_CALENDAR =
      define("declare-calendar", DeclareCalendar.class, Declarations.class);
  public static final Endpoint<DeclareCoverage, Declarations> DECLARE_COVERAGE =
      define("declare-coverage", DeclareCoverage.class, Declarations.class);
  public static final Endpoint<Empty, Declarations> READ_DECLARATIONS =
      define("read-declarations", Empty.class, Declarations.class);

  private TrainingProtocol() {}

  public static ServiceException createConflict(String message) {
    return new ServiceException(ErrorCode.CONFLICT, message);
  }

  private static <Q, R> Endpoint<Q, R> define(
      String name, Class<Q> requestType, Class<R> replyType) {
    return new Endpoint<>("training." + name, 1, requestType, replyType, TrafficClass.CONTROL);
  }
}
