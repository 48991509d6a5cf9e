package labeljoin.log.protocol;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.NodeContext;

/**
 * The content of a {@link StreamKind#WATERMARKS} stream, and operations on arrays of watermarks.
 *
 * <pre>
 * update: feed index (i32) | watermark (i64)
 * </pre>
 */
public final class Watermarks {
  private static final int UPDATE_BYTES = 12;

  private Watermarks() {}

  public static long[] createEmpty(NodeContext context) {
    long[] watermarks = new long[context.getCluster().config().getFeedCount()];
    Arrays.fill(watermarks, Times.NONE);
    return watermarks;
  }

  public static byte[] encodeUpdate(int feedIndex, long watermark) {
    ByteWriter writer = new ByteWriter(UPDATE_BYTES);
    writer.writeInt(feedIndex);
    writer.writeLong(watermark);
    return writer.getArray();
  }

  /** Changes and returns {@code watermarks}, or a longer copy if an update has a new feed. */
  public static long[] applyUpdates(byte[] updates, long[] watermarks) {
    long[] result = watermarks;
    ByteReader reader = new ByteReader(updates);
    while (reader.getRemaining() > 0) {
      int feedIndex = Objects.checkIndex(reader.readInt(), PipelineConfig.MAX_FEED_COUNT);
      result = Times.extendArray(result, feedIndex + 1);
      result[feedIndex] = Math.max(result[feedIndex], reader.readLong());
    }
    return result;
  }

  /** An array has no element for an added feed until that has a watermark. */
  public static long getWatermark(long[] watermarks, int feedIndex) {
    return feedIndex < watermarks.length ? watermarks[feedIndex] : Times.NONE;
  }

  /** Returns the element-wise maximum as a new array. */
  public static long[] merge(long[] first, long[] second) {
    return IntStream.range(0, Math.max(first.length, second.length))
        .mapToLong(index -> Math.max(getWatermark(first, index), getWatermark(second, index)))
        .toArray();
  }
}
