package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.learner.maturity.DevelopmentFactors;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RiskTable;

/**
 * Encodes a string of high cardinality as its risk level: observed over expected fraud, shrunk
 * toward 1.
 *
 * <p>A row is encoded from earlier rows alone, and from the windows of those that had closed by its
 * event time. Otherwise a burst of fraud on one value would seem to predict itself. The delay is
 * limited to a share of the sample's time span, so that a short history still teaches something.
 */
final class RiskEncoder {
  /** Fewer values are separated well enough by one split each. */
  static final int MIN_VALUE_COUNT = 16;

  private static final double PRIOR_COUNT = 2;
  private static final int MAX_LEVEL = 20;
  private static final int SPAN_PER_DELAY = 8;

  private final int rowCount;

  /** Rows that count toward no level. */
  private final int[] excludedRows;

  /** The steps in which the rows' windows become known, in order. */
  private final int[] stepRows;

  private final float[] stepFraudCounts;
  private final float[] stepExpectedCounts;

  /** By row: the number of steps that are known at its event time. */
  private final int[] knownStepCounts;

  private int stepCount;

  /**
   * @param expectedCounts by row: its probability of label 1 if no input mattered; 0 excludes it
   */
  RiskEncoder(
      PipelineConfig config,
      List<SampledRow> rows,
      double[] expectedCounts,
      DevelopmentFactors factors) {
    rowCount = rows.size();
    excludedRows = IntStream.range(0, rowCount).filter(row -> expectedCounts[row] == 0).toArray();
    int maxStepCount = rows.stream().mapToInt(row -> row.getStage() + 1).sum();
    stepRows = new int[maxStepCount];
    stepFraudCounts = new float[maxStepCount];
    stepExpectedCounts = new float[maxStepCount];
    knownStepCounts = new int[rowCount];
    long maxDelayMillis =
        (rows.getLast().eventTime() - rows.getFirst().eventTime()) / SPAN_PER_DELAY;
    int[] nextRows = new int[config.windows().size()];
    for (int row = 0; row <= rowCount; row++) {
      long time = row < rowCount ? rows.get(row).eventTime() : Long.MAX_VALUE;
      for (int window = 0; window < nextRows.length; window++) {
        long closedTime =
            time - Math.min(maxDelayMillis, config.windows().get(window).lengthMillis());
        for (;
            nextRows[window] < row && rows.get(nextRows[window]).eventTime() <= closedTime;
            nextRows[window]++) {
          addStep(
              nextRows[window],
              rows.get(nextRows[window]),
              window,
              expectedCounts[nextRows[window]],
              factors);
        }
      }
      if (row < rowCount) {
        knownStepCounts[row] = stepCount;
      }
    }
  }

  private void addStep(
      int rowIndex, SampledRow row, int window, double expectedCount, DevelopmentFactors factors) {
    if (expectedCount == 0 || window > row.getStage()) {
      return;
    }
    int fraudMask = row.isFraud() ? row.fraudMask() : 0;
    double exposure =
        factors.getExposure(window) - (window == 0 ? 0 : factors.getExposure(window - 1));
    stepRows[stepCount] = rowIndex;
    stepFraudCounts[stepCount] = (fraudMask >> window & 1) - (fraudMask << 1 >> window & 1);
    stepExpectedCounts[stepCount++] =
        (float) (expectedCount * exposure / factors.getExposure(row.getStage()));
  }

  /**
   * Returns the column of risk levels. Its input's table has the levels after all rows.
   *
   * @param usesFinalLevels whether the excluded rows get those, as a request will. They then depend
   *     on later labels
   */
  Column createRiskColumn(StringValues strings, boolean usesFinalLevels) {
    float[] fraudCounts = new float[strings.getValueCount()];
    float[] expectedCounts = new float[strings.getValueCount()];
    byte[] bins = new byte[rowCount];
    int step = 0;
    for (int row = 0; row <= rowCount; row++) {
      for (int endStep = row < rowCount ? knownStepCounts[row] : stepCount;
          step < endStep;
          step++) {
        int value = strings.getValue(stepRows[step]);
        fraudCounts[value] += stepFraudCounts[step];
        expectedCounts[value] += stepExpectedCounts[step];
      }
      if (row < rowCount) {
        bins[row] = computeBin(strings.getValue(row), fraudCounts, expectedCounts);
      }
    }
    for (int row : usesFinalLevels ? excludedRows : new int[0]) {
      bins[row] = computeBin(strings.getValue(row), fraudCounts, expectedCounts);
    }
    long[] upperKeys = LongStream.rangeClosed(-MAX_LEVEL - 1, MAX_LEVEL).toArray();
    upperKeys[0] = Input.MISSING;
    Input input = strings.getInput();
    return new Column(
        new Input(input.kind(), input.index(), createTable(strings, fraudCounts, expectedCounts)),
        upperKeys,
        false,
        bins);
  }

  private static byte computeBin(int value, float[] fraudCounts, float[] expectedCounts) {
    return (byte)
        (value == StringValues.MISSING_VALUE
            ? 0
            : 1 + MAX_LEVEL + computeLevel(fraudCounts[value], expectedCounts[value]));
  }

  private static RiskTable createTable(
      StringValues strings, float[] fraudCounts, float[] expectedCounts) {
    IntUnaryOperator getLevel = value -> computeLevel(fraudCounts[value], expectedCounts[value]);
    int[] values =
        IntStream.range(1, fraudCounts.length)
            .filter(value -> getLevel.applyAsInt(value) != 0)
            .toArray();
    IntArrays.quickSort(
        values, (left, right) -> Long.compare(strings.getHash(left), strings.getHash(right)));
    RiskTable table = new RiskTable(new long[values.length], new byte[values.length]);
    for (int index = 0; index < values.length; index++) {
      table.hashes()[index] = strings.getHash(values[index]);
      table.levels()[index] = (byte) getLevel.applyAsInt(values[index]);
    }
    return table;
  }

  /** Rounds toward 0, so that most values need no table entry. */
  private static int computeLevel(double fraudCount, double expectedCount) {
    double ratio = (fraudCount + PRIOR_COUNT) / (expectedCount + PRIOR_COUNT);
    int exponent = Math.getExponent(ratio * ratio);
    return Math.clamp(exponent < 0 ? exponent + 1 : exponent, -MAX_LEVEL, MAX_LEVEL);
  }
}
