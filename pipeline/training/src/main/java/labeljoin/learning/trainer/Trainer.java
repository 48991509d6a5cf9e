package labeljoin.learning.trainer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.record.Threshold;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;
import labeljoin.learning.learner.RecentPayments;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Assignment;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryQuery;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;
import labeljoin.learning.trainer.protocol.TrainingProtocol.ThresholdQuery;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's trainer role. As a standby it holds no state and does no work. Once assigned, it runs a
 * {@link TrainerSession} and reports on it. It keeps nothing on the local disk.
 */
public final class Trainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Trainer.class);

  /** A failure shorter than this is no wait reason. */
  private static final long FAILURE_GRACE_MILLIS = 2000;

  private final TrainerServices services;
  private final EventLoop loop;
  private final EventLoop computeLoop;

  private final ThresholdFitter thresholds;

  private final TrainerMetrics metrics;
  private final FeatureMonitor featureMonitor;
  private @Nullable TaskScope scope;
  private @Nullable TrainerSession session;
  private TaskScope.@Nullable Failure sessionFailure;
  private long failedCut;
  private long epoch = -1;

  private Trainer(TrainerServices services) {
    this.services = services;
    loop = services.context().createLoop(Loop.TRAINER);
    computeLoop = services.context().createLoop(Loop.LEARNER);
    thresholds = new ThresholdFitter(services);
    metrics = new TrainerMetrics(services.context().getMetrics());
    featureMonitor = new FeatureMonitor(services);
  }

  public static Trainer start(
      NodeContext context, ClusterState state, Cuts cuts, JoinReader joinReader, Archive archive) {
    Trainer trainer = new Trainer(new TrainerServices(context, state, cuts, joinReader, archive));
    state.subscribe(TrainingProtocol.ASSIGNMENT, trainer.loop, trainer::handleAssignment);
    context
        .getNetwork()
        .serve(TrainingProtocol.PROBE_JOIN, trainer.loop, (_, _) -> trainer.probeJoin());
    context
        .getNetwork()
        .serve(
            TrainingProtocol.COMPUTE_THRESHOLD,
            trainer.loop,
            (_, query) -> trainer.computeThreshold(query));
    context
        .getNetwork()
        .serve(
            TrainingProtocol.REVISE_THRESHOLD,
            trainer.loop,
            (_, query) -> trainer.thresholds.reviseThreshold(query));
    return trainer;
  }

  /** Runs {@code listener} on {@code loop}, the first time that this node is assigned to train. */
  public static void awaitAssignment(
      String nodeId, ClusterState state, EventLoop loop, Runnable listener) {
    AtomicBoolean assigned = new AtomicBoolean();
    state.subscribe(
        TrainingProtocol.ASSIGNMENT,
        loop,
        assignment -> {
          if (nodeId.equals(assignment.trainerNodeId()) && !assigned.getAndSet(true)) {
            listener.run();
          }
        });
  }

  private CompletableFuture<Threshold> computeThreshold(ThresholdQuery query) {
    RecentPayments payments = session == null ? null : session.getRecentPayments();
    if (payments == null) {
      throw ServiceException.unavailable(
          "decline_rate needs the trainer, which has not run a round yet");
    }
    return thresholds.computeThreshold(query, payments);
  }

  /** Reads the activity of an empty range of cuts, which every partition's owner must answer. */
  private CompletableFuture<Endpoint.Empty> probeJoin() {
    JoinProgress join = services.state().get(StateKeys.JOIN_PROGRESS);
    if (join == null) {
      throw ServiceException.unavailable("the join's progress has not arrived");
    }
    return services
        .joinReader()
        .readActivity(join.joinedCut(), join.joinedCut())
        .thenApply(_ -> Endpoint.Empty.INSTANCE);
  }

  private void handleAssignment(Assignment assignment) {
    if (assignment.epoch() == epoch) {
      return;
    }
    epoch = assignment.epoch();
    sessionFailure = null;
    closeSession();
    if (services.context().getSelf().id().equals(assignment.trainerNodeId())) {
      startSession(0);
    } else {
      metrics.setHeld(false);
      featureMonitor.clearFindings();
      services.state().reportHealth("trainer", Health.GOOD);
    }
  }

  private void closeSession() {
    if (scope != null) {
      scope.close();
    }
    scope = null;
    session = null;
  }

  private void startSession(long delayMillis) {
    TaskScope newScope =
        new TaskScope(
            services.context().getClock(), services.state(), loop, computeLoop, Long.MAX_VALUE);
    scope = newScope;
    sendReports(newScope);
    featureMonitor.scheduleCheck(newScope.getLoop(), 0);
    newScope
        .getLoop()
        .scheduleMillis(
            delayMillis,
            () ->
                newScope
                    .getLoop()
                    .onComplete(
                        newScope
                            .callController(
                                TrainingProtocol.FIND_RECOVERY_POINT,
                                new RecoveryQuery(Long.MAX_VALUE))
                            .thenCompose(
                                point -> {
                                  session =
                                      new TrainerSession(services, newScope, metrics, epoch, point);
                                  return session.run();
                                }),
                        _ -> {},
                        this::restartSession));
  }

  private void restartSession(ServiceException failure) {
    // A conflict is a pause or a new epoch that this node does not know yet.
    if (failure.getCode() != ErrorCode.CONFLICT) {
      if (sessionFailure == null) {
        LOGGER.warn("training restarts from its checkpoint: {}", failure.getMessage());
      }
      sessionFailure =
          new TaskScope.Failure(
              failure.getMessage(),
              sessionFailure == null ? getMonotonicMillis() : sessionFailure.startMillis());
      failedCut = createReport(0).trainedCut();
    }
    closeSession();
    startSession(RetryPolicy.RESTART.firstDelayMillis());
  }

  private void sendReports(TaskScope activeScope) {
    if (createReport(0).trainedCut() > failedCut) {
      sessionFailure = null;
    }
    TaskScope.Failure failure =
        sessionFailure != null ? sessionFailure : activeScope.getOldestFailure();
    Report report =
        createReport(failure == null ? 0 : getMonotonicMillis() - failure.startMillis());
    activeScope.callControllerOnce(TrainingProtocol.REPORT, report);
    List<WaitReason> waitReasons = new ArrayList<>();
    if (failure != null && report.failingMillis() >= FAILURE_GRACE_MILLIS) {
      waitReasons.add(WaitReason.Code.TRAINER_FAILING.createReason(failure.description()));
    }
    if (report.held()) {
      waitReasons.add(
          WaitReason.Code.MODELS_HELD.createReason(String.valueOf(report.refusalReason())));
    }
    metrics.setHeld(report.held());
    services.state().reportHealth("trainer", new Health(0, waitReasons, List.of()));
    activeScope.getLoop().scheduleMillis(Timeouts.REPORT_MILLIS, () -> sendReports(activeScope));
  }

  private Report createReport(long failingMillis) {
    return session == null
        ? Report.createEmpty(epoch, failingMillis, 0)
        : session.createReport(failingMillis, featureMonitor.listWarnings());
  }

  private long getMonotonicMillis() {
    return services.context().getClock().getMonotonicMillis();
  }
}
