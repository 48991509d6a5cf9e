package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Opens a store's scans for the copies of the aggregates. Every copy that keeps up reads each cut
 * by itself, so the changes of one cut are computed once, for all keys, and each reader selects its
 * own from them. A record is then decoded once, however many copies there are.
 */
public final class AggregateScans {
  /**
   * Two cuts for each of a move's two layouts. Each further one would be copied by a garbage
   * collection.
   */
  private static final int MAX_SHARED_SCAN_COUNT = 4;

  /** The part of the store's memory that the shared scans may take together. */
  private static final int MEMORY_DIVISOR = 4;

  private record ScanKey(AggregateQuery query, List<FeatureType> types) {}

  private final StoreState state;

  /** Oldest first. */
  private final LinkedHashMap<ScanKey, SharedScan> scansByKey = new LinkedHashMap<>();

  public AggregateScans(StoreState state) {
    this.state = state;
  }

  /** An item of the cursor is a sequence of encoded {@link KeyRows}. A row may repeat. */
  public Cursor<byte[]> openCursor(AggregateQuery query, FeatureType[] types) {
    if (query.afterCut() == 0 || query.cut() != query.afterCut() + 1) {
      return new AggregateCursor(state, query, types);
    }
    AggregateQuery allKeys =
        new AggregateQuery(
            query.declarations(),
            query.afterCut(),
            query.cut(),
            0,
            SeriesKey.POSITION_COUNT,
            query.minRequestTime());
    SharedScan scan =
        scansByKey.computeIfAbsent(
            new ScanKey(allKeys, List.of(types)),
            key -> new SharedScan(key, new AggregateCursor(state, allKeys, types)));
    evictScans();
    return new Reader(scan, query, types);
  }

  private void evictScans() {
    while (scansByKey.size() > MAX_SHARED_SCAN_COUNT
        || scansByKey.values().stream().mapToLong(scan -> scan.byteCount).sum()
            > state.options.memoryBytes() / MEMORY_DIVISOR) {
      scansByKey.firstEntry().getValue().evict();
    }
  }

  private final class SharedScan {
    final ScanKey key;
    final List<byte[]> pages = new ArrayList<>();

    /** Null once it has returned its last page. */
    @Nullable AggregateCursor cursor;

    long byteCount;
    boolean isEvicted;

    SharedScan(ScanKey key, AggregateCursor cursor) {
      this.key = key;
      this.cursor = cursor;
    }

    void computePage(AggregateCursor source) {
      int startCount = pages.size();
      try {
        cursor = source.readPage(pages) ? source : null;
      } catch (ServiceException failure) {
        evict();
        throw failure;
      }
      byteCount += pages.stream().skip(startCount).mapToLong(page -> page.length).sum();
    }

    void evict() {
      scansByKey.remove(key);
      pages.clear();
      cursor = null;
      isEvicted = true;
    }
  }

  /** Starts again with a cursor of its own if the shared scan is evicted. */
  private final class Reader implements Cursor<byte[]> {
    private final SharedScan scan;
    private final AggregateQuery query;
    private final FeatureType[] types;
    private @Nullable AggregateCursor ownCursor;
    private int pageIndex;

    Reader(SharedScan scan, AggregateQuery query, FeatureType[] types) {
      this.scan = scan;
      this.query = query;
      this.types = types;
    }

    @Override
    public boolean readPage(List<byte[]> output) {
      if (scan.isEvicted) {
        ownCursor = ownCursor == null ? new AggregateCursor(state, query, types) : ownCursor;
        return ownCursor.readPage(output);
      }
      AggregateCursor.checkChangesAreKept(state, query.afterCut());
      if (pageIndex == scan.pages.size() && scan.cursor != null) {
        scan.computePage(scan.cursor);
      }
      if (pageIndex < scan.pages.size()) {
        byte[] selected = selectKeys(scan.pages.get(pageIndex++));
        if (selected.length > 0) {
          output.add(selected);
        }
      }
      boolean hasPages = pageIndex < scan.pages.size() || scan.cursor != null;
      evictScans();
      return hasPages;
    }

    private byte[] selectKeys(byte[] page) {
      if (query.toPosition() - query.fromPosition() == SeriesKey.POSITION_COUNT) {
        return page;
      }
      ByteWriter selected = new ByteWriter(page.length / 2);
      for (ByteReader reader = new ByteReader(page); reader.getRemaining() > 0; ) {
        int start = reader.getPosition();
        if (query.containsPosition(KeyRows.skip(reader))) {
          selected.writeBytes(page, start, reader.getPosition() - start);
        }
      }
      return selected.toByteArray();
    }
  }
}
