package labeljoin.aggregates.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.storage.KeyValueStore;

/**
 * Where the rows of each request id are in the trees of more than one page, which otherwise find a
 * row only by its time. Tombstones are not listed. Changes are written together with the pages.
 *
 * <pre>
 * key: 3 (u8) | series key (2 i64) | hash of the request id (i64)
 * value: for each row, time (i64) | id (i64)
 * </pre>
 */
final class RowPositions {
  private static final byte PREFIX = 3;

  record Position(long time, long id) {}

  private record Id(SeriesKey key, long idHash) {}

  private final KeyValueStore store;
  private final Map<Id, List<Position>> changes = new LinkedHashMap<>();

  RowPositions(KeyValueStore store) {
    this.store = store;
  }

  /** The result is immutable. */
  List<Position> listPositions(SeriesKey key, long idHash) {
    Id id = new Id(key, idHash);
    List<Position> changed = changes.get(id);
    if (changed != null) {
      return changed;
    }
    byte[] value = store.get(encodeKey(id));
    if (value == null) {
      return List.of();
    }
    List<Position> positions = new ArrayList<>(1);
    for (ByteBuffer buffer = ByteBuffer.wrap(value); buffer.hasRemaining(); ) {
      positions.add(new Position(buffer.getLong(), buffer.getLong()));
    }
    return positions;
  }

  void setPositions(SeriesKey key, long idHash, List<Position> positions) {
    changes.put(new Id(key, idHash), positions);
  }

  int getChangeCount() {
    return changes.size();
  }

  /** Moves the changes to {@code entries}, which the caller writes. */
  void drainChanges(List<KeyValueStore.Entry> entries) {
    changes.forEach(
        (id, positions) -> {
          ByteBuffer value = ByteBuffer.allocate(2 * Long.BYTES * positions.size());
          positions.forEach(position -> value.putLong(position.time).putLong(position.id));
          entries.add(
              new KeyValueStore.Entry(encodeKey(id), positions.isEmpty() ? null : value.array()));
        });
    changes.clear();
  }

  private static byte[] encodeKey(Id id) {
    return ByteBuffer.allocate(1 + 3 * Long.BYTES)
        .put(PREFIX)
        .putLong(id.key.high())
        .putLong(id.key.low())
        .putLong(id.idHash)
        .array();
  }
}
