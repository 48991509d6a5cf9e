package labeljoin.aggregates.index;

import labeljoin.aggregates.store.ColdReadException;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A tree in memory. Each of its changes is also appended to its key in the store, so its pages are
 * written only once in hundreds of changes, and it may be dropped at any time.
 */
final class CachedTree {
  /** Beyond this, the changes are applied even if that waits for the disk. */
  private static final int MAX_PENDING_BYTES = 256 << 10;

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

  /** From {@link #pendingOffset} on, the parts that wait for a cold page. */
  private @Nullable ByteWriter pendingParts;

  private int pendingOffset;

  CachedTree(TreeStorage storage, SeriesTree tree) {
    this.storage = storage;
    this.tree = tree;
    keyHigh = tree.key.high();
  }

  /** Queues parts of the key's value. */
  void addPendingParts(byte[] source, int offset, int length) {
    if (length > 0) {
      pendingParts = pendingParts == null ? new ByteWriter(length) : pendingParts;
      pendingParts.writeBytes(source, offset, length);
      tree.hasGrown = true;
    }
  }

  /** Applies a part that has been appended to the key, or queues it if a page is cold. */
  void applyPart(byte[] source, int offset, int length) {
    boolean isQueued = pendingParts != null;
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

  /** Brings the tree up to date, or throws {@link ColdReadException}. */
  void applyPendingParts() {
    if (pendingParts == null) {
      return;
    }
    int length = pendingParts.getSize() - pendingOffset;
    ByteReader reader = new ByteReader(pendingParts.getArray(), pendingOffset, length);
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
    pendingParts = null;
    pendingOffset = 0;
    tree.hasGrown = true;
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
    if (pendingParts == null) {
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
        + (pendingParts == null ? 0 : pendingParts.getArray().length);
  }
}
