package labeljoin.control.term;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import labeljoin.control.agent.ClockProtocol;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.StepVerifier;

/**
 * Event time as the zones agree on it. No single zone moves it, in either direction.
 *
 * <p>A zone's time is the median of its nodes' wall clocks. Each is kept as an offset from this
 * node's monotonic time, so it stays valid between heartbeats. The clock is in one of three states:
 *
 * <ul>
 *   <li><b>Agreed:</b> it follows {@link ClockProtocol#findMedian} of the zones.
 *   <li><b>Holdover:</b> there is no such median, so it goes on from the last one, by monotonic
 *       time. A new term takes that from this node's {@link ClusterClock}.
 *   <li><b>Unknown:</b> there has been none since the nodes started. It reads a lower bound: the
 *       earliest zone's time, or the newest cut's if that is later.
 * </ul>
 *
 * <p>In each state it makes only the forward steps that the node's {@link StepVerifier} accepts.
 */
public final class AgreedClock {
  private record NodeClock(String zone, ClockOffset offset) {}

  private final NodeContext context;
  private final StepVerifier verifier;
  private final long minZoneCount;
  private final Map<String, NodeClock> clocksByNode = new TreeMap<>();
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private SortedMap<String, Long> offsetsByZone = new TreeMap<>();
  private boolean samplesChanged;
  private OptionalLong agreedOffsetMillis = OptionalLong.empty();
  private long highestTime = Times.NONE;

  /** The monotonic time at which the clock read {@code highestTime}. */
  private long highestTimeMillis;

  AgreedClock(NodeContext context) {
    this.context = context;
    verifier = context.getClusterClock().getStepVerifier();
    minZoneCount =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
                    .map(NodeSpec::zone)
                    .distinct()
                    .count()
                / 2
            + 1;
  }

  /** Completes when enough zones have sent their time for {@link #getEventTime} to be called. */
  public CompletableFuture<?> awaitSamples() {
    return ready;
  }

  public void addSample(NodeSpec node, long wallMillis) {
    clocksByNode
        .computeIfAbsent(node.id(), _ -> new NodeClock(node.zone(), new ClockOffset()))
        .offset()
        .addSample(wallMillis, getMonotonicMillis());
    samplesChanged = true;
    if (!ready.isDone() && getOffsetsByZone().size() >= minZoneCount) {
      ready.complete(null);
    }
  }

  public void removeNode(String nodeId) {
    clocksByNode.remove(nodeId);
    samplesChanged = true;
  }

  /** Continues from the newest {@code cut}. The clock stands still until the zones reach it. */
  public void resumeFromCut(CutSummary cut) {
    setTime(cut.time());
    if (cut.number() > 0) {
      verifier.addEvidence(toOffset(cut.time()), /* isContinuous= */ false);
    }
  }

  /** Accepts the zones' time, on an operator's word. */
  public void confirmStep() {
    verifier.addEvidence(requireOffsetMillis(), /* isContinuous= */ true);
  }

  /** Accepts the zones' time if they agree on one before the event time {@code maxTime}. */
  public void confirmStepBefore(long maxTime) {
    if (findOffsetMillis().stream().anyMatch(offset -> toEventTime(offset) < maxTime)) {
      confirmStep();
    }
  }

  private long requireOffsetMillis() {
    return findOffsetMillis()
        .orElseThrow(() -> ServiceException.unavailable("too few zones agree on the time"));
  }

  private void setTime(long time) {
    highestTime = time;
    highestTimeMillis = getMonotonicMillis();
  }

  /** Returns the zones' time as a wall time, for a node to correct its clock by. */
  public CompletableFuture<ClockProtocol.WallTime> readWallTime() {
    long offsetMillis = requireOffsetMillis();
    if (mayHaveMissedSuspend(offsetMillis)) {
      throw ServiceException.unavailable("the controller's wall clock has stepped forward");
    }
    verifier.followOffset(offsetMillis, /* isController= */ true);
    return CompletableFuture.completedFuture(
        new ClockProtocol.WallTime(
            getMonotonicMillis() + offsetMillis, ClockProtocol.VerifiedTime.read(context)));
  }

  /**
   * Returns whether the nodes may have followed a suspend that this clock has not yet. It lasts
   * until the samples follow, and a step of this machine's clock alone ends it after one check.
   */
  public boolean isBehindNodes() {
    ClusterClock nodeClock = context.getClusterClock();
    OptionalLong offsetMillis = findOffsetMillis();
    return offsetMillis.isPresent()
        && mayHaveMissedSuspend(offsetMillis.getAsLong())
        && (nodeClock.hasUncheckedStep()
            || nodeClock.getReferenceOffsetMillis().orElse(Long.MIN_VALUE)
                > offsetMillis.getAsLong() + ClusterClock.MAX_SKEW_MILLIS);
  }

  /** After a suspend of this machine, every sample from before it is behind. */
  private boolean mayHaveMissedSuspend(long offsetMillis) {
    long minOffsetMillis =
        context.getClusterClock().getWallOffsetMillis() - ClusterClock.MAX_SKEW_MILLIS;
    NodeClock ownClock = clocksByNode.get(context.getSelf().id());
    return offsetMillis < minOffsetMillis
        && (getOffsetsByZone().size() < 2
            || ownClock == null
            || ownClock.offset().getEstimateMillis(OptionalLong.empty()) < minOffsetMillis);
  }

  /**
   * Returns whether the zones agree on a time, and this clock reads it. With {@code allowsHold},
   * the verified time at which it is held counts too.
   */
  boolean isFollowingZones(boolean allowsHold) {
    long maxDifference = context.getClusterClock().toEventDuration(ClusterClock.MAX_SKEW_MILLIS);
    return findOffsetMillis().stream()
        .map(offset -> allowsHold ? limitOffset(offset) : offset)
        .anyMatch(offset -> Math.abs(getEventTime() - toEventTime(offset)) <= maxDifference);
  }

  /** Describes the step of the zones that this clock does not follow. */
  public Optional<WaitReason> describeUnverifiedStep() {
    return findOffsetMillis().stream()
        .filter(offset -> limitOffset(offset) < offset)
        .mapToObj(
            offset ->
                WaitReason.Code.CLOCK_STEP_UNCONFIRMED.createReason(
                    Times.formatTime(toEventTime(offset)), Times.formatTime(getEventTime())))
        .findAny();
  }

  /** Returns the latest event time that a correct clock may read. */
  public long getLatestPossibleTime() {
    return findOffsetMillis().isPresent() || getOffsetsByZone().isEmpty()
        ? getEventTime()
        : Math.max(
            getEventTime(), toEventTime(limitOffset(Collections.max(getOffsetsByZone().values()))));
  }

  /** Names the zones whose clocks disagree, while no third zone decides between them. */
  public Optional<WaitReason> describeDisagreement() {
    SortedMap<String, Long> offsets = getOffsetsByZone();
    if (offsets.size() != 2 || ClockProtocol.findMedian(offsets.values()).isPresent()) {
      return Optional.empty();
    }
    WaitReason.Code code =
        findOffsetMillis().isPresent()
            ? WaitReason.Code.ZONE_CLOCKS_DIFFER
            : WaitReason.Code.TIME_UNKNOWN;
    return Optional.of(
        code.createReason(
            offsets.firstKey(),
            offsets.lastKey(),
            Collections.max(offsets.values()) - Collections.min(offsets.values())));
  }

  long getEventTime() {
    if (!ready.isDone()) {
      throw new IllegalStateException("fewer than " + minZoneCount + " zones have sent their time");
    }
    OptionalLong offsetMillis = findOffsetMillis();
    long time =
        offsetMillis.isPresent()
            ? toEventTime(verifier.followOffset(offsetMillis.getAsLong(), /* isController= */ true))
            : computeLowerBound();
    if (time > highestTime) {
      setTime(time);
    }
    return highestTime;
  }

  private long computeLowerBound() {
    long elapsed =
        context.getClusterClock().toEventDuration(getMonotonicMillis() - highestTimeMillis);
    Collection<Long> offsets = getOffsetsByZone().values();
    if (offsets.size() < 2) {
      return highestTime + elapsed;
    }
    return Math.clamp(
        highestTime + elapsed,
        toEventTime(limitOffset(Collections.min(offsets))),
        toEventTime(Collections.max(offsets)));
  }

  private OptionalLong findOffsetMillis() {
    Collection<Long> offsets = getOffsetsByZone().values();
    if (agreedOffsetMillis.isEmpty()) {
      agreedOffsetMillis = context.getClusterClock().getReferenceOffsetMillis();
    }
    if (agreedOffsetMillis.isEmpty() || offsets.size() < 2) {
      return agreedOffsetMillis;
    }
    // One of the zones is right, so a holdover outside their range has drifted.
    return OptionalLong.of(
        Math.clamp(
            agreedOffsetMillis.getAsLong(), Collections.min(offsets), Collections.max(offsets)));
  }

  private SortedMap<String, Long> getOffsetsByZone() {
    if (samplesChanged) {
      samplesChanged = false;
      offsetsByZone =
          clocksByNode.values().stream()
              .filter(clock -> !clock.offset().isStepping())
              .collect(
                  Collectors.groupingBy(
                      NodeClock::zone,
                      TreeMap::new,
                      Collectors.collectingAndThen(Collectors.toList(), this::computeZoneOffset)));
      ClockProtocol.findMedian(offsetsByZone.values())
          .ifPresent(median -> agreedOffsetMillis = OptionalLong.of(median));
    }
    return offsetsByZone;
  }

  private long computeZoneOffset(List<NodeClock> clocks) {
    OptionalLong knownMillis =
        agreedOffsetMillis.isPresent()
            ? agreedOffsetMillis
            : context.getClusterClock().getReferenceOffsetMillis();
    return clocks.stream()
        .mapToLong(clock -> clock.offset().getEstimateMillis(knownMillis))
        .sorted()
        .toArray()[(clocks.size() - 1) / 2];
  }

  private long limitOffset(long offsetMillis) {
    return verifier.limitOffset(offsetMillis, /* isController= */ true);
  }

  private long toOffset(long eventTime) {
    return context.getClusterClock().toWallMillis(eventTime) - getMonotonicMillis();
  }

  private long toEventTime(long offsetMillis) {
    return context.getClusterClock().toEventTime(getMonotonicMillis() + offsetMillis);
  }

  private long getMonotonicMillis() {
    return context.getClock().getMonotonicMillis();
  }
}
