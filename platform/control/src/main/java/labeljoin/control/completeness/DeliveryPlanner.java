package labeljoin.control.completeness;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.record.LabelSource;
import org.jspecify.annotations.Nullable;

/**
 * Plans frontiers from watermarks and, where a feed lags, from each feed's past volume and delays.
 * While no counted feed lags, the watermarks alone decide, so examples are emitted complete. It
 * does no I/O; a {@link HistoryTracker} keeps its history current.
 */
public final class DeliveryPlanner implements FrontierPlanner {
  /**
   * A feed lags if its watermark is this much wall time, and one training interval, behind the feed
   * time.
   */
  private static final long LAG_WALL_MILLIS = 1000;

  private PipelineConfig config;
  private final WatermarkPlanner watermarkPlanner;
  private final DeliveryHistory history;

  private final long lagMillis;
  private boolean lagging;
  private long highestWatermark = Times.NONE;
  private long highestWatermarkTime;

  public DeliveryPlanner(PipelineConfig config, DeliveryHistory history) {
    this.config = config;
    this.history = history;
    watermarkPlanner = new WatermarkPlanner(config);
    lagMillis =
        Math.max(config.trainingIntervalMillis(), (long) (LAG_WALL_MILLIS * config.clockSpeed()));
  }

  @Override
  public void setConfig(PipelineConfig config) {
    if (config.version() != this.config.version()) {
      this.config = config;
      watermarkPlanner.setConfig(config);
      history.setConfig(config);
    }
  }

  @Override
  public Plan planFrontiers(
      CutSummary previous, long time, long[] watermarks, SourceProgress progress, boolean exact) {
    Plan plan = watermarkPlanner.planFrontiers(previous, time, watermarks, progress, exact);
    long[] currentWatermarks = replaceLaggingWatermarks(time, watermarks);
    lagging = false;
    for (int window = 0; window < plan.frontiers().length; window++) {
      long provenFrontier = watermarkPlanner.computeFrontier(window, time, watermarks, progress);
      long targetFrontier =
          watermarkPlanner.computeFrontier(window, time, currentWatermarks, progress);
      if (provenFrontier != Times.NONE && provenFrontier >= plan.frontiers()[window]) {
        plan.completeness()[window] = 1;
      }
      if (provenFrontier != Times.NONE && provenFrontier < targetFrontier) {
        lagging = true;
        DeliveryEstimate estimate = estimateFrontier(window, watermarks, targetFrontier);
        if (estimate != null
            && estimate.frontier() > provenFrontier
            && watermarkPlanner.shouldAdvance(
                previous.frontiers()[window], estimate.frontier(), exact)) {
          plan.frontiers()[window] = estimate.frontier();
          plan.completeness()[window] = estimate.completeness();
        }
      }
    }
    return plan;
  }

  private @Nullable DeliveryEstimate estimateFrontier(
      int window, long[] watermarks, long targetFrontier) {
    long[] lowest = new long[watermarks.length];
    long[] highest = new long[watermarks.length];
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      int fromIndex = config.getFeedIndex(sourceIndex, 0);
      int toIndex = fromIndex + config.labelSources().get(sourceIndex).partitionCount();
      LongSummaryStatistics range =
          Arrays.stream(watermarks, fromIndex, toIndex).summaryStatistics();
      Arrays.fill(lowest, fromIndex, toIndex, range.getMin());
      Arrays.fill(highest, fromIndex, toIndex, range.getMax());
    }
    DeliveryEstimate.Watermarks ranges =
        new DeliveryEstimate.Watermarks(watermarks, lowest, highest);
    WindowHistory windowHistory = history.getWindow(window);
    long windowMillis = config.windows().get(window).lengthMillis();
    // A cohort says nothing of a source that was added after its start. So either that source
    // counts by its watermarks, or only the later cohorts are evidence.
    DeliveryEstimate best = null;
    long maxFrontier = targetFrontier;
    for (int sourceIndex = config.labelSources().size() - 1; sourceIndex >= 0; sourceIndex--) {
      LabelSource source = config.labelSources().get(sourceIndex);
      DeliveryEstimate estimate =
          DeliveryEstimate.compute(
              windowHistory,
              source.startTime(),
              ranges,
              maxFrontier,
              config.completenessThreshold());
      if (estimate != null && (best == null || estimate.frontier() > best.frontier())) {
        best = estimate;
      }
      if (source.startTime() == Times.NONE) {
        break;
      } else if (source.minDelayMillis() < windowMillis) {
        maxFrontier =
            Math.min(maxFrontier, lowest[config.getFeedIndex(sourceIndex, 0)] - windowMillis);
      }
    }
    return best;
  }

  /**
   * Returns the highest watermark, advanced by the time for which it has stood still. Feeds that
   * load old labels together therefore do not lag, and feeds that all pause do.
   */
  private long estimateFeedTime(long time, long[] watermarks) {
    long highest = Arrays.stream(watermarks).max().orElse(Times.NONE);
    if (highest > highestWatermark) {
      highestWatermark = highest;
      highestWatermarkTime = time;
    }
    return highest == Times.NONE ? time : Math.min(time, highest + (time - highestWatermarkTime));
  }

  /** Returns whether the last plan needed the history. */
  boolean isLagging() {
    return lagging;
  }

  /**
   * Gives each lagging feed the lowest watermark of the others, so that no window passes a healthy
   * feed.
   */
  private long[] replaceLaggingWatermarks(long time, long[] watermarks) {
    long laggingBefore = estimateFeedTime(time, watermarks) - lagMillis;
    long replacement =
        Arrays.stream(watermarks)
            .filter(watermark -> watermark >= laggingBefore)
            .min()
            .orElse(laggingBefore);
    return Arrays.stream(watermarks)
        .map(watermark -> watermark >= laggingBefore ? watermark : replacement)
        .toArray();
  }
}
