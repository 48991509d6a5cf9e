package labeljoin.join.store.state;

import java.util.function.Consumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;

/** The {@link ChangelogEntry}s of each cut, in chunks keyed by cut and chunk number. */
public final class CutChangelog {
  private static final int CHUNK_BITS = 22;
  private static final int CHUNK_BYTES = 4096;

  final SortedTable table;
  private final HashRange range;
  private final int pageBytes;
  private final ByteWriter chunk = new ByteWriter(256);
  private long cut;
  private int chunkCount;

  CutChangelog(StoreDirectory directory, StoreOptions options, SortedTable.State state) {
    table =
        new SortedTable(
            directory, options, "journal", 4 * CHUNK_BYTES, SortedTable.Compactor.NONE, state);
    range = options.range();
    pageBytes = options.pageBytes() / 4;
  }

  /** Starts to read this store's entries of the cuts in {@code (afterCut, lastCut]}. */
  public Scan startScan(long afterCut, long lastCut) {
    return new Scan((afterCut + 1) << CHUNK_BITS, ((lastCut + 1) << CHUNK_BITS) - 1);
  }

  void beginCut(long newCut) {
    cut = newCut;
    chunkCount = 0;
  }

  void addEntry(ChangelogEntry entry) {
    entry.encode(chunk);
    if (chunk.getSize() >= CHUNK_BYTES) {
      flushChunk();
    }
  }

  void flushChunk() {
    if (chunk.getSize() > 0) {
      table.appendPart((cut << CHUNK_BITS) + chunkCount++, chunk, cut);
      chunk.truncate(0);
    }
  }

  /** A position in the changelog. */
  public final class Scan {
    private final long lastKey;
    private long nextKey;
    private int readBytes;

    private Scan(long nextKey, long lastKey) {
      this.nextKey = nextKey;
      this.lastKey = lastKey;
    }

    public boolean isComplete() {
      return nextKey > lastKey;
    }

    public void readPage(Consumer<ChangelogEntry> consumer) {
      readBytes = 0;
      table.scanRange(
          nextKey,
          lastKey,
          (key, array, offset, length) -> {
            for (var reader = new ByteReader(array, offset, length); reader.getRemaining() > 0; ) {
              ChangelogEntry entry = ChangelogEntry.decode(reader);
              if (range.containsSlot(entry.slot())) {
                consumer.accept(entry);
              }
            }
            nextKey = key + 1;
            readBytes += length;
            return readBytes < pageBytes;
          });
      if (readBytes < pageBytes) {
        nextKey = lastKey + 1;
      }
    }
  }
}
