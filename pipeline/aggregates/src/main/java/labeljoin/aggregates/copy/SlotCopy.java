package labeljoin.aggregates.copy;

import java.util.List;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.KeyValueStore;

/**
 * One incarnation of a slot's copy on this scorer. Its state is derived, so nothing is synced
 * before a reply. Rows come from three sources, all idempotent: the scorers, the {@link PeerLink
 * peers} and the {@link CutFollower cuts}. It answers only while it is in sync with a peer.
 */
final class SlotCopy {
  /** Bounds the cuts that a restart applies again. */
  private static final long SYNC_PERIOD_MILLIS = 30_000;

  /** Half of the wall time by which a large key's rows may be later than a request. */
  private static final long SLACK_WALL_MILLIS = 500;

  /** Expired rows are deleted this often in the shortest of the series' longest windows. */
  private static final int SWEEPS_PER_WINDOW = 16;

  private final NodeContext context;
  private final Slot slot;
  private final SeriesIndex index;
  private final BatchHistory history;
  private final CutFollower follower;
  private final List<PeerLink> links;
  private final ExpirySweep sweep;

  private long minCut;

  SlotCopy(
      CopyContext copyContext,
      EventLoop loop,
      Layout layout,
      Slot slot,
      KeyValueStore store,
      Runnable onObsolete) {
    context = copyContext.node();
    List<Series> allSeries =
        Series.listSeries(layout.declarations(), new IdHasher(context.getCluster().idHashKey()));
    this.slot = slot;
    index =
        new SeriesIndex(
            store,
            allSeries,
            SeriesIndex.Shape.DEFAULT,
            /* cacheBytes= */ 0,
            context.getCluster().config().dedupeWindowMillis(),
            context.getClusterClock().toEventDuration(SLACK_WALL_MILLIS));
    history = new BatchHistory(context.createRandom().nextLong() | 1);
    follower = new CutFollower(copyContext, loop, layout, slot, index, onObsolete);
    links =
        slot.nodeIds().stream()
            .filter(nodeId -> !nodeId.equals(context.getSelf().id()))
            .map(nodeId -> new PeerLink(copyContext, loop, this, nodeId))
            .toList();
    long windowMillis =
        allSeries.stream().mapToLong(Series::getLongestWindowMillis).min().orElseThrow();
    long sweepPeriodMillis =
        Math.max(
            ExpirySweep.MIN_PERIOD_MILLIS,
            (long) (windowMillis / context.getCluster().config().clockSpeed() / SWEEPS_PER_WINDOW));
    sweep = new ExpirySweep(index, loop, sweepPeriodMillis);
    loop.repeatMillis(SYNC_PERIOD_MILLIS, store::startSync);
  }

  void start() {
    follower.start();
    links.forEach(PeerLink::sendRequest);
    sweep.start();
  }

  void closeScan() {
    follower.closeScan();
  }

  void setMemoryBytes(long memoryBytes) {
    index.setMaxCacheBytes(memoryBytes / 4 * 3);
    history.setMaxBytes(memoryBytes / 4);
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

  /** Stores the batch, and returns its encoded answers. Throws unless this copy is in sync. */
  byte[] answerBatch(Batch batch) {
    boolean isInSync = isInSync();
    if (isInSync && batch.isRead()) {
      history.addBatch(batch.id(), batch.requests(), context.getClock().getMonotonicMillis());
      return index.answerBatch(batch.requests());
    }
    repairBatch(batch.id(), batch.requests());
    if (!isInSync) {
      throw ServiceException.unavailable(
          "the aggregates of node " + context.getSelf().id() + " are not in sync");
    }
    return new byte[0];
  }

  void repairBatch(long id, byte[] requests) {
    history.addBatch(id, requests, context.getClock().getMonotonicMillis());
    for (ByteReader reader = new ByteReader(requests); reader.getRemaining() > 0; ) {
      index.countRequest(KeyRows.decode(reader));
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
    follower.followCut(joinedCut);
  }
}
