package labeljoin.aggregates.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.aggregates.index.RowPositions.Position;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one key, in a B-tree by time and id. It exists for one operation.
 *
 * <p>Most keys are a single leaf. Each page of a larger one has the totals of its children, so a
 * window costs the two paths to its ends, however many rows lie between. Every row is kept, which
 * makes an insertion idempotent at any age, and lets the join replace a row that a scorer sent.
 * Pages are never merged: most rows leave from the oldest end.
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

  /** Returns a list with only that row, or null if it is absent or removed. */
  @Nullable Rows findLiveRow(Position position) {
    Page page = root;
    while (!page.isLeaf()) {
      page = cache.getChild(page, page.findChild(position.time(), position.id()));
    }
    int row = page.rows.findRow(position.time(), position.id());
    return row < 0 || page.rows.isRemoved(row) ? null : page.rows.copyRow(row, position.time());
  }

  /** Returns where the rows of a request id are, without tombstones. The result is immutable. */
  List<Position> listPositions(long idHash) {
    if (!root.isLeaf()) {
      return cache.positions.listPositions(root.id.key(), idHash);
    }
    List<Position> positions = new ArrayList<>(0);
    for (int row = 0; row < root.rows.getCount(); row++) {
      if (series.getIdHash(root.rows, row) == idHash && !root.rows.isRemoved(row)) {
        positions.add(new Position(root.rows.getTime(row), root.rows.getId(row)));
      }
    }
    return positions;
  }

  private void updatePositions(Rows rows, int row, boolean isLive) {
    long idHash = series.getIdHash(rows, row);
    List<Position> positions =
        new ArrayList<>(cache.positions.listPositions(root.id.key(), idHash));
    Position position = new Position(rows.getTime(row), rows.getId(row));
    positions.remove(position);
    if (isLive) {
      positions.add(position);
    }
    cache.positions.setPositions(root.id.key(), idHash, positions);
  }

  /** Stores the row, unless the tree has the same or a later version of it. */
  void putRow(Rows source, int sourceRow) {
    long time = source.getTime(sourceRow);
    Rows previous = root.isLeaf() ? null : findLiveRow(new Position(time, source.getId(sourceRow)));
    long[] addedHashes = new long[series.getDistinctCount()];
    for (int input = 0; input < addedHashes.length; input++) {
      int column = series.getNumberCount() + input;
      long hash = source.getValue(sourceRow, column);
      boolean isNew =
          !source.isRemoved(sourceRow)
              && (previous == null || hash != previous.getValue(0, column));
      addedHashes[input] = isNew ? hash : Series.MISSING;
    }
    if (!putRow(root, source, sourceRow, addedHashes)) {
      return;
    }
    if (!root.isLeaf() && source.isRemoved(sourceRow) == (previous != null)) {
      updatePositions(source, sourceRow, previous == null);
    }
    for (DistinctView view : root.views) {
      if (view.containsTime(time)) {
        view.counter.addHash(addedHashes[view.output.column() - series.getNumberCount()]);
      }
    }
    if (isOverfull(root)) {
      for (int row = 0; row < root.rows.getCount(); row++) {
        if (!root.rows.isRemoved(row)) {
          updatePositions(root.rows, row, true);
        }
      }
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
   * Deletes the expired rows of the first leaf that has any.
   *
   * @return whether further leaves may have such rows
   */
  boolean deleteExpiredRows(ExpiryBounds bounds) {
    if (!bounds.hasExpiredRows(root.computeTotals())) {
      return false;
    }
    deleteExpiredRows(root, bounds);
    root.views.removeIf(view -> view.fromTime < Math.max(bounds.maxTime(), bounds.minEventTime()));
    if (root.getSize() == 0) {
      cache.deletePage(root.id);
      return false;
    }
    cache.markDirty(root);
    return true;
  }

  private void deleteExpiredRows(Page page, ExpiryBounds bounds) {
    if (page.isLeaf()) {
      for (int row = page.rows.getCount() - 1; row >= 0; row--) {
        if (bounds.isExpired(series, page.rows, row)) {
          if (!root.isLeaf() && !page.rows.isRemoved(row)) {
            updatePositions(page.rows, row, false);
          }
          page.rows.removeRows(row, row + 1);
        }
      }
      return;
    }
    int index = 0;
    while (!bounds.hasExpiredRows(page.children.get(index).totals())) {
      index++;
    }
    Page child = cache.getChild(page, index);
    deleteExpiredRows(child, bounds);
    if (child.getSize() == 0) {
      page.children.remove(index);
      cache.deletePage(child.id);
    } else {
      // They hold values of deleted rows, and a window that covers this page is no longer asked
      // for.
      child.counters.clear();
      page.updateChild(index, child);
      cache.markDirty(child);
    }
  }
}
