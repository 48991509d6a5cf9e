package labeljoin.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Honest traffic with a calendar, through the feed monitor, the learner and the gate. */
class CalendarTrafficTest {
  /** A run, the range of its days that is judged, and its first day with three rounds. */
  private record Case(
      String effects, long seed, int fromDay, int toDay, int firstDetailedDay, boolean declares) {
    Case(String effects, long seed, int fromDay, int toDay) {
      this(effects, seed, fromDay, toDay, fromDay - 2, false);
    }

    /** Returns the same run with the true declarations. */
    Case withDeclarations() {
      return new Case(effects, seed, fromDay, toDay, firstDetailedDay, true);
    }
  }

  /** Plays the cases in parallel, and checks each judged day. */
  private static void assertDays(Consumer<CalendarRun.Day> check, Case... cases) {
    List<List<CalendarRun.Day>> runs =
        Arrays.stream(cases)
            .parallel()
            .map(
                run ->
                    CalendarRun.playDays(
                            CalendarRun.parseEffects(run.effects()),
                            run.seed(),
                            run.toDay(),
                            run.firstDetailedDay(),
                            run.declares())
                        .subList(run.fromDay(), run.toDay()))
            .toList();
    for (int index = 0; index < cases.length; index++) {
      assertThat(runs.get(index)).as("%s", cases[index]).allSatisfy(check);
    }
  }

  @Test
  void publishesCalibratedModelsWhileFraudIsSteady() {
    assertDays(
        day -> {
          assertThat(day.ratio()).isBetween(0.75, 1.25);
          assertThat(day.refusals()).isEmpty();
          assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed"));
        },
        new Case("HISTORY FAST_ISSUER WEEKLY_FILE", 2, 0, 7),
        new Case("HISTORY FAST_ISSUER WORKING_DAYS", 3, 0, 8),
        new Case("FAST_ISSUER WORKING_DAYS", 4, 14, 20),
        new Case("HISTORY FEATURE_ADDED DAILY_CYCLE", 5, 15, 18),
        new Case("HISTORY FEATURE_RETIRED REPEATED_REPORTS", 6, 16, 20),
        new Case("PILOT WORKING_DAYS", 7, 29, 36),
        new Case("LATE_SOURCE WORKING_DAYS WEEKLY_CYCLE", 8, 16, 23),
        new Case("WEEKLY_FILE WORKING_DAYS", 4, 14, 33),
        new Case("DECLINES", 9, 16, 22));
  }

  @Test
  void followsASurgeAfterTheMixHasChanged() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.6, 1.6),
        new Case("HISTORY DECLINES SURGE", 10, 30, 32),
        new Case("HISTORY MERCHANT_LEAVES SURGE", 11, 30, 32));
  }

  @Test
  void followsAFallOnAYoungClusterOnceAWeeklyFileShowsIt() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.6, 1.6),
        new Case("WORKING_DAYS WEEKLY_FILE DROP", 204, 36, 38));
  }

  @Test
  @ExpectedToFail(
      value = "K20: without history, the level rests on the delay prior",
      withExceptions = AssertionError.class)
  void isCalibratedBeforeTheFirstWeeklyFile() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("FAST_ISSUER WEEKLY_FILE", 1, 2, 3));
  }

  @Test
  void isCalibratedWhileADeclaredHolidayPostponesAWeeklyFile() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("WORKING_DAYS WEEKLY_FILE HOLIDAY FEATURE_ADDED", 616, 25, 27).withDeclarations());
  }

  @Test
  void aHolidayOnAYoungClusterDoesNotMakeTheGateWorsenAModel() {
    assertDays(
        day ->
            assertThat(Math.abs(day.ratio() - 1))
                .isLessThan(Math.abs(day.ungatedRatio() - 1) + 0.05),
        new Case(
            "DAILY_CYCLE HOLIDAY PEAK_WEEK MERCHANT_JOINS MERCHANT_LEAVES REPEATED_REPORTS",
            603,
            19,
            21));
  }

  @Test
  void followsAFallThatIsDeclaredRealWithAWeeklyFile() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.6, 1.6),
        new Case("WEEKLY_FILE LATE_SOURCE FEATURE_ADDED DROP", 613, 34, 35).withDeclarations());
  }

  @Test
  void followsAFallThatWasDeclaredRealBeforeTheOnlySourceShowedIt() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case(
            "HISTORY WEEKLY_CYCLE WORKING_DAYS WEEKLY_FILE PILOT DROP ONE_SOURCE",
            2025,
            36,
            38,
            38,
            true));
  }

  @Test
  void isCalibratedAfterTheMixHasChangedDuringAPilot() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case(
            "HISTORY HOLIDAY PILOT MERCHANT_LEAVES DECLINES FEATURE_ADDED", 716, 40, 45, 0, false));
  }

  @Test
  void isCalibratedOnTheDayAfterAFeatureIsAdded() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("HISTORY FEATURE_ADDED", 1, 13, 14),
        new Case("FEATURE_ADDED", 2, 12, 16));
  }

  @Test
  void isCalibratedAfterRetiringAFeatureThatDecidedDeclines() {
    assertDays(
        day -> {
          assertThat(day.ratio()).isBetween(0.75, 1.25);
          assertThat(day.refusals()).isEmpty();
          assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed"));
        },
        new Case("DECLINES FEATURE_RETIRED", 415, 16, 18));
  }

  @Test
  void theFirstLiveDaysAfterAnImportDoNotLookLikeASurge() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.85, 1.15),
        new Case("HISTORY FEATURE_RETIRED", 606, 2, 5));
  }

  @Test
  void namesNoSourceIfAFeatureIsRetiredJustAfterAMerchantLeaves() {
    assertDays(
        day -> assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed")),
        new Case("WORKING_DAYS MERCHANT_LEAVES REPEATED_REPORTS FEATURE_RETIRED", 407, 16, 18));
  }

  @Test
  void aYoungClusterAttributesItsOpenStepsToTheSlowSources() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("MERCHANT_JOINS", 2, 18, 21),
        new Case("MERCHANT_LEAVES", 4, 8, 11));
  }

  @Test
  void isCalibratedAfterAMerchantWithOtherDelaysJoins() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("HISTORY MERCHANT_JOINS", 1, 15, 24));
  }

  @Test
  void isCalibratedAfterAMerchantWithDeclaredCoverageJoins() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("HISTORY MERCHANT_JOINS", 1, 15, 17).withDeclarations());
  }

  @Test
  void isCalibratedWhileAHolidayPostponesAWeeklyFile() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.75, 1.25),
        new Case("WORKING_DAYS WEEKLY_FILE HOLIDAY FEATURE_ADDED", 616, 25, 27));
  }

  @Test
  void followsAFallWithinTenDaysWithAWeeklyFile() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.6, 1.6),
        new Case("WEEKLY_FILE LATE_SOURCE FEATURE_ADDED DROP", 613, 34, 35));
  }

  @Test
  @ExpectedToFail(
      value = "K20: a new merchant is scored by its only source's labels until another reports it",
      withExceptions = AssertionError.class)
  void isCalibratedBeforeAWeeklyFileReportsARiskyNewMerchant() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.8, 1.25),
        new Case("WEEKLY_FILE MERCHANT_JOINS FULL_COVERAGE", 2, 17, 18, 18, false));
  }

  @Test
  void reversalsThatTheImportedHistoryLacksNameNoSource() {
    assertDays(
        day -> assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed")),
        new Case("HISTORY REVERSALS", 11, 0, 8, 8, false));
  }

  @Test
  void theWarningAboutADeclaredFloodOfASourceWithBatchesEnds() {
    assertDays(
        day -> assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed")),
        new Case("HISTORY WEEKLY_CYCLE HOLIDAY ISSUER_FLOODS BATCHES", 5023, 33, 35, 35, true));
  }

  @Test
  void aSurgeOfTheOnlySourceDoesNotReturnAsAFaultThreeWeeksLater() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.8, 1.25),
        new Case(
            "WEEKLY_CYCLE SURGE PARTIAL_WEEKENDS ONE_SOURCE MERCHANT_SALE", 21, 46, 50, 50, true));
  }

  @Test
  void theGateDoesNotWorsenAModelDuringAGradualFall() {
    assertDays(
        day ->
            assertThat(Math.abs(day.ratio() - 1))
                .isLessThan(Math.abs(day.ungatedRatio() - 1) + 0.05),
        new Case("HISTORY GRADUAL_DROP", 9213, 19, 22, 22, false));
  }

  @Test
  @ExpectedToFail(
      value = "gate-16: a source's exposure omits a merchant whose frauds it only repeats",
      withExceptions = AssertionError.class)
  void namesNoSourceThatRepeatsTheReportsOfANewMerchant() {
    assertDays(
        day -> assertThat(day.warnings()).noneMatch(warning -> warning.startsWith("feed_changed")),
        new Case("HISTORY WEEKLY_CYCLE MERCHANT_JOINS REPEATED_REPORTS", 2026, 32, 33, 33, false));
  }

  @Test
  @ExpectedToFail(
      value = "gate-17: a cold pilot's level rests on fewer than 30 fraud labels",
      withExceptions = AssertionError.class)
  void isCalibratedDuringAColdPilot() {
    assertDays(
        day -> assertThat(day.overallRatio()).isBetween(0.6, 1.6),
        new Case("WEEKLY_CYCLE WORKING_DAYS PILOT MERCHANT_LEAVES POLICY", 2021, 14, 17, 17, true));
  }

  @Test
  @ExpectedToFail(
      value = "gate-23: the few labels of a pilot after an import scale a calibrated model",
      withExceptions = AssertionError.class)
  void aPilotAfterAnImportDoesNotScaleACalibratedModel() {
    assertDays(
        day -> assertThat(day.overallRatio()).isBetween(0.8, 1.25),
        new Case(
            "HISTORY WEEKLY_CYCLE WEEKLY_FILE PILOT PARTIAL_WEEKENDS EARLY_ATTACK",
            5014,
            15,
            16,
            16,
            true));
  }

  @Test
  void isCalibratedWhileAFaultySourceOmitsALargeMerchant() {
    assertDays(
        day -> assertThat(day.ratio()).isBetween(0.8, 1.25),
        new Case("HISTORY WEEKLY_CYCLE MERCHANT_JOINS ISSUER_UNMATCHED", 3042, 32, 33, 33, true));
  }

  @Test
  @ExpectedToFail(
      value = "gate-18: the new curve of a faulty only source absorbs a drift of the fraud rate",
      withExceptions = AssertionError.class)
  void followsADriftDuringAFaultOfTheOnlySource() {
    assertDays(
        day -> assertThat(day.overallRatio()).isBetween(0.8, 1.25),
        new Case("GRADUAL_DROP ISSUER_LOSES_HALF ONE_SOURCE", 1, 34, 36, 36, true));
  }

  @Test
  @ExpectedToFail(
      value = "gate-18: during a finding, the level omits the declines by a log-only feature",
      withExceptions = AssertionError.class)
  void isCalibratedAfterAPinThatDeclinedByALogOnlyFeatureDuringAFault() {
    assertDays(
        day -> assertThat(day.overallRatio()).isBetween(0.8, 1.25),
        new Case("SHORT_RETENTION POLICY VENDOR_SCORE CUSTOMER_LOSES_HALF", 1, 40, 42, 42, true));
  }
}
