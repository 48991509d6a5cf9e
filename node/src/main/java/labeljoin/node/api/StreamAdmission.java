package labeljoin.node.api;

import java.util.concurrent.Executor;
import labeljoin.core.runtime.Clock;

/**
 * Sheds the batches of a stream that arrive faster than they are scored. Not thread-safe.
 *
 * <p>Flow control keeps such a backlog at the sender, and limits what one turn of the event loop
 * reads, so turns do not grow as {@link TurnBudget} expects. The evidence is instead that every
 * turn is full. After {@link #BURST_NANOS} of full turns, the stream is refused until a turn is no
 * longer full, and again after each full turn, until {@link #RECOVERY_NANOS} pass without a
 * refusal. journal/overload.md has the measurements.
 */
public final class StreamAdmission {
  /** Netty reads at most 1 MiB from one connection in a turn. */
  static final int FULL_TURN_BYTES = 768 << 10;

  /** A few large batches are no evidence of a backlog. */
  static final int FULL_TURN_BATCH_COUNT = 3;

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

  /** The total length of the consecutive full turns up to the last one. */
  private long fullTurnNanos;

  private boolean previousTurnFull;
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
        overloaded && previousTurnFull && nowNanos - lastAdmissionNanos < MAX_REFUSING_NANOS;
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
    previousTurnFull = turnBytes >= FULL_TURN_BYTES && turnBatchCount >= FULL_TURN_BATCH_COUNT;
    fullTurnNanos =
        previousTurnFull ? fullTurnNanos + clock.getMonotonicNanos() - turnStartNanos : 0;
    turnBytes = 0;
    turnBatchCount = 0;
  }
}
