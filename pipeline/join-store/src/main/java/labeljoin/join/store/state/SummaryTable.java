package labeljoin.join.store.state;

import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The state of each overflowed prediction after each cut that changed it. A query as of any cut is
 * one seek, whatever the number of the prediction's events and revisions.
 *
 * <pre>
 * key: as in {@link OverflowTable}, with the cut in descending order as the sequence number
 * value: (length (varint) | summary (CBOR))...
 * </pre>
 */
final class SummaryTable {
  /**
   * A prediction from {@code cut} until its next summary.
   *
   * @param events those that resolve to the same outcomes as all of its events
   * @param changes by window index
   */
  record Summary(
      long rowId,
      long cut,
      List<LabelEvent> events,
      RowDelta.@Nullable Attempt highestAttempt,
      boolean flagged,
      List<RevisionHistory.Changes> changes) {}

  final SortedTable table;

  SummaryTable(StoreDirectory directory, StoreOptions options, SortedTable.State state) {
    table =
        new SortedTable(directory, options, "summaries", 4096, SortedTable.Compactor.NONE, state);
  }

  /** Adds a summary, which replaces an earlier one of the same cut. */
  void addSummary(Row row, Summary summary) {
    byte[] content = Codec.encode(summary);
    ByteWriter part = new ByteWriter(content.length + Integer.BYTES);
    Varints.writeUnsigned(part, content.length);
    part.writeBytes(content);
    table.appendPart(createKey(row.id(), summary.cut), part, row.eventTime());
  }

  /** Returns the row's newest summary that is not after {@code cut}, if it has one. */
  @Nullable Summary findSummary(long rowId, long cut) {
    long lastKey = createKey(rowId, 1);
    for (long key = createKey(rowId, cut); key <= lastKey; ) {
      SortedTable.Page page = table.readPage(key, lastKey, 1);
      for (ByteWriter value : page.values().values()) {
        Summary summary = decodeLastSummary(rowId, value);
        if (summary != null) {
          return summary;
        }
      }
      key = page.lastKey() + 1;
    }
    return null;
  }

  /** Returns the row of the summary that is the rest of {@code reader}. */
  static long readRowId(ByteReader reader) {
    return Codec.decode(reader.readBytes(reader.getRemaining()), Summary.class).rowId;
  }

  private static @Nullable Summary decodeLastSummary(long rowId, ByteWriter value) {
    Summary last = null;
    for (var reader = new ByteReader(value.getArray(), 0, value.getSize());
        reader.getRemaining() > 0; ) {
      int length = Varints.readUnsignedInt(reader);
      Summary summary = Codec.decode(value.getArray(), reader.skip(length), length, Summary.class);
      last = summary.rowId == rowId ? summary : last;
    }
    return last;
  }

  private static long createKey(long rowId, long cut) {
    long sequence = OverflowTable.MAX_SEQUENCE - Math.clamp(cut, 0, OverflowTable.MAX_SEQUENCE);
    return OverflowTable.createKey(OverflowDeltas.hashRow(rowId), sequence);
  }
}
