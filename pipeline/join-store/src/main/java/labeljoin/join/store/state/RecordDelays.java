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
 * key: row id
 * value: cut (varint) | unit count (varint)
 * </pre>
 */
final class RecordDelays {
  /** It exceeds the delay of an ordinary cut. */
  private static final long UNIT_WALL_MILLIS = 5000;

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

  /** Call it for each new live row. The entry expires with the predictions of {@code cutTime}. */
  void addRow(long rowId, long cut, long cutTime, long delayMillis) {
    long unitCount = delayMillis < unitMillis ? 0 : delayMillis / unitMillis;
    if (unitCount != unitCountsByBlockId.get(RowIds.getBlockId(rowId))) {
      unitCountsByBlockId.put(RowIds.getBlockId(rowId), unitCount);
      value.truncate(0);
      Varints.writeUnsigned(value, cut);
      Varints.writeUnsigned(value, unitCount);
      table.appendPart(rowId, value, cutTime);
    }
  }

  void finishCut() {
    unitCountsByBlockId.clear();
    unitCountsByBlockId.trim();
  }

  long findDelayMillis(Row row) {
    long[] unitCount = {0};
    // A block's entries were appended in the order of their keys, so the last visit decides.
    table.scanRange(
        RowIds.createRowId(RowIds.getBlockId(row.id()), 0),
        row.id(),
        (_, array, offset, length) -> {
          ByteReader reader = new ByteReader(array, offset, length);
          if (Varints.readUnsigned(reader) == row.arrivalCut()) {
            unitCount[0] = Varints.readUnsigned(reader);
          }
          return true;
        });
    return unitCount[0] * unitMillis;
  }

  /** Returns null if the table is empty, as it is in every manifest of release 0.4.0. */
  SortedTable.@Nullable State saveState(List<PagedFile> files) {
    return table.getSizeBytes() == 0 ? null : table.saveState(files);
  }
}
