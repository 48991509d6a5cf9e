package labeljoin.learning.gate;

import static labeljoin.learning.gate.GateDriver.ISSUER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The candidates here are as wrong as a test says, so no test depends on the learner. */
class PublicationGateTest {
  private static final int CHANGE_DAY = 100;
  private static final long FORTY_THOUSAND_A_SECOND = 40_000L * 86_400;

  private final GateDriver driver = createWithHistory(1, 7500);

  @ParameterizedTest
  @ValueSource(longs = {300, 7500, FORTY_THOUSAND_A_SECOND})
  void neverHoldsAStationaryStreamAndItsStateLevelsOff(long paymentsPerDay) {
    GateDriver stationary = new GateDriver(2, paymentsPerDay);
    // A learner's level is low at first, and rises as it learns the delays.
    List<Verdict> verdicts = new ArrayList<>(stationary.playDays(30, 0.3, 1));
    verdicts.addAll(stationary.playDays(170, 1, 1));
    int earlierBytes = stationary.restartGate().length;
    verdicts.addAll(stationary.playDays(200, 1.15, 1));

    assertThat(verdicts)
        .noneMatch(Verdict::acceptable)
        .allMatch(verdict -> verdict.warnings().isEmpty());
    assertThat(stationary.restartGate().length)
        .isLessThan(earlierBytes * 11 / 10)
        .isLessThan(1 << 20);
  }

  @Test
  void aSourceThatReportsOnWeekdaysOnlyIsNoFinding() {
    GateDriver weekly = new GateDriver(3, 1_000_000);
    weekly.labelFactor = (source, _, labelDay) -> source != ISSUER ? 1 : labelDay % 7 < 5 ? 1.4 : 0;
    assertThat(weekly.playDays(150, 1, 1)).flatMap(Verdict::warnings).isEmpty();
  }

  @Test
  void labelsThatMatchNothingNeverLowerTheLevelUntilTheOperatorAccepts() {
    driver.issuerUnmatched = true;
    assertThat(driver.playDays(3, 1, 1).getLast().warnings())
        .anyMatch(warning -> warning.startsWith("feed_unmatched: source issuer"));
    Verdict verdict = driver.playDays(300, 0.1, 1).getLast();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
    assertThat(verdict.matchRates()).containsExactly(1.0, 0.0, 1.0);
    assertThat(verdict.notes()).containsKey("level_held");

    driver.acceptedCut = driver.day;
    assertThat(driver.playDays(30, 0.65, 1)).noneMatch(Verdict::acceptable);
    assertThat(driver.getServedLevel()).isCloseTo(0.65, within(0.01));
  }

  @ParameterizedTest
  @ValueSource(longs = {7500, FORTY_THOUSAND_A_SECOND})
  void lostLabelsKeepTheLevelHoweverSmallTheSteps(long paymentsPerDay) {
    GateDriver lossy = createWithHistory(4, paymentsPerDay);
    lossy.labelFactor = (source, _, _) -> source == ISSUER ? 0.4 : 1;
    for (int day = 1; day <= 120; day++) {
      Verdict verdict = lossy.playRound(1, Math.pow(0.99, day), 1);
      assertThat(lossy.getServedLevel()).isBetween(0.85, 1.1);
      assertThat(
              day < 10 || verdict.warnings().getFirst().startsWith("feed_changed: source issuer"))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractedLabelsKeepTheLevelAndNameTheirSource(boolean retractsPastLabels) {
    driver.playDays(10, 1, 1);
    driver.retractedShare = 1;
    if (retractsPastLabels) {
      driver.retractPastLabels(0, driver.day - 5);
    }
    for (int day = 1; day <= 120; day++) {
      Verdict verdict = driver.playRound(1, 0.12, 1);
      assertThat(driver.getServedLevel()).isBetween(day < 10 ? 0.6 : 0.9, 1.1);
      assertThat(
              day < 10 || verdict.warnings().getFirst().startsWith("feed_changed: source issuer"))
          .isTrue();
    }
  }

  @Test
  void aSteadyShareOfReversalsIsNoFinding() {
    GateDriver steady = new GateDriver(7, 7500);
    steady.retractedShare = 0.5;
    assertThat(steady.playDays(200, 1, 1)).flatMap(Verdict::warnings).isEmpty();
  }

  @Test
  void aRetractedFloodTakesTheModelsThatLearnedItWithIt() {
    GateDriver flooded = new GateDriver(8, 7500);
    flooded.labelFactor = (source, _, labelDay) -> source == ISSUER && labelDay == 80 ? 100 : 1;
    flooded.playRound(CHANGE_DAY, 3, 1);
    flooded.retractPastLabels(80, 81);
    flooded.playDays(3, 1, 1);
    assertThat(flooded.getServedLevel()).isCloseTo(1, within(0.05));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 2.5})
  void aFloodOfOtherLabelsKeepsTheLevelAndNamesItsSource(double level) {
    driver.otherLabelShare = 0.6;
    assertThat(driver.playDays(3, level, 1).getLast().warnings().getFirst())
        .startsWith("feed_changed: source issuer");
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void oneSourceCannotRaiseMostPaymentsAsIfTheyWereAnAttack() {
    driver.segmentPeriod = 2;
    driver.attackRate = 0.002;
    driver.playDays(15, 1, 0.2);
    driver.labelFactor =
        (source, _, labelDay) -> source == 0 && labelDay >= CHANGE_DAY + 15 ? 7 : 1;
    driver.attackRate = 0.1;
    driver.attackIsUncounted = true;
    assertThat(driver.playDays(5, 1, 10).getLast().holdReason()).startsWith("unsupported_move");
    assertThat(driver.getSegmentScore()).isCloseTo(0.002, within(0.001));
  }

  @Test
  void falseFraudLabelsCannotFlattenTheScoresUnderAHeldLevel() {
    driver.segmentPeriod = 10;
    driver.attackRate = 0.06;
    driver.playDays(15, 1, 6);
    driver.labelFactor =
        (source, _, labelDay) -> source == 0 && labelDay >= CHANGE_DAY + 15 ? 7 : 1;
    driver.playDays(2, 1, 6);
    assertThat(driver.playDays(5, 4, 2.5).getLast().holdReason()).startsWith("unsupported_move");
    assertThat(driver.getSegmentScore()).isCloseTo(0.06, within(0.01));
  }

  /** The risky segment's share of the frauds falls, but only the correction lowers its scores. */
  @Test
  void falseFraudLabelsElsewhereDoNotConfirmTheFallOfASegment() {
    learnRiskySegment(driver);
    startFalseLabels();
    driver.falseRate = 0.1;
    driver.playDays(10, 1, 8);
    assertThat(driver.playRound(1, 10, 2).holdReason()).startsWith("unsupported_move");
    assertThat(driver.getSegmentScore()).isCloseTo(0.075, within(0.01));
  }

  @Test
  void aConfirmedAttackDoesNotExcuseAFlattenedRanking() {
    learnRiskySegment(driver);
    startFalseLabels();
    driver.attackedRate = 0.5;
    driver.attackedFactor = 50;
    assertThat(driver.playDays(5, 4, 8).getLast().holdReason()).isNull();
    assertThat(driver.playRound(1, 4, 3.5).holdReason()).contains("between risky and safe");
  }

  @Test
  void falseFraudLabelsOnTheSafestPaymentsAreNoAttack() {
    driver.segmentPeriod = 4;
    driver.attackRate = 0.0005;
    driver.playDays(15, 1, 0.05);
    startFalseLabels();
    driver.playDays(3, 1, 0.05);
    driver.playDays(10, 1, 1);
    assertThat(0.75 * driver.getServedLevel() + 25 * driver.getSegmentScore()).isLessThan(0.85);
  }

  @Test
  void aLastingRiseThatContradictsTheRankingNeverBecomesTheBaseline() {
    learnRiskySegment(driver);
    startFalseLabels();
    driver.playDays(2, 1, 8);
    assertThat(driver.playDays(120, 4, 3.5)).allMatch(verdict -> verdict.candidate() == null);
  }

  @Test
  void aCorrectionCannotLowerASmallSegmentThatTheCandidateKeeps() {
    driver.segmentPeriod = 50;
    driver.attackRate = 0.04;
    driver.playDays(15, 1, 4);
    startFalseLabels();
    driver.playDays(2, 1, 4);
    driver.playDays(2, 4, 1);
    assertThat(driver.getSegmentScore()).isCloseTo(0.04, within(0.01));
  }

  @Test
  void anAddedFeatureDoesNotExcuseAFlattenedRanking() {
    learnRiskySegment(driver);
    startFalseLabels();
    driver.playDays(2, 1, 8);
    driver.restartWithAddedFeature();
    driver.attackedFactor = 5;
    assertThat(driver.playRound(1, 4, 8).holdReason()).isNull();
    assertThat(driver.playRound(1, 4, 3.5).holdReason()).contains("between risky and safe");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.55})
  void lostLabelsDoNotLowerASegmentThatOnlyTheirSourceReports(double segmentMove) {
    assertSegmentSurvivesLoss(0.8, segmentMove);
  }

  @Test
  void aTotalLossDoesNotLowerASegmentThatOnlyItsSourceReports() {
    assertSegmentSurvivesLoss(1, 0.1);
  }

  private void assertSegmentSurvivesLoss(double lostShare, double segmentMove) {
    GateDriver driver = createWithIssuerSegment();
    driver.issuerLostShare = lostShare;
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 1 - lostShare : 1;
    driver.playDays(40, 1, 5);

    driver.playDays(lostShare < 1 ? 1 : 111, 1, 5 * segmentMove);
    assertThat(driver.getSegmentScore()).isCloseTo(0.05, within(0.01));
  }

  @Test
  void aCorrectionCannotHalveASmallSegment() {
    driver.segmentPeriod = 50;
    driver.attackRate = 0.04;
    driver.playDays(15, 1, 4);
    startFalseLabels();
    driver.playDays(2, 1, 4);
    driver.playDays(2, 4, 1.7);
    assertThat(driver.getSegmentScore()).isGreaterThan(0.6 * 0.04);
  }

  @Test
  void retiringAWeakFeatureDoesNotExcuseAFlattenedRanking() {
    assertThat(flattenRankingAfterRetirement().holdReason()).contains("between risky and safe");
  }

  @Test
  void retiringAStrongFeatureDoesNotExcuseAFlattenedRanking() {
    driver.attackedRate = 0.3;
    driver.attackedFactor = 40;
    assertThat(flattenRankingAfterRetirement().holdReason()).isNotNull();
  }

  private Verdict flattenRankingAfterRetirement() {
    learnRiskySegment(driver);
    startFalseLabels();
    driver.playDays(2, 1, 8);
    driver.schema =
        new Schema(
            List.of(
                driver.schema.features().getFirst(),
                new Schema.Feature("attacked", FeatureType.BOOL, true)));
    return driver.playDays(3, 4, 3.5).getLast();
  }

  @Test
  void aSourceThatLosesLabelsCannotConfirmTheFallOfASegment() {
    GateDriver dominant = new GateDriver(9, 7500, 0.1, 0.8, 0.1);
    dominant.playRound(CHANGE_DAY, 1, 1);
    learnRiskySegment(dominant);
    dominant.issuerOmitsSegment = true;
    dominant.playDays(15, 1, 8);
    assertThat(dominant.playDays(100, 1, 1.6)).allMatch(verdict -> verdict.candidate() == null);

    dominant.attackRate = 0;
    assertThat(dominant.playDays(60, 1, 1).getLast().holdReason()).isNull();
  }

  @Test
  void labelsThatTheOtherPaymentsLoseAreNoAttackOnASegment() {
    driver.attackRate = 0.04;
    driver.playDays(15, 1, 4);
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 0.2 : 1;
    driver.attackRate = 0.2;
    driver.playDays(10, 1, 4);
    driver.playDays(5, 0.2, 20);
    assertThat(driver.getSegmentScore()).isCloseTo(0.04, within(0.01));
  }

  @Test
  void aSourceThatStartsToSendFraudLabelsIsNamedAndKeepsTheLevel() {
    GateDriver added = new GateDriver(11, 7500, 0.15, 0.4, 0.6);
    added.labelFactor = (source, _, labelDay) -> source != 0 ? 1 : labelDay < CHANGE_DAY ? 0 : 7;
    added.playRound(CHANGE_DAY, 1, 1);
    assertThat(added.playDays(5, 2, 1).getLast().warnings().getFirst())
        .startsWith("feed_changed: source customer");
    assertThat(added.getServedLevel()).isBetween(0.9, 1.1);
    added.playDays(100, 2, 1);
    assertThat(added.getServedLevel()).isBetween(0.9, 1.1);
    added.acceptedCut = added.day;
    assertThat(added.playRound(1, 2, 1).warnings()).isEmpty();
    assertThat(added.getServedLevel()).isCloseTo(1.9, within(0.15));
  }

  @Test
  void aFallOfAFifthOfTheLevelIsHeldWhileASourceLosesLabels() {
    driver.attackRate = 0.06;
    driver.playDays(15, 1, 6);
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 0.5 : 1;
    driver.playDays(10, 1, 6);
    assertThat(driver.playRound(1, 1, 1).holdReason()).contains("lowers the scores");
  }

  @Test
  void lostLabelsOfTheOnlySourceNeverLowerTheLevel() {
    GateDriver single = createWithOneSource();
    single.labelFactor = (_, _, _) -> 0.5;
    assertThat(single.playDays(4, 0.8, 1).getLast().warnings().getFirst())
        .startsWith("feed_changed: source issuer");
    for (int day = 0; day < 250; day++) {
      single.playRound(1, 0.5, 1);
      assertThat(single.getServedLevel()).isBetween(0.9, 1.1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlySourceConfirmsTheFallOfASegmentUnlessItsLateLabelsAreLostToo(boolean lost) {
    GateDriver single = new GateDriver(10, 7500, 0, 1, 0);
    single.segmentPeriod = 10;
    single.attackRate = 0.08;
    single.playRound(CHANGE_DAY, 1, 8);
    single.playDays(15, 1, 8);
    int changeDay = single.day;
    single.attackRate = 0;
    single.labelFactor = (_, eventDay, _) -> lost && eventDay < changeDay ? 0.55 : 1;
    single.playDays(7, 1, 8);
    assertThat(single.playDays(5, 1, 1).getLast().holdReason() != null).isEqualTo(lost);
  }

  @Test
  void aFallInFraudThatTheOnlySourceShowsPassesOnceItIsAccepted() {
    GateDriver single = createWithOneSource();
    single.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 0.4 : 1;
    single.playDays(90, 0.4, 1);
    assertThat(single.getServedLevel()).isBetween(0.9, 1.1);
    single.acceptedCut = single.day;
    assertThat(single.playDays(1, 0.4, 1).getLast().warnings()).isEmpty();
    assertThat(single.getServedLevel()).isCloseTo(0.4, within(0.01));
  }

  /** The issuer's delays of 1 to 8 days become 1 to 2. */
  @Test
  void fasterLabelsOfTheOnlySourceKeepTheLevel() {
    GateDriver single = createWithOneSource();
    single.labelFactor =
        (_, eventDay, labelDay) -> eventDay < CHANGE_DAY ? 1 : labelDay - eventDay <= 2 ? 4 : 0;
    single.playDays(2, 1, 1);
    for (int day = 0; day < 60; day++) {
      single.playRound(1, 4, 1);
      assertThat(single.getServedLevel()).isBetween(0.9, 1.1);
    }
  }

  @Test
  void aSurgeThatTheOnlySourceShowsPassesAsFarAsItsLabelsProveIt() {
    GateDriver single = createWithOneSource();
    single.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? 3 : 1;
    single.playDays(16, 3, 1);
    assertThat(single.getServedLevel()).isBetween(2.4, 3.1);
  }

  @Test
  void labelsThatOneSegmentLosesCannotMoveItsScoresToTheOthers() {
    driver.segmentPeriod = 10;
    driver.attackRate = 0.08;
    driver.playDays(15, 1, 8);
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 0.3 : 1;
    driver.playDays(5, 1, 8);
    assertThat(driver.playRound(1, 1, 4.4).holdReason()).startsWith("unsupported_move");
  }

  @Test
  void aSourceThatLongLacksLabelsIsNotTakenForTheEndOfAnAttack() {
    driver.segmentPeriod = 10;
    driver.attackRate = 0.08;
    driver.playDays(15, 1, 8);
    driver.labelFactor = (source, _, _) -> source == 2 ? 0 : 1;
    driver.playDays(20, 1, 8);
    assertThat(driver.playRound(1, 1, 1).holdReason()).startsWith("unsupported_move");
  }

  @Test
  void aRiseInOneSourceKeepsTheLevelUntilItIsAccepted() {
    driver.labelFactor =
        (source, eventDay, _) -> source == ISSUER && eventDay >= CHANGE_DAY ? 4 : 1;
    driver.playDays(1, 9, 1);
    assertThat(driver.getServedLevel()).isLessThan(1.6);
    driver.playDays(60, 9, 1);
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);

    driver.acceptedCut = driver.day;
    assertThat(driver.playDays(40, 2, 1)).allMatch(verdict -> verdict.warnings().isEmpty());
    assertThat(driver.getServedLevel()).isCloseTo(2, within(0.05));
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 0.3})
  void anEvenChangePassesOnceASecondSourceConfirmsIt(double factor) {
    driver.labelFactor = (_, eventDay, _) -> eventDay >= CHANGE_DAY ? factor : 1;
    driver.playDays(6, factor, 1);
    assertThat(driver.playDays(80, factor, 1)).allMatch(verdict -> verdict.notes().isEmpty());
  }

  @Test
  void anAttackOnASegmentPassesAtOnceEvenDuringAHold() {
    driver.attackIsUncounted = true;
    driver.attackRate = 0.4;
    assertThat(driver.playRound(1, 1, 50).notes()).isEmpty();
    driver.attackRate = 0;
    assertThat(driver.playRound(1, 1, 1).notes()).isEmpty();

    driver.issuerUnmatched = true;
    driver.playDays(5, 0.2, 1);
    driver.attackRate = 0.4;
    driver.playRound(1, 0.2, 50);
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
    assertThat(driver.getSegmentScore()).isGreaterThan(0.3);
  }

  @Test
  void aSegmentThatRisesWithoutItsFraudsCannotMultiplyTheMeanScore() {
    driver.playRound(1, 1, 100);
    assertThat(
            0.95 * driver.getServedLevel()
                + 0.05 * driver.getSegmentScore() / GateDriver.FRAUD_RATE)
        .isLessThan(1.6);
  }

  @ParameterizedTest
  @ValueSource(longs = {7500, FORTY_THOUSAND_A_SECOND})
  void aSurgeThatHasEndedLeavesNoFinding(long paymentsPerDay) {
    GateDriver surged = createWithHistory(6, paymentsPerDay);
    surged.labelFactor =
        (_, eventDay, _) -> eventDay >= CHANGE_DAY && eventDay < CHANGE_DAY + 30 ? 3 : 1;
    surged.playDays(8, 3, 1);
    assertThat(surged.playDays(22, 3, 1)).flatMap(Verdict::warnings).isEmpty();
    surged.playDays(10, 1, 1);
    assertThat(surged.playDays(100, 1, 1)).flatMap(Verdict::warnings).isEmpty();
  }

  @Test
  void holdsACandidateThatNoFactorMakesRight() {
    assertThat(driver.playRound(1, 1e9, 1).holdReason()).startsWith("unsupported_move");
    assertThat(driver.playRound(1, 1e-3, 1).holdReason()).startsWith("unsupported_move");
    assertThat(driver.getServedLevel()).isCloseTo(1, within(0.01));
  }

  @Test
  void overridingLabelsCannotShiftTheSegmentsAtAnUnchangedLevel() {
    learnRiskySegment(driver);
    driver.otherLabelShare = 0.6;
    driver.playDays(3, 1, 8);
    assertThat(driver.playRound(1, 0.6, 20).holdReason()).startsWith("unsupported_move");
  }

  @Test
  void anUnusedNewFeatureDoesNotEndTheCheckOfTheRanking() {
    learnRiskySegment(driver);
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    features.add(new Schema.Feature("unused", FeatureType.BOOL, false));
    driver.schema = new Schema(features);
    driver.otherLabelShare = 0.6;
    driver.playDays(3, 1, 8);
    assertThat(driver.playRound(1, 0.6, 20).holdReason()).startsWith("unsupported_move");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReferenceModelOfAnOldReleaseDoesNotSkewTheLevelOnceItsFeatureIsRetired(
      int daysUntilRetirement) {
    learnRiskySegment(driver);
    driver.restartFromOldRelease();
    driver.playDays(daysUntilRetirement, 1, 8);
    driver.schema =
        new Schema(
            List.of(
                new Schema.Feature("in_segment", FeatureType.BOOL, true),
                driver.schema.features().getLast()));
    driver.playRound(1, 1.7, 1);
    assertThat(driver.getServedLevel()).isCloseTo(1.7, within(0.05));
  }

  @Test
  void holdsAFirstModelThatIsFarAboveItsLabels() {
    GateDriver first = new GateDriver(12, 7500);
    assertThat(first.playRound(CHANGE_DAY, 1000, 1).holdReason()).startsWith("unsupported_move");
    assertThat(first.playRound(1, 1, 1).acceptable()).isFalse();
  }

  @Test
  void publishesWhileABlockedAttackHasMostOfThePayments() {
    driver.attackRate = 0.4;
    driver.playDays(2, 1, 66);
    driver.declinedMultiple = 2;
    assertThat(driver.playDays(20, 1, 66)).extracting(Verdict::holdReason).containsOnlyNulls();
    assertThat(driver.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void boundsTheLevelByTheApprovedPaymentsAlone() {
    driver.declinedMultiple = 2;
    driver.acceptedCut = 1;
    assertThat(driver.playDays(5, 1, 50).getLast().holdReason()).isNull();
    assertThat(driver.playRound(1, 1000, 50).holdReason()).contains("20 times too high");
  }

  @Test
  void aFallThatAWeeklyFileHasConfirmedStaysConfirmedUntilTheNextFile() {
    GateDriver weekly = new GateDriver(104, 20_000, 0.3, 0.45, 0);
    weekly.labelFactor =
        (source, eventDay, labelDay) -> {
          int delay = labelDay - eventDay;
          double fileFactor = labelDay % 7 == (CHANGE_DAY + 4) % 7 ? delay * delay / 4.0 : 0;
          return (eventDay >= CHANGE_DAY ? 0.4 : 1) * (source == ISSUER ? fileFactor : 1);
        };
    weekly.playRound(CHANGE_DAY, 1, 1);
    weekly.playDays(4, 0.4, 1);
    for (int day = 0; day < 8; day++) {
      weekly.playRound(1, 0.4, 1);
      assertThat(weekly.getServedLevel()).isLessThan(0.6);
    }
  }

  @Test
  void aLargeSegmentFallsOnlyOnceItsFraudsHave() {
    driver.attackRate = 0.4;
    driver.playDays(20, 1, 50);
    assertThat(driver.playRound(1, 1, 1).holdReason()).startsWith("unsupported_move");
    driver.attackRate = 0;
    assertThat(driver.playDays(5, 1, 1).getLast().holdReason()).isNull();
  }

  @Test
  void anUpgradeAfterARetirementKeepsAHold() {
    driver.schema =
        new Schema(
            List.of(
                driver.schema.features().getFirst(),
                new Schema.Feature("attacked", FeatureType.BOOL, true)));
    assertHoldSurvives(driver::restartFromOldRelease);
  }

  @Test
  void anImportOfMorePastPaymentsKeepsAHold() {
    assertHoldSurvives(driver::duplicatePastTraffic);
  }

  private void assertHoldSurvives(Runnable event) {
    driver.labelFactor =
        (source, _, labelDay) -> source == ISSUER && labelDay >= CHANGE_DAY ? 0.2 : 1;
    driver.playDays(10, 1, 1);
    event.run();
    driver.playDays(3, 0.2, 1);
    assertThat(driver.getServedLevel()).isBetween(0.85, 1.1);
  }

  @Test
  void aFileThatAdvancesItsWatermarkKeepsAHold() {
    GateDriver monthly = new GateDriver(13, 7500);
    monthly.chargebackWatermarkDay = 75;
    monthly.labelFactor =
        (source, _, labelDay) ->
            source == 2 && labelDay >= 75
                ? 0
                : source == ISSUER && labelDay >= CHANGE_DAY ? 0.2 : 1;
    monthly.playRound(CHANGE_DAY, 1, 1);
    monthly.playDays(5, 1, 1);
    monthly.labelFactor = (source, _, labelDay) -> source == ISSUER ? 0.2 : labelDay >= 75 ? 1 : 0;
    monthly.addPastLabels(2);
    monthly.chargebackWatermarkDay = Integer.MAX_VALUE;
    monthly.playDays(3, 0.2, 1);
    assertThat(monthly.getServedLevel()).isBetween(0.85, 1.1);
  }

  @Test
  void aLateBacklogReplacesAMatureReferenceModelWithoutAHold() {
    GateDriver late = new GateDriver(15, 7500, 0.02, 0.03, 0.95);
    int watermarkDay = CHANGE_DAY - 20;
    late.chargebackWatermarkDay = watermarkDay;
    late.labelFactor = (source, _, labelDay) -> source == 2 && labelDay >= watermarkDay ? 0 : 1;
    late.playRound(CHANGE_DAY, 0.4, 1);
    late.labelFactor = (_, _, labelDay) -> labelDay >= watermarkDay ? 1 : 0;
    late.addPastLabels(2);
    late.labelFactor = (_, _, _) -> 1;
    late.chargebackWatermarkDay = Integer.MAX_VALUE;

    late.playDays(3, 1, 1);

    assertThat(late.getServedLevel()).isCloseTo(1, within(0.02));
  }

  @Test
  void aLateBacklogReplacesAReferenceModelWithoutAHold() {
    GateDriver late = new GateDriver(15, 7500);
    late.chargebackWatermarkDay = 0;
    late.labelFactor = (source, _, _) -> source == 2 ? 0 : 1;
    late.playRound(CHANGE_DAY, 0.4, 1);
    late.labelFactor = (_, _, _) -> 1;
    late.addPastLabels(2);
    late.chargebackWatermarkDay = Integer.MAX_VALUE;

    late.playDays(3, 1, 1);

    assertThat(late.getServedLevel()).isCloseTo(1, within(0.02));
  }

  @Test
  void aTotalLossThatHasMaturedDoesNotLowerItsSegment() {
    GateDriver driver = createWithIssuerSegment();
    driver.issuerLostShare = 1;
    driver.labelFactor = (source, _, _) -> source == ISSUER ? 0 : 1;
    driver.playDays(150, 1, 5);

    driver.playRound(1, 1, 0.5);

    assertThat(driver.getSegmentScore()).isCloseTo(0.05, within(0.01));
  }

  @Test
  void aModelFromBeforeAFirstWatermarkIsNoMatureReferenceModel() {
    GateDriver late = new GateDriver(16, 7500);
    late.chargebackWatermarkDay = 0;
    late.playRound(CHANGE_DAY, 0.4, 1);
    late.chargebackWatermarkDay = Integer.MAX_VALUE;

    late.playDays(3, 1, 1);

    assertThat(late.getServedLevel()).isCloseTo(1, within(0.02));
  }

  @Test
  void theFirstModelAfterAFirstWatermarkBecomesTheReferenceModel() {
    GateDriver late = new GateDriver(16, 7500);
    late.chargebackWatermarkDay = 0;
    late.playRound(CHANGE_DAY, 0.4, 1);
    late.chargebackWatermarkDay = Integer.MAX_VALUE;
    late.playRound(1, 1, 1);
    late.issuerUnmatched = true;

    late.playDays(3, 0.2, 1);

    assertThat(late.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void aNewSourceOfFalseLabelsIsHeldBeforeAnotherSourcesFirstWatermark() {
    GateDriver late = new GateDriver(11, 7500, 0.15, 0.4, 0.6);
    late.chargebackWatermarkDay = 0;
    late.labelFactor = (source, _, labelDay) -> source != 0 ? 1 : labelDay < CHANGE_DAY ? 0 : 7;
    late.playRound(CHANGE_DAY, 1, 1);

    assertThat(late.playDays(5, 4, 1).getLast().warnings())
        .anyMatch(warning -> warning.startsWith("feed_changed: source customer"));
    assertThat(late.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void aFirstModelThatLostLabelsHaveSkewedIsCalibratedToTheEarlierLabels() {
    GateDriver lossy = new GateDriver(14, 7500);
    lossy.labelFactor =
        (source, _, labelDay) -> source == ISSUER && labelDay >= CHANGE_DAY - 5 ? 0.2 : 1;
    lossy.playRound(CHANGE_DAY, 0.2, 1);
    lossy.playDays(3, 0.7, 1);
    assertThat(lossy.getServedLevel()).isBetween(0.9, 1.1);
  }

  @Test
  void aLoadThatSendsItsLabelsAfterItsWatermarksIsNoHold() {
    GateDriver late = new GateDriver(5, 7500);
    late.labelFactor = (source, _, _) -> source == 2 ? 0 : 1;
    late.playRound(100, 0.5, 1);
    late.labelFactor = (_, _, _) -> 1;
    late.addPastLabels(2);
    assertThat(late.playDays(30, 1, 1)).noneMatch(Verdict::acceptable);
  }

  @Test
  void holdsAModelThatWouldForgetHighScoresThatGetNoLabels() {
    driver.attackRate = 0.4;
    driver.playRound(1, 1, 50);
    driver.segmentLabeled = false;
    driver.playDays(5, 1, 50);
    assertThat(driver.playRound(1, 1, 45).candidate()).isNotNull();
    assertThat(driver.playDays(60, 1, 5))
        .allMatch(
            verdict ->
                verdict.candidate() == null
                    && verdict.holdReason().startsWith("declined_labels_missing"));

    driver.segmentLabeled = true;
    assertThat(driver.playDays(2, 1, 5).getLast().warnings()).isEmpty();
    assertThat(driver.getSegmentScore()).isLessThan(0.1);
  }

  @Test
  void aBrokenSourceIsNotTakenForMissingDeclines() {
    driver.attackRate = 0.4;
    driver.playRound(1, 1, 50);
    driver.issuerUnmatched = true;
    driver.segmentLabeled = false;
    assertThat(driver.playDays(10, 1, 50))
        .flatMap(Verdict::warnings)
        .noneMatch(warning -> warning.startsWith("declined"));
  }

  @Test
  void anAttackThatHadLabelsIsForgottenWhenItEnds() {
    driver.attackRate = 0.4;
    driver.playDays(10, 1, 50);
    driver.segmentLabeled = false;
    driver.playDays(10, 1, 50);
    assertThat(driver.playDays(70, 1, 1)).flatMap(Verdict::warnings).isEmpty();
  }

  @Test
  void aRestoredGateGivesTheSameBytes() {
    GateDriver restarted = createWithHistory(1, 7500);
    driver.issuerUnmatched = restarted.issuerUnmatched = true;
    for (int day = 0; day < 20; day++) {
      restarted.restartGate();
      assertThat(restarted.playRound(1, 0.3, 20).candidate().artifact())
          .isEqualTo(driver.playRound(1, 0.3, 20).candidate().artifact());
    }
    assertThat(restarted.restartGate()).isEqualTo(driver.restartGate());
  }

  /** Makes a tenth of the payments eight times as risky, and the reference model knows it. */
  private static void learnRiskySegment(GateDriver driver) {
    driver.segmentPeriod = 10;
    driver.attackRate = 0.08;
    driver.playDays(15, 1, 8);
  }

  private void startFalseLabels() {
    driver.labelFactor = (source, _, _) -> source == 0 ? 7 : 1;
  }

  /** The issuer alone reports a segment that is five times as risky. */
  private static GateDriver createWithIssuerSegment() {
    GateDriver driver = new GateDriver(1, 7500);
    driver.issuerOwnsSegment = true;
    driver.attackRate = 0.05;
    driver.playRound(CHANGE_DAY, 1, 5);
    driver.playDays(15, 1, 5);
    return driver;
  }

  private static GateDriver createWithOneSource() {
    GateDriver driver = new GateDriver(10, 7500, 0, 1, 0);
    driver.playRound(CHANGE_DAY, 1, 1);
    return driver;
  }

  /** The history is loaded in one round. */
  private static GateDriver createWithHistory(long seed, long paymentsPerDay) {
    GateDriver driver = new GateDriver(seed, paymentsPerDay);
    driver.playRound(CHANGE_DAY, 1, 1);
    return driver;
  }
}
