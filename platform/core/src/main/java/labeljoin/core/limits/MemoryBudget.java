package labeljoin.core.limits;

/** Every buffer and cache whose size follows the heap. {@code MemoryBudgetTest} adds them up. */
public enum MemoryBudget {
  /** Scored records that await the log. */
  UNLOGGED_RECORDS(32, 1 << 20, 32 << 20),

  /** HTTP bodies and gRPC messages in progress: once for scoring, and once for all other calls. */
  REQUEST_INPUT(16, Limits.MAX_BODY_BYTES * 5L / 4, Long.MAX_VALUE),

  /** gRPC replies that wait for their clients. Streamed reads have a limit of their own. */
  UNREAD_REPLIES(32, 16 << 20, Long.MAX_VALUE),

  /** The artifacts of the old versions that a scorer keeps loaded. */
  OLD_MODELS(64, 0, Long.MAX_VALUE),

  /** A scorer's copies of aggregates: memtables, filters, large keys and recent batches. */
  AGGREGATES(8, 0, Long.MAX_VALUE) {
    // Up to a heap of 1 GiB, the buffers with a maximum leave only half of that share.
    @Override
    public long getBytes(long heapBytes) {
      return Math.clamp(heapBytes / 4 - (256 << 20), heapBytes / 16, super.getBytes(heapBytes));
    }
  },

  /** Each queue of the log's writer and of the write-ahead log. */
  LOG_QUEUE(32, 4 << 20, 32 << 20),

  /** Log entries that a scorer has partitioned for the joiners. */
  SHUFFLE_CACHE(16, 0, 128 << 20),

  /** A joiner's fetched entries, and as much again for those queued for its stores. */
  CUT_BACKLOG(32, 2 << 20, 32 << 20),

  /** The buffers of one partition's store. Its key filters take a multiple of this. */
  PARTITION_BUFFERS(128, 4 << 20, Long.MAX_VALUE),

  /** The open cursors of all of a joiner's partitions. */
  SCAN_CURSORS(4, 0, Long.MAX_VALUE),

  /** One scan's pages of all partitions, on the node that reads it. */
  SCAN_PAGES(64, 0, Long.MAX_VALUE),

  /** A range of changes that the trainer sorts. It reads one while it trains on another. */
  TRAINING_CHANGES(16, 0, Long.MAX_VALUE);

  private final int heapDivisor;
  private final long minBytes;
  private final long maxBytes;

  MemoryBudget(int heapDivisor, long minBytes, long maxBytes) {
    this.heapDivisor = heapDivisor;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
  }

  public long getBytes(long heapBytes) {
    return Math.clamp(heapBytes / heapDivisor, minBytes, maxBytes);
  }
}
