package labeljoin.log.replica;

import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;

/**
 * Tells an idle controller of appends that it has not polled. A lost call only delays a cut until
 * the next idle round. Use it on the log's loop.
 */
final class CollectorWaker {
  private static final long CALL_TIMEOUT_MILLIS = 1000;

  private final ClusterState state;
  private final EventLoop loop;
  private boolean appendedSincePoll;
  private boolean callPending;

  CollectorWaker(ClusterState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
  }

  /** Call it once an append is durable. */
  void recordAppend() {
    appendedSincePoll = true;
  }

  void recordPoll() {
    appendedSincePoll = false;
  }

  void wakeIfIdle() {
    if (appendedSincePoll && !callPending && Boolean.TRUE.equals(state.get(StateKeys.CUTS_IDLE))) {
      callPending = true;
      loop.onComplete(
          state.callController(
              LogCollector.WAKE_UP, Endpoint.Empty.INSTANCE, CALL_TIMEOUT_MILLIS, loop),
          _ -> callPending = false,
          _ -> loop.scheduleMillis(CALL_TIMEOUT_MILLIS, () -> callPending = false));
    }
  }
}
