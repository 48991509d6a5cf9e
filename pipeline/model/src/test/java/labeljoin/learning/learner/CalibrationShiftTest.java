package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.TrainingChange;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.sample.ValueWatch;
import labeljoin.learning.learner.tree.Observations;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The level of a fit to imported history, all of which version 0 has scored. */
class CalibrationShiftTest {
  private static final int PAYMENT_COUNT = 400_000;
  private static final int SAMPLE_SHIFT = 4;
  private static final int RISKY_PERIOD = 100;
  private static final double RISKY_RATE = 0.25;

  @Test
  void theFewHeldOutNegativesOfARiskySegmentDoNotShiftCorrectMargins() {
    double meanSquaredShift =
        IntStream.range(0, 10)
            .mapToDouble(runIndex -> solveShift(runIndex, 0))
            .map(shift -> shift * shift)
            .average()
            .orElseThrow();

    assertThat(Math.sqrt(meanSquaredShift)).isLessThan(0.09);
  }

  @Test
  @ExpectedToFail(
      value = "calendar-6: the first fit samples too few negatives of the riskiest payments",
      withExceptions = AssertionError.class)
  void eachSegmentOfAFirstModelIsWithinTenPercent() {
    double[] rates = {0.01, 0.02, 0.08};
    for (int runIndex = 0; runIndex < 12; runIndex++) {
      LearnerDriver driver = new LearnerDriver();
      driver.advanceTime(1000L * PAYMENT_COUNT * runIndex);
      // This prediction count selects SAMPLE_SHIFT, as a fast import does.
      driver.trainRound(
          driver.learner,
          driver.createChanges(
              PAYMENT_COUNT,
              record -> {
                int segment = Math.max(0, driver.random.nextInt(10) / 3 - 1);
                record.setString(1, "segment" + segment);
                return rates[segment] * (record.getBits(0) >= 90 ? 8.2 : 0.2);
              }),
          PAYMENT_COUNT << SAMPLE_SHIFT);
      for (int segment = 0; segment < rates.length; segment++) {
        String value = "segment" + segment;
        double meanScore =
            IntStream.range(0, 100)
                .mapToDouble(
                    number ->
                        driver.computeMeanScore(
                            record -> {
                              record.setBits(0, number);
                              record.setString(1, value);
                            }))
                .average()
                .orElseThrow();
        assertThat(meanScore / rates[segment]).isBetween(0.9, 1.1);
      }
    }
  }

  @Test
  void overfittedNegativesDoNotRaiseTheLevel() {
    assertThat(
            IntStream.range(0, 5)
                .mapToDouble(runIndex -> solveShift(runIndex, -3))
                .average()
                .orElseThrow())
        .isCloseTo(0, within(0.2));
  }

  /**
   * Returns the shift of the true margins. {@code runIndex} selects the id hashes, and {@code
   * overfitMargin} is added for the negatives that are not held out.
   */
  private static double solveShift(int runIndex, double overfitMargin) {
    LearnerDriver driver = new LearnerDriver();
    driver.advanceTime(1000L * PAYMENT_COUNT * runIndex);
    int[] sequence = {0};
    List<TrainingChange> changes =
        driver.createChanges(
            PAYMENT_COUNT, _ -> ++sequence[0] % Math.round(RISKY_PERIOD / RISKY_RATE) == 0 ? 1 : 0);
    long time = changes.getLast().eventTime();
    TrainingSample sample = new TrainingSample(LearnerDriver.CONFIG, TrainingSample.createState());
    sample.beginRound(
        new CutSummary(1, time, new long[] {time}, new double[1], new long[1]),
        LearnerDriver.SCHEMA,
        SAMPLE_SHIFT,
        1);
    changes.forEach(change -> sample.applyChange(change, 0.005f, new ValueWatch.Floors(0, 0)));
    List<SampledRow> rows = sample.collectRows();
    Holdout holdout = Holdout.choose(rows);
    Observations observations = new Observations(rows.size());
    for (int index = 0; index < rows.size(); index++) {
      SampledRow row = rows.get(index);
      observations.labels[index] = row.isFraud();
      observations.margins[index] =
          Observations.computeLogit(row.eventTime() / 1000 % RISKY_PERIOD == 0 ? RISKY_RATE : 1e-6)
              + (row.isFraud() || holdout.containsRow(row) ? 0 : overfitMargin);
    }
    return new Calibration(sample, holdout, rows, observations).solveShift(observations.margins);
  }
}
