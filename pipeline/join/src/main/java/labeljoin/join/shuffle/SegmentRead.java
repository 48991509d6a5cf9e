package labeljoin.join.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import labeljoin.core.log.Segment;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * The progress of fetching one segment's entries for some hash ranges. Used on the joiner's loop.
 */
final class SegmentRead {
  /** The rows of a batch entry are usually at most this much larger than it is. */
  private static final double EXPANSION_FACTOR = 2.5;

  final long cutNumber;
  final Segment segment;
  final List<HashRange> ranges;

  /** Whether its cut is so old that no failover waits for it, so that it yields to scoring. */
  final boolean catchUp;

  /** See {@link ShuffleProtocol.Read}. */
  final boolean includesScoredTimes;

  final Queue<ShuffleProtocol.Part> parts = new ArrayDeque<>();

  /** The holders that failed since the last progress or the last pause. */
  final List<String> failedHolderIds = new ArrayList<>(0);

  long nextOffset;
  @Nullable String holderId;
  boolean inFlight;
  boolean discarded;
  int timeoutCount;

  /** How many times in a row every holder has failed. */
  int failedRoundCount;

  long retryMillis = Long.MIN_VALUE;

  SegmentRead(
      long cutNumber,
      Segment segment,
      List<HashRange> ranges,
      boolean catchUp,
      boolean includesScoredTimes) {
    this.includesScoredTimes = includesScoredTimes;
    this.catchUp = catchUp;
    this.cutNumber = cutNumber;
    this.segment = segment;
    this.ranges = ranges;
    nextOffset = segment.startOffset();
  }

  boolean isFetched() {
    return nextOffset >= segment.endOffset();
  }

  /** Returns the expected size of the entries that remain to be fetched. */
  long estimateRemainingBytes() {
    long slotCount = 0;
    for (HashRange range : ranges) {
      slotCount += range.getSlotCount();
    }
    return 64
        + (long)
            (EXPANSION_FACTOR
                * (segment.endOffset() - nextOffset)
                * slotCount
                / HashRange.SLOT_COUNT);
  }
}
