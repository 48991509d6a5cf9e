package labeljoin.join.store.state;

import java.util.List;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;

/**
 * The records after each prediction's first. Deltas are read and merged per prediction, so they
 * hold only references into this table, and the heap does not limit the bytes of one id's records.
 * Keys ascend with arrival, so the runs do not overlap and a read touches one.
 */
final class AttemptRecords {
  /** What the manifest keeps. */
  record State(SortedTable.State records, long nextKey) {
    static final State EMPTY = new State(SortedTable.State.EMPTY, 0);
  }

  final SortedTable table;
  private final IdHasher hasher;
  private final ByteWriter value = new ByteWriter(256);
  private long nextKey;

  AttemptRecords(StoreDirectory directory, StoreOptions options, State state) {
    table =
        new SortedTable(
            directory, options, "attempts", 4096, SortedTable.Compactor.NONE, state.records);
    hasher = options.hasher();
    nextKey = state.nextKey;
  }

  /** Stores {@code record} for as long as {@code row}, and returns the delta for it. */
  RowDelta.Attempt addRecord(Row row, byte[] record, long cut, boolean highest) {
    value.truncate(0);
    value.writeBytes(record);
    table.appendPart(nextKey, value, row.eventTime());
    return new RowDelta.Attempt(
        cut,
        nextKey++,
        hashRecord(record),
        RecordFields.getEventTime(record, 0),
        RecordFields.getAttempt(record),
        highest);
  }

  byte[] readRecord(RowDelta.Attempt attempt) {
    table.readValue(attempt.recordKey(), value);
    if (value.getSize() == 0) {
      throw new IllegalStateException("the attempt record " + attempt.recordKey() + " is missing");
    }
    return value.toByteArray();
  }

  State saveState(List<PagedFile> files) {
    return new State(table.saveState(files), nextKey);
  }

  int hashRecord(byte[] record) {
    return (int) hasher.hash(record, 0, record.length);
  }
}
