package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import org.jspecify.annotations.Nullable;

/**
 * The join's daily counts: payments by event day, and each source's labels by label day and delay.
 */
final class LabelHistory {
  /**
   * The saved form.
   *
   * @param firstEventDay earlier payments may be counted in part, so their labels are ignored
   * @param sources by source index: the counts by label day
   * @param firstLiveDay the labels of earlier days came before the first estimate, as those of an
   *     import do; null until then, and if a release before 0.4.1 made that estimate
   * @param firstWeek null if {@code firstLiveDay} is
   */
  record State(
      int firstEventDay,
      TreeMap<Integer, Long> paymentCounts,
      List<TreeMap<Integer, LabelDay>> sources,
      @Nullable Integer firstLiveDay,
      @Nullable FirstWeek firstWeek) {}

  /**
   * The retractions that arrived in the first live week, whatever the days of their labels.
   *
   * @param endDay the day of the last round that is counted
   * @param retractedCounts by source index
   */
  record FirstWeek(int endDay, TreeMap<Integer, Long> retractedCounts) {}

  /**
   * One source's labels of one label day.
   *
   * @param fraudCounts by delay in days. Reversals are not subtracted: they come later, so every
   *     recent day would seem to have more fraud
   * @param retractedCount those of {@code fraudCounts} that a later event has taken back
   */
  record LabelDay(long eventCount, long unmatchedCount, long[] fraudCounts, long retractedCount) {
    private LabelDay withoutShare(int delay, double share, RandomGenerator random) {
      long removedCount = (long) (share * (double) fraudCounts[delay] + random.nextDouble());
      double retractedShare =
          (double) retractedCount / (double) Math.max(1, Arrays.stream(fraudCounts).sum());
      long[] keptCounts = fraudCounts.clone();
      keptCounts[delay] -= removedCount;
      return new LabelDay(
          eventCount - removedCount,
          unmatchedCount,
          keptCounts,
          retractedCount - (long) (retractedShare * (double) removedCount + random.nextDouble()));
    }
  }

  /** Label events, and those of them that have matched no payment. */
  record MatchCounts(long eventCount, long unmatchedCount) {
    double getMatchRate() {
      return 1 - (double) unmatchedCount / eventCount;
    }
  }

  /** Fraud labels, and those of them that have been taken back. */
  record RetractionCounts(long fraudCount, long retractedCount) {
    static final RetractionCounts NONE = new RetractionCounts(0, 0);

    RetractionCounts add(RetractionCounts other) {
      return new RetractionCounts(
          fraudCount + other.fraudCount, retractedCount + other.retractedCount);
    }

    /** Returns the share that stands, kept above 0. */
    double getKeptShare() {
      return (Math.max(0, fraudCount - retractedCount) + 0.5) / (fraudCount + 0.5);
    }
  }

  static final int MAX_DELAY_DAYS = 120;

  /** Most retractions follow their labels within this many days. */
  private static final int RETRACTION_DAY_COUNT = 14;

  /** If more labels are retracted, that is left to the check of the retractions. */
  private static final double MIN_LIVE_SHARE = 0.5;

  private State state;
  private final int maxDelay;

  LabelHistory(PipelineConfig config, State state) {
    this.state = state;
    maxDelay =
        (int)
            Math.min(
                MAX_DELAY_DAYS,
                Math.ceilDiv(config.windows().getLast().lengthMillis(), DailyCount.DAY_MILLIS));
    while (state.sources().size() < config.labelSources().size()) {
      state.sources().add(new TreeMap<>());
    }
  }

  static State createState(int firstEventDay) {
    return new State(firstEventDay, new TreeMap<>(), new ArrayList<>(), null, null);
  }

  State getState() {
    return state;
  }

  /** Makes {@code today} the first live day. */
  void markLoaded(int today) {
    setLivePeriod(today, new FirstWeek(today, new TreeMap<>()));
  }

  /** Ends a round. Once the first live week has passed, its counts are final. */
  void finishRound(int today) {
    FirstWeek week = findOpenWeek();
    if (week != null) {
      setLivePeriod(state.firstLiveDay(), new FirstWeek(today, week.retractedCounts()));
    }
  }

  private void setLivePeriod(@Nullable Integer firstLiveDay, FirstWeek week) {
    state =
        new State(
            state.firstEventDay(), state.paymentCounts(), state.sources(), firstLiveDay, week);
  }

  private @Nullable FirstWeek findOpenWeek() {
    Integer liveDay = state.firstLiveDay();
    FirstWeek week = state.firstWeek();
    return liveDay != null && week != null && week.endDay() < liveDay + DelayCurve.RECENT_DAY_COUNT
        ? week
        : null;
  }

  /**
   * Returns, by label day, the factor that makes the source's fraud labels comparable with the
   * imported ones. An import lacks the labels that were retracted before it, so the live days are
   * reduced by the share that is retracted only there. The retractions since the import show that
   * share from the first day on, since they include those of the last imported labels. So the first
   * live week bounds it: retractions that begin later are a change of the feed.
   */
  IntToDoubleFunction estimateLiveShares(int sourceIndex) {
    Integer liveDay = state.firstLiveDay();
    FirstWeek week = state.firstWeek();
    if (liveDay == null || week == null) {
      return _ -> 1;
    }
    int settledDay = liveDay - RETRACTION_DAY_COUNT;
    Set<Integer> floodDays = findRetractedDays(sourceIndex, Integer.MIN_VALUE, Integer.MAX_VALUE);
    RetractionCounts settled =
        sumRetractions(sourceIndex, Integer.MIN_VALUE, settledDay, floodDays);
    RetractionCounts later = sumRetractions(sourceIndex, settledDay, Integer.MAX_VALUE, floodDays);
    double addedCount =
        (double) later.retractedCount()
            - (1 - settled.getKeptShare()) * (double) later.fraudCount();
    double liveCount =
        (double) sumRetractions(sourceIndex, liveDay, Integer.MAX_VALUE, floodDays).fraudCount();
    double weekRetractedCount = (double) week.retractedCounts().getOrDefault(sourceIndex, 0L);
    long weekFraudCount =
        sumRetractions(sourceIndex, liveDay, Math.max(liveDay, week.endDay()), floodDays)
            .fraudCount();
    double maxOmittedShare =
        (weekRetractedCount + 2 * Math.sqrt(weekRetractedCount + 1))
            / (double) (1 + weekFraudCount);
    double share =
        settled.fraudCount() < Nowcast.MIN_FRAUD_COUNT
            ? 1
            : Math.clamp(
                1 - Math.min(maxOmittedShare, addedCount / (1 + liveCount)), MIN_LIVE_SHARE, 1);
    return labelDay -> labelDay < liveDay ? 1 : share;
  }

  private RetractionCounts sumRetractions(
      int sourceIndex, int fromDay, int toDay, Set<Integer> omittedDays) {
    Map<Integer, RetractionCounts> days = listRetractions(sourceIndex, fromDay, toDay);
    days.keySet().removeAll(omittedDays);
    return days.values().stream().reduce(RetractionCounts.NONE, RetractionCounts::add);
  }

  /** Returns the longest delay that is counted, in days. */
  int getMaxDelay() {
    return maxDelay;
  }

  /** Returns whether the table holds the fraud labels of {@code key}. */
  boolean isCounted(DailyCount.Key key) {
    return key.eventDay() >= state.firstEventDay() && key.labelDay() - key.eventDay() <= maxDelay;
  }

  void addCount(DailyCount count) {
    DailyCount.Key key = count.key();
    int delay = Math.max(0, key.labelDay() - key.eventDay());
    switch (key.kind()) {
      case PREDICTION -> {
        if (key.eventDay() >= state.firstEventDay()) {
          state.paymentCounts().merge(key.eventDay(), count.count(), Long::sum);
        }
      }
      case EVENT -> addEvents(key, count.count(), 0);
      case UNMATCHED_EVENT -> addEvents(key, 0, count.count());
      case FRAUD_ADDED -> {
        if (isCounted(key)) {
          getOrCreateDay(key.sourceIndex(), key.eventDay() + delay).fraudCounts()[delay] +=
              count.count();
        }
      }
      case FRAUD_REMOVED -> {
        if (isCounted(key)) {
          FirstWeek week = findOpenWeek();
          if (week != null) {
            week.retractedCounts().merge(key.sourceIndex(), count.count(), Long::sum);
          }
          state
              .sources()
              .get(key.sourceIndex())
              .computeIfPresent(
                  key.eventDay() + delay,
                  (_, day) ->
                      new LabelDay(
                          day.eventCount(),
                          day.unmatchedCount(),
                          day.fraudCounts(),
                          day.retractedCount() + count.count()));
        }
      }
    }
  }

  /**
   * Takes erased payments out of the counts, since their further labels are discarded. Their labels
   * so far are not known, so each count of their event day loses their share.
   *
   * @param random rounds the counts without bias
   */
  void removePayments(int eventDay, long erasedCount, RandomGenerator random) {
    long paymentCount = getPaymentCount(eventDay);
    if (paymentCount == 0) {
      return;
    }
    long removedCount = Math.min(paymentCount, erasedCount);
    state.paymentCounts().put(eventDay, paymentCount - removedCount);
    for (TreeMap<Integer, LabelDay> days : state.sources()) {
      days.subMap(eventDay, eventDay + maxDelay + 1)
          .replaceAll(
              (labelDay, day) ->
                  day.withoutShare(
                      labelDay - eventDay, (double) removedCount / paymentCount, random));
    }
  }

  /**
   * Drops the label days in {@code [fromDay, toDay)}, and the payments that only they can have
   * labels for.
   */
  void dropDays(int fromDay, int toDay) {
    if (fromDay < toDay - maxDelay) {
      state.sources().forEach(days -> days.subMap(fromDay, toDay).clear());
      state.paymentCounts().subMap(fromDay, toDay - maxDelay).clear();
    }
  }

  /** Returns the payments of the event days in {@code [fromDay, toDay)}. */
  long countPayments(int fromDay, int toDay) {
    return state.paymentCounts().subMap(fromDay, toDay).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Returns the first event day in {@code [fromDay, toDay)} with a payment, or {@code toDay}. */
  int findFirstPaymentDay(int fromDay, int toDay) {
    return state.paymentCounts().subMap(fromDay, toDay).keySet().stream().findFirst().orElse(toDay);
  }

  /**
   * Returns the day after the first week of payments, before which no label is settled. A few old
   * requests do not start that week.
   */
  int findFirstSettledDay() {
    long paymentCount = 0;
    for (Map.Entry<Integer, Long> day : state.paymentCounts().entrySet()) {
      paymentCount += day.getValue();
      if (paymentCount >= LevelGuard.MIN_ROW_COUNT) {
        return day.getKey() + DelayCurve.RECENT_DAY_COUNT;
      }
    }
    return Integer.MAX_VALUE / 2;
  }

  long getPaymentCount(int eventDay) {
    return state.paymentCounts().getOrDefault(eventDay, 0L);
  }

  /** Returns the fraud labels of a label day, by delay. */
  long[] getFraudCounts(int sourceIndex, int labelDay) {
    LabelDay day = state.sources().get(sourceIndex).get(labelDay);
    return day == null ? new long[maxDelay + 1] : day.fraudCounts();
  }

  /**
   * Returns the label days in {@code [fromDay, toDay)} of which under half as many labels stand as
   * of the median day, as after a flood that was taken back.
   */
  Set<Integer> findRetractedDays(int sourceIndex, int fromDay, int toDay) {
    Map<Integer, RetractionCounts> days = listRetractions(sourceIndex, fromDay, toDay);
    double[] shares =
        days.values().stream().mapToDouble(RetractionCounts::getKeptShare).sorted().toArray();
    days.values()
        .removeIf(
            day ->
                day.fraudCount() < Nowcast.MIN_FRAUD_COUNT
                    || 2 * day.getKeptShare() >= shares[shares.length / 2]);
    return days.keySet();
  }

  /** Returns the share of the other days' labels that stands, in the older half of those days. */
  double estimateKeptShare(int sourceIndex, int fromDay, int toDay) {
    Map<Integer, RetractionCounts> days = listRetractions(sourceIndex, fromDay, toDay);
    days.keySet().removeAll(findRetractedDays(sourceIndex, fromDay, toDay));
    IntToDoubleFunction getLiveShare = estimateLiveShares(sourceIndex);
    days.replaceAll(
        (day, counts) -> {
          long omittedCount =
              Math.round((1 - getLiveShare.applyAsDouble(day)) * (double) counts.fraudCount());
          return new RetractionCounts(
              counts.fraudCount() - omittedCount,
              Math.max(0, counts.retractedCount() - omittedCount));
        });
    return days.values().stream()
        .limit((days.size() + 1) / 2)
        .reduce(RetractionCounts.NONE, RetractionCounts::add)
        .getKeptShare();
  }

  private Map<Integer, RetractionCounts> listRetractions(int sourceIndex, int fromDay, int toDay) {
    Map<Integer, RetractionCounts> days = new TreeMap<>();
    state
        .sources()
        .get(sourceIndex)
        .subMap(fromDay, toDay)
        .forEach(
            (labelDay, day) ->
                days.put(
                    labelDay,
                    new RetractionCounts(
                        Arrays.stream(day.fraudCounts()).sum(), day.retractedCount())));
    days.values().removeIf(day -> day.fraudCount() == 0);
    return days;
  }

  /** Returns each source's counts of the label days in {@code [fromDay, toDay)}. */
  List<RetractionCounts> countRetractions(int fromDay, int toDay) {
    return IntStream.range(0, state.sources().size())
        .mapToObj(
            source ->
                listRetractions(source, fromDay, toDay).values().stream()
                    .reduce(RetractionCounts.NONE, RetractionCounts::add))
        .toList();
  }

  /**
   * Adds up the label days in {@code [fromDay, toDay)}, newest first, until they have {@code
   * maxEventCount} events.
   */
  MatchCounts countMatches(int sourceIndex, int fromDay, int toDay, long maxEventCount) {
    long eventCount = 0;
    long unmatchedCount = 0;
    for (LabelDay day :
        state
            .sources()
            .get(sourceIndex)
            .subMap(fromDay, true, toDay, false)
            .sequencedValues()
            .reversed()) {
      if (eventCount >= maxEventCount) {
        break;
      }
      eventCount += day.eventCount();
      // An event that was held before the counts began may be matched after.
      unmatchedCount += Math.max(0, day.unmatchedCount());
    }
    return new MatchCounts(eventCount, unmatchedCount);
  }

  private void addEvents(DailyCount.Key key, long eventCount, long unmatchedCount) {
    LabelDay day = getOrCreateDay(key.sourceIndex(), key.labelDay());
    state
        .sources()
        .get(key.sourceIndex())
        .put(
            key.labelDay(),
            new LabelDay(
                day.eventCount() + eventCount,
                day.unmatchedCount() + unmatchedCount,
                day.fraudCounts(),
                day.retractedCount()));
  }

  private LabelDay getOrCreateDay(int sourceIndex, int labelDay) {
    return state
        .sources()
        .get(sourceIndex)
        .computeIfAbsent(labelDay, _ -> new LabelDay(0, 0, new long[maxDelay + 1], 0));
  }
}
