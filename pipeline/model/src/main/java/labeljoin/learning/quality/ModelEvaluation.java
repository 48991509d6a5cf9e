package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.quality.QualityReport.CalibrationBin;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import org.jspecify.annotations.Nullable;

/** Computes one model's figures on one {@link Cohort}. */
record ModelEvaluation(Cohort cohort, Ranking ranking) {
  /**
   * A threshold has no figures if unmeasured payments have a larger share of the fraud that the
   * scores expect above it. The same holds for payments whose labels are not due.
   */
  static final double MAX_UNMEASURED_SHARE = 0.5;

  private static final double[] CALIBRATION_EDGES = {
    0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3
  };

  /** A sum of fraud labels, over the sum of a denominator such as the payments' count. */
  private final class Ratio {
    final FraudSum frauds = new FraudSum();
    double denominator;
    double denominatorVariance;

    void addPayment(int index, double denominatorTerm) {
      frauds.addPayment(cohort, index, 1, getScore(index));
      denominator += getWeight(index) * denominatorTerm;
      denominatorVariance += cohort.getSamplingVariance(index) * denominatorTerm * denominatorTerm;
    }

    double getRelativeVariance() {
      return denominator == 0 ? 0 : denominatorVariance / (denominator * denominator);
    }

    Estimate toEstimate() {
      return frauds.estimateTotal(getRelativeVariance()).multiply(1 / denominator);
    }
  }

  /** Returns whether the figures of the whole cohort exist. */
  boolean canEstimate() {
    return cohort.hasLabels() && cohort.isMostlyDue(_ -> 1) && cohort.isMostlyDue(this::getScore);
  }

  Estimate estimateFraudRate() {
    Ratio ratio = new Ratio();
    cohort.streamMeasuredIndexes().forEach(index -> ratio.addPayment(index, 1));
    return ratio.toEstimate().clamp(0, 1);
  }

  Estimate estimateObservedOverExpected() {
    Ratio ratio = new Ratio();
    cohort
        .streamMeasuredIndexes()
        .forEach(index -> ratio.addPayment(index, Payment.clampScore(getScore(index))));
    return ratio.toEstimate();
  }

  double computeMeanScore() {
    return IntStream.range(0, cohort.getSize())
            .mapToDouble(index -> getWeight(index) * getScore(index))
            .sum()
        / IntStream.range(0, cohort.getSize()).mapToDouble(this::getWeight).sum();
  }

  Linearization linearizeLogLoss() {
    double count = cohort.streamMeasuredIndexes().mapToDouble(this::getWeight).sum();
    double[] labelEffects = new double[cohort.getSize()];
    double[] paymentEffects = new double[cohort.getSize()];
    double loss = 0;
    for (int index : cohort.streamMeasuredIndexes().toArray()) {
      labelEffects[index] = -Payment.computeLogit(getScore(index)) / count;
      paymentEffects[index] = -StrictMath.log1p(-Payment.clampScore(getScore(index))) / count;
      loss +=
          labelEffects[index] * cohort.getFraudCount(index)
              + paymentEffects[index] * getWeight(index);
    }
    double meanLoss = loss;
    Arrays.setAll(paymentEffects, index -> paymentEffects[index] - meanLoss / count);
    return new Linearization(cohort, loss, labelEffects, paymentEffects, ranking.getScores());
  }

  /**
   * Linearises the mean, over the frauds, of the precision at each one's score. In its own
   * precision a fraud counts as one payment, since the square of its weight would be a bias.
   * Returns null if there is no fraud.
   */
  @Nullable Linearization linearizeAveragePrecision() {
    int size = cohort.getSize();
    double[] counts = new double[size];
    double[] precisions = new double[size];
    double count = 0;
    double fraudCount = 0;
    double precisionSum = 0;
    for (int start = 0, end; start < size; start = end) {
      end = ranking.findTieEnd(start);
      for (int rank = start; rank < end; rank++) {
        int index = ranking.getIndex(rank);
        count += cohort.isMeasured(index) ? getWeight(index) : 0;
        fraudCount += cohort.getFraudCount(index);
      }
      for (int rank = start; rank < end; rank++) {
        int index = ranking.getIndex(rank);
        double ownCount = cohort.getFraudCount(index);
        counts[rank] = Math.max(1, count - getWeight(index) + 1);
        precisions[rank] = (fraudCount - ownCount + 1) / counts[rank];
        precisionSum += ownCount * precisions[rank];
      }
    }
    if (fraudCount == 0) {
      return null;
    }
    double average = precisionSum / fraudCount;
    double[] labelEffects = new double[size];
    double[] paymentEffects = new double[size];
    double labelEffect = 0;
    double paymentEffect = 0;
    for (int end = size, start; end > 0; end = start) {
      start = ranking.findTieStart(end - 1);
      for (int rank = start; rank < end; rank++) {
        double share = cohort.getFraudCount(ranking.getIndex(rank)) / counts[rank];
        labelEffect += share;
        paymentEffect += share * precisions[rank];
      }
      for (int rank = start; rank < end; rank++) {
        int index = ranking.getIndex(rank);
        double ownShare = cohort.getFraudCount(index) / counts[rank];
        labelEffects[index] = (precisions[rank] + labelEffect - ownShare - average) / fraudCount;
        paymentEffects[index] = (ownShare * precisions[rank] - paymentEffect) / fraudCount;
      }
    }
    return new Linearization(cohort, average, labelEffects, paymentEffects, ranking.getScores());
  }

  List<CalibrationBin> estimateCalibration() {
    List<Ratio> ratios =
        IntStream.rangeClosed(0, CALIBRATION_EDGES.length).mapToObj(_ -> new Ratio()).toList();
    double[] scoreSums = new double[ratios.size()];
    for (int index : cohort.streamMeasuredIndexes().toArray()) {
      int position = Arrays.binarySearch(CALIBRATION_EDGES, getScore(index));
      int bin = position < 0 ? -position - 1 : position + 1;
      ratios.get(bin).addPayment(index, 1);
      scoreSums[bin] += getWeight(index) * getScore(index);
    }
    List<CalibrationBin> bins = new ArrayList<>();
    for (int bin = 0; bin < scoreSums.length; bin++) {
      Ratio ratio = ratios.get(bin);
      if (ratio.denominator > 0) {
        bins.add(
            new CalibrationBin(
                scoreSums[bin] / ratio.denominator,
                Math.round(ratio.denominator),
                ratio.toEstimate().clamp(0, 1)));
      }
    }
    return bins;
  }

  /** Returns the figures at each of {@code thresholds}, which belong to {@code declineRates}. */
  List<ThresholdFigures> evaluateThresholds(
      List<Double> declineRates, List<Float> thresholds, boolean hasAmounts) {
    int[] ends = thresholds.stream().mapToInt(ranking::countFrom).toArray();
    List<Integer> order =
        IntStream.range(0, ends.length)
            .boxed()
            .sorted(Comparator.comparingInt(position -> ends[position]))
            .toList();
    FraudSum[] missed = sumFraudsAfter(ends, order.reversed());
    ThresholdFigures[] figures = new ThresholdFigures[ends.length];
    boolean hasLabels = cohort.hasLabels();
    boolean canEstimate = canEstimate();
    Ratio caught = new Ratio();
    FraudSum amounts = new FraudSum();
    double scoreSum = 0;
    double unmeasuredScoreSum = 0;
    double prematureScoreSum = 0;
    int rank = 0;
    for (int position : order) {
      for (; rank < ends[position]; rank++) {
        int index = ranking.getIndex(rank);
        scoreSum += getWeight(index) * getScore(index);
        prematureScoreSum += cohort.isDue(index) ? 0 : getWeight(index) * getScore(index);
        if (cohort.isMeasured(index)) {
          caught.addPayment(index, 1);
          amounts.addPayment(cohort, index, cohort.getPayment(index).amount(), getScore(index));
        } else {
          unmeasuredScoreSum += getWeight(index) * getScore(index);
        }
      }
      boolean isKnown =
          hasLabels
              && Math.max(unmeasuredScoreSum, prematureScoreSum) <= MAX_UNMEASURED_SHARE * scoreSum;
      double variance = caught.getRelativeVariance();
      figures[position] =
          new ThresholdFigures(
              declineRates.get(position),
              thresholds.get(position),
              ranking.getShare(rank),
              isKnown && caught.denominator > 0 ? caught.toEstimate().clamp(0, 1) : null,
              isKnown && canEstimate && caught.frauds.getValue() + missed[position].getValue() > 0
                  ? caught.frauds.estimateShare(missed[position], variance)
                  : null,
              isKnown && hasAmounts ? amounts.estimateTotal(variance) : null);
    }
    return List.of(figures);
  }

  private FraudSum[] sumFraudsAfter(int[] ends, List<Integer> descendingOrder) {
    FraudSum[] sums = new FraudSum[ends.length];
    FraudSum sum = new FraudSum();
    int rank = cohort.getSize();
    for (int position : descendingOrder) {
      while (rank > ends[position]) {
        int index = ranking.getIndex(--rank);
        if (cohort.isMeasured(index)) {
          sum.addPayment(cohort, index, 1, getScore(index));
        }
      }
      sums[position] = sum.copy();
    }
    return sums;
  }

  private double getScore(int index) {
    return ranking.getScores()[index];
  }

  private double getWeight(int index) {
    return cohort.getPayment(index).weight();
  }
}
