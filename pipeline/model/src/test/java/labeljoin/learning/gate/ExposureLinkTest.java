package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests that linking a new model to the last one does not look like a change of the labels. */
class ExposureLinkTest {

  private static final int ROWS_PER_DAY = 1000;
  private static final int DAY_COUNT = 8;
  private static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, DAY_COUNT)
              .mapToObj(day -> new Schema.Feature("chance" + day, FeatureType.BOOL, false))
              .toList());

  @Test
  void modelsThatIgnoreAChanceFeatureKeepTheExposure() {
    assertThat(computeExposureRatio(1)).isBetween(0.8, 1.25);
  }

  @Test
  void modelsThatOverfitAChanceFeatureKeepTheExposure() {
    assertThat(computeExposureRatio(20)).isBetween(0.8, 1.25);
  }

  /** The model never changes, and its scores fall by 1% a day, as when its patterns age. */
  @ParameterizedTest
  @CsvSource({"1, 1", "0.5, 0.5"})
  void theExposureKeepsAStepOfTheScoresAndNotTheirDrift(double step, double expectedRatio) {
    TrafficMix mix = new TrafficMix(null);
    ReferenceModel model = new ReferenceModel(0, createArtifact(0, 5), List.of(), DAY_COUNT, 0);
    for (int day = 0; day < 40; day++) {
      double meanScore = 4.8 * Math.pow(0.99, day) * (day < 20 ? 1 : step);
      mix.addChanges(createChanges(day, 0, 20_000, (meanScore - 1) / 4), SCHEMA, 0);
      mix.linkModels(day + 1, model, false);
    }
    mix.fitRisks(0, 1, (_, _) -> true);
    assertThat(mix.computeMeanExposure(0, 39) / mix.computeMeanExposure(0, 5) / expectedRatio)
        .isBetween(0.95, 1.05);
  }

  @Test
  void aBlockedAttackLeavesNoWarningWithThreeSources() {
    assertThat(playBlockedAttack(new GateDriver(1, 7500)).warnings()).isEmpty();
  }

  @Test
  void aBlockedAttackLeavesNoWarningWithOneSource() {
    assertThat(playBlockedAttack(new GateDriver(1, 7500, 1, 0, 0)).warnings()).isEmpty();
  }

  /** Returns the verdict 21 days after the last approved payment of a two-day attack. */
  private static Verdict playBlockedAttack(GateDriver driver) {
    driver.playRound(100, 1, 1);
    driver.playDays(8, 1, 1);
    driver.attackRate = 0.9;
    driver.playDays(2, 1, 900);
    driver.segmentEndDay = driver.day;
    return driver.playDays(21, 1, 900).getLast();
  }

  /**
   * Returns the last day's mean exposure over the first day's. On each day, 1% of the rows have a
   * feature of that day, whose odds that day's model multiplies by {@code oddsFactor}.
   */
  private static double computeExposureRatio(double oddsFactor) {
    TrafficMix mix = new TrafficMix(null);
    for (int day = 0; day < DAY_COUNT; day++) {
      List<TrainingChange> changes = createChanges(day, day, ROWS_PER_DAY, 0.01);
      mix.addChanges(changes, SCHEMA, 0);
      mix.linkModels(
          day + 1,
          new ReferenceModel(day, createArtifact(day, oddsFactor), List.of(), DAY_COUNT, 0),
          false);
    }
    mix.fitRisks(0, 1, (_, _) -> true);
    return mix.computeMeanExposure(0, DAY_COUNT - 1) / mix.computeMeanExposure(0, 0);
  }

  /** Returns rows of which {@code share} have the feature. */
  private static List<TrainingChange> createChanges(
      int day, int featureIndex, int rowCount, double share) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    IntStream.range(0, DAY_COUNT).forEach(index -> record.setBits(index, 0));
    return IntStream.range(0, rowCount)
        .mapToObj(
            row -> {
              record.setBits(featureIndex, row < share * rowCount ? 1 : 0);
              return new TrainingChange(
                  (long) day * rowCount + row,
                  day * DailyCount.DAY_MILLIS + row,
                  1,
                  record.encode(),
                  null,
                  new Outcome[2],
                  new Outcome[] {Outcome.UNLABELED, null});
            })
        .toList();
  }

  private static byte[] createArtifact(int featureIndex, double oddsFactor) {
    return Artifacts.encode(
        new Forest(
            Math.log(GateDriver.FRAUD_RATE),
            List.of(new Input(Input.Kind.FEATURE, featureIndex, null)),
            new int[] {0},
            new int[] {0, Forest.LEAF, Forest.LEAF},
            new long[] {1, 0, 0},
            new long[] {1, 0, 0},
            new int[] {1, 0, 0},
            new float[] {0, (float) Math.log(oddsFactor), 0}),
        List.of());
  }
}
