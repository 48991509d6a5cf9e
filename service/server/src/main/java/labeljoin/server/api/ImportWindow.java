package labeljoin.server.api;

import java.util.ArrayDeque;

/**
 * Bounds the imported bytes of one scorer that the join has yet to apply, as a congestion window
 * does. The window is what the join has applied in the last {@link #TARGET_LAG_MILLIS}. So it grows
 * while the join's lag is shorter than that, the lag settles there at any speed of the join, and an
 * import stops soon after the join does. Thread-safe.
 */
final class ImportWindow {
  static final long TARGET_LAG_MILLIS = 2000;
  static final long MIN_WINDOW_BYTES = 8 << 20;

  /** The batches that were logged while {@code newestCut} was the newest. */
  private record Unjoined(long newestCut, long byteCount) {}

  private record Joined(long timeMillis, long byteCount) {}

  private final ArrayDeque<Unjoined> unjoined = new ArrayDeque<>();
  private final ArrayDeque<Joined> recentlyJoined = new ArrayDeque<>();
  private long unjoinedBytes;
  private long recentlyJoinedBytes;

  /** Counts a logged batch until a cut after {@code newestCut} is joined. */
  synchronized void addBatch(long byteCount, long newestCut) {
    unjoinedBytes += byteCount;
    boolean sharesCut = !unjoined.isEmpty() && unjoined.getLast().newestCut == newestCut;
    long earlierBytes = sharesCut ? unjoined.removeLast().byteCount : 0;
    unjoined.add(new Unjoined(newestCut, earlierBytes + byteCount));
  }

  /** Returns whether a further batch may be logged. */
  synchronized boolean isOpen(long nowMillis, long joinedCut) {
    while (!unjoined.isEmpty() && unjoined.getFirst().newestCut < joinedCut) {
      long byteCount = unjoined.removeFirst().byteCount;
      unjoinedBytes -= byteCount;
      recentlyJoinedBytes += byteCount;
      recentlyJoined.add(new Joined(nowMillis, byteCount));
    }
    while (!recentlyJoined.isEmpty()
        && recentlyJoined.getFirst().timeMillis <= nowMillis - TARGET_LAG_MILLIS) {
      recentlyJoinedBytes -= recentlyJoined.removeFirst().byteCount;
    }
    return unjoinedBytes < Math.max(MIN_WINDOW_BYTES, recentlyJoinedBytes);
  }
}
