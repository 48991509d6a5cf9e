package labeljoin.node.api;

import java.util.concurrent.Executor;
import labeljoin.core.runtime.Clock;

/**
 * Sheds the batches of a stream that arrive faster than they are scored. Not thread-safe.
 *
 * <p>Flow control keeps such a backlog at the sender, and limits what one turn of the event loop
 * reads, so turns do not grow as {@link TurnBudget} expects. The evidence is instead that turns are
 * full. After {@link #BURST_NANOS} of full turns, the stream is refused until it has caught up,
 * which is when several turns in a row are not full. Each further full turn has the same effect,
 * until {@link #RECOVERY_NANOS} pass without a refusal. journal/overload.md has the measurements.
 */
public final class StreamAdmission {
  /** Netty reads at most 1 MiB from one connection in a turn. */
  static final int FULL_TURN_BYTES = 768 << 10;

  /** A few large batches are no evidence of a backlog. */
  static final int FULL_TURN_BATCH_COUNT = 3;

  /** A backlogged sender has short turns too, while it waits for the flow-control window. */
  static final int CATCH_UP_TURN_COUNT = 4;

  static final long BURST_NANOS = 500_000_000;
  static final long RECOVERY_NANOS = 1_000_000_000;

  /** Even if refusals cannot keep up with the sender, a batch is scored after this long. */
  static final long MAX_REFUSING_NANOS = 100_000_000;

  private final Clock clock;
  private final Executor executor;
  private final Runnable onRefusal;
  private long turnStartNanos;
  private long turnBytes;
  private int turnBatchCount;

  /** The total length of the full turns since the stream last caught up. */
  private long fullTurnNanos;

  /** Above 0 while the stream counts as backlogged. */
  private int remainingCatchUpTurnCount;

  private boolean overloaded;

  private long lastRefusalNanos;
  private long lastAdmissionNanos;

  /** A task of {@code executor} runs after the current turn. */
  StreamAdmission(Clock clock, Executor executor, Runnable onRefusal) {
    this.clock = clock;
    this.executor = executor;
    this.onRefusal = onRefusal;
  }

  public boolean tryAdmit(int batchBytes) {
    if (turnBatchCount == 0) {
      beginTurn();
    }
    long nowNanos = clock.getMonotonicNanos();
    boolean refused =
        overloaded
            && remainingCatchUpTurnCount > 0
            && nowNanos - lastAdmissionNanos < MAX_REFUSING_NANOS;
    turnBytes += batchBytes;
    turnBatchCount++;
    if (refused) {
      lastRefusalNanos = nowNanos;
      onRefusal.run();
    } else {
      lastAdmissionNanos = nowNanos;
    }
    return !refused;
  }

  private void beginTurn() {
    turnStartNanos = clock.getMonotonicNanos();
    overloaded =
        fullTurnNanos > BURST_NANOS
            || (overloaded && turnStartNanos - lastRefusalNanos < RECOVERY_NANOS);

    executor.execute(this::endTurn);
  }

  private void endTurn() {
    if (turnBytes >= FULL_TURN_BYTES && turnBatchCount >= FULL_TURN_BATCH_COUNT) {
      remainingCatchUpTurnCount = CATCH_UP_TURN_COUNT;
      fullTurnNanos += clock.getMonotonicNanos() - turnStartNanos;
    } else if (remainingCatchUpTurnCount > 0 && --remainingCatchUpTurnCount == 0) {
      fullTurnNanos = 0;
    }
    turnBytes = 0;
    turnBatchCount = 0;
  }
}
