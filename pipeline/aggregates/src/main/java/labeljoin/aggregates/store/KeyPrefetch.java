package labeljoin.aggregates.store;

/** Collects keys that will soon be used, to load what they need into the CPU's cache together. */
public final class KeyPrefetch {
  private static final int MAX_KEY_COUNT = 32;

  /** All keys. Only the memtable is loaded for a write. */
  final long[] lows = new long[MAX_KEY_COUNT];

  /** The keys that will be read, whose {@code high} is not 0. */
  final long[] longKeyLows = new long[MAX_KEY_COUNT];

  /** Those whose {@code high} is 0, which many runs lack altogether. */
  final long[] shortKeyLows = new long[MAX_KEY_COUNT];

  int keyCount;
  int longKeyCount;
  int shortKeyCount;

  private final HashStore store;

  public KeyPrefetch(HashStore store) {
    this.store = store;
  }

  public boolean isFull() {
    return keyCount == MAX_KEY_COUNT;
  }

  /** It ignores the key if it is full. */
  public void addKey(long high, long low, boolean isRead) {
    if (isFull()) {
      return;
    }
    lows[keyCount++] = low;
    if (isRead && high == 0) {
      shortKeyLows[shortKeyCount++] = low;
    } else if (isRead) {
      longKeyLows[longKeyCount++] = low;
    }
  }

  /** Loads the added keys, and forgets them. */
  public void prefetchKeys() {
    if (keyCount > 0) {
      store.prefetchKeys(this);
    }
    keyCount = 0;
    longKeyCount = 0;
    shortKeyCount = 0;
  }
}
