package labeljoin.server.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleRowReader;
import labeljoin.server.api.Blocking;
import labeljoin.server.http.json.JsonValues;
import labeljoin.server.http.json.RecordWriter;

/**
 * Renders batches of examples as NDJSON, each on a thread of its own. One thread renders about
 * 300,000 rows a second, which is a fraction of what the joiners and the connection deliver.
 */
final class ExampleLines implements PagedChunks.Renderer<ExampleColumns> {
  private static final int MAX_THREAD_COUNT = 4;

  /** By index of a batch in its chunk. */
  private final ByteWriter[] buffers;

  private final RecordWriter writer;

  /** By window index; empty if the rows have none. */
  private final List<Float> exposures;

  /** One stream leaves at least one of {@code processorCount} processors to other work. */
  ExampleLines(RecordWriter writer, List<Float> exposures, int processorCount) {
    this.exposures = exposures;
    this.writer = writer;
    buffers = new ByteWriter[Math.clamp(processorCount - 1, 1, MAX_THREAD_COUNT)];
    Arrays.setAll(buffers, _ -> new ByteWriter(0));
  }

  int getBatchesPerChunk() {
    return buffers.length;
  }

  @Override
  public byte[] render(List<ExampleColumns> batches) {
    List<CompletableFuture<ByteWriter>> renderings = new ArrayList<>();
    for (int index = 0; index < batches.size(); index++) {
      ExampleColumns batch = batches.get(index);
      ByteWriter buffer = buffers[index];
      Executor executor = index == batches.size() - 1 ? Runnable::run : Thread::startVirtualThread;
      renderings.add(CompletableFuture.supplyAsync(() -> renderBatch(batch, buffer), executor));
    }
    List<ByteWriter> parts = renderings.stream().map(Blocking::await).toList();
    ByteWriter chunk = new ByteWriter(parts.stream().mapToInt(ByteWriter::getSize).sum());
    parts.forEach(part -> chunk.writeBytes(part.getArray(), 0, part.getSize()));
    return chunk.getArray();
  }

  private ByteWriter renderBatch(ExampleColumns batch, ByteWriter output) {
    output.truncate(0);
    for (ExampleRowReader rows = new ExampleRowReader(batch); rows.readNextRow(); ) {
      writer.writeExampleRow(output, rows);
      if (!exposures.isEmpty()) {
        output.truncate(output.getSize() - 1);
        JsonValues.writeAscii(output, ",\"exposure\":");
        JsonValues.writeFloat32(output, exposures.get(rows.getWindowIndex()));
        output.writeByte('}');
      }
      output.writeByte('\n');
    }
    return output;
  }
}
