package labeljoin.node.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;

/** Names the label sources whose missing or old watermarks hold back a frontier. */
public final class WatermarkWaits {
  /** A lag counts once it exceeds both of these. A smaller one is normal between two batches. */
  private static final int MIN_LAG_INTERVAL_COUNT = 4;

  private static final long MIN_LAG_WALL_MILLIS = 10_000;
  private static final int MAX_NAMED_PARTITION_COUNT = 4;

  private WatermarkWaits() {}

  /** Returns the event time by which a watermark or a model may lag without being reported. */
  static long getNormalLagMillis(PipelineConfig config) {
    return Math.max(
        MIN_LAG_INTERVAL_COUNT * config.trainingIntervalMillis(),
        (long) (MIN_LAG_WALL_MILLIS * config.clockSpeed()));
  }

  static boolean hasCurrentWindow(PipelineConfig config, CutSummary cut) {
    CutSummary adapted = cut.adaptToConfig(config);
    return IntStream.range(0, config.windows().size())
        .anyMatch(index -> !isWindowLagging(config, adapted, index));
  }

  private static boolean isWindowLagging(PipelineConfig config, CutSummary cut, int index) {
    return cut.frontiers()[index] < getOldestCurrentFrontier(config, cut, index);
  }

  private static long getOldestCurrentFrontier(PipelineConfig config, CutSummary cut, int index) {
    return cut.time() - getNormalLagMillis(config) - config.windows().get(index).lengthMillis();
  }

  /** Returns the partitions of a source that hold back a window, slowest first. */
  public static List<Integer> listBlockingPartitions(
      PipelineConfig config, SourceStates sources, CutSummary cut, int sourceIndex) {
    return IntStream.range(0, sources.getSource(sourceIndex).getPartitionCount())
        .filter(partition -> !listHeldWindows(config, cut, sourceIndex, partition).isEmpty())
        .boxed()
        .sorted(
            Comparator.comparingLong(partition -> cut.getWatermark(config, sourceIndex, partition)))
        .toList();
  }

  /** Names the slowest few such partitions of each source, and the aliases if they lag. */
  static List<WaitReason> listReasons(PipelineConfig config, SourceStates sources, CutSummary cut) {
    List<WaitReason> reasons = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < config.labelSources().size(); sourceIndex++) {
      String name = config.labelSources().get(sourceIndex).name();
      List<Integer> partitions = listBlockingPartitions(config, sources, cut, sourceIndex);
      for (int partition : partitions.stream().limit(MAX_NAMED_PARTITION_COUNT).toList()) {
        String windows = formatWindows(listHeldWindows(config, cut, sourceIndex, partition));
        long watermark = cut.getWatermark(config, sourceIndex, partition);
        reasons.add(
            watermark == Times.NONE
                ? WaitReason.Code.WATERMARK_MISSING.createReason(name, partition, windows)
                : WaitReason.Code.WATERMARK_LAGGING.createReason(
                    name, partition, windows, Times.formatTime(watermark)));
      }
    }
    long aliasWatermark = cut.sourceProgress().aliasWatermark();
    List<String> windows =
        listLaggingWindows(
            config,
            cut,
            index ->
                cut.sourceProgress().getMaxFrontier(config, index)
                    < getOldestCurrentFrontier(config, cut, index));
    if (aliasWatermark != Times.NONE && !windows.isEmpty()) {
      reasons.add(
          WaitReason.Code.ALIAS_WATERMARK_LAGGING.createReason(
              formatWindows(windows), Times.formatTime(aliasWatermark)));
    }
    return reasons;
  }

  /**
   * Returns the names of the lagging windows that a partition counts for, and whose lag it explains
   * at least half of. A watermark that is far ahead of a frontier does not hold it back.
   */
  private static List<String> listHeldWindows(
      PipelineConfig config, CutSummary cut, int sourceIndex, int partition) {
    long watermark = cut.getWatermark(config, sourceIndex, partition);
    if (watermark >= cut.time() - getNormalLagMillis(config)) {
      return List.of();
    }
    long minDelayMillis = config.labelSources().get(sourceIndex).minDelayMillis();
    return listLaggingWindows(
        config,
        cut,
        index -> {
          long lengthMillis = config.windows().get(index).lengthMillis();
          long frontier = cut.frontiers()[index];
          return minDelayMillis < lengthMillis
              && (frontier == Times.NONE
                  || watermark <= (frontier + lengthMillis + cut.time()) / 2);
        });
  }

  private static List<String> listLaggingWindows(
      PipelineConfig config, CutSummary cut, IntPredicate isSelected) {
    return config.listWindowsByLength().stream()
        .filter(index -> isSelected.test(index) && isWindowLagging(config, cut, index))
        .map(index -> config.windows().get(index).name())
        .toList();
  }

  private static String formatWindows(List<String> names) {
    return (names.size() == 1 ? "window " : "windows ") + String.join(", ", names);
  }
}
