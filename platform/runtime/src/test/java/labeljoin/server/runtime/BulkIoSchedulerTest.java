package labeljoin.server.runtime;

import static labeljoin.server.runtime.BulkIoScheduler.IDLE_NANOS;
import static labeljoin.server.runtime.BulkIoScheduler.MAX_WAIT_NANOS;
import static labeljoin.server.runtime.BulkIoScheduler.SLOW_COMMIT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BulkIoSchedulerTest {
  private static final long BULK_NANOS = 5_000_000;

  private final AtomicLong nowNanos = new AtomicLong();
  private final BulkIoScheduler scheduler = new BulkIoScheduler(nowNanos::get, nowNanos::addAndGet);

  @Test
  void bulkCallsTakeHalfOfTheTimeOnlyWhileCommitsAreSlow() throws IOException {
    runCommits(SLOW_COMMIT_NANOS / 2);
    runBulkCall(BULK_NANOS);
    assertThat(runBulkCall(BULK_NANOS)).isZero();

    runCommits(3 * SLOW_COMMIT_NANOS);
    runBulkCall(BULK_NANOS);
    assertThat(runBulkCall(BULK_NANOS)).isEqualTo(BULK_NANOS);

    nowNanos.addAndGet(IDLE_NANOS);
    runBulkCall(BULK_NANOS);
    assertThat(runBulkCall(BULK_NANOS)).isZero();
  }

  @Test
  void noDelayExceedsThePreviousCallOrTheMaximum() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long previousNanos = 0;
    int maxDelayCount = 0;
    for (int index = 0; index < 10_000; index++) {
      long commitNanos = 1L << random.nextInt(16, 26);
      scheduler.runCommit(() -> nowNanos.addAndGet(commitNanos));
      long durationNanos = 1L << random.nextInt(16, 30);
      long delayNanos = runBulkCall(durationNanos);
      assertThat(delayNanos).isBetween(0L, Math.min(previousNanos, MAX_WAIT_NANOS));
      maxDelayCount += delayNanos == MAX_WAIT_NANOS ? 1 : 0;
      previousNanos = durationNanos;
    }
    assertThat(maxDelayCount).isPositive();
  }

  @Test
  void aHungCallDelaysAnotherByTheMaximumAndNoCommit() throws IOException {
    runCommits(0);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread.submit(() -> scheduler.runBulkCall(() -> started.complete(true) && released.join()));
      try {
        started.join();
        runCommits(0);
        long arrivalNanos = System.nanoTime();
        assertThat(scheduler.runBulkCall(System::nanoTime) - arrivalNanos)
            .isGreaterThanOrEqualTo(MAX_WAIT_NANOS);
      } finally {
        released.complete(true);
      }
    }
  }

  @Test
  void aFailureReachesTheCaller() throws IOException {
    runCommits(0);
    assertThatThrownBy(
            () ->
                scheduler.runBulkCall(
                    () -> {
                      throw new IOException("the device failed");
                    }))
        .hasMessage("the device failed");
  }

  private void runCommits(long durationNanos) throws IOException {
    for (int count = 0; count < 50; count++) {
      scheduler.runCommit(() -> nowNanos.addAndGet(durationNanos));
    }
  }

  /** Returns how long the call has waited. */
  private long runBulkCall(long durationNanos) throws IOException {
    long arrivalNanos = nowNanos.get();
    return scheduler.runBulkCall(() -> nowNanos.getAndAdd(durationNanos)) - arrivalNanos;
  }
}
