package labeljoin.connectors.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import labeljoin.api.v1.ExampleBatch;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Writes batches of examples as Parquet. The columns of one row group are encoded in parallel,
 * while the caller collects the next.
 */
final class ExampleFileWriter implements Closeable {
  /** The size of a row group's batches. Two row groups are in the heap. */
  static final long ROW_GROUP_BYTES = 48 << 20;

  private final List<ExampleColumns.Column> columns;
  private final long rowGroupBytes;
  private final ParquetFileWriter file;
  private List<ExampleBatch> batches = new ArrayList<>();
  private long batchBytes;
  private CompletableFuture<?> previousWrite = CompletableFuture.completedFuture(null);

  ExampleFileWriter(List<ExampleColumns.Column> columns, Path path, long rowGroupBytes)
      throws IOException {
    this.columns = columns;
    this.rowGroupBytes = rowGroupBytes;
    file =
        new ParquetFileWriter(
            new LocalOutputFile(path),
            new MessageType(
                "example", columns.stream().<Type>map(ExampleColumns.Column::type).toList()),
            ParquetFileWriter.Mode.OVERWRITE,
            rowGroupBytes,
            /* maxPaddingSize= */ 0,
            /* encryptionProperties= */ null,
            ParquetProperties.builder().build());
    file.start();
  }

  void addBatch(ExampleBatch batch) throws IOException {
    if (batch.getLabelsCount() > 0) {
      batches.add(batch);
      batchBytes += batch.getSerializedSize();
    }
    if (batchBytes >= rowGroupBytes) {
      startRowGroup();
    }
  }

  /** Without this call the file is incomplete. */
  void finishFile() throws IOException {
    if (!batches.isEmpty()) {
      startRowGroup();
    }
    awaitPreviousWrite();
    file.end(Map.of());
  }

  @Override
  public void close() throws IOException {
    // A failure of that write has been thrown, or follows the one that abandons the file.
    previousWrite.exceptionally(_ -> null).join();
    file.close();
  }

  private void startRowGroup() throws IOException {
    awaitPreviousWrite();
    List<ExampleBatch> group = batches;
    batches = new ArrayList<>();
    batchBytes = 0;
    previousWrite = CompletableFuture.runAsync(() -> writeRowGroup(group));
  }

  private void awaitPreviousWrite() throws IOException {
    try {
      previousWrite.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case UncheckedIOException cause -> throw cause.getCause();
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }

  private void writeRowGroup(List<ExampleBatch> group) {
    int rowCount = group.stream().mapToInt(ExampleBatch::getLabelsCount).sum();
    List<ColumnChunkPageWriteStore> chunks =
        columns.parallelStream().map(column -> encodeColumn(column, group, rowCount)).toList();
    try {
      file.startBlock(rowCount);
      for (ColumnChunkPageWriteStore chunk : chunks) {
        chunk.flushToFileWriter(file);
      }
      file.endBlock();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ColumnChunkPageWriteStore encodeColumn(
      ExampleColumns.Column column, List<ExampleBatch> group, int rowCount) {
    ColumnValues values = new ColumnValues(column.type(), rowCount);
    group.forEach(batch -> column.copyRows().accept(batch, values));
    try {
      return ColumnChunkEncoder.encodeChunk(column.type(), values);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
