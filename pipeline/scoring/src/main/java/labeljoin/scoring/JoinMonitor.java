package labeljoin.scoring;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.NodeContext;

/**
 * Shares flushes between the look-ups of {@link LoggedAnswers}, and distinguishes a join that is
 * down from one that is slow or fails over. Used on one loop.
 *
 * <p>A scorer that is cut off, or has just returned, reaches no join either. So the join is down
 * only if a scorer of another zone has recently found the same, and none has found it up.
 *
 * <p>A join whose nodes run is slow, not down, while it elects a controller, replays or lags.
 */
final class JoinMonitor {
  /** Time is counted in ticks, so that a pause of this scorer is no evidence against the join. */
  private static final long TICK_MILLIS = 100;

  /** Longer than a joiner's failover. */
  private static final long STALL_MILLIS = Timeouts.LOOK_UP_WAIT_MILLIS;

  /** Without a known fault, the join is down only if it completes no cut for this long. */
  private static final long MAX_STALL_MILLIS = 120_000;

  /** How long flushes wait before the join's nodes are asked for their faults. */
  private static final long DIAGNOSIS_DELAY_MILLIS = 2000;

  /** The join is down if none of the probed joiners has answered for this long. */
  private static final long SILENCE_MILLIS = 800;

  private static final long PROBE_DELAY_MILLIS = 200;
  private static final int PROBED_JOINERS_PER_ZONE = 2;

  private static final long PEER_PROBE_INTERVAL_MILLIS = 3 * TICK_MILLIS;

  /** A peer's answer is then known by {@link #SILENCE_MILLIS}. */
  private static final long PEER_PROBE_TIMEOUT_MILLIS = SILENCE_MILLIS - PEER_PROBE_INTERVAL_MILLIS;

  private static final long OUTAGE_LEASE_MILLIS = 2000;
  private static final long NO_CUT = -1;

  /** What the join has when a wait for a flush ends. */
  enum Coverage {
    /** Every record that was acknowledged before the wait. */
    COMPLETE,
    /** Every such record, except those that the newest version and the schema reproduce. */
    SETTLED,
    JOIN_DOWN
  }

  record JoinLiveness(boolean up) {}

  /** On a scorer: probes the joiners for the caller. */
  private static final Endpoint<Empty, JoinLiveness> PROBE_JOIN =
      new Endpoint<>(
          "scoring.probe-join", 1, Empty.class, JoinLiveness.class, TrafficClass.CONTROL);

  /** A flush, with the cluster time and the newest model version at its start. */
  private record Flush(long number, long time, int modelVersion) {}

  private record Waiter(
      long flushNumber,
      long settledTime,
      long deadlineMillis,
      CompletableFuture<Coverage> result) {}

  private final NodeContext context;
  private final EventLoop loop;
  private final ClusterState state;
  private final ServedModels models;
  private final Cuts cuts;
  private final JoinFaultDetector faultDetector;
  private final Lease outageLease;
  private final Lease livenessLease;
  private final Lease activityLease;

  /** Valid while the time since the start or the last joined cut may be that of a failover. */
  private final Lease failoverLease;

  private volatile long observedCut = NO_CUT;
  private long nextPeerProbeMillis = Long.MIN_VALUE;
  private List<Waiter> waiters = new ArrayList<>();
  private Flush completedFlush = new Flush(0, Long.MIN_VALUE, -1);
  private long flushCount;
  private boolean flushing;
  private boolean tickScheduled;

  /** How long flushes have waited since the last joined cut, apart from {@link #faultMillis}. */
  private long stalledMillis;

  /** How long they have waited during the current fault of {@link #hasBlockingFault}. */
  private long faultMillis;

  private long silentMillis;
  private boolean lookupWaiting;

  JoinMonitor(
      NodeContext context, EventLoop loop, ClusterState state, ServedModels models, Cuts cuts) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.models = models;
    this.cuts = cuts;
    faultDetector = new JoinFaultDetector(context, loop, state);
    outageLease = new Lease(context.getClock(), OUTAGE_LEASE_MILLIS);
    livenessLease = new Lease(context.getClock(), SILENCE_MILLIS);
    activityLease = new Lease(context.getClock(), SILENCE_MILLIS);
    failoverLease = new Lease(context.getClock(), STALL_MILLIS);
    failoverLease.renewFrom(failoverLease.readStart());
    state.subscribe(StateKeys.JOIN_PROGRESS, loop, this::noteProgress);
    context.getNetwork().serve(PROBE_JOIN, loop, (_, _) -> probeForPeer());
  }

  boolean isJoinDown() {
    return areJoinersSilent() || (isJoinStalled() && isOutageConfirmed());
  }

  boolean areJoinersSilent() {
    return silentMillis >= SILENCE_MILLIS && isOutageConfirmed() && !isJoinAlive();
  }

  /** Thread-safe. */
  boolean isOutageConfirmed() {
    return outageLease.isValid() && !livenessLease.isValid();
  }

  /**
   * Returns whether a cut has just been joined, or a joiner has answered during a possible
   * failover. A failed look-up is then repeated, even if {@link #isJoinDown}. Thread-safe.
   */
  boolean isJoinAlive() {
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    long cut = observedCut;
    return (progress != null && cut != NO_CUT && progress.joinedCut() > cut)
        || activityLease.isValid();
  }

  private void noteProgress(JoinProgress progress) {
    if (observedCut != NO_CUT && progress.joinedCut() > observedCut) {
      activityLease.renewFrom(activityLease.readStart());
      failoverLease.renewFrom(failoverLease.readStart());
      resetStall();
    }
    observedCut = progress.joinedCut();
  }

  private void noteProbeAnswer() {
    noteAnswer();
    if (failoverLease.isValid()) {
      activityLease.renewFrom(activityLease.readStart());
    }
  }

  boolean isColdStorageFailing() {
    Health health = state.get(StateKeys.HEALTH);
    return health != null
        && health.waitReasons().stream()
            .anyMatch(
                reason ->
                    reason.code() == WaitReason.Code.COLD_STORAGE_FAILING
                        && !reason.formatText().contains(JoinReader.COLD_DELETION_PROBLEM));
  }

  boolean isJoinWaitingForBucket() {
    Health health = state.get(StateKeys.HEALTH);
    return health != null
        && health.waitReasons().stream()
            .anyMatch(reason -> reason.formatText().contains(JoinReader.COLD_WAIT_PROBLEM));
  }

  /** Makes the next tick check that the joiners answer. */
  void noteWaitingLookup() {
    lookupWaiting = true;
    scheduleTick();
  }

  void noteAnswer() {
    silentMillis = 0;
  }

  private boolean isJoinStalled() {
    return hasStallTimedOut()
        || areCoordinatorsDown()
        || state.getMembership().getMembers(Role.JOINER).stream().noneMatch(Membership.Member::up);
  }

  private boolean hasStallTimedOut() {
    return faultMillis >= STALL_MILLIS || stalledMillis >= MAX_STALL_MILLIS;
  }

  private boolean areCoordinatorsDown() {
    return state.isControllerDown() && !state.isElectionPossible();
  }

  /** Returns whether there is a fault that a failover may be unable to repair. */
  private boolean hasBlockingFault() {
    return areCoordinatorsDown()
        || isDownInSeveralZones(Role.JOINER)
        || isDownInSeveralZones(Role.SCORER)
        || isJoinWaitingForBucket()
        || isJoinWaitingForArchive()
        || faultDetector.isFaultDetected();
  }

  /** Returns whether every cut is joined, and the controller cannot make another. */
  private boolean isJoinWaitingForArchive() {
    Health health = state.get(StateKeys.HEALTH);
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    return health != null
        && health.waitReasons().contains(WaitReason.Code.ARCHIVE_BACKLOG.createReason())
        && newest != null
        && observedCut >= newest.number();
  }

  private boolean isDownInSeveralZones(Role role) {
    // Without a controller the membership is stale.
    return !state.isControllerDown()
        && state.getMembership().getMembers(role).stream()
                .filter(member -> !member.up())
                .map(member -> member.spec().zone())
                .distinct()
                .count()
            > 1;
  }

  private void countStalledTick() {
    if (hasBlockingFault()) {
      faultMillis += TICK_MILLIS;
    } else {
      faultMillis = 0;
      stalledMillis += TICK_MILLIS;
    }
    if (stalledMillis >= DIAGNOSIS_DELAY_MILLIS) {
      faultDetector.startRound(selectProbedJoiners());
    }
  }

  private void resetStall() {
    faultDetector.resetResult();
    stalledMillis = 0;
    faultMillis = 0;
  }

  /**
   * Completes once the join has what was acknowledged before this call or before the cluster time
   * {@code settledTime}, or is down. Fails with {@code UNAVAILABLE} after {@code timeoutMillis}.
   */
  CompletableFuture<Coverage> awaitFlush(long settledTime, long timeoutMillis) {
    Waiter waiter =
        new Waiter(
            flushCount + 1,
            settledTime,
            context.getClock().getMonotonicMillis() + timeoutMillis,
            new CompletableFuture<>());
    checkWaiter(waiter);
    return waiter.result();
  }

  /** Flushes until one succeeds, unless that is in progress. */
  void startFlush() {
    if (!flushing) {
      flushing = true;
      scheduleTick();
      attemptFlush();
    }
  }

  private void attemptFlush() {
    Flush flush =
        new Flush(
            ++flushCount, context.getClusterClock().getEventTime(), models.getNewest().number());
    loop.onComplete(
        cuts.flush(MAX_STALL_MILLIS),
        _ -> {
          completedFlush = flush;
          flushing = false;
          resetStall();
          silentMillis = 0;
          checkWaiters();
        },
        _ -> loop.scheduleMillis(TICK_MILLIS, this::attemptFlush));
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.scheduleMillis(TICK_MILLIS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    boolean waiting = flushing || lookupWaiting;
    lookupWaiting = false;
    silentMillis = waiting && !isJoinStalled() ? silentMillis + TICK_MILLIS : 0;
    if ((silentMillis > 0 && silentMillis % PROBE_DELAY_MILLIS == 0)
        || (waiting && state.isControllerDown() && failoverLease.isValid())) {
      probeJoiners(SILENCE_MILLIS)
          .forEach(probe -> loop.onComplete(probe, _ -> noteProbeAnswer(), _ -> {}));
    }
    if (waiting && (silentMillis >= PEER_PROBE_INTERVAL_MILLIS || isJoinStalled())) {
      confirmOutage();
    }
    if (waiting) {
      if (flushing && state.isCurrent()) {
        countStalledTick();
      }
      scheduleTick();
      checkWaiters();
    }
  }

  private void confirmOutage() {
    Lease.Start start = outageLease.readStart();
    List<String> peerIds = models.getPeerIds();
    if (peerIds.isEmpty() || (hasStallTimedOut() && state.isCurrent())) {
      outageLease.renewFrom(start);
    }
    if (start.monotonicMillis() < nextPeerProbeMillis) {
      return;
    }
    nextPeerProbeMillis = start.monotonicMillis() + PEER_PROBE_INTERVAL_MILLIS;
    for (String peerId : peerIds) {
      loop.onComplete(
          context.getNetwork().call(peerId, PROBE_JOIN, Empty.INSTANCE, OUTAGE_LEASE_MILLIS, loop),
          liveness -> {
            if (!liveness.up()) {
              outageLease.renewFrom(start);
            } else if (!hasStallTimedOut()) {
              // The joiners of a stalled join still answer a probe.
              livenessLease.renewFrom(start);
            }
          },
          _ -> {});
    }
  }

  private CompletableFuture<JoinLiveness> probeForPeer() {
    CompletableFuture<JoinLiveness> result = new CompletableFuture<>();
    List<CompletableFuture<Empty>> probes =
        areCoordinatorsDown() ? List.of() : probeJoiners(PEER_PROBE_TIMEOUT_MILLIS);
    CompletableFuture.allOf(
            probes.stream()
                .map(probe -> probe.thenRun(() -> result.complete(new JoinLiveness(true))))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> result.complete(new JoinLiveness(false)));
    return result;
  }

  private List<CompletableFuture<Empty>> probeJoiners(long timeoutMillis) {
    return selectProbedJoiners().stream()
        .map(
            id ->
                context
                    .getNetwork()
                    .call(id, JoinReader.PROBE, Empty.INSTANCE, timeoutMillis, loop))
        .toList();
  }

  private List<String> selectProbedJoiners() {
    Map<String, Integer> countsByZone = new HashMap<>();
    List<String> joinerIds = new ArrayList<>();
    List<Membership.Member> joiners = state.getMembership().getMembers(Role.JOINER);
    // Late heartbeats can make the controller list every joiner as down.
    boolean anyUp = joiners.stream().anyMatch(Membership.Member::up);
    for (Membership.Member joiner : joiners) {
      if ((joiner.up() || !anyUp)
          && countsByZone.merge(joiner.spec().zone(), 1, Integer::sum) <= PROBED_JOINERS_PER_ZONE) {
        joinerIds.add(joiner.spec().id());
      }
    }
    return joinerIds;
  }

  private void checkWaiters() {
    List<Waiter> previous = waiters;
    waiters = new ArrayList<>();
    previous.forEach(this::checkWaiter);
  }

  private void checkWaiter(Waiter waiter) {
    if (isFlushed(waiter)) {
      waiter
          .result()
          .complete(
              completedFlush.number() >= waiter.flushNumber()
                  ? Coverage.COMPLETE
                  : Coverage.SETTLED);
      return;
    }
    if (isJoinDown()) {
      waiter.result().complete(Coverage.JOIN_DOWN);
    } else if (context.getClock().getMonotonicMillis() >= waiter.deadlineMillis()) {
      waiter.result().completeExceptionally(ServiceException.unavailable("the join lags the log"));
    } else {
      waiters.add(waiter);
    }
    startFlush();
  }

  private boolean isFlushed(Waiter waiter) {
    int modelVersion = models.getNewest().number();
    return completedFlush.number() >= waiter.flushNumber()
        || (modelVersion == 0 && state.getSchema().countRetirementChanges() == 0)
        || (completedFlush.modelVersion() == modelVersion
            && completedFlush.time() >= waiter.settledTime()
            && completedFlush.time() <= context.getClusterClock().getEventTime());
  }
}
