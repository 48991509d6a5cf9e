package labeljoin.core.aggregate;

import java.util.Arrays;

/**
 * Rows of one {@link Series}, packed in an array of 64-bit words. Not thread-safe.
 *
 * <pre>
 * time | id | attempt * 2 + removed | cut | values
 * </pre>
 *
 * <p>Time and id identify a row. Attempt and cut are its version: the cut is 0 in a row from a
 * scorer, so the join's row replaces it, unless the scorer has seen a higher attempt. A removed row
 * is a tombstone, which keeps an earlier version from counting again.
 */
public final class Rows {
  private static final int TIME = 0;
  private static final int ID = 1;
  private static final int FIRST_VALUE = 4;
  private static final int STATE = 2;
  private static final int CUT = 3;

  private int width;
  private long[] words;
  private int count;

  public Rows(int valueCount) {
    this(valueCount, 1);
  }

  /** It has room for {@code rowCapacity} rows before it grows. */
  public Rows(int valueCount, int rowCapacity) {
    this(FIRST_VALUE + valueCount, new long[rowCapacity * (FIRST_VALUE + valueCount)], 0);
  }

  private Rows(int width, long[] words, int count) {
    this.width = width;
    this.words = words;
    this.count = count;
  }

  public int getCount() {
    return count;
  }

  public int getValueCount() {
    return width - FIRST_VALUE;
  }

  /** Removes all rows, and keeps the array for rows of {@code valueCount} values. */
  public void clear(int valueCount) {
    width = FIRST_VALUE + valueCount;
    count = 0;
  }

  public long getByteCount() {
    return (long) Long.BYTES * words.length;
  }

  public long getTime(int row) {
    return words[row * width + TIME];
  }

  public long getId(int row) {
    return words[row * width + ID];
  }

  public boolean isRemoved(int row) {
    return (words[row * width + STATE] & 1) != 0;
  }

  public long getValue(int row, int column) {
    return words[row * width + FIRST_VALUE + column];
  }

  public void setValue(int row, int column, long value) {
    words[row * width + FIRST_VALUE + column] = value;
  }

  public void setPosition(int row, long time, long id) {
    words[row * width + TIME] = time;
    words[row * width + ID] = id;
  }

  /** Appends a row whose values are 0, and returns its index. */
  public int addRow(long time, long id, int attempt, long cut, boolean removed) {
    addRowWithoutValues(time, id, attempt, cut, removed);
    for (int column = 0; column < getValueCount(); column++) {
      setValue(count - 1, column, 0);
    }
    return count - 1;
  }

  /** Appends a row whose values the caller sets. */
  void addRowWithoutValues(long time, long id, int attempt, long cut, boolean removed) {
    reserveRows(count + 1);
    int offset = count++ * width;
    words[offset + TIME] = time;
    words[offset + ID] = id;
    words[offset + STATE] = 2L * attempt + (removed ? 1 : 0);
    words[offset + CUT] = cut;
  }

  /** Appends the rows in {@code [fromRow, toRow)} of {@code source}. */
  public void addRows(Rows source, int fromRow, int toRow) {
    reserveRows(count + toRow - fromRow);
    System.arraycopy(
        source.words, fromRow * width, words, count * width, (toRow - fromRow) * width);
    count += toRow - fromRow;
  }

  public void insertRow(int row, Rows source, int sourceRow) {
    openRow(row);
    setRow(row, source, sourceRow);
  }

  public void setRow(int row, Rows source, int sourceRow) {
    // For so few words, a loop is faster than the call of System.arraycopy.
    for (int index = 0; index < width; index++) {
      words[row * width + index] = source.words[sourceRow * width + index];
    }
  }

  /** Returns a list with only the rows in {@code [fromRow, toRow)}, and no spare capacity. */
  public Rows copyRows(int fromRow, int toRow) {
    return new Rows(
        width, Arrays.copyOfRange(words, fromRow * width, toRow * width), toRow - fromRow);
  }

  /** Removes the rows in {@code [fromRow, toRow)}. */
  public void removeRows(int fromRow, int toRow) {
    System.arraycopy(words, toRow * width, words, fromRow * width, (count - toRow) * width);
    count -= toRow - fromRow;
  }

  /** Returns whether the rows are both live or both removed, and have equal values. */
  public boolean hasSameContent(int row, Rows other, int otherRow) {
    long difference = (words[row * width + STATE] ^ other.words[otherRow * width + STATE]) & 1;
    for (int index = FIRST_VALUE; index < width; index++) {
      difference |= words[row * width + index] ^ other.words[otherRow * width + index];
    }
    return difference == 0;
  }

  /** Returns whether {@code row} is a later version than {@code otherRow} of {@code other}. */
  public boolean supersedes(int row, Rows other, int otherRow) {
    int order = Integer.compare(getAttempt(row), other.getAttempt(otherRow));
    return order == 0 ? getCut(row) > other.getCut(otherRow) : order > 0;
  }

  /** Returns 0 if the row is from a scorer. */
  public long getCut(int row) {
    return words[row * width + CUT];
  }

  /**
   * Searches rows that are sorted by time and id, and returns as {@link Arrays#binarySearch}. It
   * starts at the end, where most searches end.
   */
  public int findRow(long time, long id) {
    int low = count - 1;
    int high = count - 1;
    for (int step = 1; low >= 0 && getTime(low) >= time; step *= 2) {
      high = getTime(low) > time ? low - 1 : high;
      low -= step;
    }
    for (low = Math.max(low + 1, 0); low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = comparePositions(getTime(middle), getId(middle), time, id);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** Returns the index of the first of the sorted rows whose time is after {@code time}. */
  public int findFirstRowAfter(long time) {
    int row = findRow(time, Long.MAX_VALUE);
    return row >= 0 ? row + 1 : -row - 1;
  }

  public static int comparePositions(long time, long id, long otherTime, long otherId) {
    return time == otherTime ? Long.compare(id, otherId) : Long.compare(time, otherTime);
  }

  public int getAttempt(int row) {
    return (int) (words[row * width + STATE] >> 1);
  }

  /** Makes room for a row at index {@code row}, and returns its offset. */
  private int openRow(int row) {
    reserveRows(count + 1);
    if (row < count) {
      System.arraycopy(words, row * width, words, (row + 1) * width, (count - row) * width);
    }
    count++;
    return row * width;
  }

  private void reserveRows(int rowCount) {
    if (rowCount * width > words.length) {
      words = Arrays.copyOf(words, (rowCount + count / 2) * width);
    }
  }
}
