package labeljoin.aggregates.index;

import labeljoin.aggregates.store.PartMatcher;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * The values of an index in its store are sequences of parts, the oldest first. A key's value is a
 * list, a root or nothing, followed by its later changes.
 *
 * <pre>
 * part: kind * 32 + series index (u8) | length (varint) | content
 * </pre>
 */
final class Parts {
  /** Rows that are applied in order. A request without its key is such a part. */
  static final int CHANGE = 0;

  /** The sorted rows of a small key. */
  static final int LIST = 1;

  /** The root {@link Page} of a large key. */
  static final int ROOT = 2;

  /** Any other page, under a key of its own. */
  static final int CHILD = 3;

  /** One of the {@link RowPositions} of a request id. */
  static final int POSITION = 4;

  private static final int SERIES_BITS = 5;

  private Parts() {}

  static ByteReader openValue(ValueBuffer value) {
    return new ByteReader(value.getArray(), value.getOffset(), value.getLength());
  }

  static void writeTag(int kind, Series series, ByteWriter writer) {
    writer.writeByte(kind << SERIES_BITS | series.getIndex());
  }

  /** Writes nothing if there is no row. */
  static void writeRows(int kind, Series series, Rows rows, ByteWriter writer) {
    if (rows.getCount() > 0) {
      writeTag(kind, series, writer);
      RowCodec.writeRows(rows, writer);
    }
  }

  static int countParts(ValueBuffer value) {
    int count = 0;
    int end = value.getOffset() + value.getLength();
    for (int offset = value.getOffset(); offset < end; count++) {
      offset = RowCodec.findEnd(value.getArray(), offset + 1);
    }
    return count;
  }

  static boolean hasRoot(ValueBuffer value) {
    return value.getLength() > 0 && getKind(value.getArray()[value.getOffset()]) == ROOT;
  }

  static int getKind(int tag) {
    return (tag & 0xFF) >>> SERIES_BITS;
  }

  static int getSeriesIndex(int tag) {
    return tag & ((1 << SERIES_BITS) - 1);
  }

  /**
   * A {@link PartMatcher} that finds a scorer's row which the join has repeated. It can be dropped,
   * since a copy that has missed it ends with the same rows.
   */
  static boolean confirmsChange(
      byte[] added, int addedOffset, byte[] provisional, int provisionalOffset) {
    return added[addedOffset] == provisional[provisionalOffset]
        && RowCodec.confirmsRows(added, addedOffset + 1, provisional, provisionalOffset + 1);
  }
}
