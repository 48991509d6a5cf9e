package labeljoin.log.replica;

import java.util.List;
import labeljoin.core.limits.DiskBudget;
import labeljoin.log.protocol.LogProtocol.SyncReply;
import org.jspecify.annotations.Nullable;

/** What this replica knows of another one, from its {@link PeerExchange}. */
final class Peer {
  /**
   * A reply of a peer that had indexed its files.
   *
   * @param requestNumber orders the sending of its request against other events of the exchange
   * @param groupIds the groups that the request asked for
   */
  record Inventory(long requestNumber, List<Long> groupIds, SyncReply reply) {}

  /** One lost message does not make a peer unresponsive. */
  private static final int MAX_FAILURE_COUNT = 2;

  final String nodeId;
  boolean callPending;

  /** Whether it has replied to this process. */
  boolean hasAnswered;

  long lastCallMillis = Long.MIN_VALUE / 2;

  /** The time of the last reply, or at which this replica began to ask. */
  long lastReplyMillis;

  long lastFetchFailureMillis = Long.MIN_VALUE;

  /** Since when the peer has answered without having indexed its files, or the maximum. */
  private long unrecoveredSinceMillis = Long.MAX_VALUE;

  /** Since when every fetch from the peer has failed, or the maximum. */
  private long failingSinceMillis = Long.MAX_VALUE;

  /** The event number at which the peer confirmed this replica's incarnation, or the maximum. */
  long announcedNumber = Long.MAX_VALUE;

  @Nullable Inventory newestInventory;

  /** The inventory before the newest. What it holds is no longer in flight from its writer. */
  @Nullable Inventory settledInventory;

  private int failureCount = MAX_FAILURE_COUNT;
  private boolean writable;
  private boolean acceptsLabels;
  private boolean acceptsWatermarks;
  private List<Long> trustedGroupIds = List.of();

  Peer(String nodeId, long nowMillis) {
    this.nodeId = nodeId;
    this.lastReplyMillis = nowMillis;
  }

  boolean isResponsive() {
    return failureCount < MAX_FAILURE_COUNT;
  }

  boolean isAccepting() {
    return isResponsive() && writable;
  }

  boolean isAccepting(DiskBudget.Use use) {
    return isResponsive()
        && (writable
            || (use == DiskBudget.Use.LABELS && acceptsLabels)
            || (use == DiskBudget.Use.WATERMARKS && acceptsWatermarks));
  }

  boolean isRecovered() {
    return isResponsive() && unrecoveredSinceMillis == Long.MAX_VALUE;
  }

  boolean isTrusted(long groupId) {
    return trustedGroupIds.contains(groupId);
  }

  boolean hasRecentFailure() {
    return failureCount > 0 && isResponsive();
  }

  void recordReply(SyncReply reply, long nowMillis) {
    hasAnswered = true;
    failureCount = 0;
    writable = reply.writable();
    acceptsLabels = reply.acceptsLabels();
    acceptsWatermarks = reply.acceptsWatermarks();
    trustedGroupIds = reply.trustedGroupIds();
    unrecoveredSinceMillis =
        reply.recovered() ? Long.MAX_VALUE : Math.min(unrecoveredSinceMillis, nowMillis);

    lastReplyMillis = nowMillis;
  }

  void recordFetch(boolean succeeded, long nowMillis) {
    failingSinceMillis = succeeded ? Long.MAX_VALUE : Math.min(failingSinceMillis, nowMillis);
    lastFetchFailureMillis = succeeded ? lastFetchFailureMillis : nowMillis;
  }

  /**
   * Returns whether the peer has been of no use for a copy since {@code sinceMillis}: it is silent,
   * or it answers and cannot read its disk.
   */
  boolean isUnusableSince(long sinceMillis) {
    return (!isResponsive() && lastReplyMillis <= sinceMillis)
        || unrecoveredSinceMillis <= sinceMillis
        || (failingSinceMillis <= sinceMillis && lastFetchFailureMillis > sinceMillis);
  }

  void recordInventory(Inventory inventory) {
    settledInventory = newestInventory;
    newestInventory = inventory;
  }

  void recordFailure() {
    failureCount = Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    if (!isResponsive()) {
      newestInventory = null;
      settledInventory = null;
    }
  }
}
