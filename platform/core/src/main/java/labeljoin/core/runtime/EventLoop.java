package labeljoin.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in order: a thread in production and a queue in the simulator.
 *
 * <p>Every method is thread-safe. A task may block on the {@link Disk}, and never on a future or on
 * another loop. An exception that leaves a task is a broken invariant and stops the node, or only
 * the role of an {@link IsolatedLoop}.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if called on the timer's loop before the task starts. */
    void cancel();
  }

  /**
   * Runs {@code task}, or {@code onDiscard} on any thread if the loop has ended and drops it. A
   * task that owns a resource, such as a pooled buffer, must be submitted this way.
   */
  default void executeOrDiscard(Runnable task, Runnable onDiscard) {
    execute(task);
  }

  /**
   * Returns whether the current task has been blocked in one disk call for {@link
   * Disk#STALL_MILLIS}. Requests to such a loop fail at once, so that its queue stays bounded.
   */
  default boolean isStalled() {
    return false;
  }

  /** Throws {@code UNAVAILABLE} if the loop {@linkplain #isStalled is stalled}. */
  default void checkNotStalled() {
    if (isStalled()) {
      throw Disk.createStallFailure();
    }
  }

  Timer scheduleMicros(long delayMicros, Runnable task);

  default Timer scheduleMillis(long delayMillis, Runnable task) {
    return scheduleMicros(delayMillis * 1000, task);
  }

  /** Returns a future that completes on this loop after {@code delayMillis}. */
  default CompletableFuture<Boolean> createDelay(long delayMillis) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    scheduleMillis(delayMillis, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Runs {@code task} every {@code periodMillis} until the node stops. */
  default void repeatMillis(long periodMillis, Runnable task) {
    scheduleMillis(
        periodMillis,
        () -> {
          task.run();
          repeatMillis(periodMillis, task);
        });
  }

  /**
   * Runs one of the callbacks as a task of this loop when {@code future} completes. Unlike in
   * {@code whenComplete}, an exception is not swallowed: one thrown by a callback stops the node,
   * and so does a failure of {@code future} that is not a {@link ServiceException}.
   */
  default <T> void onComplete(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ServiceException> onFailure) {
    future.whenComplete(
        (value, failure) -> execute(() -> dispatch(value, failure, onSuccess, onFailure)));
  }

  /**
   * Runs {@code task} on this loop. A {@link ServiceException} fails the future; any other stops
   * the node.
   */
  default <T> CompletableFuture<T> submit(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(
        () -> {
          try {
            result.complete(task.get());
          } catch (ServiceException expected) {
            result.completeExceptionally(expected);
          }
        });
    return result;
  }

  /**
   * Runs {@code handler} on this loop, and passes on its result, on whichever thread completes it.
   * Any failure other than a {@link ServiceException} stops the node.
   */
  default <T> void serve(
      Supplier<CompletableFuture<T>> handler,
      Consumer<T> onSuccess,
      Consumer<ServiceException> onFailure) {
    if (isStalled()) {
      onFailure.accept(Disk.createStallFailure());
    } else {
      execute(() -> runHandler(handler, onSuccess, onFailure));
    }
  }

  /** Does what {@link #serve} does, at once. Call it on this loop. */
  default <T> void runHandler(
      Supplier<CompletableFuture<T>> handler,
      Consumer<T> onSuccess,
      Consumer<ServiceException> onFailure) {
    CompletableFuture<T> result;
    try {
      result = handler.get();
    } catch (ServiceException expected) {
      onFailure.accept(expected);
      return;
    }
    result
        .handle(
            (value, failure) -> {
              dispatch(value, failure, onSuccess, onFailure);
              return true;
            })
        .exceptionally(
            failure -> {
              execute(
                  () -> {
                    throw new IllegalStateException("a handler failed", failure);
                  });
              return false;
            });
  }

  private static <T> void dispatch(
      T value,
      @Nullable Throwable failure,
      Consumer<T> onSuccess,
      Consumer<ServiceException> onFailure) {
    if (failure == null) {
      onSuccess.accept(value);
    } else if (ServiceException.unwrap(failure) instanceof ServiceException expected) {
      onFailure.accept(expected);
    } else {
      throw new IllegalStateException("unexpected failure of a future", failure);
    }
  }
}
