package labeljoin.learning.trainer.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinActivity.LabelCount;
import labeljoin.core.record.LabelSource;
import labeljoin.learning.declaration.ReportCalendar;
import org.jspecify.annotations.Nullable;

/**
 * Watches the label feeds, and tells when one looks so broken that training on it would skew the
 * model. It only stops publishing and defers rounds, so no model depends on its state.
 */
public final class FeedMonitor {
  /** The saved state. */
  public static final class State {
    private final List<Feed> feeds = new ArrayList<>();
    private long observedCut;
    private long observedTime = Times.NONE;
    private long acceptedCut;

    /** Predictions per millisecond, averaged over the observations that had any. */
    private double meanPredictionRate;

    private long trafficObservationCount;
    private long predictionCount;
    private long firstWatermark = Times.NONE;
    private final DailyTraffic traffic = new DailyTraffic();
    private Map<String, ReportCalendar> calendars = Map.of();
  }

  private static final class Feed {
    private OutageDetector silence = new OutageDetector();
    private final FraudSpikeDetector flood = new FraudSpikeDetector();

    /**
     * The feed's share of its source's events, averaged over observations so that a spike moves it
     * slowly.
     */
    private double share;

    private long shareObservationCount;
  }

  private static final int AVERAGED_OBSERVATION_COUNT = 100;
  private static final int MAX_WARNING_COUNT = 8;
  private static final long MIN_BURST_MILLIS = 8 * JoinActivity.BUCKET_MILLIS;
  private static final long MIN_BURST_WALL_MILLIS = 5000;

  private PipelineConfig config;
  private final State state;
  private final long burstMillis;
  private final List<String> feedNames = new ArrayList<>();

  /** By feed. */
  private final List<Integer> sourceIndexes = new ArrayList<>();

  private List<Integer> additiveSourceIndexes = List.of();

  public FeedMonitor(PipelineConfig config, State state) {

    this.state = state;
    burstMillis = Math.max(MIN_BURST_MILLIS, (long) (MIN_BURST_WALL_MILLIS * config.clockSpeed()));
    setConfig(config);
  }

  /** Adds the feeds of new sources. */
  public void setConfig(PipelineConfig config) {
    this.config = config;
    sourceIndexes.clear();
    feedNames.clear();
    for (LabelSource source : config.labelSources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++) {
        sourceIndexes.add(config.labelSources().indexOf(source));
        feedNames.add("source " + source.name() + " partition " + partition);
      }
    }
    while (state.feeds.size() < config.getFeedCount()) {
      state.feeds.add(new Feed());
    }
  }

  public State getState() {
    return state;
  }

  public long getObservedCut() {
    return state.observedCut;
  }

  /**
   * Adds the activity from the last observed cut to {@code cut}. On reaching {@code acceptedCut},
   * it forgets the history of the feeds that look broken, so that their new behavior becomes the
   * baseline.
   */
  public void observe(CutSummary observedCut, JoinActivity activity, long acceptedCut) {
    CutSummary cut = observedCut.adaptToConfig(config);
    if (cut.number() <= state.observedCut) {
      return;
    }
    state.traffic.addCounts(activity.dailyCounts());
    double predictionRate =
        Math.max(
            updatePredictionRate(
                cut.time(),
                countPredictionsFrom(
                    activity, state.observedTime == Times.NONE ? cut.time() : state.observedTime)),
            updateRateByWatermark(cut, countPredictionsFrom(activity, state.firstWatermark)));
    List<List<LabelCount>> countsByFeed =
        state.feeds.stream().<List<LabelCount>>map(_ -> new ArrayList<>()).toList();
    activity.labelCounts().forEach(count -> countsByFeed.get(count.feedIndex()).add(count));
    double[] shares = new double[countsByFeed.size()];
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      observeSource(sourceIndex, cut, activity, countsByFeed, shares);
    }
    for (LabelCount count : activity.labelCounts()) {
      state
          .feeds
          .get(count.feedIndex())
          .flood
          .observe(count, predictionRate * shares[count.feedIndex()]);
    }
    state.observedCut = cut.number();
    state.observedTime = cut.time();
    if (acceptedCut > state.acceptedCut && cut.number() >= acceptedCut) {
      state.acceptedCut = acceptedCut;
      for (int index = 0; index < state.feeds.size(); index++) {
        if (describeFault(index) != null) {
          state.feeds.set(index, new Feed());
        }
      }
    }
  }

  /** Sets the declared calendars, by source name. A new one ends the source's outage. */
  public void setCalendars(Map<String, ReportCalendar> calendars) {
    for (int index = 0; index < state.feeds.size(); index++) {
      String source = config.labelSources().get(sourceIndexes.get(index)).name();
      Feed feed = state.feeds.get(index);
      if (feed.silence.isBroken()
          && !Objects.equals(calendars.get(source), state.calendars.get(source))) {
        feed.silence = new OutageDetector();
      }
    }
    state.calendars = calendars;
  }

  /** Forgets the volume of each silent or degraded feed of sources that have little to send. */
  public void acceptIdleSources(List<Integer> idleSourceIndexes) {
    for (int index = 0; index < state.feeds.size(); index++) {
      Feed feed = state.feeds.get(index);
      if (idleSourceIndexes.contains(sourceIndexes.get(index))
          && (feed.silence.isBroken() || getTrend(index).isDegraded(1))) {
        feed.silence = new OutageDetector();
      }
    }
  }

  /**
   * Sets the sources whose labels neither decline payments nor override fraud. If a feed of one
   * sends no fraud labels either, its outage changes no example.
   */
  public void setAdditiveSources(List<Integer> indexes) {
    additiveSourceIndexes = indexes;
  }

  /** Returns a code, a colon and details for the first feed that looks broken, or null. */
  public @Nullable String findHoldReason() {
    return IntStream.range(0, state.feeds.size())
        .mapToObj(this::describeFault)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a feed marks nearly everything as fraud. */
  public boolean hasFraudSpike() {
    return IntStream.range(0, state.feeds.size()).anyMatch(index -> findSpike(index) != null);
  }

  /**
   * Returns a code, a colon and details for the first few feeds whose volume has fallen while that
   * of the others has not. They hold no model, since the end of an attack can look the same.
   */
  public List<String> listWarnings() {
    return IntStream.range(0, state.feeds.size())
        .filter(index -> getTrend(index).isDegraded(computePeerRatio(index)))
        .limit(MAX_WARNING_COUNT)
        .mapToObj(
            index ->
                "feed_degraded: " + feedNames.get(index) + " " + getTrend(index).describeDecrease())
        .toList();
  }

  /** Returns the mean volume ratio of the feeds other than {@code feedIndex}, or 1. */
  private double computePeerRatio(int feedIndex) {
    return IntStream.range(0, state.feeds.size())
        .filter(index -> index != feedIndex)
        .mapToDouble(index -> getTrend(index).getRatio())
        .filter(Double::isFinite)
        .average()
        .orElse(1);
  }

  private VolumeTrend getTrend(int feedIndex) {
    return state.feeds.get(feedIndex).silence.getTrend();
  }

  /** Leaves out the predictions from over a day before {@code time}, such as loaded history. */
  private static long countPredictionsFrom(JoinActivity activity, long time) {
    return activity.predictionCount()
        - activity.dailyCounts().stream()
            .filter(
                count ->
                    count.key().kind() == DailyCount.Kind.PREDICTION
                        && count.key().eventDay() < DailyCount.toDay(time) - 1)
            .mapToLong(DailyCount::count)
            .sum();
  }

  private static long countEvents(List<LabelCount> counts) {
    return counts.stream().mapToLong(LabelCount::eventCount).sum();
  }

  private @Nullable String describeFault(int feedIndex) {
    Feed feed = state.feeds.get(feedIndex);
    String feedName = feedNames.get(feedIndex);
    if (feed.silence.isBroken()) {
      return "feed_silent: " + feedName + " " + feed.silence.describeOutage();
    }
    String spike = findSpike(feedIndex);
    return spike == null ? null : "feed_all_fraud: " + feedName + " " + spike;
  }

  private @Nullable String findSpike(int feedIndex) {
    Feed feed = state.feeds.get(feedIndex);
    int sourceIndex = sourceIndexes.get(feedIndex);
    double share =
        Math.max(feed.share, 1.0 / config.labelSources().get(sourceIndex).partitionCount());
    return feed.flood.findSpike(state.observedTime, burstMillis, state.traffic, sourceIndex, share);
  }

  private void observeSource(
      int sourceIndex,
      CutSummary cut,
      JoinActivity activity,
      List<List<LabelCount>> countsByFeed,
      double[] shares) {
    LabelSource source = config.labelSources().get(sourceIndex);
    int firstFeed = config.getFeedIndex(sourceIndex, 0);
    long sourceEventCount =
        countsByFeed.subList(firstFeed, firstFeed + source.partitionCount()).stream()
            .mapToLong(FeedMonitor::countEvents)
            .sum();
    for (int index = firstFeed; index < firstFeed + source.partitionCount(); index++) {
      Feed feed = state.feeds.get(index);
      feed.silence.observe(
          cut.time(),
          cut.watermarks()[index],
          state.calendars.get(source.name()),
          countPredictionsFrom(activity, feed.silence.getWatermark()),
          countsByFeed.get(index),
          feed.flood.hasFraudLabels() || !additiveSourceIndexes.contains(sourceIndex));
      // Until their window closes, it is unknown whether the payments had scores to decline.
      feed.silence.detectOutage(
          source.minDelayMillis(),
          feed.flood.hasFraudLabels() || additiveSourceIndexes.contains(sourceIndex)
              ? 0
              : config.windows().get(config.listWindowsByLength().getFirst()).lengthMillis());
      shares[index] = Math.max(feed.share, 1.0 / source.partitionCount());
      if (sourceEventCount > 0) {
        feed.share +=
            ((double) countEvents(countsByFeed.get(index)) / sourceEventCount - feed.share)
                / Math.min(AVERAGED_OBSERVATION_COUNT, ++feed.shareObservationCount);
      }
    }
  }

  /**
   * Returns the predictions per millisecond of label time, which passes slower than the clock in a
   * slow replay.
   */
  private double updateRateByWatermark(CutSummary cut, long predictionCount) {
    state.predictionCount += predictionCount;
    long watermark = Arrays.stream(cut.watermarks()).max().orElse(Times.NONE);
    if (state.firstWatermark == Times.NONE) {
      state.firstWatermark = watermark;
      state.predictionCount = 0;
    }
    return watermark == state.firstWatermark
        ? 0
        : (double) state.predictionCount / (watermark - state.firstWatermark);
  }

  /**
   * Returns the higher of the current and the mean rate, since labels follow their payments with a
   * delay.
   */
  private double updatePredictionRate(long cutTime, long predictionCount) {
    if (predictionCount == 0 || state.observedTime == Times.NONE || cutTime <= state.observedTime) {
      return state.meanPredictionRate;
    }
    double rate = (double) predictionCount / (cutTime - state.observedTime);
    state.meanPredictionRate +=
        (rate - state.meanPredictionRate)
            / Math.min(AVERAGED_OBSERVATION_COUNT, ++state.trafficObservationCount);
    return Math.max(rate, state.meanPredictionRate);
  }
}
