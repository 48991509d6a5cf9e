package labeljoin.join.store.table;

import java.util.function.Function;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.StoreFile;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunHeader;

/** Writes a {@link TableRun} from entries in ascending key order. */
final class TableRunWriter {
  private final PagedFile file;
  private final int chunkBytes;
  private final ByteWriter chunk = new ByteWriter(256);
  private final ByteWriter fences = new ByteWriter(256);
  private long minKey = Long.MAX_VALUE;
  private long lastKey = Long.MIN_VALUE;

  TableRunWriter(PagedFile file, int chunkBytes) {
    this.file = file;
    this.chunkBytes = chunkBytes;
  }

  /** Adds an entry, unless {@code value} is empty. */
  void addEntry(long key, ByteWriter value) {
    if (value.getSize() == 0) {
      return;
    }
    if (chunk.getSize() == 0) {
      fences.writeLong(key);
      fences.writeLong(file.getEndPosition());
      minKey = Math.min(minKey, key);
      lastKey = key;
    }
    Varints.writeUnsigned(chunk, key - lastKey);
    Varints.writeUnsigned(chunk, value.getSize());
    chunk.writeBytes(value.getArray(), 0, value.getSize());
    lastKey = key;
    if (chunk.getSize() >= chunkBytes) {
      file.append(chunk);
      chunk.truncate(0);
    }
  }

  TableRun finishRun(Function<StoreFile, RunHeader> headerFactory) {
    file.append(chunk);
    long fencePosition = file.getEndPosition();
    file.append(fences);
    int chunkCount = fences.getSize() / (2 * Long.BYTES);
    RunHeader header = headerFactory.apply(file.finish());
    return new TableRun(
        new TableRun.Descriptor(header, minKey, lastKey, fencePosition, chunkCount), file);
  }
}
