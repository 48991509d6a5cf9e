package labeljoin.evaluation;

import static labeljoin.evaluation.CalendarStream.DAY;
import static labeljoin.evaluation.FeatureFaultStream.FAULT_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.evaluation.FeatureFaultStream.Fault;
import org.junit.jupiter.api.Test;

/** The last round of each test has only examples of the 1-hour window with the fault. */
class FeatureFaultTest {
  private static List<Double> playFirstDay(Fault fault) {
    return new FeatureFaultRun(new FeatureFaultStream(fault, Long.MAX_VALUE, 7))
        .playRounds(FAULT_TIME + DAY, DAY / 2);
  }

  @Test
  void keepsTheLevelWithoutTheStrongestFeatureBeforeAndAfterRetraining() {
    assertThat(playFirstDay(Fault.NULL_RISK))
        .hasSize(2)
        .allMatch(ratio -> ratio > 0.8 && ratio < 1.25);
  }

  @Test
  void theGateDoesNotTakeAChangedUnitForMoreRiskOnceItIsRepaired() {
    long repairTime = FAULT_TIME + 2 * DAY;
    List<Double> ratios =
        new FeatureFaultRun(new FeatureFaultStream(Fault.AMOUNT_IN_CENTS, repairTime, 43))
            .playRounds(repairTime + DAY, DAY / 2);
    assertThat(ratios.reversed().subList(0, 2)).allMatch(ratio -> ratio > 0.8 && ratio < 1.25);
  }

  @Test
  void immatureRowsInAnotherUnitDoNotMoveItsScores() {
    List<Double> ratios = playFirstDay(Fault.AMOUNT_IN_CENTS);
    assertThat(ratios.getLast() / ratios.getFirst()).isBetween(0.8, 1.25);
  }
}
