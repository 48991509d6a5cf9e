package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.learning.learner.maturity.FraudCounts;
import org.junit.jupiter.api.Test;

class FraudCountsTest {
  @Test
  void aWindowThatBeginsToCloseIsNoGrowthOfTheTotal() {
    FraudCounts counts = createCounts(new long[] {1000, 0}, new long[] {1100, 40});
    assertThat(counts.hasGrownSinceFit()).isTrue();
    assertThat(counts.hasTotalGrownSinceFit()).isFalse();
  }

  @Test
  void theTotalHasGrownUntilTheNextFit() {
    FraudCounts counts = createCounts(new long[] {1000, 0}, new long[] {1100, 500});
    assertThat(counts.hasTotalGrownSinceFit()).isTrue();
    counts.markFit();
    assertThat(counts.hasTotalGrownSinceFit()).isFalse();
  }

  private static FraudCounts createCounts(long[] countsAtFit, long[] counts) {
    return new FraudCounts(
        LearnerDriver.CONFIG,
        new FraudCounts.State(new long[2], counts, countsAtFit, new long[2], 0, null));
  }
}
