package labeljoin.join.store.column;

import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;

/**
 * Builds a group of bit-packed columns. Rows are stored in miniblocks of 64, and within a miniblock
 * by column, so that one row is one short read and a column of width w takes exactly w words of a
 * miniblock.
 *
 * <pre>
 * header length (i32) | header: a descriptor per column | miniblocks | heap (string tables)
 * </pre>
 */
public final class ColumnWriter {
  public static final int MINIBLOCK_ROW_COUNT = 64;

  final ByteWriter header = new ByteWriter(256);
  final ByteWriter heap = new ByteWriter(256);

  /** The packed columns, one after another. */
  private final ByteWriter packed = new ByteWriter(256);

  private final ByteWriter widths = new ByteWriter(64);
  private int rowCount;

  public void beginGroup(int groupRowCount) {
    rowCount = groupRowCount;
    header.truncate(0);
    heap.truncate(0);
    packed.truncate(0);
    widths.truncate(0);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Writes a small number that the group's reader gets from {@link ColumnReader#readParameter}. */
  public void writeParameter(int value) {
    Varints.writeUnsigned(header, value);
  }

  ValueRange findRange(long[] values) {
    long min = values[0];
    long max = min;
    for (int row = 1; row < rowCount; row++) {
      // These branches are rarely taken; Math.min and Math.max would chain their latencies.
      long value = values[row];
      if (value < min) {
        min = value;
      } else if (value > max) {
        max = value;
      }
    }
    return new ValueRange(min, max);
  }

  /** Adds a column of offsets from the least value. */
  public void addLongs(long[] values) {
    addLongs(values, findRange(values));
  }

  void addLongs(long[] values, ValueRange range) {
    long base = range.min();
    int width = range.getWidth();
    header.writeByte(width);
    Varints.writeSigned(header, base);
    if (width == 0) {
      return;
    }
    widths.writeByte(width);
    int end = packed.getSize() + getMiniblockCount() * width * Long.BYTES;
    long word = 0;
    int usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - base;
      word |= offset << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        packed.writeLong(word);
        usedBits -= Long.SIZE;
        word = offset >>> 1 >>> (width - usedBits - 1);
      }
    }
    for (; packed.getSize() < end; word = 0) {
      packed.writeLong(word);
    }
  }

  public void finishGroup(ByteWriter output) {
    output.writeInt(header.getSize());
    output.writeBytes(header.getArray(), 0, header.getSize());
    int miniblockCount = getMiniblockCount();
    for (int miniblock = 0; miniblock < miniblockCount; miniblock++) {
      int columnOffset = 0;
      for (int column = 0; column < widths.getSize(); column++) {
        int miniblockBytes = widths.getArray()[column] * Long.BYTES;
        output.writeBytes(
            packed.getArray(), columnOffset + miniblock * miniblockBytes, miniblockBytes);
        columnOffset += miniblockCount * miniblockBytes;
      }
    }
    output.writeBytes(heap.getArray(), 0, heap.getSize());
  }

  private int getMiniblockCount() {
    return Math.ceilDiv(rowCount, MINIBLOCK_ROW_COUNT);
  }
}
