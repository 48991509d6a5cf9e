package labeljoin.connectors.sort;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * The entries of one run, before they are sorted. Not thread-safe.
 *
 * <pre>
 * entry: key length (2) | value length (4) | key | value
 * </pre>
 */
final class RunBuffer {
  static final int HEADER_BYTES = Short.BYTES + Integer.BYTES;

  private static final int INITIAL_BYTES = 1 << 10;
  private static final int WRITE_BYTES = 128 << 10;

  /** Its prefix and offset. */
  private static final int INDEX_BYTES_PER_ENTRY = 2 * Long.BYTES;

  private final int maxBytes;
  private byte[] entries = new byte[INITIAL_BYTES];
  private int byteCount;
  private long[] prefixes = new long[16];
  private long[] offsets = new long[prefixes.length];
  private int entryCount;

  RunBuffer(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  static int getKeyLength(byte[] array, int offset) {
    return ByteReader.getUnsignedShort(array, offset);
  }

  static int getEntryLength(byte[] array, int offset) {
    return HEADER_BYTES
        + getKeyLength(array, offset)
        + ByteReader.getInt(array, offset + Short.BYTES);
  }

  /** Returns the first 8 bytes of an entry's key, as a number with their order. */
  static long getPrefix(byte[] array, int offset) {
    int keyLength = getKeyLength(array, offset);
    int start = offset + HEADER_BYTES;
    long prefix =
        keyLength >= Long.BYTES
            ? ByteReader.getLong(array, start)
            : ByteReader.getLong(
                Arrays.copyOf(Arrays.copyOfRange(array, start, start + keyLength), Long.BYTES), 0);
    return Long.reverseBytes(prefix) ^ Long.MIN_VALUE;
  }

  static int compareKeys(byte[] first, int firstOffset, byte[] second, int secondOffset) {
    int firstStart = firstOffset + HEADER_BYTES;
    int secondStart = secondOffset + HEADER_BYTES;
    return Arrays.compareUnsigned(
        first,
        firstStart,
        firstStart + getKeyLength(first, firstOffset),
        second,
        secondStart,
        secondStart + getKeyLength(second, secondOffset));
  }

  int getByteCount() {
    return byteCount;
  }

  /** An empty buffer has room for any entry. */
  boolean hasRoom(ByteWriter key, ByteWriter value) {
    return entryCount == 0
        || byteCount + entryCount * INDEX_BYTES_PER_ENTRY + key.getSize() + value.getSize()
            <= maxBytes;
  }

  void addEntry(ByteWriter key, ByteWriter value) {
    int end = byteCount + HEADER_BYTES + key.getSize() + value.getSize();
    if (end > entries.length) {
      entries = Arrays.copyOf(entries, Math.max(end, Math.min(maxBytes, 4 * entries.length)));
    }
    if (entryCount == prefixes.length) {
      prefixes = Arrays.copyOf(prefixes, 2 * entryCount);
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
    }
    entries[byteCount] = (byte) key.getSize();
    entries[byteCount + 1] = (byte) (key.getSize() >> Byte.SIZE);
    ByteWriter.setInt(entries, byteCount + Short.BYTES, value.getSize());
    System.arraycopy(key.getArray(), 0, entries, byteCount + HEADER_BYTES, key.getSize());
    System.arraycopy(value.getArray(), 0, entries, end - value.getSize(), value.getSize());
    prefixes[entryCount] = getPrefix(entries, byteCount);
    offsets[entryCount++] = byteCount;
    byteCount = end;
  }

  /**
   * Passes the sorted entries to {@code sink} in pieces, each with its offset in the run, and
   * empties the buffer.
   *
   * @return the offset at which each partition starts, and then the run's size
   */
  int[] drainSorted(ObjIntConsumer<ByteBuffer> sink) {
    sortEntries();
    int[] bounds = new int[ExternalSorter.PARTITION_COUNT + 1];
    ByteWriter piece = new ByteWriter(Math.min(byteCount, 2 * WRITE_BYTES));
    int writtenBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      int offset = (int) offsets[index];
      int length = getEntryLength(entries, offset);
      piece.writeBytes(entries, offset, length);
      bounds[Byte.toUnsignedInt(entries[offset + HEADER_BYTES]) + 1] += length;
      if (piece.getSize() >= WRITE_BYTES || index == entryCount - 1) {
        sink.accept(ByteBuffer.wrap(piece.getArray(), 0, piece.getSize()), writtenBytes);
        writtenBytes += piece.getSize();
        piece.truncate(0);
      }
    }
    for (int partition = 1; partition < bounds.length; partition++) {
      bounds[partition] += bounds[partition - 1];
    }
    byteCount = 0;
    entryCount = 0;
    return bounds;
  }

  /** Compares whole keys only among the entries of one prefix. */
  private void sortEntries() {
    LongArrays.radixSort(prefixes, offsets, 0, entryCount);
    for (int start = 0, end; start < entryCount; start = end) {
      end = start + 1;
      while (end < entryCount && prefixes[end] == prefixes[start]) {
        end++;
      }
      if (end - start > 1) {
        LongArrays.quickSort(
            offsets,
            start,
            end,
            (first, second) -> compareKeys(entries, (int) first, entries, (int) second));
      }
    }
  }
}
