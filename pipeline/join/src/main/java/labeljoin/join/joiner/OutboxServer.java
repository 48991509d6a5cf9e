package labeljoin.join.joiner;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.shuffle.EntrySplitter;
import labeljoin.join.shuffle.OutboxProtocol;
import labeljoin.join.shuffle.OutboxProtocol.Reply;
import labeljoin.join.shuffle.OutboxProtocol.Request;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.partition.PartitionStore;

/** Serves the outboxes of a joiner's stores, and relays requests for those of other joiners. */
final class OutboxServer {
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
    context.getNetwork().serve(OutboxProtocol.READ, loop, (_, request) -> readPage(request));
  }

  private CompletableFuture<Reply> readPage(Request request) {
    if (!request.ownerId().equals(context.getSelf().id())) {
      // A failure would make the caller avoid this node, though it is the owner that has failed.
      return context
          .getNetwork()
          .call(request.ownerId(), OutboxProtocol.READ, request, request.timeoutMillis() / 2, loop)
          .exceptionally(_ -> Reply.NOT_READY);
    }
    for (PartitionRunner runner : partitions.listRunners()) {
      if (runner.getRange().containsSlot(OutboxPage.getSlot(request.position()))) {
        return runner
            .getQueries()
            .submitQuery(0, store -> readStorePage(store, request))
            .exceptionally(_ -> Reply.NOT_READY);
      }
    }
    return CompletableFuture.completedFuture(Reply.NOT_READY);
  }

  private Reply readStorePage(PartitionStore store, Request request) {
    OutboxPage page = store.readOutbox(request.cut(), request.position(), request.endPosition());
    return page == null
        ? Reply.NOT_READY
        : new Reply(
            splitter
                .splitEntries(
                    new ByteReader(page.entries()),
                    request.ranges(),
                    /* includesScoredTimes= */ false)
                .entriesByRange()
                .stream()
                .map(PooledBytes::toByteArray)
                .toList(),
            page.nextPosition());
  }
}
