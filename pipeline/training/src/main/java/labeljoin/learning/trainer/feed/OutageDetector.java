package labeljoin.learning.trainer.feed;

import java.util.List;
import java.util.Locale;
import labeljoin.core.config.Times;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinActivity.LabelCount;
import labeljoin.learning.declaration.ReportCalendar;
import org.jspecify.annotations.Nullable;

/**
 * Detects a feed whose labels stop while its watermark advances and predictions continue.
 *
 * <p>Labels are expected only for the time, and the predictions, that the watermark has passed, so
 * a paused feed is never silent, and not for the days on which a declared calendar closes it.
 * Labels too count only as the watermark passes them: in a backlog they enter the cuts long before
 * it does. The expectation is the lower of one by time and one by predictions, so neither a surge
 * nor a lull in traffic raises it. The fields are the saved state.
 */
final class OutageDetector {
  /** What the watermark has passed, and the events that arrived meanwhile. */
  private record Exposure(
      double eventCount, double predictionCount, double millis, int observationCount) {
    static final Exposure NONE = new Exposure(0, 0, 0, 0);

    Exposure add(Exposure other) {
      return new Exposure(
          eventCount + other.eventCount,
          predictionCount + other.predictionCount,
          millis + other.millis,
          observationCount + other.observationCount);
    }

    Exposure halve() {
      return new Exposure(eventCount / 2, predictionCount / 2, millis / 2, observationCount);
    }
  }

  private static final int MIN_BASELINE_OBSERVATION_COUNT = 10;
  private static final int MIN_BASELINE_EVENT_COUNT = 200;
  private static final long BASELINE_MILLIS = 14 * 86_400_000L;
  private static final int MIN_SILENT_OBSERVATION_COUNT = 3;
  private static final int MIN_MISSING_EVENT_COUNT = 100;
  private static final double MAX_BASELINE_RISE_FACTOR = 3;
  private static final double SILENT_SHARE = 0.02;
  private static final double IDLE_TRAFFIC_SHARE = 0.1;
  private static final double REPAIRED_SHARE = 0.8;

  /**
   * A feed that resumes without sending what it lacked is accepted after this many times its
   * outage.
   */
  private static final int RECOVERY_FACTOR = 4;

  /**
   * A gap stops counting as usual once none as long has recurred for one or two of these periods.
   */
  private static final long MIN_GAP_PERIOD_MILLIS = 90 * 86_400_000L;

  private long watermark = Times.NONE;
  private double unpassedPredictionCount;

  /** Events whose label times lie between the watermark and {@code unpassedEventEndTime}. */
  private double unpassedEventCount;

  private long unpassedEventEndTime = Times.NONE;
  private final VolumeTrend trend = new VolumeTrend();
  private Exposure baseline = Exposure.NONE;
  private Exposure gap = Exposure.NONE;
  private double longestGapMillis;

  /** The current period's length so far, and its longest gap. */
  private double periodMillis;

  private double periodLongestGapMillis;
  private double startupMillis;

  /** Whether the gap tells nothing, because the feed has not begun or traffic stopped during it. */
  private boolean inactive = true;

  /** The length of the outage, or 0 while the feed is healthy. */
  private double outageMillis;

  /** The events since the outage began whose label times the watermark had already passed. */
  private double backfilledCount;

  /** Adds a round; {@code affectsTraining} tells whether losing its labels may skew a model. */
  void observe(
      long cutTime,
      long newWatermark,
      @Nullable ReportCalendar calendar,
      long predictionCount,
      List<LabelCount> labelCounts,
      boolean affectsTraining) {
    if (isBroken()) {
      backfilledCount +=
          (double)
              labelCounts.stream()
                  .filter(
                      count -> count.bucketStartTime() + JoinActivity.BUCKET_MILLIS <= watermark)
                  .mapToLong(LabelCount::eventCount)
                  .sum();
    }
    double eventCount = countPassedEvents(cutTime, newWatermark, labelCounts);
    // The predictions before the first watermark belong to no advance.
    unpassedPredictionCount += watermark == Times.NONE ? 0 : predictionCount;
    long advance = watermark == Times.NONE ? 0 : Math.max(0, newWatermark - watermark);
    double passedCount =
        advance == 0
            ? 0
            : unpassedPredictionCount * advance / Math.max(advance, cutTime - watermark);
    unpassedPredictionCount -= passedCount;
    if (calendar != null && advance > 0) {
      double openShare = calendar.computeOpenShare(watermark, newWatermark);
      passedCount *= openShare;
      advance = Math.round(openShare * advance);
    }
    watermark = Math.max(watermark, newWatermark);
    double silentMillis = gap.millis();
    gap =
        gap.add(new Exposure(eventCount, passedCount, (double) advance, passedCount >= 1 ? 1 : 0));
    if (baseline.eventCount() == 0 && eventCount == 0 && passedCount >= 1) {
      startupMillis += advance;
    }
    boolean delivering = gap.eventCount() > SILENT_SHARE * getExpectedCount();
    if (isBroken()) {
      observeOutage(delivering, affectsTraining);
    } else if (delivering) {
      closeGap(silentMillis);
    }
  }

  /**
   * Judges the current gap; {@code minDelayMillis} explains that much of the wait for the first
   * label. Its last {@code graceMillis} do not count.
   */
  void detectOutage(long minDelayMillis, long graceMillis) {
    if (isBroken() || inactive) {
      return;
    }
    if (getExpectedByTime() >= 5
        && getExpectedByPredictions() < IDLE_TRAFFIC_SHARE * getExpectedByTime()) {
      inactive = true;
    } else if (hasBaseline()
        && baseline.millis()
            >= 3
                * Math.max(
                    longestGapMillis,
                    Math.min(startupMillis - minDelayMillis, BASELINE_MILLIS / 6.0))
        && gap.observationCount() >= MIN_SILENT_OBSERVATION_COUNT
        && gap.millis() > 2 * longestGapMillis
        && getExpectedCount() * (1 - graceMillis / gap.millis()) >= MIN_MISSING_EVENT_COUNT) {
      outageMillis = gap.millis();
    }
  }

  long getWatermark() {
    return watermark;
  }

  VolumeTrend getTrend() {
    return trend;
  }

  boolean isBroken() {
    return outageMillis > 0;
  }

  String describeOutage() {
    return String.format(
        Locale.ROOT,
        "sent %.0f labels where about %.0f were expected, while its watermark advanced",
        gap.eventCount(),
        getExpectedCount());
  }

  /**
   * Returns the events that count toward the advance to {@code newWatermark}. Those that arrive
   * ahead of it are spread evenly up to the newest one's label time.
   */
  private double countPassedEvents(long cutTime, long newWatermark, List<LabelCount> labelCounts) {
    double passedCount = 0;
    for (LabelCount count : labelCounts) {
      long endTime = Math.min(cutTime, count.bucketStartTime() + JoinActivity.BUCKET_MILLIS);
      if (isLoadedHistory(endTime, newWatermark)) {
        continue;
      }
      if (endTime <= newWatermark) {
        passedCount += count.eventCount();
      } else if (count.eventCount() > 0) {
        unpassedEventCount += count.eventCount();
        unpassedEventEndTime = Math.max(unpassedEventEndTime, endTime);
      }
    }
    if (watermark == Times.NONE
        && unpassedEventEndTime <= newWatermark + JoinActivity.BUCKET_MILLIS) {
      unpassedEventCount = 0;
    }
    if (unpassedEventCount > 0 && watermark != Times.NONE && newWatermark > watermark) {
      double passedShare =
          Math.min(1, (double) (newWatermark - watermark) / (unpassedEventEndTime - watermark));
      passedCount += passedShare * unpassedEventCount;
      unpassedEventCount *= 1 - passedShare;
    }
    return passedCount;
  }

  /** Labels from long before the current gap would inflate the rate of the time that passes now. */
  private boolean isLoadedHistory(long labelTime, long newWatermark) {
    return watermark == Times.NONE
        ? labelTime <= newWatermark
        : labelTime
            < watermark
                - gap.millis()
                - Math.min(DailyCount.DAY_MILLIS, JoinActivity.BUCKET_MILLIS + baseline.millis());
  }

  private void observeOutage(boolean delivering, boolean affectsTraining) {
    if (!delivering) {
      outageMillis = gap.millis();
      return;
    }
    // A baseline of under a week may have only working days, whose rate is above the week's.
    double activeShare =
        baseline.millis() >= 7 * DailyCount.DAY_MILLIS
            ? 1
            : Math.max(5.0 / 7, baseline.millis() / (baseline.millis() + outageMillis));
    double recoveryMillis = gap.millis() - outageMillis;
    if (!affectsTraining
        || gap.eventCount() >= REPAIRED_SHARE * activeShare * getExpectedCount()
        || recoveryMillis >= RECOVERY_FACTOR * outageMillis) {
      // Without a backfill the gap was part of the feed's pattern, such as a weekend.
      double missingCount = getExpectedCount() * outageMillis / gap.millis();
      closeGap(
          recoveryMillis >= outageMillis || backfilledCount < missingCount / 2 ? outageMillis : 0);
      backfilledCount = 0;
      outageMillis = 0;
    }
  }

  private void closeGap(double silentMillis) {
    if (inactive) {
      // The time before the first label would dilute the rates.
      baseline = baseline.add(new Exposure(baseline.eventCount() == 0 ? 1 : 0, 0, 0, 0));
    } else {
      longestGapMillis = Math.max(longestGapMillis, silentMillis);
      periodLongestGapMillis = Math.max(periodLongestGapMillis, silentMillis);
      periodMillis += gap.millis();
      if (periodMillis > Math.max(MIN_GAP_PERIOD_MILLIS, 8 * longestGapMillis)) {
        longestGapMillis = periodLongestGapMillis;
        periodLongestGapMillis = 0;
        periodMillis = 0;
      }
      if (hasBaseline()) {
        trend.addInterval(
            gap.eventCount(),
            getExpectedByTime(),
            getExpectedByPredictions(),
            gap.millis(),
            longestGapMillis);
      }
      baseline =
          baseline.add(
              new Exposure(
                  getCappedEventCount(),
                  gap.predictionCount(),
                  gap.millis(),
                  Math.min(1, gap.observationCount())));
    }
    if (baseline.millis() > Math.max(BASELINE_MILLIS, 8 * longestGapMillis)
        && baseline.eventCount() > 4 * MIN_BASELINE_EVENT_COUNT) {
      baseline = baseline.halve();
    }
    gap = Exposure.NONE;
    inactive = false;
  }

  /**
   * Limits what a spike adds to the baseline, after which the usual volume would look like an
   * outage.
   */
  private double getCappedEventCount() {
    double expectedCount = Math.max(getExpectedByTime(), getExpectedByPredictions());
    return baseline.observationCount() < MIN_BASELINE_OBSERVATION_COUNT
        ? gap.eventCount()
        : Math.min(gap.eventCount(), MAX_BASELINE_RISE_FACTOR * (expectedCount + 5));
  }

  private boolean hasBaseline() {
    return baseline.observationCount() >= MIN_BASELINE_OBSERVATION_COUNT
        && baseline.eventCount() >= MIN_BASELINE_EVENT_COUNT;
  }

  private double getExpectedCount() {
    return Math.min(getExpectedByTime(), getExpectedByPredictions());
  }

  private double getExpectedByTime() {
    return baseline.millis() == 0 ? 0 : baseline.eventCount() * gap.millis() / baseline.millis();
  }

  private double getExpectedByPredictions() {
    return baseline.predictionCount() == 0
        ? 0
        : baseline.eventCount() * gap.predictionCount() / baseline.predictionCount();
  }
}
