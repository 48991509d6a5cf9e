package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Series;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of a large key's rows in {@code (fromTime, toTime]}. Insertions keep it
 * current, so consecutive requests need not merge the counters of many pages.
 */
final class DistinctView {
  final Series.Output output;
  final DistinctCounter counter;
  long fromTime = Long.MIN_VALUE;
  long toTime = Long.MIN_VALUE;

  /** The requests that have used another view of the output since one used this. */
  int idleCount;

  /** Another view of the same output. */
  @Nullable DistinctView next;

  private long checkedByteCount;

  DistinctView(Series.Output output, DistinctCounter counter) {
    this.counter = counter;
    this.output = output;
  }

  boolean containsTime(long time) {
    return time > fromTime && time <= toTime;
  }

  void addValue(long time, long hash) {
    if (containsTime(time)) {
      counter.addHash(hash);
    }
  }

  /** Returns whether its size has changed since the last call. */
  boolean checkResize() {
    long previous = checkedByteCount;
    checkedByteCount = getByteCount();
    return checkedByteCount != previous;
  }

  long getByteCount() {
    return 64L + counter.getByteCount();
  }
}
