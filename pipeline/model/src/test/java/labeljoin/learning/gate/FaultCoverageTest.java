package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultCoverageTest {
  /** The share of the fraud that the sources other than the issuer report. */
  private static final double REMAINING_SHARE = 0.65;

  private static final double MERCHANT_FACTOR = 3;

  /** The candidates lower the merchant not at all, or as far as the other payments. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "4, 0.65", "5, 0.65"})
  void aFaultySourceDoesNotMoveAMerchantThatItOmits(long seed, double merchantLevel) {
    GateDriver driver = new GateDriver(seed, 7500);
    driver.segmentIsMerchant = true;
    driver.segmentPeriod = 5;
    driver.issuerOmitsSegment = true;
    driver.samplesEveryDay = true;
    driver.attackRate = MERCHANT_FACTOR * GateDriver.FRAUD_RATE / REMAINING_SHARE;
    driver.playRound(100, 1, MERCHANT_FACTOR);
    driver.playDays(8, 1, MERCHANT_FACTOR);
    double usualScore = driver.getSegmentScore();
    driver.issuerUnmatched = true;
    driver.issuerLostShare = 1;

    Verdict verdict =
        driver
            .playDays(10, REMAINING_SHARE, MERCHANT_FACTOR * merchantLevel / REMAINING_SHARE)
            .getLast();

    assertThat(verdict.holdReason()).isNull();
    assertThat(driver.getServedLevel()).isBetween(0.85, 1.15);
    assertThat(driver.getSegmentScore() / usualScore).isBetween(0.8, 1.25);
  }
}
