package labeljoin.aggregates.store;

import java.util.List;
import labeljoin.core.format.ByteWriter;

/** Writes one run from the entries of several cursors, in steps. */
final class Merge {
  final RunWriter writer;
  final Reducer reducer;

  /** Whether no older run exists, so that every value is whole and no deletion must be kept. */
  final boolean isFull;

  /** The newest first. Those before {@link #cursorCount} have an entry. */
  private final EntryCursor[] cursors;

  private final ValueBuffer value = new ValueBuffer();
  private final ByteWriter reduced = new ByteWriter(1 << 10);
  private int cursorCount;

  Merge(List<EntryCursor> newestFirst, RunWriter writer, Reducer reducer, boolean isFull) {
    this.writer = writer;
    this.reducer = reducer;
    this.isFull = isFull;
    cursors = newestFirst.stream().filter(EntryCursor::advance).toArray(EntryCursor[]::new);
    cursorCount = cursors.length;
  }

  /** Returns whether entries remain. */
  boolean mergeEntries(long maxBytes) {
    for (long byteCount = 0; cursorCount > 0 && byteCount < maxBytes; ) {
      byteCount += 2 * Long.BYTES + mergeNextKey();
    }
    return cursorCount > 0;
  }

  /** Returns the length of its value. */
  private int mergeNextKey() {
    int first = 0;
    long high = cursors[0].high;
    long low = cursors[0].low;
    for (int index = 1; index < cursorCount; index++) {
      EntryCursor cursor = cursors[index];
      if (EntryCursor.compareKeys(cursor.high, cursor.low, high, low) < 0) {
        first = index;
        high = cursor.high;
        low = cursor.low;
      }
    }
    value.clear();
    boolean replaces = false;
    for (int index = first; index < cursorCount; index++) {
      EntryCursor cursor = cursors[index];
      if (cursor.low == low && cursor.high == high) {
        replaces = replaces || cursor.prependValue(value);
        if (!cursor.advance()) {
          System.arraycopy(cursors, index + 1, cursors, index, --cursorCount - index);
          index--;
        }
      }
    }
    writeValue(high, low, replaces);
    return value.getLength();
  }

  private void writeValue(long high, long low, boolean replaces) {
    Reducer.Scope scope =
        isFull
            ? Reducer.Scope.WHOLE_STORE
            : replaces ? Reducer.Scope.WHOLE_VALUE : Reducer.Scope.SUFFIX;
    reduced.truncate(0);
    boolean isReduced =
        value.getLength() > 0 && reducer.reduceValue(high, low, value, scope, reduced);
    int length = isReduced ? reduced.getSize() : value.getLength();
    if (length > 0 || scope == Reducer.Scope.WHOLE_VALUE) {
      writer.addEntry(
          high,
          low,
          isReduced ? reduced.getArray() : value.getArray(),
          isReduced ? 0 : value.getOffset(),
          length,
          scope != Reducer.Scope.SUFFIX);
    }
  }
}
