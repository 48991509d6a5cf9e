package labeljoin.join.joiner;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Detects when a joiner that is alive cannot do its work, so that the controller moves its
 * partitions: a full, stalled or failing disk, or a store that makes no progress. Used on the
 * joiner's loop.
 */
final class JoinerMonitor {
  private static final int MAX_STALLED_CHECK_COUNT = 30;

  private record Observation(long progressCount, int stalledCheckCount) {}

  private final NodeContext context;
  private final Clock clock;
  private final long failureMemoryMillis;
  private final long minUsableBytes;
  private Map<HashRange, Observation> observations = Map.of();

  /**
   * The own progress count of each runner, once one has stalled. A runner stays here after its
   * partition has moved, until its loop runs again: otherwise a node with a hung disk would be
   * given the partition back.
   */
  private final Map<PartitionRunner, Long> stalledRunners = new LinkedHashMap<>();

  private @Nullable String failureReason;
  private long failureMillis;
  private long usableBytes = Long.MAX_VALUE;

  JoinerMonitor(NodeContext context) {
    this.context = context;
    clock = context.getClock();
    failureMemoryMillis = context.getLimits().join().failureMemoryMillis();
    minUsableBytes = context.getLimits().join().minUsableBytes();
  }

  void recordFailure(String reason) {
    failureReason = reason;
    failureMillis = clock.getMonotonicMillis();
  }

  long getUsableBytes() {
    return usableBytes;
  }

  void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
  }

  /** Counts checks, not time, so that a pause of this process is not taken for a stall. */
  void checkProgress(Collection<PartitionRunner> runners, long newestCut) {
    Map<HashRange, Observation> current = new HashMap<>();
    stalledRunners
        .entrySet()
        .removeIf(
            stalled ->
                runners.contains(stalled.getKey())
                    || stalled.getKey().isClosed()
                    || stalled.getKey().getProgressCount() != stalled.getValue());
    // One store that waits fills the feed's backlog, and so stops them all.
    boolean anyWaiting = runners.stream().anyMatch(PartitionRunner::isWaiting);
    for (PartitionRunner runner : runners) {
      JoinerProtocol.OwnerReport report = runner.getReport();
      Observation previous = observations.get(runner.getRange());
      // A store also waits for the others on its loop.
      long progressCount =
          runners.stream()
              .filter(other -> other.getLoop().equals(runner.getLoop()))
              .mapToLong(PartitionRunner::getProgressCount)
              .sum();
      boolean behind = report == null || report.appliedCut() < newestCut;
      int stalledCount =
          behind && !anyWaiting && previous != null && previous.progressCount() == progressCount
              ? previous.stalledCheckCount() + 1
              : 0;
      current.put(runner.getRange(), new Observation(progressCount, stalledCount));
      if (stalledCount >= MAX_STALLED_CHECK_COUNT) {
        stalledRunners.put(runner, runner.getProgressCount());
      }
    }
    observations = current;
    if (runners.stream().anyMatch(stalledRunners::containsKey)) {
      // All partitions are about to move. Another loop may have hung later, and for longer.
      runners.forEach(runner -> stalledRunners.putIfAbsent(runner, runner.getProgressCount()));
    }
  }

  @Nullable String findProblem() {
    if (context.isDiskStalled()) {
      return "its disk is stalled";
    }
    if (usableBytes < minUsableBytes) {
      return "its disk is full";
    }
    if (failureReason != null && clock.getMonotonicMillis() - failureMillis < failureMemoryMillis) {
      return failureReason;
    }
    return stalledRunners.keySet().stream()
        .findFirst()
        .map(
            runner ->
                "partition " + PartitionTable.formatRange(runner.getRange()) + " makes no progress")
        .orElse(null);
  }
}
