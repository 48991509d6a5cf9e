package labeljoin.core.limits;

/**
 * The free space that each writer of one disk leaves to the later ones. Thread-safe.
 *
 * <p>The join, the archive and the metadata have no limit, and share what the last {@link Use}
 * leaves. Only their checkpoints and commits free space, so stopping them would remove the exit
 * from a full disk. See journal/decisions/disk-space.md.
 */
public final class DiskBudget {
  /** In the order in which they stop while a disk fills. */
  public enum Use {
    /** Copies of aggregates that do not serve yet, spill files, and log files kept for reuse. */
    OPTIONAL_DATA,

    /** Serving copies of aggregates, and old model versions. */
    DERIVED_DATA,

    PREDICTIONS,

    /** Labels and aliases, which their watermarks wait for, and the repair of the log. */
    LABELS,

    /**
     * Watermarks and the tombstones of erasures, which let the join delete predictions, and the
     * repair that their barriers wait for.
     */
    WATERMARKS
  }

  /**
   * Two cuts may share a truncation point, the join applies a third meanwhile, and a checkpoint's
   * merged files coexist with their inputs until it is committed.
   */
  private static final int BACKLOG_CUT_COUNT = 4;

  private final long joinerMinBytes;
  private final long baseBytes;
  private final long maxBacklogBytes;
  private volatile long logBytes;

  /** {@code hasJoiner} is whether a joiner stores its partitions on this disk. */
  public DiskBudget(Limits limits, boolean hasJoiner) {
    joinerMinBytes = limits.join().minUsableBytes();
    baseBytes = hasJoiner ? joinerMinBytes : limits.log().reservedDiskBytes();
    maxBacklogBytes = hasJoiner ? BACKLOG_CUT_COUNT * limits.log().maxCutBytes() : 0;
  }

  /** Sets the size of this node's log that is not truncated, which the join has yet to store. */
  public void setLogBytes(long byteCount) {
    logBytes = byteCount;
  }

  /** Returns the free space that {@code use} must leave. */
  public long getReserveBytes(Use use) {
    long backlogBytes = Math.min(logBytes, maxBacklogBytes);
    return switch (use) {
      case OPTIONAL_DATA -> baseBytes + backlogBytes + joinerMinBytes / 2;
      case DERIVED_DATA -> baseBytes + backlogBytes + joinerMinBytes / 32;
      case PREDICTIONS -> baseBytes + backlogBytes;
      case LABELS -> baseBytes / 4 * 3 + backlogBytes;
      case WATERMARKS -> baseBytes / 4;
    };
  }
}
