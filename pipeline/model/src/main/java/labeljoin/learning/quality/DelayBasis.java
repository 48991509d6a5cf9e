package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The columns on which the logarithm of a fraud's maturity weight is linear: the functions of
 * single features that predict its delay, the square of their prediction, and that prediction
 * within each of the largest segments. So a model that finds slowly reported fraud gets credit for
 * it.
 *
 * <p>No column reads a score. A model that was trained on the older frauds scores those that it
 * knew above those that were reported later, which would make all new fraud look slow.
 */
final class DelayBasis {
  private static final int MAX_SEGMENT_COUNT = 12;
  private static final int MAX_COLUMN_COUNT = 10;
  private static final int MAX_CANDIDATE_COUNT = 128;
  private static final int MAX_SELECTION_FRAUD_COUNT = 4000;

  /** Each of a feature's this many most frequent values is a candidate column. */
  private static final int MAX_VALUE_COUNT = 8;

  private static final double[] STEP_QUANTILES = {0.1, 0.3, 0.5, 0.7, 0.9};

  /** A column needs this z-score of its correlation with the delays. */
  private static final double MIN_Z_SCORE = 3;

  /** Limits the extrapolation, in standard deviations. */
  private static final double MAX_DEVIATION = 3;

  /** A function of one feature, which is standardised among the frauds. */
  private record Column(int featureIndex, IntToDoubleFunction function, double mean, double scale) {
    double computeValue(Payment payment) {
      double value = function.applyAsDouble(payment.featureCodes()[featureIndex]);
      return Math.clamp((value - mean) * scale, -MAX_DEVIATION, MAX_DEVIATION);
    }
  }

  /** {@code values} is by fraud, and has a mean of 0 and, unless all are 0, a variance of 1. */
  private record Candidate(Column column, double[] values) {
    double computeCorrelation(double[] delays) {
      double sum = 0;
      for (int index = 0; index < values.length; index++) {
        sum += values[index] * delays[index];
      }
      return sum / values.length;
    }
  }

  private final Segments segments;
  private final int segmentCount;
  private final List<Column> columns = new ArrayList<>();

  /** By column. They predict the standardised delay. */
  private final double[] coefficients = new double[MAX_COLUMN_COUNT];

  /** Selects the columns by matching pursuit on {@code allFrauds}, which is not empty. */
  DelayBasis(List<Payment> allFrauds, Segments segments) {
    this.segments = segments;
    int valueCount = segments.listValues().size();
    segmentCount = valueCount < 2 ? 0 : Math.min(MAX_SEGMENT_COUNT, valueCount);
    int stride = Math.ceilDiv(allFrauds.size(), MAX_SELECTION_FRAUD_COUNT);
    List<Payment> frauds =
        IntStream.iterate(0, index -> index < allFrauds.size(), index -> index + stride)
            .mapToObj(allFrauds::get)
            .toList();
    double[] residuals = rankDelays(frauds);
    double minCorrelation = MIN_Z_SCORE / Math.sqrt(frauds.size());
    Comparator<Candidate> byCorrelation =
        Comparator.comparingDouble(candidate -> -Math.abs(candidate.computeCorrelation(residuals)));
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < frauds.getFirst().featureCodes().length; index++) {
      listCandidates(frauds, index).stream()
          .filter(candidate -> Math.abs(candidate.computeCorrelation(residuals)) >= minCorrelation)
          .forEach(candidates::add);
      if (candidates.size() > 2 * MAX_CANDIDATE_COUNT) {
        candidates.sort(byCorrelation);
        candidates.subList(MAX_CANDIDATE_COUNT, candidates.size()).clear();
      }
    }
    while (columns.size() < MAX_COLUMN_COUNT && !candidates.isEmpty()) {
      Candidate best = candidates.stream().min(byCorrelation).orElseThrow();
      double correlation = best.computeCorrelation(residuals);
      if (Math.abs(correlation) < minCorrelation) {
        break;
      }
      candidates.remove(best);
      coefficients[columns.size()] = correlation;
      columns.add(best.column);
      Arrays.setAll(residuals, index -> residuals[index] - correlation * best.values[index]);
    }
  }

  /** Returns the payment's columns. The first is the intercept. */
  double[] createRow(Payment payment) {
    double[] row = new double[2 + columns.size() + 2 * segmentCount];
    row[0] = 1;
    double prediction = 0;
    double variance = 0;
    for (int index = 0; index < columns.size(); index++) {
      row[2 + index] = columns.get(index).computeValue(payment);
      prediction += coefficients[index] * row[2 + index];
      variance += coefficients[index] * coefficients[index];
    }
    double delay =
        variance == 0
            ? 0
            : Math.clamp(prediction / Math.sqrt(variance), -MAX_DEVIATION, MAX_DEVIATION);
    row[1] = delay * delay / 2;
    int segmentIndex = segmentCount == 0 ? Segments.NONE : segments.findIndex(payment);
    if (segmentIndex != Segments.NONE && segmentIndex < segmentCount) {
      row[2 + columns.size() + 2 * segmentIndex] = 1;
      row[3 + columns.size() + 2 * segmentIndex] = delay;
    }
    return row;
  }

  /**
   * Returns each delay's standardised rank among the delays that fit in its payment's age. A
   * reversed label has the lowest, since such frauds need a low weight, as quick ones do.
   */
  private static double[] rankDelays(List<Payment> frauds) {
    long[] delays =
        frauds.stream().mapToLong(fraud -> fraud.labelChangeAges()[0]).sorted().toArray();
    double[] ranks =
        frauds.stream()
            .mapToDouble(
                fraud ->
                    fraud.isFraudAt(fraud.ageMillis())
                        ? computeMidrank(delays, fraud.labelChangeAges()[0])
                            / countBelow(delays, fraud.ageMillis() + 1)
                        : 0)
            .toArray();
    double mean = Arrays.stream(ranks).average().orElseThrow();
    double scale = computeScale(ranks, mean);
    return Arrays.stream(ranks).map(rank -> (rank - mean) * scale).toArray();
  }

  /** Returns the logit of the feature's rank, and indicators of its ranges and frequent values. */
  private static List<Candidate> listCandidates(List<Payment> frauds, int featureIndex) {
    long[] sorted =
        frauds.stream().mapToLong(fraud -> fraud.featureCodes()[featureIndex]).sorted().toArray();
    List<IntToDoubleFunction> functions = new ArrayList<>();
    functions.add(
        code -> Payment.computeLogit((computeMidrank(sorted, code) + 0.5) / (sorted.length + 1)));
    for (double quantile : STEP_QUANTILES) {
      long limit = sorted[(int) (quantile * sorted.length)];
      functions.add(code -> code > limit ? 1 : 0);
    }
    Map<Long, Integer> counts = new TreeMap<>();
    Arrays.stream(sorted).forEach(code -> counts.merge(code, 1, Integer::sum));
    counts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_VALUE_COUNT)
        .map(Map.Entry::getKey)
        .forEach(value -> functions.add(code -> code == value ? 1 : 0));
    return functions.stream()
        .map(function -> createCandidate(frauds, featureIndex, function))
        .toList();
  }

  private static Candidate createCandidate(
      List<Payment> frauds, int featureIndex, IntToDoubleFunction function) {
    double[] values = new double[frauds.size()];
    Arrays.setAll(
        values, index -> function.applyAsDouble(frauds.get(index).featureCodes()[featureIndex]));
    double mean = Arrays.stream(values).average().orElseThrow();
    double scale = computeScale(values, mean);
    Arrays.setAll(values, index -> (values[index] - mean) * scale);
    return new Candidate(new Column(featureIndex, function, mean, scale), values);
  }

  /** Returns the inverse of the standard deviation, or 0 if {@code values} is constant. */
  private static double computeScale(double[] values, double mean) {
    double variance = Arrays.stream(values).map(x -> (x - mean) * (x - mean)).sum() / values.length;
    return variance < 1e-12 ? 0 : 1 / Math.sqrt(variance);
  }

  private static double computeMidrank(long[] sorted, long value) {
    return (countBelow(sorted, value) + countBelow(sorted, value + 1)) / 2.0;
  }

  private static int countBelow(long[] sorted, long value) {
    int low = 0;
    for (int high = sorted.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
