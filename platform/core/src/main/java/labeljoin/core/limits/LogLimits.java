package labeljoin.core.limits;

/**
 * The sizes and periods of the log.
 *
 * @param chunkBytes the target size of a chunk, and the most label and repair data in one commit
 * @param bufferBytes the bound on each queue of a writer and of the write-ahead log
 * @param callTimeoutMillis the timeout of a call to a peer
 * @param syncIntervalMillis how often two replicas exchange their inventories
 * @param blockBytes the unit of a file that a power loss may destroy while any of it is written
 * @param extentBytes the longest file range that one index entry describes
 * @param reservedDiskBytes free space that the log leaves to the other components
 * @param stateReserveBytes the least space that is held for saving the state on a full disk
 * @param scrubIntervalMillis the time between the verification of two files
 * @param maxStreamCutBytes the most that one stream adds to a cut, unless one call is larger
 * @param maxCutBytes the most that all streams add to a cut
 * @param truncationSlackMillis how long data stays after the join has checkpointed it
 * @param replacementDelayMillis how long a member is unusable before its group is replaced
 * @param maxStreamsPerGroup a group with more streams is replaced, so that their state is dropped
 */
public record LogLimits(
    int chunkBytes,
    long bufferBytes,
    Pacing pacing,
    long callTimeoutMillis,
    long syncIntervalMillis,
    int blockBytes,
    int extentBytes,
    long minFileBytes,
    long maxFileBytes,
    long reservedDiskBytes,
    int stateReserveBytes,
    long scrubIntervalMillis,
    long maxStreamCutBytes,
    long maxCutBytes,
    long truncationSlackMillis,
    long replacementDelayMillis,
    long maxStreamsPerGroup) {
  /**
   * The group commit policy of a busy log. journal/decisions/log-group-commit.md has the
   * measurements.
   *
   * @param lingerMicros the time between two batches of a writer
   * @param commitWaitMicros the longest that a batch waits for a late producer, and a commit for
   *     the batches of other writers
   */
  public record Pacing(long lingerMicros, long commitWaitMicros) {
    public static final Pacing DEFAULT = new Pacing(3000, 1000);
  }

  /** The period of retries and timeout checks. */
  public static final long TICK_MILLIS = 100;

  static LogLimits createDefault(long heapBytes) {
    return new LogLimits(
        /* chunkBytes= */ 128 << 10,
        /* bufferBytes= */ MemoryBudget.LOG_QUEUE.getBytes(heapBytes),
        /* pacing= */ Pacing.DEFAULT,
        /* callTimeoutMillis= */ 1000,
        /* syncIntervalMillis= */ 500,
        /* blockBytes= */ 4096,
        /* extentBytes= */ 256 << 10,
        /* minFileBytes= */ 1 << 20,
        /* maxFileBytes= */ 64 << 20,
        /* reservedDiskBytes= */ 64 << 20,
        /* stateReserveBytes= */ 512 << 10,
        /* scrubIntervalMillis= */ 10_000,
        /* maxStreamCutBytes= */ 128 << 20,
        /* maxCutBytes= */ 512 << 20,
        /* truncationSlackMillis= */ 5000,
        /* replacementDelayMillis= */ 20_000,
        /* maxStreamsPerGroup= */ 48);
  }

  public LogLimits withPacing(Pacing newPacing) {
    return new LogLimits(
        chunkBytes,
        bufferBytes,
        newPacing,
        callTimeoutMillis,
        syncIntervalMillis,
        blockBytes,
        extentBytes,
        minFileBytes,
        maxFileBytes,
        reservedDiskBytes,
        stateReserveBytes,
        scrubIntervalMillis,
        maxStreamCutBytes,
        maxCutBytes,
        truncationSlackMillis,
        replacementDelayMillis,
        maxStreamsPerGroup);
  }

  /** Returns the smallest share of a cut that a stream with a backlog gets. */
  public long getMinStreamCutBytes() {
    return maxStreamCutBytes / 128;
  }
}
