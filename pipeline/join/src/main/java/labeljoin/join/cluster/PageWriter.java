package labeljoin.join.cluster;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Collects the encoded items of one {@link QueryProtocol.Page}. */
final class PageWriter {
  private final int expectedBytes;
  private final List<byte[]> batches = new ArrayList<>();
  private @Nullable ByteWriter items;
  private int batchBytes;

  PageWriter(int expectedBytes) {
    this.expectedBytes = expectedBytes;
  }

  /** Returns the buffer to which small items are appended. */
  ByteWriter getItems() {
    if (items == null) {
      items = new ByteWriter(expectedBytes);
    }
    return items;
  }

  /** Adds a large item without copying it. */
  void addBatch(byte[] batch) {
    batches.add(batch);
    batchBytes += batch.length;
  }

  int getSize() {
    return batchBytes + (items == null ? 0 : items.getSize());
  }

  QueryProtocol.Page createPage(long storeId, long cursorId, boolean last) {
    return new QueryProtocol.Page(
        storeId, cursorId, items == null ? new byte[0] : items.toByteArray(), batches, last);
  }
}
