package labeljoin.join.store.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.function.Consumer;
import java.util.function.Predicate;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The labels and attempts of the predictions that have a {@link RowDelta.Overflow}, as two lists
 * per row.
 *
 * <pre>
 * entry: row id (varint) | label or attempt | moved label, if another use of the id took the label
 * </pre>
 */
final class OverflowDeltas {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  final OverflowTable table;
  private final ByteWriter value = new ByteWriter(64);
  private final ByteWriter scratch = new ByteWriter(64);

  OverflowDeltas(StoreDirectory directory, StoreOptions options, OverflowTable.State state) {
    table = new OverflowTable(directory, options, "overflow", SortedTable.Compactor.NONE, state);
  }

  /** Returns the hash of the row's list of labels. */
  static long hashRow(long rowId) {
    return HASHER.hashLongToLong(rowId);
  }

  void addLabel(Row row, RowDelta.Label label) {
    addEntry(row, hashRow(row.id()), hashLabel(row, label.event()), label);
  }

  void addAttempt(Row row, RowDelta.Attempt attempt) {
    addEntry(row, hashAttemptList(row), hashAttempt(row, attempt.recordHash()), attempt);
  }

  boolean containsLabel(Row row, LabelEvent event) {
    LabelEvent key = event.getKey();
    return table.containsEntry(
        hashRow(row.id()),
        hashLabel(row, event),
        entry ->
            decodeEntry(row, entry) instanceof RowDelta.Label label
                && label.event().getKey().equals(key));
  }

  boolean containsAttempt(Row row, int recordHash, Predicate<RowDelta.Attempt> matches) {
    return table.containsEntry(
        hashAttemptList(row),
        hashAttempt(row, recordHash),
        entry ->
            decodeEntry(row, entry) instanceof RowDelta.Attempt attempt && matches.test(attempt));
  }

  /** Visits the labels in the order of matching, and removes those that {@code isMoved} accepts. */
  void removeLabels(Row row, long cut, Predicate<RowDelta.Label> isMoved) {
    table.scanList(
        hashRow(row.id()),
        (key, entry) -> {
          if (decodeEntry(row, entry) instanceof RowDelta.Label label && isMoved.test(label)) {
            value.truncate(0);
            new RowDelta.MovedLabel(cut, label.event()).encode(value, row.eventTime(), scratch);
            table.appendToEntry(key, value, row.eventTime());
          }
          return true;
        });
  }

  void visitLabels(Row row, Consumer<RowDelta.Label> visitor) {
    table.scanList(
        hashRow(row.id()),
        (_, entry) -> {
          if (decodeEntry(row, entry) instanceof RowDelta.Label label) {
            visitor.accept(label);
          }
          return true;
        });
  }

  /** Visits the attempts in log order, until {@code visitor} returns false. */
  void visitAttempts(Row row, Predicate<RowDelta.Attempt> visitor) {
    table.scanList(
        hashAttemptList(row),
        (_, entry) ->
            !(decodeEntry(row, entry) instanceof RowDelta.Attempt attempt)
                || visitor.test(attempt));
  }

  private void addEntry(Row row, long listHash, long entryHash, RowDelta delta) {
    value.truncate(0);
    Varints.writeUnsigned(value, row.id());
    delta.encode(value, row.eventTime(), scratch);
    table.addEntry(listHash, entryHash, value, row.eventTime());
  }

  /** Returns null for another row's entry, and for a label that has moved. */
  private static @Nullable RowDelta decodeEntry(Row row, ByteWriter entry) {
    ByteReader reader = new ByteReader(entry.getArray(), 0, entry.getSize());
    if (Varints.readUnsigned(reader) != row.id()) {
      return null;
    }
    RowDelta delta = RowDelta.decode(reader, row.eventTime());
    return reader.getRemaining() == 0 ? delta : null;
  }

  private static long hashAttemptList(Row row) {
    return ~hashRow(row.id());
  }

  private static long hashLabel(Row row, LabelEvent event) {
    return LabelCodec.hashEvent(hashRow(row.id()), event);
  }

  private static long hashAttempt(Row row, int recordHash) {
    return HASHER.hashLongLongToLong(hashAttemptList(row), recordHash);
  }
}
