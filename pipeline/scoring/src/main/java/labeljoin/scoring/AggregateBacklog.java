package labeljoin.scoring;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import labeljoin.core.runtime.Clock;

/**
 * Encoded requests that wait for room in the window of an {@link AggregateQueue}. Not thread-safe.
 *
 * <p>A backlog is first taken for a burst or a stall. If it does not empty in that time, or a
 * request reaches its deadline in it, the copies are overloaded, and it takes no new call while it
 * is more than a few milliseconds old. The age alone would not tell, since a client that limits its
 * calls in progress keeps the rest itself.
 */
final class AggregateBacklog {
  private static final long OVERLOAD_WAIT_MILLIS = 5;

  /** An overload ends once nothing has been shed for this long. */
  private static final long RECOVERY_MILLIS = 1000;

  private record Waiting(long startMillis, Supplier<AggregateQueue.Request> decoder) {}

  private final Clock clock;
  private final long burstMillis;
  private final ArrayDeque<Waiting> requests = new ArrayDeque<>();
  private long lastEmptyMillis;
  private long overloadEndMillis = Long.MIN_VALUE;

  AggregateBacklog(Clock clock, long burstMillis) {
    this.clock = clock;
    this.burstMillis = burstMillis;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns whether a new call may wait. With {@code isMemoryShort}, no burst is allowed. */
  boolean tryAdmit(boolean isMemoryShort) {
    if (requests.isEmpty()) {
      return true;
    }
    long nowMillis = clock.getMonotonicMillis();
    boolean isOverloaded =
        isMemoryShort || nowMillis < overloadEndMillis || nowMillis - lastEmptyMillis > burstMillis;
    if (isOverloaded && nowMillis - requests.getFirst().startMillis > OVERLOAD_WAIT_MILLIS) {
      overloadEndMillis = nowMillis + RECOVERY_MILLIS;
      return false;
    }
    return true;
  }

  /** Returns the monotonic time at which the oldest request arrived. There must be one. */
  long getOldestArrivalMillis() {
    return requests.getFirst().startMillis;
  }

  void addRequest(Supplier<AggregateQueue.Request> decoder) {
    long nowMillis = clock.getMonotonicMillis();
    lastEmptyMillis = requests.isEmpty() ? nowMillis : lastEmptyMillis;
    requests.addLast(new Waiting(nowMillis, decoder));
  }

  AggregateQueue.Request removeRequest() {
    return requests.removeFirst().decoder.get();
  }

  /** Removes the oldest request, which has reached its deadline. */
  AggregateQueue.Request removeExpiredRequest() {
    overloadEndMillis = clock.getMonotonicMillis() + RECOVERY_MILLIS;
    return removeRequest();
  }
}
