package labeljoin.server.api;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.Clock;

/**
 * Admits the batches of imports, in their order of arrival. It bounds the bytes that the join has
 * yet to apply, by an {@link ImportWindow}, and those that wait for the log, behind which the
 * appends of live payments queue. Thread-safe.
 */
public final class ImportAdmission {
  private static final int MAX_UNLOGGED_BYTES = 2 << 20;
  private static final long TIMEOUT_MILLIS = 2000;
  private static final long POLL_NANOS = 5_000_000;

  private final Clock clock;
  private final ClusterState state;
  private final ImportWindow window = new ImportWindow();

  /** Only the first waiting batch polls the window. */
  private final Semaphore queueHead = new Semaphore(1, /* fair= */ true);

  private final ConcurrencyLimit unloggedBytes =
      new ConcurrencyLimit(
          "imported bytes that wait for the log", MAX_UNLOGGED_BYTES, TIMEOUT_MILLIS);

  public ImportAdmission(Clock clock, ClusterState state) {
    this.clock = clock;
    this.state = state;
  }

  /**
   * Blocks until a batch of {@code byteCount} may be logged, or throws {@code UNAVAILABLE}. Close
   * the permit once the batch is logged or has failed.
   */
  public ConcurrencyLimit.Permit acquire(int byteCount) {
    long deadlineMillis = clock.getMonotonicMillis() + TIMEOUT_MILLIS;
    try {
      if (!queueHead.tryAcquire(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw createJoinBehind();
      }
    } catch (InterruptedException e) {
      throw Blocking.createInterruptFailure();
    }
    try {
      while (!window.isOpen(clock.getMonotonicMillis(), state.getJoinedCut())) {
        if (clock.getMonotonicMillis() >= deadlineMillis) {
          throw createJoinBehind();
        }
        Blocking.sleepNanos(POLL_NANOS);
      }
    } finally {
      queueHead.release();
    }
    ConcurrencyLimit.Permit permit = unloggedBytes.acquire(byteCount);
    return () -> {
      CutSummary newest = state.get(StateKeys.NEWEST_CUT);
      window.addBatch(byteCount, newest == null ? 0 : newest.number());
      permit.close();
    };
  }

  private static ServiceException createJoinBehind() {
    return new ServiceException(
        ErrorCode.UNAVAILABLE,
        ServiceException.JOIN_BEHIND,
        "the join has yet to apply the earlier batches of imports; nothing was stored, so send the batch again");
  }
}
