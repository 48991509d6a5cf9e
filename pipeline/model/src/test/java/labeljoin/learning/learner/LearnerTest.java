package labeljoin.learning.learner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.model.Forest;
import org.junit.jupiter.api.Test;

class LearnerTest {
  private final LearnerDriver driver = new LearnerDriver();

  private static double computeThresholdRisk(PredictionRecord record) {
    return record.getBits(0) >= 90 ? 0.5 : 0.01;
  }

  @Test
  void learnsAThresholdFromAThousandRows() {
    driver.trainRound(driver.createChanges(1000, LearnerTest::computeThresholdRisk));
    assertThat(driver.computeMeanScore(record -> record.setBits(0, 95)))
        .isCloseTo(0.5, within(0.15));
    assertThat(driver.computeMeanScore(record -> record.setBits(0, 50))).isLessThan(0.03);
  }

  @Test
  void doesNotShrinkAStrongEffectInASmallSample() {
    driver.trainRound(driver.createChanges(2000, LearnerTest::computeThresholdRisk));
    assertThat(driver.computeMeanScore(record -> record.setBits(0, 50)))
        .isCloseTo(0.01, within(0.005));
  }

  @Test
  void separatesLargeIntegersThatDifferByOne() {
    driver.trainRound(
        driver.createChanges(
            4000,
            record -> {
              record.setBits(0, Long.MAX_VALUE - record.getBits(0) % 2);
              return record.getBits(0) == Long.MAX_VALUE ? 0.4 : 0.02;
            }));
    assertThat(driver.computeMeanScore(record -> record.setBits(0, Long.MAX_VALUE)))
        .isCloseTo(0.4, within(0.05));
  }

  @Test
  void learnsAnInteractionWithoutMarginalEffects() {
    driver.trainRound(
        driver.createChanges(
            10_000,
            record -> {
              record.setString(1, record.getBits(0) % 2 == 0 ? "even" : "odd");
              record.setBits(0, record.getBits(0) / 50);
              return record.getString(1).equals("even") == (record.getBits(0) == 0) ? 0.3 : 0.01;
            }));
    assertThat(
            driver.computeMeanScore(
                record -> {
                  record.setString(1, "even");
                  record.setBits(0, 0);
                }))
        .isCloseTo(0.3, within(0.05));
  }

  @Test
  void learnsManyEffectsThatAreTooWeakForASignificanceTest() {
    driver.schema =
        new Schema(
            Stream.concat(
                    driver.schema.features().stream(),
                    IntStream.range(0, 60)
                        .mapToObj(
                            index -> new Schema.Feature("flag" + index, FeatureType.BOOL, false)))
                .toList());
    ToDoubleFunction<PredictionRecord> drawRisk =
        record -> {
          double margin = -2.5;
          for (int index = 2; index < record.getFeatureCount(); index++) {
            record.setBits(index, driver.random.nextInt(2));
            margin += 0.2 * record.getBits(index) - 0.1;
          }
          return Observations.computeSigmoid(margin);
        };
    driver.trainRound(driver.createChanges(8000, drawRisk));
    double error = 0;
    double constantError = 0;
    for (int index = 0; index < 5000; index++) {
      PredictionRecord record = driver.createRecord();
      double risk = drawRisk.applyAsDouble(record);
      driver.model.deriveFeatures(record);
      error += Math.pow(driver.model.score(record) - risk, 2);
      constantError += Math.pow(0.094 - risk, 2);
    }
    assertThat(error / constantError).isLessThan(0.7);
  }

  @Test
  void learnsAStringWithThousandsOfValues() {
    driver.trainRound(
        driver.createChanges(
            50_000,
            record -> {
              int value = driver.random.nextInt(2000);
              record.setString(1, "card" + value);
              return value < 200 ? 0.4 : 0.01;
            }));
    assertThat(
            driver.computeMeanScore(
                record -> record.setString(1, "card" + driver.random.nextInt(200))))
        .isGreaterThan(0.25);
    assertThat(
            driver.computeMeanScore(
                record -> record.setString(1, "card" + driver.random.nextInt(200, 2000))))
        .isLessThan(0.03);
  }

  @Test
  void learnsAFeatureThatIsAddedLater() {
    driver.trainRound(driver.createChanges(5000, _ -> 0.05));
    Schema originalSchema = driver.schema;
    driver.schema =
        new Schema(
            Stream.concat(
                    originalSchema.features().stream(),
                    Stream.of(new Schema.Feature("added", FeatureType.BOOL, false)))
                .toList());
    driver.trainRound(
        driver.createChanges(
            5000,
            record -> {
              record.setBits(2, record.getBits(0) % 10 == 0 ? 1 : 0);
              return record.getBits(2) == 1 ? 0.5 : 0;
            }));
    assertThat(driver.computeMeanScore(record -> record.setBits(2, 1))).isGreaterThan(0.35);
    driver.schema = originalSchema;
    assertThat(driver.computeMeanScore(_ -> {})).isBetween(0.0, 0.2);
  }

  @Test
  void reportsTheFraudRateOfTheNewestDay() {
    driver.trainRound(driver.createChanges(20_000, LearnerTest::computeThresholdRisk));
    driver.advanceTime(48 * LearnerDriver.HOUR);
    RoundResult result =
        driver.trainRound(
            driver.createChanges(
                10_000,
                record -> {
                  record.setBits(0, record.getBits(0) % 90);
                  return computeThresholdRisk(record);
                }));
    assertThat(result.observedFraudRate()).isCloseTo(0.01, within(0.003));
  }

  @Test
  void scoresAllOfABlockedAttackHigh() {
    assertThat(blockAttackAndListApprovedPayments()).isEmpty();
  }

  @Test
  void aNewFeatureKeepsTheMeanScoreOfPaymentsWithAndWithoutIt() {
    assertThat(addFeatureAndScoreItsRiskyValue(2)).isGreaterThan(0.1);
  }

  @Test
  void learnsANewFeatureFromItsFirst300Rows() {
    assertThat(addFeatureAndScoreItsRiskyValue(1)).isGreaterThan(0.1);
  }

  /** Also checks the mean score, with and without the feature, after each round of 300 rows. */
  private double addFeatureAndScoreItsRiskyValue(int roundCount) {
    driver.trainRound(driver.createChanges(40_000, _ -> 0.03));
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    features.add(new Schema.Feature("risky", FeatureType.BOOL, false));
    driver.schema = new Schema(features);
    driver.advanceTime(24 * LearnerDriver.HOUR);
    Consumer<PredictionRecord> setFeature =
        record -> record.setBits(2, driver.random.nextInt(10) == 0 ? 1 : 0);
    for (int round = 0; round < roundCount; round++) {
      RoundResult result =
          driver.trainRound(
              driver.createChanges(
                  300,
                  record -> {
                    setFeature.accept(record);
                    return record.getBits(2) == 1 ? 0.25 : 0.005;
                  }));
      assertThat(result.refitted()).isTrue();
      assertThat(driver.computeMeanScore(setFeature) / 0.03).isBetween(0.75, 1.25);
      assertThat(driver.computeMeanScore(_ -> {}) / 0.03).isBetween(0.75, 1.25);
    }
    return driver.computeMeanScore(record -> record.setBits(2, 1));
  }

  private List<PredictionRecord> blockAttackAndListApprovedPayments() {
    driver.trainRound(driver.createChanges(5000, _ -> 0.01));
    IntStream.range(0, 6).forEach(_ -> trainOnDeclinedAttack());
    return new ArrayList<>(
        Stream.generate(driver::createRecord)
            .limit(5000)
            .filter(record -> record.getString(1).equals("text0") && !isDeclined(record))
            .toList());
  }

  private void trainOnDeclinedAttack() {
    driver.advanceTime(24 * LearnerDriver.HOUR);
    List<TrainingChange> changes =
        driver.createChanges(600, record -> record.getString(1).equals("text0") ? 0.9 : 0.01);
    for (TrainingChange change : changes) {
      if (new PredictionRecord(driver.schema).decode(change.record()).score > 0.2) {
        change.after()[0] = new Outcome(0, 0, 0);
      }
    }
    driver.trainRound(changes);
  }

  private boolean isDeclined(PredictionRecord record) {
    driver.model.deriveFeatures(record);
    return driver.model.score(record) > 0.2;
  }

  @Test
  void ignoresALogOnlyFeature() {
    driver.schema =
        new Schema(
            List.of(
                new Schema.Feature("number", FeatureType.INT64, false, true),
                new Schema.Feature("text", FeatureType.STRING, false, true)));
    driver.trainRound(
        driver.createChanges(
            5000, record -> record.getBits(0) < 10 || record.getString(1).equals("text0") ? 1 : 0));
    PredictionRecord record = driver.createRecord();
    record.setBits(0, 50);
    record.setString(1, "text1");
    float legitScore = driver.model.score(record);
    record.setBits(0, 0);
    record.setString(1, "text0");
    assertThat(driver.model.score(record)).isEqualTo(legitScore).isGreaterThan(0.1f);
  }

  @Test
  void derivesAMerchantsStatistics() {
    driver.trainRound(
        driver.createChanges(
            10_000, record -> record.getMerchantId().equals("merchant3") ? 0.35 : 0));
    PredictionRecord record = driver.createRecord();
    record.setMerchantId("merchant3");
    driver.model.deriveFeatures(record);
    assertThat(record.derivedFeatures).containsExactly(256, 0.25f);
    assertThat(driver.model.score(record)).isCloseTo(0.35f, within(0.07f));
    record.setMerchantId("unknown");
    driver.model.deriveFeatures(record);
    assertThat(record.derivedFeatures).containsExactly(0, 0);
  }

  @Test
  void servesNewFraudThroughTheOverlayWithoutANewBaseTable() {
    RoundResult first = driver.trainRound(driver.createChanges(1000, _ -> 0));
    RoundResult second =
        driver.trainRound(
            driver.createChanges(
                1,
                record -> {
                  record.setMerchantId("merchant3");
                  return 1;
                }));
    assertThat(second.candidate().tables())
        .hasSize(2)
        .endsWith(first.candidate().tables().getFirst());
    PredictionRecord record = driver.createRecord();
    record.setMerchantId("merchant3");
    driver.model.deriveFeatures(record);
    assertThat(record.derivedFeatures[1]).isPositive();
  }

  @Test
  void correctedLabelsLeaveNoTrace() {
    List<TrainingChange> changes = driver.createChanges(3000, LearnerTest::computeThresholdRisk);
    List<TrainingChange> negatives =
        changes.stream().filter(change -> change.after()[0].label() == 0).toList();
    List<TrainingChange> errors =
        negatives.stream()
            .limit(100)
            .map(change -> LearnerDriver.reviseChange(change, LearnerDriver.FRAUD))
            .toList();
    PredictionRecord record = driver.createRecord();
    driver.trainRound(changes);
    float expectedScore = driver.model.score(record);
    driver.trainRound(errors);
    assertThat(driver.model.score(record)).isNotEqualTo(expectedScore);
    driver.trainRound(
        errors.stream()
            .map(change -> LearnerDriver.reviseChange(change, Outcome.UNLABELED))
            .toList());
    assertThat(driver.model.score(record)).isEqualTo(expectedScore);
  }

  @Test
  void restoredLearnerContinuesToTheSameBytes() {
    // Enough rows that both classes are thinned.
    driver.trainRound(driver.createChanges(100_000, record -> record.getBits(0) / 200.0));
    byte[] state = driver.learner.saveState();
    Learner restored = Learner.restore(LearnerDriver.CONFIG, state);
    assertThat(restored.saveState()).isEqualTo(state);
    List<TrainingChange> changes = driver.createChanges(30_000, LearnerTest::computeThresholdRisk);
    assertThat(driver.trainRound(restored, changes).candidate().artifact())
        .isEqualTo(driver.trainRound(changes).candidate().artifact());
    assertThat(restored.saveState()).isEqualTo(driver.learner.saveState());
  }

  @Test
  void stateIsBounded() {
    for (int round = 0; round < 3; round++) {
      RoundResult result = driver.trainRound(driver.createChanges(100_000, _ -> 0.2));
      assertThat(Integer.parseInt(result.notes().get("sampled_row_count"))).isLessThan(80_000);
    }
    assertThat(driver.computeMeanScore(_ -> {})).isCloseTo(0.2, within(0.01));
  }

  @Test
  void hasNoCandidateBeforeTheMinimumOfExamples() {
    assertThat(driver.trainRound(List.of()).candidate()).isNull();
    RoundResult result =
        driver.trainRound(driver.createChanges(Learner.MIN_EXAMPLE_COUNT - 1, _ -> 0.5));
    assertThat(result.candidate()).isNull();
    assertThat(result.refusalReason()).startsWith("too_few_examples: 99 ");
    assertThat(driver.trainRound(driver.createChanges(1, _ -> 0)).refitted()).isTrue();
  }

  @Test
  void forgetsRecordsAfterTheRetentionWithoutAFit() {
    driver.trainRound(
        driver.createChanges(
            500,
            record -> {
              record.setString(1, "card fingerprint");
              return 0.1;
            }));
    assertThat(driver.learner.saveState()).asString(ISO_8859_1).contains("card fingerprint");
    driver.advanceTime(LearnerDriver.CONFIG.retentionMillis());
    assertThat(driver.trainRound(List.of()).refitted()).isFalse();
    assertThat(driver.learner.saveState()).asString(ISO_8859_1).doesNotContain("card fingerprint");
  }

  @Test
  void trainsWithoutUsableExamples() {
    List<TrainingChange> frauds = driver.createChanges(Learner.MIN_EXAMPLE_COUNT, _ -> 1);
    assertThat(driver.trainRound(frauds).refusalReason()).isNull();
    RoundResult result =
        driver.trainRound(
            frauds.stream()
                .map(change -> LearnerDriver.reviseChange(change, new Outcome(0, 0, 0)))
                .toList());
    assertThat(result.refusalReason()).isNull();
    assertThat(result.refitted()).isFalse();
  }

  @Test
  void attackPassesTheGate() {
    driver.trainRound(driver.createChanges(40_000, LearnerTest::computeThresholdRisk));
    RoundResult result =
        driver.trainRound(
            driver.createChanges(
                2000, record -> record.getBits(0) < 10 ? 0.8 : computeThresholdRisk(record)));
    assertThat(result.refusalReason()).isNull();
    assertThat(driver.computeMeanScore(record -> record.setBits(0, 5))).isGreaterThan(0.6);
  }

  @Test
  void attackRaisesSafePaymentsAsFarAsRiskyOnes() {
    ToDoubleFunction<PredictionRecord> baseRisk =
        record -> StrictMath.pow(2, record.getBits(0) / 10.0) / 4000;
    driver.trainRound(driver.createChanges(40_000, baseRisk));
    driver.trainRound(
        driver.createChanges(
            1000,
            record ->
                baseRisk.applyAsDouble(record) + (record.getString(1).equals("text0") ? 0.4 : 0)));
    assertThat(
            driver.computeMeanScore(
                record -> {
                  record.setBits(0, 0);
                  record.setString(1, "text0");
                }))
        .isGreaterThan(0.2);
  }

  @Test
  void learnsANewPatternsRateAndBoundsAndForgetsItAfterItEnds() {
    ToDoubleFunction<PredictionRecord> baseRisk =
        record -> StrictMath.pow(2, record.getBits(0) / 20.0) / 1000;
    Consumer<PredictionRecord> moveInside =
        record -> {
          record.setBits(0, driver.random.nextInt(30));
          record.setString(1, "text0");
        };
    driver.trainRound(driver.createChanges(40_000, baseRisk));
    RoundResult result =
        driver.trainRound(
            driver.createChanges(
                3000,
                record ->
                    record.getBits(0) < 30 && record.getString(1).equals("text0")
                        ? 0.4
                        : baseRisk.applyAsDouble(record)));

    assertThat(driver.computeMeanScore(moveInside)).isCloseTo(0.4, within(0.1));
    assertThat(driver.computeMeanScore(moveInside.andThen(record -> record.setBits(0, 40))))
        .isLessThan(0.01);
    assertThat(result.notes()).containsEntry("pattern_count", "1");

    driver.trainRound(driver.createChanges(1000, baseRisk));
    assertThat(driver.computeMeanScore(moveInside)).isLessThan(0.01);
  }

  @Test
  void findsNoPatternWhereOnlyTheLegitimatePaymentsHavePaused() {
    for (double legitimateShare : new double[] {0.2, 0}) {
      RoundResult result =
          driver.trainRound(
              driver.createChanges(
                  6000,
                  record -> {
                    double draw = driver.random.nextDouble();
                    if (draw < 0.01 + legitimateShare) {
                      record.setString(1, "periodic");
                    }
                    return draw < 0.01 ? 1 : 0.002;
                  }));
      assertThat(result.notes()).containsEntry("pattern_count", "0");
    }
  }

  @Test
  void findsNoPatternInAStationaryStream() {
    for (int round = 0; round < 10; round++) {
      assertThat(
              driver
                  .trainRound(driver.createChanges(3000, LearnerTest::computeThresholdRisk))
                  .notes())
          .containsEntry("pattern_count", "0");
    }
  }

  @Test
  void gateRefusesAWorseCandidateUntilItsLabelsAreCorrected() {
    List<TrainingChange> changes = driver.createChanges(30_000, LearnerTest::computeThresholdRisk);
    driver.trainRound(changes);
    // Inverts the labels that the trees are fitted to, and leaves the held-out ones right.
    Holdout everyHoldout = new Holdout(0.2, 0.2);
    List<TrainingChange> inverted =
        changes.stream()
            .filter(
                change ->
                    !everyHoldout.containsRow(
                        new SampledRow(
                            0,
                            change.idHash(),
                            change.record(),
                            0,
                            1,
                            0,
                            0,
                            0,
                            0,
                            1,
                            1,
                            0,
                            0,
                            false)))
            .map(
                change ->
                    LearnerDriver.reviseChange(
                        change, new Outcome(1 - change.after()[0].label(), 1, 0)))
            .toList();
    RoundResult result = driver.trainRound(inverted);
    assertThat(result.candidate()).isNull();
    assertThat(result.refusalReason()).startsWith("worse_than_constant: ");
    result = driver.trainRound(driver.createChanges(900, LearnerTest::computeThresholdRisk));
    assertThat(result.candidate()).isNull();
    result =
        driver.trainRound(
            inverted.stream()
                .map(change -> LearnerDriver.reviseChange(change, change.before()[0]))
                .toList());
    assertThat(result.refitted()).isTrue();
  }

  /**
   * The former model has seen the later frauds of these merchants, and the next must forget them.
   */
  @Test
  void publishesEveryFitWhileTheCompromisedMerchantsChange() {
    for (int day = 0; day < 8; day++) {
      int firstMerchant = 30 * day;
      RoundResult result =
          driver.trainRound(
              driver.createChanges(
                  6000,
                  record -> {
                    int merchant = driver.random.nextInt(600);
                    record.setMerchantId("m" + merchant);
                    return merchant >= firstMerchant && merchant < firstMerchant + 60 ? 0.9 : 0.002;
                  }));
      assertThat(result.refitted()).isTrue();
      driver.advanceTime(22 * LearnerDriver.HOUR);
    }
  }

  @Test
  void fitsALastLabelAtOnceAlthoughFitsArePostponed() {
    List<TrainingChange> changes = driver.createChanges(20_000, LearnerTest::computeThresholdRisk);
    driver.trainRound(changes);
    // The cuts' time stands still, so these rounds earn no work credit.
    int roundCount = 0;
    while (driver.trainRound(List.of(changes.get(roundCount))).refitted()) {
      assertThat(++roundCount).isLessThan(1000);
    }
    TrainingChange lastLabel = LearnerDriver.reviseChange(changes.getLast(), LearnerDriver.FRAUD);
    assertThat(driver.trainRound(driver.learner, List.of(lastLabel), 0).refitted()).isTrue();
  }

  @Test
  void learnsTheFullSizeOfAStrongEffect() {
    List<TrainingChange> changes = driver.createChanges(1900, LearnerTest::computeThresholdRisk);
    driver.trainRound(changes);
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA);
    double riskyRate =
        changes.stream()
            .filter(change -> record.decode(change.record()).getBits(0) >= 90)
            .mapToInt(change -> change.after()[0].label())
            .average()
            .orElseThrow();
    assertThat(driver.computeMeanScore(risky -> risky.setBits(0, 95)))
        .isCloseTo(riskyRate, within(0.02));
  }

  @Test
  void gateAlwaysRefusesNonFiniteWeights() {
    Forest forest =
        new Forest(
            0,
            List.of(),
            new int[] {0},
            new int[] {Forest.LEAF},
            new long[1],
            new long[1],
            new int[1],
            new float[] {Float.NaN});
    assertThat(QualityGate.findRefusalReason(forest, new Observations(0), 0))
        .startsWith("non_finite_weights: ");
  }

  @Test
  void sampleShiftFollowsTheTraffic() {
    CutSummary cut = new CutSummary(1, LearnerDriver.HOUR, new long[1], new double[1], new long[1]);
    assertThat(
            LongStream.of(10, 40_000, 1_000_000)
                .mapToInt(
                    perSecond ->
                        driver.learner.chooseSampleShift(
                            cut,
                            new JoinActivity(
                                900 * perSecond, new long[1], new long[1], List.of()))))
        .containsExactly(0, 4, 6);
  }
}
