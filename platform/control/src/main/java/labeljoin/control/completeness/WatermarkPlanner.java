package labeljoin.control.completeness;

import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.record.LabelSource;

/**
 * Plans frontiers from watermarks alone: a window closes when every feed that counts is past it.
 */
public final class WatermarkPlanner implements FrontierPlanner {
  private PipelineConfig config;

  public WatermarkPlanner(PipelineConfig config) {
    this.config = config;
  }

  @Override
  public void setConfig(PipelineConfig config) {
    this.config = config;
  }

  @Override
  public Plan planFrontiers(
      CutSummary previous, long time, long[] watermarks, SourceProgress progress, boolean exact) {
    long[] frontiers = previous.frontiers().clone();
    double[] completeness = previous.completeness().clone();
    for (int window = 0; window < frontiers.length; window++) {
      long candidate = computeFrontier(window, time, watermarks, progress);
      if (shouldAdvance(frontiers[window], candidate, exact)) {
        frontiers[window] = candidate;
        completeness[window] = 1;
      }
    }
    return new Plan(frontiers, completeness);
  }

  /** Returns the highest frontier that the watermarks prove complete, or {@link Times#NONE}. */
  long computeFrontier(int windowIndex, long time, long[] watermarks, SourceProgress progress) {
    long windowMillis = config.windows().get(windowIndex).lengthMillis();
    long lowestTime = time;
    int feedIndex = 0;
    for (LabelSource source : config.labelSources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++, feedIndex++) {
        if (source.minDelayMillis() < windowMillis) {
          lowestTime = Math.min(lowestTime, watermarks[feedIndex]);
        }
      }
    }
    return lowestTime == Times.NONE
        ? Times.NONE
        : Math.min(lowestTime - windowMillis, progress.getMaxFrontier(config, windowIndex));
  }

  /** Joiners keep every frontier change, so only a flush may cause a small one. */
  boolean shouldAdvance(long frontier, long candidate, boolean exact) {
    return candidate > frontier
        && (exact
            || frontier == Times.NONE
            || candidate - frontier >= config.trainingIntervalMillis() / 4);
  }
}
