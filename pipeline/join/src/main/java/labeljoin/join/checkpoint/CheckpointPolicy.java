package labeljoin.join.checkpoint;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import labeljoin.core.cluster.Membership;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.store.HashRange;

/**
 * Decides when a partition writes a checkpoint. The limits bound the replay after a failover. Each
 * is drawn anew from its upper half, so that partitions do not write at the same time. Not
 * thread-safe.
 */
public final class CheckpointPolicy {
  /** The cuts that an idle cluster of up to 50 members makes in the idle age limit. */
  private static final int IDLE_CUT_COUNT = 60;

  private final Clock clock;
  private final RandomGenerator random;
  private final Supplier<Membership> membership;
  private final DiskBudget budget;
  private final long maxBytes;
  private final long minUsableBytes;
  private final long maxAgeMillis;
  private final long maxIdleAgeMillis;
  private long appliedBytes;
  private long lastCheckpointMillis;
  private double limitFactor;
  private long cutCount;
  private boolean lastCheckpointWasIdle;

  public CheckpointPolicy(NodeContext context, Supplier<Membership> membership) {
    this.membership = membership;
    clock = context.getClock();
    random = context.createRandom();
    budget = context.getDiskBudget();
    maxBytes = context.getLimits().join().checkpointBytes();
    minUsableBytes = context.getLimits().join().minUsableBytes();
    maxAgeMillis = context.getLimits().join().checkpointAgeMillis();
    maxIdleAgeMillis = context.getLimits().join().idleCheckpointAgeMillis();
    recordCheckpoint();
    lastCheckpointWasIdle = false;
  }

  public void addAppliedBytes(long byteCount) {
    appliedBytes += byteCount;
  }

  public void recordCut() {
    cutCount++;
  }

  public void recordCheckpoint() {
    lastCheckpointWasIdle = appliedBytes == 0;
    cutCount = 0;
    appliedBytes = 0;
    lastCheckpointMillis = clock.getMonotonicMillis();
    limitFactor = random.nextDouble(0.5, 1);
  }

  /**
   * The byte limit is doubled while {@code replaying}, so that a failover does not wait for a
   * checkpoint. Expired files are deleted only after one, so a partition does not count as idle
   * while its disk is too full for predictions.
   */
  public boolean isCheckpointDue(boolean replaying, long usableBytes) {
    long ageMillis = clock.getMonotonicMillis() - lastCheckpointMillis;
    if (appliedBytes == 0 && usableBytes >= budget.getReserveBytes(DiskBudget.Use.DERIVED_DATA)) {
      return ageMillis >= limitFactor * maxIdleAgeMillis && !mayDeferIdleCheckpoint();
    }
    return appliedBytes >= maxBytes * (replaying ? 2 : limitFactor)
        || ageMillis >= limitFactor * maxAgeMillis;
  }

  /**
   * Returns whether all partitions together, at the rate of {@code range}, have applied a quarter
   * of the disk's spare space. Only a checkpoint truncates the log, which may be what fills the
   * disk.
   */
  public boolean isCheckpointNeededForSpace(HashRange range, long usableBytes) {
    long totalBytes = appliedBytes * HashRange.SLOT_COUNT / range.getSlotCount();
    return appliedBytes > 0 && totalBytes >= (usableBytes - minUsableBytes) / 4;
  }

  /**
   * A large idle cluster makes few cuts, so there is little to replay, and its hundreds of
   * partitions would keep the controller committing. A drain waits for checkpoints.
   */
  private boolean mayDeferIdleCheckpoint() {
    Membership current = membership.get();
    return lastCheckpointWasIdle
        && cutCount < limitFactor * IDLE_CUT_COUNT
        && current.isLarge()
        && current.members().stream().noneMatch(Membership.Member::draining);
  }
}
