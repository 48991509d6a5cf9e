package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixedDelayTest {
  /** {@code delayCount} is the number of delays over which the driver spreads that source. */
  @ParameterizedTest
  @CsvSource({"1, 7, 8, 9000", "1, 6, 8, 9000", "1, 7, 8, 1000", "2, 14, 49, 9000"})
  void aSourceWithOneFixedDelayIsNoFault(
      int sourceIndex, int fixedDelay, int delayCount, int paymentsPerDay) {
    double[] shares = new double[3];
    shares[sourceIndex] = 1;
    GateDriver driver = new GateDriver(1, paymentsPerDay, shares);
    driver.labelFactor =
        (_, eventDay, labelDay) -> labelDay - eventDay == fixedDelay ? delayCount : 0;

    List<Verdict> verdicts = driver.playDays(fixedDelay + 30, 1, 1);

    assertThat(verdicts).flatMap(Verdict::warnings).isEmpty();
    assertThat(verdicts).allMatch(verdict -> verdict.holdReason() == null);
  }
}
