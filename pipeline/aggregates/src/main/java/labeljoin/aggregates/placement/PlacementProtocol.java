package labeljoin.aggregates.placement;

import java.util.List;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The messages between the {@link SlotMover} and the scorers. */
public final class PlacementProtocol {
  /**
   * A request with values is acknowledged only if its record is durable within this time of sending
   * its batch. It exceeds the time after which the log gives up on an append.
   */
  public static final long LEASE_MILLIS = 4000;

  /** Outlasts a lease, even if the clocks run at slightly different rates. */
  public static final long LEASE_WAIT_MILLIS = LEASE_MILLIS + 50;

  public static final long FLUSH_TIMEOUT_MILLIS = 5000;

  static final Endpoint<Empty, Placement> READ_PLACEMENT =
      new Endpoint<>(
          "aggregates.read-placement", 1, Empty.class, Placement.class, TrafficClass.CONTROL);

  public static final Endpoint<Poll, Report> POLL =
      new Endpoint<>("aggregates.poll", 1, Poll.class, Report.class, TrafficClass.CONTROL);

  /** Asks a scorer for its {@link Report}. {@code epoch} is the controller's. */
  public record Poll(long epoch) {}

  /**
   * The state of a scorer.
   *
   * @param epoch its copies answer no further batch of an earlier epoch
   * @param newerPlacement present if the controller's metadata has gone back to an earlier epoch
   * @param readCount its recent reads of a key's aggregates, of which {@code unansweredCount}
   *     failed
   */
  public record Report(
      long epoch,
      @Nullable Placement newerPlacement,
      List<CopyReport> copies,
      long readCount,
      long unansweredCount) {}

  /**
   * The state of one copy. It lacks no batch of the peers {@code syncedPeerIds}.
   *
   * @param isOutdated whether it was built before protocol version 6, and may have extra rows, or
   *     can no longer follow the join
   */
  public record CopyReport(
      long slotId, long appliedCut, List<String> syncedPeerIds, boolean isOutdated) {}

  private PlacementProtocol() {}
}
