package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleColumnsWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.column.BytesColumn;
import labeljoin.join.store.column.ColumnReader;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.column.LongColumn;
import labeljoin.join.store.column.MiniblockRows;
import labeljoin.join.store.file.PagedFile;
import org.jspecify.annotations.Nullable;

/** Reads rows of what {@link BlockEncoder} wrote. A group is read only when a row needs it. */
final class SealedBlock implements Block {
  /** Buffers that the blocks of a store use one after another. */
  static final class Buffers {
    private final ColumnReader keys = new ColumnReader();
    private ColumnReader payload = new ColumnReader();
    private ByteWriter output = new ByteWriter(512);
    private final RowShapes shapes = new RowShapes();
    private @Nullable KeyColumns keyColumns;
    private @Nullable PayloadColumns payloadColumns;
    private @Nullable SealedBlock payloadOwner;

    void releaseIfLarge() {
      if (payload.getBufferBytes() + output.getArray().length > MAX_SCRATCH_BYTES) {
        payload = new ColumnReader();
        payloadColumns = null;
        output = new ByteWriter(0);
      }
    }
  }

  private record KeyColumns(SealedBlock owner, LongColumn time, LongColumn cut, BytesColumn id) {}

  /** Fewer rows are read as records, which does not load the block's whole heap. */
  private static final int MIN_COLUMN_COPY_ROW_COUNT = 3;

  /** Each partition has its own scratch buffers, so larger ones would multiply. */
  static final int MAX_SCRATCH_BYTES = 2 << 20;

  private final PagedFile file;
  private final BlockLocation location;
  private final IdHasher hasher;
  private final Buffers buffers;
  private final PagedFile keyHeaderFile;
  private final long keyHeaderPosition;

  SealedBlock(PagedFile file, BlockLocation location, IdHasher hasher, Buffers buffers) {
    this(file, location, hasher, buffers, file, location.position());
  }

  /** Reads the key group's header from a copy. */
  SealedBlock(
      PagedFile file,
      BlockLocation location,
      IdHasher hasher,
      Buffers buffers,
      PagedFile keyHeaderFile,
      long keyHeaderPosition) {
    this.keyHeaderFile = keyHeaderFile;
    this.keyHeaderPosition = keyHeaderPosition;
    this.file = file;
    this.location = location;
    this.hasher = hasher;
    this.buffers = buffers;
  }

  boolean isAt(PagedFile otherFile, BlockLocation otherLocation) {
    return file.equals(otherFile) && location.position() == otherLocation.position();
  }

  @Override
  public BlockInfo getInfo() {
    return location.info();
  }

  @Override
  public long getEventTime(int rowIndex) {
    return buffers.keys.getLong(selectKeys(rowIndex).time);
  }

  @Override
  public long getArrivalCut(int rowIndex) {
    return buffers.keys.getLong(selectKeys(rowIndex).cut);
  }

  @Override
  public void readMiniblockKeys(int miniblock, long[] eventTimes, long[] arrivalCuts) {
    KeyColumns columns = selectKeys(miniblock * ColumnWriter.MINIBLOCK_ROW_COUNT);
    buffers.keys.readMiniblock(columns.time, eventTimes);
    buffers.keys.readMiniblock(columns.cut, arrivalCuts);
  }

  @Override
  public long getIdHash(int rowIndex) {
    ByteWriter id = readId(rowIndex);
    return hasher.hash(id.getArray(), 0, id.getSize());
  }

  @Override
  public boolean hasId(int rowIndex, byte[] requestId) {
    ByteWriter id = readId(rowIndex);
    return Arrays.equals(id.getArray(), 0, id.getSize(), requestId, 0, requestId.length);
  }

  @Override
  public byte[] readRecord(int rowIndex) {
    return assembleRecord(rowIndex, null);
  }

  @Override
  public byte[] readRecord(int rowIndex, BitSet features) {
    return assembleRecord(rowIndex, features);
  }

  private byte[] assembleRecord(int rowIndex, @Nullable BitSet features) {
    ByteWriter output = buffers.output;
    output.truncate(0);
    KeyColumns keys = selectKeys(rowIndex);
    PayloadColumns.writePrefixed(keys.id, buffers.keys, 1, output);
    output.writeLong(buffers.keys.getLong(keys.time));

    openPayload().writeRecord(rowIndex, features, output);
    byte[] record = output.toByteArray();
    if (record.length > MAX_SCRATCH_BYTES / 2) {
      buffers.releaseIfLarge();
    }
    return record;
  }

  @Override
  public int getMaxRecordBytes(int rowIndex) {
    return 2 * PredictionRecord.MAX_ID_BYTES + openPayload().getMaxFeatureBytes();
  }

  @Override
  public void copyRecords(MiniblockRows rows, ExampleColumnsWriter writer) {
    PayloadColumns payload = openPayload();
    if (rows.getCount() < MIN_COLUMN_COPY_ROW_COUNT
        || !payload.canCopyRows(rows, writer.getLayout(), buffers.output)) {
      Block.super.copyRecords(rows, writer);
      return;
    }
    PayloadColumns.copyColumn(
        selectKeys(rows.getRow(0)).id,
        buffers.keys,
        rows,
        writer.getField(ExampleColumns.Field.REQUEST_ID));
    payload.copyRows(rows, writer, buffers.shapes);
    writer.finishRecords(rows.getCount());
  }

  private ByteWriter readId(int rowIndex) {
    buffers.output.truncate(0);
    selectKeys(rowIndex).id.writeValue(buffers.keys, buffers.output);
    return buffers.output;
  }

  /**
   * Returns where the keys of a miniblock start and end, or null if they need the group's heap. It
   * reads only the header.
   */
  long @Nullable [] findKeyRange(int miniblock) {
    openKeys();
    ColumnReader reader = buffers.keys;
    return reader.hasHeap()
        ? null
        : new long[] {
          reader.getMiniblockPosition(miniblock), reader.getMiniblockPosition(miniblock + 1)
        };
  }

  private KeyColumns selectKeys(int rowIndex) {
    KeyColumns columns = openKeys();
    buffers.keys.selectRow(rowIndex);
    return columns;
  }

  @SuppressWarnings("ReferenceEquality")
  private KeyColumns openKeys() {
    ColumnReader reader = buffers.keys;
    KeyColumns columns = buffers.keyColumns;
    if (columns == null || columns.owner != this) {
      buffers.keyColumns = null;
      reader.openGroup(
          file,
          location.position(),
          location.keyBytes(),
          getInfo().rowCount(),
          keyHeaderFile,
          keyHeaderPosition);
      columns =
          new KeyColumns(
              this,
              reader.readLongColumn(),
              reader.readLongColumn(),
              BytesColumn.readDescriptor(reader));
      buffers.keyColumns = columns;
    }
    return columns;
  }

  @SuppressWarnings("ReferenceEquality")
  private PayloadColumns openPayload() {
    if (buffers.payloadColumns == null || buffers.payloadOwner != this) {
      buffers.payloadColumns = null;
      long position = location.position() + location.keyBytes();
      int length = location.totalBytes() - location.keyBytes();
      buffers.payload.openGroup(file, position, length, getInfo().rowCount());
      buffers.payloadColumns = new PayloadColumns(buffers.payload);
      buffers.payloadOwner = this;
    }
    return buffers.payloadColumns;
  }
}
