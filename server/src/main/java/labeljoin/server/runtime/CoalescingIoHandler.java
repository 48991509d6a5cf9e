package labeljoin.server.runtime;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often a busy event loop polls its sockets, as a network card coalesces interrupts. A
 * wake-up costs more than a small request, and a scoring request waits for the log's next batch
 * anyway. Tasks and timers are not delayed, nor is a loop with few events. journal/api-protocols.md
 * has the gain.
 */
final class CoalescingIoHandler extends ForwardingIoHandler {
  private static final long SHORT_INTERVAL_NANOS = 1_000_000;
  private static final long LONG_INTERVAL_NANOS = 2_000_000;
  private static final long WINDOW_NANOS = 100_000_000;

  /** 3,000 a second: below that, an interval would merge hardly two events. */
  private static final int MIN_EVENTS_PER_WINDOW = 300;

  /** 5,000 a second, which single requests reach and batches do not. */
  private static final int MIN_EVENTS_FOR_LONG_INTERVAL = 500;

  private volatile @Nullable Thread parkedThread;
  private long lastPollNanos = System.nanoTime();
  private long windowStartNanos = lastPollNanos;
  private long eventCount;
  private long pollIntervalNanos;

  CoalescingIoHandler(IoHandler delegate) {
    super(delegate);
  }

  @Override
  public int run(IoHandlerContext context) {
    if (pollIntervalNanos > 0) {
      waitForNextPoll(context);
    }
    lastPollNanos = System.nanoTime();
    long elapsedNanos = lastPollNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      pollIntervalNanos = chooseInterval(eventCount / (elapsedNanos / WINDOW_NANOS));
      windowStartNanos = lastPollNanos;
      eventCount = 0;
    }
    int handledCount = super.run(context);
    eventCount += handledCount;
    return handledCount;
  }

  private static long chooseInterval(long eventsPerWindow) {
    if (eventsPerWindow < MIN_EVENTS_PER_WINDOW) {
      return 0;
    }
    return eventsPerWindow < MIN_EVENTS_FOR_LONG_INTERVAL
        ? SHORT_INTERVAL_NANOS
        : LONG_INTERVAL_NANOS;
  }

  /** The thread is published before the task queue is checked, so no wake-up is lost. */
  private void waitForNextPoll(IoHandlerContext context) {
    parkedThread = Thread.currentThread();
    if (context.canBlock()) {
      long nowNanos = System.nanoTime();
      LockSupport.parkNanos(
          Math.min(lastPollNanos + pollIntervalNanos - nowNanos, context.delayNanos(nowNanos)));
    }
    parkedThread = null;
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
