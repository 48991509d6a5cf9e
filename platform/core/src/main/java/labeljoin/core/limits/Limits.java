package labeljoin.core.limits;

/** The sizes and periods that a node's components are given, through their {@code NodeContext}. */
public record Limits(
    LogLimits log,
    Store store,
    Join join,
    Training training,
    Control control,
    Storage storage,
    Aggregates aggregates) {
  /** The largest HTTP body or gRPC message of a client. */
  public static final int MAX_BODY_BYTES = 16 << 20;

  /**
   * The limits of the store of one join partition.
   *
   * @param bufferBytes the memory for its buffers
   * @param maxBlockRowCount lowers the format's limit on the rows of a block
   * @param maxFileBytes the scale of the block files
   * @param pageBytes the target size of a cursor's page
   */
  public record Store(long bufferBytes, int maxBlockRowCount, long maxFileBytes, int pageBytes) {}

  /**
   * The limits of the distributed join.
   *
   * @param checkpointBytes the applied bytes after which a partition writes a checkpoint
   * @param checkpointAgeMillis the time after which it does so
   * @param idleCheckpointAgeMillis the same without applied entries
   * @param backlogBytes the bound on fetched entries, and on those queued for the stores
   * @param shuffleChunkBytes the log data in one shuffle reply
   * @param maxScanPageBytes the largest page that a scan requests of a partition
   * @param fileCollectionMillis the period at which unreferenced files are deleted
   * @param failureMemoryMillis how long a joiner reports a failure of its disk
   * @param minUsableBytes the free disk space below which a joiner is unavailable
   * @param stableMillis how long a joiner is available before it counts as stable
   * @param replacementMillis how long a joiner is down before its copies are replaced
   * @param handoverMillis the longest that a handover waits for the new owner
   */
  public record Join(
      long checkpointBytes,
      long checkpointAgeMillis,
      long idleCheckpointAgeMillis,
      long backlogBytes,
      int shuffleChunkBytes,
      int maxScanPageBytes,
      long fileCollectionMillis,
      long failureMemoryMillis,
      long minUsableBytes,
      long stableMillis,
      long replacementMillis,
      long handoverMillis) {}

  /**
   * The limits of the trainer and its histories.
   *
   * @param changeBufferBytes the changes that are sorted at once
   * @param maxRoundCutCount the most cuts in one round: at four a second, 68 minutes
   * @param maxRoundItemCount the most items in one round: at 40,000 payments a second and five
   *     windows, about 35 minutes
   * @param maxReplayRoundCount the most rounds after a checkpoint
   * @param historyPageSize the rounds or versions in one archived page
   * @param minExpiryPeriodMillis the least wall time between two steps of expiry
   */
  public record Training(
      long changeBufferBytes,
      long maxRoundCutCount,
      long maxRoundItemCount,
      long maxReplayRoundCount,
      int historyPageSize,
      long minExpiryPeriodMillis) {}

  /**
   * The limits of the controller.
   *
   * @param cutsPerBlock the cuts in one archived block
   * @param cutsPerPage the summaries in one archived page
   * @param maxCommitBytes a larger write takes several commits to the metadata store
   * @param historySaveMillis the period at which the delay history is saved
   */
  public record Control(
      int cutsPerBlock, int cutsPerPage, int maxCommitBytes, long historySaveMillis) {}

  /**
   * The limits of the transfer and verification of immutable files.
   *
   * @param pieceBytes the file data in one message
   * @param maxListedCount the file names in one message
   * @param verificationBytes the file data that one task verifies
   * @param scrubPauseMillis the time between two verifications of all files
   */
  public record Storage(
      int pieceBytes, int maxListedCount, int verificationBytes, long scrubPauseMillis) {}

  /**
   * The limits of a scorer's calls to the copies of the aggregates.
   *
   * @param deadlineMillis the time after which a value is missing. By default a late score is worth
   *     more than one without aggregates
   * @param minShardCount a new copy has at least this many indexes and threads
   */
  public record Aggregates(long deadlineMillis, int minShardCount) {}

  public static Limits createDefault(long heapBytes) {
    return new Limits(
        LogLimits.createDefault(heapBytes),
        new Store(
            /* bufferBytes= */ MemoryBudget.PARTITION_BUFFERS.getBytes(heapBytes),
            /* maxBlockRowCount= */ Integer.MAX_VALUE,
            /* maxFileBytes= */ 256 << 20,
            /* pageBytes= */ 256 << 10),
        new Join(
            /* checkpointBytes= */ 128 << 20,
            /* checkpointAgeMillis= */ 12_000,
            /* idleCheckpointAgeMillis= */ 60_000,
            /* backlogBytes= */ MemoryBudget.CUT_BACKLOG.getBytes(heapBytes),
            /* shuffleChunkBytes= */ 448 << 10,
            /* maxScanPageBytes= */ 384 << 10,
            /* fileCollectionMillis= */ 3000,
            /* failureMemoryMillis= */ 10_000,
            /* minUsableBytes= */ 256 << 20,
            /* stableMillis= */ 5000,
            /* replacementMillis= */ 60_000,
            /* handoverMillis= */ 12_000),
        new Training(
            /* changeBufferBytes= */ MemoryBudget.TRAINING_CHANGES.getBytes(heapBytes),
            /* maxRoundCutCount= */ 16_384,
            /* maxRoundItemCount= */ 1 << 29,
            /* maxReplayRoundCount= */ 64,
            /* historyPageSize= */ 64,
            /* minExpiryPeriodMillis= */ 10_000),
        new Control(
            /* cutsPerBlock= */ 64,
            /* cutsPerPage= */ 1024,
            /* maxCommitBytes= */ 384 << 10,
            /* historySaveMillis= */ 10_000),
        new Storage(
            /* pieceBytes= */ 448 << 10,
            /* maxListedCount= */ 2000,
            /* verificationBytes= */ 128 << 10,
            /* scrubPauseMillis= */ 30_000),
        new Aggregates(
            Long.getLong("labeljoin.aggregates.deadlineMillis", 200), /* minShardCount= */ 1));
  }
}
