package labeljoin.learning.trainer.feed;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import labeljoin.core.join.DailyCount;

/**
 * The payments by event day, and each source's matched events by label day. The fields are the
 * saved state.
 */
final class DailyTraffic {
  /** {@code paymentSum} adds up, for each fraud label, the payments of its event day. */
  private record Events(long count, long unmatchedCount, long fraudCount, double paymentSum) {
    static final Events NONE = new Events(0, 0, 0, 0);

    Events add(Events other) {
      return new Events(
          count + other.count,
          unmatchedCount + other.unmatchedCount,
          fraudCount + other.fraudCount,
          paymentSum + other.paymentSum);
    }
  }

  private static final int MAX_DAY_COUNT = 4000;

  private final TreeMap<Integer, Long> paymentCounts = new TreeMap<>();
  private final TreeMap<Integer, TreeMap<Integer, Events>> eventsBySource = new TreeMap<>();

  void addCounts(List<DailyCount> counts) {
    counts.stream()
        .sorted(Comparator.comparing(count -> count.key().kind() != DailyCount.Kind.PREDICTION))
        .forEach(this::addCount);
  }

  private void addCount(DailyCount count) {
    DailyCount.Key key = count.key();
    switch (key.kind()) {
      case PREDICTION -> mergeDay(paymentCounts, key.eventDay(), count.count(), Long::sum);
      case EVENT -> addEvents(key, new Events(count.count(), 0, 0, 0));
      case UNMATCHED_EVENT -> addEvents(key, new Events(0, count.count(), 0, 0));
      case FRAUD_ADDED -> {
        double paymentCount = paymentCounts.getOrDefault(key.eventDay(), 0L);
        addEvents(key, new Events(0, 0, count.count(), count.count() * paymentCount));
      }
      case FRAUD_REMOVED -> {}
    }
  }

  /** Returns the payments per millisecond on the days that overlap {@code [startTime, endTime)}. */
  double getPaymentRate(long startTime, long endTime) {
    return selectDays(paymentCounts, startTime, endTime)
            .mapToLong(Long::longValue)
            .average()
            .orElse(0)
        / DailyCount.DAY_MILLIS;
  }

  /** Returns the share of a source's events of those days that has matched a payment. */
  double getMatchRate(int sourceIndex, long startTime, long endTime) {
    Events events = sumEvents(sourceIndex, startTime, endTime);
    return Math.clamp(1 - (double) events.unmatchedCount() / Math.max(1, events.count()), 0, 1);
  }

  /** Returns the payments per millisecond on the event days of those days' fraud labels. */
  double getLabeledPaymentRate(int sourceIndex, long startTime, long endTime) {
    Events events = sumEvents(sourceIndex, startTime, endTime);
    return events.paymentSum() / Math.max(1, events.fraudCount()) / DailyCount.DAY_MILLIS;
  }

  private Events sumEvents(int sourceIndex, long startTime, long endTime) {
    TreeMap<Integer, Events> days = eventsBySource.get(sourceIndex);
    return days == null
        ? Events.NONE
        : selectDays(days, startTime, endTime).reduce(Events.NONE, Events::add);
  }

  private void addEvents(DailyCount.Key key, Events events) {
    mergeDay(
        eventsBySource.computeIfAbsent(key.sourceIndex(), _ -> new TreeMap<>()),
        key.labelDay(),
        events,
        Events::add);
  }

  private static <T> void mergeDay(
      NavigableMap<Integer, T> days, int day, T value, BinaryOperator<T> add) {
    days.merge(day, value, add);
    if (days.size() > MAX_DAY_COUNT) {
      days.pollFirstEntry();
    }
  }

  private static <T> Stream<T> selectDays(
      NavigableMap<Integer, T> days, long startTime, long endTime) {
    return days
        .subMap(DailyCount.toDay(startTime), true, DailyCount.toDay(endTime - 1), true)
        .values()
        .stream();
  }
}
