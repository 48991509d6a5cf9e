package labeljoin.scoring;

import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.MemoryBudget;

/** Bounds the memory of a scorer's requests in progress, over every protocol. Thread-safe. */
public final class MemoryPool {
  /** What a waiting request occupies besides its record, which may take only a few bytes. */
  static final int REQUEST_OVERHEAD_BYTES = 128;

  /** One use of the pool. Each has its own limit, so that a burst of labels cannot stop scoring. */
  public static final class Account {
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    private Account(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Returns false, and charges nothing, if the bytes do not fit. */
    public boolean tryAcquire(long byteCount) {
      if (usedBytes.addAndGet(byteCount) > maxBytes) {
        release(byteCount);
        return false;
      }
      return true;
    }

    /** Like {@link #tryAcquire}, but throws {@code UNAVAILABLE}. */
    public void acquire(long byteCount) {
      if (!tryAcquire(byteCount)) {
        throw ServiceException.unavailable(
            "messages in progress exceed " + maxBytes + " bytes; retry");
      }
    }

    public long getMaxBytes() {
      return maxBytes;
    }

    public void release(long byteCount) {
      usedBytes.addAndGet(-byteCount);
    }

    /** Charges bytes that were admitted before their size was known. */
    void charge(long byteCount) {
      usedBytes.addAndGet(byteCount);
    }

    long getUsedBytes() {
      return usedBytes.get();
    }

    boolean isFull() {
      return getUsedBytes() > maxBytes;
    }

    boolean isHalfFull() {
      return getUsedBytes() > maxBytes / 2;
    }
  }

  /** The messages and bodies of scoring calls, until they are decoded. */
  public final Account scoringInput;

  /** Those of all other calls. */
  public final Account otherInput;

  /** Those of gRPC's health checks, which need no token. A client's watch holds 4 KiB. */
  public final Account publicInput = new Account(32 << 20);

  /** The gRPC replies that wait for their clients, except those of streamed reads. */
  public final Account unreadReplies;

  /** The accepted scoring requests that have no answer yet. */
  final Account unloggedRecords;

  public MemoryPool(long heapBytes) {
    scoringInput = new Account(MemoryBudget.REQUEST_INPUT.getBytes(heapBytes));
    otherInput = new Account(MemoryBudget.REQUEST_INPUT.getBytes(heapBytes));
    unreadReplies = new Account(MemoryBudget.UNREAD_REPLIES.getBytes(heapBytes));
    unloggedRecords = new Account(MemoryBudget.UNLOGGED_RECORDS.getBytes(heapBytes));
  }
}
