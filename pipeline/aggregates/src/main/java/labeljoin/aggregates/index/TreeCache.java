package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * The recently used trees of an index. Beyond its budget, a clock visits them in turn. It first
 * releases a tree's idle pages, and the tree itself once that has been idle for several visits.
 */
final class TreeCache {
  private static final int MAX_CREDIT = 3;

  /** Fewer changes are cheaper to apply again than to write. */
  private static final int MIN_WRITTEN_ROW_COUNT = 32;

  /** The clock starts at 15/16 of the budget, with this many visits for each operation. */
  private static final int VISITS_PER_OPERATION = 4;

  /** Between splits, a tree grows slowly. */
  private static final int OPERATIONS_PER_CHARGE = 128;

  private final TreeStorage storage;
  private final Long2ObjectOpenHashMap<CachedTree> treesByLow = new Long2ObjectOpenHashMap<>();

  /** It may also have trees that a key with the same {@code low} has displaced from the map. */
  private final ArrayDeque<CachedTree> clock = new ArrayDeque<>();

  private long byteCount;

  TreeCache(TreeStorage storage) {
    this.storage = storage;
  }

  @Nullable CachedTree findTree(long high, long low) {
    CachedTree cached = treesByLow.get(low);
    return cached != null && cached.keyHigh == high ? cached : null;
  }

  /** Caches the tree of a stored value. Its changes are pending. */
  CachedTree addTree(Series series, SeriesKey key, ValueBuffer value) {
    ByteReader reader = Parts.openValue(value);
    Page root =
        Parts.hasRoot(value)
            ? storage.readRoot(series, reader)
            : new Page(0, 0, series.createRows());
    CachedTree cached = new CachedTree(storage, new SeriesTree(storage, series, key, root));
    cached.addPendingParts(reader.getArray(), reader.getPosition(), reader.getRemaining());
    treesByLow.put(key.low(), cached);
    clock.addLast(cached);
    finishOperation(cached);
    return cached;
  }

  /** Call it after each use of a tree. */
  void finishOperation(CachedTree cached) {
    cached.credit = MAX_CREDIT;
    if (cached.isWriteDue()) {
      cached.writePages();
    }
    if (cached.tree.hasGrown || ++cached.unchargedCount >= OPERATIONS_PER_CHARGE) {
      chargeTree(cached);
    }
  }

  /** Call it between operations. */
  void enforceLimit(long maxBytes) {
    for (int visitCount = 0;
        !clock.isEmpty()
            && byteCount > (visitCount < VISITS_PER_OPERATION ? maxBytes / 16 * 15 : maxBytes);
        visitCount++) {
      CachedTree cached = clock.removeFirst();
      if (cached.credit-- > 0) {
        // Full leaves that only wait to be written may take most of an idle tree's memory.
        if (cached.credit < MAX_CREDIT - 1
            && cached.equals(treesByLow.get(cached.tree.key.low()))
            && cached.tree.getDirtyPageCount() > cached.tree.getRoot().level + 1) {
          cached.writePages();
        }
        cached.trimPages();
        cached.tree.distinctViews.dropIdleViews();
        chargeTree(cached);
        clock.addLast(cached);
        continue;
      }
      byteCount -= cached.chargedBytes;
      if (treesByLow.remove(cached.tree.key.low(), cached)
          && cached.unwrittenRowCount >= MIN_WRITTEN_ROW_COUNT) {
        cached.writePages();
      }
      cached.tree.getRoot().releaseLeaves(cached.tree.series, storage.pool);
      cached.tree.distinctViews.dropAllViews();
    }
  }

  long getByteCount() {
    return byteCount;
  }

  private void chargeTree(CachedTree cached) {
    long treeBytes = cached.computeByteCount();
    byteCount += treeBytes - cached.chargedBytes;
    cached.chargedBytes = treeBytes;
    cached.tree.hasGrown = false;
    cached.unchargedCount = 0;
  }
}
