package labeljoin.learning.gate;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.gate.LabelHistory.MatchCounts;
import labeljoin.learning.gate.LabelHistory.RetractionCounts;

/**
 * The faults that the counts of fraud labels do not show. Each check compares a source's newest
 * days with its baseline, the report days in {@code [baselineStartDay, baselineEndDay)}.
 *
 * @param completeDays by source: the first day that its watermarks have not wholly passed
 */
record FeedChecks(
    PipelineConfig config,
    LabelHistory history,
    int[] completeDays,
    int baselineStartDay,
    int baselineEndDay) {
  static final int BASELINE_DAY_COUNT = 28;

  /** A match rate covers the newest label days that have this many events. */
  static final int MATCH_EVENT_COUNT = 100;

  private static final double MIN_Z_SCORE = 4.5;

  /** A source that labels this share of the payments more than it did has changed its meaning. */
  private static final double MIN_FLOOD_SHARE = 0.25;

  /**
   * Returns the source's first finding.
   *
   * @param usualRetractions by source: those of the baseline, as they were known at its end; or
   *     empty
   */
  Optional<SourceFinding> checkSource(
      int index, List<RetractionCounts> usualRetractions, int today) {
    int endDay = Math.clamp(completeDays[index], baselineStartDay, baselineEndDay);
    if (history.countRetractions(baselineStartDay, endDay).get(index).fraudCount()
        < Nowcast.MIN_FRAUD_COUNT) {
      return Optional.empty();
    }
    return checkMatches(index, endDay)
        .or(() -> checkOtherLabels(index, endDay))
        .or(
            () ->
                index < usualRetractions.size()
                    ? checkRetractions(index, usualRetractions.get(index), today)
                    : Optional.empty());
  }

  static String describeMatches(PipelineConfig config, int sourceIndex, MatchCounts counts) {
    return String.format(
        Locale.ROOT,
        "feed_unmatched: source %s sent %d recent labels, of which %d match a payment (`labeljoin labels held` lists the others)",
        config.labelSources().get(sourceIndex).name(),
        counts.eventCount(),
        counts.eventCount() - counts.unmatchedCount());
  }

  private Optional<SourceFinding> checkMatches(int index, int endDay) {
    double usualRate =
        history.countMatches(index, baselineStartDay, endDay, Long.MAX_VALUE).getMatchRate();
    // A label may arrive just ahead of its payment, so the day in progress does not count alone.
    MatchCounts recent =
        history.countMatches(
            index, endDay, Math.max(endDay, completeDays[index]), MATCH_EVENT_COUNT);
    double expectedRate = usualRate * estimateLoggedShare(index, endDay);
    double error = Math.sqrt((expectedRate * (1 - expectedRate) + 0.01) / recent.eventCount());
    if (!hasFallen(recent.getMatchRate(), expectedRate, error)) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceFinding(
            index,
            SourceFinding.Kind.UNMATCHED,
            recent.getMatchRate() / expectedRate,
            describeMatches(config, index, recent)
                + String.format(Locale.ROOT, "; %.0f%% used to", 100 * usualRate)));
  }

  /**
   * Returns the logged payments that the source's newest events are due for, over those of the
   * baseline's events, and at most 1. Labels of payments that were never logged, as outside a
   * pilot, lower the match rate by this factor, although no logged payment lacks its label.
   */
  private double estimateLoggedShare(int index, int endDay) {
    // By delay: the baseline's fraud labels, and its payments summed over its events.
    double[] fraudCounts = new double[history.getMaxDelay() + 1];
    double[] paymentSums = new double[fraudCounts.length];
    for (int day = baselineStartDay; day < endDay; day++) {
      long[] counts = history.getFraudCounts(index, day);
      double count = (double) countEvents(index, day, day + 1);
      for (int delay = 0; delay < fraudCounts.length; delay++) {
        fraudCounts[delay] += (double) counts[delay];
        paymentSums[delay] += count * (double) history.getPaymentCount(day - delay);
      }
    }
    double eventsPerFraud =
        (double) countEvents(index, baselineStartDay, endDay) / Arrays.stream(fraudCounts).sum();
    long eventCount = 0;
    double loggedCount = 0;
    for (int day = completeDays[index] - 1;
        day >= endDay && eventCount < MATCH_EVENT_COUNT;
        day--) {
      double share = 0;
      for (int delay = 0; delay < fraudCounts.length; delay++) {
        share +=
            fraudCounts[delay]
                * (double) history.getPaymentCount(day - delay)
                / Math.max(1, paymentSums[delay]);
      }
      long count = countEvents(index, day, day + 1);
      eventCount += count;
      loggedCount += (double) count * Math.min(1, share * eventsPerFraud);
    }
    return loggedCount / Math.max(1, eventCount);
  }

  private long countEvents(int index, int fromDay, int endDay) {
    return history.countMatches(index, fromDay, endDay, Long.MAX_VALUE).eventCount();
  }

  private Optional<SourceFinding> checkOtherLabels(int index, int endDay) {
    int completeDay = completeDays[index];
    double share = computeOtherLabelShare(index, completeDay - 1, completeDay);
    // A weekly or monthly file is in the baseline, and a day without payments has few of them.
    double highestShare =
        IntStream.range(baselineStartDay, endDay)
            .mapToDouble(day -> computeOtherLabelShare(index, day, day + 1))
            .max()
            .orElse(0);
    if (completeDay <= endDay || share <= 2 * highestShare + MIN_FLOOD_SHARE) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceFinding(
            index,
            SourceFinding.Kind.FLOODED,
            1,
            String.format(
                Locale.ROOT,
                "feed_changed: source %s sends `legit` or `declined` for %.0f%% of the payments, and used to for %.0f%%; these override the sources of lower precedence, or exclude their payments",
                config.labelSources().get(index).name(),
                100 * share,
                100 * computeOtherLabelShare(index, baselineStartDay, endDay))));
  }

  /** Returns the events that added no fraud label, over the payments of the same days. */
  private double computeOtherLabelShare(int index, int fromDay, int endDay) {
    MatchCounts events = history.countMatches(index, fromDay, endDay, Long.MAX_VALUE);
    long fraudCount = history.countRetractions(fromDay, endDay).get(index).fraudCount();
    return (double) (events.eventCount() - events.unmatchedCount() - fraudCount)
        / (MATCH_EVENT_COUNT + history.countPayments(fromDay, endDay));
  }

  private Optional<SourceFinding> checkRetractions(int index, RetractionCounts usual, int today) {
    RetractionCounts recent =
        history.countRetractions(today - BASELINE_DAY_COUNT, today).get(index);
    double share = (usual.getKeptShare() + recent.getKeptShare()) / 2;
    double error =
        Math.sqrt(share * (1 - share) * (1.0 / usual.fraudCount() + 1.0 / recent.fraudCount()));
    if (!hasFallen(recent.getKeptShare(), usual.getKeptShare(), error)) {
      return Optional.empty();
    }
    return Optional.of(
        new SourceFinding(
            index,
            SourceFinding.Kind.RETRACTED,
            recent.getKeptShare() / usual.getKeptShare(),
            String.format(
                Locale.ROOT,
                "feed_changed: source %s has retracted %.0f%% of its fraud labels of the last four weeks, and used to retract %.0f%%",
                config.labelSources().get(index).name(),
                100 * (1 - recent.getKeptShare()),
                100 * (1 - usual.getKeptShare()))));
  }

  private static boolean hasFallen(double share, double usualShare, double error) {
    return share < Math.min(usualShare / Discrepancy.MIN_FACTOR, usualShare - MIN_Z_SCORE * error);
  }
}
