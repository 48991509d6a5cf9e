package labeljoin.aggregates.copy;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;

/** The last batches that a copy has received, from which its peers repair what they missed. */
final class BatchHistory {
  /** A peer that was away for longer catches up from the cuts. */
  private static final long MAX_AGE_MILLIS = 60_000;

  private static final int OVERHEAD_BYTES = 96;
  private static final int MAX_REPLY_BYTES = 256 << 10;

  private record Arrival(long id, long monotonicMillis) {}

  private final long incarnation;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private final Long2ObjectOpenHashMap<byte[]> contentsById = new Long2ObjectOpenHashMap<>();

  /** The number of batches that were ever added. */
  private long endPosition;

  private long byteCount;
  private long maxBytes;

  BatchHistory(long incarnation) {
    this.incarnation = incarnation;
  }

  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean containsBatch(long id) {
    return contentsById.containsKey(id);
  }

  void addBatch(long id, byte[] content, long monotonicMillis) {
    if (contentsById.putIfAbsent(id, content) == null) {
      arrivals.addLast(new Arrival(id, monotonicMillis));
      endPosition++;
      byteCount += content.length + OVERHEAD_BYTES;
      dropOldBatches(monotonicMillis);
    }
  }

  void dropOldBatches(long monotonicMillis) {
    while (!arrivals.isEmpty()
        && (byteCount > maxBytes
            || arrivals.getFirst().monotonicMillis < monotonicMillis - MAX_AGE_MILLIS)) {
      byteCount -= contentsById.remove(arrivals.removeFirst().id).length + OVERHEAD_BYTES;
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
      byte[] content = contentsById.get(request.missingIds()[contents.size()]);
      if (content == null) {
        return gap;
      }
      contents.add(content);
      replyBytes += content.length;
    }
    LongArrayList ids = new LongArrayList();
    for (Iterator<Arrival> newestFirst = arrivals.descendingIterator();
        ids.size() < endPosition - request.position(); ) {
      ids.add(newestFirst.next().id);
    }
    return new SyncReply(incarnation, false, endPosition, ids.toLongArray(), contents);
  }
}
