package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.index.HashIndex;
import org.jspecify.annotations.Nullable;

/**
 * Finds the uses of an id that an entry of a cut concerns. The id index has no times, so a search
 * reads every use. For an id with many, this class keeps their times, and later searches read only
 * the nearest ones.
 *
 * <p>Rows from one dedupe window before {@code expiryTime} must exist, and that time must not
 * decrease.
 */
final class UseFinder {
  private static final int MAX_UNCACHED_READ_COUNT = 8;
  private static final int BYTES_PER_USE = 24;

  /** An id's predictions, by event time. */
  private record Uses(byte[] requestId, LongArrayList eventTimes, LongArrayList rowIds) {
    int countBefore(long time) {
      int index = Arrays.binarySearch(eventTimes.elements(), 0, eventTimes.size(), time);
      return index >= 0 ? index : -index - 1;
    }

    /** Returns the last row before {@code time}, and the next two. */
    LongArrayList findNeighbors(long time) {
      int index = countBefore(time);
      return new LongArrayList(
          rowIds.subList(Math.max(0, index - 1), Math.min(rowIds.size(), index + 2)));
    }

    void addRow(long rowId, long eventTime) {
      int index = countBefore(eventTime);
      eventTimes.add(index, eventTime);
      rowIds.add(index, rowId);
    }
  }

  private final HashIndex index;
  private final RowFinder finder;
  private final long dedupeWindowMillis;
  private final long maxUseCount;

  /** The least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<Uses> usesByHash =
      new Long2ObjectLinkedOpenHashMap<>();

  private long useCount;

  UseFinder(HashIndex index, RowFinder finder, long dedupeWindowMillis, long memoryBytes) {
    this.index = index;
    this.finder = finder;
    this.dedupeWindowMillis = dedupeWindowMillis;
    maxUseCount = memoryBytes / BYTES_PER_USE;
  }

  /** Indexes a new row, whose record is at {@code offset}. */
  void addRow(byte[] array, int offset, long idHash, long rowId, long eventTime) {
    index.addEntry(idHash, rowId, eventTime, eventTime, eventTime);
    Uses uses = findCachedUses(array, offset, idHash);
    if (uses != null) {
      uses.addRow(rowId, eventTime);
      useCount++;
      evictExcess();
    }
  }

  /** See {@link RowFinder#findOwner}. */
  @Nullable Row findOwner(long idHash, byte[] requestId, long labelTime, long expiryTime) {
    Uses uses = findCachedUses(idHash, requestId);
    if (uses != null) {
      return findNeighbors(uses, idHash, labelTime, expiryTime).stream()
          .reduce((owner, row) -> RowFinder.isPreferredOwner(row, owner, labelTime) ? row : owner)
          .orElse(null);
    }
    long readCount = finder.getReadCount();
    Row owner = finder.findOwner(idHash, requestId, labelTime, expiryTime);
    cacheIfMany(idHash, requestId, finder.getReadCount() - readCount, expiryTime);
    return owner;
  }

  /** Returns live uses by event time, among them the nearest on each side of {@code time}. */
  List<Row> findNeighbors(long idHash, byte[] requestId, long time, long expiryTime) {
    Uses uses = findCachedUses(idHash, requestId);
    if (uses != null) {
      return findNeighbors(uses, idHash, time, expiryTime);
    }
    List<Row> rows = finder.findRowKeys(idHash, requestId, expiryTime);
    cacheIfMany(idHash, requestId, rows.size(), expiryTime);
    return rows;
  }

  private List<Row> findNeighbors(Uses uses, long idHash, long time, long expiryTime) {
    return finder.confirmRows(
        uses.findNeighbors(Math.max(time, expiryTime)),
        idHash,
        uses.requestId,
        expiryTime,
        Long.MAX_VALUE,
        false);
  }

  /**
   * Returns the uses from {@code minTime} that are within the dedupe window of the record at {@code
   * offset}, by event time. Their records can be read without waiting.
   */
  List<Row> findAttemptedRows(
      byte[] array, int offset, long idHash, long minTime, long expiryTime) {
    long eventTime = RecordFields.getEventTime(array, offset);
    long fromTime = Math.max(minTime, Math.max(eventTime, expiryTime) - dedupeWindowMillis);
    long toTime = eventTime + dedupeWindowMillis;
    Uses uses = findCachedUses(array, offset, idHash);
    LongArrayList candidates =
        uses == null ? index.findFiltered(idHash, fromTime, toTime) : uses.findNeighbors(fromTime);
    if (candidates.isEmpty()) {
      return List.of();
    }
    byte[] requestId = RecordFields.copyId(array, offset);
    List<Row> rows = finder.confirmRows(candidates, idHash, requestId, fromTime, toTime, true);
    cacheIfMany(idHash, requestId, candidates.size(), expiryTime);
    return rows;
  }

  void expireUses(long expiryTime) {
    for (Uses uses : usesByHash.values()) {
      int expiredCount = uses.countBefore(expiryTime - dedupeWindowMillis);
      uses.eventTimes.removeElements(0, expiredCount);
      uses.rowIds.removeElements(0, expiredCount);
      useCount -= expiredCount;
    }
    usesByHash.values().removeIf(uses -> uses.rowIds.isEmpty());
  }

  private @Nullable Uses findCachedUses(byte[] array, int offset, long idHash) {
    return usesByHash.containsKey(idHash)
        ? findCachedUses(idHash, RecordFields.copyId(array, offset))
        : null;
  }

  private @Nullable Uses findCachedUses(long idHash, byte[] requestId) {
    Uses uses = usesByHash.getAndMoveToLast(idHash);
    return uses != null && Arrays.equals(uses.requestId, requestId) ? uses : null;
  }

  private void cacheIfMany(long idHash, byte[] requestId, long readCount, long expiryTime) {
    if (readCount <= MAX_UNCACHED_READ_COUNT || usesByHash.containsKey(idHash)) {
      return;
    }
    Uses uses = new Uses(requestId, new LongArrayList(), new LongArrayList());
    for (Row row : finder.findRowKeys(idHash, requestId, expiryTime - dedupeWindowMillis)) {
      uses.addRow(row.id(), row.eventTime());
    }
    usesByHash.put(idHash, uses);
    useCount += uses.rowIds.size();
    evictExcess();
  }

  private void evictExcess() {
    while (useCount > maxUseCount && usesByHash.size() > 1) {
      useCount -= usesByHash.removeFirst().rowIds.size();
    }
  }
}
