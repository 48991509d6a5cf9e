package labeljoin.join.store.state;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.index.FilterBudget;
import labeljoin.join.store.index.HashIndex;
import labeljoin.join.store.table.SortedTable;

/**
 * Lists of entries that may be far larger than the heap: what one request id has beyond {@link
 * StoreOptions#getMaxInlineCount}. Each entry has a key of its own, so merges and scans hold one
 * page at a time, and an index with filters finds an entry by its hash.
 *
 * <pre>
 * key: the list hash's high 24 bits | sequence number (40 bits)
 * </pre>
 *
 * <p>Lists whose hashes collide are interleaved, so an entry must name its owner.
 */
final class OverflowTable {
  /** Receives an entry. It may use the table. */
  interface Visitor {
    /** Returns false to end the scan. */
    boolean visitEntry(long key, ByteWriter value);
  }

  /** What the manifest keeps. */
  record State(SortedTable.State entries, HashIndex.State index, long nextSequence) {
    static final State EMPTY = new State(SortedTable.State.EMPTY, HashIndex.State.EMPTY, 0);
  }

  static final long MAX_SEQUENCE = (1L << 40) - 1;

  final SortedTable entries;
  private final StoreDirectory directory;
  private final HashIndex index;
  private final int pageBytes;
  private long nextSequence;

  OverflowTable(
      StoreDirectory directory,
      StoreOptions options,
      String name,
      SortedTable.Compactor compactor,
      State state) {
    this.directory = directory;
    entries = new SortedTable(directory, options, name, 16 << 10, compactor, state.entries);
    // Entry hashes are unrelated to the partition's range. A budget of its own keeps this index
    // from taking the filters of the id index.
    index =
        new HashIndex(
            directory,
            options.withRange(HashRange.ALL),
            name + "index",
            options.getBufferBytes() / 8,
            new FilterBudget(2 * options.memoryBytes()),
            state.index);
    pageBytes = options.pageBytes() / 4;
    nextSequence = state.nextSequence;
  }

  /** Returns a key whose signed order is the unsigned order of {@code listHash}. */
  static long createKey(long listHash, long sequence) {
    return ((listHash ^ Long.MIN_VALUE) & ~MAX_SEQUENCE) | sequence;
  }

  /** Returns whether an entry has ever been added. */
  boolean isUsed() {
    return nextSequence > 0;
  }

  void addEntry(long listHash, long entryHash, ByteWriter value, long horizon) {
    long sequence = nextSequence++;
    entries.appendPart(createKey(listHash, sequence), value, horizon);
    index.addEntry(entryHash, sequence, 0, Long.MAX_VALUE, horizon);
  }

  /** Adds an entry that only scans find. */
  void addUnindexedEntry(long listHash, ByteWriter value, long horizon) {
    entries.appendPart(createKey(listHash, nextSequence++), value, horizon);
  }

  void appendToEntry(long key, ByteWriter part, long horizon) {
    entries.appendPart(key, part, horizon);
  }

  /** Returns whether {@code matches} accepts one of the entries that may have the hash. */
  boolean containsEntry(long listHash, long entryHash, Predicate<ByteWriter> matches) {
    for (long sequence : index.findFiltered(entryHash, 0, 0).toLongArray()) {
      ByteWriter value = new ByteWriter(64);
      entries.readValue(createKey(listHash, sequence), value);
      if (value.getSize() > 0 && matches.test(value)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the key after the entries that the list has now. */
  long getEndKey(long listHash) {
    return createKey(listHash, nextSequence);
  }

  /** Visits, oldest first, the entries that the list has at the time of the call. */
  void scanList(long listHash, Visitor visitor) {
    long endKey = getEndKey(listHash);
    for (long key = createKey(listHash, 0); key < endKey; ) {
      key = scanPage(key, endKey, visitor);
    }
  }

  /**
   * Visits a page of the keys in {@code [fromKey, endKey)}. Returns the key that follows it, or
   * {@code endKey} if the scan has ended.
   */
  long scanPage(long fromKey, long endKey, Visitor visitor) {
    directory.recordProgress();
    SortedTable.Page page = entries.readPage(fromKey, endKey - 1, pageBytes);
    for (Map.Entry<Long, ByteWriter> entry : page.values().entrySet()) {
      if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
        return endKey;
      }
    }
    return page.lastKey() + 1;
  }

  List<RunSet<?>> getRunSets() {
    return List.of(entries.getRuns(), index.getRuns());
  }

  /** Returns the highest horizon of a dropped entry. */
  long expireEntries(long threshold) {
    index.getRuns().expireRuns(threshold);
    return entries.getRuns().expireRuns(threshold);
  }

  State saveState(List<PagedFile> files) {
    return new State(entries.saveState(files), index.saveState(files), nextSequence);
  }
}
