package labeljoin.connectors.parquet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column of a row group as one page of format version 1, since some readers, such as
 * fastparquet, lack the encodings of version 2. Parquet's column writer would take one value at a
 * time, at over twice the cost.
 */
final class ColumnChunkEncoder {
  /** A column gets a dictionary if each of its values occurs this often on average. */
  private static final int MIN_OCCURRENCE_COUNT = 4;

  /** A column whose first so many distinct values have under 1% of repeats gets none either. */
  private static final int SAMPLE_ENTRY_COUNT = 4096;

  private static final int MIN_SLAB_BYTES = 1 << 10;

  /** The index of each entry's first occurrence, and each value's entry. */
  private record Dictionary(IntArrayList firstIndexes, int[] entries) {}

  private ColumnChunkEncoder() {}

  @SuppressWarnings("deprecation") // PLAIN_DICTIONARY is the dictionary encoding of version 1.
  static ColumnChunkPageWriteStore encodeChunk(PrimitiveType type, ColumnValues values)
      throws IOException {
    MessageType schema = new MessageType("example", type);
    ColumnDescriptor descriptor = schema.getColumns().getFirst();
    ColumnChunkPageWriteStore chunk =
        new ColumnChunkPageWriteStore(
            new ParquetCodecs().getCompressor(CompressionCodecName.SNAPPY),
            schema,
            HeapByteBufferAllocator.getInstance(),
            ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH);
    PageWriter pages = chunk.getPageWriter(descriptor);
    Statistics<?> statistics = Statistics.createStats(type);
    statistics.incrementNumNulls(values.getNullCount());
    int rowCount = values.getValueCount() + values.getNullCount();
    BytesInput levels = BytesInput.empty();
    if (descriptor.getMaxDefinitionLevel() > 0) {
      BytesInput runs =
          values.getNullCount() == 0
              ? BytesInput.concat(
                  BytesInput.fromUnsignedVarInt(rowCount << 1), BytesInput.from(new byte[] {1}))
              : encodeRuns(rowCount, 1, row -> values.isNull(row) ? 0 : 1);
      levels = BytesInput.concat(BytesInput.fromInt((int) runs.size()), runs);
    }
    Dictionary dictionary =
        type.getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.BOOLEAN
            ? null
            : buildDictionary(values);
    int[] plainIndexes =
        dictionary == null
            ? IntStream.range(0, values.getValueCount()).toArray()
            : dictionary.firstIndexes().toIntArray();
    BytesInput data = BytesInput.from(values.encodePlain(plainIndexes, statistics));
    if (dictionary != null) {
      pages.writeDictionaryPage(
          new DictionaryPage(data, plainIndexes.length, Encoding.PLAIN_DICTIONARY));
      int bitWidth = BytesUtils.getWidthFromMaxInt(plainIndexes.length - 1);
      int[] entries = dictionary.entries();
      data =
          BytesInput.concat(
              BytesInput.from(new byte[] {(byte) bitWidth}),
              encodeRuns(entries.length, bitWidth, index -> entries[index]));
    }
    pages.writePage(
        BytesInput.concat(levels, data),
        rowCount,
        rowCount,
        statistics,
        Encoding.RLE,
        Encoding.RLE,
        dictionary == null ? Encoding.PLAIN : Encoding.PLAIN_DICTIONARY);
    return chunk;
  }

  /** Returns null if there are no values or too many distinct ones, or two texts share a key. */
  private static @Nullable Dictionary buildDictionary(ColumnValues values) {
    int[] entries = new int[values.getValueCount()];
    IntArrayList firstIndexes = new IntArrayList();
    Long2IntOpenHashMap entryByKey = new Long2IntOpenHashMap(1 << 8, 0.5f);
    entryByKey.defaultReturnValue(-1);
    for (int index = 0; index < entries.length; index++) {
      long key = values.getKey(index);
      int entry = entryByKey.putIfAbsent(key, firstIndexes.size());
      if (entry < 0) {
        entry = firstIndexes.size();
        firstIndexes.add(index);
        if (entry >= entries.length / MIN_OCCURRENCE_COUNT
            || (entry == SAMPLE_ENTRY_COUNT && index < SAMPLE_ENTRY_COUNT * 1.01)) {
          return null;
        }
      } else if (!values.areEqual(key, index, firstIndexes.getInt(entry))) {
        return null;
      }
      entries[index] = entry;
    }
    return entries.length == 0 ? null : new Dictionary(firstIndexes, entries);
  }

  private static BytesInput encodeRuns(int count, int bitWidth, IntUnaryOperator getValue)
      throws IOException {
    // It holds only heap buffers, which the result refers to, so it is not closed.
    RunLengthBitPackingHybridEncoder encoder =
        new RunLengthBitPackingHybridEncoder(
            bitWidth,
            MIN_SLAB_BYTES,
            ParquetProperties.DEFAULT_PAGE_SIZE,
            HeapByteBufferAllocator.getInstance());
    for (int index = 0; index < count; index++) {
      encoder.writeInt(getValue.applyAsInt(index));
    }
    return encoder.toBytes();
  }
}
