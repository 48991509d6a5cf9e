package labeljoin.aggregates.copy;

import labeljoin.core.runtime.Clock;

/** Counts a scorer's reads of the current and the previous half minute. Thread-safe. */
public final class ReadCounts {
  private static final long PERIOD_MILLIS = 30_000;

  /** Reads of one key's aggregates, and those of them that two copies did not answer. */
  record Sum(long readCount, long unansweredCount) {
    static final Sum ZERO = new Sum(0, 0);

    Sum add(long addedReadCount, long addedUnansweredCount) {
      return new Sum(readCount + addedReadCount, unansweredCount + addedUnansweredCount);
    }
  }

  private final Clock clock;
  private long period;
  private Sum current = Sum.ZERO;
  private Sum previous = Sum.ZERO;

  public ReadCounts(Clock clock) {
    this.clock = clock;
  }

  public synchronized void countReads(int readCount, int unansweredCount) {
    advancePeriod();
    current = current.add(readCount, unansweredCount);
  }

  synchronized Sum getSum() {
    advancePeriod();
    return current.add(previous.readCount, previous.unansweredCount);
  }

  private void advancePeriod() {
    long newPeriod = Math.floorDiv(clock.getMonotonicMillis(), PERIOD_MILLIS);
    if (newPeriod != period) {
      previous = newPeriod == period + 1 ? current : Sum.ZERO;
      current = Sum.ZERO;
      period = newPeriod;
    }
  }
}
