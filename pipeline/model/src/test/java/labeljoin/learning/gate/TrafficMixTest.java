package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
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

  @Test
  void addingRetiringOrRestoringAFeatureIsNoChangeOfTheMix() {
    GateDriver driver = new GateDriver(18, 7500);
    driver.segmentPeriod = 10;
    driver.attackRate = 0.08;
    driver.playRound(100, 1.7, 1);
    for (boolean reads : List.of(true, false, true)) {
      driver.schema =
          new Schema(
              List.of(
                  new Schema.Feature("in_segment", FeatureType.BOOL, !reads),
                  new Schema.Feature("attacked", FeatureType.BOOL, reads)));
      assertThat(driver.playDays(8, reads ? 1 : 1.7, reads ? 8.6 : 1))
          .flatMap(Verdict::warnings)
          .isEmpty();
      assertThat(driver.getServedLevel() / (reads ? 1 : 1.7)).isBetween(0.9, 1.1);
    }
  }

  @Test
  void declinesLowerTheExposureOfTheirOwnDayAlone() {
    Schema schema = GateDriver.CONFIG.initialSchema();
    byte[] record = new PredictionRecord(schema).encode();
    TrafficMix mix = new TrafficMix(null);
    mix.addChanges(
        IntStream.range(0, 200)
            .mapToObj(
                row ->
                    new TrainingChange(
                        row,
                        row / 100 * DailyCount.DAY_MILLIS,
                        1,
                        record,
                        null,
                        new Outcome[2],
                        new Outcome[] {row < 150 ? Outcome.UNLABELED : new Outcome(0, 0, 0), null}))
            .toList(),
        schema,
        0);
    mix.fitRisks(0, 3, (_, _) -> true);

    assertThat(mix.computeMeanExposure(0, 1) / mix.computeMeanExposure(0, 0))
        .isBetween(0.499, 0.501);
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
