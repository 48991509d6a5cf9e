package labeljoin.join.store.table;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.Varints;
import labeljoin.join.store.file.ReadBuffer;

/** Iterates over the entries of a {@link TableRun} in a range of keys. */
final class TableRunReader {
  private static final ByteReader NO_ENTRIES = new ByteReader(new byte[0]);

  private final TableRun run;
  private final ReadBuffer buffer;
  private final long fromKey;
  private final long toKey;
  private ByteReader entries = NO_ENTRIES;
  private int nextChunk;
  long key;
  int valueOffset;
  int valueLength;

  /** Both {@code fromKey} and {@code toKey} are inclusive. */
  TableRunReader(TableRun run, ReadBuffer buffer, long fromKey, long toKey) {
    this.run = run;
    this.buffer = buffer;
    this.fromKey = fromKey;
    this.toKey = toKey;
    nextChunk = run.findChunk(fromKey);
  }

  byte[] getArray() {
    return entries.getArray();
  }

  /** Moves to the next entry; returns false if there is none. */
  boolean readNext() {
    do {
      if (entries.getRemaining() == 0 && !loadNextChunk()) {
        return false;
      }
      key += Varints.readUnsigned(entries);
      valueLength = Varints.readUnsignedInt(entries);
      valueOffset = entries.skip(valueLength);
    } while (key < fromKey);
    return key <= toKey;
  }

  private boolean loadNextChunk() {
    if (nextChunk == run.getDescriptor().chunkCount() || run.getFirstKey(nextChunk) > toKey) {
      return false;
    }
    key = run.getFirstKey(nextChunk);
    long position = run.getChunkPosition(nextChunk++);
    entries =
        buffer.read(run.getFile(), position, (int) (run.getChunkPosition(nextChunk) - position));
    return true;
  }
}
