package labeljoin.core.cut;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;

/**
 * What stays known of a cut for the retention period. Cut 0 is the empty prefix.
 *
 * @param time event time at which the cut was made; it never decreases from release 0.4 on
 * @param frontiers by window index; {@link Times#NONE} at first
 * @param completeness by window index, at its frontier; 0 while that is null
 * @param watermarks by {@link PipelineConfig#getFeedIndex feed index}; {@link Times#NONE} at first
 * @param expiryLag how far deletion was behind {@code time} in releases up to 0.3.1; 0 since
 * @param sourceProgress absent in the cuts of releases up to 0.3.1
 * @param expiry null in cut 0 and in the cuts of releases up to 0.3.1
 * @param configVersion the {@link PipelineConfig#version} by which it was planned, and is joined
 * @param protocolVersion the version whose rules the join follows in it; 0 before {@code
 *     ProtocolVersions.RELEASE_0_4_1}
 */
public record CutSummary(
    long number,
    long time,
    long[] frontiers,
    double[] completeness,
    long[] watermarks,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long expiryLag,
    SourceProgress sourceProgress,
    @Nullable Expiry expiry,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int configVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int protocolVersion) {
  public CutSummary {
    sourceProgress = Objects.requireNonNullElse(sourceProgress, SourceProgress.NONE);
  }

  /** Creates a summary without a protocol version. */
  public CutSummary(
      long number,
      long time,
      long[] frontiers,
      double[] completeness,
      long[] watermarks,
      long expiryLag,
      SourceProgress sourceProgress,
      @Nullable Expiry expiry,
      int configVersion) {
    this(
        number,
        time,
        frontiers,
        completeness,
        watermarks,
        expiryLag,
        sourceProgress,
        expiry,
        configVersion,
        0);
  }

  /** Creates a summary of configuration version 0. */
  public CutSummary(
      long number,
      long time,
      long[] frontiers,
      double[] completeness,
      long[] watermarks,
      long expiryLag,
      SourceProgress sourceProgress,
      @Nullable Expiry expiry) {
    this(number, time, frontiers, completeness, watermarks, expiryLag, sourceProgress, expiry, 0);
  }

  /** Creates a summary without source progress or an expiry. */
  public CutSummary(
      long number,
      long time,
      long[] frontiers,
      double[] completeness,
      long[] watermarks,
      long expiryLag) {
    this(number, time, frontiers, completeness, watermarks, expiryLag, SourceProgress.NONE, null);
  }

  /** Creates a summary without an expiry lag or source progress. */
  public CutSummary(
      long number, long time, long[] frontiers, double[] completeness, long[] watermarks) {
    this(number, time, frontiers, completeness, watermarks, 0);
  }

  /** Returns the watermark of a source partition, which is at least that of its feed. */
  public long getWatermark(PipelineConfig config, int sourceIndex, int partition) {
    List<Long> own = sourceProgress.partitionWatermarks().getOrDefault(sourceIndex, List.of());
    return Math.max(
        watermarks[config.getFeedIndex(sourceIndex, partition)],
        partition < own.size() ? own.get(partition) : Times.NONE);
  }

  public CutSummary withExpiry(@Nullable Expiry newExpiry) {
    return new CutSummary(
        number,
        time,
        frontiers,
        completeness,
        watermarks,
        expiryLag,
        sourceProgress,
        newExpiry,
        configVersion,
        protocolVersion);
  }

  /**
   * Returns this cut with the windows and feeds of {@code config}. Those that were added later have
   * no progress.
   */
  public CutSummary adaptToConfig(PipelineConfig config) {
    int windowCount = config.windows().size();
    return new CutSummary(
        number,
        time,
        Arrays.copyOf(Times.extendArray(frontiers, windowCount), windowCount),
        Arrays.copyOf(completeness, windowCount),
        Times.extendArray(watermarks, config.getFeedCount()),
        expiryLag,
        sourceProgress,
        expiry,
        configVersion,
        protocolVersion);
  }

  /** Returns {@link Expiry#time}, or {@link Times#NONE}. */
  public long getExpiryTime() {
    return expiry == null ? Times.NONE : expiry.time();
  }

  /** Returns the clock's time as far as deletion follows it. It never decreases. */
  public long getDeletionTime() {
    return time - expiryLag;
  }
}
