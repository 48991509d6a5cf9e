package labeljoin.log.writer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.format.ByteSlices;
import labeljoin.core.record.LogEntries;
import labeljoin.core.runtime.Endpoint;

/** Append calls that are committed together and share one future. */
final class Batch {
  private final List<ByteBuffer> parts = new ArrayList<>();
  private final CompletableFuture<Endpoint.Empty> committed = new CompletableFuture<>();
  private final long createdMillis;
  private int byteCount;
  private int callCount;
  private boolean split;

  Batch(long createdMillis) {
    this.createdMillis = createdMillis;
  }

  /** Returns a batch of one call, split between entries into chunks of about {@code chunkBytes}. */
  static Batch splitCall(byte[] entries, int chunkBytes, long createdMillis) {
    Batch batch = new Batch(createdMillis);
    batch.split = true;
    int chunkStart = 0;
    for (int offset = 0; offset < entries.length; ) {
      int entryLength = LogEntries.getEntryLength(entries, offset);
      if (entryLength < LogEntries.HEADER_BYTES || entryLength > entries.length - offset) {
        throw new IllegalArgumentException(
            "the entry at offset " + offset + " has the invalid length " + entryLength);
      }
      offset += entryLength;
      if (offset - chunkStart >= chunkBytes || offset == entries.length) {
        batch.addEntries(ByteBuffer.wrap(entries, chunkStart, offset - chunkStart));
        chunkStart = offset;
      }
    }
    return batch;
  }

  boolean hasCapacityFor(byte[] entries, int chunkBytes) {
    return !split && byteCount + entries.length <= chunkBytes;
  }

  void addCallCount(int count) {
    callCount += count;
  }

  void addEntries(ByteBuffer entries) {
    parts.add(entries);
    byteCount += entries.remaining();
  }

  int getCallCount() {
    return callCount;
  }

  int getByteCount() {
    return byteCount;
  }

  long getCreatedMillis() {
    return createdMillis;
  }

  CompletableFuture<Endpoint.Empty> getFuture() {
    return committed;
  }

  /** Returns the data of each chunk. A batch releases its data, so call this once. */
  List<ByteSlices> takeChunkData() {
    List<ByteSlices> chunkData =
        split
            ? parts.stream().map(ByteSlices::new).toList()
            : List.of(new ByteSlices(parts.toArray(ByteBuffer[]::new)));
    parts.clear();
    return chunkData;
  }
}
