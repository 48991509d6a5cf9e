package labeljoin.join.store.column;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.Varints;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.ReadBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group of {@link ColumnWriter} at a time, through buffers that it reuses. After {@link
 * #openGroup}, read every descriptor in the order of writing; then select rows in any order.
 */
public final class ColumnReader {
  /** A small heap is read whole, and so is any heap once this many strings have been read. */
  private static final int WHOLE_HEAP_READ_COUNT = 64;

  private static final int SMALL_HEAP_BYTES = 32 << 10;
  private static final int[] ALL_ROWS =
      IntStream.range(0, ColumnWriter.MINIBLOCK_ROW_COUNT).toArray();

  private final ReadBuffer miniblocks = new ReadBuffer();
  private final ReadBuffer heap = new ReadBuffer();
  private final long[] longs = new long[ColumnWriter.MINIBLOCK_ROW_COUNT];
  private @Nullable PagedFile file;
  private ByteReader header = new ByteReader(new byte[0]);
  private long miniblocksPosition;
  private long endPosition;
  private int miniblockCount;
  private int miniblockBytes;
  private int heapReadCount;
  private int selectedMiniblock;
  private int selectedRow;
  private int selectedOffset;
  private byte[] selectedArray = new byte[0];

  public void openGroup(PagedFile source, long position, int length, int rowCount) {
    openGroup(source, position, length, rowCount, source, position);
  }

  /**
   * Reads the header from a copy, so {@code source} needs only the miniblocks that are selected.
   */
  public void openGroup(
      PagedFile source,
      long position,
      int length,
      int rowCount,
      PagedFile headerSource,
      long headerPosition) {
    file = source;
    int headerLength = miniblocks.read(headerSource, headerPosition, Integer.BYTES).readInt();
    header = miniblocks.read(headerSource, headerPosition + Integer.BYTES, headerLength);
    miniblocksPosition = position + Integer.BYTES + headerLength;
    endPosition = position + length;
    miniblockCount = Math.ceilDiv(rowCount, ColumnWriter.MINIBLOCK_ROW_COUNT);
    miniblockBytes = 0;
    heapReadCount = 0;
    selectedMiniblock = -1;
  }

  public long getBufferBytes() {
    return (long) miniblocks.getArray().length + heap.getArray().length;
  }

  public int readParameter() {
    return Varints.readUnsignedInt(header);
  }

  public LongColumn readLongColumn() {
    LongColumn column =
        new LongColumn(header.readUnsignedByte(), Varints.readSigned(header), miniblockBytes);
    miniblockBytes += column.width() * Long.BYTES;
    return column;
  }

  /**
   * Returns the position of a miniblock, or with their count that of the heap. Call it once every
   * descriptor has been read.
   */
  public long getMiniblockPosition(int miniblock) {
    return miniblocksPosition + (long) miniblock * miniblockBytes;
  }

  public boolean hasHeap() {
    return getMiniblockPosition(miniblockCount) < endPosition;
  }

  public void selectRow(int row) {
    int miniblock = row / ColumnWriter.MINIBLOCK_ROW_COUNT;
    if (miniblock != selectedMiniblock) {
      selectedMiniblock = -1;
      long position = getMiniblockPosition(miniblock);
      selectedOffset = miniblocks.load(Objects.requireNonNull(file), position, miniblockBytes);
      selectedArray = miniblocks.getArray();
      selectedMiniblock = miniblock;
    }
    selectedRow = row;
  }

  /** Returns the selected row's value. */
  public long getLong(LongColumn column) {
    return getLong(column, selectedRow);
  }

  /**
   * Returns the values of {@code rows}, which are in the selected miniblock, until the next call.
   */
  long[] getLongs(LongColumn column, MiniblockRows rows) {
    readLongs(column, rows.rows, rows.count, longs);
    return longs;
  }

  /**
   * Reads the values of the selected miniblock. Those past the group's last row are unspecified.
   */
  public void readMiniblock(LongColumn column, long[] values) {
    readLongs(column, ALL_ROWS, ALL_ROWS.length, values);
  }

  private void readLongs(LongColumn column, int[] rows, int count, long[] values) {
    int width = column.width();
    if (width == 0) {
      Arrays.fill(values, 0, count, column.base());
      return;
    }
    if (width > Long.SIZE - Byte.SIZE) {
      for (int index = 0; index < count; index++) {
        values[index] = getLong(column, rows[index]);
      }
      return;
    }
    byte[] array = selectedArray;
    int offset = selectedOffset + column.miniblockOffset();
    long base = column.base();
    long mask = (1L << width) - 1;
    for (int index = 0; index < count; index++) {
      int bitIndex = (rows[index] & (ColumnWriter.MINIBLOCK_ROW_COUNT - 1)) * width;
      values[index] =
          base + (ByteReader.getLong(array, offset + (bitIndex >>> 3)) >>> (bitIndex & 7) & mask);
    }
  }

  private long getLong(LongColumn column, int row) {
    int width = column.width();
    int bitIndex = (row & (ColumnWriter.MINIBLOCK_ROW_COUNT - 1)) * width;
    int offset = selectedOffset + column.miniblockOffset() + (bitIndex >>> 3);
    int shift = bitIndex & 7;
    long bits = ByteReader.getLong(selectedArray, offset) >>> shift;
    if (width <= Long.SIZE - Byte.SIZE) {
      return column.base() + (bits & ((1L << width) - 1));
    }
    bits |= (selectedArray[offset + Long.BYTES] & 0xFFL) << 1 << (Long.SIZE - 1 - shift);
    return column.base() + (bits & (-1L >>> (Long.SIZE - width)));
  }

  ByteReader getHeader() {
    return header;
  }

  int getSelectedRow() {
    return selectedRow;
  }

  /** Makes a range of the heap resident, and returns its offset in {@link #getHeapArray}. */
  int loadHeap(int offset, int length) {
    PagedFile source = Objects.requireNonNull(file);
    long heapPosition = getMiniblockPosition(miniblockCount);
    int heapLength = (int) (endPosition - heapPosition);
    if (heapLength <= SMALL_HEAP_BYTES || ++heapReadCount > WHOLE_HEAP_READ_COUNT) {
      return heap.load(source, heapPosition, heapLength) + offset;
    }
    return heap.load(source, heapPosition + offset, length);
  }

  /** Makes the whole heap resident, and returns its offset in {@link #getHeapArray}. */
  int loadWholeHeap() {
    heapReadCount = WHOLE_HEAP_READ_COUNT;
    return loadHeap(0, 0);
  }

  byte[] getHeapArray() {
    return heap.getArray();
  }
}
