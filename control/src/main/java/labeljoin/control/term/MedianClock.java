package labeljoin.control.term;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.ClockProtocol;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.runtime.NodeContext;

/**
 * Event time by the lower median of the nodes' wall clocks.
 *
 * <p>Each clock is kept as an offset from this node's monotonic time, so it stays valid between
 * heartbeats. The lower median makes one fast clock harmless even among two. With fewer clocks than
 * a majority of the coordinators, time goes on by the last median.
 */
public final class MedianClock {
  private final NodeContext context;
  private final int minClockCount;
  private final Map<String, ClockOffset> offsetsByNode = new TreeMap<>();
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private boolean medianStale;
  private long medianOffsetMillis;
  private long latestOffsetMillis;
  private long highestTime = Times.NONE;

  MedianClock(NodeContext context) {
    this.context = context;
    minClockCount = context.getCluster().getInitialNodes(Role.COORDINATOR).size() / 2 + 1;
  }

  /** Completes when enough nodes have sent their time for {@link #getEventTime} to be called. */
  public CompletableFuture<?> awaitSamples() {
    return ready;
  }

  public void addSample(String nodeId, long wallMillis) {
    offsetsByNode
        .computeIfAbsent(nodeId, id -> new ClockOffset())
        .addSample(wallMillis, context.getClock().getMonotonicMillis());
    medianStale = true;
    if (!ready.isDone() && offsetsByNode.size() >= minClockCount) {
      updateMedian();
      ready.complete(null);
    }
  }

  public void removeNode(String nodeId) {
    offsetsByNode.remove(nodeId);
    medianStale = true;
  }

  /** Pauses the clock until the median reaches {@code time}. */
  public void raiseTime(long time) {
    highestTime = Math.max(highestTime, time);
  }

  /** Returns the median as a wall time, for a scorer to correct its clock by. */
  public CompletableFuture<ClockProtocol.WallTime> readWallTime() {
    long offsetMillis =
        ClockProtocol.findMedian(
                offsetsByNode.values().stream().map(ClockOffset::getEstimateMillis).toList())
            .orElseThrow(() -> ServiceException.unavailable("too few clocks agree"));
    return CompletableFuture.completedFuture(
        new ClockProtocol.WallTime(context.getClock().getMonotonicMillis() + offsetMillis));
  }

  /**
   * Returns the latest event time that a correct clock may read. It is the median, except among two
   * clocks: either may be the wrong one, so it is the later one.
   */
  public long getLatestPossibleTime() {
    long time = getEventTime();
    long wallMillis = context.getClock().getMonotonicMillis() + latestOffsetMillis;
    return Math.max(time, context.getClusterClock().toEventTime(wallMillis));
  }

  long getEventTime() {
    if (!ready.isDone()) {
      throw new IllegalStateException(
          "fewer than " + minClockCount + " nodes have sent their time");
    }
    if (medianStale && offsetsByNode.size() >= minClockCount) {
      updateMedian();
    }
    long wallMillis = context.getClock().getMonotonicMillis() + medianOffsetMillis;
    raiseTime(context.getClusterClock().toEventTime(wallMillis));
    return highestTime;
  }

  private void updateMedian() {
    long[] offsets =
        offsetsByNode.values().stream()
            .mapToLong(ClockOffset::getEstimateMillis)
            .sorted()
            .toArray();
    medianOffsetMillis = offsets[(offsets.length - 1) / 2];
    latestOffsetMillis = offsets.length == 2 ? offsets[1] : medianOffsetMillis;
    medianStale = false;
  }
}
