package labeljoin.connectors.history;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import labeljoin.core.aggregate.Series;

/**
 * The event times of the cluster's predictions that the file lacks. It keeps only the first and the
 * last of each period as long as the shortest window. Thread-safe.
 */
final class OtherPredictions {
  private record Times(long first, long last) {}

  private final long periodMillis;
  private final ConcurrentSkipListMap<Long, Times> timesByPeriod = new ConcurrentSkipListMap<>();

  OtherPredictions(List<Series> allSeries) {
    periodMillis =
        allSeries.stream()
            .flatMap(series -> series.getOutputs().stream())
            .mapToLong(Series.Output::windowMillis)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  void addTime(long time) {
    timesByPeriod.merge(
        Math.floorDiv(time, periodMillis),
        new Times(time, time),
        (known, _) -> new Times(Math.min(known.first, time), Math.max(known.last, time)));
  }

  /**
   * Returns a time that is in a window ending at {@code time} if and only if a prediction is, or
   * {@link Long#MIN_VALUE}.
   */
  long findLastTime(long time) {
    if (timesByPeriod.isEmpty()) {
      return Long.MIN_VALUE;
    }
    long period = Math.floorDiv(time, periodMillis);
    Map.Entry<Long, Times> entry = timesByPeriod.floorEntry(period);
    if (entry != null && entry.getValue().first > time) {
      entry = timesByPeriod.lowerEntry(period);
    }
    return entry == null ? Long.MIN_VALUE : Math.min(time, entry.getValue().last);
  }
}
