package labeljoin.learning.learner.tree;

import java.util.Arrays;

/**
 * Binary labels and their likelihood. With p = sigmoid(margin), a label is 1 with probability q = p
 * * exposure. Sampling multiplies its odds by {@code samplingOdds}, the ratio of the two classes'
 * inclusion probabilities.
 */
public final class Observations {
  public static final double MAX_PROBABILITY = 0.9999;
  private static final double MIN_PROBABILITY = 1e-12;

  private static final double PRIOR_NEGATIVE_COUNT = 2;
  private static final double MAX_EXPONENT = 100;

  /** The inverse variance of the prior on an offset, which is about a number of frauds. */
  private static final double OFFSET_PRIOR_STRENGTH = 10;

  private static final int OFFSET_ITERATION_COUNT = 6;
  private static final double LN_2 = StrictMath.log(2);

  public final boolean[] labels;
  public final double[] margins;

  /** The odds that patterns add to {@code exp(margin)}. */
  public final double[] addedOdds;

  public final double[] exposures;
  public final double[] samplingOdds;

  public Observations(int count) {
    labels = new boolean[count];
    margins = new double[count];
    addedOdds = new double[count];
    exposures = new double[count];
    samplingOdds = new double[count];

    Arrays.fill(exposures, 1);
    Arrays.fill(samplingOdds, 1);
  }

  public static double computeSigmoid(double margin) {
    return 1 / (1 + approximateExp(-margin));
  }

  /**
   * Returns e^x within a relative 1e-8. It is as reproducible as StrictMath, and several times
   * faster.
   */
  private static double approximateExp(double x) {
    double clamped = x < -MAX_EXPONENT ? -MAX_EXPONENT : x > MAX_EXPONENT ? MAX_EXPONENT : x;
    double doublings = Math.rint(clamped / LN_2);
    double r = clamped - doublings * LN_2;
    double series =
        1
            + r
                * (1
                    + r
                        * (1 / 2.0
                            + r
                                * (1 / 6.0
                                    + r
                                        * (1 / 24.0
                                            + r
                                                * (1 / 120.0
                                                    + r * (1 / 720.0 + r * (1 / 5040.0)))))));
    return series * Double.longBitsToDouble((long) ((int) doublings + Double.MAX_EXPONENT) << 52);
  }

  public static double computeLogit(double probability) {
    return StrictMath.log(probability / (1 - probability));
  }

  public int getCount() {
    return labels.length;
  }

  /** Returns the probability of label 1 among all predictions, given the final probability. */
  public double applyExposure(int index, double probability) {
    return Math.min(MAX_PROBABILITY, probability * exposures[index]);
  }

  /** Returns the probability of label 1 among sampled rows, given that among all predictions. */
  private double applySampling(int index, double probability) {
    double positive = probability * samplingOdds[index];
    return positive / (positive + 1 - probability);
  }

  /** Returns the probability that the sampled row has label 1. */
  public double computeProbability(int index, double margin) {
    return convertOdds(index, approximateExp(margin) + addedOdds[index]);
  }

  private double convertOdds(int index, double odds) {
    return applySampling(index, applyExposure(index, odds / (1 + odds)));
  }

  public double computeLogLoss(int index, double margin) {
    double probability = computeProbability(index, margin);
    return -StrictMath.log(
        Math.max(MIN_PROBABILITY, labels[index] ? probability : 1 - probability));
  }

  double computeTotalLoss() {
    double loss = 0;
    for (int index = 0; index < labels.length; index++) {
      loss += computeLogLoss(index, margins[index]);
    }
    return loss;
  }

  /** Sets the log-likelihood's gradient with respect to each margin, and its Fisher information. */
  public void computeGradients(double[] gradients, double[] hessians) {
    for (int index = 0; index < labels.length; index++) {
      double treeOdds = approximateExp(margins[index]);
      double odds = treeOdds + addedOdds[index];
      double probability = convertOdds(index, odds);
      double slope = computeSlope(index, odds, treeOdds);
      gradients[index] = ((labels[index] ? 1 : 0) - probability) * slope;
      hessians[index] = probability * (1 - probability) * slope * slope;
    }
  }

  /**
   * Returns the step of the logarithm of {@code patternOdds}, a further term of each row's odds.
   */
  public double computeAddedOddsStep(int[] rows, double patternOdds) {
    double gradient = 0;
    double hessian = 0;
    double fraudShareSum = 0;
    int fraudCount = 0;
    for (int row : rows) {
      double odds = approximateExp(margins[row]) + addedOdds[row] + patternOdds;
      double probability = convertOdds(row, odds);
      double slope = computeSlope(row, odds, patternOdds);
      gradient += ((labels[row] ? 1 : 0) - probability) * slope;
      hessian += probability * (1 - probability) * slope * slope;
      fraudShareSum += labels[row] ? probability * slope : 0;
      fraudCount += labels[row] ? 1 : 0;
    }
    // The bounds were chosen to include fraud and exclude negatives. The prior, a few negatives
    // like
    // that fraud, also keeps the odds finite in a region without any.
    gradient -= PRIOR_NEGATIVE_COUNT * fraudShareSum / Math.max(1, fraudCount);
    hessian *= 1 + PRIOR_NEGATIVE_COUNT / Math.max(1, rows.length);
    return Math.clamp(gradient / (hessian + MIN_PROBABILITY), -1, 1);
  }

  /** Returns the log-likelihood that the row gains if {@code patternOdds} are added to its odds. */
  public double computeAddedOddsGain(int row, double patternOdds) {
    double odds = approximateExp(margins[row]) + addedOdds[row];
    double before = convertOdds(row, odds);
    double after = convertOdds(row, odds + patternOdds);
    return StrictMath.log(labels[row] ? after / before : (1 - after) / (1 - before));
  }

  /** Returns the most probable offset of the margins of {@code rows}, and adds it to them. */
  public double fitOffset(int[] rows, double priorOffset) {
    double offset = priorOffset;
    for (int iteration = 0; iteration < OFFSET_ITERATION_COUNT; iteration++) {
      double gradient = OFFSET_PRIOR_STRENGTH * (priorOffset - offset);
      double hessian = OFFSET_PRIOR_STRENGTH;
      for (int row : rows) {
        double probability = computeProbability(row, margins[row] + offset);
        gradient += (labels[row] ? 1 : 0) - probability;
        hessian += probability * (1 - probability);
      }
      offset += TreeGrower.computeLeafStep(gradient, hessian);
    }
    for (int row : rows) {
      margins[row] += offset;
    }
    return offset;
  }

  /** Moves the added odds into the margins, so that later trees multiply them too. */
  public void mergeAddedOdds() {
    for (int index = 0; index < labels.length; index++) {
      if (addedOdds[index] > 0) {
        margins[index] = StrictMath.log(approximateExp(margins[index]) + addedOdds[index]);
        addedOdds[index] = 0;
      }
    }
  }

  /** Returns the derivative of the label's log-odds by the logarithm of a term of {@code odds}. */
  private double computeSlope(int index, double odds, double term) {
    double stageProbability = applyExposure(index, odds / (1 + odds));
    return term / (odds * Math.max(1, (1 + odds) * (1 - stageProbability)));
  }
}
