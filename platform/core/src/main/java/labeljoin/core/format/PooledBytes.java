package labeljoin.core.format;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bulk data of a {@link PackedMessage}, at the start of an array that the process reuses. It has
 * one owner at a time. The last one should release it; otherwise the array is only garbage.
 */
public final class PooledBytes {
  /** Each at most a third below the next. The last is below half of the smallest G1 region. */
  private static final int[] CAPACITIES =
      IntStream.range(0, 14)
          .map(index -> (index % 2 == 0 ? 5 << 10 : 7 << 10) << (index / 2))
          .toArray();

  private static final int MIN_POOLED_LENGTH = 3 << 10;
  private static final long MAX_FREE_BYTES = 8 << 20;

  /** By capacity, the most recently used array last. It also guards {@link #freeBytes}. */
  private static final List<ArrayDeque<byte[]>> FREE_ARRAYS =
      Arrays.stream(CAPACITIES).mapToObj(_ -> new ArrayDeque<byte[]>()).toList();

  private static long freeBytes;

  private final int length;
  private final boolean pooled;
  private byte @Nullable [] array;

  private PooledBytes(byte[] array, int length, boolean pooled) {
    this.array = array;
    this.length = length;
    this.pooled = pooled;
  }

  /** Returns all of {@code array}, which is never reused. */
  public static PooledBytes wrap(byte[] array) {
    return new PooledBytes(array, array.length, false);
  }

  /** Returns {@code length} bytes of unspecified content. */
  public static PooledBytes allocate(int length) {
    if (length < MIN_POOLED_LENGTH || length > CAPACITIES[CAPACITIES.length - 1]) {
      return wrap(new byte[length]);
    }
    int index = findCapacityIndex(length);
    byte[] free;
    synchronized (FREE_ARRAYS) {
      free = FREE_ARRAYS.get(index).pollLast();
      freeBytes -= free == null ? 0 : free.length;
    }
    return new PooledBytes(free == null ? new byte[CAPACITIES[index]] : free, length, true);
  }

  public static PooledBytes copyOf(byte[] source, int offset, int length) {
    PooledBytes copy = allocate(length);
    System.arraycopy(source, offset, copy.getArray(), 0, length);
    return copy;
  }

  public static PooledBytes copyOf(ByteWriter source) {
    return copyOf(source.getArray(), 0, source.getSize());
  }

  /** Reads what {@link #writeAndRelease} wrote. */
  public static PooledBytes readFrom(DataInput input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > Codec.MAX_MESSAGE_BYTES) {
      throw new IOException("an array has the invalid length " + length);
    }
    PooledBytes bytes = allocate(length);
    input.readFully(bytes.getArray(), 0, length);
    return bytes;
  }

  /** A message is encoded at most once, and its sender does not use it afterwards. */
  public void writeAndRelease(DataOutput output) throws IOException {
    output.writeInt(length);
    output.write(getArray(), 0, length);
    release();
  }

  public int getLength() {
    return length;
  }

  public byte[] getArray() {
    return Objects.requireNonNull(array, "the bytes have been released");
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(getArray(), length);
  }

  /** Returns the array to the pool. No reference to it may remain in use. */
  public void release() {
    byte[] released = array;
    if (!pooled || released == null) {
      return;
    }
    array = null;
    synchronized (FREE_ARRAYS) {
      FREE_ARRAYS.get(findCapacityIndex(released.length)).addLast(released);
      freeBytes += released.length;
      while (freeBytes > MAX_FREE_BYTES) {
        freeBytes -= findLargestQueue().removeFirst().length;
      }
    }
  }

  private static ArrayDeque<byte[]> findLargestQueue() {
    int largest = 0;
    for (int index = 1; index < CAPACITIES.length; index++) {
      if (countFreeBytes(index) > countFreeBytes(largest)) {
        largest = index;
      }
    }
    return FREE_ARRAYS.get(largest);
  }

  private static long countFreeBytes(int index) {
    return (long) FREE_ARRAYS.get(index).size() * CAPACITIES[index];
  }

  private static int findCapacityIndex(int length) {
    int index = Arrays.binarySearch(CAPACITIES, length);
    return index >= 0 ? index : -index - 1;
  }
}
