package labeljoin.aggregates.index;

import java.util.Objects;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;

/**
 * The rows of one key, in a B-tree by time and id. It exists for one operation.
 *
 * <p>Most keys are a single leaf. Each page of a larger one has the totals of its children, so a
 * window costs the two paths to its ends, however many rows lie between. Every row is kept, which
 * makes an insertion idempotent at any age, and lets the join replace a row that a scorer sent.
 * Pages are never merged: rows leave from the oldest end.
 */
final class SeriesTree {
  /** Selects the subtrees and receives the rows of a range. */
  interface Visitor {
    /** Returns whether it has taken the whole child, all of whose rows are in the range. */
    boolean takeChild(Page parent, int index);

    void visitRow(Rows rows, int row);
  }

  private final PageCache cache;
  private final SeriesIndex.Shape shape;
  final Series series;
  final Page root;

  SeriesTree(PageCache cache, SeriesIndex.Shape shape, Series series, SeriesKey key) {
    this.cache = cache;
    this.shape = shape;
    this.series = series;
    Page.Id id = new Page.Id(key, Page.ROOT_NUMBER);
    root = Objects.requireNonNullElseGet(cache.findPage(id), () -> new Page(id, series));
  }

  /** Visits the rows in {@code (fromTime, toTime]}, tombstones included, in order. */
  void visitRange(long fromTime, long toTime, Visitor visitor) {
    visitRange(root, fromTime, toTime, visitor);
  }

  private void visitRange(Page page, long fromTime, long toTime, Visitor visitor) {
    Rows rows = page.rows;
    for (int row = rows.findFirstRowAfter(fromTime);
        row < rows.getCount() && rows.getTime(row) <= toTime;
        row++) {
      visitor.visitRow(rows, row);
    }
    for (int index = 0; index < page.children.size(); index++) {
      Totals totals = page.children.get(index).totals();
      boolean overlaps = totals.maxTime > fromTime && totals.minTime <= toTime;
      boolean isInside = totals.minTime > fromTime && totals.maxTime <= toTime;
      if (overlaps && !(isInside && visitor.takeChild(page, index))) {
        visitRange(cache.getChild(page, index), fromTime, toTime, visitor);
      }
    }
  }

  /** Adds the values of a column in {@code (fromTime, toTime]} to {@code counter}. */
  void addDistinctValues(int column, long fromTime, long toTime, DistinctCounter counter) {
    addDistinctValues(root, column, fromTime, toTime, counter);
  }

  private void addDistinctValues(
      Page page, int column, long fromTime, long toTime, DistinctCounter counter) {
    visitRange(
        page,
        fromTime,
        toTime,
        new Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            Page child = cache.getChild(parent, index);
            if (!child.counters.isEmpty()) {
              counter.addCounter(child.counters.get(column - series.getNumberCount()));
            }
            return !child.counters.isEmpty();
          }

          @Override
          public void visitRow(Rows rows, int row) {
            if (!rows.isRemoved(row)) {
              counter.addHash(rows.getValue(row, column));
            }
          }
        });
  }

  /** Returns the stored value of a row, or {@link Series#MISSING} if it is absent or removed. */
  long findValue(long time, long id, int column) {
    Page page = root;
    while (!page.isLeaf()) {
      page = cache.getChild(page, page.findChild(time, id));
    }
    int row = page.rows.findRow(time, id);
    return row < 0 || page.rows.isRemoved(row) ? Series.MISSING : page.rows.getValue(row, column);
  }

  /** Stores the row, unless the tree has the same or a later version of it. */
  void putRow(Rows source, int sourceRow) {
    long time = source.getTime(sourceRow);
    long[] addedHashes = new long[series.getDistinctCount()];
    for (int input = 0; input < addedHashes.length; input++) {
      int column = series.getNumberCount() + input;
      long hash = source.getValue(sourceRow, column);
      boolean isNew =
          !source.isRemoved(sourceRow)
              && !root.isLeaf()
              && hash != findValue(time, source.getId(sourceRow), column);
      addedHashes[input] = isNew ? hash : Series.MISSING;
    }
    if (!putRow(root, source, sourceRow, addedHashes)) {
      return;
    }
    for (DistinctView view : root.views) {
      if (view.containsTime(time)) {
        view.counter.addHash(addedHashes[view.output.column() - series.getNumberCount()]);
      }
    }
    if (isOverfull(root)) {
      Page child = createPage();
      root.moveContent(0, child);
      root.level++;
      root.rows = series.createRows();
      root.children.add(child.createChild());
      splitChild(root, 0, child);
    }
    cache.markDirty(root);
  }

  /** Returns whether the subtree has changed. The caller splits {@code page} if it must. */
  private boolean putRow(Page page, Rows source, int sourceRow, long[] addedHashes) {
    long time = source.getTime(sourceRow);
    long id = source.getId(sourceRow);
    if (page.isLeaf()) {
      int row = page.rows.findRow(time, id);
      if (row < 0) {
        page.rows.insertRow(-row - 1, source, sourceRow);
      } else if (source.supersedes(sourceRow, page.rows, row)) {
        page.rows.setRow(row, source, sourceRow);
      } else {
        return false;
      }
      return true;
    }
    int index = page.findChild(time, id);
    Page child = cache.getChild(page, index);
    if (!putRow(child, source, sourceRow, addedHashes)) {
      return false;
    }
    for (int input = 0; input < page.counters.size(); input++) {
      page.counters.get(input).addHash(addedHashes[input]);
    }
    if (isOverfull(child)) {
      splitChild(page, index, child);
    } else {
      page.updateChild(index, child);
      cache.markDirty(child);
    }
    return true;
  }

  private boolean isOverfull(Page page) {
    return page.getSize() > (page.isLeaf() ? shape.maxRowCount() : shape.maxChildCount());
  }

  private void splitChild(Page parent, int index, Page left) {
    Page right = createPage();
    left.moveContent(left.getSize() / 2, right);
    if (!left.isLeaf()) {
      if (!left.counters.isEmpty()) {
        computeCounters(right);
      }
      computeCounters(left);
    }
    parent.updateChild(index, left);
    parent.children.add(index + 1, right.createChild());
    cache.markDirty(left);
    cache.markDirty(right);
  }

  private void computeCounters(Page page) {
    page.counters.clear();
    for (int input = 0; input < series.getDistinctCount(); input++) {
      DistinctCounter counter = new DistinctCounter();
      addDistinctValues(
          page, series.getNumberCount() + input, Long.MIN_VALUE, Long.MAX_VALUE, counter);
      page.counters.add(counter);
    }
  }

  private Page createPage() {
    return new Page(new Page.Id(root.id.key(), ++root.lastPageNumber), series);
  }

  /**
   * Deletes the rows up to {@code time} from the oldest leaf.
   *
   * @return whether further leaves may have such rows
   */
  boolean deleteOldestRows(long time) {
    if (getMinTime(root) > time) {
      return false;
    }
    deleteOldestRows(root, time);
    root.views.removeIf(view -> view.fromTime < time);
    if (root.getSize() == 0) {
      cache.deletePage(root.id);
      return false;
    }
    cache.markDirty(root);
    return true;
  }

  private void deleteOldestRows(Page page, long time) {
    if (page.isLeaf()) {
      page.rows.removeRows(0, page.rows.findFirstRowAfter(time));
      return;
    }
    Page child = cache.getChild(page, 0);
    deleteOldestRows(child, time);
    if (child.getSize() == 0) {
      page.children.removeFirst();
      cache.deletePage(child.id);
    } else {
      // They hold values of deleted rows, and a window that covers this page is no longer asked
      // for.
      child.counters.clear();
      page.updateChild(0, child);
      cache.markDirty(child);
    }
  }

  static long getMinTime(Page page) {
    return page.getSize() == 0
        ? Long.MAX_VALUE
        : page.isLeaf() ? page.rows.getTime(0) : page.children.getFirst().totals().minTime;
  }
}
