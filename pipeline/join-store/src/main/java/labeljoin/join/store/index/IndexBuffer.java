package labeljoin.join.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import labeljoin.join.store.HashRange;

/**
 * An ordered hash table in memory, so that writing a run needs no sort. Values are not negative.
 */
final class IndexBuffer {
  /** Receives entries. */
  interface Visitor {
    void visitEntry(long hash, long value);
  }

  static final int BYTES_PER_ENTRY = 32;
  private static final int OVERFLOW_CELL_COUNT = 16;

  private static final int FILTER_WORD_COUNT = 512;
  private static final int MAX_FILTERED_ENTRY_COUNT = FILTER_WORD_COUNT * 8;

  private final EntryLayout layout;

  /** While there are few entries, it answers most searches without a cache miss in the cells. */
  private final long[] filter = new long[FILTER_WORD_COUNT];

  /** Pairs of hash and value + 1; the second is 0 in an empty cell. The last cell stays empty. */
  private long[] cells = new long[0];

  private double scale;
  private int capacity;
  private int entryCount;

  IndexBuffer(HashRange range) {
    layout = EntryLayout.create(range, 0, 0, 0, 0);
    resize(16);
  }

  int getEntryCount() {
    return entryCount;
  }

  void addEntry(long hash, long value) {
    if (entryCount == capacity) {
      resize(2 * capacity);
    }
    filter[getFilterIndex(hash)] |= getFilterMask(hash);
    int index = getHomeIndex(hash);
    long carriedHash = hash;
    long carriedValue = value + 1;
    for (; cells[index + 1] != 0; index += 2) {
      long cellHash = cells[index];
      long cellValue = cells[index + 1];
      if (cellHash == hash && cellValue == value + 1) {
        return;
      }
      if (Long.compareUnsigned(cellHash, carriedHash) > 0) {
        cells[index] = carriedHash;
        cells[index + 1] = carriedValue;
        carriedHash = cellHash;
        carriedValue = cellValue;
      }
    }
    cells[index] = carriedHash;
    cells[index + 1] = carriedValue;
    entryCount++;
    if (index + 2 == cells.length) {
      cells = Arrays.copyOf(cells, cells.length + 2 * OVERFLOW_CELL_COUNT);
    }
  }

  /** See {@link HashIndex#prefetchHashes}. */
  long touchCells(long[] hashes, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += cells[getHomeIndex(hashes[index]) + 1];
    }
    return sum;
  }

  void findValues(long hash, LongArrayList values) {
    long mask = getFilterMask(hash);
    if (entryCount <= MAX_FILTERED_ENTRY_COUNT && (filter[getFilterIndex(hash)] & mask) != mask) {
      return;
    }
    for (int index = getHomeIndex(hash); cells[index + 1] != 0; index += 2) {
      if (cells[index] == hash) {
        values.add(cells[index + 1] - 1);
      }
    }
  }

  /** Visits the entries in unsigned order of their hashes. */
  void visitEntries(Visitor visitor) {
    visitCells(cells, visitor);
  }

  void clear() {
    Arrays.fill(cells, 0);
    Arrays.fill(filter, 0);
    entryCount = 0;
  }

  private static int getFilterIndex(long hash) {
    return (int) (hash >>> 24) & (FILTER_WORD_COUNT - 1);
  }

  private static long getFilterMask(long hash) {
    return 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  private int getHomeIndex(long hash) {
    return 2 * (int) (layout.getKeyOfHash(hash) * scale);
  }

  private void resize(int newCapacity) {
    long[] oldCells = cells;
    capacity = newCapacity;
    cells = new long[2 * (2 * capacity + OVERFLOW_CELL_COUNT)];
    scale = layout.getScale(2L * capacity);
    entryCount = 0;
    visitCells(oldCells, this::addEntry);
  }

  private static void visitCells(long[] cells, Visitor visitor) {
    for (int index = 0; index < cells.length; index += 2) {
      if (cells[index + 1] != 0) {
        visitor.visitEntry(cells[index], cells[index + 1] - 1);
      }
    }
  }
}
