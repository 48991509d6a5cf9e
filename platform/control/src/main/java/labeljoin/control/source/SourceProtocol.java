package labeljoin.control.source;

import java.util.List;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The messages to the {@link SourceRegistry}. */
public final class SourceProtocol {
  /**
   * The range of a stream, such as a Kafka topic's partition, that a batch covers. The gRPC message
   * {@code StreamRange} describes the components.
   */
  public record StreamRange(
      String stream,
      String streamId,
      int partitionCount,
      long startOffset,
      long endOffset,
      List<Long> rejectedOffsets,
      boolean trustsStart,
      boolean replacesStream,
      boolean truncatesStream,
      String group,
      @Nullable Integer startLeaderEpoch,
      @Nullable Integer endLeaderEpoch,
      boolean skipsRejected) {}

  /** A batch whose labels are durable. */
  public record Report(
      int sourceIndex, int partition, long watermark, @Nullable StreamRange range) {}

  /**
   * What follows from a {@link Report}. If a nullable component is set, the report had no effect.
   *
   * @param resumeOffset the offset, at most the range's start, from which the cluster may lack
   *     messages
   * @param knownStreamId the other id that the cluster has for the stream
   * @param replacesEarlierId whether the stream has had another id
   * @param otherGroup the group that goes on reading the stream
   * @param awaitsResend whether the source has not been resumed since a restore
   * @param resumeLeaderEpoch the epoch under which the reader must validate {@code resumeOffset}
   */
  public record Outcome(
      @Nullable Long resumeOffset,
      @Nullable String knownStreamId,
      boolean replacesEarlierId,
      @Nullable String otherGroup,
      boolean awaitsResend,
      @Nullable Integer resumeLeaderEpoch) {
    /** That of a batch which needs no report. */
    public static final Outcome NONE = new Outcome(null, null, false, null, false, null);
  }

  /** Sets the number of a source's partitions. */
  public record Resize(int sourceIndex, int partitionCount) {}

  /**
   * Ends the hold of a source's watermarks, or only its wait for {@code retiredStream}.
   *
   * @param acceptsRejected whether to end a hold for rejected messages together with a restore's
   * @param rejectedCount the count that the source must have, so that no later rejection is
   *     accepted; null for any
   */
  public record Resume(
      int sourceIndex,
      @Nullable String retiredStream,
      boolean acceptsRejected,
      @Nullable Long rejectedCount) {}

  /** Precedes a source's first label that names an alias. */
  public record AliasUse(int sourceIndex) {}

  /** The aliases of all payments up to {@code watermark} are durable. */
  public record AliasWatermark(long watermark) {}

  public static final Endpoint<Report, Outcome> REPORT =
      new Endpoint<>("source.report", 1, Report.class, Outcome.class, TrafficClass.CONTROL);
  public static final Endpoint<Resize, Empty> RESIZE =
      new Endpoint<>("source.resize", 1, Resize.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<Resume, Empty> RESUME =
      new Endpoint<>("source.resume", 1, Resume.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<AliasUse, Empty> ALIAS_USE =
      new Endpoint<>("source.alias-use", 1, AliasUse.class, Empty.class, TrafficClass.CONTROL);
  public static final Endpoint<AliasWatermark, Empty> ALIAS_WATERMARK =
      new Endpoint<>(
          "source.alias-watermark", 1, AliasWatermark.class, Empty.class, TrafficClass.CONTROL);

  private SourceProtocol() {}
}
