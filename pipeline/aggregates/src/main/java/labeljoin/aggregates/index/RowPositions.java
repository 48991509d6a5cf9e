package labeljoin.aggregates.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import labeljoin.aggregates.store.PartMatcher;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;

/**
 * Where a tree may have the rows of a request id, since it finds a row only by its time. Positions
 * are appended and never deleted, so a reader checks each against the tree.
 *
 * <p>The position of a payment that the join has confirmed is <em>settled</em>. It is dropped once
 * no current request can be an attempt of that payment. Any other expires with its row.
 *
 * <pre>
 * key:  0 | hash of the series key and the request id
 * part: time * 2 + settled (zigzag varint) | in a series of frauds: row id (i64) | event time (i64)
 * </pre>
 */
final class RowPositions {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  long time;
  long rowId;
  private long eventTime;
  private boolean isSettled;

  static long getKey(long seriesKeyLow, long idHash) {
    return HASHER.hashLongLongToLong(seriesKeyLow, idHash);
  }

  /** Returns whether a settled position at {@code time} is still needed. */
  static boolean isInReach(long time, IndexRules rules, ExpiryBounds bounds) {
    return time >= bounds.minRequestTime() - rules.dedupeWindowMillis();
  }

  void setPosition(Series series, Rows rows, int row) {
    time = rows.getTime(row);
    rowId = rows.getId(row);
    eventTime = series.getEventTime(rows, row);
    isSettled = !series.isFraud() && rows.getCut(row) > 0;
  }

  void writePart(Series series, ByteWriter writer) {
    Parts.writeTag(Parts.POSITION, series, writer);
    int lengthOffset = RowCodec.reserveLength(writer);
    Varints.writeSigned(writer, 2 * time + (isSettled ? 1 : 0));
    if (series.isFraud()) {
      writer.writeLong(rowId);
      writer.writeLong(eventTime);
    }
    RowCodec.setLength(writer, lengthOffset);
  }

  /** Returns the part's series, which differs from the reader's if two keys collide. */
  Series readPart(ByteReader reader, IndexRules rules, long idHash) {
    Series series = rules.allSeries().get(Parts.getSeriesIndex(reader.readUnsignedByte()));
    Varints.readUnsigned(reader);
    long state = Varints.readSigned(reader);
    time = state >> 1;
    isSettled = (state & 1) != 0;
    rowId = series.isFraud() ? reader.readLong() : idHash;
    eventTime = series.isFraud() ? reader.readLong() : time;
    return series;
  }

  /** A {@link PartMatcher}: whether the positions of two payments have one series and time. */
  static boolean confirmsPart(
      byte[] added, int addedOffset, byte[] provisional, int provisionalOffset) {
    return added[addedOffset] == provisional[provisionalOffset]
        && readTime(added, addedOffset) == readTime(provisional, provisionalOffset);
  }

  private static long readTime(byte[] part, int offset) {
    ByteReader reader = new ByteReader(part, offset + 1, part.length - offset - 1);
    Varints.readUnsigned(reader);
    return Varints.readSigned(reader) >> 1;
  }

  /** Writes the positions that are still needed, with one part for each run of equal ones. */
  void reduceParts(
      ByteReader reader,
      IndexRules rules,
      ExpiryBounds bounds,
      boolean isWhole,
      ByteWriter output) {
    int lastOffset = 0;
    long lastTime = Long.MIN_VALUE;
    long lastRowId = 0;
    boolean wasSettled = false;
    while (reader.getRemaining() > 0) {
      Series series = readPart(reader, rules, 0);
      if (time == lastTime && rowId == lastRowId) {
        output.truncate(lastOffset);
        isSettled |= wasSettled;
      }
      lastOffset = output.getSize();
      lastTime = time;
      lastRowId = rowId;
      wasSettled = isSettled;
      if (!bounds.isExpired(series, time, eventTime)
          && !(isWhole && isSettled && !isInReach(time, rules, bounds))) {
        writePart(series, output);
      }
    }
  }
}
