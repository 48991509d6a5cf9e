package labeljoin.server.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import labeljoin.core.ServiceException;

/** Waits for futures, on the virtual threads that serve every call other than scoring. */
public final class Blocking {
  /** Longer than a flush, which is the slowest call that has a timeout of its own. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(35);

  /** A scan with a selective filter may read for a long time before it fills a page. */
  public static final Duration PAGE_TIMEOUT = Duration.ofMinutes(10);

  private Blocking() {}

  public static <T> T await(CompletableFuture<T> future) {
    return await(future, DEFAULT_TIMEOUT);
  }

  /** Returns the result, or throws the future's {@link ServiceException}. */
  public static <T> T await(CompletableFuture<T> future, Duration timeout) {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      if (ServiceException.unwrap(e) instanceof ServiceException expected) {
        throw expected;
      }
      throw new IllegalStateException("unexpected failure of a future", e);
    } catch (TimeoutException e) {
      throw ServiceException.unavailable("no result within " + timeout.toSeconds() + " s");
    } catch (InterruptedException e) {
      throw createInterruptFailure();
    }
  }

  /** Returns whether {@code future} has completed, in any way, within {@code timeout}. */
  public static boolean waitUntilDone(CompletableFuture<?> future, Duration timeout) {
    try {
      future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException e) {
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      throw createInterruptFailure();
    }
  }

  /** Returns at once if {@code durationNanos} is not positive. */
  public static void sleepNanos(long durationNanos) {
    try {
      TimeUnit.NANOSECONDS.sleep(durationNanos);
    } catch (InterruptedException e) {
      throw createInterruptFailure();
    }
  }

  static ServiceException createInterruptFailure() {
    Thread.currentThread().interrupt();
    return ServiceException.unavailable("the node is stopping");
  }
}
