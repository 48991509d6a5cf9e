package labeljoin.aggregates.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import org.jspecify.annotations.Nullable;

/**
 * A node of a {@link SeriesTree}. A leaf has the key's rows. Any other page has a row for each
 * child: the time and id from which its rows start, its page number as the cut, and its packed
 * {@link Totals} as the values.
 *
 * <pre>
 * number (varint) | level (u8) | rows | counter count (varint) | counters
 * </pre>
 */
final class Page {
  /** What a page takes in memory besides its content. */
  private static final int OVERHEAD_BYTES = 112;

  private static final @Nullable Page[] NO_CHILDREN = {};
  private static final DistinctCounter[] NO_COUNTERS = {};

  /** 0 in a leaf. */
  final int level;

  /** A root has the highest number that a page of its tree has had. */
  long number;

  final Rows rows;

  /** Those that are in memory, by index. */
  @Nullable Page[] children;

  /**
   * By distinct input, all values that the subtree has had. Empty in a leaf, and in the last page
   * of each level, which most insertions change.
   */
  DistinctCounter[] counters = NO_COUNTERS;

  boolean isDirty;
  boolean isReferenced = true;

  Page(long number, int level, Rows rows) {
    this.number = number;
    this.level = level;
    this.rows = rows;
    children = level == 0 ? NO_CHILDREN : new Page[rows.getCount()];
  }

  boolean isLeaf() {
    return level == 0;
  }

  int getSize() {
    return rows.getCount();
  }

  /** Returns the index of the child that has or would have the row. */
  int findChild(long time, long rowId) {
    int index = rows.findRow(time, rowId);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  long getChildNumber(int index) {
    return rows.getCut(index);
  }

  /** {@code column} is one of the packed {@link Totals}. */
  long getChildTime(int index, int column) {
    return rows.getValue(index, column);
  }

  /** The caller sets the totals of {@code child}, which must not be empty. */
  void insertChild(int index, Page child) {
    Rows entry = new Rows(rows.getValueCount());
    // A first child may get earlier rows, and the children must stay sorted when it is split.
    long firstTime = index == 0 ? Long.MIN_VALUE / 2 : child.rows.getTime(0);
    entry.addRow(firstTime, child.rows.getId(0), 0, child.number, false);
    rows.insertRow(index, entry, 0);
    List<@Nullable Page> list = new ArrayList<>(Arrays.asList(children));
    list.add(index, child);
    children = list.toArray(Page[]::new);
  }

  void removeChild(int index) {
    if (index == 0 && getSize() > 1) {
      // The next child takes over the range of the first.
      rows.setPosition(1, rows.getTime(0), rows.getId(0));
    }
    rows.removeRows(index, index + 1);
    System.arraycopy(children, index + 1, children, index, getSize() - index);
    children = Arrays.copyOf(children, getSize());
  }

  void clearCounters() {
    counters = NO_COUNTERS;
  }

  /** Sets {@code totals} to those of the subtree, and returns them. */
  Totals computeTotals(Series series, Totals totals) {
    totals.clear();
    if (isLeaf()) {
      totals.addRows(series, rows, 0, getSize());
    }
    for (int index = 0; index < children.length; index++) {
      totals.addPackedTotals(rows, index);
    }
    return totals;
  }

  /** Moves the rows or children from {@code fromIndex} on to a new page with {@code emptyRows}. */
  Page splitOff(int fromIndex, long newNumber, Rows emptyRows) {
    emptyRows.addRows(rows, fromIndex, getSize());
    rows.removeRows(fromIndex, getSize());
    Page right = new Page(newNumber, level, emptyRows);
    if (!isLeaf()) {
      right.children = Arrays.copyOfRange(children, fromIndex, children.length);
      children = Arrays.copyOf(children, fromIndex);
    }
    return right;
  }

  /** Returns that of this page without its children. */
  long computeOwnByteCount() {
    long byteCount = OVERHEAD_BYTES + rows.getByteCount() + (long) Integer.BYTES * children.length;
    for (DistinctCounter counter : counters) {
      byteCount += counter.getByteCount();
    }
    return byteCount;
  }

  /** Returns that of the subtree's pages in memory. */
  long computeByteCount() {
    long byteCount = computeOwnByteCount();
    for (Page child : children) {
      byteCount += child == null ? 0 : child.computeByteCount();
    }
    return byteCount;
  }

  /**
   * Releases the written pages of the subtree that were not used since the last call.
   *
   * @return whether this page is such a page, and keeps no child
   */
  boolean trimChildren(Series series, TreePool pool) {
    boolean isIdle = !isDirty && !isReferenced;
    isReferenced = false;
    for (int index = 0; index < children.length; index++) {
      Page child = children[index];
      if (child != null && child.trimChildren(series, pool)) {
        child.releaseLeaves(series, pool);
        children[index] = null;
      } else if (child != null) {
        isIdle = false;
      }
    }
    return isIdle;
  }

  /** Gives the rows of the subtree's leaves to {@code pool}. Nothing may use it afterwards. */
  void releaseLeaves(Series series, TreePool pool) {
    if (isLeaf()) {
      pool.releaseRows(series, rows);
    }
    for (Page child : children) {
      if (child != null) {
        child.releaseLeaves(series, pool);
      }
    }
  }

  /** Writes it as one of the {@link Parts}. */
  void writePart(int kind, Series series, ByteWriter writer) {
    Parts.writeTag(kind, series, writer);
    int lengthOffset = RowCodec.reserveLength(writer);
    Varints.writeUnsigned(writer, number);
    writer.writeByte(level);
    RowCodec.writeRows(rows, writer);
    Varints.writeUnsigned(writer, counters.length);
    for (DistinctCounter counter : counters) {
      counter.encode(writer);
    }
    RowCodec.setLength(writer, lengthOffset);
  }

  /** Moves from the start of a page's part to its rows. */
  static void skipHeader(ByteReader reader) {
    reader.skip(1);
    Varints.readUnsigned(reader);
    Varints.readUnsigned(reader);
    reader.skip(1);
  }

  /** It overwrites {@code scratch}. A leaf gets its rows from {@code pool}, if there is one. */
  static Page readPart(ByteReader reader, Series series, Rows scratch, @Nullable TreePool pool) {
    reader.skip(1);
    Varints.readUnsigned(reader);
    long number = Varints.readUnsigned(reader);
    int level = reader.readUnsignedByte();
    Rows rows = level == 0 && pool != null ? pool.acquireRows(series) : scratch;
    RowCodec.readRows(reader, rows);
    Page page =
        new Page(
            number, level, level == 0 && pool != null ? rows : rows.copyRows(0, rows.getCount()));
    int counterCount = Varints.readUnsignedInt(reader);
    if (counterCount > 0) {
      page.counters = new DistinctCounter[counterCount];
      Arrays.setAll(page.counters, _ -> DistinctCounter.decode(reader));
    }
    return page;
  }
}
