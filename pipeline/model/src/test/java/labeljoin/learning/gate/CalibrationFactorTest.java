package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At this volume the counts have no sampling error, and the tolerance is 7%. */
class CalibrationFactorTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.4, 2.5})
  void aContradictedLevelDoesNotKeepTheToleranceAsABias(double candidateLevel) {
    GateDriver driver = new GateDriver(1, 1_000_000);
    driver.playRound(100, 1, 1);
    driver.playDays(2, candidateLevel, 1);
    assertThat(driver.getServedLevel()).isBetween(0.96, 1.04);
  }
}
