package labeljoin.join.query;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.ByteWriter;

/** Collects the encoded items of one {@link QueryProtocol.Page}. */
public final class PageWriter {
  private static final int MAX_RETAINED_BYTES = 448 << 10;

  private final List<byte[]> batches = new ArrayList<>();
  private final ByteWriter items = new ByteWriter(0);
  private int batchBytes;

  /** Returns the buffer to which small items are appended. */
  ByteWriter getItems() {
    return items;
  }

  /** Adds a large item without copying it. */
  void addBatch(byte[] batch) {
    batches.add(batch);
    batchBytes += batch.length;
  }

  public int getSize() {
    return batchBytes + items.getSize();
  }

  /** Returns the page, and starts another in the same buffer. */
  public QueryProtocol.Page takePage(long storeId, long cursorId, boolean last) {
    var page =
        new QueryProtocol.Page(storeId, cursorId, items.toByteArray(), List.copyOf(batches), last);
    items.clear(MAX_RETAINED_BYTES);
    batches.clear();
    batchBytes = 0;
    return page;
  }
}
