package labeljoin.server.runtime;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.IsolatedLoop;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on its own thread, which parks while there is no work. */
public final class ThreadLoop implements IsolatedLoop, AutoCloseable {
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
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile DiskWatchdog.@Nullable ThreadCalls diskCalls;

  public ThreadLoop(String name, boolean background, Consumer<Throwable> onFailure) {
    this(name, background, false, onFailure);
  }

  /**
   * With {@code limitsHeap}, the loop is subject to the {@link HeapLimit}, and {@code onFailure}
   * may run twice.
   */
  public ThreadLoop(
      String name, boolean background, boolean limitsHeap, Consumer<Throwable> onFailure) {
    Runnable body = () -> run(background, onFailure);
    thread =
        limitsHeap ? new HeapLimit.LimitedThread(body, name, onFailure) : new Thread(body, name);
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public boolean isStalled() {
    DiskWatchdog.ThreadCalls calls = diskCalls;
    return calls != null && calls.isStalled();
  }

  @Override
  public void stop(Runnable onStopped) {
    close();
    if (thread instanceof HeapLimit.LimitedThread limited) {
      limited.refuseAllocations();
    }
    ended.thenRun(onStopped);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (parked.get() && parked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
    if (ended.isDone()) {
      discardTasks();
    }
  }

  @Override
  public void executeOrDiscard(Runnable task, Runnable onDiscard) {
    execute(new DiscardableTask(task, onDiscard));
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

  private void run(boolean background, Consumer<Throwable> onFailure) {
    diskCalls = DiskWatchdog.getCurrentThreadCalls();
    try {
      runTasks(background);
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    } finally {
      timers.clear();
      ended.complete(true);
      discardTasks();
    }
  }

  private void runTasks(boolean background) {
    if (background) {
      ThreadPriorities.markBackground();
    } else {
      ThreadPriorities.markInteractive();
    }
    while (!closed) {
      for (int count = 0; count < TASKS_BETWEEN_TIMERS && !closed && !tasks.isEmpty(); count++) {
        tasks.remove().run();
      }
      runDueTimers();
      parked.set(true);
      if (tasks.isEmpty() && !closed) {
        ScheduledTask next = timers.peek();
        if (next == null) {
          LockSupport.park();
        } else {
          LockSupport.parkNanos(next.deadlineNanos - System.nanoTime());
        }
      }
      parked.set(false);
    }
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
    for (ScheduledTask next = timers.peek(); next != null && !closed; next = timers.peek()) {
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
