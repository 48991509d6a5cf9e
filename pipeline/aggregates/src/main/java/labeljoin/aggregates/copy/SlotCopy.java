package labeljoin.aggregates.copy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/**
 * One incarnation of a slot's copy on this scorer. Its state is derived, so nothing is synced
 * before a reply. Rows come from three sources, all idempotent: the scorers, the {@link PeerLink
 * peers} and the {@link CutFollower cuts}. It answers only while it is in sync with a peer. It runs
 * on the host's loop, and its {@link CopyShard shards} hold the rows.
 */
final class SlotCopy {
  /** A read waits for the shards to store at most this much of earlier batches. */
  private static final int MAX_UNSTORED_BYTES = 32 << 10;

  private final NodeContext context;
  private final Slot slot;
  private final List<CopyShard> shards;
  private final ShardSplitter splitter;
  private final BatchHistory history;
  private final CutFollower follower;
  private final List<PeerLink> links;

  private final List<byte[]> unstoredSections = new ArrayList<>();
  private int unstoredBytes;
  private long minCut;

  SlotCopy(
      CopyContext copyContext,
      EventLoop loop,
      Layout layout,
      Slot slot,
      List<CopyShard> shards,
      Runnable onObsolete) {
    context = copyContext.node();
    this.slot = slot;
    this.shards = shards;
    splitter = new ShardSplitter(shards.size());
    history = new BatchHistory(context.createRandom().nextLong() | 1);
    follower = new CutFollower(copyContext, loop, layout, slot, shards, onObsolete);
    links =
        slot.nodeIds().stream()
            .filter(nodeId -> !nodeId.equals(context.getSelf().id()))
            .map(nodeId -> new PeerLink(copyContext, loop, this, nodeId))
            .toList();
  }

  void start() {
    follower.start();
    links.forEach(PeerLink::sendRequest);
  }

  /** Call it once the copy's loop is closed. It completes once nothing uses the stores. */
  CompletableFuture<?> stop() {
    follower.closeScan();
    return CompletableFuture.allOf(
        shards.stream().map(CopyShard::stop).toArray(CompletableFuture<?>[]::new));
  }

  void setMemoryBytes(long memoryBytes) {
    shards.forEach(shard -> shard.setMemoryBytes(memoryBytes / 8 * 7 / shards.size()));
    history.setMaxBytes(memoryBytes / 8);
  }

  long getMemoryBytes() {
    return history.getByteCount() + shards.stream().mapToLong(CopyShard::getMemoryBytes).sum();
  }

  long getDiskBytes() {
    return shards.stream().mapToLong(CopyShard::getDiskBytes).sum();
  }

  /** Keeps this copy from answering until it has applied {@code cut}. */
  void setMinCut(long cut) {
    minCut = cut;
  }

  Slot getSlot() {
    return slot;
  }

  long getAppliedCut() {
    return follower.getAppliedCut();
  }

  private boolean isInSync() {
    return links.stream().anyMatch(this::isInSync);
  }

  private boolean isInSync(PeerLink link) {
    return getAppliedCut() >= minCut && link.isInSync(getAppliedCut());
  }

  List<String> listSyncedPeerIds() {
    return links.stream().filter(this::isInSync).map(PeerLink::getPeerId).toList();
  }

  /** Returns whether this copy answers, and has no gap with a reachable peer on either side. */
  boolean isReady() {
    return isInSync() && links.stream().allMatch(PeerLink::isStartComplete);
  }

  /** Returns whether a task has waited for a shard for longer than a scorer would. */
  boolean isOverloaded() {
    return shards.stream().anyMatch(CopyShard::isOverloaded);
  }

  /** Stores the batch, and answers it on any thread. Throws unless this copy is in sync. */
  CompletableFuture<Answers> answerBatch(Batch batch) {
    if (isOverloaded()) {
      throw createRefusal("overloaded");
    } else if (!isInSync()) {
      storeBatch(batch.id(), batch.sections());
      throw createRefusal("not in sync");
    }
    Answers empty = new Answers(batch.epoch(), getAppliedCut(), shards.size(), List.of());
    if (!batch.isRead()) {
      storeBatch(batch.id(), batch.sections());
      return CompletableFuture.completedFuture(empty);
    }
    history.addBatch(batch.id(), batch.sections(), context.getClock().getMonotonicMillis());
    flushSections();
    PendingAnswers pending = new PendingAnswers(empty, batch.sections().size() * shards.size());
    int contentIndex = 0;
    for (byte[] section : batch.sections()) {
      byte[][] requestsByShard = splitter.splitRows(List.of(section));
      for (int index = 0; index < shards.size(); index++) {
        pending.requestContent(contentIndex++, shards.get(index), requestsByShard[index]);
      }
    }
    pending.countDown();
    return pending.result;
  }

  private ServiceException createRefusal(String state) {
    return ServiceException.unavailable(
        "the aggregates of node " + context.getSelf().id() + " are " + state);
  }

  /** The shards get the rows before the next read, which wakes their threads anyway. */
  void storeBatch(long id, List<byte[]> sections) {
    if (!history.addBatch(id, sections, context.getClock().getMonotonicMillis())) {
      return;
    }
    for (byte[] section : sections) {
      unstoredSections.add(section);
      unstoredBytes += section.length;
    }
    if (unstoredBytes > MAX_UNSTORED_BYTES) {
      flushSections();
    }
  }

  private void flushSections() {
    if (unstoredSections.isEmpty()) {
      return;
    }
    byte[][] requestsByShard = splitter.splitRows(unstoredSections);
    unstoredSections.clear();
    unstoredBytes = 0;
    for (int index = 0; index < shards.size(); index++) {
      if (requestsByShard[index].length > 0) {
        shards.get(index).storeRequests(requestsByShard[index]);
      }
    }
  }

  boolean containsBatch(long id) {
    return history.containsBatch(id);
  }

  SyncReply answerPeer(String peerId, SyncRequest request) {
    history.dropOldBatches(context.getClock().getMonotonicMillis());
    SyncReply reply = history.createReply(request);
    for (PeerLink link : links) {
      if (link.getPeerId().equals(peerId)) {
        link.setPeerInSync(request.isInSync() && !reply.hasGap());
      }
    }
    return reply;
  }

  void followCut(long joinedCut) {
    flushSections();
    follower.followCut(joinedCut);
  }

  /** Collects the shards' answers. The thread of the last one sends the reply. */
  private static final class PendingAnswers {
    final CompletableFuture<Answers> result = new CompletableFuture<>();
    private final Answers header;
    private final byte[][] contents;

    /** The host holds one count until it has requested every content. */
    private final AtomicInteger remainingCount = new AtomicInteger(1);

    PendingAnswers(Answers header, int contentCount) {
      this.header = header;
      contents = new byte[contentCount][];
    }

    void requestContent(int index, CopyShard shard, byte[] requests) {
      if (requests.length == 0) {
        contents[index] = requests;
        return;
      }
      remainingCount.incrementAndGet();
      shard.answerRequests(
          requests,
          answers -> {
            contents[index] = answers;
            countDown();
          });
    }

    void countDown() {
      if (remainingCount.decrementAndGet() == 0) {
        result.complete(
            new Answers(
                header.epoch(), header.appliedCut(), header.shardCount(), Arrays.asList(contents)));
      }
    }
  }
}
