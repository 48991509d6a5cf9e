package labeljoin.learning.trainer.coordinator;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.format.Envelope;
import labeljoin.core.storage.Archive;
import labeljoin.core.storage.ArchivedPages;

/**
 * An append-only list, numbered from 1, whose tail is in the metadata store and whose older entries
 * are pages in the {@link Archive}. A page consists of the stored bytes of its entries, so that any
 * controller writes the same content. Use it on the term's loop.
 */
final class PagedHistory<T> {
  private record Page(List<byte[]> entries) {}

  private static final Envelope PAGE_ENVELOPE = new Envelope("LJTP", 1);
  private static final int MAX_TAIL_LENGTH = 1024;

  private final ControllerTerm term;
  private final ArchivedPages<Page> pages;
  private final Class<T> type;
  private final String keyPrefix;
  private final int pageSize;
  private final NavigableMap<Long, byte[]> tail = new TreeMap<>();
  private boolean archiving;

  PagedHistory(
      ControllerTerm term,
      Archive archive,
      Map<String, byte[]> stored,
      String name,
      Class<T> type) {
    this.term = term;
    pages = new ArchivedPages<>(archive, "training-" + name, 12, PAGE_ENVELOPE, Page.class);
    this.type = type;
    keyPrefix = StoredValue.KEY_PREFIX + name + ".";
    pageSize = term.getContext().getLimits().training().historyPageSize();
    stored.forEach(
        (key, value) -> {
          if (key.startsWith(keyPrefix)) {
            tail.put(Long.parseLong(key.substring(keyPrefix.length())), value);
          }
        });
  }

  long getNewestNumber() {
    return tail.isEmpty() ? 0 : tail.lastKey();
  }

  /** Returns the entries in the metadata store, which include the newest. */
  List<T> getTail() {
    return tail.values().stream().map(this::decode).toList();
  }

  /** Fails while the tail is at its limit, because the archive takes no pages. */
  void requireCapacity() {
    if (tail.size() >= MAX_TAIL_LENGTH) {
      throw ServiceException.unavailable(
          tail.size() + " entries of " + pages.directory() + " wait for the archive");
    }
  }

  /**
   * Commits {@code entry} as the next one, replacing an earlier write of it. Readers see it after
   * {@link #expose}.
   */
  CompletableFuture<?> writeNext(T entry) {
    return term.write(
        Map.of(getKey(getNewestNumber() + 1), StoredValue.ENVELOPE.encode(entry)), Set.of());
  }

  /** Makes the newest entry one that was written and is not exposed yet. */
  void hideNewest() {
    tail.pollLastEntry();
  }

  void expose(T committedEntry) {
    tail.put(getNewestNumber() + 1, StoredValue.ENVELOPE.encode(committedEntry));
  }

  /**
   * Returns up to {@code maxCount} entries from {@code firstNumber}; at least one if that exists.
   */
  CompletableFuture<List<T>> read(long firstNumber, int maxCount) {
    if (tail.isEmpty() || firstNumber >= tail.firstKey()) {
      return CompletableFuture.completedFuture(
          tail.tailMap(firstNumber, true).values().stream()
              .limit(maxCount)
              .map(this::decode)
              .toList());
    }
    long pageStart = getPageStart(firstNumber);
    return pages
        .readPage(pageStart, term.getLoop())
        .thenApply(
            page ->
                page.entries().stream()
                    .skip(firstNumber - pageStart)
                    .limit(maxCount)
                    .map(this::decode)
                    .toList());
  }

  /** Moves the oldest page to the archive, if all its entries are below {@code number}. */
  void archiveBefore(long number) {
    if (archiving
        || tail.isEmpty()
        || tail.firstKey() + pageSize > Math.min(number, getNewestNumber())) {
      return;
    }
    archiving = true;
    long pageEnd = tail.firstKey() + pageSize;
    Page page = new Page(List.copyOf(tail.headMap(pageEnd).values()));
    term.getLoop()
        .onComplete(
            pages.writePage(tail.firstKey(), page),
            _ -> dropTailBefore(pageEnd),
            failure -> {
              archiving = false;
              if (failure.getCode() == ErrorCode.EXPIRED) {
                dropTailBefore(pageEnd);
              }
            });
  }

  /** Deletes the pages whose entries are all below {@code number}. */
  CompletableFuture<?> deletePagesBefore(long number) {
    long firstKept = tail.isEmpty() ? 1 : Math.min(tail.firstKey(), getPageStart(number));
    return pages.deleteBefore(firstKept);
  }

  private void dropTailBefore(long number) {
    Map<Long, byte[]> archived = tail.headMap(number);
    term.write(
        Map.of(),
        archived.keySet().stream()
            .map(this::getKey)
            .collect(Collectors.toCollection(TreeSet::new)));
    archived.clear();
    archiving = false;
  }

  private long getPageStart(long number) {
    return (number - 1) / pageSize * pageSize + 1;
  }

  private String getKey(long number) {
    return keyPrefix + pages.formatNumber(number);
  }

  private T decode(byte[] bytes) {
    return StoredValue.ENVELOPE.decode(bytes, type);
  }
}
