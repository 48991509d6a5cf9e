package labeljoin.aggregates.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The recently used pages of a store. Changed pages are written together, between operations, so
 * the store always has whole trees.
 *
 * <pre>
 * key of a page: 0 for a root, or 1 (u8) | series key (2 i64) | page number, unless a root (i64)
 * </pre>
 */
final class PageCache {
  private static final byte ROOT_PREFIX = 0;
  private static final byte CHILD_PREFIX = 1;
  private static final int ROOT_KEY_BYTES = 1 + 2 * Long.BYTES;

  /** Bounds the time that one write keeps requests waiting. */
  private static final int MAX_DIRTY_PAGE_COUNT = 512;

  final RowPositions positions;
  private final KeyValueStore store;
  private final List<Series> allSeries;
  private final LinkedHashMap<Page.Id, Page> pages = new LinkedHashMap<>(16, 0.75f, true);

  /** Null is a deleted page. */
  private final Map<Page.Id, @Nullable Page> dirtyPages = new LinkedHashMap<>();

  private final ByteWriter buffer = new ByteWriter(4096);
  private long byteCount;
  private long maxBytes;

  PageCache(KeyValueStore store, List<Series> allSeries, long maxBytes) {
    this.store = store;
    this.allSeries = allSeries;
    positions = new RowPositions(store);
    this.maxBytes = maxBytes;
  }

  @Nullable Page findPage(Page.Id id) {
    Page page = pages.get(id);
    if (page != null) {
      return page;
    } else if (dirtyPages.containsKey(id)) {
      page = dirtyPages.get(id);
    } else {
      byte[] value = store.get(encodeKey(id));
      page = value == null ? null : Page.decode(id, allSeries, new ByteReader(value));
    }
    if (page != null) {
      chargePage(page);
    }
    return page;
  }

  Page getChild(Page parent, int index) {
    Page child = findPage(new Page.Id(parent.id.key(), parent.children.get(index).number()));
    if (child == null) {
      throw new CorruptDataException("a child of the page " + parent.id + " is missing");
    }
    return child;
  }

  /** Caches a page that is new or whose size has changed. */
  void chargePage(Page page) {
    long pageBytes = page.computeByteCount();
    Page previous = pages.put(page.id, page);
    byteCount += pageBytes - (previous == null ? 0 : previous.chargedBytes);
    page.chargedBytes = pageBytes;
  }

  void markDirty(Page page) {
    chargePage(page);
    dirtyPages.put(page.id, page);
  }

  void deletePage(Page.Id id) {
    Page page = pages.remove(id);
    byteCount -= page == null ? 0 : page.chargedBytes;
    dirtyPages.put(id, null);
  }

  /** Call it between operations, since it evicts pages. */
  void enforceLimits() {
    if (dirtyPages.size() + positions.getChangeCount() >= MAX_DIRTY_PAGE_COUNT) {
      writePages(List.of());
    }
    while (byteCount > maxBytes) {
      byteCount -= pages.pollFirstEntry().getValue().chargedBytes;
    }
  }

  /** Writes the changed pages and {@code furtherEntries} atomically. */
  void writePages(List<KeyValueStore.Entry> furtherEntries) {
    List<KeyValueStore.Entry> entries = new ArrayList<>(furtherEntries);
    dirtyPages.forEach(
        (id, page) ->
            entries.add(
                new KeyValueStore.Entry(encodeKey(id), page == null ? null : encodePage(page))));
    positions.drainChanges(entries);
    store.write(entries);
    dirtyPages.clear();
  }

  /** Returns the written roots from {@code fromKey} on, without caching them. */
  List<Page> listRoots(SeriesKey fromKey, int maxCount) {
    List<Page> roots = new ArrayList<>();
    for (KeyValueStore.Entry entry :
        store.listEntries(encodeKey(new Page.Id(fromKey, Page.ROOT_NUMBER)), maxCount)) {
      ByteBuffer key = ByteBuffer.wrap(entry.key());
      if (key.get() == ROOT_PREFIX && entry.value() != null) {
        Page.Id id = new Page.Id(new SeriesKey(key.getLong(), key.getLong()), Page.ROOT_NUMBER);
        roots.add(Page.decode(id, allSeries, new ByteReader(entry.value())));
      }
    }
    return roots;
  }

  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  private byte[] encodePage(Page page) {
    buffer.truncate(0);
    page.encode(buffer);
    return buffer.toByteArray();
  }

  private static byte[] encodeKey(Page.Id id) {
    boolean isRoot = id.number() == Page.ROOT_NUMBER;
    ByteBuffer key =
        ByteBuffer.allocate(ROOT_KEY_BYTES + (isRoot ? 0 : Long.BYTES))
            .put(isRoot ? ROOT_PREFIX : CHILD_PREFIX)
            .putLong(id.key().high())
            .putLong(id.key().low());
    return (isRoot ? key : key.putLong(id.number())).array();
  }
}
