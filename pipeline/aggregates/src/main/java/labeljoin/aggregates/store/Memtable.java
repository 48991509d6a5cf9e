package labeljoin.aggregates.store;

import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The newest writes: records in byte arrays, and a hash table of each key's last record. The arrays
 * are reused, so the collector has nothing to copy. Several threads may read it once it is frozen.
 *
 * <pre>
 * slot:   32 bits of the key | address of its last record (u32)
 * record: low (i64) | high (i64) | previous address, or 0 (u32) | length (i32)
 *         | number of the key's records * 4 + flags (i32) | bytes | spare bytes, if provisional
 * </pre>
 */
final class Memtable {
  /** The table has 256 segments that grow separately, so that no write rehashes many keys. */
  private static final int SEGMENT_BITS = 8;

  private static final int MIN_SLOT_COUNT = 8;
  private static final int CHUNK_BITS = 15;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;
  private static final int HIGH = 8;
  private static final int PREVIOUS = 16;
  private static final int LENGTH = 20;
  private static final int STATE = 24;
  private static final int HEADER_BYTES = 28;
  private static final int REPLACES = 1;
  private static final int IS_PROVISIONAL = 2;
  private static final int FLAG_BITS = 2;

  /** The part that confirms a provisional one may be this much longer, and still overwrite it. */
  private static final int SPARE_BYTES = 5;

  private final long[][] segments = new long[1 << SEGMENT_BITS][MIN_SLOT_COUNT];
  private final int[] keyCounts = new int[1 << SEGMENT_BITS];

  /**
   * Those before {@link #allocatedChunkCount} exist, and those before {@link #chunkCount} are used.
   */
  private byte[][] chunks = new byte[0][];

  private int allocatedChunkCount;
  private int chunkCount;
  private int chunkOffset = CHUNK_BYTES;
  private long slotCount = (long) MIN_SLOT_COUNT << SEGMENT_BITS;
  private long recordBytes;
  private boolean isRetired;

  /** Returns the number of the key's records since the last that replaces, this one included. */
  int addRecord(long high, long low, byte[] source, int offset, int length, boolean replaces) {
    return addRecord(high, low, source, offset, length, replaces ? REPLACES : 0, null);
  }

  /** See {@link HashStore#appendProvisionalBytes}. */
  int addProvisionalRecord(long high, long low, byte[] source, int offset, int length) {
    return addRecord(high, low, source, offset, length, IS_PROVISIONAL, null);
  }

  /** See {@link HashStore#appendConfirmedBytes}. */
  int addConfirmedRecord(
      long high, long low, byte[] source, int offset, int length, PartMatcher matcher) {
    return addRecord(high, low, source, offset, length, 0, matcher);
  }

  private int addRecord(
      long high,
      long low,
      byte[] source,
      int offset,
      int length,
      int flags,
      @Nullable PartMatcher matcher) {
    int segmentIndex = getSegmentIndex(low);
    long[] slots = segments[segmentIndex];
    int slot = findSlot(slots, high, low);
    boolean isNewKey = slots[slot] == 0;
    int previous = flags == REPLACES ? 0 : (int) slots[slot];
    int count = previous == 0 ? 0 : readInt(previous, STATE) >>> FLAG_BITS;
    if (matcher != null && count > 0 && tryOverwrite(previous, source, offset, length, matcher)) {
      return count;
    }
    count++;
    int address =
        allocateRecord(HEADER_BYTES + length + (flags == IS_PROVISIONAL ? SPARE_BYTES : 0));
    byte[] chunk = getChunk(address);
    int start = getOffset(address);
    ByteWriter.setLong(chunk, start, low);
    ByteWriter.setLong(chunk, start + HIGH, high);
    ByteWriter.setInt(chunk, start + PREVIOUS, previous);
    ByteWriter.setInt(chunk, start + LENGTH, length);
    ByteWriter.setInt(chunk, start + STATE, count << FLAG_BITS | flags);
    System.arraycopy(source, offset, chunk, start + HEADER_BYTES, length);
    slots[slot] = (long) getFingerprint(low) << 32 | Integer.toUnsignedLong(address);
    if (isNewKey && ++keyCounts[segmentIndex] > slots.length / 8 * 5) {
      growSegment(segmentIndex);
    }
    return count;
  }

  private boolean tryOverwrite(
      int address, byte[] source, int offset, int length, PartMatcher matcher) {
    byte[] chunk = getChunk(address);
    int start = getOffset(address);
    int state = ByteReader.getInt(chunk, start + STATE);
    int oldLength = ByteReader.getInt(chunk, start + LENGTH);
    if ((state & IS_PROVISIONAL) == 0
        || length > oldLength + SPARE_BYTES
        || !matcher.confirmsPart(source, offset, chunk, start + HEADER_BYTES)) {
      return false;
    }
    ByteWriter.setInt(chunk, start + LENGTH, length);
    ByteWriter.setInt(chunk, start + STATE, state & ~IS_PROVISIONAL);
    System.arraycopy(source, offset, chunk, start + HEADER_BYTES, length);
    return true;
  }

  /** Prepends the key's records, and returns whether they replace older content. */
  boolean prependValue(long high, long low, ValueBuffer value) {
    long[] slots = segments[getSegmentIndex(low)];
    return prependRecords((int) slots[findSlot(slots, high, low)], value);
  }

  /** Loads the key's first slot into the CPU's cache. */
  long touchSlot(long low) {
    long[] slots = segments[getSegmentIndex(low)];
    return slots[getFirstSlot(slots, getFingerprint(low))];
  }

  /** Loads the record in the key's first slot, if it may be the key's. */
  long touchRecord(long low) {
    long content = touchSlot(low);
    return content != 0 && (int) (content >>> 32) == getFingerprint(low)
        ? readInt((int) content, STATE) + readLong((int) content, 0)
        : 0;
  }

  long getKeyCount() {
    return Arrays.stream(keyCounts).asLongStream().sum();
  }

  boolean isEmpty() {
    return recordBytes == 0;
  }

  long getRecordBytes() {
    return recordBytes;
  }

  /** Returns the size of the table and of the records. */
  long getUsedBytes() {
    return Long.BYTES * slotCount + recordBytes;
  }

  /** Like {@link #getUsedBytes}, with the unused arrays. */
  long getAllocatedBytes() {
    return Long.BYTES * slotCount + Math.max(recordBytes, (long) CHUNK_BYTES * allocatedChunkCount);
  }

  /** Returns what {@link #getAllocatedBytes} may be, if at most {@code usedBytes} are used. */
  static long getMaxAllocatedBytes(long usedBytes) {
    return usedBytes + usedBytes / 8 + CHUNK_BYTES;
  }

  /** Declares that no thread reads it any more. */
  synchronized void markRetired() {
    isRetired = true;
  }

  /** Keeps about as many arrays as the content has needed. */
  synchronized void clearIfRetired() {
    if (!isRetired) {
      return;
    }
    for (int index = 0; index < segments.length; index++) {
      int length = segments[index].length;
      if (length > MIN_SLOT_COUNT && keyCounts[index] < length / 8) {
        segments[index] = new long[length / 2];
        slotCount -= length / 2;
      } else {
        Arrays.fill(segments[index], 0);
      }
    }
    Arrays.fill(keyCounts, 0);
    chunks =
        Arrays.stream(chunks, 0, allocatedChunkCount)
            .filter(chunk -> chunk.length == CHUNK_BYTES)
            .limit(chunkCount + chunkCount / 16)
            .toArray(byte[][]::new);
    allocatedChunkCount = chunks.length;
    chunkCount = 0;
    chunkOffset = CHUNK_BYTES;
    recordBytes = 0;
    isRetired = false;
  }

  EntryCursor openCursor() {
    return new Cursor();
  }

  private boolean prependRecords(int lastAddress, ValueBuffer value) {
    boolean replaces = false;
    for (int address = lastAddress; address != 0; address = readInt(address, PREVIOUS)) {
      value.prependBytes(
          getChunk(address), getOffset(address) + HEADER_BYTES, readInt(address, LENGTH));
      replaces = (readInt(address, STATE) & REPLACES) != 0;
    }
    return replaces;
  }

  /** Returns the key's slot, or the empty one that it would get. */
  private int findSlot(long[] slots, long high, long low) {
    int fingerprint = getFingerprint(low);
    for (int slot = getFirstSlot(slots, fingerprint); ; slot = (slot + 1) & (slots.length - 1)) {
      long content = slots[slot];
      if (content == 0
          || ((int) (content >>> 32) == fingerprint
              && readLong((int) content, 0) == low
              && readLong((int) content, HIGH) == high)) {
        return slot;
      }
    }
  }

  private void growSegment(int segmentIndex) {
    long[] slots = new long[2 * segments[segmentIndex].length];
    for (long content : segments[segmentIndex]) {
      if (content != 0) {
        int slot = getFirstSlot(slots, (int) (content >>> 32));
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = content;
      }
    }
    segments[segmentIndex] = slots;
    slotCount += slots.length / 2;
  }

  private int allocateRecord(int byteCount) {
    if (byteCount > CHUNK_BYTES - chunkOffset) {
      if (chunkCount == chunks.length) {
        chunks = Arrays.copyOf(chunks, 2 * chunkCount + 1);
      }
      if (chunkCount == allocatedChunkCount) {
        chunks[allocatedChunkCount++] = new byte[CHUNK_BYTES];
      }
      if (byteCount > CHUNK_BYTES) {
        chunks[chunkCount] = new byte[byteCount];
      }
      chunkCount++;
      chunkOffset = 0;
    }
    // The first chunk has the number 1, so no address is 0.
    int address = chunkCount << CHUNK_BITS | chunkOffset;
    chunkOffset += byteCount;
    recordBytes += byteCount;
    return address;
  }

  private byte[] getChunk(int address) {
    return chunks[(address >>> CHUNK_BITS) - 1];
  }

  private int readInt(int address, int field) {
    return ByteReader.getInt(getChunk(address), getOffset(address) + field);
  }

  private long readLong(int address, int field) {
    return ByteReader.getLong(getChunk(address), getOffset(address) + field);
  }

  private static int getOffset(int address) {
    return address & (CHUNK_BYTES - 1);
  }

  private static int getSegmentIndex(long low) {
    return (int) (low >>> (Long.SIZE - SEGMENT_BITS));
  }

  private static int getFingerprint(long low) {
    return (int) (low >>> (Integer.SIZE - SEGMENT_BITS));
  }

  /** Uses the highest bits, so the slots are nearly in the order of the keys. */
  private static int getFirstSlot(long[] slots, int fingerprint) {
    return (int) ((Integer.toUnsignedLong(fingerprint) * slots.length) >>> 32);
  }

  private final class Cursor extends EntryCursor {
    private static final int PREFETCHED_KEY_COUNT = 32;
    private static final int TYPICAL_RECORD_BYTES = 60;

    private final int[] previousAddresses = new int[PREFETCHED_KEY_COUNT];

    /** It keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedSum;

    private int[] addresses = new int[0];
    private long[] lows = new long[0];
    private int count;
    private int index;
    private int nextSegmentIndex;

    @Override
    boolean advance() {
      for (index++; index >= count; index = 0) {
        if (nextSegmentIndex == segments.length) {
          return false;
        }
        sortSegment(segments[nextSegmentIndex++]);
      }
      if (index % PREFETCHED_KEY_COUNT == 0) {
        prefetchRecords(index, Math.min(count, index + PREFETCHED_KEY_COUNT));
      }
      low = lows[index];
      high = readLong(addresses[index], HIGH);
      return true;
    }

    @Override
    boolean prependValue(ValueBuffer value) {
      return prependRecords(addresses[index], value);
    }

    /** Few keys have more than two records. */
    private void prefetchRecords(int fromIndex, int toIndex) {
      for (int position = fromIndex; position < toIndex; position++) {
        previousAddresses[position - fromIndex] = readInt(addresses[position], PREVIOUS);
      }
      for (int position = fromIndex; position < toIndex; position++) {
        int previous = previousAddresses[position - fromIndex];
        loadedSum += touchEnd(addresses[position]) + (previous == 0 ? 0 : touchEnd(previous));
      }
    }

    private int touchEnd(int address) {
      byte[] chunk = getChunk(address);
      return chunk[getOffset(address) + PREVIOUS]
          + chunk[Math.min(chunk.length - 1, getOffset(address) + TYPICAL_RECORD_BYTES)];
    }

    private void sortSegment(long[] slots) {
      if (addresses.length < slots.length) {
        addresses = new int[slots.length];
        lows = new long[slots.length];
      }
      count = 0;
      for (long content : slots) {
        addresses[count] = (int) content;
        count += content == 0 ? 0 : 1;
      }
      // In a loop of their own, the cache misses of these loads overlap.
      for (int position = 0; position < count; position++) {
        lows[position] = readLong(addresses[position], 0);
      }
      for (int next = 1; next < count; next++) {
        int address = addresses[next];
        long key = lows[next];
        int position = next;
        for (; position > 0 && isAfter(position - 1, key, address); position--) {
          addresses[position] = addresses[position - 1];
          lows[position] = lows[position - 1];
        }
        addresses[position] = address;
        lows[position] = key;
      }
    }

    private boolean isAfter(int position, long otherLow, int otherAddress) {
      return lows[position] == otherLow
          ? readLong(addresses[position], HIGH) > readLong(otherAddress, HIGH)
          : Long.compareUnsigned(lows[position], otherLow) > 0;
    }
  }
}
