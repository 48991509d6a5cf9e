package labeljoin.learning.gate;

import static labeljoin.learning.gate.GateDriver.ISSUER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The level after {@code models resume}. */
class AcceptedFeedsTest {
  private static final int CHANGE_DAY = 100;

  private final GateDriver driver = new GateDriver(1, 7500);

  @BeforeEach
  void loadHistory() {
    driver.playRound(CHANGE_DAY, 1, 1);
  }

  @Test
  void acceptingSlowerLabelsKeepsTheOtherSourcesShareOfTheLevel() {
    delayIssuer();
    driver.playDays(5, 0.125, 1);
    driver.acceptedCut = driver.day;

    for (int day = 0; day < 3; day++) {
      driver.playRound(1, 0.125, 1);
      assertThat(driver.getServedLevel()).isGreaterThan(1.0 / 3);
      driver.restartGate();
    }
    assertThat(driver.playDays(30, 1, 1)).noneMatch(Verdict::acceptable);
  }

  @Test
  void acceptingAgainLeavesNoFinding() {
    delayIssuer();
    driver.playDays(5, 0.125, 1);
    driver.acceptedCut = driver.day;
    driver.playRound(1, 0.125, 1);
    driver.acceptedCut = driver.day;

    assertThat(driver.playDays(3, 0.125, 1)).noneMatch(Verdict::acceptable);
    assertThat(driver.getServedLevel()).isGreaterThan(1.0 / 3);
  }

  @Test
  void followsTheAcceptedEndOfASource() {
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 0 : 1;
    assertLevelIsAccepted(0.65);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 3})
  void followsAnAcceptedChangeInAllSources(double factor) {
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? factor : 1;
    assertLevelIsAccepted(factor);
  }

  @Test
  void followsAnAcceptedFallBeforeASlowSourcesLabelsAreDue() {
    GateDriver slow = new GateDriver(2, 7500, 0.3, 0, 0.7);
    slow.playRound(CHANGE_DAY, 1, 1);
    slow.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 0.2 : 1;
    slow.playDays(6, 0.2, 1);
    slow.acceptedCut = slow.day;

    for (int day = 0; day < 14; day++) {
      slow.playRound(1, 0.2, 1);
      assertThat(slow.getServedLevel()).isCloseTo(0.2, within(0.05));
    }
  }

  private void assertLevelIsAccepted(double level) {
    driver.playDays(5, level, 1);
    driver.acceptedCut = driver.day;

    assertThat(driver.playDays(12, level, 1)).noneMatch(Verdict::acceptable);
    assertThat(driver.getServedLevel()).isCloseTo(level, within(0.03 * level));
  }

  /** The issuer's delays of 1 to 8 days become 5 to 8. */
  private void delayIssuer() {
    driver.labelFactor =
        (source, eventDay, labelDay) ->
            source != ISSUER || eventDay < CHANGE_DAY ? 1 : labelDay - eventDay <= 4 ? 0 : 2;
  }
}
