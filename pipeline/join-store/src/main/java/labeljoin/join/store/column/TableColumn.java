package labeljoin.join.store.column;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Strings in a table in the heap, without their common prefix. With {@code indexes} the table is a
 * dictionary; otherwise it has one entry per row.
 *
 * <pre>
 * offsets (one more than the entries; 2 or 4 bytes each; none if all lengths are equal) | entries
 * </pre>
 */
record TableColumn(
    @Nullable LongColumn indexes,
    byte[] prefix,
    int tableOffset,
    int entriesOffset,
    int offsetBytes,
    int fixedLength)
    implements BytesColumn {
  /** Writes a table of the values of the first {@code count} of {@code rows}. */
  static void encodeTable(ColumnWriter writer, Slices values, int[] rows, int count) {
    int prefixLength = values.lengths[rows[0]];
    boolean fixed = true;
    int totalLength = 0;
    for (int index = 0; index < count; index++) {
      prefixLength = values.countCommonBytes(rows[0], rows[index], prefixLength);
      fixed &= values.lengths[rows[index]] == values.lengths[rows[0]];
      totalLength += values.lengths[rows[index]];
    }
    int offsetBytes = fixed ? 0 : totalLength <= 0xFFFF ? Short.BYTES : Integer.BYTES;
    ByteWriter heap = writer.heap;
    writer.writeParameter(prefixLength);
    writer.header.writeBytes(values.array, values.offsets[rows[0]], prefixLength);
    writer.writeParameter(heap.getSize());
    writer.writeParameter(heap.getSize() + (count + 1) * offsetBytes);
    writer.writeParameter(offsetBytes);
    writer.writeParameter(values.lengths[rows[0]] - prefixLength);
    int offset = 0;
    for (int index = 0; index <= count && !fixed; index++) {
      heap.writeInt(offset);
      heap.truncate(heap.getSize() - Integer.BYTES + offsetBytes);
      offset += index < count ? values.lengths[rows[index]] - prefixLength : 0;
    }
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      heap.writeBytes(
          values.array, values.offsets[row] + prefixLength, values.lengths[row] - prefixLength);
    }
  }

  static TableColumn readDescriptor(ColumnReader reader, @Nullable LongColumn indexes) {
    return new TableColumn(
        indexes,
        reader.getHeader().readBytes(reader.readParameter()),
        reader.readParameter(),
        reader.readParameter(),
        reader.readParameter(),
        reader.readParameter());
  }

  @Override
  public void writeValue(ColumnReader reader, ByteWriter output) {
    int index = indexes == null ? reader.getSelectedRow() : (int) reader.getLong(indexes);
    int start = index * fixedLength;
    int length = fixedLength;
    if (offsetBytes > 0) {
      int offset = reader.loadHeap(tableOffset + index * offsetBytes, 2 * offsetBytes);
      start = getOffset(reader.getHeapArray(), offset);
      length = getOffset(reader.getHeapArray(), offset + offsetBytes) - start;
    }
    if (prefix.length > 0) {
      output.writeBytes(prefix);
    }
    if (length > 0) {
      int offset = reader.loadHeap(entriesOffset + start, length);
      int target = output.reserve(length + 2 * Long.BYTES);
      copyEntry(reader.getHeapArray(), offset, output.getArray(), target, length);
      output.truncate(target + length);
    }
  }

  @Override
  public void writeValues(
      ColumnReader reader, MiniblockRows rows, ByteWriter output, @Nullable ByteWriter lengths) {
    if (indexes == null) {
      BytesColumn.super.writeValues(reader, rows, output, lengths);
      return;
    }
    long[] entries = reader.getLongs(indexes, rows);
    int heapOffset = reader.loadWholeHeap();
    byte[] heap = reader.getHeapArray();
    int count = rows.count;
    int totalLength = count * prefix.length;
    // Each element becomes the entry's offset in the heap's array, and its length.
    for (int row = 0; row < count; row++) {
      int index = (int) entries[row];
      int start = index * fixedLength;
      int length = fixedLength;
      if (offsetBytes > 0) {
        int offset = heapOffset + tableOffset + index * offsetBytes;
        start = getOffset(heap, offset);
        length = getOffset(heap, offset + offsetBytes) - start;
      }
      entries[row] = (long) (heapOffset + entriesOffset + start) << Integer.SIZE | length;
      totalLength += length;
    }
    int offset = output.reserve(totalLength + 2 * Long.BYTES);
    byte[] target = output.getArray();
    for (int row = 0; row < count; row++) {
      if (prefix.length > 0) {
        System.arraycopy(prefix, 0, target, offset, prefix.length);
        offset += prefix.length;
      }
      copyEntry(heap, (int) (entries[row] >> Integer.SIZE), target, offset, (int) entries[row]);
      offset += (int) entries[row];
    }
    output.truncate(offset);
    if (lengths != null) {
      int lengthsOffset = lengths.reserve(Short.BYTES * count);
      for (int row = 0; row < count; row++) {
        lengths.setShort(lengthsOffset + Short.BYTES * row, prefix.length + (int) entries[row]);
      }
    }
  }

  @Override
  public int getMaxLength() {
    return offsetBytes == 0 ? prefix.length + fixedLength : Schema.MAX_STRING_BYTES;
  }

  /** Two words cost less than a copy of variable length. The heap's buffer is padded for them. */
  private static void copyEntry(
      byte[] heap, int offset, byte[] target, int targetOffset, int length) {
    if (length > 2 * Long.BYTES) {
      System.arraycopy(heap, offset, target, targetOffset, length);
    } else {
      ByteWriter.setLong(target, targetOffset, ByteReader.getLong(heap, offset));
      ByteWriter.setLong(
          target, targetOffset + Long.BYTES, ByteReader.getLong(heap, offset + Long.BYTES));
    }
  }

  private int getOffset(byte[] array, int offset) {
    return offsetBytes == Short.BYTES
        ? ByteReader.getUnsignedShort(array, offset)
        : ByteReader.getInt(array, offset);
  }
}
