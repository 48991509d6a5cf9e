package labeljoin.aggregates.store;

import labeljoin.core.format.ByteWriter;

/** Shortens the values that a compaction writes. One thread uses it at a time. */
public interface Reducer {
  /** How much of a key's value a compaction has read. */
  enum Scope {
    /** The last appended parts. Earlier ones may be in older runs. */
    SUFFIX,
    WHOLE_VALUE,
    /** The whole value, in a compaction that visits every key. */
    WHOLE_STORE
  }

  /**
   * Writes an equivalent of {@code value} to the empty {@code output}, or returns false to keep it.
   */
  boolean reduceValue(long high, long low, ValueBuffer value, Scope scope, ByteWriter output);

  /** Returns the time as of which it drops expired content. */
  long getTime();
}
