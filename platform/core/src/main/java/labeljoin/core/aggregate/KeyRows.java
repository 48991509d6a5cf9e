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

  public static KeyRows decode(ByteReader reader) {
    return new KeyRows(
        reader.readUnsignedShort(),
        new SeriesKey(reader.readLong(), reader.readLong()),
        Rows.decode(reader));
  }
}
