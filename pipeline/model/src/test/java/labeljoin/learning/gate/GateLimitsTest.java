package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import labeljoin.learning.declaration.Resolution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Causes that labels hardly tell apart. {@link DeclaredCauseTest} has the statements that resolve
 * them.
 */
class GateLimitsTest {
  private static final int CHANGE_DAY = 100;

  /** Returns a driver whose only source has {@code factor} times its labels from the change on. */
  private static GateDriver createWithOneSource(double factor) {
    GateDriver driver = new GateDriver(1, 7500, 0, 1, 0);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? factor : 1;
    return driver;
  }

  private static GateDriver createWithThreeSources() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.playRound(CHANGE_DAY, 1, 1);
    return driver;
  }

  @Test
  @ExpectedToFail(
      value = "K9: false fraud labels on a small segment pass as an attack",
      withExceptions = AssertionError.class)
  void falseLabelsDoNotRaiseASegment() {
    GateDriver driver = createWithOneSource(3);
    driver.attackRate = 0.4;
    driver.attackIsUncounted = true;
    driver.playDays(5, 1, 50);
    assertThat(driver.getSegmentScore()).isLessThan(2 * GateDriver.FRAUD_RATE);
  }

  @Test
  @ExpectedToFail(
      value = "K11: a real fall that the only source shows is suppressed",
      withExceptions = AssertionError.class)
  void followsAFallThatTheOnlySourceShows() {
    GateDriver driver = createWithOneSource(0.4);
    driver.playDays(20, 0.4, 1);
    assertThat(driver.getServedLevel() / 0.4).isBetween(0.6, 1.6);
  }

  @Test
  @ExpectedToFail(
      value = "K12: a fault that changes every source equally is followed",
      withExceptions = AssertionError.class)
  void labelsThatEverySourceLosesKeepTheLevel() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.playRound(CHANGE_DAY, 1, 1);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 0.3 : 1;
    driver.playDays(10, 0.3, 1);
    assertThat(driver.getServedLevel()).isBetween(0.75, 1.25);
  }

  /**
   * The false labels triple the quickest source, and the learner sees them a day before the gate.
   */
  @Test
  @ExpectedToFail(
      value = "learning-4: a model that learned false labels before their finding keeps serving",
      withExceptions = AssertionError.class)
  void aFindingUndoesTheFlattenedRankingThatPassedBeforeIt() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.segmentPeriod = 5;
    driver.attackRate = 0.05;
    driver.playRound(CHANGE_DAY, 1, 5);
    driver.playDays(8, 1, 5);
    driver.playRound(1, 1.5, 2.5);
    int faultDay = driver.day;
    driver.labelFactor = (source, _, labelDay) -> source == 0 && labelDay >= faultDay ? 3 : 1;

    Verdict verdict = driver.playDays(5, 1.5, 2.5).getLast();

    if (verdict.holdReason() == null) {
      throw new IllegalStateException("expected a hold, but the verdict is " + verdict);
    }
    assertThat(driver.getServedLevel()).isBetween(0.8, 1.25);
  }

  /** The later labels of an erased payment are discarded. */
  @ParameterizedTest
  @CsvSource({"100, 0.5", "7, 0.5", "30, 0.8", "3, 1"})
  void erasingRecentPaymentsNamesNoSource(int dayCount, double share) {
    GateDriver driver = createWithThreeSources();
    int fromDay = Math.max(0, CHANGE_DAY - dayCount);
    driver.erasePayments(fromDay, share);
    driver.labelFactor =
        (_, eventDay, _) -> eventDay >= fromDay && eventDay < CHANGE_DAY ? 1 - share : 1;
    assertThat(driver.playDays(10, 1, 1)).flatExtracting(Verdict::warnings).isEmpty();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void aLossOfLabelsJustAfterARealChangeKeepsTheLevel() {
    GateDriver driver = createWithOneSource(2.5);
    driver.playDays(4, 2.5, 1);
    driver.resolveChange(Resolution.Cause.REAL, null, null);
    driver.playRound(1, 2.5, 1);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 0.75 : 0.3;
    driver.playDays(16, 0.75, 1);
    assertThat(driver.getServedLevel() / 2.5).isBetween(0.8, 1.25);
  }

  @Test
  void acceptingSlowerLabelsOfTheOnlySourceKeepsTheLevel() {
    GateDriver driver = createWithOneSource(1);
    driver.labelFactor =
        (source, eventDay, labelDay) ->
            source != GateDriver.ISSUER || eventDay < CHANGE_DAY
                ? 1
                : labelDay - eventDay <= 4 ? 0 : 2;
    driver.playDays(5, 0.125, 1);
    driver.acceptedCut = driver.day;

    driver.playRound(1, 0.125, 1);

    assertThat(driver.getServedLevel()).isGreaterThan(1.0 / 3);
    assertThat(driver.playDays(20, 1, 1).getLast().warnings()).isEmpty();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void acceptingAFallOfTheOnlySourceTakesEffectOnceItsLabelsAreDue() {
    GateDriver driver = createWithOneSource(0.4);
    driver.playDays(5, 0.4, 1);
    driver.acceptedCut = driver.day;
    assertThat(driver.playRound(1, 0.4, 1).warnings().getFirst()).contains("--real");

    assertThat(driver.playDays(6, 0.4, 1).getLast().warnings()).isEmpty();
    assertThat(driver.getServedLevel() / 0.4).isBetween(0.85, 1.15);
  }

  @Test
  void declaringAFaultUndoesTheRiseOfASegment() {
    GateDriver driver = createWithOneSource(3);
    driver.attackRate = 0.4;
    driver.attackIsUncounted = true;
    driver.playDays(2, 1, 50);
    driver.resolveChange(Resolution.Cause.FAULT, "issuer", CHANGE_DAY);
    driver.playDays(3, 1, 50);
    assertThat(driver.getSegmentScore()).isLessThan(2 * GateDriver.FRAUD_RATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7, 9, 10, 11, 18, 40})
  void falseRetractionsAfterAnImportKeepTheLevel(int honestDayCount) {
    GateDriver driver = createWithOneSource(1);
    driver.playDays(honestDayCount, 1, 1);
    driver.retractedShare = 0.45;
    driver.playDays(28, 0.55, 1);
    assertThat(driver.getServedLevel()).isCloseTo(1, within(0.1));
  }

  @Test
  @ExpectedToFail(
      value =
          "check4-5b: retractions of the first live week are taken for those that the import lacks",
      withExceptions = AssertionError.class)
  void falseRetractionsFromTheEndOfTheFirstLiveWeekKeepTheLevel() {
    falseRetractionsAfterAnImportKeepTheLevel(5);
  }

  @Test
  void aRetractedFloodLeavesACalibratedModelUnchanged() {
    GateDriver flooded = new GateDriver(8, 7500);
    flooded.labelFactor =
        (source, _, labelDay) -> source == GateDriver.ISSUER && labelDay == 80 ? 100 : 1;
    flooded.playRound(CHANGE_DAY, 3, 1);
    flooded.retractPastLabels(80, 81);
    flooded.playDays(3, 1, 1);
    assertThat(flooded.getServedLevel()).isCloseTo(1, within(0.01));
  }

  @Test
  void anUnderestimatedAttackDoesNotRaiseTheOtherPayments() {
    GateDriver driver = createWithThreeSources();
    driver.attackRate = 0.4;
    driver.playDays(2, 1, 50);
    driver.declinedMultiple = 2;
    assertThat(driver.playDays(20, 1, 50)).extracting(Verdict::holdReason).containsOnlyNulls();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void lostLabelsDoNotLowerANewSegmentThatOnlyTheirSourceReports() {
    GateDriver driver = createWithThreeSources();
    driver.issuerOwnsSegment = true;
    driver.attackRate = 0.05;
    driver.playDays(15, 1, 5);
    driver.issuerLostShare = 0.8;
    driver.labelFactor = (source, _, _) -> source == GateDriver.ISSUER ? 0.2 : 1;
    driver.playDays(40, 1, 5);

    driver.playRound(1, 1, 1);

    assertThat(driver.getSegmentScore()).isCloseTo(0.05, within(0.01));
  }
}
