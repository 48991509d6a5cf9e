package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.RetiredFeatures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeclinedOutcomesTest {
  private static final double FRAUD_RATE = 0.02;

  @Test
  void retiringAnIrrelevantFeatureIgnoresAPinnedModelsInflatedScores() {
    LearnerDriver driver = new LearnerDriver();
    List<TrainingChange> changes =
        driver.createChanges(20_000, _ -> FRAUD_RATE).stream()
            .map(DeclinedOutcomesTest::applyPinnedModel)
            .toList();
    driver.schema =
        new Schema(
            List.of(
                LearnerDriver.SCHEMA.features().getFirst(),
                new Schema.Feature("text", FeatureType.STRING, true)));

    assertThat(driver.trainRound(changes).candidate()).isNotNull();

    driver.schema = LearnerDriver.SCHEMA; // createRecord sets both features.
    assertThat(driver.computeMeanScore(_ -> {})).isCloseTo(FRAUD_RATE, withinPercentage(25));
  }

  @Test
  void ignoresAPinnedModelThatDeclinesByAFeatureThatTheLearnerLacks() {
    LearnerDriver driver = new LearnerDriver();
    driver.trainRound(driver.createChanges(20_000, _ -> FRAUD_RATE));
    List<TrainingChange> changes =
        driver.createChanges(20_000, _ -> FRAUD_RATE).stream()
            .map(change -> driver.random.nextInt(10) == 0 ? declinePayment(change, 0.7f) : change)
            .toList();

    assertThat(retireTextAndScore(driver, changes)).isCloseTo(FRAUD_RATE, withinPercentage(25));
  }

  @Test
  void keepsTheLevelIfAFixedRuleCausesMostDeclines() {
    assertLevelSurvivesRetirement(LearnerDriver.SCHEMA);
  }

  @Test
  void keepsTheLevelIfAnotherFeatureIsRestoredAtOnce() {
    assertLevelSurvivesRetirement(
        new Schema(
            List.of(
                new Schema.Feature("number", FeatureType.INT64, true),
                LearnerDriver.SCHEMA.features().getLast())));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 48})
  void keepsTheLevelAfterASecondRetirement(int gapHours) {
    LearnerDriver driver = new LearnerDriver();
    driver.trainRound(createDeclinedChanges(driver, 5000));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 20_000));

    driver.schema = createSchema(false, true);
    driver.trainRound(createDeclinedChanges(driver, 100));
    driver.advanceTime(gapHours * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 600));
    assertMeanScoreIsFraudRate(driver);

    driver.schema = createSchema(true, true);
    for (int round = 0; round < 2; round++) {
      driver.learner = Learner.restore(LearnerDriver.CONFIG, driver.learner.saveState());
      assertThat(driver.trainRound(createDeclinedChanges(driver, 100)).refitted()).isTrue();
      assertMeanScoreIsFraudRate(driver);
    }
  }

  @Test
  void anEarlierIrrelevantRetirementDoesNotRestoreTheLevelOfAnEndedAttack() {
    assertThat(retireBothAndScore(0, 0, 1500)).isCloseTo(0.01, withinPercentage(25));
  }

  @Test
  void keepsTheFirstFeaturesShareIfOnlyTheAttackOnTheSecondEnds() {
    assertThat(retireBothAndScore(4, 4, 1500))
        .isCloseTo(0.04 * 0.5 + 0.96 * 0.01, withinPercentage(25));
  }

  /** An attack that ends after its feature's retirement is a fall that only labels can show. */
  @Test
  void followsTheEndOfAttacksOnBothRetiredFeatures() {
    assertThat(retireBothAndScore(4, 0, 15_000)).isCloseTo(0.01, withinPercentage(25));
  }

  @Test
  @ExpectedToFail(
      value = "learning-111b: a fall that only 16 frauds show is not significant",
      withExceptions = AssertionError.class)
  void followsTheEndOfAttacksOnBothRetiredFeaturesWithin1500Payments() {
    assertThat(retireBothAndScore(4, 0, 1500)).isCloseTo(0.01, withinPercentage(25));
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30})
  void aSegmentWithoutLabelsKeepsItsScoreForSeveralRetentions(int daysPerRound) {
    LearnerDriver driver = new LearnerDriver();
    driver.trainRound(createDeclinedChanges(driver, 5000));
    for (int day = 0; day < 720; day += daysPerRound) {
      driver.advanceTime(daysPerRound * 24L * LearnerDriver.HOUR);
      driver.learner = Learner.restore(LearnerDriver.CONFIG, driver.learner.saveState());
      driver.trainRound(driver.learner, createDeclinedChanges(driver, 50 * daysPerRound), 0);
      assertThat(driver.computeMeanScore(record -> record.setString(1, "risky")))
          .as("day %d", day)
          .isBetween(0.35, 0.65);
    }
  }

  @Test
  void anImportedModelsDeclinesDoNotMakeEarlierDeclinesLegitimate() {
    LearnerDriver driver = new LearnerDriver();
    driver.schema =
        new Schema(
            List.of(
                new Schema.Feature(
                    "number", FeatureType.INT64, false, true, List.of(), null, false),
                LearnerDriver.SCHEMA.features().getLast()));
    List<TrainingChange> changes = new ArrayList<>();
    for (TrainingChange change :
        driver.createChanges(30_000, record -> drawRiskyText(driver, record) ? 0.2 : 0.01)) {
      PredictionRecord record = new PredictionRecord(driver.schema).decode(change.record());
      boolean isHistory = changes.size() < 29_000;
      boolean declined =
          record.getBits(0) >= 95
              || (isHistory && record.getString(1).equals("risky") && driver.random.nextInt(5) > 0);
      if (!isHistory) {
        Arrays.fill(record.derivedFeatures, Float.NaN);
        record.decision = Decisions.pack(!declined, declined ? 0 : 1);
      }
      changes.add(
          new TrainingChange(
              change.idHash(),
              change.eventTime(),
              1,
              record.encode(),
              null,
              change.before(),
              declined ? new Outcome[] {new Outcome(0, 0, 0)} : change.after()));
    }

    assertThat(driver.trainRound(changes).notes()).containsKey(RoundResult.IMPUTED_UNTIL_NOTE);
    assertThat(driver.computeMeanScore(record -> record.setString(1, "risky")))
        .isBetween(0.12, 0.3);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 80})
  void correctedLabelsLeaveNoTraceInRetainedScores(int declinedPercent) {
    assertThat(correctLabelsAndScore(declinedPercent, FRAUD_RATE, LearnerDriver.FRAUD))
        .isLessThan(2 * FRAUD_RATE);
  }

  @Test
  void correctionsThatAddFraudLeaveNoTraceInRetainedScores() {
    assertThat(correctLabelsAndScore(60, 0.4, new Outcome(0, 1, 0))).isBetween(0.35, 0.45);
  }

  /**
   * Gives a third of the approved payments of {@code text0} the label {@code wrongOutcome} for one
   * fit, and returns that segment's score after the correction.
   */
  private static double correctLabelsAndScore(
      int declinedPercent, double segmentRate, Outcome wrongOutcome) {
    LearnerDriver driver = new LearnerDriver();
    PredictionRecord decoded = new PredictionRecord(driver.schema);
    List<TrainingChange> changes = new ArrayList<>();
    List<TrainingChange> corrections = new ArrayList<>();
    for (int day = 0; day < 150; day++) {
      driver.advanceTime(24 * LearnerDriver.HOUR);
      for (TrainingChange change :
          driver.createChanges(
              200, record -> record.getString(1).equals("text0") ? segmentRate : FRAUD_RATE)) {
        int percentile =
            decoded.decode(change.record()).getString(1).equals("text0")
                ? driver.random.nextInt(100)
                : 100;
        if (percentile < declinedPercent) {
          changes.add(declinePayment(change, decoded.score));
        } else if (percentile < declinedPercent + (100 - declinedPercent) / 3) {
          TrainingChange mislabeled =
              new TrainingChange(
                  change.idHash(),
                  change.eventTime(),
                  1,
                  change.record(),
                  null,
                  change.before(),
                  new Outcome[] {wrongOutcome});
          changes.add(mislabeled);
          corrections.add(LearnerDriver.reviseChange(mislabeled, change.after()[0]));
        } else {
          changes.add(change);
        }
      }
    }
    driver.trainRound(changes);
    driver.trainRound(driver.learner, corrections, 0);
    return driver.computeMeanScore(record -> record.setString(1, "text0"));
  }

  @Test
  void manyBlockedSegmentsKeepTheirScoresBesideAPartlyDeclinedOne() {
    LearnerDriver driver = new LearnerDriver();
    PredictionRecord decoded = new PredictionRecord(driver.schema);
    ToDoubleFunction<PredictionRecord> drawProbability =
        record -> {
          if (driver.random.nextInt(10) > 0) {
            return 0.01;
          }
          record.setString(1, "risky" + driver.random.nextInt(12));
          return 0.5;
        };
    driver.trainRound(driver.createChanges(10_000, drawProbability));
    for (int day = 0; day < 300; day += 30) {
      driver.advanceTime(30 * 24L * LearnerDriver.HOUR);
      List<TrainingChange> changes = driver.createChanges(3000, drawProbability);
      changes.replaceAll(
          change ->
              decoded.decode(change.record()).score > 0.15
                      || (decoded.getString(1).equals("text0") && driver.random.nextBoolean())
                  ? declinePayment(change, decoded.score)
                  : change);
      driver.trainRound(driver.learner, changes, 0);
    }

    for (int index = 0; index < 12; index++) {
      String text = "risky" + index;
      assertThat(driver.computeMeanScore(record -> record.setString(1, text)))
          .as(text)
          .isGreaterThan(0.25);
    }
  }

  @Test
  @ExpectedToFail(
      value = "D9: a week's seven explored payments do not show the end of a merchant's attack",
      withExceptions = AssertionError.class)
  void aBlockedMerchantIsApprovedAWeekAfterItsAttackHasEnded() {
    assertThat(scoreBlockedMerchant(1, Policy.DEFAULT_EXPLORE_SHARE, 14, 21).getLast())
        .isLessThan(0.15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aBlockedMerchantIsApprovedFromThreeWeeksAfterItsAttackHasEnded(long seed) {
    assertThat(scoreBlockedMerchant(seed, Policy.DEFAULT_EXPLORE_SHARE, 14, 50).subList(35, 50))
        .allMatch(score -> score < 0.15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aBlockedMerchantStaysBlockedDuringItsAttack(long seed) {
    assertThat(scoreBlockedMerchant(seed, Policy.DEFAULT_EXPLORE_SHARE, 37, 37).subList(7, 37))
        .filteredOn(score -> score < 0.15)
        .hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void aBlockedMerchantKeepsItsScoreWithoutExploration() {
    assertThat(scoreBlockedMerchant(1, 0, 14, 42).getLast()).isGreaterThan(0.35);
  }

  /** Returns its score after each day. It has 20 payments a day, and is blocked from day 7 on. */
  private static List<Double> scoreBlockedMerchant(
      long seed, float exploreShare, int attackEndDay, int dayCount) {
    LearnerDriver driver = new LearnerDriver();
    Policy policy = new Policy(0.15f, 0, exploreShare, null);
    IdHasher drawHasher = Policy.createDrawHasher(seed);
    List<Double> scores = new ArrayList<>();
    for (int day = 0; day < dayCount; day++) {
      double merchantRate = day < attackEndDay ? 0.5 : FRAUD_RATE;
      driver.advanceTime(24 * LearnerDriver.HOUR);
      List<TrainingChange> changes =
          driver.createChanges(
              400,
              record -> record.getMerchantId().equals("merchant0") ? merchantRate : FRAUD_RATE);
      if (day >= 7) {
        changes.replaceAll(change -> applyPolicy(change, policy, drawHasher));
      }
      driver.trainRound(changes);
      PredictionRecord record = new PredictionRecord(driver.schema);
      record.setMerchantId("merchant0");
      record.setBits(0, 50);
      record.setString(1, "text0");
      driver.model.deriveFeatures(record);
      scores.add((double) driver.model.score(record));
    }
    return scores;
  }

  @Test
  void exploredPaymentsCorrectInflatedScoresOfDeclinedOnes() {
    LearnerDriver driver = new LearnerDriver();
    Policy policy = new Policy(0.15f, 0, Policy.DEFAULT_EXPLORE_SHARE, null);
    IdHasher drawHasher = Policy.createDrawHasher(1);
    List<TrainingChange> changes = new ArrayList<>();
    for (TrainingChange change : driver.createChanges(30_000, _ -> FRAUD_RATE)) {
      PredictionRecord record = new PredictionRecord(driver.schema).decode(change.record());
      record.setRequestId(Long.toString(change.idHash()));
      record.score = record.getString(1).equals("text0") ? 0.7f : (float) FRAUD_RATE;
      record.decision = policy.decidePayment(record, drawHasher);
      changes.add(
          new TrainingChange(
              change.idHash(),
              change.eventTime(),
              1,
              record.encode(),
              null,
              change.before(),
              Decisions.isApproval(record.decision)
                  ? change.after()
                  : new Outcome[] {new Outcome(0, 0, 0)}));
    }

    // The logged scores alone would give 0.156.
    assertThat(retireTextAndScore(driver, changes)).isBetween(0.015, 0.05);
  }

  @Test
  void keepsTheLevelAfterTwoInteractingFeaturesAreRetired() {
    LearnerDriver driver = new LearnerDriver();
    Predicate<PredictionRecord> drawRisk =
        record -> {
          boolean riskyText = driver.random.nextInt(5) == 0;
          record.setString(1, riskyText ? "risky" : "safe");
          return riskyText && record.getBits(0) < 20;
        };
    driver.trainRound(createDeclinedChanges(driver, 5000, drawRisk));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 20_000, drawRisk));
    driver.schema = createSchema(true, false);
    driver.trainRound(createDeclinedChanges(driver, 100, drawRisk));
    driver.advanceTime(6 * LearnerDriver.HOUR);
    driver.schema = createSchema(true, true);
    driver.trainRound(createDeclinedChanges(driver, 100, drawRisk));

    assertMeanScoreIsFraudRate(driver);
  }

  @Test
  void keepsTheLevelIfAFeatureIsBrieflyRestored() {
    LearnerDriver driver = new LearnerDriver();
    driver.trainRound(createDeclinedChanges(driver, 5000));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 20_000));
    driver.schema = createSchema(false, true);
    driver.trainRound(createDeclinedChanges(driver, 100));
    driver.advanceTime(30 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 600));

    driver.schema = createSchema(false, false);
    driver.trainRound(createDeclinedChanges(driver, 100));
    driver.trainRound(createDeclinedChanges(driver, 100));
    driver.schema = createSchema(false, true);
    driver.trainRound(createDeclinedChanges(driver, 100));

    assertMeanScoreIsFraudRate(driver);
  }

  /**
   * Retires {@code number} during an attack on {@code text}, which then ends. Retires {@code text}
   * two days later, and returns the mean score.
   *
   * @param numberPercent the share of risky numbers until the attack on {@code text} ends
   * @param laterNumberPercent their share after that
   * @param laterCount the number of payments from then until the second retirement
   */
  private static double retireBothAndScore(
      int numberPercent, int laterNumberPercent, int laterCount) {
    LearnerDriver driver = new LearnerDriver();
    Predicate<PredictionRecord> drawRisk =
        record -> drawRiskyText(driver, record) || record.getBits(0) < numberPercent;
    Predicate<PredictionRecord> drawLaterRisk = record -> record.getBits(0) < laterNumberPercent;
    driver.trainRound(createDeclinedChanges(driver, 5000, drawRisk));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, 20_000, drawRisk));
    driver.schema = createSchema(true, false);
    driver.trainRound(createDeclinedChanges(driver, 100, drawRisk));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    driver.trainRound(createDeclinedChanges(driver, laterCount, drawLaterRisk));
    driver.schema = createSchema(true, true);
    assertThat(driver.trainRound(createDeclinedChanges(driver, 100, drawLaterRisk)).refitted())
        .isTrue();
    return driver.computeMeanScore(record -> record.setMerchantId("new"));
  }

  private static Schema createSchema(boolean numberRetired, boolean textRetired) {
    return new Schema(
        List.of(
            new Schema.Feature("number", FeatureType.INT64, numberRetired),
            new Schema.Feature("text", FeatureType.STRING, textRetired)));
  }

  /**
   * Returns changes without the retired features, which are declined if their score is over 0.15.
   * The text {@code risky} has 4% of them and a fraud rate of 0.5, and the others one of 0.01.
   */
  private static List<TrainingChange> createDeclinedChanges(LearnerDriver driver, int count) {
    return createDeclinedChanges(driver, count, record -> drawRiskyText(driver, record));
  }

  /** The fraud rate is 0.5 where {@code drawRisk}, which may modify the record, is true. */
  private static List<TrainingChange> createDeclinedChanges(
      LearnerDriver driver, int count, Predicate<PredictionRecord> drawRisk) {
    Schema schema = driver.schema;
    PredictionRecord decoded = new PredictionRecord(schema);
    return driver
        .createChanges(
            count,
            record -> {
              // Unique merchants keep their volumes from showing the time.
              record.setMerchantId("merchant" + driver.random.nextLong());
              boolean risky = drawRisk.test(record);
              RetiredFeatures.decodeWithoutRetired(record, record.encode(), schema);
              return risky ? 0.5 : 0.01;
            })
        .stream()
        .map(
            change ->
                decoded.decode(change.record()).score > 0.15
                    ? declinePayment(change, decoded.score)
                    : change)
        .toList();
  }

  private static boolean drawRiskyText(LearnerDriver driver, PredictionRecord record) {
    boolean risky = driver.random.nextInt(25) == 0;
    if (risky) {
      record.setString(1, "risky");
    }
    return risky;
  }

  private static void assertMeanScoreIsFraudRate(LearnerDriver driver) {
    assertThat(driver.computeMeanScore(record -> record.setMerchantId("new")))
        .isCloseTo(0.04 * 0.5 + 0.96 * 0.01, withinPercentage(25));
  }

  private static void assertLevelSurvivesRetirement(Schema formerSchema) {
    LearnerDriver driver = new LearnerDriver();
    ToDoubleFunction<PredictionRecord> drawProbability =
        record -> {
          if (driver.random.nextInt(25) > 0) {
            return 0.01;
          }
          record.setString(1, "risky");
          return 0.5;
        };
    List<TrainingChange> history = driver.createChanges(5000, drawProbability);
    driver.schema = formerSchema;
    driver.trainRound(history);
    driver.schema = LearnerDriver.SCHEMA;
    driver.advanceTime(48 * LearnerDriver.HOUR);
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA);
    List<TrainingChange> changes =
        driver.createChanges(30_000, drawProbability).stream()
            .map(
                change ->
                    record.decode(change.record()).score > 0.15 || record.getBits(0) >= 90
                        ? declinePayment(change, record.score)
                        : change)
            .toList();

    assertThat(retireTextAndScore(driver, changes))
        .isCloseTo(0.04 * 0.5 + 0.96 * 0.01, withinPercentage(25));
  }

  /**
   * Returns the mean score after two fits without the feature {@code text}, and a restart between
   * them.
   */
  private static double retireTextAndScore(LearnerDriver driver, List<TrainingChange> changes) {
    driver.schema =
        new Schema(
            List.of(
                LearnerDriver.SCHEMA.features().getFirst(),
                new Schema.Feature("text", FeatureType.STRING, true)));
    driver.trainRound(changes.subList(0, changes.size() / 2));
    driver.learner = Learner.restore(LearnerDriver.CONFIG, driver.learner.saveState());
    assertThat(driver.trainRound(changes.subList(changes.size() / 2, changes.size())).refitted())
        .isTrue();
    driver.schema = LearnerDriver.SCHEMA;
    return driver.computeMeanScore(_ -> {});
  }

  private static TrainingChange applyPolicy(
      TrainingChange change, Policy policy, IdHasher drawHasher) {
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA).decode(change.record());
    record.setRequestId(Long.toString(change.idHash()));
    record.decision = policy.decidePayment(record, drawHasher);
    return new TrainingChange(
        change.idHash(),
        change.eventTime(),
        1,
        record.encode(),
        null,
        change.before(),
        Decisions.isApproval(record.decision)
            ? change.after()
            : new Outcome[] {new Outcome(0, 0, 0)});
  }

  private static TrainingChange declinePayment(TrainingChange change, float score) {
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA).decode(change.record());
    record.score = score;
    return new TrainingChange(
        change.idHash(),
        change.eventTime(),
        1,
        record.encode(),
        null,
        change.before(),
        new Outcome[] {new Outcome(0, 0, 0)});
  }

  /** Declines a payment with a score of 0.7 if its feature {@code number} is 90 or more. */
  private static TrainingChange applyPinnedModel(TrainingChange change) {
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA);
    record.decode(change.record());
    boolean declined = record.getBits(0) >= 90;
    record.score = declined ? 0.7f : (float) FRAUD_RATE;
    return new TrainingChange(
        change.idHash(),
        change.eventTime(),
        1,
        record.encode(),
        null,
        change.before(),
        declined ? new Outcome[] {new Outcome(0, 0, 0)} : change.after());
  }
}
