package labeljoin.control.source;

import java.util.Arrays;
import java.util.List;
import labeljoin.control.source.PartitionFacts.Hold;
import labeljoin.control.source.PartitionFacts.Position;
import labeljoin.core.config.Times;

/**
 * Derives watermarks from a source's facts. What is unknown counts as {@link Times#NONE}.
 *
 * <ul>
 *   <li>A partition's streams give it the lowest of their watermarks. A watermark that was sent
 *       without a range is its sender's own statement, and counts if it is higher.
 *   <li>Neither passes the partition's {@link Hold}.
 *   <li>A feed has the lowest watermark of its partitions.
 *   <li>After a restore, nothing counts until an operator resumes the source.
 * </ul>
 *
 * <p>A result falls when the source gains a partition, a stream or a hold. A cut keeps each feed's
 * highest.
 */
final class SourceWatermarks {
  private SourceWatermarks() {}

  /** Returns the watermark of each partition. */
  static long[] derivePartitionWatermarks(SourceFacts source) {
    long[] watermarks = new long[source.getPartitionCount()];
    if (source.header().awaitsResend()) {
      Arrays.fill(watermarks, Times.NONE);
      return watermarks;
    }
    List<String> streams = listStreams(source);
    // The labels of a removed partition now belong to any of the others.
    long removedLimit =
        source.partitions().stream()
            .skip(watermarks.length)
            .mapToLong(SourceWatermarks::getHoldLimit)
            .reduce(Long.MAX_VALUE, Math::min);
    for (int index = 0; index < watermarks.length; index++) {
      PartitionFacts partition = source.getPartition(index);
      long streamed = partition.positions().isEmpty() ? Times.NONE : Long.MAX_VALUE;
      for (String stream : streams) {
        streamed = Math.min(streamed, deriveStreamWatermark(source, stream, index));
      }
      watermarks[index] =
          Math.min(
              Math.max(partition.directWatermark(), streamed),
              Math.min(removedLimit, getHoldLimit(partition)));
    }
    return watermarks;
  }

  /** Folds the watermarks of partitions: partition N belongs to feed N mod {@code feedCount}. */
  static long[] deriveFeedWatermarks(long[] partitionWatermarks, int feedCount) {
    long[] watermarks = Arrays.copyOf(partitionWatermarks, feedCount);
    for (int index = feedCount; index < partitionWatermarks.length; index++) {
      watermarks[index % feedCount] =
          Math.min(watermarks[index % feedCount], partitionWatermarks[index]);
    }
    return watermarks;
  }

  static List<String> listStreams(SourceFacts source) {
    return source.streamPositions().map(Position::stream).distinct().toList();
  }

  /**
   * Returns the time up to which {@code stream} has no more labels for {@code partition}. A stream
   * that lacked the partition at its last report to partition 0 may have got it since.
   */
  static long deriveStreamWatermark(SourceFacts source, String stream, int partition) {
    Position own = source.getPartition(partition).findPosition(stream);
    if (own != null) {
      return source.isCurrent(own) ? own.watermark() : Times.NONE;
    }
    Position first = source.getPartition(0).findPosition(stream);
    return first != null && first.partitionCount() <= partition ? first.watermark() : Times.NONE;
  }

  private static long getHoldLimit(PartitionFacts partition) {
    Hold hold = partition.hold();
    return hold == null ? Long.MAX_VALUE : hold.watermark();
  }
}
