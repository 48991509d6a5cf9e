package labeljoin.aggregates.store;

/** Reads the entries of a memtable or run, ordered by {@code low} (unsigned) and {@code high}. */
abstract class EntryCursor {
  long high;
  long low;

  /** Moves to the next entry, or returns false after the last. */
  abstract boolean advance();

  /** Prepends the entry's bytes, and returns whether they replace those of older entries. */
  abstract boolean prependValue(ValueBuffer value);

  static int compareKeys(long high, long low, long otherHigh, long otherLow) {
    return low == otherLow ? Long.compare(high, otherHigh) : Long.compareUnsigned(low, otherLow);
  }
}
