package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import labeljoin.learning.declaration.Resolution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Honest days with uneven labels. */
class UnevenDaysTest {
  private static void assertLevelStays(GateDriver.LabelFactor labelFactor) {
    GateDriver driver = new GateDriver(1, 30_000);
    driver.labelFactor = labelFactor;
    driver.playRound(100, 1, 1);
    for (int day = 0; day < 7; day++) {
      assertThat(driver.playRound(1, 1, 1).warnings()).isEmpty();
      assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
    }
  }

  /** Plays 20 days of a single source, and returns the last verdict. */
  private static Verdict assertSingleSourceLevelStays(GateDriver.LabelFactor labelFactor) {
    GateDriver driver = new GateDriver(7701, 15_000, 0, 1, 0);
    driver.labelFactor = labelFactor;
    Verdict verdict = driver.playRound(100, 1, 1);
    for (int day = 0; day < 20; day++) {
      verdict = driver.playRound(1, 1, 1);
      assertThat(driver.getServedLevel()).isBetween(0.8, 1.25);
    }
    return verdict;
  }

  /** Days 102 to 104 have a tenth of their labels, and the next {@code dayCount} have the rest. */
  private static GateDriver.LabelFactor createBacklog(int dayCount) {
    return (_, _, labelDay) ->
        labelDay < 102 || labelDay >= 105 + dayCount
            ? 1
            : labelDay < 105 ? 0.1 : 1 + 2.7 / dayCount;
  }

  @Test
  void moreFraudOnWeekendsKeepsTheLevel() {
    assertLevelStays((_, eventDay, _) -> eventDay % 7 < 2 ? 1.55 : 0.78);
  }

  @Test
  void aBacklogThatIsReportedOverSeveralWeekdaysKeepsTheLevel() {
    double[] factors = {1.6, 1.4, 1, 1, 0.8, 0.6, 0.6};
    assertLevelStays(
        (source, _, labelDay) -> source == GateDriver.ISSUER ? factors[labelDay % 7] : 1);
  }

  @Test
  void aShortDayThatTheNextMakesUpForLeavesNoFinding() {
    GateDriver driver = new GateDriver(1, 30_000);
    driver.labelFactor =
        (source, _, labelDay) ->
            source != GateDriver.ISSUER ? 1 : labelDay == 100 ? 0.1 : labelDay == 101 ? 1.9 : 1;
    driver.playRound(100, 1, 1);
    driver.playRound(1, 1, 1);
    assertThat(driver.playDays(5, 1, 1)).flatExtracting(Verdict::warnings).isEmpty();
  }

  @Test
  void aBacklogOfTheOnlySourceThatArrivesOnOneDayKeepsTheLevel() {
    assertThat(assertSingleSourceLevelStays(createBacklog(1)).warnings()).isEmpty();
  }

  @Test
  void aBacklogOfTheOnlySourceThatArrivesOnTwoDaysKeepsTheLevel() {
    assertSingleSourceLevelStays(createBacklog(2));
  }

  /** The fraud rate rises on the backlog's first day, and the learner follows a week later. */
  @ParameterizedTest
  @CsvSource({"1, 1, 104", "2, 2, 104", "3, 2, 105", "4, 3, 105"})
  void statingARealChangeDoesNotAcceptABacklog(long seed, int repaymentDayCount, int statementDay) {
    GateDriver driver = new GateDriver(seed, 15_000, 0, 1, 0);
    SplittableRandom random = new SplittableRandom(seed);
    driver.labelFactor = (_, eventDay, _) -> eventDay >= 102 ? 2.5 : 1;
    driver.drawArrivalDay =
        dueDay ->
            dueDay >= 102 && dueDay < 105 && random.nextInt(10) > 0
                ? 105 + random.nextInt(repaymentDayCount)
                : dueDay;
    driver.playRound(100, 1, 1);
    driver.playDays(statementDay - 100, 1, 1);
    driver.resolveChange(Resolution.Cause.REAL, null, null);

    while (driver.day < 125) {
      driver.playRound(1, driver.day < 109 ? 1 : 2.5, 1);
      assertThat(driver.getServedLevel()).as("day %d", driver.day).isBetween(0.75, 3.1);
    }
    assertThat(driver.getServedLevel() / 2.5).isBetween(0.8, 1.25);
  }

  @Test
  void aBatchOfTheOnlySourceOnEveryThirdDayKeepsTheLevel() {
    assertSingleSourceLevelStays((_, _, labelDay) -> labelDay % 3 == 0 ? 2.8 : 0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void daysThatAreAsNoisyAsTheSourcesEarlierOnesCauseNoWarning(int seed) {
    double[] factors = new SplittableRandom(seed).doubles(120, 0.4, 1.6).toArray();
    GateDriver driver = new GateDriver(seed, 15_000, 0, 1, 0);
    driver.labelFactor = (_, _, labelDay) -> factors[labelDay];
    driver.playRound(100, 1, 1);

    assertThat(driver.playDays(20, 1, 1)).flatExtracting(Verdict::warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNoisySourceThatLosesMostOfItsLabelsKeepsTheLevel(int seed) {
    double[] factors = new SplittableRandom(seed).doubles(120, 0.4, 1.6).toArray();
    GateDriver driver = new GateDriver(seed, 15_000, 0, 1, 0);
    driver.labelFactor = (_, _, labelDay) -> factors[labelDay] * (labelDay < 105 ? 1 : 0.3);
    driver.playRound(100, 1, 1);
    driver.playDays(7, 1, 1);

    assertThat(driver.playDays(10, 0.3, 1).getLast().warnings())
        .anyMatch(warning -> warning.startsWith("feed_changed"));
    assertThat(driver.getServedLevel()).isBetween(0.8, 1.25);
  }

  @Test
  @ExpectedToFail(
      value = "gate-19: batches that follow no weekday look like a change of the feed",
      withExceptions = AssertionError.class)
  void irregularBatchesOfTheOnlySourceCauseNoWarning() {
    SplittableRandom random = new SplittableRandom(1);
    double[] factors = new double[160];
    double backlog = 0;
    for (int day = 0; day < factors.length; day++) {
      backlog += 1;
      factors[day] = random.nextInt(3) == 0 ? backlog : 0.1;
      backlog -= factors[day];
    }
    GateDriver driver = new GateDriver(1, 15_000, 0, 1, 0);
    driver.labelFactor = (_, _, labelDay) -> factors[labelDay];
    driver.playRound(100, 1, 1);

    assertThat(driver.playDays(56, 1, 1)).flatExtracting(Verdict::warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noisyDaysOfTheOnlySourceDoNotMoveASteadyModel(int seed) {
    double[] normals =
        DoubleStream.generate(new SplittableRandom(seed)::nextGaussian).limit(120).toArray();
    assertSingleSourceLevelStays(
        (_, _, labelDay) -> labelDay < 100 ? 1 : Math.exp(0.5 * normals[labelDay]));
  }
}
