package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.column.ColumnWriter;

/** The block of one series that is being filled. It is reused once its rows are in a file. */
final class OpenBlock implements Block {
  private static final int MAX_RECORD_BYTES = 4 << 20;

  /** Ordinary records fill a block without growing its buffer beyond this. */
  private static final int MAX_RETAINED_BYTES = MAX_RECORD_BYTES + (64 << 10);

  final ByteWriter records = new ByteWriter(0);
  int[] offsets = new int[1];
  long[] eventTimes = new long[0];
  long[] arrivalCuts = new long[0];
  int rowCount;
  long id;

  private final int series;
  private final HashRange range;
  private final IdHasher hasher;
  private long minTime;
  private long maxTime;

  OpenBlock(int series, HashRange range, IdHasher hasher) {
    this.series = series;
    this.range = range;
    this.hasher = hasher;
  }

  void reset(long newId) {
    id = newId;
    clearRows();
    minTime = Long.MAX_VALUE;
    maxTime = Long.MIN_VALUE;
  }

  void clearRows() {
    rowCount = 0;
    records.clear(MAX_RETAINED_BYTES);
  }

  boolean isFull(int maxRowCount) {
    return rowCount >= maxRowCount || records.getSize() >= MAX_RECORD_BYTES;
  }

  void appendRow(byte[] array, int offset, int length, long eventTime, long cut) {
    if (rowCount == eventTimes.length) {
      int capacity = Math.max(16, 2 * rowCount);
      offsets = Arrays.copyOf(offsets, capacity + 1);
      eventTimes = Arrays.copyOf(eventTimes, capacity);
      arrivalCuts = Arrays.copyOf(arrivalCuts, capacity);
    }
    records.writeBytes(array, offset, length);
    eventTimes[rowCount] = eventTime;
    arrivalCuts[rowCount] = cut;
    offsets[++rowCount] = records.getSize();
    minTime = Math.min(minTime, eventTime);
    maxTime = Math.max(maxTime, eventTime);
  }

  @Override
  public BlockInfo getInfo() {
    var extent = new Extent(minTime, maxTime, arrivalCuts[0], arrivalCuts[rowCount - 1]);
    return new BlockInfo(id, series, range, rowCount, extent);
  }

  @Override
  public long getEventTime(int rowIndex) {
    return eventTimes[rowIndex];
  }

  @Override
  public long getArrivalCut(int rowIndex) {
    return arrivalCuts[rowIndex];
  }

  @Override
  public long getIdHash(int rowIndex) {
    byte[] array = records.getArray();
    int offset = offsets[rowIndex];
    return hasher.hash(array, offset + 1, RecordFields.getIdLength(array, offset));
  }

  @Override
  public boolean hasId(int rowIndex, byte[] requestId) {
    byte[] array = records.getArray();
    int start = offsets[rowIndex] + 1;
    int end = start + RecordFields.getIdLength(array, start - 1);
    return Arrays.equals(array, start, end, requestId, 0, requestId.length);
  }

  @Override
  public byte[] readRecord(int rowIndex) {
    return Arrays.copyOfRange(records.getArray(), offsets[rowIndex], offsets[rowIndex + 1]);
  }

  @Override
  public ByteReader openRecord(int rowIndex, BitSet features) {
    return new ByteReader(
        records.getArray(), offsets[rowIndex], offsets[rowIndex + 1] - offsets[rowIndex]);
  }

  @Override
  public int getMaxRecordBytes(int rowIndex) {
    return offsets[rowIndex + 1] - offsets[rowIndex];
  }

  @Override
  public void readMiniblockKeys(int miniblock, long[] miniblockTimes, long[] miniblockCuts) {
    int firstRow = miniblock * ColumnWriter.MINIBLOCK_ROW_COUNT;
    int count = Math.min(ColumnWriter.MINIBLOCK_ROW_COUNT, rowCount - firstRow);
    System.arraycopy(eventTimes, firstRow, miniblockTimes, 0, count);
    System.arraycopy(arrivalCuts, firstRow, miniblockCuts, 0, count);
  }
}
