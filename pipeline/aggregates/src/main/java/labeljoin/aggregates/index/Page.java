package labeljoin.aggregates.index;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * A node of a {@link SeriesTree}. A leaf has rows, and any other page has children.
 *
 * <pre>
 * series index (u16) | level (u8) | rows, in a leaf
 *   | otherwise: last page number (i64) | child count (u8) | children | counter count (u16) | counters
 * child: page number (i64) | first time (i64) | first id (i64) | totals
 * </pre>
 */
final class Page {
  static final long ROOT_NUMBER = 0;

  /** What a cached page takes besides its content. */
  private static final int OVERHEAD_BYTES = 320;

  record Id(SeriesKey key, long number) {}

  /**
   * A subtree. Its rows are from {@code firstTime} and {@code firstId} on, but in a first child.
   */
  record Child(long number, long firstTime, long firstId, Totals totals) {}

  final Id id;
  final Series series;

  /** 0 in a leaf. */
  int level;

  Rows rows;
  final List<Child> children = new ArrayList<>(0);

  /**
   * By distinct input, all values that the subtree has had. Empty in a leaf, and in the last page
   * of each level, which most insertions change.
   */
  final List<DistinctCounter> counters = new ArrayList<>(0);

  /** In a root, the highest number that a page of its tree has had. */
  long lastPageNumber;

  /** In a root, and in memory only. */
  final List<DistinctView> views = new ArrayList<>(0);

  /** What the {@link PageCache} has charged for this page. */
  long chargedBytes;

  Page(Id id, Series series) {
    this.id = id;
    this.series = series;
    rows = series.createRows();
  }

  boolean isLeaf() {
    return level == 0;
  }

  int getSize() {
    return isLeaf() ? rows.getCount() : children.size();
  }

  /** Returns the index of the child that has or would have the row. */
  int findChild(long time, long rowId) {
    int index = children.size() - 1;
    while (index > 0
        && Rows.comparePositions(
                time, rowId, children.get(index).firstTime, children.get(index).firstId)
            < 0) {
      index--;
    }
    return index;
  }

  /** Describes this page, which must not be empty, for its parent. */
  Child createChild() {
    return isLeaf()
        ? new Child(id.number, rows.getTime(0), rows.getId(0), computeTotals())
        : new Child(
            id.number, children.getFirst().firstTime, children.getFirst().firstId, computeTotals());
  }

  /** Computes again the totals of the child at {@code index}, which is {@code page}. */
  void updateChild(int index, Page page) {
    Child child = children.get(index);
    children.set(
        index, new Child(child.number, child.firstTime, child.firstId, page.computeTotals()));
  }

  Totals computeTotals() {
    Totals totals = new Totals(series);
    for (int row = 0; row < rows.getCount(); row++) {
      totals.addRow(series, rows, row);
    }
    children.forEach(child -> totals.addTotals(child.totals));
    return totals;
  }

  /** Moves the rows or children from {@code fromIndex} on to the empty page {@code target}. */
  void moveContent(int fromIndex, Page target) {
    target.level = level;
    if (isLeaf()) {
      target.rows = rows.removeRows(fromIndex, rows.getCount());
    } else {
      List<Child> moved = children.subList(fromIndex, children.size());
      target.children.addAll(moved);
      moved.clear();
    }
  }

  long computeByteCount() {
    long byteCount = OVERHEAD_BYTES + rows.getByteCount();
    if (!children.isEmpty()) {
      byteCount += children.size() * (64L + children.getFirst().totals.getByteCount());
    }
    for (DistinctCounter counter : counters) {
      byteCount += counter.getByteCount();
    }
    for (DistinctView view : views) {
      byteCount += view.counter.getByteCount();
    }
    return byteCount;
  }

  void encode(ByteWriter writer) {
    writer.writeShort(series.getIndex());
    writer.writeByte(level);
    if (isLeaf()) {
      rows.encode(writer);
      return;
    }
    writer.writeLong(lastPageNumber);
    writer.writeByte(children.size());
    for (Child child : children) {
      writer.writeLong(child.number);
      writer.writeLong(child.firstTime);
      writer.writeLong(child.firstId);
      child.totals.encode(writer);
    }
    writer.writeShort(counters.size());
    counters.forEach(counter -> counter.encode(writer));
  }

  static Page decode(Id id, List<Series> allSeries, ByteReader reader) {
    Page page = new Page(id, allSeries.get(reader.readUnsignedShort()));
    page.level = reader.readUnsignedByte();
    if (page.isLeaf()) {
      page.rows = Rows.decode(reader);
      return page;
    }
    page.lastPageNumber = reader.readLong();
    for (int count = reader.readUnsignedByte(); count > 0; count--) {
      page.children.add(
          new Child(
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              Totals.decode(page.series, reader)));
    }
    for (int count = reader.readUnsignedShort(); count > 0; count--) {
      page.counters.add(DistinctCounter.decode(reader));
    }
    return page;
  }
}
