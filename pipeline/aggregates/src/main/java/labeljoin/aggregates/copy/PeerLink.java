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

  void sendRequest() {
    if (copy.isOverloaded()) {
      loop.scheduleMillis(PERIOD_MILLIS, this::sendRequest);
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
          loop.scheduleMillis(PERIOD_MILLIS, this::sendRequest);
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
      lease.renewFrom(listingStart);
      coveredPosition = position;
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
      lease.renewFrom(start);
      coveredPosition = position;
    }
    loop.scheduleMillis(isBehind ? 0 : PERIOD_MILLIS, this::sendRequest);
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
