package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MissingValuesTest {
  private static final int NUMBER = 0;
  private static final int TEXT = 1;

  /** The mean of {@link #computeRisk}. */
  private static final double FRAUD_RATE = (0.1 * 0.1 + 0.9 * 0.005) * (0.2 * 6 + 0.8);

  private final LearnerDriver driver = new LearnerDriver();

  private static double computeRisk(PredictionRecord record) {
    return (record.getBits(NUMBER) >= 90 ? 0.1 : 0.005)
        * (record.getString(TEXT).equals("text0") ? 6 : 1);
  }

  private static ToDoubleFunction<PredictionRecord> applyAfterRisk(
      Consumer<PredictionRecord> fault) {
    return record -> {
      double risk = computeRisk(record);
      fault.accept(record);
      return risk;
    };
  }

  private static Consumer<PredictionRecord> ignoreRisk(
      ToDoubleFunction<PredictionRecord> drawRisk) {
    return record -> {
      var _ = drawRisk.applyAsDouble(record);
    };
  }

  private void assertMeanScoreIsKept(Consumer<PredictionRecord> fault) {
    assertThat(driver.computeMeanScore(fault) / FRAUD_RATE).isBetween(0.8, 1.25);
  }

  @Test
  void aValueThatWasNeverMissingScoresAsItsExpectation() {
    driver.trainRound(driver.createChanges(20_000, MissingValuesTest::computeRisk));
    assertMeanScoreIsKept(record -> record.setMissing(NUMBER));
    assertMeanScoreIsKept(record -> record.setMissing(TEXT));
    assertMeanScoreIsKept(PredictionRecord::clearFeatures);
    assertThat(
            driver.computeMeanScore(
                record -> {
                  record.setMissing(NUMBER);
                  record.setString(TEXT, "text0");
                }))
        .isCloseTo(6 * (0.1 * 0.1 + 0.9 * 0.005), within(0.025));
  }

  @Test
  void unseenAndNewCategoriesScoreAsTheExpectation() {
    Consumer<PredictionRecord> rename =
        record -> record.setString(TEXT, "new_" + record.getString(TEXT));
    driver.trainRound(driver.createChanges(20_000, MissingValuesTest::computeRisk));
    assertMeanScoreIsKept(rename);
    driver.trainRound(driver.createChanges(50, applyAfterRisk(rename)));
    assertMeanScoreIsKept(rename);
  }

  @Test
  void labelsOverrideThePriorOfANewCategory() {
    driver.trainRound(driver.createChanges(20_000, MissingValuesTest::computeRisk));
    driver.trainRound(
        driver.createChanges(
            5000,
            record -> {
              record.setString(TEXT, "text" + driver.random.nextInt(6));
              return computeRisk(record);
            }));
    assertThat(driver.computeMeanScore(record -> record.setString(TEXT, "text5")))
        .isCloseTo(FRAUD_RATE / 2, within(0.006));
  }

  private double drawGuestRisk(PredictionRecord record, int featureIndex) {
    boolean guest = driver.random.nextInt(10) == 0;
    if (guest) {
      record.setMissing(featureIndex);
    }
    return guest ? 0.4 : 0.01;
  }

  @ParameterizedTest
  @ValueSource(ints = {NUMBER, TEXT})
  void anOutageOfAFeatureWithPredictiveAbsenceKeepsTheMeanScore(int featureIndex) {
    ToDoubleFunction<PredictionRecord> drawRisk = record -> drawGuestRisk(record, featureIndex);
    Consumer<PredictionRecord> clear = record -> record.setMissing(featureIndex);
    ToDoubleFunction<PredictionRecord> drawOutageRisk =
        record -> {
          clear.accept(record);
          return drawRisk.applyAsDouble(record);
        };

    // The rounds precede an outage, have its first rows, and follow its end.
    for (int round = 0; round < 3; round++) {
      RoundResult result =
          driver.trainRound(
              driver.createChanges(
                  List.of(10_000, 100, 1000).get(round), round == 1 ? drawOutageRisk : drawRisk));

      assertThat(driver.computeMeanScore(clear) / 0.049).isBetween(0.8, 1.25);
      assertThat(driver.computeMeanScore(ignoreRisk(drawRisk)) / 0.049).isBetween(0.8, 1.25);
      assertThat(result.notes())
          .containsEntry("predictive_absence", driver.schema.features().get(featureIndex).name());
    }
  }

  @Test
  void anAbsenceAtRandomIsNotReported() {
    Consumer<PredictionRecord> clear = record -> record.setMissing(driver.random.nextInt(2));
    RoundResult result = driver.trainRound(driver.createChanges(20_000, applyAfterRisk(clear)));

    assertThat(result.notes()).doesNotContainKey("predictive_absence");
  }

  @Test
  void anAbsenceThatAnotherFeatureStatesKeepsTheMeanScoreBeforeRetraining() {
    addFeatures(FeatureType.BOOL, 1);
    ToDoubleFunction<PredictionRecord> drawRisk =
        record -> {
          double risk = drawGuestRisk(record, NUMBER);
          record.setBits(2, record.isPresent(NUMBER) ? 0 : 1);
          return risk;
        };
    Consumer<PredictionRecord> clear = record -> record.setMissing(NUMBER);
    driver.trainRound(driver.createChanges(10_000, drawRisk));
    assertThat(driver.computeMeanScore(clear.andThen(record -> record.setBits(2, 1))))
        .isCloseTo(0.4, within(0.08));
    assertThat(driver.computeMeanScore(ignoreRisk(drawRisk).andThen(clear)) / 0.049)
        .isBetween(0.8, 1.25);
  }

  @Test
  void correlatedFeaturesKeepTheMeanScoreSinglyAndOnceTheyWereMissingTogether() {
    addFeatures(FeatureType.FLOAT64, 3);
    ToDoubleFunction<PredictionRecord> drawRisk =
        record -> {
          double activity = driver.random.nextGaussian();
          IntStream.range(2, 5)
              .forEach(
                  index -> record.setFloat64(index, activity + 0.5 * driver.random.nextGaussian()));
          return Math.min(1, 0.01 * Math.exp(activity) * (record.getBits(NUMBER) >= 90 ? 5 : 1));
        };
    double fraudRate = 0.014 * Math.exp(0.5);
    Consumer<PredictionRecord> clearAll =
        record -> IntStream.range(2, 5).forEach(record::setMissing);
    Consumer<PredictionRecord> fill = ignoreRisk(drawRisk);
    driver.trainRound(driver.createChanges(30_000, drawRisk));
    assertThat(driver.computeMeanScore(fill.andThen(record -> record.setMissing(2))) / fraudRate)
        .isBetween(0.8, 1.25);
    driver.trainRound(
        driver.createChanges(
            20,
            record -> {
              clearAll.accept(record);
              return 0;
            }));
    assertThat(driver.computeMeanScore(clearAll) / fraudRate).isBetween(0.8, 1.25);
  }

  @Test
  void theAggregatesOfAKeyOrOfAllKeysCanGoMissingAtOnce() {
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    for (int index = 0; index < 16; index++) {
      features.add(
          Schema.Feature.createAggregate(
              "sum" + index,
              FeatureType.FLOAT64,
              new Aggregate(
                  index < 8 ? TEXT : Aggregate.MERCHANT_ID,
                  Aggregate.Function.SUM,
                  NUMBER,
                  "1h",
                  LearnerDriver.HOUR)));
    }
    driver.schema = new Schema(features);
    ToDoubleFunction<PredictionRecord> drawRisk =
        record -> {
          double risk = computeRisk(record) * 0.5;
          double common = driver.random.nextGaussian();
          for (int key = 0; key < 2; key++) {
            double activity = 0.6 * common + 0.8 * driver.random.nextGaussian();
            risk *= activity > 1 ? 4 : 1;
            for (int index = 2 + 8 * key; index < 10 + 8 * key; index++) {
              record.setFloat64(index, activity + 0.7 * driver.random.nextGaussian());
            }
          }
          return Math.min(1, risk);
        };
    driver.trainRound(driver.createChanges(30_000, drawRisk));
    double fraudRate =
        IntStream.range(0, 50_000)
            .mapToDouble(_ -> drawRisk.applyAsDouble(driver.createRecord()))
            .average()
            .orElseThrow();
    for (int endIndex : new int[] {3, 10, 18}) {
      Consumer<PredictionRecord> clear =
          record -> IntStream.range(2, endIndex).forEach(record::setMissing);
      assertThat(driver.computeMeanScore(ignoreRisk(drawRisk).andThen(clear)) / fraudRate)
          .isBetween(0.8, 1.25);
    }
  }

  @Test
  void nodeWeightsAreSharesOfThePayments() {
    RoundResult result =
        driver.trainRound(
            driver.createChanges(5000, record -> record.getBits(NUMBER) >= 90 ? 0.5 : 0.01));
    Forest forest = Artifacts.readForest(result.candidate().artifact());
    int root = forest.roots()[0];
    assertThat(forest.weights()[root]).isEqualTo(1);
    assertThat(forest.weights()[forest.children()[root]]).isCloseTo(0.9f, within(0.02f));
    assertThat(forest.weights()[forest.children()[root] + 1]).isCloseTo(0.1f, within(0.02f));
  }

  @Test
  @ExpectedToFail(
      value = "skew-12b: without a count of its key, an empty window equals an outage",
      withExceptions = AssertionError.class)
  void aCardsFirstPaymentIsScoredByItsOwnRiskWithoutACount() {
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    features.add(
        Schema.Feature.createAggregate(
            "card_mean",
            FeatureType.FLOAT64,
            new Aggregate(TEXT, Aggregate.Function.MEAN, NUMBER, "1h", LearnerDriver.HOUR)));
    driver.schema = new Schema(features);

    RoundResult result =
        driver.trainRound(
            driver.createChanges(
                20_000,
                record -> {
                  record.setFloat64(2, driver.random.nextGaussian());
                  return drawGuestRisk(record, 2);
                }));

    // A missing note would not be the expected failure.
    Objects.requireNonNull(result.notes().get("predictive_absence"));
    assertThat(driver.computeMeanScore(record -> record.setMissing(2)))
        .isCloseTo(0.4, within(0.08));
  }

  /** The aggregates are added after {@code earlierCount} payments. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void aCountOfTheSameKeyTellsAFirstPaymentFromAnOutage(int earlierCount) {
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    features.add(
        Schema.Feature.createAggregate(
            "card_ratio",
            FeatureType.FLOAT64,
            new Aggregate(
                TEXT, Aggregate.Function.RATIO_TO_MEAN, NUMBER, "30d", 720 * LearnerDriver.HOUR)));
    features.add(
        Schema.Feature.createAggregate(
            "card_count",
            FeatureType.INT64,
            new Aggregate(
                TEXT, Aggregate.Function.COUNT, Aggregate.NO_INPUT, "1h", LearnerDriver.HOUR)));
    driver.schema = new Schema(features);
    Consumer<PredictionRecord> setValues =
        record -> {
          record.setFloat64(2, driver.random.nextGaussian());
          record.setBits(3, 0);
        };
    List<TrainingChange> changes = new ArrayList<>(driver.createChanges(earlierCount, _ -> 0.049));
    driver.advanceTime(24 * LearnerDriver.HOUR);
    changes.addAll(
        driver.createChanges(
            20_000,
            record -> {
              setValues.accept(record);
              return drawGuestRisk(record, 2);
            }));

    assertThat(driver.trainRound(changes).notes()).doesNotContainKey("predictive_absence");
    Consumer<PredictionRecord> clearRatio = setValues.andThen(record -> record.setMissing(2));
    assertThat(driver.computeMeanScore(clearRatio)).isCloseTo(0.4, within(0.06));
    assertThat(driver.computeMeanScore(setValues)).isCloseTo(0.01, within(0.004));
    for (int failedFeature : new int[] {3, NUMBER}) {
      assertThat(
              driver.computeMeanScore(
                  clearRatio.andThen(record -> record.setMissing(failedFeature))))
          .isCloseTo(0.049, within(0.01));
    }
  }

  private void addFeatures(FeatureType type, int count) {
    List<Schema.Feature> features = new ArrayList<>(driver.schema.features());
    IntStream.range(0, count)
        .forEach(index -> features.add(new Schema.Feature("added" + index, type, false)));
    driver.schema = new Schema(features);
  }
}
