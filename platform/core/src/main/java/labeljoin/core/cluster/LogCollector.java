package labeljoin.core.cluster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.Times;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.Endpoint;

/**
 * The log's part of the controller: it manages replica groups, runs barriers and proposes the
 * content of each cut.
 */
public interface LogCollector extends ControllerModule {
  /** Tells an idle controller that the log has grown. */
  Endpoint<Endpoint.Empty, Endpoint.Empty> WAKE_UP =
      new Endpoint<>(
          "cut.wake-up",
          1,
          Endpoint.Empty.class,
          Endpoint.Empty.class,
          Endpoint.TrafficClass.CONTROL);

  /**
   * The content of the next cut.
   *
   * @param segments the growth since the previous proposal, sorted by stream id
   * @param watermarks by feed index: the highest whose barrier the segments so far cover, or {@link
   *     Times#NONE}
   * @param coveredRound the newest round R of this term such that every append acknowledged before
   *     R began, its watermark included, is in this proposal or an earlier one; 0 if there is none
   *     yet
   * @param puts the collector's state, which the caller commits atomically with the cut, as it does
   *     {@code deletes}
   */
  record Proposal(
      List<Segment> segments,
      long[] watermarks,
      long coveredRound,
      Map<String, byte[]> puts,
      Set<String> deletes) {}

  /**
   * Runs one round, in bounded time whichever nodes are silent. The caller numbers rounds from 1 in
   * each term, runs one at a time, and commits each proposal that has segments or state before the
   * next round.
   *
   * @param cutNumber the number of the cut that would hold the segments
   */
  CompletableFuture<Proposal> collect(long round, long cutNumber);
}
