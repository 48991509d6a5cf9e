package labeljoin.join.shuffle;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.OutboxPage;
import labeljoin.storage.FailedPeers;
import org.jspecify.annotations.Nullable;

/**
 * Fetches, for some ranges, the label events that all partitions have resolved from aliases in one
 * cut. It yields them in the order of their outbox positions, and holds one page of each of at most
 * {@link #MAX_READ_COUNT} partitions. Used on the joiner's loop.
 */
final class OutboxFetcher {
  private static final int MAX_READ_COUNT = 16;

  /** The usual cause is an owner that is a few milliseconds behind. */
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(4, 128);

  private static final long BASE_TIMEOUT_MILLIS = 1000;
  private static final long MAX_TIMEOUT_MILLIS = 8000;
  private static final long FAILED_PEER_MILLIS = 10_000;

  /** The rest of the outboxes of some slots. After a split, it passes from owner to owner. */
  private static final class Read {
    final long endPosition;
    long timeoutMillis = BASE_TIMEOUT_MILLIS;
    long position;
    @Nullable List<byte[]> page;
    int failureCount;

    Read(long position, long endPosition) {
      this.position = position;
      this.endPosition = endPosition;
    }
  }

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final Runnable onProgress;
  private final FailedPeers failedPeers;
  private final Queue<Read> reads = new ArrayDeque<>();
  private List<HashRange> ranges = List.of();
  private long cut;
  private int relayCount;
  private int nextSlot = HashRange.SLOT_COUNT;

  OutboxFetcher(NodeContext context, ClusterState state, EventLoop loop, Runnable onProgress) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.onProgress = onProgress;
    failedPeers = new FailedPeers(context.getClock());
  }

  void startCut(long newCut, List<HashRange> newRanges) {
    cut = newCut;
    ranges = newRanges;
    nextSlot = 0;
    startReads();
  }

  void discardReads() {
    reads.clear();
    nextSlot = HashRange.SLOT_COUNT;
  }

  boolean hasReads() {
    return !reads.isEmpty();
  }

  /** Returns the next entries of each range, or null if they have not arrived. */
  @Nullable List<byte[]> takePage() {
    Read first = reads.peek();
    if (first == null || first.page == null) {
      return null;
    }
    List<byte[]> page = first.page;
    first.page = null;
    if (first.position < first.endPosition) {
      sendRequest(first);
    } else {
      reads.remove();
      startReads();
    }
    return page;
  }

  private void startReads() {
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    while (nextSlot < HashRange.SLOT_COUNT && reads.size() < MAX_READ_COUNT) {
      int endSlot =
          table == null ? HashRange.SLOT_COUNT : table.findRoute(nextSlot).range().endSlot();
      Read read =
          new Read(OutboxPage.getFirstPosition(nextSlot), OutboxPage.getFirstPosition(endSlot));
      nextSlot = endSlot;
      reads.add(read);
      sendRequest(read);
    }
  }

  private void sendRequest(Read read) {
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    if (table == null) {
      scheduleRetry(read);
      return;
    }
    String ownerId = table.findRoute(OutboxPage.getSlot(read.position)).ownerId();
    String peerId = choosePeer(ownerId);
    var request =
        new OutboxProtocol.Request(
            ownerId, cut, read.position, read.endPosition, ranges, read.timeoutMillis);
    long startMillis = context.getClock().getMonotonicMillis();
    loop.onComplete(
        context.getNetwork().call(peerId, OutboxProtocol.READ, request, read.timeoutMillis, loop),
        reply -> {
          if (reply.entriesByRange().isEmpty()) {
            extendTimeout(read, startMillis);
            scheduleRetry(read);
          } else {
            read.page = reply.entriesByRange();
            read.position = reply.nextPosition();
            read.failureCount = 0;
            onProgress.run();
          }
        },
        _ -> {
          failedPeers.add(peerId, FAILED_PEER_MILLIS);
          extendTimeout(read, startMillis);
          scheduleRetry(read);
        });
  }

  /**
   * Doubles the timeout if it, or that of a relay, has ended the request, so that a slow link still
   * delivers a page.
   */
  private void extendTimeout(Read read, long startMillis) {
    if (context.getClock().getMonotonicMillis() - startMillis >= read.timeoutMillis / 2) {
      read.timeoutMillis = Math.min(2 * read.timeoutMillis, MAX_TIMEOUT_MILLIS);
    }
  }

  private void scheduleRetry(Read read) {
    loop.scheduleMillis(
        RETRY_POLICY.getDelayMillis(++read.failureCount),
        () -> {
          if (reads.contains(read)) {
            sendRequest(read);
          }
        });
  }

  /**
   * Returns the owner, or after its failure a joiner that relays the request. The controller moves
   * no partition for a broken link between two joiners, so that must not stop the join.
   */
  private String choosePeer(String ownerId) {
    String selfId = context.getSelf().id();
    if (ownerId.equals(selfId) || !failedPeers.contains(ownerId)) {
      return ownerId;
    }
    List<String> relayIds =
        state.getMembership().getMembers(Role.JOINER).stream()
            .filter(Membership.Member::up)
            .map(member -> member.spec().id())
            .filter(nodeId -> !nodeId.equals(selfId) && !failedPeers.contains(nodeId))
            .toList();
    return relayIds.isEmpty()
        ? ownerId
        : relayIds.get(Math.floorMod(relayCount++, relayIds.size()));
  }
}
