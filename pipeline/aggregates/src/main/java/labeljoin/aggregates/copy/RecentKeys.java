package labeljoin.aggregates.copy;

import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.format.ByteReader;

/**
 * Tells which keys a shard may have stored since a position of its copy's {@link BatchHistory}.
 * Keys share entries, so it may name too many, but never too few. Not thread-safe.
 */
final class RecentKeys {
  /** At 80,000 payments a second, 1% of the entries of each of four shards are then recent. */
  private static final int MAX_ENTRY_COUNT = 1 << 20;

  /** The low 32 bits of the position after the last batch with such a key. */
  private int[] endPositions = new int[1];

  private int lastEndPosition;

  long getByteCount() {
    return (long) Integer.BYTES * endPositions.length;
  }

  void setMaxBytes(long maxBytes) {
    int entryCount =
        Integer.highestOneBit(Math.clamp(maxBytes / Integer.BYTES, 1, MAX_ENTRY_COUNT));
    if (entryCount != endPositions.length) {
      endPositions = new int[entryCount];
      Arrays.fill(endPositions, lastEndPosition);
    }
  }

  /** Records encoded {@link KeyRows} of batches before {@code endPosition}, which never falls. */
  void addKeys(byte[] requests, long endPosition) {
    lastEndPosition = (int) endPosition;
    for (ByteReader reader = new ByteReader(requests); reader.getRemaining() > 0; ) {
      endPositions[readEntryIndex(reader)] = lastEndPosition;
    }
  }

  /** Returns the indexes of the requests whose keys may be in a batch from {@code position} on. */
  BitSet selectRecentKeys(byte[] requests, long position) {
    BitSet selected = new BitSet();
    ByteReader reader = new ByteReader(requests);
    for (int index = 0; reader.getRemaining() > 0; index++) {
      // After the positions have wrapped around, an old entry at worst looks recent.
      if (endPositions[readEntryIndex(reader)] - (int) position > 0) {
        selected.set(index);
      }
    }
    return selected;
  }

  /** The key's low word is independent of its slot and shard. */
  private int readEntryIndex(ByteReader reader) {
    int start = reader.getPosition();
    KeyRows.skip(reader);
    return ByteReader.getInt(reader.getArray(), start + Long.BYTES) & (endPositions.length - 1);
  }
}
