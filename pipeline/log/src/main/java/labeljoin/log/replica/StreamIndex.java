package labeljoin.log.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import labeljoin.log.protocol.RangeSet;
import labeljoin.log.protocol.RangeSet.Range;
import labeljoin.log.wal.ChunkLocation;
import labeljoin.log.wal.WalFile;
import labeljoin.log.wal.WalReader;
import org.jspecify.annotations.Nullable;

/**
 * What this replica has fsynced of one stream, and where. Chunks may arrive in any order, so there
 * may be gaps. One entry describes a run of chunks, which keeps the index at about 0.1% of the
 * data.
 */
final class StreamIndex {
  /** Consecutive chunks in one file range, which also holds frames of other streams. */
  private static final class Extent {
    final WalFile file;
    final long startPosition;
    long endPosition;
    long endOffset;

    /** The highest offset in this extent at which a call ends, or 0. */
    long callEnd;

    Extent(WalFile file, long startPosition) {
      this.file = file;
      this.startPosition = startPosition;
    }
  }

  private final String streamId;
  private final long groupId;
  private final TreeMap<Long, Extent> extentsByOffset = new TreeMap<>();
  private final RangeSet lostRanges = new RangeSet();

  /** The offsets that need no repair: stored, truncated or declared lost. */
  private RangeSet heldRanges = new RangeSet();

  private long truncatedOffset;

  StreamIndex(String streamId, long groupId) {
    this.streamId = streamId;
    this.groupId = groupId;
  }

  String getStreamId() {
    return streamId;
  }

  long getGroupId() {
    return groupId;
  }

  long getTruncatedOffset() {
    return truncatedOffset;
  }

  /** Returns the length of the prefix without a gap. */
  long getPrefixLength() {
    return heldRanges.findEnd(0);
  }

  @Nullable Range findFirstGap(Range range) {
    return heldRanges.findFirstGap(range);
  }

  List<Range> listRanges() {
    return heldRanges.toList();
  }

  /** Ignores a chunk that is already held. */
  void addChunk(WalFile file, ChunkLocation chunk, int maxExtentBytes) {
    if (heldRanges.findEnd(chunk.startOffset()) >= chunk.endOffset()) {
      return;
    }
    heldRanges.add(chunk.startOffset(), chunk.endOffset());
    Map.Entry<Long, Extent> previous = extentsByOffset.lowerEntry(chunk.startOffset());
    Extent extent = previous == null ? null : previous.getValue();
    if (extent == null || !canExtend(extent, file, chunk, maxExtentBytes)) {
      extent = new Extent(file, chunk.startPosition());
      extentsByOffset.put(chunk.startOffset(), extent);
      file.addExtentCount(1);
    }
    extent.endPosition = chunk.endPosition();
    extent.endOffset = chunk.endOffset();
    if (chunk.endsCall()) {
      extent.callEnd = chunk.endOffset();
    }
  }

  private static boolean canExtend(
      Extent extent, WalFile file, ChunkLocation chunk, int maxExtentBytes) {
    return extent.file.equals(file)
        && extent.endOffset == chunk.startOffset()
        && extent.endPosition <= chunk.startPosition()
        && chunk.endPosition() - extent.startPosition <= maxExtentBytes
        && file.isIntact(extent.startPosition, chunk.startPosition());
  }

  void addLostRange(long startOffset, long endOffset) {
    lostRanges.add(startOffset, endOffset);
    heldRanges.add(startOffset, endOffset);
  }

  void truncatePrefix(long offset) {
    if (offset <= truncatedOffset) {
      return;
    }
    truncatedOffset = offset;
    heldRanges.add(0, offset);
    while (!extentsByOffset.isEmpty()
        && extentsByOffset.firstEntry().getValue().endOffset <= offset) {
      extentsByOffset.pollFirstEntry().getValue().file.addExtentCount(-1);
    }
  }

  /** Forgets the chunks that {@code file} holds. */
  void removeFile(WalFile file) {
    int oldCount = extentsByOffset.size();
    if (extentsByOffset.values().removeIf(extent -> extent.file.equals(file))) {
      file.addExtentCount(extentsByOffset.size() - oldCount);
      heldRanges = new RangeSet();
      heldRanges.add(0, truncatedOffset);
      heldRanges.addAll(lostRanges.toList());
      extentsByOffset.forEach(
          (startOffset, extent) -> heldRanges.add(startOffset, extent.endOffset));
    }
  }

  /** Returns the end of the last whole call in the prefix. */
  long findLastCallEnd() {
    for (Extent extent :
        extentsByOffset.headMap(getPrefixLength(), false).descendingMap().values()) {
      if (extent.callEnd > 0) {
        return Math.max(extent.callEnd, truncatedOffset);
      }
    }
    return truncatedOffset;
  }

  /**
   * Returns call ends after {@code fromOffset}: the first known one, and the last within each of
   * {@code minBytes}, twice that and so on up to {@code maxBytes}.
   */
  List<Long> listCallEnds(long fromOffset, long minBytes, long maxBytes) {
    TreeSet<Long> callEnds = new TreeSet<>();
    long limitBytes = minBytes;
    long previousEnd = 0;
    for (Extent extent : getExtentsFrom(fromOffset).values()) {
      if (extent.callEnd <= fromOffset) {
        continue;
      }
      previousEnd = previousEnd == 0 ? extent.callEnd : previousEnd;
      for (; limitBytes <= maxBytes && extent.callEnd - fromOffset > limitBytes; limitBytes *= 2) {
        callEnds.add(previousEnd);
      }
      if (limitBytes > maxBytes) {
        break;
      }
      previousEnd = extent.callEnd;
    }
    return List.copyOf(callEnds);
  }

  /** Returns the first part of {@code range} that is not declared lost, or null. */
  @Nullable Range findReadableRange(Range range) {
    return lostRanges.findFirstGap(range);
  }

  /**
   * Returns the spans of the stored chunks from the start of {@code range} up to its first gap, and
   * at most {@code maxSpanCount}.
   */
  List<WalReader.Span> listSpans(Range range, int maxSpanCount) {
    List<WalReader.Span> spans = new ArrayList<>();
    long offset = range.start();
    for (Map.Entry<Long, Extent> entry : getExtentsFrom(offset).entrySet()) {
      Extent extent = entry.getValue();
      if (spans.size() == maxSpanCount
          || offset >= range.end()
          || entry.getKey() > offset
          || extent.endOffset <= offset) {
        break;
      }
      spans.add(
          new WalReader.Span(
              extent.file.getId(), extent.startPosition, extent.endPosition, extent.endOffset));
      offset = extent.endOffset;
    }
    return spans;
  }

  private NavigableMap<Long, Extent> getExtentsFrom(long offset) {
    Long first = extentsByOffset.floorKey(offset);
    return extentsByOffset.tailMap(first == null ? offset : first, true);
  }
}
