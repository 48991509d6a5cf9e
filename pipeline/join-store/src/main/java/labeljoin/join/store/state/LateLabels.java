package labeljoin.join.store.state;

import java.util.function.ObjLongConsumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;

/**
 * A copy of each matched event that is dated after its prediction's dedupe window, kept for a
 * retention from its own time. It may belong to a later use of the id that is logged only after
 * that prediction has expired.
 *
 * <pre>
 * entry: id hash (i64) | arrival cut (varint) | event
 * </pre>
 */
final class LateLabels {
  final OverflowTable table;
  private final ByteWriter value = new ByteWriter(64);

  LateLabels(StoreDirectory directory, StoreOptions options, OverflowTable.State state) {
    table =
        new OverflowTable(
            directory,
            options,
            "late",
            (_, entry) -> {
              if (!options.range().containsHash(ByteReader.getLong(entry.getArray(), 0))) {
                entry.truncate(0);
              }
            },
            state);
  }

  void addEvent(long idHash, LabelEvent event, long arrivalCut) {
    value.truncate(0);
    value.writeLong(idHash);
    Varints.writeUnsigned(value, arrivalCut);
    LabelCodec.writeEvent(value, event, 0);
    table.addUnindexedEntry(idHash, value, event.labelTime());
  }

  /**
   * Visits the events with a label time in {@code [fromTime, toTime)} and their arrival cuts, in
   * the order of matching. One may repeat.
   */
  void visitEvents(long idHash, long fromTime, long toTime, ObjLongConsumer<LabelEvent> visitor) {
    table.scanList(
        idHash,
        (_, entry) -> {
          ByteReader reader = new ByteReader(entry.getArray(), 0, entry.getSize());
          if (reader.readLong() == idHash) {
            long arrivalCut = Varints.readUnsigned(reader);
            LabelEvent event = LabelCodec.readEvent(reader, 0);
            if (event.labelTime() >= fromTime && event.labelTime() < toTime) {
              visitor.accept(event, arrivalCut);
            }
          }
          return true;
        });
  }
}
