package labeljoin.join.store.query;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Opens a store's scans for the copies of the aggregates. The copies read the same ranges of cuts,
 * so the changes of a range are computed once, for all keys, and each copy reads its slice of every
 * {@link ChangePage}. The cost of a row is then independent of the number of copies.
 *
 * <p>The newest pages are in memory. Older ones are spilled to files while slower copies have yet
 * to read them. All are a cache: a reader that finds a page missing starts its range again. See
 * journal/decisions/aggregates-feed.md.
 */
public final class AggregateScans {
  /**
   * Two cuts for each of a move's two layouts. Each further one would be copied by a garbage
   * collection.
   */
  private static final int MAX_IN_MEMORY_SCAN_COUNT = 4;

  /** The part of the store's memory that the pages may take together. */
  private static final int MEMORY_DIVISOR = 4;

  /** A scan is forgotten once the store has applied this many cuts since its last use. */
  private static final int MAX_IDLE_CUT_COUNT = 2048;

  private static final int MAX_SCAN_COUNT = 2 * MAX_IDLE_CUT_COUNT;

  /** An unfinished scan holds a cursor, which its readers may have abandoned. */
  private static final int MAX_UNFINISHED_SCAN_COUNT = 32;

  /** After so many shared scans have lost a page, a reader computes its range by itself. */
  private static final int MAX_SHARED_ATTEMPT_COUNT = 2;

  private record Columns(List<Declaration> declarations, List<FeatureType> types) {}

  private record ScanKey(
      long afterCut,
      long cut,
      long minRequestTime,
      boolean countsDatesFromDayEnd,
      Columns columns) {}

  private record InMemoryPage(SharedScan scan, ChangePage page, int byteCount) {}

  private final StoreState state;
  private final SpillFiles spillFiles;

  /** Least recently used first. */
  private final LinkedHashMap<ScanKey, SharedScan> scansByKey = new LinkedHashMap<>();

  /** Least recently used first. */
  private final LinkedHashSet<SharedScan> unfinishedScans = new LinkedHashSet<>();

  /** Oldest first. */
  private final ArrayDeque<InMemoryPage> inMemoryPages = new ArrayDeque<>();

  private long inMemoryBytes;
  private long startedScanCount;
  private long purgeCut;

  public AggregateScans(StoreState state) {
    this.state = state;
    spillFiles = new SpillFiles(state.options);
    purgeCut = state.erasures.getPurgeCut();
  }

  /** An item of the cursor is a sequence of encoded {@link KeyRows}. A row may repeat. */
  public Cursor<byte[]> openCursor(AggregateQuery query, FeatureType[] types) {
    boolean isOnlyReader = query.getPositionCount() == query.copyCount() * SeriesKey.POSITION_COUNT;
    return isOnlyReader ? new AggregateCursor(state, query, types) : new Reader(query, types);
  }

  public List<String> listFileNames() {
    return spillFiles.listFileNames();
  }

  /** Drops the scans that are idle, exceed a limit, or may have rows that have been purged. */
  public void evictScans() {
    boolean hasPurged = purgeCut != state.erasures.getPurgeCut();
    purgeCut = state.erasures.getPurgeCut();
    while (!scansByKey.isEmpty()
        && (hasPurged
            || scansByKey.size() > MAX_SCAN_COUNT
            || state.getAppliedCut() - scansByKey.firstEntry().getValue().lastUseCut
                > MAX_IDLE_CUT_COUNT)) {
      scansByKey.pollFirstEntry().getValue().releasePages();
    }
    while (unfinishedScans.size() > MAX_UNFINISHED_SCAN_COUNT) {
      unfinishedScans.getFirst().releasePages();
    }
  }

  /** Yields disk space that the store needs. */
  public void limitSpillFiles() {
    spillFiles.limitSize();
  }

  private void evictPages() {
    while (!inMemoryPages.isEmpty()
        && (inMemoryBytes > state.options.memoryBytes() / MEMORY_DIVISOR
            || inMemoryPages.getFirst().scan.sequence
                <= startedScanCount - MAX_IN_MEMORY_SCAN_COUNT)) {
      InMemoryPage oldest = inMemoryPages.removeFirst();
      inMemoryBytes -= oldest.byteCount;
      if (!oldest.scan.isNeeded()) {
        oldest.scan.releasePages();
      } else if (oldest.page.isReadable()) {
        try {
          oldest.page.spillRows(spillFiles);
        } catch (UncheckedIOException _) {
          // The readers compute the range again. The store's own writes report a failed disk.
          oldest.scan.releasePages();
        }
      }
    }
  }

  /** Returns null if the reader of {@code query} should compute its keys by itself. */
  private @Nullable SharedScan joinScan(AggregateQuery query, FeatureType[] types) {
    ScanKey key = createKey(query, types);
    SharedScan scan = scansByKey.get(key);
    // A range without pages often has one reader: a rebuilt copy, or the last one to come.
    if (scan == null && query.afterCut() == 0) {
      scan = new SharedScan(key);
    }
    if (scan != null && !scan.hasAllPages() && !scan.hasPrivateReader) {
      scan.hasPrivateReader = true;
      scan.recordUse();
      return null;
    }
    if (scan == null || !scan.hasAllPages()) {
      if (scan != null && scan.activeReaderCount > 0 && !scan.isReleased) {
        // Its readers may be beyond the pages that the disk had no space for.
        return null;
      } else if (scan != null) {
        scan.releasePages();
      }
      scan = new SharedScan(key);
      scan.startCursor(query, types);
    }
    scan.unopenedPositionCount -= query.getPositionCount();
    scan.maxPositionCount = Math.max(scan.maxPositionCount, query.getPositionCount());
    scan.activeReaderCount++;
    scan.recordUse();
    return scan;
  }

  /** Thousands of keys may be kept, so they share their columns. */
  private ScanKey createKey(AggregateQuery query, FeatureType[] types) {
    Columns columns = new Columns(query.declarations(), List.of(types));
    Columns shared =
        scansByKey.reversed().keySet().stream()
            .limit(MAX_IN_MEMORY_SCAN_COUNT)
            .map(ScanKey::columns)
            .filter(columns::equals)
            .findFirst()
            .orElse(columns);
    return new ScanKey(
        query.afterCut(),
        query.cut(),
        query.minRequestTime(),
        query.countsDatesFromDayEnd(),
        shared);
  }

  /** The pages of one range of cuts. Whichever reader needs the next page computes it. */
  private final class SharedScan {
    final ScanKey key;
    final List<ChangePage> pages = new ArrayList<>(0);

    /** Null once it has returned its last page. */
    @Nullable AggregateCursor cursor;

    long sequence;
    long lastUseCut;

    /** The sum of the sizes of the slots' copies that have not started to read. */
    long unopenedPositionCount;

    /** The size of the largest slot that has. */
    long maxPositionCount;

    int activeReaderCount;
    boolean isReleased = true;
    boolean hasPrivateReader;

    SharedScan(ScanKey key) {
      this.key = key;
    }

    void startCursor(AggregateQuery query, FeatureType[] types) {
      cursor = new AggregateCursor(state, query.withAllPositions(), types);
      sequence = ++startedScanCount;
      unopenedPositionCount = query.copyCount() * SeriesKey.POSITION_COUNT;
      isReleased = false;
    }

    void recordUse() {
      lastUseCut = state.getAppliedCut();
      scansByKey.putLast(key, this);
      if (cursor != null) {
        unfinishedScans.addLast(this);
      }
    }

    /** Files are dropped in the order of their pages, so the first page is the first to go. */
    boolean hasAllPages() {
      return !isReleased && (pages.isEmpty() || pages.getFirst().isReadable());
    }

    /** The pages are not spilled for one copy, whose scorer may be down. */
    boolean isNeeded() {
      return activeReaderCount > 0 || unopenedPositionCount > maxPositionCount;
    }

    void computePage(AggregateCursor source) {
      List<byte[]> computed = new ArrayList<>(1);
      try {
        if (!source.readPage(computed)) {
          cursor = null;
          unfinishedScans.remove(this);
        }
      } catch (ServiceException failure) {
        releasePages();
        throw failure;
      }
      for (byte[] rows : computed) {
        pages.add(new ChangePage(rows));
        inMemoryPages.addLast(new InMemoryPage(this, pages.getLast(), rows.length));
        inMemoryBytes += rows.length;
      }
    }

    void removeReader() {
      activeReaderCount--;
      if (!isNeeded() && !pages.isEmpty() && pages.getFirst().isSpilled()) {
        releasePages();
      }
    }

    void releasePages() {
      pages.forEach(ChangePage::releaseRows);
      pages.clear();
      cursor = null;
      unfinishedScans.remove(this);
      isReleased = true;
    }
  }

  /** One copy's position in a shared scan, or its own cursor. */
  private final class Reader implements Cursor<byte[]> {
    private final AggregateQuery query;
    private final FeatureType[] types;
    private final long startPurgeCut = state.erasures.getPurgeCut();
    private @Nullable SharedScan scan;
    private @Nullable AggregateCursor ownCursor;
    private int attemptCount;
    private int pageIndex;

    Reader(AggregateQuery query, FeatureType[] types) {
      this.query = query;
      this.types = types;
    }

    @Override
    public boolean readPage(List<byte[]> output) {
      AggregateCursor.checkScanIsValid(state, query, startPurgeCut);
      evictScans();
      if (scan == null && ownCursor == null) {
        scan = attemptCount++ < MAX_SHARED_ATTEMPT_COUNT ? joinScan(query, types) : null;
        ownCursor = scan == null ? new AggregateCursor(state, query, types) : null;
        pageIndex = 0;
      }
      SharedScan shared = scan;
      if (shared == null) {
        return Objects.requireNonNull(ownCursor).readPage(output);
      }

      boolean isMissing = !readSharedPage(shared, output);
      boolean isFinished = !isMissing && pageIndex == shared.pages.size() && shared.cursor == null;
      if (isMissing || isFinished) {
        shared.removeReader();
        scan = null;
      }
      evictPages();
      return !isFinished;
    }

    /** Returns false if the next page is missing. */
    private boolean readSharedPage(SharedScan shared, List<byte[]> output) {
      if (shared.isReleased) {
        return false;
      }
      shared.recordUse();
      if (pageIndex == shared.pages.size() && shared.cursor != null) {
        shared.computePage(shared.cursor);
      }
      if (pageIndex == shared.pages.size()) {
        return true;
      } else if (!shared.pages.get(pageIndex).isReadable()) {
        return false;
      }
      try {
        byte[] selected = shared.pages.get(pageIndex++).readRows(query);
        if (selected.length > 0) {
          output.add(selected);
        }
        return true;
      } catch (CorruptDataException | UncheckedIOException _) {
        shared.releasePages();
        return false;
      }
    }
  }
}
