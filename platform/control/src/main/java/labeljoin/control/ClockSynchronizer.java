package labeljoin.control;

import static labeljoin.control.agent.ClockProtocol.AGREED_TIME;
import static labeljoin.control.agent.ClockProtocol.NODE_TIME;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import labeljoin.control.agent.AgentStorage;
import labeljoin.control.agent.AgentStorage.StoredClock;
import labeljoin.control.agent.ClockProtocol;
import labeljoin.control.agent.ClockProtocol.NodeTime;
import labeljoin.control.agent.ClockProtocol.VerifiedTime;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.core.runtime.StepVerifier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node's {@link ClusterClock} its reference, so that a wrong wall clock neither admits a
 * watermark from the future nor misleads a source that derives its watermarks from the scorer's
 * time.
 *
 * <p>The reference is the controller's agreed time. Without a controller it is the median of one
 * clock per zone, this node's included. If neither is available, the previous reference stays, and
 * a node that has none adopts a peer's.
 *
 * <p>Monotonic time outlasts a process, so the reference is stored. It means nothing after a
 * reboot, and therefore counts only if another zone's wall clock agrees with it. Failing that, two
 * zones that disagree still bound the time, since one of them is right.
 *
 * <p>A controller that has just been paused computes its time from queued heartbeats. So a sample
 * that disagrees with a confirmed clock counts only if the next round's does too.
 *
 * <p>A forward step of the wall clock starts a round at once, in which a peer's reference counts
 * too: after a suspend of the machine, this node's is behind.
 *
 * <p>Each cut and each reply is also evidence for the {@link StepVerifier}, whose state outlasts
 * the process in the {@link RuntimeStore}. So one machine that has not rebooted verifies an outage.
 * After a reboot it goes on from the time on the disk, so only the downtime is unverified.
 */
public final class ClockSynchronizer {
  private static final String HEALTH_COMPONENT = "control.clock";
  private static final String VERIFIED_TIME_NAME = "verified-time";
  private static final long UNCONFIRMED_INTERVAL_MILLIS = 100;
  private static final long CHECK_INTERVAL_MILLIS = 1000;
  private static final long REFRESH_INTERVAL_MILLIS = 10_000;
  private static final int MAX_PEERS_PER_ZONE = 3;
  private static final long PEER_CHECK_TIMEOUT_MILLIS = 2000;
  private static final long MAX_PEER_LEAD_MILLIS = 2 * ClusterClock.MAX_SKEW_MILLIS;

  private static final long MAX_UNSAVED_CHANGE_MILLIS = 5;
  private static final long SAVE_INTERVAL_MILLIS = StepVerifier.MAX_STEP_MILLIS / 2;

  /** The error of a sample is at most half of this, which is within the clock's tolerance. */
  private static final long MAX_ROUND_TRIP_MILLIS = ClusterClock.MAX_SKEW_MILLIS;

  /**
   * The peer read its clock within {@code errorMillis} of this node's monotonic {@code
   * midpointMillis}.
   */
  private record CallTime(long midpointMillis, long errorMillis) {
    long toOffset(long wallMillis) {
      return wallMillis - midpointMillis;
    }
  }

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final Clock clock;
  private final ClusterClock clusterClock;
  private final StepVerifier verifier;
  private final RandomGenerator random;
  private final AgentStorage storage;
  private final OptionalLong restoredOffsetMillis;
  private @Nullable StoredClock savedClock;
  private boolean controllerAnswers;
  private long nextRefreshMillis = Long.MIN_VALUE;
  private long round;
  private boolean behindCut;
  private CompletableFuture<Boolean> runningPeerCheck = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<Boolean> nextPeerCheck;

  /** The last round with a sample that was not used, or -1 if a later one has been. */
  private long disagreeingRound = -1;

  private ClockSynchronizer(NodeContext context, ClusterAgent agent) {
    this.context = context;
    state = agent;
    loop = agent.getLoop();
    storage = agent.getStorage();
    savedClock = storage.loadClock();
    clock = context.getClock();
    clusterClock = context.getClusterClock();
    verifier = clusterClock.getStepVerifier();
    random = context.createRandom();
    StepVerifier.State saved =
        context.getRuntimeStore().readValue(VERIFIED_TIME_NAME, StepVerifier.State.class);
    if (saved != null) {
      verifier.restoreState(saved);
    }
    restoredOffsetMillis =
        saved != null && saved.isContinuous()
            ? OptionalLong.of(saved.offsetMillis())
            : savedClock == null
                ? OptionalLong.empty()
                : OptionalLong.of(savedClock.offsetMillis());
    if (savedClock == null) {
      return;
    }
    // An offset from before a reboot matches no wall clock, so such a one has counted the outage.
    if (Math.abs(savedClock.offsetMillis() - getWallOffsetMillis())
        <= StepVerifier.MAX_STEP_MILLIS) {
      verifier.addEvidence(savedClock.offsetMillis(), /* isContinuous= */ true);
    } else if (savedClock.wallMillis() != 0) {
      verifier.addEvidence(
          savedClock.wallMillis() - clock.getMonotonicMillis(), /* isContinuous= */ false);
    }
  }

  public static void start(NodeContext context, ClusterAgent agent) {
    EventLoop loop = agent.getLoop();
    ClockSynchronizer synchronizer = new ClockSynchronizer(context, agent);
    context
        .getNetwork()
        .serve(
            NODE_TIME,
            loop,
            (_, _) -> CompletableFuture.completedFuture(synchronizer.readNodeTime()));
    context.getClusterClock().setStepListener(() -> loop.execute(synchronizer::startRound));
    context
        .getClusterClock()
        .setPeerCheck(
            () -> loop.submit(synchronizer::requestPeerCheck).thenCompose(check -> check));
    agent.subscribe(StateKeys.NEWEST_CUT, loop, synchronizer::compareWithCut);
    loop.execute(synchronizer::checkClock);
  }

  /**
   * A cut that is ahead exposes a pause that neither clock has counted. Only the first counts,
   * since the cuts stay ahead after every zone has stepped back.
   */
  private void compareWithCut(CutSummary cut) {
    if (cut.number() > 0) {
      boolean needsEvidence = verifier.getState() == null || clusterClock.isHeld();
      verifier.addEvidence(getCutOffsetMillis(cut), /* isContinuous= */ false);
      if (needsEvidence && clusterClock.isConfirmed()) {
        applyReference(clusterClock.getReferenceOffsetMillis().orElseThrow());
      }
    }
    boolean wasBehind = behindCut;
    behindCut =
        cut.number() > 0
            && clusterClock.getReferenceOffsetMillis().stream()
                .anyMatch(
                    offsetMillis -> getCutOffsetMillis(cut) > offsetMillis + MAX_PEER_LEAD_MILLIS);
    if (behindCut && !wasBehind) {
      clusterClock.suspectStep();
      // A sample that differs from the wall clock too counts only in a second round.
      loop.scheduleMillis(UNCONFIRMED_INTERVAL_MILLIS, this::startRound);
    }
  }

  private long getCutOffsetMillis(CutSummary cut) {
    return clusterClock.toWallMillis(cut.time()) - clock.getMonotonicMillis();
  }

  /** The callers during one check share the next. */
  private CompletableFuture<Boolean> requestPeerCheck() {
    if (nextPeerCheck == null) {
      nextPeerCheck =
          runningPeerCheck.thenComposeAsync(
              _ -> {
                nextPeerCheck = null;
                runningPeerCheck = runPeerCheck();
                return runningPeerCheck;
              },
              loop);
    }
    return nextPeerCheck;
  }

  /** The first peer with a reference decides. Without one, a wall clock that is not ahead does. */
  private CompletableFuture<Boolean> runPeerCheck() {
    if (clusterClock.isHeld() && !controllerAnswers) {
      // The controller may know that the step is right.
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (NodeSpec peer : choosePeers()) {
      if (!peer.zone().equals(context.getSelf().zone())) {
        calls.add(
            context
                .getNetwork()
                .call(peer.id(), NODE_TIME, Empty.INSTANCE, PEER_CHECK_TIMEOUT_MILLIS, loop)
                .thenApply(reply -> handlePeerTime(reply, result))
                .exceptionally(_ -> false));
      }
    }
    loop.onComplete(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
        _ ->
            result.complete(
                calls.isEmpty() || calls.stream().anyMatch(CompletableFuture::resultNow)),
        _ -> result.complete(false));
    return result;
  }

  /** Returns whether this node's clock is not far behind the peer's. */
  private boolean handlePeerTime(NodeTime reply, CompletableFuture<Boolean> result) {
    long peerMillis = Objects.requireNonNullElse(reply.referenceMillis(), reply.wallMillis());
    boolean agrees =
        clusterClock.toEventTime(peerMillis - MAX_PEER_LEAD_MILLIS)
            <= clusterClock.getLatestPossibleTime();
    if (!agrees) {
      nextRefreshMillis = Long.MIN_VALUE;
    }
    if (reply.referenceMillis() != null) {
      result.complete(agrees);
    }
    return agrees;
  }

  private NodeTime readNodeTime() {
    return new NodeTime(
        clock.getWallMillis(),
        clusterClock.isConfirmed() ? toWallMillis(clusterClock.getReferenceOffsetMillis()) : null,
        toWallMillis(restoredOffsetMillis),
        VerifiedTime.read(context));
  }

  private @Nullable Long toWallMillis(OptionalLong offsetMillis) {
    return offsetMillis.isPresent() ? clock.getMonotonicMillis() + offsetMillis.getAsLong() : null;
  }

  private void checkClock() {
    boolean confirmed = clusterClock.isConfirmed();
    boolean skewed = clusterClock.isWallClockSkewed();
    if (!confirmed
        || skewed
        || clusterClock.isHeld()
        || !controllerAnswers
        || disagreeingRound >= 0
        || clock.getMonotonicMillis() >= nextRefreshMillis) {
      startRound();
    }
    state.reportHealth(HEALTH_COMPONENT, skewed ? describeSkew() : Health.GOOD);
    loop.scheduleMillis(
        confirmed
            ? CHECK_INTERVAL_MILLIS
            : Math.min(CHECK_INTERVAL_MILLIS, UNCONFIRMED_INTERVAL_MILLIS * (1 + round / 20)),
        this::checkClock);
  }

  private void startRound() {
    nextRefreshMillis = clock.getMonotonicMillis() + REFRESH_INTERVAL_MILLIS;
    round++;
    sampleController();
    if (!controllerAnswers || clusterClock.hasUncheckedStep() || clusterClock.isHeld()) {
      samplePeers();
    }
  }

  private Health describeSkew() {
    WaitReason reason =
        WaitReason.Code.CLOCK_SKEWED.createReason(
            context.getSelf().id(), ClusterClock.MAX_DEVIATION_MILLIS);
    return new Health(0, List.of(reason), List.of());
  }

  private void sampleController() {
    sampleOffset(
        state.callController(AGREED_TIME, Empty.INSTANCE, MAX_ROUND_TRIP_MILLIS, loop),
        (reply, call) -> {
          addEvidence(reply.verified(), call);
          setReference(call.toOffset(reply.wallMillis()), call.errorMillis());
          controllerAnswers = true;
        },
        () -> {
          boolean answered = controllerAnswers;
          controllerAnswers = false;
          if (answered && clusterClock.hasUncheckedStep()) {
            samplePeers();
          }
        });
  }

  private void samplePeers() {
    Map<String, Long> offsetsByZone = new TreeMap<>();
    long ownOffsetMillis = getWallOffsetMillis();
    offsetsByZone.put(context.getSelf().zone(), ownOffsetMillis);
    for (NodeSpec peer : choosePeers()) {
      sampleOffset(
          context
              .getNetwork()
              .call(peer.id(), NODE_TIME, Empty.INSTANCE, MAX_ROUND_TRIP_MILLIS, loop),
          (reply, call) -> {
            addEvidence(reply.verified(), call);
            // The calls start together, so this one's error covers those of the earlier replies.
            if (!controllerAnswers
                && offsetsByZone.putIfAbsent(peer.zone(), call.toOffset(reply.wallMillis()))
                    == null) {
              ClockProtocol.findMedian(offsetsByZone.values())
                  .ifPresent(median -> setReference(median, call.errorMillis()));
            }
            Long referenceMillis = reply.referenceMillis();
            if (!clusterClock.isConfirmed() && referenceMillis != null) {
              setReference(call.toOffset(referenceMillis), call.errorMillis());
            }
            if (!clusterClock.isConfirmed() && !peer.zone().equals(context.getSelf().zone())) {
              resolveDisagreement(ownOffsetMillis, reply, call);
            }
          },
          () -> {});
    }
  }

  /** Takes the lowest possible offset, so that no exchange advances the verified time. */
  private void addEvidence(@Nullable VerifiedTime time, CallTime call) {
    if (time != null) {
      verifier.addEvidence(
          call.toOffset(time.wallMillis()) - call.errorMillis(), time.isContinuous());
    }
  }

  /**
   * Confirms the clock by a known or restored reference, or else bounds it by the two wall clocks.
   */
  private void resolveDisagreement(long ownOffsetMillis, NodeTime peerTime, CallTime call) {
    long peerOffsetMillis = call.toOffset(peerTime.wallMillis());
    long minOffsetMillis = Math.min(ownOffsetMillis, peerOffsetMillis - call.errorMillis());
    long maxOffsetMillis = Math.max(ownOffsetMillis, peerOffsetMillis + call.errorMillis());
    Long peerRestoredMillis = peerTime.restoredMillis();
    OptionalLong knownMillis = clusterClock.getReferenceOffsetMillis();
    if (knownMillis.isPresent()) {
      // After a suspend, the peer's wall clock would agree with this node's.
      if (peerTime.referenceMillis() == null
          && Math.abs(ownOffsetMillis - peerOffsetMillis)
              > ClockProtocol.MAX_PAIR_DIFFERENCE_MILLIS) {
        setReference(Math.clamp(knownMillis.getAsLong(), minOffsetMillis, maxOffsetMillis), 0);
      }
    } else if (restoredOffsetMillis.isPresent()
        && isWithinDeviation(restoredOffsetMillis.getAsLong(), peerOffsetMillis)) {
      setReference(
          Math.clamp(restoredOffsetMillis.getAsLong(), minOffsetMillis, maxOffsetMillis), 0);
    } else if (peerRestoredMillis != null
        && isWithinDeviation(call.toOffset(peerRestoredMillis), ownOffsetMillis)) {
      setReference(
          Math.clamp(call.toOffset(peerRestoredMillis), minOffsetMillis, maxOffsetMillis),
          call.errorMillis());
    } else {
      // No cut is ahead of the true time.
      CutSummary cut = state.get(StateKeys.NEWEST_CUT);
      long cutOffsetMillis =
          cut == null || cut.number() == 0 ? minOffsetMillis : getCutOffsetMillis(cut);
      clusterClock.setBounds(
          Math.clamp(cutOffsetMillis, minOffsetMillis, maxOffsetMillis), maxOffsetMillis);
    }
  }

  private long getWallOffsetMillis() {
    return clusterClock.getWallOffsetMillis();
  }

  private static boolean isWithinDeviation(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= ClusterClock.MAX_DEVIATION_MILLIS;
  }

  /**
   * Returns random members of each zone, and first those of this node's replica groups, of which
   * one is up whenever it can score. Liveness hints are stale without a controller.
   */
  private List<NodeSpec> choosePeers() {
    List<Membership.Member> members = new ArrayList<>(state.getMembership().members());
    Collections.shuffle(members, random);
    Set<String> groupPeerIds =
        Objects.requireNonNullElseGet(
                state.get(StateKeys.REPLICA_GROUPS),
                () -> ReplicaGroups.createInitial(context.getCluster()))
            .groups()
            .stream()
            .filter(group -> group.nodeIds().contains(context.getSelf().id()))
            .flatMap(group -> group.nodeIds().stream())
            .collect(Collectors.toSet());
    members.sort(Comparator.comparing(member -> !groupPeerIds.contains(member.spec().id())));
    Map<String, Integer> countsByZone = new TreeMap<>();
    List<NodeSpec> peers = new ArrayList<>();
    for (Membership.Member member : members) {
      NodeSpec peer = member.spec();
      if (!peer.id().equals(context.getSelf().id())
          && countsByZone.merge(peer.zone(), 1, Integer::sum) <= MAX_PEERS_PER_ZONE) {
        peers.add(peer);
      }
    }
    return peers;
  }

  private <T> void sampleOffset(
      CompletableFuture<T> call, BiConsumer<T, CallTime> onReply, Runnable onFailure) {
    long sentMillis = clock.getMonotonicMillis();
    long sentOffsetMillis = getWallOffsetMillis();
    loop.onComplete(
        call,
        reply -> {
          long roundTripMillis = clock.getMonotonicMillis() - sentMillis;
          if (roundTripMillis <= MAX_ROUND_TRIP_MILLIS
              && isWithinDeviation(sentOffsetMillis, getWallOffsetMillis())) {
            onReply.accept(
                reply, new CallTime(sentMillis + roundTripMillis / 2, roundTripMillis / 2 + 1));
          }
        },
        _ -> onFailure.run());
  }

  /**
   * Returns the offset within {@code errorMillis} of a sample that is nearest to what this node
   * knew, so that a slow call does not displace the result of a fast one.
   */
  private long refineSample(long sampleMillis, long errorMillis) {
    OptionalLong known = clusterClock.getReferenceOffsetMillis();
    if (known.isPresent()) {
      return isWithinDeviation(known.getAsLong(), sampleMillis)
          ? Math.clamp(known.getAsLong(), sampleMillis - errorMillis, sampleMillis + errorMillis)
          : sampleMillis;
    }
    return LongStream.concat(restoredOffsetMillis.stream(), LongStream.of(getWallOffsetMillis()))
        .filter(
            offsetMillis ->
                Math.abs(offsetMillis - sampleMillis)
                    <= Math.min(errorMillis, ClockProtocol.MAX_PAIR_DIFFERENCE_MILLIS))
        .findFirst()
        .orElse(sampleMillis);
  }

  /** Readings that the controller had not confirmed may have been wrong, and are not retained. */
  private void setReference(long sampleMillis, long errorMillis) {
    long offsetMillis = refineSample(sampleMillis, errorMillis);
    if (clusterClock.disagreesWith(offsetMillis)
        && (disagreeingRound < 0 || disagreeingRound == round)) {
      disagreeingRound = round;
      return;
    }
    disagreeingRound = -1;
    applyReference(offsetMillis);
  }

  private void applyReference(long offsetMillis) {
    clusterClock.setReference(offsetMillis, /* correctsReadings= */ !controllerAnswers);
    StepVerifier.State verified = verifier.getState();
    if (verified == null) {
      return;
    }
    context.getRuntimeStore().writeValue(VERIFIED_TIME_NAME, verified);
    StoredClock current =
        new StoredClock(
            verified.offsetMillis(), clock.getMonotonicMillis() + verified.offsetMillis());
    if (savedClock == null
        || Math.abs(savedClock.offsetMillis() - current.offsetMillis()) > MAX_UNSAVED_CHANGE_MILLIS
        || current.wallMillis() - savedClock.wallMillis() > SAVE_INTERVAL_MILLIS) {
      savedClock = current;
      storage.saveClock(current);
    }
  }
}
