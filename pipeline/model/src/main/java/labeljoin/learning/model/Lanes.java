package labeljoin.learning.model;

/**
 * The state of a batch's descent through a {@link HeapLayout}. Lane {@code tree * rowCount + row}
 * follows one row through one tree, so a tree's cache lines are read once for all rows. Not
 * thread-safe.
 *
 * <p>A step is several loops over all lanes. Each is either a gather, which is so short that many
 * cache misses overlap, or arithmetic on elements of equal index, which the JIT compiler
 * vectorizes. It vectorizes no loop with a branch, an indirect load or a variable shift.
 */
final class Lanes {
  int rowCount;

  /** By lane: its tree. */
  int[] trees = {};

  /** By lane: its position in the heap. */
  int[] positions = {};

  /** By lane: the heap's element at its position. */
  int[] words = {};

  /** By lane: the operand of its word. */
  int[] operands = {};

  /** By lane: the index of its row's first operand. */
  int[] rowOffsets = {};

  /** By lane of a {@link RankSearch}: its key, and the bound at its position. */
  long[] keys = {};

  long[] bounds = {};

  /** The operands of all rows. */
  int[] operandTable = new int[1];

  /** Prepares for blocks of up to {@code treeCount} trees, and a search in each group. */
  void reset(int treeCount, int newRowCount, int groupCount, int operandCount) {
    rowCount = newRowCount;
    int count = Math.max(1, Math.max(treeCount, groupCount)) * rowCount;
    if (positions.length < count) {
      trees = new int[count];
      positions = new int[count];
      words = new int[count];
      operands = new int[count];
      rowOffsets = new int[count];
    }
    if (keys.length < groupCount * rowCount) {
      keys = new long[groupCount * rowCount];
      bounds = new long[keys.length];
    }
    if (operandTable.length < operandCount * rowCount) {
      operandTable = new int[computeTableLength(operandCount * rowCount)];
    }
    numberLanes(trees, count, rowCount);
    for (int row = 0; row < rowCount; row++) {
      rowOffsets[row] = row * operandCount;
    }
    for (int start = rowCount, end = treeCount * rowCount; start < end; start *= 2) {
      System.arraycopy(rowOffsets, 0, rowOffsets, start, Math.min(start, end - start));
    }
  }

  /** Unlike an integer division, this is vectorized. It is exact for 2 to the 21 lanes. */
  private static void numberLanes(int[] trees, int count, int rowCount) {
    float reciprocal = 1f / rowCount;
    for (int lane = 0; lane < count; lane++) {
      trees[lane] = (int) ((lane + 0.5f) * reciprocal);
    }
  }

  /** Moves each lane to its tree's root. Trees of equal depth have consecutive roots. */
  void moveToRoots(HeapLayout layout) {
    for (int level = 0, start = 0; start < layout.roots.length; level++) {
      int end = level < layout.treeCounts.length ? layout.treeCounts[level] : layout.roots.length;
      addOffset(trees, layout.roots[start] - start, positions, start * rowCount, end * rowCount);
      start = end;
    }
  }

  private static void addOffset(int[] values, int offset, int[] target, int start, int end) {
    for (int lane = start; lane < end; lane++) {
      target[lane] = values[lane] + offset;
    }
  }

  /** Returns the lowest power of two that is at least {@code count}, and at least 1. */
  static int computeTableLength(int count) {
    return Integer.highestOneBit(2 * Math.max(1, count) - 1);
  }

  /** The length of {@code table} is a power of two, so that a mask replaces the bounds check. */
  static void gatherValues(int[] table, int[] indexes, int[] target, int count) {
    for (int lane = 0; lane < count; lane++) {
      target[lane] = table[indexes[lane] & (table.length - 1)];
    }
  }

  static void gatherValues(long[] table, int[] indexes, long[] target, int count) {
    for (int lane = 0; lane < count; lane++) {
      target[lane] = table[indexes[lane] & (table.length - 1)];
    }
  }
}
