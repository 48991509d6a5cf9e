package labeljoin.control.cut;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.WatermarkGenerations;
import labeljoin.core.record.LabelSource;

/**
 * Clamps watermarks to the agreed time, by feed index.
 *
 * <p>Scorers clamp watermarks to the same time, so this is the second defense: without a
 * controller, two with equally fast clocks can log one from the future. It is clamped once, when it
 * is first reported: if it rose with the clock afterwards, silence would advance it. The bound
 * allows for ordinary skew and for a slow zone while the time is unknown, and a cut still shows no
 * watermark after its own time.
 *
 * @param reported the highest values that the log has reported, with their {@link
 *     WatermarkGenerations generations}
 * @param accepted what counts of them
 */
record WatermarkClamp(long[] reported, long[] accepted) {
  /** Adds the feeds of new sources. */
  WatermarkClamp extendFeeds(int feedCount) {
    return new WatermarkClamp(
        Times.extendArray(reported, feedCount), Times.extendArray(accepted, feedCount));
  }

  WatermarkClamp addReport(long[] watermarks, long upperBound) {
    long[] nextReported = reported.clone();
    long[] nextAccepted = accepted.clone();
    // A copy of the data directories may have logged for a source that its metadata lacks.
    for (int feed = 0; feed < Math.min(watermarks.length, reported.length); feed++) {
      if (watermarks[feed] > reported[feed]) {
        nextReported[feed] = watermarks[feed];
        long time = WatermarkGenerations.decodeTime(watermarks[feed]);
        nextAccepted[feed] = Math.max(accepted[feed], Math.min(time, upperBound));
      }
    }
    return new WatermarkClamp(nextReported, nextAccepted);
  }

  /** Adds watermarks that the controller has derived, and has bounded already. */
  WatermarkClamp addDerived(long[] watermarks) {
    long[] nextAccepted = accepted.clone();
    for (int feed = 0; feed < watermarks.length; feed++) {
      nextAccepted[feed] = Math.max(accepted[feed], watermarks[feed]);
    }
    return new WatermarkClamp(reported, nextAccepted);
  }

  /** Returns the next generation for each feed whose logged watermark was lowered. */
  WatermarkGenerations getGenerations() {
    int[] generations = new int[reported.length];
    for (int feed = 0; feed < reported.length; feed++) {
      boolean lowered = WatermarkGenerations.decodeTime(reported[feed]) > accepted[feed];
      generations[feed] =
          Math.min(
              WatermarkGenerations.decodeGeneration(reported[feed]) + (lowered ? 1 : 0),
              WatermarkGenerations.MAX_GENERATION);
    }
    return new WatermarkGenerations(generations);
  }

  /** Returns the watermarks of a cut at {@code time}. */
  long[] getWatermarks(long time) {
    return Arrays.stream(accepted).map(watermark -> Math.min(watermark, time)).toArray();
  }

  /** Names each feed whose newest logged watermark is after {@code time}. */
  List<WaitReason> describeStalledFeeds(PipelineConfig config, long time) {
    List<WaitReason> descriptions = new ArrayList<>();
    int feed = 0;
    for (LabelSource source : config.labelSources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++, feed++) {
        long reportedTime = WatermarkGenerations.decodeTime(reported[feed]);
        if (reportedTime > accepted[feed] && reportedTime > time) {
          descriptions.add(
              WaitReason.Code.WATERMARK_LOWERED.createReason(
                  Times.formatTime(reportedTime), source.name(), partition));
        }
      }
    }
    return descriptions;
  }

  /** Returns the time from which a cut shows every accepted watermark in full. */
  long getHighestAccepted() {
    return Arrays.stream(accepted).max().orElse(Times.NONE);
  }
}
