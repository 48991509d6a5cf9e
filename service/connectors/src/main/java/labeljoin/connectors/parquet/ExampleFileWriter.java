package labeljoin.connectors.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.ExampleBatch;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;

/** Writes batches of examples as Parquet, and encodes their columns in parallel. */
final class ExampleFileWriter implements Closeable {
  private static final long ROW_GROUP_BYTES = 128 << 20;

  /** The batches that are encoded together. Fewer would spend their time on waking threads. */
  private static final long STEP_BYTES = 4 << 20;

  /** Some readers, such as fastparquet, lack the encodings of version 2. */
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withWriterVersion(ParquetProperties.WriterVersion.PARQUET_1_0)
          .build();

  /** One column of the current row group. */
  private static final class ColumnChunk {
    private final ExampleColumns.Column column;
    private final ColumnChunkPageWriteStore pages;
    private final ColumnWriteStore store;
    private final ColumnDescriptor descriptor;

    ColumnChunk(ExampleColumns.Column column) {
      this.column = column;
      MessageType schema = new MessageType("example", column.type());
      descriptor = schema.getColumns().getFirst();
      pages =
          new ColumnChunkPageWriteStore(
              new ParquetCodecs().getCompressor(CompressionCodecName.SNAPPY),
              schema,
              PROPERTIES.getAllocator(),
              PROPERTIES.getColumnIndexTruncateLength());
      store = PROPERTIES.newColumnWriteStore(schema, pages);
    }

    void addBatch(ExampleBatch batch) {
      ExampleColumns.Values values = column.read().apply(batch);
      ColumnWriter writer = store.getColumnWriter(descriptor);
      int level = descriptor.getMaxDefinitionLevel();
      for (int row = 0; row < batch.getLabelsCount(); row++) {
        switch (values.get(row)) {
          case null -> writer.writeNull(0, 0);
          case Float value -> writer.write((float) value, 0, level);
          case Double value -> writer.write((double) value, 0, level);
          case Integer value -> writer.write((int) value, 0, level);
          case Long value -> writer.write((long) value, 0, level);
          case Boolean value -> writer.write((boolean) value, 0, level);
          case Object text -> writer.write(Binary.fromString((String) text), 0, level);
        }
        store.endRecord();
      }
    }
  }

  private final List<ExampleColumns.Column> columns;
  private final ParquetFileWriter file;
  private final List<ExampleBatch> batches = new ArrayList<>();
  private List<ColumnChunk> chunks;
  private long batchBytes;
  private long groupRowCount;

  ExampleFileWriter(List<ExampleColumns.Column> columns, Path path) throws IOException {
    this.columns = columns;
    chunks = columns.stream().map(ColumnChunk::new).toList();
    file =
        new ParquetFileWriter(
            new LocalOutputFile(path),
            new MessageType("example", columns.stream().map(ExampleColumns.Column::type).toList()),
            ParquetFileWriter.Mode.OVERWRITE,
            ROW_GROUP_BYTES,
            /* maxPaddingSize= */ 0,
            /* encryptionProperties= */ null,
            PROPERTIES);
    file.start();
  }

  void addBatch(ExampleBatch batch) throws IOException {
    batches.add(batch);
    batchBytes += batch.getSerializedSize();
    groupRowCount += batch.getLabelsCount();
    if (batchBytes >= STEP_BYTES) {
      encodeBatches();
      if (chunks.stream().mapToLong(chunk -> chunk.store.getBufferedSize()).sum()
          >= ROW_GROUP_BYTES) {
        writeRowGroup();
      }
    }
  }

  /** Without this call the file is incomplete. */
  void finishFile() throws IOException {
    encodeBatches();
    if (groupRowCount > 0) {
      writeRowGroup();
    }
    file.end(Map.of());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void encodeBatches() {
    chunks.parallelStream().forEach(chunk -> batches.forEach(chunk::addBatch));
    batches.clear();
    batchBytes = 0;
  }

  private void writeRowGroup() throws IOException {
    chunks.parallelStream().forEach(chunk -> chunk.store.flush());
    file.startBlock(groupRowCount);
    for (ColumnChunk chunk : chunks) {
      chunk.pages.flushToFileWriter(file);
    }
    file.endBlock();
    chunks = columns.stream().map(ColumnChunk::new).toList();
    groupRowCount = 0;
  }
}
