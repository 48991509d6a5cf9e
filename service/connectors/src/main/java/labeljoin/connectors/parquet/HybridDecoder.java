package labeljoin.connectors.parquet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.io.ParquetDecodingException;

/**
 * Decodes Parquet's hybrid of run lengths and bit packing, many values at a time. It throws a
 * runtime exception if the input ends too early.
 */
final class HybridDecoder {
  private final ByteBuffer input;
  private final int bitWidth;

  /** The values left in the current run. */
  private long remainingCount;

  private boolean isPacked;
  private int repeatedValue;
  private long bits;
  private int bitCount;

  HybridDecoder(ByteBuffer input, int bitWidth) {
    if (bitWidth < 0 || bitWidth > Integer.SIZE) {
      throw new ParquetDecodingException("a page has the bit width " + bitWidth);
    }
    this.input = input;
    this.bitWidth = bitWidth;
  }

  /** Fills the first {@code count} elements of {@code values}. */
  void readValues(int[] values, int count) {
    for (int index = 0, end; index < count; index = end) {
      while (remainingCount == 0) {
        startRun();
      }
      end = index + (int) Math.min(remainingCount, count - index);
      if (isPacked) {
        unpackValues(values, index, end);
      } else {
        Arrays.fill(values, index, end, repeatedValue);
      }
      remainingCount -= end - index;
    }
  }

  private void startRun() {
    long header = 0;
    for (int shift = 0, next = 0x80; next >= 0x80 && shift < Integer.SIZE; shift += 7) {
      next = Byte.toUnsignedInt(input.get());
      header |= (long) (next & 0x7f) << shift;
    }
    isPacked = (header & 1) == 1;
    remainingCount = (header >>> 1) * (isPacked ? Byte.SIZE : 1);
    repeatedValue = 0;
    for (int shift = 0; !isPacked && shift < bitWidth; shift += Byte.SIZE) {
      repeatedValue |= Byte.toUnsignedInt(input.get()) << shift;
    }
  }

  /** A packed run ends with a whole byte, so no bit is left for the next. */
  private void unpackValues(int[] values, int start, int end) {
    byte[] array = input.array();
    int position = input.arrayOffset() + input.position();
    long mask = (1L << bitWidth) - 1;
    long pending = bits;
    int pendingCount = bitCount;
    for (int index = start; index < end; index++) {
      for (; pendingCount < bitWidth; pendingCount += Byte.SIZE) {
        pending |= (long) Byte.toUnsignedInt(array[position++]) << pendingCount;
      }
      values[index] = (int) (pending & mask);
      pending >>>= bitWidth;
      pendingCount -= bitWidth;
    }
    input.position(position - input.arrayOffset());
    bits = pending;
    bitCount = pendingCount;
  }
}
