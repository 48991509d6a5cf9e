package labeljoin.aggregates.index;

import java.util.Arrays;

/**
 * The registers of a sketch that has few, as a bitmap and the values of the used ones. A thousand
 * take a quarter of the memory of the whole array.
 */
final class PackedRegisters {
  private static final int SPARE_COUNT = 64;

  private final long[] bitmap;
  private byte[] values;
  private int usedCount;

  PackedRegisters(byte[] registers, int usedRegisterCount) {
    bitmap = new long[registers.length / Long.SIZE];
    values = new byte[usedRegisterCount + SPARE_COUNT];
    for (int index = 0; index < registers.length; index++) {
      int isUsed = -(registers[index] & 0xFF) >>> 31;
      bitmap[index / Long.SIZE] |= (long) isUsed << index;
      values[usedCount] = registers[index];
      usedCount += isUsed;
    }
  }

  byte getRegister(int index) {
    return isUsed(index) ? values[countUsedBefore(index)] : 0;
  }

  /** {@code register} must not be 0. */
  void setRegister(int index, byte register) {
    int offset = countUsedBefore(index);
    if (!isUsed(index)) {
      if (usedCount == values.length) {
        values = Arrays.copyOf(values, usedCount + usedCount / 4 + SPARE_COUNT);
      }
      System.arraycopy(values, offset, values, offset + 1, usedCount++ - offset);
      bitmap[index / Long.SIZE] |= 1L << index;
    }
    values[offset] = register;
  }

  byte[] toArray() {
    byte[] registers = new byte[bitmap.length * Long.SIZE];
    int offset = 0;
    for (int word = 0; word < bitmap.length; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        registers[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = values[offset++];
      }
    }
    return registers;
  }

  int getByteCount() {
    return 64 + Long.BYTES * bitmap.length + values.length;
  }

  private boolean isUsed(int index) {
    return (bitmap[index / Long.SIZE] >>> index & 1) != 0;
  }

  private int countUsedBefore(int index) {
    int count = Long.bitCount(bitmap[index / Long.SIZE] & ((1L << index) - 1));
    for (int word = 0; word < index / Long.SIZE; word++) {
      count += Long.bitCount(bitmap[word]);
    }
    return count;
  }
}
