package labeljoin.aggregates.index;

import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** The rows of the small key that was last read. */
final class RowList extends RowTable {
  final Rows rows;
  private final Rows change;
  private final Rows found;

  private RowList(Series series, IndexRules rules) {
    super(series, rules);
    rows = series.createRows();
    change = series.createRows();
    found = series.createRows();
  }

  /** Returns one for each series, to be reused. */
  static RowList[] createLists(IndexRules rules) {
    return rules.allSeries().stream()
        .map(series -> new RowList(series, rules))
        .toArray(RowList[]::new);
  }

  /** Applies the parts of a value without a root. Returns false if the key has too many rows. */
  boolean readValue(ByteReader reader, ExpiryBounds bounds) {
    rows.clear(series.getValueCount());
    while (reader.getRemaining() > 0) {
      if (Parts.getKind(reader.readUnsignedByte()) == Parts.LIST) {
        RowCodec.readRows(reader, rows);
        if (series.isFraud() || bounds.isExpired(series, rows, 0)) {
          bounds.removeExpiredRows(series, rows);
        }
        continue;
      }
      RowCodec.readRows(reader, change);
      for (int row = 0; row < change.getCount(); row++) {
        if (isNewLastRow(change, row) && !bounds.isExpired(series, change, row)) {
          rows.insertRow(rows.getCount(), change, row);
        } else {
          applyRow(change, row, bounds);
        }
        if (rows.getCount() > rules.shape().maxSmallKeyRowCount()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether the row follows all others, none of which may be of its prediction. */
  private boolean isNewLastRow(Rows source, int sourceRow) {
    long time = source.getTime(sourceRow);
    long id = source.getId(sourceRow);
    int row = rows.getCount() - 1;
    if (row >= 0 && rows.getTime(row) >= time) {
      return false;
    }
    for (long minTime = time - rules.dedupeWindowMillis();
        row >= 0 && rows.getTime(row) >= minTime;
        row--) {
      if (rows.getId(row) == id) {
        return false;
      }
    }
    return true;
  }

  /** Writes nothing if there is no row. */
  void writeValue(ByteWriter writer) {
    Parts.writeRows(Parts.LIST, series, rows, writer);
  }

  @Override
  void visitRange(long fromTime, long toTime, Visitor visitor) {
    visitRows(rows, fromTime, toTime, visitor);
  }

  @Override
  boolean hasLiveRow(long time, long id) {
    int row = rows.findRow(time, id);
    return row >= 0 && !rows.isRemoved(row);
  }

  @Override
  Rows findLiveRows(long idHash) {
    found.clear(series.getValueCount());
    for (int row = 0; row < rows.getCount(); row++) {
      if (series.getIdHash(rows, row) == idHash && !rows.isRemoved(row)) {
        found.addRows(rows, row, row + 1);
      }
    }
    return found;
  }

  @Override
  void putRow(Rows source, int sourceRow) {
    int row = rows.findRow(source.getTime(sourceRow), source.getId(sourceRow));
    if (row < 0) {
      rows.insertRow(-row - 1, source, sourceRow);
    } else if (source.supersedes(sourceRow, rows, row)) {
      rows.setRow(row, source, sourceRow);
    }
  }
}
