package labeljoin.core.aggregate;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** The rows that one prediction changes in one key's series. They are applied together. */
public record KeyRows(int seriesIndex, SeriesKey key, Rows rows) {
  public void encode(ByteWriter writer) {
    writer.writeShort(seriesIndex);
    writer.writeLong(key.high());
    writer.writeLong(key.low());
    rows.encode(writer);
  }

  /** Moves past one encoded item, and returns the {@link SeriesKey#getPosition} of its key. */
  public static long skip(ByteReader reader) {
    reader.skip(Short.BYTES);
    long position = new SeriesKey(reader.readLong(), reader.readLong()).getPosition();
    reader.skip(reader.readUnsignedShort() * reader.readInt() * Long.BYTES);
    return position;
  }

  public static KeyRows decode(ByteReader reader) {
    return new KeyRows(
        reader.readUnsignedShort(),
        new SeriesKey(reader.readLong(), reader.readLong()),
        Rows.decode(reader));
  }
}
