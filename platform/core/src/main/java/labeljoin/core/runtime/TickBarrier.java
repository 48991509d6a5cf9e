package labeljoin.core.runtime;

/**
 * Finds the last of the threads that each arrive once in a tick. It expects as many as arrived in
 * the tick before, so its user needs a timeout too. Thread-safe.
 */
public final class TickBarrier {
  private long countedTick = Long.MIN_VALUE;
  private int arrivalCount;
  private int expectedCount;

  /** Returns whether no further thread is expected in {@code tick}. */
  public synchronized boolean countArrival(long tick) {
    if (tick != countedTick) {
      expectedCount = tick == countedTick + 1 ? arrivalCount : 0;
      arrivalCount = 0;
      countedTick = tick;
    }
    return ++arrivalCount >= expectedCount;
  }
}
