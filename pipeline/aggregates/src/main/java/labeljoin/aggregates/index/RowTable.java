package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/** The rows of one key, sorted by time and id, and the rules by which a change alters them. */
abstract class RowTable {
  /** Selects the subtrees and receives the rows of a range. */
  interface Visitor {
    /** Returns whether it has taken the whole child, all of whose rows are in the range. */
    boolean takeChild(Page parent, int index);

    void visitRows(Rows rows, int fromRow, int toRow);

    default boolean isDone() {
      return false;
    }
  }

  final Series series;
  final IndexRules rules;

  RowTable(Series series, IndexRules rules) {
    this.series = series;
    this.rules = rules;
  }

  /** Visits the rows in {@code (fromTime, toTime]}, tombstones included, in order. */
  abstract void visitRange(long fromTime, long toTime, Visitor visitor);

  abstract boolean hasLiveRow(long time, long id);

  /** Returns the rows of a request id, without tombstones. They are valid until the next call. */
  abstract Rows findLiveRows(long idHash);

  /** Stores the row, unless the table has the same or a later version of it. */
  abstract void putRow(Rows source, int row);

  /** Returns false only if no row of a scorer can be an attempt of a prediction at {@code time}. */
  boolean mayHaveRequestNear(long time) {
    return true;
  }

  /** Applies a row from a scorer or the join. Repeating it changes nothing. */
  final void applyRow(Rows rows, int row, ExpiryBounds bounds) {
    if (bounds.isExpired(series, rows, row)) {
      return;
    } else if (series.isFraud()
        || rows.isRemoved(row)
        || (rows.getCut(row) > 0 && !mayHaveRequestNear(rows.getTime(row)))
        || hasLiveRow(rows.getTime(row), rows.getId(row))) {
      putRow(rows, row);
    } else {
      putPayment(rows, row);
    }
  }

  /**
   * Keeps one row for a prediction whose attempts have different times: at the time of the join's
   * row, or else at that of the first attempt to arrive.
   *
   * <p>A scorer's row is stored at its own time with its own attempt, or not at all. That is the
   * row which the join replaces for the record, so every order of arrival ends with the join's
   * rows.
   */
  private void putPayment(Rows rows, int row) {
    long time = rows.getTime(row);
    Rows others = findLiveRows(rows.getId(row));
    for (int other = 0; other < others.getCount(); other++) {
      long otherTime = others.getTime(other);
      if (Math.abs(otherTime - time) > rules.dedupeWindowMillis()) {
        continue;
      }
      if (rows.getCut(row) == 0) {
        return;
      } else if (others.getCut(other) == 0) {
        Rows tombstone = series.createRows();
        tombstone.addRow(
            otherTime, others.getId(other), others.getAttempt(other), rows.getCut(row), true);
        putRow(tombstone, 0);
      }
    }
    putRow(rows, row);
  }

  static void visitRows(Rows rows, long fromTime, long toTime, Visitor visitor) {
    int fromRow = rows.findFirstRowAfter(fromTime);
    int toRow = rows.findFirstRowAfter(toTime);
    if (fromRow < toRow) {
      visitor.visitRows(rows, fromRow, toRow);
    }
  }
}
