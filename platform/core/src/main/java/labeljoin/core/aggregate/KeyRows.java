package labeljoin.core.aggregate;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * The rows that one prediction changes in one key's series. They are applied together.
 *
 * <pre>
 * high (i64) | low (i64) | series index (u8) | {@link RowCodec rows}
 * </pre>
 */
public record KeyRows(int seriesIndex, SeriesKey key, Rows rows) {
  public static final int KEY_BYTES = 2 * Long.BYTES;

  public void encode(ByteWriter writer) {
    encode(seriesIndex, key.high(), key.low(), rows, writer);
  }

  static void encode(int seriesIndex, long high, long low, Rows rows, ByteWriter writer) {
    writer.writeLong(high);
    writer.writeLong(low);
    writer.writeByte(seriesIndex);
    RowCodec.writeRows(rows, writer);
  }

  public static KeyRows decode(ByteReader reader) {
    SeriesKey key = new SeriesKey(reader.readLong(), reader.readLong());
    KeyRows decoded = new KeyRows(reader.readUnsignedByte(), key, new Rows(0));
    RowCodec.readRows(reader, decoded.rows);
    return decoded;
  }

  /** Moves past one encoding, and returns the {@link SeriesKey#getPosition} of its key. */
  public static long skip(ByteReader reader) {
    long high = ByteReader.getLong(reader.getArray(), reader.skip(KEY_BYTES + 1));
    RowCodec.skipRows(reader);
    return SeriesKey.getPosition(high);
  }
}
