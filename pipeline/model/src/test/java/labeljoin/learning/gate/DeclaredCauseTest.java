package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.learning.declaration.Resolution.Cause;
import org.junit.jupiter.api.Test;

/** Changes whose labels two causes explain, with and without the operator's statement. */
class DeclaredCauseTest {
  private static final int CHANGE_DAY = 100;

  /** Returns a driver whose only source has {@code factor} times its labels from the change on. */
  private static GateDriver createWithOneSource(double factor) {
    GateDriver driver = new GateDriver(1, 7500, 0, 1, 0);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? factor : 1;
    return driver;
  }

  @Test
  void falseLabelsOfASourceThatIsDeclaredFaultyDoNotRaiseASegment() {
    GateDriver driver = createWithOneSource(3);
    driver.attackRate = 0.4;
    driver.attackIsUncounted = true;
    driver.playDays(2, 1, 50);
    assertThat(driver.getSegmentScore()).isGreaterThan(0.3);
    driver.resolveChange(Cause.FAULT, "issuer", CHANGE_DAY);
    for (int day = 0; day < 3; day++) {
      assertThat(driver.playRound(1, 1, 50).warnings())
          .anyMatch(warning -> warning.startsWith("model_held"));
      assertThat(driver.getSegmentScore() / GateDriver.FRAUD_RATE).isBetween(0.9, 1.1);
    }
  }

  @Test
  void lostLabelsOfNewPaymentsNeverLowerTheLevel() {
    GateDriver driver = createWithOneSource(0.4);
    driver.playDays(90, 0.4, 1);
    assertThat(driver.getServedLevel()).isBetween(0.75, 1.25);
  }

  @Test
  void followsAFallThatTheOnlySourceShowsOnceItIsDeclaredReal() {
    GateDriver driver = createWithOneSource(0.4);
    Verdict verdict = driver.playDays(12, 0.4, 1).getLast();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
    assertThat(verdict.warnings().getFirst()).contains("source issuer", "--real");
    assertThat(verdict.interval().low()).isLessThan(0.4 * GateDriver.FRAUD_RATE);
    assertThat(verdict.interval().high()).isGreaterThan(GateDriver.FRAUD_RATE);
    driver.resolveChange(Cause.REAL, null, null);
    assertThat(driver.playDays(30, 0.4, 1)).flatMap(Verdict::warnings).isEmpty();
    assertThat(driver.getServedLevel() / 0.4).isBetween(0.9, 1.1);
  }

  @Test
  void labelsThatEverySourceLosesKeepTheLevelOnceTheyAreDeclaredAFault() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 0.3 : 1;
    driver.playDays(10, 0.3, 1);
    driver.resolveChange(Cause.FAULT, null, CHANGE_DAY);
    for (int day = 0; day < 40; day++) {
      driver.playRound(1, 0.3, 1);
      assertThat(driver.getServedLevel()).isBetween(0.8, 1.2);
      driver.restartGate();
    }
    driver.labelFactor =
        (_, eventDay, _) -> eventDay >= CHANGE_DAY && eventDay < CHANGE_DAY + 50 ? 0.3 : 1;
    assertThat(driver.playDays(60, 1, 1).getLast().warnings()).isEmpty();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void labelsThatEverySourceLosesFromOneReportDayOnKeepTheLevel() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor = (_, _, _) -> 0.5;
    driver.playDays(3, 0.9, 1);
    for (int day = 0; day < 40; day++) {
      driver.playRound(1, 0.5, 1);
      assertThat(driver.getServedLevel()).isBetween(0.85, 1.15);
    }
  }

  @Test
  void furtherRoundsOnOneDayDoNotMoveAHeldLevel() {
    GateDriver driver = createWithOneSource(0.4);
    driver.playDays(3, 0.4, 1);
    driver.resolveChange(Cause.FAULT, "issuer", CHANGE_DAY);
    double estimate = driver.playDays(20, 0.4, 1).getLast().interval().estimate();
    for (int round = 0; round < 96; round++) {
      assertThat(driver.playRound(0, 0.4, 1).interval().estimate() / estimate)
          .isBetween(0.995, 1.005);
    }
  }

  @Test
  void aRealChangeDoesNotAcceptADeclaredFault() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor =
        (source, eventDay, _) ->
            (source == GateDriver.ISSUER ? 0.3 : 1) * (eventDay >= CHANGE_DAY + 15 ? 2.5 : 1);
    driver.playDays(3, 1, 1);
    driver.resolveChange(Cause.FAULT, "issuer", null);
    driver.playDays(15, 0.5, 1);
    driver.resolveChange(Cause.REAL, null, null);
    assertThat(driver.playDays(4, 1, 1).getLast().warnings().getFirst())
        .contains("source issuer", "declared faulty");
    assertThat(driver.getServedLevel() / 2.5).isBetween(0.85, 1.15);
  }

  @Test
  void slowerLabelsOfTheOnlySourceThatAreDeclaredAFaultKeepTheLevel() {
    GateDriver driver = createWithOneSource(1);
    driver.labelFactor =
        (source, eventDay, labelDay) ->
            source != GateDriver.ISSUER || eventDay < CHANGE_DAY
                ? 1
                : labelDay - eventDay <= 4 ? 0 : 2;
    driver.playDays(5, 0.125, 1);
    driver.resolveChange(Cause.FAULT, null, null);

    driver.playRound(1, 0.125, 1);

    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void fasterLabelsKeepTheLevelFromTheFirstDay() {
    GateDriver driver = createWithOneSource(1);
    driver.labelFactor =
        (_, eventDay, labelDay) -> eventDay < CHANGE_DAY ? 1 : labelDay - eventDay <= 5 ? 1.6 : 0;
    driver.playDays(2, 1.6, 1);
    assertThat(driver.getServedLevel()).isBetween(0.75, 1.25);
  }
}
