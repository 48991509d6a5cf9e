package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Series;

/**
 * The distinct values of a large key's rows in {@code (fromTime, toTime]}. Insertions keep it
 * current, so consecutive requests need not merge the counters of many pages.
 */
final class DistinctView {
  final Series.Output output;
  final long fromTime;
  final DistinctCounter counter = new DistinctCounter();
  long toTime;

  DistinctView(Series.Output output, long fromTime) {
    this.output = output;
    this.fromTime = fromTime;
    toTime = fromTime;
  }

  boolean containsTime(long time) {
    return time > fromTime && time <= toTime;
  }
}
