package labeljoin.server.runtime;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls an event loop's sockets at each tick of the log, and not at every event. A wake-up costs
 * more than a small request, which would wait for the tick anyway. Tasks and timers are not
 * delayed, nor is anything while the log has no ticks. journal/decisions/one-tick.md has the gain.
 */
final class CoalescingIoHandler extends ForwardingIoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  /** After this many, the loop has no busy connection, and waits for an event instead. */
  private static final int MAX_EMPTY_POLL_COUNT = 3;

  private final PollSchedule schedule = new PollSchedule();
  private final LongSupplier tickMicros;
  private volatile @Nullable Thread parkedThread;
  private int emptyPollCount;

  CoalescingIoHandler(IoHandler delegate, LongSupplier tickMicros) {
    super(delegate);
    this.tickMicros = tickMicros;
  }

  @Override
  public int run(IoHandlerContext context) {
    long intervalNanos = tickMicros.getAsLong() * 1000;
    if (intervalNanos == 0 || emptyPollCount >= MAX_EMPTY_POLL_COUNT) {
      return countPoll(super.run(context));
    }
    long startNanos = getWallNanos();
    long delayNanos = schedule.getDelayNanos(startNanos, intervalNanos);
    if (delayNanos > 0) {
      parkUnlessTasksWait(context, delayNanos);
      return 0;
    }
    schedule.recordPoll(startNanos, intervalNanos);
    return countPoll(super.run(NON_BLOCKING));
  }

  private int countPoll(int eventCount) {
    emptyPollCount = eventCount > 0 ? 0 : Math.min(emptyPollCount + 1, MAX_EMPTY_POLL_COUNT);
    return eventCount;
  }

  /** The thread is published before the task queue is checked, so no wake-up is lost. */
  private void parkUnlessTasksWait(IoHandlerContext context, long delayNanos) {
    parkedThread = Thread.currentThread();
    if (context.canBlock()) {
      LockSupport.parkNanos(Math.min(delayNanos, context.delayNanos(System.nanoTime())));
    }
    parkedThread = null;
  }

  private static long getWallNanos() {
    return Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
  }

  @Override
  public void wakeup() {
    Thread thread = parkedThread;
    if (thread != null) {
      LockSupport.unpark(thread);
    }
    super.wakeup();
  }
}
