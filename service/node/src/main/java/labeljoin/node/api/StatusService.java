package labeljoin.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.model.ServedModels;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the cluster's status. An operator needs it most when the controller is down, so it
 * falls back to this node's cached view and says so. Thread-safe.
 */
public final class StatusService {
  /**
   * The status of the cluster.
   *
   * @param cut the newest joined cut; null if {@code stale} and this node has seen none
   * @param stale whether the controller did not answer, so that all but {@code cut} and the
   *     members' states is this node's cached view
   * @param mayBeBehind whether some scorer may have returned a later cut, or {@code cut} is null
   * @param clockConfirmed whether other nodes have confirmed the clock; {@code now} may be far off
   *     otherwise
   * @param waitReasons those of {@code health}, and the watermarks that hold back a frontier
   */
  public record Status(
      @Nullable CutSummary cut,
      boolean stale,
      boolean mayBeBehind,
      boolean clockConfirmed,
      long now,
      int modelVersion,
      long modelEffectiveFrom,
      JoinProgress join,
      TrainingProgress training,
      Health health,
      List<WaitReason> waitReasons,
      Membership membership,
      Schema schema) {
    public List<String> listWaitCodes() {
      return waitReasons.stream().map(reason -> reason.code().getPublicName()).toList();
    }

    /** Returns the active trainer; null if there is none, or a stale view names a silent node. */
    public @Nullable String findTrainerId() {
      String nodeId = training.trainerNodeId();
      return nodeId == null
              || (stale && !membership.findMember(nodeId).map(Membership.Member::up).orElse(false))
          ? null
          : nodeId;
    }
  }

  record KnownCut(@Nullable CutSummary cut) {}

  private static final Endpoint<Endpoint.Empty, KnownCut> GET_KNOWN_CUT =
      new Endpoint<>(
          "status.known-cut",
          1,
          Endpoint.Empty.class,
          KnownCut.class,
          Endpoint.TrafficClass.CONTROL);

  private static final long TIMEOUT_MILLIS = 1000;
  private static final long PEER_TIMEOUT_MILLIS = 500;
  private static final long POLL_INTERVAL_MILLIS = 2;
  private static final long RECOVERY_INTERVAL_MILLIS = 500;
  private static final int MAX_RECENT_CUT_COUNT = 64;
  private static final JoinProgress NO_JOIN_PROGRESS = new JoinProgress(0, 0, 0, 0, 0);

  /** Without a report, full replication is unproven, so the count is not 0. */
  private static final Health NO_HEALTH_REPORT =
      new Health(1, List.of(WaitReason.Code.HEALTH_UNKNOWN.createReason()), List.of());

  private final NodeContext context;
  private final ClusterState state;
  private final Cuts cuts;
  private final ServedModels models;
  private final EventLoop loop;
  private final TreeMap<Long, CutSummary> recentCuts = new TreeMap<>();
  private @Nullable CutSummary joinedCut;

  /** Whether {@link #joinedCut} also covers the cuts that this node returned before it started. */
  private boolean coversEarlierRuns;

  public StatusService(NodeContext context, ClusterState state, Cuts cuts, ServedModels models) {
    this.context = context;
    this.state = state;
    this.cuts = cuts;
    this.models = models;
    loop = context.createLoop(Loop.STATUS);
    state.subscribe(StateKeys.NEWEST_CUT, loop, this::addRecentCut);
    context
        .getNetwork()
        .serve(
            GET_KNOWN_CUT,
            loop,
            (_, _) -> {
              if (!coversEarlierRuns) {
                return CompletableFuture.failedFuture(
                    ServiceException.unavailable("this scorer has read no cut since it started"));
              }
              advanceToPublishedProgress();
              return CompletableFuture.completedFuture(new KnownCut(joinedCut));
            });
    loop.execute(this::recoverJoinedCut);
  }

  private void recoverJoinedCut() {
    loop.onComplete(
        cuts.readJoinedCut(),
        this::acceptNewestJoinedCut,
        _ -> loop.scheduleMillis(RECOVERY_INTERVAL_MILLIS, this::recoverJoinedCut));
  }

  private void acceptNewestJoinedCut(CutSummary cut) {
    advanceJoinedCut(cut);
    coversEarlierRuns = true;
  }

  public List<Stages.Stage> listStages(Status status) {
    return Stages.listStages(
        state.getConfig(context),
        status,
        Objects.requireNonNullElseGet(
            state.get(StateKeys.REPLICA_GROUPS),
            () -> ReplicaGroups.createInitial(context.getCluster())));
  }

  /** Notes a joined cut that this scorer is about to return. */
  public void observeJoinedCut(CutSummary cut) {
    loop.execute(() -> advanceJoinedCut(cut));
  }

  /**
   * Returns the status, or fails with {@code UNAVAILABLE} if its cut may be behind one that a
   * caller has seen, or its time may be wrong.
   */
  public CompletableFuture<Status> readCurrentStatus() {
    return readStatus()
        .thenApply(
            status -> {
              if (!status.clockConfirmed()) {
                throw ServiceException.unavailable(
                    "the cluster clock is unknown, since this scorer's clock is not confirmed; GET /v1/status?allow_stale=true returns its own reading");
              }
              if (status.mayBeBehind()) {
                throw ServiceException.unavailable(
                    "the newest joined cut is unknown, since the controller does not answer; GET /v1/status?allow_stale=true returns this scorer's cached view");
              }
              return status;
            });
  }

  /** Returns the status within a bounded time. Never fails. */
  public CompletableFuture<Status> readStatus() {
    CompletableFuture<Status> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          EventLoop.Timer timeout =
              loop.scheduleMillis(TIMEOUT_MILLIS, () -> completeFromScorers(result));
          loop.onComplete(
              cuts.readJoinedCut(),
              cut -> {
                acceptNewestJoinedCut(cut);
                completeAfterProgress(cut, result, timeout);
              },
              _ -> {
                timeout.cancel();
                completeFromScorers(result);
              });
        });
    return result;
  }

  /**
   * Waits for the published counts to include {@code cut}, so that they reflect a flush, and for a
   * scorer that has just started to confirm its clock.
   */
  private void completeAfterProgress(
      CutSummary cut, CompletableFuture<Status> result, EventLoop.Timer timeout) {
    JoinProgress join = getJoinProgress();
    if (join.joinedCut() >= cut.number() && context.getClusterClock().isConfirmed()) {
      // The counts are those of one cut, so a later one is reported with its own summary.
      CutSummary known = join.joinedCut() == cut.number() ? cut : recentCuts.get(join.joinedCut());
      Consumer<CutSummary> complete =
          counted -> {
            timeout.cancel();
            advanceJoinedCut(counted);
            result.complete(
                buildStatus(
                    counted,
                    join,
                    /* stale= */ false,
                    /* mayBeBehind= */ false,
                    state.getMembership()));
          };
      if (known == null) {
        loop.onComplete(cuts.readSummary(join.joinedCut()), complete, _ -> {});
      } else {
        complete.accept(known);
      }
    } else if (!result.isDone()) {
      loop.scheduleMillis(POLL_INTERVAL_MILLIS, () -> completeAfterProgress(cut, result, timeout));
    }
  }

  private void addRecentCut(CutSummary cut) {
    recentCuts.put(cut.number(), cut);
    advanceToPublishedProgress();
    if (recentCuts.size() > MAX_RECENT_CUT_COUNT) {
      recentCuts.pollFirstEntry();
    }
  }

  private void advanceToPublishedProgress() {
    Map.Entry<Long, CutSummary> joined = recentCuts.floorEntry(getJoinProgress().joinedCut());
    if (joined != null) {
      advanceJoinedCut(joined.getValue());
    }
  }

  private void advanceJoinedCut(CutSummary cut) {
    if (joinedCut == null || cut.number() > joinedCut.number()) {
      joinedCut = cut;
    }
  }

  /**
   * Callers learn cuts from scorers alone, so no caller has seen a later cut than the highest that
   * any scorer knows, unless a scorer has restarted and has not reached a controller since.
   */
  private void completeFromScorers(CompletableFuture<Status> result) {
    if (result.isDone()) {
      return;
    }
    CompletableFuture<?>[] answers =
        state.getMembership().getMembers(Role.SCORER).stream()
            .map(member -> member.spec().id())
            .filter(nodeId -> !nodeId.equals(context.getSelf().id()))
            .map(
                nodeId ->
                    context
                        .getNetwork()
                        .call(
                            nodeId,
                            GET_KNOWN_CUT,
                            Endpoint.Empty.INSTANCE,
                            PEER_TIMEOUT_MILLIS,
                            loop)
                        .thenAccept(
                            known ->
                                Optional.ofNullable(known.cut()).ifPresent(this::advanceJoinedCut)))
            .toArray(CompletableFuture<?>[]::new);
    advanceToPublishedProgress();
    CompletableFuture<Membership> members = probeMembers();
    Consumer<Boolean> complete =
        mayBeBehind ->
            loop.onComplete(
                members,
                probed ->
                    result.complete(
                        buildStatus(
                            joinedCut, getJoinProgress(), /* stale= */ true, mayBeBehind, probed)),
                result::completeExceptionally);
    loop.onComplete(
        CompletableFuture.allOf(answers),
        _ -> complete.accept(!coversEarlierRuns),
        _ -> complete.accept(true));
  }

  /** Returns the members, of which those that answer this node now are up. */
  private CompletableFuture<Membership> probeMembers() {
    List<CompletableFuture<Membership.Member>> members = new ArrayList<>();
    for (Membership.Member member : state.getMembership().members()) {
      members.add(
          context
              .getNetwork()
              .call(
                  member.spec().id(),
                  AgentProtocol.PROBE,
                  Endpoint.Empty.INSTANCE,
                  PEER_TIMEOUT_MILLIS,
                  loop)
              .handle(
                  (_, failure) ->
                      new Membership.Member(
                          member.spec(),
                          failure == null,
                          member.draining(),
                          member.incarnation())));
    }
    return CompletableFuture.allOf(members.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> new Membership(members.stream().map(CompletableFuture::resultNow).toList()));
  }

  private JoinProgress getJoinProgress() {
    return Objects.requireNonNullElse(state.get(StateKeys.JOIN_PROGRESS), NO_JOIN_PROGRESS);
  }

  private Status buildStatus(
      @Nullable CutSummary cut,
      JoinProgress join,
      boolean stale,
      boolean mayBeBehind,
      Membership membership) {
    Health health = Objects.requireNonNullElse(state.get(StateKeys.HEALTH), NO_HEALTH_REPORT);
    List<WaitReason> waitReasons = new ArrayList<>(health.waitReasons());
    PipelineConfig config = state.getConfig(context);
    // Without a controller, the cut may come from a scorer that knows a later configuration.
    boolean lacksConfig = cut != null && cut.configVersion() > config.version();
    if (cut != null && !lacksConfig) {
      waitReasons.addAll(
          WatermarkWaits.listReasons(
              config, SourceStates.getCurrent(state, config), cut.adaptToConfig(config)));
    }
    ServedModels.Version served = models.getNewest();
    return new Status(
        cut,
        stale,
        mayBeBehind || lacksConfig,
        context.getClusterClock().isConfirmed(),
        context.getClusterClock().getReportedTime(),
        served.number(),
        served.effectiveFrom(),
        join,
        Objects.requireNonNullElse(state.get(StateKeys.TRAINING_PROGRESS), TrainingProgress.NONE),
        health,
        waitReasons,
        membership,
        state.getSchema());
  }
}
