package labeljoin.control.completeness;

import java.util.Arrays;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;

/**
 * The label time from which each feed has delivered by itself: that of its first label, or its
 * first current watermark.
 *
 * <p>An import sends all labels of a source to one partition, and up to release 0.3.0 it did not
 * say so. In a history of such a release, labels therefore show a partition's share only from the
 * start of the source's second feed. In any other, every feed starts at {@link Times#NONE}.
 *
 * @param startTimes by feed index; {@link #NEVER} before the start
 * @param watermarks those of the last merged cut
 */
record FeedStarts(long[] startTimes, long[] watermarks) {
  static final long NEVER = Long.MAX_VALUE;

  /** An older watermark may be that of one imported file among several. */
  private static final long MAX_CURRENT_AGE_MILLIS = 86_400_000;

  static FeedStarts create(int feedCount, long startTime) {
    FeedStarts starts = new FeedStarts(new long[feedCount], new long[feedCount]);
    Arrays.fill(starts.startTimes, startTime);
    Arrays.fill(starts.watermarks, Times.NONE);
    return starts;
  }

  /** Records a delivery at {@code time}. A label behind its watermark counts at the watermark. */
  void addDelivery(int feedIndex, long time) {
    startTimes[feedIndex] = Math.min(startTimes[feedIndex], Math.max(time, watermarks[feedIndex]));
  }

  /** Adds {@code batch}, which holds the labels after the last merged cut up to {@code end}. */
  void merge(FeedStarts batch, CutSummary end) {
    for (int feedIndex = 0; feedIndex < startTimes.length; feedIndex++) {
      addDelivery(feedIndex, batch.startTimes[feedIndex]);
      watermarks[feedIndex] = end.watermarks()[feedIndex];
      if (watermarks[feedIndex] >= end.time() - MAX_CURRENT_AGE_MILLIS) {
        addDelivery(feedIndex, watermarks[feedIndex]);
      }
    }
  }

  /** Returns the second-earliest start of the feeds in {@code [fromIndex, toIndex)}. */
  long getSecondStartTime(int fromIndex, int toIndex) {
    return Arrays.stream(startTimes, fromIndex, toIndex).sorted().skip(1).findFirst().orElse(NEVER);
  }
}
