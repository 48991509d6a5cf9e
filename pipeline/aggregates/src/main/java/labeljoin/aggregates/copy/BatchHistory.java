package labeljoin.aggregates.copy;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The last batches that a copy has received, from which its peers repair what they missed. They are
 * copied to segments that are reused, since each would otherwise survive a garbage collection.
 */
final class BatchHistory {
  /** A peer that was away for longer catches up from the cuts. */
  private static final long MAX_AGE_MILLIS = 60_000;

  private static final int OVERHEAD_BYTES = 96;
  private static final int MAX_REPLY_BYTES = 256 << 10;
  private static final int MAX_SEGMENT_BYTES = 256 << 10;
  private static final int MIN_SEGMENT_COUNT = 16;

  private record Arrival(long id, long monotonicMillis, ByteWriter segment, int start, int end) {
    int getByteCount() {
      return end - start + OVERHEAD_BYTES;
    }
  }

  private final long incarnation;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<Arrival> arrivalsById = new Long2ObjectOpenHashMap<>();
  private ByteWriter openSegment = new ByteWriter(0);
  private @Nullable ByteWriter spareSegment;

  /** The number of batches that were ever added. */
  private long endPosition;

  private long byteCount;
  private long maxBytes;

  BatchHistory(long incarnation) {
    this.incarnation = incarnation;
  }

  long getIncarnation() {
    return incarnation;
  }

  long getEndPosition() {
    return endPosition;
  }

  long getByteCount() {
    return byteCount;
  }

  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean containsBatch(long id) {
    return arrivalsById.containsKey(id);
  }

  /** Returns false, and adds nothing, if it has that batch. */
  boolean addBatch(long id, List<byte[]> sections, long monotonicMillis) {
    if (containsBatch(id)) {
      return false;
    }
    int length = 0;
    for (byte[] section : sections) {
      length += section.length;
    }
    if (length > openSegment.getArray().length - openSegment.getSize()) {
      openSegment = takeSegment(length);
    }
    int start = openSegment.getSize();
    sections.forEach(openSegment::writeBytes);
    Arrival arrival = new Arrival(id, monotonicMillis, openSegment, start, start + length);
    arrivals.addLast(arrival);
    arrivalsById.put(id, arrival);
    endPosition++;
    byteCount += arrival.getByteCount();
    dropOldBatches(monotonicMillis);
    return true;
  }

  private ByteWriter takeSegment(int minBytes) {
    ByteWriter spare = spareSegment;
    spareSegment = null;
    if (spare != null && spare.getArray().length >= minBytes) {
      spare.truncate(0);
      return spare;
    }
    return new ByteWriter(
        Math.max(minBytes, (int) Math.min(MAX_SEGMENT_BYTES, maxBytes / MIN_SEGMENT_COUNT)));
  }

  void dropOldBatches(long monotonicMillis) {
    while (!arrivals.isEmpty()
        && (byteCount > maxBytes
            || arrivals.getFirst().monotonicMillis < monotonicMillis - MAX_AGE_MILLIS)) {
      Arrival dropped = arrivals.removeFirst();
      arrivalsById.remove(dropped.id);
      byteCount -= dropped.getByteCount();
      if (!arrivals.isEmpty() && !arrivals.getFirst().segment.equals(dropped.segment)) {
        spareSegment = dropped.segment;
      }
    }
  }

  SyncReply createReply(SyncRequest request) {
    SyncReply gap = new SyncReply(incarnation, true, endPosition, new long[0], List.of());
    if (request.incarnation() != incarnation
        || request.position() < endPosition - arrivals.size()) {
      return gap;
    }
    List<byte[]> contents = new ArrayList<>();
    for (int replyBytes = 0;
        replyBytes < MAX_REPLY_BYTES && contents.size() < request.missingIds().length; ) {
      Arrival arrival = arrivalsById.get(request.missingIds()[contents.size()]);
      if (arrival == null) {
        return gap;
      }
      contents.add(Arrays.copyOfRange(arrival.segment.getArray(), arrival.start, arrival.end));
      replyBytes += contents.getLast().length;
    }
    LongArrayList ids = new LongArrayList();
    for (Iterator<Arrival> newestFirst = arrivals.descendingIterator();
        ids.size() < endPosition - request.position(); ) {
      ids.add(newestFirst.next().id);
    }
    return new SyncReply(incarnation, false, endPosition, ids.toLongArray(), contents);
  }
}
