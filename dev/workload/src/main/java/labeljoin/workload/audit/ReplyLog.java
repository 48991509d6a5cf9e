package labeljoin.workload.audit;

import java.util.concurrent.atomic.AtomicReferenceArray;
import labeljoin.workload.traffic.ClientShare;

/**
 * The latency and the score of each live payment of one client, in 4 bytes. Threads may add
 * different payments at once. Read it once all have been added.
 */
public final class ReplyLog {
  /** The latency of a payment that has no reply, or had one only after this long. */
  public static final int UNKNOWN_LATENCY = 0xFFFF;

  private static final int CHUNK_BITS = 18;

  private final long firstSequence;
  private final ClientShare share;
  private final AtomicReferenceArray<int[]> chunks =
      new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - CHUNK_BITS));

  public ReplyLog(long firstSequence, ClientShare share) {
    this.firstSequence = firstSequence;
    this.share = share;
  }

  /** Returns whether this client sends {@code sequence} as a live payment. */
  public boolean ownsSequence(long sequence) {
    return sequence >= firstSequence && (sequence - firstSequence) % share.count() == share.index();
  }

  /** Returns the number of this client's live payments before {@code sequence}. */
  public int getIndex(long sequence) {
    return Math.toIntExact(Math.ceilDiv(sequence - firstSequence - share.index(), share.count()));
  }

  /** Inverts {@link #getIndex}. */
  public long getSequence(int index) {
    return firstSequence + share.index() + (long) index * share.count();
  }

  /** {@code latencyNanos} runs from the intended send time. */
  public void addReply(long sequence, long latencyNanos, float score) {
    int index = getIndex(sequence);
    if (chunks.get(index >>> CHUNK_BITS) == null) {
      chunks.compareAndSet(index >>> CHUNK_BITS, null, new int[1 << CHUNK_BITS]);
    }
    int millis = Math.clamp(Math.ceilDiv(latencyNanos, 1_000_000), 0, UNKNOWN_LATENCY);
    chunks.get(index >>> CHUNK_BITS)[index % (1 << CHUNK_BITS)] =
        (hashScore(score) << Short.SIZE) | (UNKNOWN_LATENCY - millis);
  }

  /** Returns the latency, rounded up. */
  public int getLatencyMillis(int index) {
    return UNKNOWN_LATENCY - (char) getEntry(index);
  }

  /** Compares by a hash of 16 bits. */
  public boolean hasScore(int index, float score) {
    return getEntry(index) >>> Short.SIZE == hashScore(score);
  }

  private int getEntry(int index) {
    int[] chunk = chunks.get(index >>> CHUNK_BITS);
    return chunk == null ? 0 : chunk[index % (1 << CHUNK_BITS)];
  }

  private static int hashScore(float score) {
    return (Float.floatToRawIntBits(score) * 0x9E3779B9) >>> Short.SIZE;
  }
}
