package labeljoin.server.runtime;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on its own thread, which parks while there is no work. */
public final class ThreadLoop implements EventLoop, AutoCloseable {
  private static final int TASKS_BETWEEN_TIMERS = 64;

  private static final class ScheduledTask implements Timer {
    final long deadlineNanos;
    volatile @Nullable Runnable task;

    ScheduledTask(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  private record DiscardableTask(Runnable task, Runnable onDiscard) implements Runnable {
    @Override
    public void run() {
      task.run();
    }
  }

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<ScheduledTask> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos));
  private final AtomicBoolean parked = new AtomicBoolean();
  private final Thread thread;
  private volatile boolean closed;
  private volatile boolean ended;

  public ThreadLoop(String name, boolean background, Consumer<Throwable> onFailure) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((source, failure) -> onFailure.accept(failure))
            .unstarted(() -> run(background));
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (parked.get() && parked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void executeOrDiscard(Runnable task, Runnable onDiscard) {
    execute(new DiscardableTask(task, onDiscard));
    if (ended) {
      discardTasks();
    }
  }

  @Override
  public Timer scheduleMicros(long delayMicros, Runnable task) {
    ScheduledTask timer = new ScheduledTask(System.nanoTime() + delayMicros * 1000, task);
    if (Thread.currentThread().equals(thread)) {
      timers.add(timer);
    } else {
      execute(() -> timers.add(timer));
    }
    return timer;
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void run(boolean background) {
    if (background) {
      ThreadPriorities.markBackground();
    } else {
      ThreadPriorities.markInteractive();
    }
    while (!closed) {
      for (int count = 0; count < TASKS_BETWEEN_TIMERS && !tasks.isEmpty(); count++) {
        tasks.remove().run();
      }
      runDueTimers();
      parked.set(true);
      if (tasks.isEmpty()) {
        ScheduledTask next = timers.peek();
        LockSupport.parkNanos(
            next == null ? Long.MAX_VALUE : next.deadlineNanos - System.nanoTime());
      }
      parked.set(false);
    }
    ended = true;
    discardTasks();
  }

  private void discardTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      if (task instanceof DiscardableTask discardable) {
        discardable.onDiscard().run();
      }
    }
  }

  /** Also drops cancelled timers from the head of the queue, so that they wake nothing. */
  private void runDueTimers() {
    long nowNanos = System.nanoTime();
    for (ScheduledTask next = timers.peek(); next != null; next = timers.peek()) {
      Runnable task = next.task;
      if (task != null && next.deadlineNanos - nowNanos > 0) {
        return;
      }
      timers.remove();
      if (task != null) {
        task.run();
      }
    }
  }
}
