package labeljoin.core.cut;

import java.util.List;
import java.util.Map;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;

/**
 * What a cut knows of the sources besides the watermarks of their feeds. Maps are by source index.
 *
 * @param partitionWatermarks each partition's own, for the sources whose partitions share feeds
 * @param rejectedCounts the messages that connectors have rejected, where there are any
 * @param aliasWatermark the cut has the aliases of all payments up to this time
 * @param aliasedSources the sources that label by alias; none until an alias watermark is sent
 */
public record SourceProgress(
    Map<Integer, List<Long>> partitionWatermarks,
    Map<Integer, Long> rejectedCounts,
    long aliasWatermark,
    List<Integer> aliasedSources) {
  public static final SourceProgress NONE =
      new SourceProgress(Map.of(), Map.of(), Times.NONE, List.of());

  public long getRejectedCount(int sourceIndex) {
    return rejectedCounts.getOrDefault(sourceIndex, 0L);
  }

  /** Returns the highest frontier that the alias watermark allows for a window. */
  public long getMaxFrontier(PipelineConfig config, int windowIndex) {
    long windowMillis = config.windows().get(windowIndex).lengthMillis();
    return aliasedSources.stream()
            .anyMatch(index -> config.labelSources().get(index).minDelayMillis() < windowMillis)
        ? aliasWatermark
        : Long.MAX_VALUE;
  }
}
