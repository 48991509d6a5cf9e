package labeljoin.join.joiner;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;

/**
 * Runs tasks in order on a loop, a few milliseconds at a time. Other work of that loop waits for
 * one slice, however long the queue is. The caller bounds the queue.
 */
final class TimeSlicedQueue<T> {
  private static final long SLICE_NANOS = 5_000_000;
  private static final int MAX_TASKS_PER_SLICE = 32;

  private final Clock clock;
  private final EventLoop loop;
  private final Predicate<T> runTask;
  private final Queue<T> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private volatile boolean paused;

  /** If {@code runTask} returns false, the queue pauses, and runs that task again on resuming. */
  TimeSlicedQueue(Clock clock, EventLoop loop, Predicate<T> runTask) {
    this.clock = clock;
    this.loop = loop;
    this.runTask = runTask;
  }

  /** May be called from any thread. */
  void addTask(T task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      loop.execute(this::runSlice);
    }
  }

  /** May be called from any thread. */
  boolean isPaused() {
    return paused;
  }

  /** Does nothing unless the queue is paused. Call it on the loop. */
  void resume() {
    if (paused) {
      paused = false;
      runSlice();
    }
  }

  /** Returns the tasks that have not finished, in order. */
  Stream<T> streamTasks() {
    return tasks.stream();
  }

  private void runSlice() {
    long startNanos = clock.getMonotonicNanos();
    for (int count = 0;
        count < MAX_TASKS_PER_SLICE && clock.getMonotonicNanos() - startNanos < SLICE_NANOS;
        count++) {
      if (!runTask.test(tasks.element())) {
        paused = true;
        return;
      }
      tasks.remove();
      if (taskCount.decrementAndGet() == 0) {
        return;
      }
    }
    loop.execute(this::runSlice);
  }
}
