package labeljoin.aggregates.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.limits.Limits;
import org.junit.jupiter.api.Test;

/** A build that writes one byte a step, and whose merges need up to as much again. */
final class CopyEvictionTest {
  private static final long STEP_MILLIS = 100;
  private static final long HOUR_MILLIS = 3_600_000;

  private final Limits.Join limits = Limits.createDefault(1 << 30).join();
  private CopyEviction eviction = new CopyEviction(limits, /* graceMillis= */ 0);
  private long nowMillis;
  private long copyBytes;
  private int evictionCount;

  @Test
  void aBuildThatDoesNotFitIsRetriedRarelyAndEndsOnceItFits() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      eviction = new CopyEviction(limits, /* graceMillis= */ 0);
      evictionCount = 0;
      copyBytes = 0;
      long finalBytes = random.nextLong(100, 1000);
      double mergeFactor = random.nextDouble(1, 1.99);
      runBuild(2 * HOUR_MILLIS, random.nextLong(1, finalBytes), finalBytes, mergeFactor);
      assertThat(evictionCount).isBetween(1, 8);

      runBuild(2 * HOUR_MILLIS, (long) (finalBytes * mergeFactor) + 1, finalBytes, mergeFactor);
      assertThat(copyBytes).isEqualTo(finalBytes);
    }
  }

  @Test
  void aShortageWithinTheGracePeriodEvictsNothing() {
    eviction = new CopyEviction(limits, /* graceMillis= */ 5000);
    for (int count = 0; count < 10; count++) {
      runBuild(1000, 100, 10, 1);
      runBuild(4800, 0, 10, 1);
    }
    assertThat(evictionCount).isZero();

    runBuild(300, 0, 10, 1);
    assertThat(evictionCount).isOne();
  }

  private void runBuild(long durationMillis, long freeBytes, long finalBytes, double mergeFactor) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += STEP_MILLIS;
      boolean wasEvicted = eviction.isEvicted();
      eviction.setSlotIds(List.of(1L), nowMillis);
      eviction.updateState(
          freeBytes - (long) (copyBytes * mergeFactor), copyBytes, /* mayRetry= */ true, nowMillis);
      evictionCount += eviction.isEvicted() && !wasEvicted ? 1 : 0;
      copyBytes = eviction.isEvicted() ? 0 : Math.min(finalBytes, copyBytes + 1);
    }
  }
}
