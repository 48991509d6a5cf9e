package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The tombstones of the whole cluster, and this partition's erased rows. A tombstone is the hash of
 * a request id with the cut that erased it, and never expires. Every partition has all of them,
 * since any may hold an alias of the id, or an inherited block with its row. An alias of an erased
 * id gets a tombstone too, in its own partition, once its text has left that partition's first
 * entry.
 *
 * <pre>
 * tombstone: cut (i64) | whether this partition had a live prediction of the id (u8)
 * </pre>
 */
public final class ErasureTable {
  /** The cut of what is not erased. */
  public static final long NO_CUT = Long.MAX_VALUE;

  /** The cuts, inclusive, whose erasures one {@link ErasurePurge} removes from the files. */
  record Batch(long firstTime, long firstCut, long lastCut) {}

  /** What the manifest keeps. */
  record State(
      SortedTable.State tombstones, SortedTable.State rows, List<Batch> batches, long purgeCut) {
    static final State EMPTY =
        new State(SortedTable.State.EMPTY, SortedTable.State.EMPTY, List.of(), 0);
  }

  /** A purge rewrites whole tables, so erasures wait for it together. */
  private static final int BATCHES_PER_RETENTION = 64;

  private static final int MAX_FILTER_BIT_COUNT = 1 << 26;
  private static final int TOMBSTONE_BYTES = Long.BYTES + 1;

  final SortedTable tombstones;
  final SortedTable rows;

  /** Those whose purge has not ended, oldest first. */
  final List<Batch> batches;

  private final StoreOptions options;
  private final int filterBitCount;

  /** A Bloom filter of the tombstones, which takes no memory until there is one. */
  private final BitSet filter = new BitSet(0);

  private long purgeCut;

  ErasureTable(StoreDirectory directory, StoreOptions options, @Nullable State stored) {
    State state = Objects.requireNonNullElse(stored, State.EMPTY);
    this.options = options;
    tombstones =
        new SortedTable(
            directory, options, "tombstones", 1024, SortedTable.Compactor.NONE, state.tombstones);
    rows =
        new SortedTable(directory, options, "erased", 1024, SortedTable.Compactor.NONE, state.rows);
    batches = new ArrayList<>(state.batches);
    purgeCut = state.purgeCut;
    filterBitCount = Math.clamp(2 * options.memoryBytes(), Long.SIZE, MAX_FILTER_BIT_COUNT);
    tombstones.scanRange(
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        (idHash, _, _, _) -> {
          addToFilter(idHash);
          return true;
        });
  }

  /** Returns whether the cluster has never erased anything. */
  public boolean isEmpty() {
    return filter.isEmpty();
  }

  /** Returns the cut up to which erased records and labels may be gone from the files. */
  public long getPurgeCut() {
    return purgeCut;
  }

  public boolean isErased(long idHash) {
    return findErasureCut(idHash) != NO_CUT;
  }

  boolean isErased(String requestId) {
    return !isEmpty() && isErased(options.hasher().hash(requestId));
  }

  /** Returns whether the id's data may be gone from the files. */
  public boolean isPurged(long idHash) {
    return findErasureCut(idHash) <= purgeCut;
  }

  boolean isRowPurged(long rowId) {
    return readRowCuts(rowId, rowId).get(rowId) <= purgeCut;
  }

  /** {@code idHash} must be erased, and in this partition's range. */
  boolean hasErasedPrediction(long idHash) {
    return readTombstone(idHash).getArray()[Long.BYTES] != 0;
  }

  /** Returns the cut of the id's tombstone, or {@link #NO_CUT}. */
  long findErasureCut(long idHash) {
    if (isEmpty()
        || !filter.get(getFilterIndex(idHash, 0))
        || !filter.get(getFilterIndex(idHash, 1))) {
      return NO_CUT;
    }
    ByteWriter value = readTombstone(idHash);
    return value.getSize() == 0 ? NO_CUT : ByteReader.getLong(value.getArray(), 0);
  }

  private ByteWriter readTombstone(long idHash) {
    ByteWriter value = new ByteWriter(TOMBSTONE_BYTES);
    tombstones.readValue(idHash, value);
    return value;
  }

  /**
   * Returns, by row id in the inclusive range, the cut that erased it. The default is {@link
   * #NO_CUT}.
   */
  public Long2LongMap readRowCuts(long fromRowId, long toRowId) {
    Long2LongMap cuts = new Long2LongOpenHashMap(0);
    cuts.defaultReturnValue(NO_CUT);
    rows.scanRange(
        fromRowId,
        toRowId,
        (rowId, array, offset, length) -> {
          cuts.put(rowId, ErasedRow.decode(rowId, new ByteReader(array, offset, length)).cut());
          return true;
        });
    return cuts;
  }

  /** Starts to read the erased rows that this partition owns. */
  public Cursor<ErasedRow> readRows() {
    long[] nextRowId = {0};
    return output -> {
      SortedTable.Page page = rows.readPage(nextRowId[0], Long.MAX_VALUE, options.pageBytes() / 4);
      page.values()
          .forEach(
              (rowId, value) -> {
                ErasedRow row =
                    ErasedRow.decode(rowId, new ByteReader(value.getArray(), 0, value.getSize()));
                if (options.range().containsHash(row.idHash())) {
                  output.add(row);
                }
              });
      nextRowId[0] = page.lastKey() == Long.MAX_VALUE ? Long.MAX_VALUE : page.lastKey() + 1;
      return page.lastKey() < Long.MAX_VALUE;
    };
  }

  void addTombstone(long idHash, long cut, boolean hasPrediction) {
    ByteWriter value = new ByteWriter(TOMBSTONE_BYTES);
    value.writeLong(cut);
    value.writeByte(hasPrediction ? 1 : 0);
    tombstones.appendPart(idHash, value, Long.MAX_VALUE);
    addToFilter(idHash);
  }

  void addRow(ErasedRow row) {
    ByteWriter value = new ByteWriter(4 * Long.BYTES);
    row.encode(value);
    rows.appendPart(row.rowId(), value, row.eventTime());
  }

  /** Notes that {@code cut}, whose deletion time is {@code time}, leaves data to purge. */
  void schedulePurge(long cut, long time) {
    Batch last = batches.isEmpty() ? null : batches.getLast();
    if (last != null
        && last.lastCut > purgeCut
        && time - last.firstTime
            < options
                .config()
                .computeErasureDelayMillis(
                    time, retentionMillis -> retentionMillis / BATCHES_PER_RETENTION)) {
      batches.set(batches.size() - 1, new Batch(last.firstTime, last.firstCut, cut));
    } else {
      batches.add(new Batch(time, cut, cut));
    }
  }

  void setPurgeCut(long cut) {
    purgeCut = cut;
  }

  @Nullable State saveState(List<PagedFile> files) {
    return isEmpty()
        ? null
        : new State(
            tombstones.saveState(files), rows.saveState(files), List.copyOf(batches), purgeCut);
  }

  private void addToFilter(long idHash) {
    filter.set(getFilterIndex(idHash, 0));
    filter.set(getFilterIndex(idHash, 1));
  }

  private int getFilterIndex(long idHash, int probeIndex) {
    return Math.floorMod(HashCommon.murmurHash3(idHash + probeIndex), filterBitCount);
  }
}
