package labeljoin.server.runtime;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often a busy event loop polls its sockets, as a network card coalesces interrupts. A
 * wake-up costs more than a small request, and a scoring request waits for the log's next batch
 * anyway. Tasks and timers are not delayed, nor is a loop with few events. journal/roofline.md has
 * the gain.
 */
final class CoalescingIoHandler extends ForwardingIoHandler {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;
  private static final long WINDOW_NANOS = 100_000_000;

  /** 3,000 a second: below that, an interval would merge hardly two events. */
  private static final int MIN_EVENTS_PER_WINDOW = 300;

  private volatile @Nullable Thread parkedThread;
  private long lastPollNanos = System.nanoTime();
  private long windowStartNanos = lastPollNanos;
  private long eventCount;
  private boolean busy;

  CoalescingIoHandler(IoHandler delegate) {
    super(delegate);
  }

  @Override
  public int run(IoHandlerContext context) {
    if (busy) {
      waitForNextPoll(context);
    }
    lastPollNanos = System.nanoTime();
    long elapsedNanos = lastPollNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      busy = eventCount >= MIN_EVENTS_PER_WINDOW * (elapsedNanos / WINDOW_NANOS);
      windowStartNanos = lastPollNanos;
      eventCount = 0;
    }
    int handledCount = super.run(context);
    eventCount += handledCount;
    return handledCount;
  }

  /** The thread is published before the task queue is checked, so no wake-up is lost. */
  private void waitForNextPoll(IoHandlerContext context) {
    parkedThread = Thread.currentThread();
    if (context.canBlock()) {
      long nowNanos = System.nanoTime();
      LockSupport.parkNanos(
          Math.min(lastPollNanos + POLL_INTERVAL_NANOS - nowNanos, context.delayNanos(nowNanos)));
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
