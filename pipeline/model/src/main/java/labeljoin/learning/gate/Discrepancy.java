package labeljoin.learning.gate;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import labeljoin.learning.gate.Triangle.Cell;

/**
 * How some of a source's cells differ from a curve, by group of delays. The counts are weighted, so
 * that they vary as Poisson counts do.
 */
record Discrepancy(double[] counts, double[] expectedCounts) {
  /** At a high volume, changes too small to matter are significant. */
  static final double MIN_FACTOR = 1.2;

  /** The log-likelihood ratio of a significant difference. */
  static final double MIN_LOG_RATIO = 8;

  static Discrepancy compute(
      List<Cell> cells,
      double[] rates,
      IntToDoubleFunction getLevel,
      ToDoubleFunction<Cell> getWeight) {
    double[] sums = DelayCurve.accumulateRates(rates);
    Discrepancy result =
        new Discrepancy(new double[FaultSearch.GROUP_COUNT], new double[FaultSearch.GROUP_COUNT]);
    for (Cell cell : cells) {
      int group = FaultSearch.getGroup(cell.getLastDelay());
      double weight = getWeight.applyAsDouble(cell);
      result.counts[group] += weight * cell.count;
      result.expectedCounts[group] +=
          weight
              * cell.exposure
              * getLevel.applyAsDouble(cell.eventDay)
              * DelayCurve.sumRates(sums, cell);
    }
    return result;
  }

  /** Compares the cells of the delays that {@code curve} usually has, whatever their weights. */
  static Discrepancy compareWithCurve(
      List<Cell> cells, DelayCurve curve, double[] rates, IntToDoubleFunction getLevel) {
    double[] usualRates = curve.getUsualRates();
    return compute(
        cells,
        rates,
        getLevel,
        cell -> usualRates[cell.getLastDelay()] > 0 ? 1 / curve.getDispersion() : 0);
  }

  double getExpectedCount() {
    return Arrays.stream(expectedCounts).sum();
  }

  /** Returns observed over expected, kept finite and above 0. */
  double getRatio() {
    return (Arrays.stream(counts).sum() + 0.5) / (getExpectedCount() + 0.5);
  }

  /** Returns the log-likelihood ratio against the curve, less the part that noise explains. */
  double computeLogRatio() {
    double sum = 0;
    for (int group = 0; group < counts.length; group++) {
      double count = counts[group] + 0.5;
      double expectedCount = expectedCounts[group] + 0.5;
      sum +=
          Math.max(0, count * StrictMath.log(count / expectedCount) - count + expectedCount - 0.5);
    }
    return sum;
  }

  /** Returns whether the labels that are missing, added or moved are a material share. */
  boolean isMaterial() {
    double difference = 0;
    for (int group = 0; group < counts.length; group++) {
      difference += Math.abs(counts[group] - expectedCounts[group]);
    }
    return difference > (1 - 1 / MIN_FACTOR) * getExpectedCount();
  }

  boolean isSignificant() {
    return isMaterial() && computeLogRatio() >= MIN_LOG_RATIO;
  }
}
