package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import labeljoin.aggregates.store.ColdReadException;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;

/**
 * The rows of a large key, in a B-tree by time and id.
 *
 * <p>Each inner page has the totals of its children, so a range costs the two paths to its ends,
 * however many rows lie between. Every row is kept, which makes an insertion idempotent at any age,
 * and lets the join replace a row that a scorer sent. Pages are never merged: most rows leave from
 * the oldest end. An operation throws {@link ColdReadException} only before it changes a page.
 */
final class SeriesTree extends RowTable {
  private static final int PREFETCHED_PAGE_COUNT = 16;

  final SeriesKey key;
  final TotalsViews totalsViews;
  final DistinctViews distinctViews;

  /** Whether pages or views may have been added since it was last cleared. */
  boolean hasGrown = true;

  /** The earliest time of a request that found too many rows in its longest window to list them. */
  long firstLargeTime = Long.MAX_VALUE;

  private final TreeStorage storage;
  private final LongArrayList deletedNumbers = new LongArrayList(0);
  private Page root;
  private int dirtyPageCount;

  /** Whether a scan has met a cold page. Scans then cache their pages, so that a retry advances. */
  private boolean hasColdPages;

  /** The bytes of the pages in memory. Deleted pages count until {@link #trimPages}. */
  private long pageByteCount;

  SeriesTree(TreeStorage storage, Series series, SeriesKey key, Page root) {
    super(series, storage.rules);
    this.storage = storage;
    this.key = key;
    this.root = root;
    pageByteCount = root.computeByteCount();
    totalsViews = new TotalsViews(series);
    distinctViews = new DistinctViews(series, rules.slackMillis(), storage.pool);
  }

  Page getRoot() {
    return root;
  }

  int getDirtyPageCount() {
    return dirtyPageCount;
  }

  long getPageByteCount() {
    return pageByteCount;
  }

  /** Releases the written pages that were not used since the last call. */
  void trimPages() {
    root.trimChildren(series, storage.pool);
    hasColdPages = false;
    pageByteCount = root.computeByteCount();
    hasGrown = true;
  }

  Page getChild(Page parent, int index) {
    Page child = parent.children[index];
    if (child == null) {
      child = storage.readChild(key, series, parent.getChildNumber(index));
      parent.children[index] = child;
      pageByteCount += child.computeOwnByteCount();
      hasGrown = true;
    }
    child.isReferenced = true;
    return child;
  }

  /** Returns the time of the last row, tombstones included. */
  long getMaxTime() {
    int last = root.getSize() - 1;
    if (last < 0) {
      return Long.MIN_VALUE;
    }
    return root.isLeaf() ? root.rows.getTime(last) : root.getChildTime(last, Totals.MAX_TIME);
  }

  @Override
  void visitRange(long fromTime, long toTime, Visitor visitor) {
    visitRange(root, fromTime, toTime, visitor);
  }

  private void visitRange(Page page, long fromTime, long toTime, Visitor visitor) {
    if (page.isLeaf()) {
      visitRows(page.rows, fromTime, toTime, visitor);
      return;
    }
    for (int index = page.findChild(fromTime, Long.MAX_VALUE); index < page.getSize(); index++) {
      long minTime = page.getChildTime(index, Totals.MIN_TIME);
      long maxTime = page.getChildTime(index, Totals.MAX_TIME);
      if (minTime > toTime || visitor.isDone()) {
        return;
      } else if (maxTime > fromTime
          && !(minTime > fromTime && maxTime <= toTime && visitor.takeChild(page, index))) {
        visitRange(getChild(page, index), fromTime, toTime, visitor);
      }
    }
  }

  /**
   * Adds the values of a distinct input in {@code (fromTime, toTime]} to {@code counter}. It does
   * not cache the pages that it reads: they would displace other trees before their next use.
   */
  void addValues(int input, long fromTime, long toTime, DistinctCounter counter) {
    try {
      addValues(root, input, fromTime, toTime, counter);
    } catch (ColdReadException cold) {
      hasColdPages = true;
      throw cold;
    }
  }

  private void addValues(
      Page page, int input, long fromTime, long toTime, DistinctCounter counter) {
    if (page.isLeaf()) {
      addValues(page.rows, input, fromTime, toTime, counter);
      return;
    }
    int fromIndex = page.findChild(fromTime, Long.MAX_VALUE);
    for (int index = fromIndex; index < page.getSize(); index++) {
      long minTime = page.getChildTime(index, Totals.MIN_TIME);
      long maxTime = page.getChildTime(index, Totals.MAX_TIME);
      if (minTime > toTime) {
        return;
      } else if ((index - fromIndex) % PREFETCHED_PAGE_COUNT == 1) {
        storage.prefetchChildren(
            key, page, index, Math.min(page.getSize(), index + PREFETCHED_PAGE_COUNT));
      }
      if (maxTime > fromTime) {
        boolean isCovered = minTime > fromTime && maxTime <= toTime;
        addChildValues(page, index, isCovered, input, fromTime, toTime, counter);
      }
    }
  }

  /** {@code isCovered} tells whether all rows of the child are in the range. */
  private void addChildValues(
      Page parent,
      int index,
      boolean isCovered,
      int input,
      long fromTime,
      long toTime,
      DistinctCounter counter) {
    long number = parent.getChildNumber(index);
    if (parent.children[index] != null || hasColdPages) {
      Page child = getChild(parent, index);
      if (isCovered && child.counters.length > 0) {
        counter.addCounter(child.counters[input]);
      } else {
        addValues(child, input, fromTime, toTime, counter);
      }
    } else if (parent.level == 1) {
      addValues(storage.scanRows(key, number), input, fromTime, toTime, counter);
    } else if (!isCovered || !storage.addStoredCounter(key, number, input, counter)) {
      Page child = storage.scanInnerPage(key, number, parent.level - 1);
      addValues(child, input, fromTime, toTime, counter);
    }
  }

  private void addValues(
      Rows rows, int input, long fromTime, long toTime, DistinctCounter counter) {
    int column = series.getNumberCount() + input;
    for (int row = rows.getCount() - 1; row >= 0 && rows.getTime(row) > fromTime; row--) {
      if (rows.getTime(row) <= toTime && !rows.isRemoved(row)) {
        counter.addHash(rows.getValue(row, column));
      }
    }
  }

  /** Sets {@code output} to the first rows in {@code (fromTime, toTime]}, tombstones included. */
  void collectRows(long fromTime, long toTime, int maxCount, Rows output) {
    output.clear(series.getValueCount());
    visitRange(
        fromTime,
        toTime,
        new Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            return false;
          }

          @Override
          public void visitRows(Rows rows, int fromRow, int toRow) {
            int count = Math.min(toRow - fromRow, maxCount - output.getCount());
            output.addRows(rows, fromRow, fromRow + count);
          }

          @Override
          public boolean isDone() {
            return output.getCount() == maxCount;
          }
        });
  }

  /** Sets {@code output} to the live rows in {@code (fromTime, toTime]}. */
  void collectLiveRows(long fromTime, long toTime, Rows output) {
    output.clear(series.getValueCount());
    visitRange(
        fromTime,
        toTime,
        new Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            return parent.rows.getValue(index, Totals.ROW_COUNT) == 0;
          }

          @Override
          public void visitRows(Rows rows, int fromRow, int toRow) {
            for (int row = fromRow; row < toRow; row++) {
              if (!rows.isRemoved(row)) {
                output.addRows(rows, row, row + 1);
              }
            }
          }
        });
  }

  @Override
  boolean hasLiveRow(long time, long id) {
    Rows rows = findLeaf(time, id).rows;
    int row = rows.findRow(time, id);
    return row >= 0 && !rows.isRemoved(row);
  }

  @Override
  boolean mayHaveRequestNear(long time) {
    return time + rules.dedupeWindowMillis() >= storage.minRequestRowTime;
  }

  @Override
  Rows findLiveRows(long idHash) {
    Rows found = storage.foundRows;
    found.clear(series.getValueCount());
    RowPositions position = storage.position;
    ByteReader reader = new ByteReader(storage.readPositions(key, idHash));
    while (reader.getRemaining() > 0) {
      position.readPart(reader, rules, idHash);
      Rows rows = findLeaf(position.time, position.rowId).rows;
      int row = rows.findRow(position.time, position.rowId);
      int index = found.findRow(position.time, position.rowId);
      if (row >= 0 && !rows.isRemoved(row) && index < 0) {
        found.insertRow(-index - 1, rows, row);
      }
    }
    return found;
  }

  /** Reads the pages on the path to a row, up to the first cold one, which the kernel fetches. */
  void prefetchLeaf(long time, long id) {
    try {
      findLeaf(time, id);
    } catch (ColdReadException cold) {
      // The operation that needs the page reads it again.
    }
  }

  /** Leaves the path in the storage, by level. */
  private Page findLeaf(long time, long id) {
    Page page = root;
    while (!page.isLeaf()) {
      int index = page.findChild(time, id);
      storage.pathIndexes[page.level] = index;
      page = getChild(page, index);
    }
    return page;
  }

  @Override
  void putRow(Rows source, int sourceRow) {
    long time = source.getTime(sourceRow);
    Page leaf = findLeaf(time, source.getId(sourceRow));
    Rows rows = leaf.rows;
    int row = rows.findRow(time, source.getId(sourceRow));
    if (row >= 0 && !source.supersedes(sourceRow, rows, row)) {
      return;
    }
    boolean wasLive = row >= 0 && !rows.isRemoved(row);
    if (!source.isRemoved(sourceRow)
        && (wasLive ? rows.getCut(row) == 0 : needsPosition(source, sourceRow))) {
      storage.addPosition(key, series, source, sourceRow);
    }
    markDirty(leaf);
    if (row >= 0 && rows.hasSameContent(row, source, sourceRow)) {
      rows.setRow(row, source, sourceRow);
      return;
    }
    for (int input = 0;
        input < series.getDistinctCount() && !source.isRemoved(sourceRow);
        input++) {
      long hash = source.getValue(sourceRow, series.getNumberCount() + input);
      if (!wasLive || hash != rows.getValue(row, series.getNumberCount() + input)) {
        addDistinctValue(input, time, hash);
      }
    }
    if (row < 0) {
      pageByteCount -= rows.getByteCount();
      rows.insertRow(-row - 1, source, sourceRow);
      pageByteCount += rows.getByteCount();
      totalsViews.addRow(source, sourceRow);
    } else {
      rows.setRow(row, source, sourceRow);
      totalsViews.invalidateViews(time);
    }
    updatePath(root, row < 0, source, sourceRow, true);
    if (isOverfull(root)) {
      Page child = root;
      root = new Page(child.number + 1, child.level + 1, storage.createInnerRows(series));
      child.number = root.number;
      root.insertChild(0, child);
      pageByteCount += root.computeOwnByteCount();
      markDirty(child);
      splitChild(root, 0, child, true);
    }
  }

  private boolean needsPosition(Rows rows, int row) {
    return series.isFraud()
        || rows.getCut(row) == 0
        || RowPositions.isInReach(rows.getTime(row), rules, storage.bounds);
  }

  private void addDistinctValue(int input, long time, long hash) {
    distinctViews.addValue(series.getNumberCount() + input, time, hash);
    for (Page page = root; !page.isLeaf(); page = getChild(page, storage.pathIndexes[page.level])) {
      if (page.counters.length > 0) {
        DistinctCounter counter = page.counters[input];
        pageByteCount -= counter.getByteCount();
        counter.addHash(hash);
        pageByteCount += counter.getByteCount();
      }
    }
  }

  /**
   * Updates the totals on the way to the changed leaf. The caller splits {@code page} if it must.
   */
  private void updatePath(Page page, boolean isInsertion, Rows source, int row, boolean isLast) {
    if (page.isLeaf()) {
      return;
    }
    int index = storage.pathIndexes[page.level];
    Page child = getChild(page, index);
    boolean isLastChild = isLast && index == page.getSize() - 1;
    updatePath(child, isInsertion, source, row, isLastChild);
    markDirty(page);
    if (isOverfull(child)) {
      splitChild(page, index, child, isLastChild);
    } else if (isInsertion) {
      Totals totals = storage.getScratchTotals(series);
      totals.clear();
      totals.addPackedTotals(page.rows, index);
      totals.addRow(series, source, row);
      totals.pack(page.rows, index);
    } else {
      updateChild(page, index, child);
    }
  }

  private void updateChild(Page parent, int index, Page child) {
    child.computeTotals(series, storage.getScratchTotals(series)).pack(parent.rows, index);
    markDirty(parent);
  }

  private boolean isOverfull(Page page) {
    SeriesIndex.Shape shape = rules.shape();
    return page.getSize() > (page.isLeaf() ? shape.maxRowCount() : shape.maxChildCount());
  }

  /** Few rows are added to the left part of a level's last page, so that part stays fuller. */
  private void splitChild(Page parent, int index, Page left, boolean isLast) {
    long previousByteCount = parent.computeOwnByteCount() + left.computeOwnByteCount();
    Rows rightRows =
        left.isLeaf() ? storage.pool.acquireRows(series) : new Rows(left.rows.getValueCount());
    Page right =
        left.splitOff(
            isLast ? left.getSize() * 3 / 4 : left.getSize() / 2, ++root.number, rightRows);
    if (!left.isLeaf()) {
      boolean mayBlock = storage.mayBlock;
      storage.mayBlock = true;
      if (left.counters.length > 0) {
        computeCounters(right);
      }
      computeCounters(left);
      storage.mayBlock = mayBlock;
    }
    parent.insertChild(index + 1, right);
    updateChild(parent, index, left);
    updateChild(parent, index + 1, right);
    markDirty(right);
    pageByteCount +=
        parent.computeOwnByteCount()
            + left.computeOwnByteCount()
            + right.computeOwnByteCount()
            - previousByteCount;
    hasGrown = true;
  }

  private void computeCounters(Page page) {
    page.counters = new DistinctCounter[series.getDistinctCount()];
    for (int input = 0; input < page.counters.length; input++) {
      page.counters[input] = new DistinctCounter();
      addValues(page, input, Long.MIN_VALUE, Long.MAX_VALUE, page.counters[input]);
    }
  }

  private void markDirty(Page page) {
    if (!page.isDirty) {
      page.isDirty = true;
      dirtyPageCount++;
    }
  }

  /** Deletes the expired rows of the first leaf that has any, and returns whether there was one. */
  boolean deleteExpiredRows() {
    Totals totals = root.computeTotals(series, storage.getScratchTotals(series));
    if (root.getSize() == 0
        || !storage.bounds.isExpired(series, totals.minTime, totals.minEventTime)) {
      return false;
    }
    deleteExpiredRows(root, storage.bounds);
    distinctViews.dropExpiredViews(storage.bounds);
    if (root.getSize() == 0) {
      root = new Page(root.number, 0, series.createRows());
      pageByteCount = root.computeByteCount();
      markDirty(root);
    }
    return true;
  }

  private void deleteExpiredRows(Page page, ExpiryBounds bounds) {
    if (page.isLeaf()) {
      bounds.removeExpiredRows(series, page.rows);
      markDirty(page);
      return;
    }
    int index = 0;
    while (!bounds.isExpired(
        series,
        page.getChildTime(index, Totals.MIN_TIME),
        page.getChildTime(index, Totals.MIN_EVENT_TIME))) {
      index++;
    }
    // A leaf whose payments have all expired is deleted without being read.
    long maxTime = page.getChildTime(index, Totals.MAX_TIME);
    if (page.level > 1 || series.isFraud() || !bounds.isExpired(series, maxTime, maxTime)) {
      Page child = getChild(page, index);
      deleteExpiredRows(child, bounds);
      if (child.getSize() > 0) {
        // They hold values of deleted rows, and no window covers this page any more.
        child.clearCounters();
        updateChild(page, index, child);
        return;
      }
    }
    deletedNumbers.add(page.getChildNumber(index));
    page.removeChild(index);
    markDirty(page);
  }

  /** Writes the changed pages. The store keeps them together. */
  void writePages() {
    deletedNumbers.forEach(number -> storage.deleteChild(key, number));
    deletedNumbers.clear();
    deletedNumbers.trim();
    writeChildren(root);
    storage.writeRoot(key, series, root);
    root.isDirty = false;
    dirtyPageCount = 0;
  }

  private void writeChildren(Page parent) {
    for (Page child : parent.children) {
      if (child != null) {
        writeChildren(child);
        if (child.isDirty) {
          storage.writeChild(key, series, child);
          child.isDirty = false;
        }
      }
    }
  }
}
