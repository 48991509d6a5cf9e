package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * How long before its cut each row's first record was scored, in whole units. That is 0 unless an
 * outage has delayed the cut. An entry also applies to the later rows of its block and cut, up to
 * the next entry.
 *
 * <pre>
 * key: row id, or its complement for an entry that replaces the delay of that row alone
 * value: cut (varint) | unit count (varint)
 * </pre>
 */
final class RecordDelays {
  /** It exceeds the delay of an ordinary cut. */
  private static final long UNIT_WALL_MILLIS = 5000;

  /** The unit count of a row whose scorer's clock was not confirmed. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  final SortedTable table;

  private final long unitMillis;
  private final ByteWriter value = new ByteWriter(16);

  /** The last entry of each block in the current cut. */
  private final Long2LongOpenHashMap unitCountsByBlockId = new Long2LongOpenHashMap();

  RecordDelays(StoreDirectory directory, StoreOptions options, SortedTable.@Nullable State state) {
    unitMillis = Math.max(1, (long) (UNIT_WALL_MILLIS * options.config().clockSpeed()));
    table =
        new SortedTable(
            directory,
            options,
            "delays",
            4096,
            SortedTable.Compactor.NONE,
            Objects.requireNonNullElse(state, SortedTable.State.EMPTY));
  }

  /**
   * Call it for each new live row. The entry expires with the predictions of {@code cutTime}.
   *
   * @param isKnown false if the scorer's clock was not confirmed
   */
  void addRow(long rowId, long cut, long cutTime, long delayMillis, boolean isKnown) {
    long unitCount = !isKnown ? UNKNOWN : delayMillis < unitMillis ? 0 : delayMillis / unitMillis;
    if (unitCount != unitCountsByBlockId.get(RowIds.getBlockId(rowId))) {
      unitCountsByBlockId.put(RowIds.getBlockId(rowId), unitCount);
      addEntry(rowId, cut, cutTime, unitCount);
    }
  }

  /**
   * Returns whether a record with {@code delayMillis} was certainly scored before the first one.
   */
  boolean precedesFirstRecord(Row row, long delayMillis) {
    return delayMillis >= unitMillis && delayMillis / unitMillis > findUnitCount(row);
  }

  /** Call it in the row's own cut, for a record that becomes its first. */
  void replaceDelay(Row row, long cutTime, long delayMillis) {
    addEntry(~row.id(), row.arrivalCut(), cutTime, delayMillis / unitMillis);
  }

  private void addEntry(long key, long cut, long cutTime, long unitCount) {
    value.truncate(0);
    Varints.writeUnsigned(value, cut);
    Varints.writeUnsigned(value, unitCount);
    table.appendPart(key, value, cutTime);
  }

  void finishCut() {
    unitCountsByBlockId.clear();
    unitCountsByBlockId.trim();
  }

  /** Returns a lower bound. */
  long findDelayMillis(Row row) {
    long unitCount = findUnitCount(row);
    return unitCount == UNKNOWN ? 0 : unitCount * unitMillis;
  }

  /** Returns an upper bound. */
  long findMaxDelayMillis(Row row) {
    long unitCount = findUnitCount(row);
    return unitCount == UNKNOWN ? DeadlineTable.TIME_LIMIT : (unitCount + 1) * unitMillis;
  }

  private long findUnitCount(Row row) {
    long[] unitCount = {0};
    SortedTable.Visitor visitor =
        (_, array, offset, length) -> {
          for (ByteReader reader = new ByteReader(array, offset, length);
              reader.getRemaining() > 0; ) {
            long cut = Varints.readUnsigned(reader);
            long count = Varints.readUnsigned(reader);
            unitCount[0] = cut == row.arrivalCut() ? count : unitCount[0];
          }
          return true;
        };
    // A block's entries were appended in the order of their keys, so the last visit decides.
    table.scanRange(RowIds.createRowId(RowIds.getBlockId(row.id()), 0), row.id(), visitor);
    table.scanRange(~row.id(), ~row.id(), visitor);
    return unitCount[0];
  }

  /** Returns null if the table is empty, as it is in every manifest of release 0.4.0. */
  SortedTable.@Nullable State saveState(List<PagedFile> files) {
    return table.getSizeBytes() == 0 ? null : table.saveState(files);
  }
}
