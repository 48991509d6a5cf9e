package labeljoin.join.store.state;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** A prediction that {@code cut} has erased, or that arrived in it with an erased id. */
public record ErasedRow(long rowId, long idHash, long eventTime, long arrivalCut, long cut) {
  void encode(ByteWriter writer) {
    writer.writeLong(idHash);
    writer.writeLong(eventTime);
    writer.writeLong(arrivalCut);
    writer.writeLong(cut);
  }

  static ErasedRow decode(long rowId, ByteReader reader) {
    return new ErasedRow(
        rowId, reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }
}
