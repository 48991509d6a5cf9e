package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/**
 * Solves for the shift of the log-odds at which the expected number of labels 1 among recent
 * predictions equals the observed one.
 *
 * <p>A sampled negative stands for itself and for others that were not sampled. The trees score the
 * negatives that they were fitted to too low, so only held-out negatives stand for others. They are
 * scaled to the served scores of all sampled negatives, which removes most of the noise of so small
 * a sample. Imported history has no informative served scores, so the correction for overfitting
 * also shrinks with its remaining noise.
 */
final class Calibration {
  /** The prior is worth this much fraud. */
  private static final double PRIOR_FRAUD_COUNT = 0.5;

  private static final int RECENT_FRAUD_COUNT = 1000;
  private static final int MIN_RATE_ROW_COUNT = 4000;
  private static final long MIN_RECENT_MILLIS = 86_400_000;
  private static final int MAX_ITERATIONS = 50;
  private static final double TOLERANCE = 1e-4;

  /** A correction for overfitting within this many standard errors is taken for noise. */
  private static final double MIN_Z_SCORE = 2;

  private static final int OFFSET_MERCHANT_COUNT = 4;

  /** The inverse variance of the prior on a merchant's offset. */
  private static final double OFFSET_RIDGE = 25;

  /** The recent mean of served scores, and the recent fraud rate corrected for maturity. */
  record Rates(double predictedFraudRate, double observedFraudRate) {}

  private final List<SampledRow> rows;
  private final Observations observations;

  /** By row: the number of predictions that it stands for, decayed with age. */
  private final double[] weights;

  /** The same if every negative stands for others. */
  private final double[] inSampleWeights;

  /** By row: the part of {@code weights} with which a held-out negative stands for others. */
  private final double[] holdoutWeights;

  Calibration(
      TrainingSample sample, Holdout holdout, List<SampledRow> rows, Observations observations) {
    this.rows = rows;
    this.observations = observations;
    weights = new double[rows.size()];
    double[] otherWeights = new double[rows.size()];
    double recentMillis = findRecentMillis();
    double negativeScoreSum = 0;
    double holdoutScoreSum = 0;
    for (int index = 0; index < rows.size(); index++) {
      SampledRow row = rows.get(index);
      double age = (rows.getLast().eventTime() - row.eventTime()) / recentMillis;
      weights[index] = 1 / (1 + age * age);
      otherWeights[index] =
          weights[index]
              * (1
                      / (row.isFraud()
                          ? sample.getFlaggedProbability(row)
                          : sample.getNegativeProbability(row))
                  - 1);
      double scoreSum =
          row.isFraud()
              ? 0
              : otherWeights[index] * row.servedScore() * observations.exposures[index];
      negativeScoreSum += scoreSum;
      holdoutScoreSum += holdout.containsRow(row) ? scoreSum : 0;
    }
    inSampleWeights = new double[rows.size()];
    holdoutWeights = new double[rows.size()];
    for (int index = 0; index < rows.size(); index++) {
      inSampleWeights[index] = weights[index] + otherWeights[index];
      if (rows.get(index).isFraud() || holdoutScoreSum == 0) {
        weights[index] += otherWeights[index];
      } else if (holdout.containsRow(rows.get(index))) {
        holdoutWeights[index] = otherWeights[index] * negativeScoreSum / holdoutScoreSum;
        weights[index] += holdoutWeights[index];
      }
    }
  }

  /**
   * Returns a stump for each of the most frequent merchants, and adds it to the margins. A
   * difference that is too small to be significant for the trees still matters to a merchant with a
   * large share of the traffic.
   */
  static List<TreeNode> fitMerchantOffsets(List<Column> columns, Observations observations) {
    int columnIndex =
        IntStream.range(0, columns.size())
            .filter(
                index ->
                    columns.get(index).categorical()
                        && columns.get(index).input().kind() == Input.Kind.MERCHANT)
            .findFirst()
            .orElseThrow();
    Column merchants = columns.get(columnIndex);
    double[] gradients = new double[observations.getCount()];
    double[] hessians = new double[observations.getCount()];
    observations.computeGradients(gradients, hessians);
    double[] gradientSums = new double[Column.MAX_BIN_COUNT];
    double[] hessianSums = new double[Column.MAX_BIN_COUNT];
    for (int row = 0; row < gradients.length; row++) {
      gradientSums[merchants.bins()[row] & 0xFF] += gradients[row];
      hessianSums[merchants.bins()[row] & 0xFF] += hessians[row];
    }
    // The final shift will absorb the mean step, so an offset is relative to the other merchants.
    double gradientSum = Arrays.stream(gradientSums).sum();
    double hessianSum = Arrays.stream(hessianSums).sum();
    List<TreeNode> stumps = new ArrayList<>();
    int[] largestBins =
        IntStream.range(1, merchants.upperKeys().length - 1)
            .boxed()
            .sorted(Comparator.comparingDouble(bin -> -hessianSums[bin]))
            .limit(OFFSET_MERCHANT_COUNT)
            .mapToInt(Integer::intValue)
            .toArray();
    for (int bin : largestBins) {
      if (hessianSums[bin] >= OFFSET_RIDGE) {
        double otherStep =
            (gradientSum - gradientSums[bin]) / (hessianSum - hessianSums[bin] + OFFSET_RIDGE);
        double offset =
            (gradientSums[bin] - otherStep * hessianSums[bin]) / (hessianSums[bin] + OFFSET_RIDGE);
        stumps.add(
            new TreeNode.Split(
                columnIndex, bin, bin, new TreeNode.Leaf((float) offset), new TreeNode.Leaf(0)));
      }
    }
    return stumps;
  }

  /**
   * Returns the rates of about the newest day. Its labels alone are too few, so the fraud rate is
   * the one that the fit gives those rows, each at its own event time. Like the served scores, it
   * covers the declined payments.
   *
   * @param rows all of {@code sample}, with their {@code margins}
   */
  static Rates computeRecentRates(
      TrainingSample sample, List<SampledRow> rows, double[] margins, double shift) {
    long newestTime = rows.getLast().eventTime();
    long startTime =
        Math.min(
            newestTime - MIN_RECENT_MILLIS,
            rows.get(Math.max(0, rows.size() - MIN_RATE_ROW_COUNT)).eventTime());
    double predictionCount = 0;
    double scoreSum = 0;
    double fraudCount = 0;
    for (int index = rows.size() - 1;
        index >= 0 && rows.get(index).eventTime() >= startTime;
        index--) {
      double weight = sample.getWeight(rows.get(index));
      predictionCount += weight;
      scoreSum += weight * rows.get(index).servedScore();
      fraudCount += weight * Observations.computeSigmoid(margins[index] + shift);
    }
    return new Rates(scoreSum / predictionCount, fraudCount / predictionCount);
  }

  /** Returns the shift to add to {@code margins}, which are by row. */
  double solveShift(double[] margins) {
    double[] inverseOdds = Arrays.stream(margins).map(margin -> StrictMath.exp(-margin)).toArray();
    double inSampleShift = solveWeightedShift(inverseOdds, inSampleWeights);
    double holdoutShift = solveWeightedShift(inverseOdds, weights);
    double correction = holdoutShift - inSampleShift;
    double noise = MIN_Z_SCORE * computeHoldoutError(margins, holdoutShift);
    return inSampleShift
        + (Math.abs(correction) > noise ? correction - noise * noise / correction : 0);
  }

  /**
   * Returns the relative standard error that the holdout adds to the expected number of labels 1.
   */
  private double computeHoldoutError(double[] margins, double shift) {
    double[] fittedCounts = new double[margins.length];
    double[] servedCounts = new double[margins.length];
    double expectedCount = 0;
    for (int index = 0; index < margins.length; index++) {
      double probability =
          observations.applyExposure(index, Observations.computeSigmoid(margins[index] + shift));
      expectedCount += weights[index] * probability;
      fittedCounts[index] = holdoutWeights[index] * probability;
      servedCounts[index] =
          holdoutWeights[index] * rows.get(index).servedScore() * observations.exposures[index];
    }
    double servedCount = Arrays.stream(servedCounts).sum();
    if (servedCount == 0) {
      return 0;
    }
    double ratio = Arrays.stream(fittedCounts).sum() / servedCount;
    return Math.sqrt(
            IntStream.range(0, margins.length)
                .mapToDouble(index -> fittedCounts[index] - ratio * servedCounts[index])
                .map(residual -> residual * residual)
                .sum())
        / expectedCount;
  }

  private double solveWeightedShift(double[] inverseOdds, double[] rowWeights) {
    double shift = 0;
    for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
      double step = computeStep(inverseOdds, rowWeights, StrictMath.exp(-shift));
      shift += step;
      if (Math.abs(step) < TOLERANCE) {
        break;
      }
    }
    return shift;
  }

  /** Returns the age of the period that holds enough fraud for a stable rate. */
  private double findRecentMillis() {
    int fraudCount = 0;
    for (int index = rows.size() - 1; index >= 0; index--) {
      if (observations.labels[index] && ++fraudCount == RECENT_FRAUD_COUNT) {
        return Math.max(
            MIN_RECENT_MILLIS, rows.getLast().eventTime() - rows.get(index).eventTime());
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the log-ratio of the observed to the expected odds, which does not overshoot the
   * solution.
   */
  private double computeStep(double[] inverseOdds, double[] rowWeights, double factor) {
    double weightSum = 0;
    double probabilitySum = 0;
    double observedCount = PRIOR_FRAUD_COUNT;
    double expectedCount = 0;
    for (int index = 0; index < inverseOdds.length; index++) {
      double probability = 1 / (1 + inverseOdds[index] * factor);
      weightSum += rowWeights[index];
      probabilitySum += rowWeights[index] * probability;
      observedCount += observations.labels[index] ? rowWeights[index] : 0;
      expectedCount += rowWeights[index] * observations.applyExposure(index, probability);
    }
    // This term saturates, so that the prior cannot hold down a high rate.
    double meanProbability = probabilitySum / weightSum;
    expectedCount +=
        2 * PRIOR_FRAUD_COUNT * meanProbability / (meanProbability + Forest.PRIOR_FRAUD_RATE);
    weightSum += 3 * PRIOR_FRAUD_COUNT;
    return Observations.computeLogit(observedCount / weightSum)
        - Observations.computeLogit(expectedCount / weightSum);
  }
}
