package labeljoin.join.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.Codec;
import labeljoin.core.join.Pages;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Reads one scan from all partitions, with one request per joiner and at most two pages per
 * partition in memory.
 *
 * <p>A partition that has returned no page yet follows failovers and splits. One that has stays
 * with its store, which a former owner keeps open for it. Another store may order its items
 * differently, so if that one is gone the whole scan fails. The end is reported only once every
 * range has sent its last page.
 */
final class ScanReader<T> implements Pages<T> {
  private static final long CALL_TIMEOUT_MILLIS = 3000;

  /** The cluster's own readers start again, perhaps on a node that reaches every owner. */
  private static final long MAX_INTERNAL_WAIT_MILLIS = 2500;

  private static final long RENEWAL_INTERVAL_MILLIS = 10_000;
  private static final int MAX_MERGED_ROW_COUNT = 4096;

  private final class RangeReader {
    final HashRange range;
    final Queue<QueryProtocol.Page> pages = new ArrayDeque<>();
    final Queue<T> items = new ArrayDeque<>();
    int pageIndex;
    long storeId;
    long cursorId;
    String nodeId = "";
    boolean busy;
    boolean finished;
    long failingSinceMillis = Long.MAX_VALUE;

    RangeReader(HashRange range) {
      this.range = range;
    }

    /** Returns whether an item is available, decoding the next page if necessary. */
    boolean loadItems() {
      if (items.isEmpty() && !pages.isEmpty()) {
        type.encoding().readItems(pages.remove(), items);
      }
      return !items.isEmpty();
    }

    boolean isDrained() {
      return finished && items.isEmpty() && pages.isEmpty();
    }
  }

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final OwnerRouter router;
  private final long scanId;
  private final ScanType<T> type;
  private final QueryProtocol.ScanQuery query;
  private final @Nullable ToLongFunction<T> sortKey;
  private final List<RangeReader> readers = new ArrayList<>();
  private final Set<String> nodesWithCursors = new TreeSet<>();
  private @Nullable CompletableFuture<List<T>> pendingRead;
  private @Nullable ServiceException failure;
  private long renewalMillis;

  /** Null until the controller has named it. It is 0 for a scan that is no export. */
  private @Nullable Long erasureCut;

  private EventLoop.@Nullable Timer renewalTimer;

  /**
   * With a {@code sortKey}, by which each partition's items must ascend, the result ascends by it
   * too.
   */
  ScanReader(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      OwnerRouter router,
      long scanId,
      ScanType<T> type,
      QueryProtocol.ScanQuery query,
      @Nullable ToLongFunction<T> sortKey) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.router = router;
    this.scanId = scanId;
    this.type = type;
    this.query = query;
    this.sortKey = sortKey;
    erasureCut = query.kind().isExport() ? null : 0L;
    readers.add(new RangeReader(HashRange.ALL));
    renewalMillis = context.getClock().getMonotonicMillis();
  }

  @Override
  public CompletableFuture<List<T>> readNext() {
    CompletableFuture<List<T>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          pendingRead = result;
          advance();
        });
    return result;
  }

  @Override
  public void close() {
    loop.execute(() -> fail(ServiceException.unavailable("the scan is closed")));
  }

  private void advance() {
    CompletableFuture<List<T>> read = pendingRead;
    List<T> items =
        failure != null || read == null
            ? List.of()
            : sortKey == null ? takeAnyItems() : takeSortedItems(sortKey);
    readers.removeIf(RangeReader::isDrained);
    if (failure == null) {
      sendRequests();
      renewCursorsIfDue();
    }
    if (read == null || (failure == null && items.isEmpty() && !readers.isEmpty())) {
      return;
    }
    pendingRead = null;
    if (readers.isEmpty()) {
      closeCursors();
    }
    if (failure == null) {
      read.complete(items);
    } else {
      read.completeExceptionally(failure);
    }
  }

  private List<T> takeAnyItems() {
    List<T> items = new ArrayList<>();
    int visitedCount = 0;
    int rowCount = 0;
    while (visitedCount < readers.size() && rowCount < MAX_MERGED_ROW_COUNT) {
      RangeReader reader = readers.get(visitedCount++);
      if (reader.loadItems()) {
        items.addAll(reader.items);
        rowCount += reader.items.stream().mapToInt(type.encoding()::getRowCount).sum();
        reader.items.clear();
      }
    }
    // Rotating keeps all partitions reading in parallel.
    Collections.rotate(readers, -visitedCount);
    return items;
  }

  /**
   * Takes the items with the lowest key. A partition without items at hand may yet send a lower
   * one.
   */
  private List<T> takeSortedItems(ToLongFunction<T> key) {
    List<T> items = new ArrayList<>();
    int rowCount = 0;
    while (rowCount < MAX_MERGED_ROW_COUNT) {
      long lowestKey = Long.MAX_VALUE;
      for (RangeReader reader : readers) {
        if (reader.loadItems()) {
          lowestKey = Math.min(lowestKey, key.applyAsLong(reader.items.element()));
        } else if (!reader.finished) {
          return items;
        }
      }
      if (lowestKey == Long.MAX_VALUE) {
        break;
      }
      for (RangeReader reader : readers) {
        while (rowCount < MAX_MERGED_ROW_COUNT
            && !reader.items.isEmpty()
            && key.applyAsLong(reader.items.element()) == lowestKey) {
          items.add(reader.items.remove());
          rowCount += type.encoding().getRowCount(items.getLast());
        }
      }
    }
    return items;
  }

  private void requestErasureCut() {
    RangeReader reader = readers.getFirst();
    if (reader.busy) {
      return;
    }
    reader.busy = true;
    loop.onComplete(
        state.callController(
            QueryProtocol.READ_ERASURE_CUT, Endpoint.Empty.INSTANCE, CALL_TIMEOUT_MILLIS, loop),
        cut -> {
          erasureCut = cut;
          reader.busy = false;
          reader.failingSinceMillis = Long.MAX_VALUE;
          advance();
        },
        cause -> retryLater(List.of(reader), cause));
  }

  private void sendRequests() {
    if (erasureCut == null) {
      requestErasureCut();
      return;
    }
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    if (table == null) {
      retryLater(
          readers.stream().filter(reader -> !reader.busy).toList(),
          ServiceException.unavailable("the join's partition table has not arrived"));
      return;
    }
    Map<String, List<RangeReader>> readersByOwner = new TreeMap<>();
    for (int index = 0; index < readers.size(); index++) {
      RangeReader reader = readers.get(index);
      if (reader.busy || reader.finished || !reader.pages.isEmpty()) {
        continue;
      }
      if (reader.pageIndex == 0) {
        reader = routeReader(index, table);
      }
      readersByOwner.computeIfAbsent(reader.nodeId, _ -> new ArrayList<>()).add(reader);
    }
    int pageBytes =
        (int)
            Math.min(
                context.getLimits().join().maxScanPageBytes(),
                Math.max(
                    8 << 10,
                    MemoryBudget.SCAN_PAGES.getBytes(context.getMemoryBytes())
                        / table.routes().size()));
    int maxCount = getMaxPagesPerReply(pageBytes);
    readersByOwner.forEach(
        (ownerId, batch) -> {
          for (int start = 0; start < batch.size(); start += maxCount) {
            sendRequest(
                ownerId, batch.subList(start, Math.min(batch.size(), start + maxCount)), pageBytes);
          }
        });
  }

  /** A page exceeds its size by up to one item, which may have two records. */
  private int getMaxPagesPerReply(int pageBytes) {
    Schema schema = state.get(StateKeys.SCHEMA);
    long recordBytes =
        schema == null
            ? 0
            : (long) Schema.MAX_STRING_BYTES
                * Collections.frequency(Arrays.asList(schema.getTypes()), FeatureType.STRING);
    return (int) Math.max(1, Codec.MAX_MESSAGE_BYTES / 2 / (pageBytes + 2 * recordBytes));
  }

  /**
   * Points the reader at {@code index} to its owner. If its range has split, the other parts get
   * readers of their own.
   */
  private RangeReader routeReader(int index, PartitionTable table) {
    HashRange range = readers.get(index).range;
    PartitionTable.Route route = table.findRoute(range.startSlot());
    if (route.range().endSlot() < range.endSlot()) {
      readers.set(
          index, new RangeReader(new HashRange(range.startSlot(), route.range().endSlot())));
      readers.add(new RangeReader(new HashRange(route.range().endSlot(), range.endSlot())));
    }
    readers.get(index).nodeId = route.ownerId();
    return readers.get(index);
  }

  private void sendRequest(String ownerId, List<RangeReader> batch, int pageBytes) {
    batch.forEach(reader -> reader.busy = true);
    QueryProtocol.ScanRequest request =
        new QueryProtocol.ScanRequest(
            scanId,
            query,
            Objects.requireNonNull(erasureCut),
            pageBytes,
            batch.stream()
                .map(
                    reader ->
                        new QueryProtocol.PagePosition(
                            reader.range, reader.pageIndex, reader.storeId, reader.cursorId))
                .toList());
    loop.onComplete(
        router.callOwner(ownerId, QueryProtocol.SCAN, request, CALL_TIMEOUT_MILLIS),
        reply -> {
          for (int index = 0; index < batch.size(); index++) {
            acceptPage(ownerId, batch.get(index), reply.pages().get(index));
          }
          if (failure != null) {
            closeCursors();
          }
          advance();
        },
        cause -> {
          // The owner may have opened cursors all the same, as for its other partitions.
          nodesWithCursors.add(ownerId);
          if (failure == null) {
            retryLater(batch, cause);
          } else {
            closeCursors();
          }
        });
  }

  private void acceptPage(String ownerId, RangeReader reader, QueryProtocol.Page page) {
    if (!page.last()) {
      nodesWithCursors.add(ownerId);
    }
    if (page.items().length > 0 || !page.batches().isEmpty()) {
      reader.pages.add(page);
    }
    reader.busy = false;
    reader.failingSinceMillis = Long.MAX_VALUE;
    reader.pageIndex++;
    reader.storeId = page.storeId();
    reader.cursorId = page.cursorId();
    reader.finished = page.last();
  }

  private void retryLater(List<RangeReader> batch, ServiceException cause) {
    long nowMillis = context.getClock().getMonotonicMillis();
    for (RangeReader reader : batch) {
      reader.busy = true;
      reader.failingSinceMillis = Math.min(reader.failingSinceMillis, nowMillis);
      boolean cursorUnreachable =
          reader.pageIndex > 0
              && !state
                  .getMembership()
                  .findMember(reader.nodeId)
                  .map(Membership.Member::up)
                  .orElse(false);
      if (cause.getCode() != ErrorCode.UNAVAILABLE
          || cursorUnreachable
          || nowMillis - reader.failingSinceMillis
              > (query.kind().isExport()
                  ? Timeouts.EXPORT_WAIT_MILLIS
                  : MAX_INTERNAL_WAIT_MILLIS)) {
        fail(
            cause.getCode() == ErrorCode.CONFLICT
                ? ServiceException.unavailable(cause.getMessage())
                : cause);
        return;
      }
    }
    if (!batch.isEmpty()) {
      loop.scheduleMillis(
          RetryPolicy.CALL.firstDelayMillis(),
          () -> {
            batch.forEach(reader -> reader.busy = false);
            advance();
          });
    }
  }

  private void fail(ServiceException cause) {
    if (failure == null) {
      failure = cause;
      closeCursors();
      loop.execute(this::advance);
    }
  }

  /** A partition whose next item has a later key gets no request while the others are read. */
  private void renewCursorsIfDue() {
    long nowMillis = context.getClock().getMonotonicMillis();
    if (nowMillis - renewalMillis >= RENEWAL_INTERVAL_MILLIS) {
      renewalMillis = nowMillis;
      notifyOwners(QueryProtocol.RENEW_SCAN);
    }
    // An API client may take any time for a page. Its server closes the scan when it is gone.
    if (query.kind().isExport() && renewalTimer == null && !nodesWithCursors.isEmpty()) {
      renewalTimer =
          loop.scheduleMillis(
              renewalMillis + RENEWAL_INTERVAL_MILLIS - nowMillis,
              () -> {
                renewalTimer = null;
                renewCursorsIfDue();
              });
    }
  }

  private void closeCursors() {
    if (renewalTimer != null) {
      renewalTimer.cancel();
      renewalTimer = null;
    }
    notifyOwners(QueryProtocol.CLOSE_SCAN);
    nodesWithCursors.clear();
  }

  private void notifyOwners(Endpoint<QueryProtocol.ScanId, Endpoint.Empty> endpoint) {
    for (String nodeId : nodesWithCursors) {
      router.callOwner(nodeId, endpoint, new QueryProtocol.ScanId(scanId), CALL_TIMEOUT_MILLIS);
    }
  }
}
