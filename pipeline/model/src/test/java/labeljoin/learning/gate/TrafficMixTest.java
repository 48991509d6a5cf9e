package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficMixTest {
  private static final int DEPARTURE_DAY = 100;
  private static final int SURGE_DAY = 112;

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2, 3, 8})
  void aMerchantThatLeftBeforeTheFirstModelDoesNotSuppressASurge(int daysUntilFirstModel) {
    GateDriver driver = createWithLargeMerchant();
    driver.hasCandidate = false;
    driver.playRound(DEPARTURE_DAY - 15, 1, 8);
    while (driver.day < SURGE_DAY) {
      driver.hasCandidate = driver.day >= DEPARTURE_DAY + daysUntilFirstModel;
      driver.playRound(1, 1, 8);
    }
    assertSurgeIsFollowed(driver);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10})
  void aMerchantThatLeftWithinImportedHistoryDoesNotSuppressASurge(int daysUntilFirstModel) {
    GateDriver driver = createWithLargeMerchant();
    driver.samplesEveryDay = true;
    driver.playRound(DEPARTURE_DAY + daysUntilFirstModel, 1, 8);
    driver.playDays(SURGE_DAY - driver.day, 1, 8);
    assertSurgeIsFollowed(driver);
  }

  private static GateDriver createWithLargeMerchant() {
    GateDriver driver = new GateDriver(17, 7500);
    driver.segmentIsMerchant = true;
    driver.issuerOwnsSegment = true;
    driver.segmentPeriod = 10;
    driver.attackRate = 0.08;
    driver.labelFactor = (_, eventDay, _) -> eventDay < SURGE_DAY ? 1 : 3;
    driver.segmentEndDay = DEPARTURE_DAY;
    return driver;
  }

  private static void assertSurgeIsFollowed(GateDriver driver) {
    Verdict verdict = driver.playDays(12, 3, 8).getLast();

    assertThat(driver.getServedLevel())
        .as("served level, with warnings %s", verdict.warnings())
        .isBetween(2.4, 3.1);
  }
}
