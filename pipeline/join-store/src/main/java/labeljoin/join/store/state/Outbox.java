package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LogEntries;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The label events that each cut has resolved from an alias to a request id. The partitions of
 * those ids read them before they end that cut, and again if they replay it.
 *
 * <pre>
 * key: low bits of the cut (31 bits) | position in an {@link OutboxPage} (32 bits)
 * </pre>
 */
public final class Outbox {
  /** What the manifest keeps. Events up to {@code droppedCut} may have been dropped. */
  record State(SortedTable.State events, long droppedCut) {
    static final State EMPTY = new State(SortedTable.State.EMPTY, 0);
  }

  /** Positions depend on it, so it is the same on every node. */
  private static final int CHUNK_BYTES = 16 << 10;

  private static final int MAX_CHUNK_NUMBER = (1 << OutboxPage.CHUNK_BITS) - 1;

  final SortedTable table;
  private final StoreOptions options;
  private final ByteWriter entry = new ByteWriter(256);

  /** The bytes that the current cut has added, by slot. */
  private final Int2LongOpenHashMap byteCounts = new Int2LongOpenHashMap();

  private long sealedCut;
  private long droppedCut;

  Outbox(StoreDirectory directory, StoreOptions options, State state, long appliedCut) {
    this.options = options;
    table =
        new SortedTable(
            directory, options, "outbox", CHUNK_BYTES, SortedTable.Compactor.NONE, state.events);
    droppedCut = state.droppedCut;
    sealedCut = appliedCut;
  }

  /** See {@code PartitionStore.readOutbox}. */
  public @Nullable OutboxPage readPage(long cut, long position, long endPosition) {
    if (cut > sealedCut || cut <= droppedCut) {
      return null;
    }
    long end = Math.min(endPosition, OutboxPage.getFirstPosition(options.range().endSlot()));
    SortedTable.Page page =
        table.readPage(createKey(cut, position), createKey(cut, end - 1), options.pageBytes() / 4);
    ByteWriter entries = new ByteWriter(0);
    page.values()
        .values()
        .forEach(value -> entries.writeBytes(value.getArray(), 0, value.getSize()));
    return new OutboxPage(entries.toByteArray(), page.lastKey() - createKey(cut, 0) + 1);
  }

  /** Drops the files that have only events of cuts up to {@code lastCut}. */
  public void expireCuts(long lastCut) {
    droppedCut = Math.max(droppedCut, table.getRuns().expireRuns(lastCut + 1));
  }

  /** Makes {@code cut} readable. It must add no further event. */
  void sealCut(long cut) {
    sealedCut = cut;
    byteCounts.clear();
    byteCounts.trim();
  }

  void addEvent(long cut, long aliasHash, LabelEvent event, boolean isUnmatched) {
    if (cut <= sealedCut) {
      throw new IllegalStateException("the outbox of cut " + cut + " is sealed");
    }
    entry.truncate(0);
    if (isUnmatched) {
      LogEntries.writeUnmatchedLabel(entry, options.hasher(), event);
    } else {
      LogEntries.writeLabel(entry, options.hasher(), event);
    }
    int slot = HashRange.getSlot(aliasHash);
    long chunkNumber =
        Math.min(byteCounts.addTo(slot, entry.getSize()) / CHUNK_BYTES, MAX_CHUNK_NUMBER);
    table.appendPart(createKey(cut, OutboxPage.getFirstPosition(slot) + chunkNumber), entry, cut);
  }

  State saveState(List<PagedFile> files) {
    return new State(table.saveState(files), droppedCut);
  }

  private static long createKey(long cut, long position) {
    return (cut & Integer.MAX_VALUE) << Integer.SIZE | position;
  }
}
