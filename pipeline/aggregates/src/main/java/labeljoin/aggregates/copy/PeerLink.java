package labeljoin.aggregates.copy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import labeljoin.aggregates.copy.AggregateProtocol.Coverage;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.RetryPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches that one peer has and this copy lacks. An acknowledged request reached two of
 * the three copies, so a copy that has all of one peer's batches lacks none.
 *
 * <p>At first, and after the peer has restarted or dropped a batch, there is a gap. Each
 * acknowledged request in it is durable {@link PlacementProtocol#LEASE_MILLIS} later, so the gap is
 * closed once this copy has applied the cut of a flush from then.
 */
final class PeerLink {
  private static final long PERIOD_MILLIS = 100;

  /** While the copy is read, a request follows as soon as the covered time is this old. */
  private static final long REFRESH_AGE_MILLIS = 40;

  /** A large key's values may lack the last second after a failure. */
  private static final long MAX_LAG_MILLIS = 900;

  private static final long UNKNOWN_CUT = Long.MAX_VALUE;

  private final CopyContext context;
  private final EventLoop loop;
  private final SlotCopy copy;
  private final String peerId;

  /** Starts with the last request after whose reply nothing was missing. */
  private final Lease lease;

  private final LongArrayList missingIds = new LongArrayList();
  private Lease.Start listingStart;
  private long peerIncarnation;
  private long position;

  /** This copy has each of the peer's batches before this position, but for those of a gap. */
  private long coveredPosition;

  /** The same by monotonic time: each that the peer had then. */
  private long coveredMillis = Long.MIN_VALUE;

  /** Null while a request is in progress. */
  private EventLoop.@Nullable Timer requestTimer;

  private long gapCount;
  private long requiredCut = UNKNOWN_CUT;
  private boolean hasLastCallFailed;

  /** The same of the peer, by its last request. Negative unless it is in sync with this copy. */
  private long peerCoveredPosition = -1;

  PeerLink(CopyContext context, EventLoop loop, SlotCopy copy, String peerId) {
    this.context = context;
    this.loop = loop;
    this.copy = copy;
    this.peerId = peerId;
    lease = new Lease(context.node().getClock(), MAX_LAG_MILLIS);
    listingStart = lease.readStart();
  }

  boolean isInSync(long appliedCut) {
    return appliedCut >= requiredCut && lease.isValid();
  }

  /** Returns whether each side could answer without the third copy, or the peer is unreachable. */
  boolean isStartComplete() {
    return hasLastCallFailed || (peerCoveredPosition >= 0 && isInSync(copy.getAppliedCut()));
  }

  /** Returns whether the peer has failed by the controller's view and by this link's. */
  boolean isPeerDown() {
    return hasLastCallFailed
        && !context
            .state()
            .getMembership()
            .findMember(peerId)
            .map(member -> member.up())
            .orElse(true);
  }

  /** It needs no lease, since it says nothing of the peer's later batches. */
  Coverage getCoverage(long appliedCut) {
    return appliedCut >= requiredCut
        ? new Coverage(peerIncarnation, coveredPosition, appliedCut)
        : Coverage.NONE;
  }

  long getPeerCoveredPosition() {
    return peerCoveredPosition;
  }

  void setPeerCoveredPosition(long position) {
    peerCoveredPosition = position;
  }

  String getPeerId() {
    return peerId;
  }

  /**
   * Returns the monotonic time as of which this copy has every batch of the peer, but for those of
   * a gap. If that is not recent, it sends the next request early.
   */
  long refreshCoveredMillis() {
    if (coveredMillis < listingStart.monotonicMillis() && hasListedBatches()) {
      coverListing();
    }
    long nowMillis = context.node().getClock().getMonotonicMillis();
    if (coveredMillis < nowMillis - REFRESH_AGE_MILLIS
        && requestTimer != null
        && !hasLastCallFailed) {
      requestTimer.cancel();
      sendRequest();
    }
    return coveredMillis;
  }

  private boolean hasListedBatches() {
    return missingIds.longStream().allMatch(copy::containsBatch);
  }

  private void coverListing() {
    lease.renewFrom(listingStart);
    coveredMillis = listingStart.monotonicMillis();
    coveredPosition = position;
  }

  private void scheduleRequest(long delayMillis) {
    requestTimer = loop.scheduleMillis(delayMillis, this::sendRequest);
  }

  void sendRequest() {
    requestTimer = null;
    if (copy.isOverloaded()) {
      scheduleRequest(PERIOD_MILLIS);
      return;
    }
    // Most listed batches were only on their way here.
    missingIds.removeIf(copy::containsBatch);
    Lease.Start start = lease.readStart();
    SyncRequest request =
        new SyncRequest(
            copy.getSlot().id(),
            peerIncarnation,
            position,
            missingIds.toLongArray(),
            isInSync(copy.getAppliedCut()),
            coveredPosition);
    loop.onComplete(
        context
            .node()
            .getNetwork()
            .call(peerId, AggregateProtocol.SYNC, request, MAX_LAG_MILLIS, loop),
        reply -> handleReply(start, reply),
        _ -> {
          hasLastCallFailed = true;
          scheduleRequest(PERIOD_MILLIS);
          copy.answerWaitingReads();
        });
  }

  private void handleReply(Lease.Start start, SyncReply reply) {
    hasLastCallFailed = false;
    if (reply.hasGap()) {
      missingIds.clear();
      requiredCut = UNKNOWN_CUT;
      long gapNumber = ++gapCount;
      loop.scheduleMillis(PlacementProtocol.LEASE_WAIT_MILLIS, () -> findRequiredCut(gapNumber));
    }
    for (int index = 0; index < reply.contents().size(); index++) {
      copy.storeBatch(missingIds.getLong(index), List.of(reply.contents().get(index)));
    }
    missingIds.removeElements(0, reply.contents().size());
    boolean isBehind = !missingIds.isEmpty();
    if (!isBehind) {
      coverListing();
    }
    for (long id : reply.receivedIds()) {
      if (!copy.containsBatch(id)) {
        missingIds.add(id);
      }
    }
    peerIncarnation = reply.incarnation();
    position = reply.position();
    listingStart = start;
    if (missingIds.isEmpty()) {
      coverListing();
    }
    scheduleRequest(isBehind ? 0 : PERIOD_MILLIS);
    copy.answerWaitingReads();
  }

  /** An earlier incarnation may have reported an epoch, so this one first learns the newest. */
  private void findRequiredCut(long gapNumber) {
    if (gapNumber != gapCount) {
      return;
    }
    loop.onComplete(
        context
            .view()
            .refreshPlacement(loop)
            .thenCompose(_ -> context.cuts().flush(PlacementProtocol.FLUSH_TIMEOUT_MILLIS)),
        cut -> {
          if (gapNumber == gapCount) {
            requiredCut = cut.number();
            copy.followCut(cut.number());
          }
        },
        _ ->
            loop.scheduleMillis(
                RetryPolicy.CALL.maxDelayMillis(), () -> findRequiredCut(gapNumber)));
  }
}
