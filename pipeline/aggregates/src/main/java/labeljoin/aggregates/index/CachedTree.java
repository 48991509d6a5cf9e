package labeljoin.aggregates.index;

import labeljoin.aggregates.store.ColdReadException;
import labeljoin.aggregates.store.KeyPrefetch;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * A tree in memory. Each of its changes is also appended to its key in the store, so its pages are
 * written only once in hundreds of changes, and it may be dropped at any time. Changes are deferred
 * until the tree is read, so that several share the cache misses of one visit.
 */
final class CachedTree {
  /** Beyond this, the changes are applied even if that waits for the disk. */
  private static final int MAX_PENDING_BYTES = 256 << 10;

  private static final int MAX_DEFERRED_BYTES = 512;
  private static final int MAX_DIRTY_PAGE_COUNT = 128;
  private static final int MAX_WRITE_PERIOD_SHIFT = 4;
  private static final int OVERHEAD_BYTES = 256;

  final SeriesTree tree;

  /** That of the tree's key, without two further cache misses. */
  final long keyHigh;

  /** How many more visits of the cache's clock it survives without being used. */
  int credit;

  long chargedBytes;

  /** The operations since {@link #chargedBytes} was computed. */
  int unchargedCount;

  /** The changed rows that its written pages lack. */
  int unwrittenRowCount;

  private final TreeStorage storage;

  /** From {@link #pendingOffset} on, the parts that are deferred or wait for a cold page. */
  private ByteWriter pendingParts = new ByteWriter(0);

  private int pendingOffset;

  /** The offset of the last pending part if it is a scorer's, and otherwise -1. */
  private int requestOffset = -1;

  CachedTree(TreeStorage storage, SeriesTree tree) {
    this.storage = storage;
    this.tree = tree;
    keyHigh = tree.key.high();
  }

  /** Queues parts of the key's value. */
  void addPendingParts(byte[] source, int offset, int length) {
    int capacity = pendingParts.getArray().length;
    pendingParts.writeBytes(source, offset, length);
    requestOffset = -1;
    tree.hasGrown |= pendingParts.getArray().length > capacity;
  }

  /** Queues a part that has been appended to the key, and returns false if the queue is full. */
  boolean tryDeferPart(byte[] source, int offset, int length, boolean isFromJoin) {
    int size = pendingParts.getSize();
    if (size + length > MAX_DEFERRED_BYTES) {
      return false;
    } else if (isFromJoin
        && requestOffset >= pendingOffset
        && Parts.confirmsChange(source, offset, pendingParts.getArray(), requestOffset)) {
      pendingParts.truncate(requestOffset);
    }
    addPendingParts(source, offset, length);
    requestOffset = isFromJoin ? -1 : size;
    return true;
  }

  /** Applies a part that has been appended to the key, or queues it if a page is cold. */
  void applyPart(byte[] source, int offset, int length) {
    boolean isQueued = pendingParts.getSize() > 0;
    try {
      if (isQueued) {
        addPendingParts(source, offset, length);
        applyPendingParts();
      } else {
        applyNextPart(new ByteReader(source, offset, length));
      }
    } catch (ColdReadException cold) {
      if (isQueued) {
        prefetchLeaves(new ByteReader(source, offset, length));
      } else {
        addPendingParts(source, offset, length);
      }
    }
  }

  /** Starts the reads that a queued part needs, so that they overlap those of earlier parts. */
  private void prefetchLeaves(ByteReader part) {
    Rows rows = readRows(part);
    for (int row = 0; row < rows.getCount(); row++) {
      tree.prefetchLeaf(rows.getTime(row), rows.getId(row));
    }
  }

  private Rows readRows(ByteReader part) {
    part.skip(1);
    RowCodec.readRows(part, storage.changeRows);
    return storage.changeRows;
  }

  /** Returns false if parts remain pending, since a page is cold. */
  boolean tryApplyDeferredParts() {
    try {
      applyPendingParts();
      return true;
    } catch (ColdReadException cold) {
      return false;
    }
  }

  /** Brings the tree up to date, or throws {@link ColdReadException}. */
  void applyPendingParts() {
    if (pendingParts.getSize() == 0) {
      return;
    }
    int length = pendingParts.getSize() - pendingOffset;
    ByteReader reader = new ByteReader(pendingParts.getArray(), pendingOffset, length);
    prefetchPositions(new ByteReader(pendingParts.getArray(), pendingOffset, length));
    boolean mayBlock = storage.mayBlock;
    storage.mayBlock |= pendingParts.getSize() > MAX_PENDING_BYTES;
    try {
      while (reader.getRemaining() > 0) {
        applyNextPart(reader);
        pendingOffset = reader.getPosition();
      }
    } finally {
      storage.mayBlock = mayBlock;
    }
    if (pendingParts.getArray().length > 2 * MAX_DEFERRED_BYTES) {
      pendingParts = new ByteWriter(0);
      tree.hasGrown = true;
    }
    pendingParts.truncate(0);
    pendingOffset = 0;
    requestOffset = -1;
  }

  /** A row that the tree lacks reads the positions of its id, and any other only appends one. */
  private void prefetchPositions(ByteReader parts) {
    KeyPrefetch keys = storage.keyPrefetch;
    long maxTime = tree.getMaxTime();
    while (parts.getRemaining() > 0 && !keys.isFull()) {
      Rows rows = readRows(parts);
      if (rows.getCount() == 0 || !tree.mayHaveRequestNear(rows.getTime(0))) {
        break;
      }
      long low = RowPositions.getKey(tree.key.low(), rows.getId(0));
      keys.addKey(0, low, rows.getCut(0) == 0 || rows.getTime(0) > maxTime);
    }
    keys.prefetchKeys();
  }

  /** A part that a cold page interrupts is applied again from its start, which changes nothing. */
  private void applyNextPart(ByteReader reader) {
    Rows rows = readRows(reader);
    for (int row = 0; row < rows.getCount(); row++) {
      tree.applyRow(rows, row, storage.bounds);
    }
    unwrittenRowCount += rows.getCount();
  }

  /** A higher tree writes a longer path, so it does that less often. */
  boolean isWriteDue() {
    int shift = Math.min(tree.getRoot().level, MAX_WRITE_PERIOD_SHIFT);
    return unwrittenRowCount > tree.rules.shape().maxSmallKeyRowCount() << shift
        || tree.getDirtyPageCount() > MAX_DIRTY_PAGE_COUNT;
  }

  /** Writes the pages in place of the key's changes, unless some of those are pending. */
  void writePages() {
    if (pendingParts.getSize() == 0) {
      tree.writePages();
      unwrittenRowCount = 0;
      trimPages();
    }
  }

  /** Releases the written pages that were not used since the last call. */
  void trimPages() {
    tree.trimPages();
  }

  long computeByteCount() {
    return OVERHEAD_BYTES
        + tree.getPageByteCount()
        + tree.totalsViews.computeByteCount()
        + tree.distinctViews.computeByteCount()
        + Math.max(MAX_DEFERRED_BYTES, pendingParts.getArray().length);
  }
}
