package labeljoin.learning.gate;

import java.util.Arrays;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * The posterior of a day's level, the factor on the usual fraud rate. Its logarithm is a random
 * walk with rare jumps, and each day has a Poisson count. The filter is exact on a grid.
 */
final class LevelFilter {
  /**
   * The last day's posterior.
   *
   * @param logEvidence of all counts, without the terms that do not depend on the level
   */
  record Posterior(double logMean, double logError, double logEvidence) {}

  /** The daily steps that are weighed against each other. */
  private static final double[] DRIFT_SIGMAS = {0.007, 0.015, 0.03, 0.05};

  /** The standard deviation of the logarithm of a large jump. */
  static final double LARGE_JUMP_SIGMA = 0.8;

  private static final double JUMP_PROBABILITY = 1.0 / 40;
  private static final double GRID_STEP = 0.06;
  private static final int GRID_SIZE = 101;

  /** A likelihood that is further below the highest one counts as this far below. */
  private static final int MAX_LOG_RATIO = 60;

  private static final int EXP_STEPS_PER_UNIT = 64;
  private static final double[] NEGATIVE_EXPS =
      IntStream.rangeClosed(0, MAX_LOG_RATIO * EXP_STEPS_PER_UNIT + 1)
          .mapToDouble(index -> StrictMath.exp(-(double) index / EXP_STEPS_PER_UNIT))
          .toArray();
  private static final double[] LOG_LEVELS =
      IntStream.range(0, GRID_SIZE)
          .mapToDouble(index -> GRID_STEP * (index - GRID_SIZE / 2))
          .toArray();
  private static final double[] LEVELS = Arrays.stream(LOG_LEVELS).map(StrictMath::exp).toArray();

  /**
   * By the distance in grid steps. Most jumps are small, so that a trend needs no fault to explain
   * it.
   */
  private static final double[] JUMP_SHARES =
      IntStream.range(0, GRID_SIZE)
          .mapToDouble(
              distance ->
                  0.8 * computeNormalShare(distance, 0.2)
                      + 0.2 * computeNormalShare(distance, LARGE_JUMP_SIGMA))
          .toArray();

  private double[] probabilities = new double[GRID_SIZE];
  private double logEvidence;

  private LevelFilter() {
    Arrays.fill(probabilities, 1.0 / GRID_SIZE);
  }

  /**
   * Returns the variance of each day's step: the posterior mean drift's, plus {@code
   * addedVariances}.
   */
  static double[] estimateVariances(
      double[] counts, double[] expectedCounts, double[] addedVariances) {
    DoubleFunction<double[]> addDrift =
        sigma -> Arrays.stream(addedVariances).map(variance -> variance + sigma * sigma).toArray();
    double[] logEvidences =
        Arrays.stream(DRIFT_SIGMAS)
            .map(sigma -> filterDays(counts, expectedCounts, addDrift.apply(sigma)).logEvidence())
            .toArray();
    double maximum = Arrays.stream(logEvidences).max().orElseThrow();
    double[] weights =
        Arrays.stream(logEvidences).map(value -> StrictMath.exp(value - maximum)).toArray();
    return addDrift.apply(
        IntStream.range(0, weights.length)
                .mapToDouble(index -> weights[index] * DRIFT_SIGMAS[index])
                .sum()
            / Arrays.stream(weights).sum());
  }

  /** {@code expectedCounts} are those of level 1. */
  static Posterior filterDays(double[] counts, double[] expectedCounts, double[] variances) {
    LevelFilter filter = new LevelFilter();
    for (int index = 0; index < counts.length; index++) {
      filter.addDay(filter.predictDay(variances[index]), counts[index], expectedCounts[index]);
    }
    double mean = computeMean(filter.probabilities, logLevel -> logLevel);
    return new Posterior(
        mean,
        Math.sqrt(
            computeMean(filter.probabilities, logLevel -> (logLevel - mean) * (logLevel - mean))),
        filter.logEvidence);
  }

  /** Returns each day's level given all days, from one filter in each direction. */
  static double[] smoothLevels(double[] counts, double[] expectedCounts, double[] variances) {
    double[][] forward = new double[counts.length][];
    LevelFilter filter = new LevelFilter();
    for (int index = 0; index < counts.length; index++) {
      filter.addDay(filter.predictDay(variances[index]), counts[index], expectedCounts[index]);
      forward[index] = filter.probabilities;
    }
    double[] levels = new double[counts.length];
    filter = new LevelFilter();
    for (int index = counts.length - 1; index >= 0; index--) {
      double[] next = filter.predictDay(variances[Math.min(index + 1, counts.length - 1)]);
      double[] product = forward[index];
      Arrays.setAll(product, point -> product[point] * next[point]);
      levels[index] = StrictMath.exp(computeMean(product, logLevel -> logLevel));
      filter.addDay(next, counts[index], expectedCounts[index]);
    }
    return levels;
  }

  /** Jumps start from the mode, which saves a full convolution. */
  private double[] predictDay(double variance) {
    int mode = GRID_SIZE / 2;
    for (int point = 0; point < GRID_SIZE; point++) {
      mode = probabilities[point] > probabilities[mode] ? point : mode;
    }
    double[] next = probabilities.clone();
    // A pass over the neighbors is stable for 0.75 of the variance of a grid step.
    double stepCount = Math.min(GRID_SIZE, variance / (GRID_STEP * GRID_STEP));
    for (; stepCount > 0; stepCount -= 0.75) {
      double share = Math.min(0.75, stepCount) / 2;
      double previous = next[0];
      for (int point = 0; point < GRID_SIZE; point++) {
        double own = next[point];
        next[point] += share * (previous + next[Math.min(GRID_SIZE - 1, point + 1)] - 2 * own);
        previous = own;
      }
    }
    for (int point = 0; point < GRID_SIZE; point++) {
      next[point] += JUMP_PROBABILITY * (JUMP_SHARES[Math.abs(point - mode)] - next[point]);
    }
    return next;
  }

  private void addDay(double[] next, double count, double expectedCount) {
    // The likelihood is highest at the ratio of the counts, or at the nearest end of the grid.
    double bestLevel =
        count > 0 ? Math.clamp(count / expectedCount, LEVELS[0], LEVELS[GRID_SIZE - 1]) : LEVELS[0];
    double maximum = count * StrictMath.log(bestLevel) - expectedCount * bestLevel;
    double total = 0;
    for (int point = 0; point < GRID_SIZE; point++) {
      next[point] *=
          computeNegativeExp(maximum - (count * LOG_LEVELS[point] - expectedCount * LEVELS[point]));
      total += next[point];
    }
    double scale = 1 / total;
    for (int point = 0; point < GRID_SIZE; point++) {
      next[point] *= scale;
    }
    probabilities = next;
    logEvidence += maximum + StrictMath.log(total);
  }

  private static double computeNormalShare(int distance, double sigma) {
    double z = distance * GRID_STEP / sigma;
    return StrictMath.exp(-z * z / 2) * GRID_STEP / sigma / Math.sqrt(2 * Math.PI);
  }

  /** Interpolates e^-x in a table, which is as reproducible as StrictMath and ten times as fast. */
  private static double computeNegativeExp(double x) {
    if (x >= MAX_LOG_RATIO) {
      return NEGATIVE_EXPS[MAX_LOG_RATIO * EXP_STEPS_PER_UNIT];
    }
    double position = (x > 0 ? x : 0) * EXP_STEPS_PER_UNIT;
    int index = (int) position;
    return NEGATIVE_EXPS[index]
        + (position - index) * (NEGATIVE_EXPS[index + 1] - NEGATIVE_EXPS[index]);
  }

  /** Returns the mean of a function of the log level. */
  private static double computeMean(double[] weights, DoubleUnaryOperator function) {
    double sum = 0;
    double weightSum = 0;
    for (int point = 0; point < GRID_SIZE; point++) {
      sum += weights[point] * function.applyAsDouble(LOG_LEVELS[point]);
      weightSum += weights[point];
    }
    return sum / weightSum;
  }
}
