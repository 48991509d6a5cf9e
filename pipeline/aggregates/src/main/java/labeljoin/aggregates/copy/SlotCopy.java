package labeljoin.aggregates.copy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.copy.AggregateProtocol.Coverage;
import labeljoin.aggregates.copy.AggregateProtocol.Mode;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a slot's copy on this scorer. Its state is derived, so nothing is synced
 * before a reply. Rows come from three sources, all idempotent: the scorers, the {@link PeerLink
 * peers} and the {@link CutFollower cuts}. It answers only while it is in sync with a peer. It runs
 * on the host's loop, and its {@link CopyShard shards} hold the rows.
 */
final class SlotCopy {
  /** A read waits for the shards to store at most this much of earlier batches. */
  private static final int MAX_UNSTORED_BYTES = 32 << 10;

  /** A peer may answer by itself while it applies each cut within one or two of these periods. */
  private static final long CUT_SAMPLE_PERIOD_MILLIS = 400;

  /** A large key's values are one copy's, and may lack only this much wall time. */
  private static final long MAX_LARGE_KEY_LAG_MILLIS = 100;

  /** A stored batch whose answers wait until this copy has fetched what it may have missed. */
  private record WaitingRead(Batch batch, long arrivalMillis, CompletableFuture<Answers> result) {}

  private final NodeContext context;
  private final ClusterState state;
  private final Slot slot;
  private final List<CopyShard> shards;
  private final ShardSplitter splitter;
  private final BatchHistory history;
  private final CutFollower follower;
  private final List<PeerLink> links;

  private final List<byte[]> unstoredSections = new ArrayList<>();
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private int unstoredBytes;
  private long minCut;

  /** This copy confirms only the answers of a peer that has applied this cut. */
  private long minReaderCut;

  private long sampledCut;

  SlotCopy(
      CopyContext copyContext,
      EventLoop loop,
      Layout layout,
      Slot slot,
      List<CopyShard> shards,
      Runnable onObsolete) {
    context = copyContext.node();
    state = copyContext.state();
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
    loop.repeatMillis(CUT_SAMPLE_PERIOD_MILLIS, this::sampleAppliedCut);
    loop.repeatMillis(
        CUT_SAMPLE_PERIOD_MILLIS,
        () -> {
          if (follower.hasExpired() && !canServeUntilReplaced()) {
            onObsolete.run();
          }
        });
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

  /** Returns whether the join has deleted changes that this copy has not applied. */
  boolean hasExpired() {
    return follower.hasExpired();
  }

  /** Returns whether the controller should move the slot to new copies. */
  boolean isOutdated() {
    return follower.isOutdated() || (follower.hasExpired() && isInSync());
  }

  /**
   * A copy that cannot follow the join answers as it does while the join is down. Its peers have
   * often lagged with it, so to empty it would leave the slot without values.
   */
  private boolean canServeUntilReplaced() {
    return isInSync() && state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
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
    long nowMillis = context.getClock().getMonotonicMillis();
    CompletableFuture<Answers> result = new CompletableFuture<>();
    if (batch.mode() == Mode.STORE || batch.sections().isEmpty()) {
      startAnswers(batch, result);
      return result;
    }
    waitingReads.addLast(new WaitingRead(batch, nowMillis, result));
    answerWaitingReads();
    storeBatch(batch.id(), batch.sections());
    return result;
  }

  /**
   * Answers the reads that lack no batch from before the tolerance of large keys. A copy misses
   * batches without any failure too: it refuses them while it is overloaded, and the other two may
   * have answered one that is still on its way here.
   */
  void answerWaitingReads() {
    if (waitingReads.isEmpty()) {
      return;
    }
    long coveredMillis = Long.MIN_VALUE;
    // After a failure the tolerance is the lease's, since no second link can replace a slow one.
    boolean isLeaseSufficient = links.stream().anyMatch(PeerLink::isPeerDown) && isInSync();
    for (PeerLink link : links) {
      if (isInSync(link)) {
        coveredMillis = Math.max(coveredMillis, link.refreshCoveredMillis());
      }
    }
    long minArrivalMillis =
        context.getClock().getMonotonicMillis() - context.getLimits().aggregates().deadlineMillis();
    for (WaitingRead read; (read = waitingReads.peekFirst()) != null; waitingReads.removeFirst()) {
      if (read.arrivalMillis < minArrivalMillis) {
        read.result.completeExceptionally(createRefusal("not in sync"));
      } else if (isLeaseSufficient
          || coveredMillis > read.arrivalMillis - MAX_LARGE_KEY_LAG_MILLIS) {
        startAnswers(read.batch, read.result);
      } else {
        return;
      }
    }
  }

  private void startAnswers(Batch batch, CompletableFuture<Answers> result) {
    if (batch.sections().isEmpty()) {
      minReaderCut = Math.max(minReaderCut, getAppliedCut());
    }
    Answers header =
        new Answers(batch.epoch(), getAppliedCut(), getCoverage(batch), shards.size(), List.of());
    if (batch.mode() == Mode.STORE) {
      storeBatch(batch.id(), batch.sections());
      result.complete(header);
      return;
    }
    flushSections();
    history.addBatch(batch.id(), batch.sections(), context.getClock().getMonotonicMillis());
    Coverage assumed = batch.mode() == Mode.CONFIRM ? header.coverage() : Coverage.NONE;
    PendingAnswers pending =
        new PendingAnswers(header, batch.sections().size() * shards.size(), result);
    int contentIndex = 0;
    for (byte[] section : batch.sections()) {
      byte[][] requestsByShard = splitter.splitRows(List.of(section));
      for (int index = 0; index < shards.size(); index++, contentIndex++) {
        if (requestsByShard[index].length > 0) {
          shards
              .get(index)
              .answerRequests(
                  requestsByShard[index],
                  history.getEndPosition(),
                  assumed,
                  pending.expectContent(contentIndex));
        }
      }
    }
    pending.countDown();
  }

  /** See {@link Answers#coverage}. */
  private Coverage getCoverage(Batch batch) {
    PeerLink link = findLink(slot.nodeIds().get(batch.peerIndex() % slot.nodeIds().size()));
    if (link == null) {
      return Coverage.NONE;
    } else if (batch.mode() != Mode.CONFIRM) {
      return link.getCoverage(getAppliedCut());
    }
    return link.getPeerCoveredPosition() < 0
        ? Coverage.NONE
        : new Coverage(history.getIncarnation(), link.getPeerCoveredPosition(), minReaderCut);
  }

  private @Nullable PeerLink findLink(String peerId) {
    for (PeerLink link : links) {
      if (link.getPeerId().equals(peerId)) {
        return link;
      }
    }
    return null;
  }

  private void sampleAppliedCut() {
    minReaderCut = Math.max(minReaderCut, sampledCut);
    sampledCut = getAppliedCut();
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
        shards.get(index).storeRequests(requestsByShard[index], history.getEndPosition());
      }
    }
  }

  boolean containsBatch(long id) {
    return history.containsBatch(id);
  }

  SyncReply answerPeer(String peerId, SyncRequest request) {
    history.dropOldBatches(context.getClock().getMonotonicMillis());
    SyncReply reply = history.createReply(request);
    PeerLink link = findLink(peerId);
    if (link != null) {
      link.setPeerCoveredPosition(
          request.isInSync() && !reply.hasGap() ? request.coveredPosition() : -1);
    }
    return reply;
  }

  void followCut(long joinedCut) {
    flushSections();
    // A restored join has the payments of `restore --erasures` until that cut.
    if (joinedCut >= Objects.requireNonNullElse(state.get(StateKeys.ERASURE_CUT), 0L)) {
      follower.followCut(joinedCut);
    }
  }
}
