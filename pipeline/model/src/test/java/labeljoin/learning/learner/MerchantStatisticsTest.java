package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import labeljoin.learning.model.MerchantCodes;
import labeljoin.learning.model.MerchantTable;
import org.junit.jupiter.api.Test;

class MerchantStatisticsTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long MERCHANT_KEY = 7;

  /** Adds 6,000 payments a second with 0.1% fraud, one in {@code weight} with that weight. */
  private static void checkHotMerchant(int dayCount, int weight) {
    MerchantStatistics statistics =
        new MerchantStatistics(LearnerDriver.CONFIG, MerchantStatistics.createState());
    long additionCount = dayCount * 86_400L * 6000 / weight;
    long fraudCount = 0;
    for (long index = 0; index < additionCount; index++) {
      int newFraudCount = (int) (index * weight / 1000 - fraudCount);
      statistics.addCounts(MERCHANT_KEY, index << 4, index * weight / 6, weight, newFraudCount);
      fraudCount += newFraudCount;
    }
    double volume = 6000 * 86_400.0 * 7 / Math.log(2) * (1 - Math.pow(0.5, dayCount / 7.0));
    byte[] table = statistics.updateTables(dayCount * DAY_MILLIS).getLast().bytes();
    assertThat(MerchantTable.wrap(table).findCode(MERCHANT_KEY))
        .isEqualTo(MerchantCodes.encode(volume, volume * 0.001));
    long packed = statistics.getState().counts()[0];
    assertThat(Float.intBitsToFloat((int) packed) / Float.intBitsToFloat((int) (packed >>> 32)))
        .isCloseTo(0.001f, withinPercentage(1));
  }

  @Test
  void countsAdditionsBelowAFloatsPrecision() {
    checkHotMerchant(2, 16);
  }

  @Test
  void merchantsThatSharedAHashInAnEarlierReleaseAreCountedApart() {
    long packed = (long) Float.floatToIntBits(100) << 32 | Float.floatToIntBits(10);
    MerchantStatistics statistics =
        new MerchantStatistics(
            LearnerDriver.CONFIG,
            new MerchantStatistics.State(
                new int[] {5, 6},
                new int[] {5},
                null,
                null,
                new long[] {packed, packed},
                0,
                0,
                0,
                true,
                List.of(),
                null));
    long firstKey = 5L << 32 | 1;
    long secondKey = 5L << 32 | 2;
    statistics.addCounts(firstKey, 1, 0, 1, 0);
    statistics.addCounts(secondKey, 2, 0, 1, 0);
    MerchantTable table = MerchantTable.wrap(statistics.updateTables(0).getLast().bytes());
    assertThat(table.findCode(firstKey)).isEqualTo(MerchantCodes.encode(101, 10));
    assertThat(table.findCode(secondKey)).isEqualTo(MerchantCodes.encode(1, 0));
    assertThat(table.findCode(5L << 32 | 3)).isEqualTo(MerchantTable.ABSENT);
    assertThat(table.findCode(6L << 32 | 1)).isEqualTo(MerchantCodes.encode(100, 10));
  }

  @Test
  void keepsItsCountsThroughARescaling() {
    checkHotMerchant(240, 65_536);
  }
}
