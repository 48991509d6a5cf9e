package labeljoin.join.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.PartitionStore;

/** Serves the outboxes of a joiner's stores, and relays requests for those of other joiners. */
final class OutboxServer {
  static final Endpoint<Request, Reply> READ =
      new Endpoint<>("join.outbox", 1, Request.class, Reply.class, Endpoint.TrafficClass.BULK);

  /**
   * Asks {@code ownerId} for the events of {@code ranges} in a page of its outbox of {@code cut}.
   */
  record Request(
      String ownerId,
      long cut,
      long position,
      long endPosition,
      List<HashRange> ranges,
      long timeoutMillis) {}

  /**
   * The entries for each range of the request; the list is empty if the owner cannot answer yet.
   */
  record Reply(List<byte[]> entriesByRange, long nextPosition) {
    static final Reply NOT_READY = new Reply(List.of(), 0);
  }

  private final NodeContext context;
  private final OwnedPartitions partitions;
  private final EventLoop loop;
  private final EntrySplitter splitter = new EntrySplitter();

  /** Serves on {@code loop}, which must be that of {@code partitions}. */
  OutboxServer(NodeContext context, OwnedPartitions partitions, EventLoop loop) {
    this.context = context;
    this.partitions = partitions;
    this.loop = loop;
  }

  void start() {
    context.getNetwork().serve(READ, loop, (_, request) -> readPage(request));
  }

  private CompletableFuture<Reply> readPage(Request request) {
    if (!request.ownerId.equals(context.getSelf().id())) {
      // A failure would make the caller avoid this node, though it is the owner that has failed.
      return context
          .getNetwork()
          .call(request.ownerId, READ, request, request.timeoutMillis / 2, loop)
          .exceptionally(_ -> Reply.NOT_READY);
    }
    for (PartitionRunner runner : partitions.listRunners()) {
      if (runner.getRange().containsSlot(OutboxPage.getSlot(request.position))) {
        return runner
            .submitQuery(0, store -> readStorePage(store, request))
            .exceptionally(_ -> Reply.NOT_READY);
      }
    }
    return CompletableFuture.completedFuture(Reply.NOT_READY);
  }

  private Reply readStorePage(PartitionStore store, Request request) {
    OutboxPage page = store.readOutbox(request.cut, request.position, request.endPosition);
    return page == null
        ? Reply.NOT_READY
        : new Reply(
            splitter
                .splitEntries(new ByteReader(page.entries()), request.ranges)
                .entriesByRange()
                .stream()
                .map(PooledBytes::toByteArray)
                .toList(),
            page.nextPosition());
  }
}
