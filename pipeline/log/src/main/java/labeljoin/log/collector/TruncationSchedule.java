package labeljoin.log.collector;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.Segment;
import labeljoin.log.protocol.LogProtocol.StreamOffsets;

/**
 * Maps checkpointed cuts to the offsets at which one group's streams may be truncated.
 *
 * <p>The log leaves a joiner on its disk the space for a few cuts. So consecutive points are at
 * most about one cut's bytes apart, however large the backlog (journal/decisions/disk-space.md).
 */
final class TruncationSchedule {
  /** Offsets that the cuts up to {@code cutNumber} cover. */
  private static final class Point {
    final long cutNumber;
    final long createdMillis;

    /** The value of {@link TruncationSchedule#coveredBytes} at its creation. */
    final long coveredBytes;

    /** The streams that are still to be truncated. */
    final NavigableMap<String, Long> offsets = new TreeMap<>();

    long checkpointedMillis = Long.MAX_VALUE;

    Point(long cutNumber, long createdMillis, long coveredBytes) {
      this.cutNumber = cutNumber;
      this.createdMillis = createdMillis;
      this.coveredBytes = coveredBytes;
    }
  }

  private static final int TARGET_POINT_COUNT = 32;
  private static final int POINTS_PER_SLACK = 5;
  private static final int POINTS_PER_FULL_CUT = 16;

  private final OffsetPages offsets;

  /** Each has all retained streams, so any one can be removed in favor of the next. */
  private final List<Point> points = new ArrayList<>();

  /** Points of the cuts of earlier terms. Each has only the streams of one cut. */
  private final List<Point> inheritedPoints = new ArrayList<>();

  /** The bytes that this term's segments have covered. */
  private long coveredBytes;

  private boolean grewSinceLastPoint = true;

  TruncationSchedule(OffsetPages offsets) {
    this.offsets = offsets;
  }

  void recordSegment(Segment segment) {
    coveredBytes += segment.endOffset() - segment.startOffset();
    grewSinceLastPoint = true;
  }

  /** Adds the group's {@code segments} of a cut of an earlier term. Call it in cut order. */
  void addInheritedCut(long cutNumber, List<Segment> segments) {
    // The previous term may have ended between a checkpoint and its truncation.
    Point start = new Point(cutNumber - 1, 0, 0);
    Point end = new Point(cutNumber, 0, 0);
    for (Segment segment : segments) {
      start.offsets.put(segment.streamId(), segment.startOffset());
      end.offsets.put(segment.streamId(), segment.endOffset());
    }
    inheritedPoints.addAll(List.of(start, end));
  }

  /**
   * Adds a point with the covered offsets, which the cuts up to {@code cutNumber} include. The cuts
   * of a backlog follow each other without delay, so their bytes make a point due too.
   */
  void addPointIfDue(long cutNumber, long nowMillis, LogLimits limits) {
    boolean due =
        points.isEmpty()
            || nowMillis - points.getLast().createdMillis
                >= limits.truncationSlackMillis() / POINTS_PER_SLACK
            || coveredBytes - points.getLast().coveredBytes
                >= limits.maxCutBytes() / POINTS_PER_FULL_CUT;
    if (!grewSinceLastPoint || !due) {
      return;
    }
    if (points.size() >= TARGET_POINT_COUNT) {
      removeDensestPoint(limits.maxCutBytes());
    }
    Point point = new Point(cutNumber, nowMillis, coveredBytes);
    offsets
        .getOffsets()
        .forEach(
            (streamId, stream) -> {
              if (stream.covered() != stream.truncated()) {
                point.offsets.put(streamId, stream.covered());
              }
            });
    points.add(point);
    grewSinceLastPoint = false;
  }

  /** See {@link GroupProgress#advanceTruncation}. */
  int truncateStreams(long checkpointedCut, long nowMillis, long slackMillis, int maxPageCount) {
    int previousPageCount = offsets.getChangedPageCount();
    for (List<Point> queue : List.of(inheritedPoints, points)) {
      for (Point point : queue) {
        if (point.cutNumber > checkpointedCut) {
          break;
        }
        point.checkpointedMillis = Math.min(point.checkpointedMillis, nowMillis);
      }
      while (!queue.isEmpty()
          && queue.getFirst().checkpointedMillis <= nowMillis - slackMillis
          && offsets.getChangedPageCount() - previousPageCount < maxPageCount) {
        Map.Entry<String, Long> stream = queue.getFirst().offsets.pollFirstEntry();
        if (stream == null) {
          queue.removeFirst();
        } else {
          truncateStream(stream.getKey(), stream.getValue());
        }
      }
    }
    return offsets.getChangedPageCount() - previousPageCount;
  }

  private void truncateStream(String streamId, long offset) {
    StreamOffsets current = offsets.get(streamId);
    if (offset > current.truncated() && offset <= current.covered()) {
      offsets.put(streamId, new StreamOffsets(current.covered(), offset));
    }
  }

  /**
   * A long outage of the join makes the points sparser. They become more numerous only if no
   * point's neighbors are within {@code maxGapBytes}.
   */
  private void removeDensestPoint(long maxGapBytes) {
    IntStream.range(1, points.size() - 1)
        .filter(
            index ->
                points.get(index + 1).coveredBytes - points.get(index - 1).coveredBytes
                    <= maxGapBytes)
        .boxed()
        .min(
            Comparator.comparingLong(
                index -> points.get(index + 1).createdMillis - points.get(index - 1).createdMillis))
        .ifPresent(index -> points.remove(index.intValue()));
  }
}
