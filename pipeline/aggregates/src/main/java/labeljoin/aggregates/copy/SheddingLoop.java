package labeljoin.aggregates.copy;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;

/**
 * A view of a loop that counts as stalled while one of its tasks has waited for too long, so that
 * the network refuses further requests. A scorer goes on with two answers, so nothing else would
 * bound a slow copy's queue, which shares its connection with the log.
 */
final class SheddingLoop implements EventLoop {
  private final EventLoop loop;
  private final Clock clock;
  private final long maxWaitMillis;
  private final Queue<Long> arrivalMillis = new ConcurrentLinkedQueue<>();

  SheddingLoop(EventLoop loop, Clock clock, long maxWaitMillis) {
    this.loop = loop;
    this.clock = clock;
    this.maxWaitMillis = maxWaitMillis;
  }

  @Override
  public boolean isStalled() {
    Long oldestMillis = arrivalMillis.peek();
    return loop.isStalled()
        || (oldestMillis != null && clock.getMonotonicMillis() - oldestMillis > maxWaitMillis);
  }

  @Override
  public void execute(Runnable task) {
    executeOrDiscard(task, () -> {});
  }

  @Override
  public void executeOrDiscard(Runnable task, Runnable onDiscard) {
    arrivalMillis.add(clock.getMonotonicMillis());
    loop.executeOrDiscard(
        () -> {
          arrivalMillis.remove();
          task.run();
        },
        () -> {
          arrivalMillis.remove();
          onDiscard.run();
        });
  }

  @Override
  public Timer scheduleMicros(long delayMicros, Runnable task) {
    return loop.scheduleMicros(delayMicros, task);
  }
}
