package labeljoin.node.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;

/** Names the label sources whose missing or old watermarks hold back a frontier. */
final class WatermarkWaits {
  /** A lag counts once it exceeds both of these. A smaller one is normal between two batches. */
  private static final int MIN_LAG_INTERVAL_COUNT = 4;

  private static final long MIN_LAG_WALL_MILLIS = 10_000;

  private WatermarkWaits() {}

  /** Returns the event time by which a watermark or a model may lag without being reported. */
  static long getNormalLagMillis(PipelineConfig config) {
    return Math.max(
        MIN_LAG_INTERVAL_COUNT * config.trainingIntervalMillis(),
        (long) (MIN_LAG_WALL_MILLIS * config.clockSpeed()));
  }

  static boolean hasCurrentWindow(PipelineConfig config, CutSummary cut) {
    return IntStream.range(0, config.windows().size())
        .anyMatch(index -> !isWindowLagging(config, cut, index));
  }

  private static boolean isWindowLagging(PipelineConfig config, CutSummary cut, int index) {
    return cut.frontiers()[index]
        < cut.time() - getNormalLagMillis(config) - config.windows().get(index).lengthMillis();
  }

  /** Returns one sentence for each such source, which names the partitions of its slowest feed. */
  static List<WaitReason> listReasons(PipelineConfig config, SourceStates sources, CutSummary cut) {
    long oldestCurrentTime = cut.time() - getNormalLagMillis(config);
    List<WaitReason> reasons = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      PipelineConfig.LabelSource source = config.labelSources().get(sourceIndex);
      int firstFeed = config.getFeedIndex(sourceIndex, 0);
      int partition =
          IntStream.range(0, source.partitionCount())
              .boxed()
              .min(Comparator.comparingLong(index -> cut.watermarks()[firstFeed + index]))
              .orElseThrow();
      long watermark = cut.watermarks()[firstFeed + partition];
      List<String> windows = listLaggingWindows(config, cut, source);
      if (watermark < oldestCurrentTime && !windows.isEmpty()) {
        int partitionCount = sources.getSource(sourceIndex).getPartitionCount();
        reasons.add(
            (watermark == Times.NONE
                    ? WaitReason.Code.WATERMARK_MISSING
                    : WaitReason.Code.WATERMARK_LAGGING)
                .createReason(
                    source.name(),
                    IntStream.iterate(
                            partition,
                            next -> next < partitionCount,
                            next -> next + source.partitionCount())
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" or ")),
                    (windows.size() == 1 ? "window " : "windows ") + String.join(", ", windows),
                    watermark == Times.NONE ? "" : Times.formatTime(watermark)));
      }
    }
    return reasons;
  }

  /** Returns the names of the windows that {@code source} counts for and whose frontier lags. */
  private static List<String> listLaggingWindows(
      PipelineConfig config, CutSummary cut, PipelineConfig.LabelSource source) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < config.windows().size(); index++) {
      PipelineConfig.Window window = config.windows().get(index);
      if (source.minDelayMillis() < window.lengthMillis() && isWindowLagging(config, cut, index)) {
        names.add(window.name());
      }
    }
    return names;
  }
}
