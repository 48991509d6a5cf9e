package labeljoin.join.store.column;

import java.util.Arrays;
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
    int columnBytes = getMiniblockCount() * width * Long.BYTES;
    int start = packed.reserve(columnBytes + Long.BYTES);
    packed.truncate(start + columnBytes);
    byte[] array = packed.getArray();
    int groupedCount = width <= Byte.SIZE ? rowCount / Byte.SIZE * Byte.SIZE : 0;
    packGroups(values, groupedCount, base, width, array, start);
    int end =
        packValues(
            values, groupedCount, base, width, array, start + groupedCount / Byte.SIZE * width);
    Arrays.fill(array, Math.min(end, start + columnBytes), start + columnBytes, (byte) 0);
  }

  /** Eight values of up to 8 bits are whole bytes of one word. */
  private static void packGroups(
      long[] values, int count, long base, int width, byte[] array, int start) {
    long groupBase = 0;
    for (int index = 0; index < Byte.SIZE; index++) {
      groupBase = (groupBase << width) + base;
    }
    for (int row = 0, offset = start; row < count; row += Byte.SIZE, offset += width) {
      long low = values[row] + (values[row + 1] << width);
      low += (values[row + 2] + (values[row + 3] << width)) << (2 * width);
      long high = values[row + 4] + (values[row + 5] << width);
      high += (values[row + 6] + (values[row + 7] << width)) << (2 * width);
      ByteWriter.setLong(array, offset, low + (high << (4 * width)) - groupBase);
    }
  }

  /** Packs the values from {@code firstRow} on, and returns the offset after the last word. */
  private int packValues(
      long[] values, int firstRow, long base, int width, byte[] array, int start) {
    int offset = start;
    long word = 0;
    int usedBits = 0;
    for (int row = firstRow, count = rowCount; row < count; row++) {
      long value = values[row] - base;
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        ByteWriter.setLong(array, offset, word);
        offset += Long.BYTES;
        usedBits -= Long.SIZE;
        word = value >>> 1 >>> (width - usedBits - 1);
      }
    }
    ByteWriter.setLong(array, offset, word);
    return offset + Long.BYTES;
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
