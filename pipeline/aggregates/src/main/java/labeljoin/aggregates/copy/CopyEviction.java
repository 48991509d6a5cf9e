package labeljoin.aggregates.copy;

import java.util.List;
import labeljoin.core.limits.Limits;

/**
 * Decides when a group of a scorer's copies is deleted for lack of disk space, and when it is built
 * again. Pausing them would not do, since the join grows into the space that the log needs. Not
 * thread-safe.
 *
 * <p>The size of a build is unknown until it ends. So one starts as soon as twice the deleted size
 * is free, which its merges may need, and otherwise after a delay that doubles with each attempt.
 */
final class CopyEviction {
  private static final int MAX_RETRY_SHIFT = 6;

  private final Limits.Join limits;
  private final long graceMillis;
  private List<Long> slotIds = List.of();
  private boolean isEvicted;
  private long evictedBytes;
  private int retryCount;

  /** When the copies last had space, or when they were evicted. */
  private long sinceMillis;

  /** The copies are deleted once they have lacked space for {@code graceMillis}. */
  CopyEviction(Limits.Join limits, long graceMillis) {
    this.limits = limits;
    this.graceMillis = graceMillis;
  }

  boolean isEvicted() {
    return isEvicted;
  }

  /** Another set of slots has another size, so it starts without the history of the last. */
  void setSlotIds(List<Long> newSlotIds, long nowMillis) {
    if (!newSlotIds.equals(slotIds)) {
      slotIds = newSlotIds;
      isEvicted = false;
      retryCount = 0;
      sinceMillis = nowMillis;
    }
  }

  /**
   * Updates {@link #isEvicted}.
   *
   * @param spareBytes the free space beyond these copies' reserve, negative if they lack space
   * @param copyBytes the size of their files
   * @param mayRetry whether a build may start that is not expected to fit
   */
  void updateState(long spareBytes, long copyBytes, boolean mayRetry, long nowMillis) {
    long elapsedMillis = nowMillis - sinceMillis;
    if (!isEvicted) {
      isEvicted = spareBytes < 0 && elapsedMillis >= graceMillis && !slotIds.isEmpty();
      evictedBytes = copyBytes;
      sinceMillis = isEvicted || spareBytes >= 0 ? nowMillis : sinceMillis;
    } else if (spareBytes > 2 * evictedBytes && elapsedMillis >= limits.stableMillis()) {
      isEvicted = false;
      sinceMillis = nowMillis;
    } else if (spareBytes > 0
        && mayRetry
        && elapsedMillis >= limits.replacementMillis() << Math.min(retryCount, MAX_RETRY_SHIFT)) {
      isEvicted = false;
      sinceMillis = nowMillis;
      retryCount++;
    }
  }
}
