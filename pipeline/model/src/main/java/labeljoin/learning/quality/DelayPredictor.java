package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A linear predictor of the rank of a fraud's delay. Its columns are the functions of single
 * features, and the products of two features' signs, that correlate with that rank.
 */
final class DelayPredictor {
  private static final int MAX_COLUMN_COUNT = 32;
  private static final int MAX_CANDIDATE_COUNT = 128;
  private static final int MAX_FRAUD_COUNT = 16_000;
  private static final int SWEEP_COUNT = 3;

  /** A feature's value is a candidate column if one in this many frauds has it. */
  private static final int MAX_VALUE_COUNT = 100;

  /** A column needs this z-score of its correlation with the delays. */
  private static final double MIN_Z_SCORE = 3;

  /** A function of the feature codes, which is standardised among the frauds. */
  private record Column(ToDoubleFunction<short[]> function, double mean, double scale) {
    double computeValue(short[] codes) {
      return (function.applyAsDouble(codes) - mean) * scale;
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

  private final List<Column> columns = new ArrayList<>();

  /** By column. They predict the standardised delay. */
  private final double[] coefficients = new double[MAX_COLUMN_COUNT];

  /** Selects the columns by matching pursuit on {@code allFrauds}, which is not empty. */
  DelayPredictor(List<Payment> allFrauds) {
    List<Payment> frauds = sampleFrauds(allFrauds, MAX_FRAUD_COUNT);
    double[] residuals = computeLogRanks(rankDelays(frauds));
    double minCorrelation = MIN_Z_SCORE / Math.sqrt(frauds.size());
    Comparator<Candidate> byCorrelation =
        Comparator.comparingDouble(candidate -> -Math.abs(candidate.computeCorrelation(residuals)));
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < frauds.getFirst().featureCodes().length; index++) {
      listFunctions(frauds, index).stream()
          .map(function -> createCandidate(frauds, function))
          .filter(candidate -> Math.abs(candidate.computeCorrelation(residuals)) >= minCorrelation)
          .forEach(candidates::add);
      if (candidates.size() > 2 * MAX_CANDIDATE_COUNT) {
        candidates.sort(byCorrelation);
        candidates.subList(MAX_CANDIDATE_COUNT, candidates.size()).clear();
      }
    }
    listInteractions(frauds, residuals)
        .forEach(function -> candidates.add(createCandidate(frauds, function)));
    List<Candidate> selected = new ArrayList<>();
    while (selected.size() < MAX_COLUMN_COUNT && !candidates.isEmpty()) {
      Candidate best = candidates.stream().min(byCorrelation).orElseThrow();
      if (Math.abs(best.computeCorrelation(residuals)) < minCorrelation) {
        break;
      }
      candidates.remove(best);
      selected.add(best);
      columns.add(best.column);
      refitCoefficients(selected, residuals);
    }
  }

  /** Moves the coefficients toward their least squares values, the newest first. */
  private void refitCoefficients(List<Candidate> selected, double[] residuals) {
    for (int step = SWEEP_COUNT * selected.size() - 1; step >= 0; step--) {
      Candidate candidate = selected.get(step % selected.size());
      double correlation = candidate.computeCorrelation(residuals);
      coefficients[step % selected.size()] += correlation;
      Arrays.setAll(residuals, index -> residuals[index] - correlation * candidate.values[index]);
    }
  }

  double predictDelay(Payment payment) {
    double sum = 0;
    for (int index = 0; index < columns.size(); index++) {
      sum += coefficients[index] * columns.get(index).computeValue(payment.featureCodes());
    }
    return sum;
  }

  /** Returns at most {@code maxCount} of {@code frauds}, at regular intervals. */
  static List<Payment> sampleFrauds(List<Payment> frauds, int maxCount) {
    int stride = Math.ceilDiv(frauds.size(), maxCount);
    return IntStream.iterate(0, index -> index < frauds.size(), index -> index + stride)
        .mapToObj(frauds::get)
        .toList();
  }

  /**
   * Returns each delay's rank, from 0 to 1, among the delays that fit in its payment's age. Their
   * distribution is Lynden-Bell's estimate, so the ranks of young and old frauds are alike. A
   * reversed label has the lowest, since such frauds need a low weight, as quick ones do.
   */
  static double[] rankDelays(List<Payment> frauds) {
    long[] delays =
        frauds.stream().mapToLong(fraud -> fraud.labelChangeAges()[0]).sorted().toArray();
    long[] ages = frauds.stream().mapToLong(Payment::ageMillis).sorted().toArray();
    // By index, the probability of the delays before it.
    double[] probabilities = new double[delays.length + 1];
    probabilities[delays.length] = 1;
    for (int index = delays.length - 1; index >= 0; index--) {
      int riskCount = index + 1 - countBelow(ages, delays[index]);
      probabilities[index] = probabilities[index + 1] * riskCount / (riskCount + 1);
    }
    return frauds.stream()
        .mapToDouble(
            fraud -> {
              long delay = fraud.labelChangeAges()[0];
              double sum =
                  probabilities[countBelow(delays, delay)]
                      + probabilities[countBelow(delays, delay + 1)];
              double total = probabilities[countBelow(delays, fraud.ageMillis() + 1)];
              return fraud.isReportedFraud() && total > 0 ? sum / 2 / total : 0;
            })
        .toArray();
  }

  /**
   * Returns the standardised logarithms of {@code ranks}. The quickest frauds alone are reported at
   * low ages, where each has a high weight, so their differences matter most.
   */
  static double[] computeLogRanks(double[] ranks) {
    return standardize(
        Arrays.stream(ranks)
            .map(rank -> StrictMath.log(Math.max(DelayCurve.MIN_REPORTED_SHARE, rank)))
            .toArray());
  }

  /** Returns {@code values} with a mean of 0 and, unless they are equal, a variance of 1. */
  static double[] standardize(double[] values) {
    double mean = Arrays.stream(values).average().orElseThrow();
    double scale = computeScale(values, mean);
    return Arrays.stream(values).map(value -> (value - mean) * scale).toArray();
  }

  /** Returns the logit of the feature's rank, and indicators of its frequent values. */
  private static List<ToDoubleFunction<short[]>> listFunctions(
      List<Payment> frauds, int featureIndex) {
    long[] sorted = sortCodes(frauds, featureIndex);
    List<ToDoubleFunction<short[]>> functions = new ArrayList<>();
    functions.add(
        codes ->
            Payment.computeLogit(
                (computeMidrank(sorted, codes[featureIndex]) + 0.5) / (sorted.length + 1)));
    Map<Long, Integer> counts = new TreeMap<>();
    Arrays.stream(sorted).forEach(code -> counts.merge(code, 1, Integer::sum));
    counts.entrySet().stream()
        .filter(entry -> entry.getValue() * MAX_VALUE_COUNT >= sorted.length)
        .mapToLong(Map.Entry::getKey)
        .forEach(value -> functions.add(codes -> codes[featureIndex] == value ? 1 : 0));
    return functions;
  }

  /**
   * Returns the products of two features' signs that correlate with the sign of {@code delays}.
   * Neither feature need do so alone, so no greedy search would find them.
   */
  private static List<ToDoubleFunction<short[]>> listInteractions(
      List<Payment> frauds, double[] delays) {
    int featureCount = frauds.getFirst().featureCodes().length;
    long[] medians = new long[featureCount];
    Arrays.setAll(medians, index -> findMedian(sortCodes(frauds, index)));
    long[][] signs = new long[featureCount][];
    Arrays.setAll(
        signs,
        feature ->
            packBits(
                delays.length, row -> frauds.get(row).featureCodes()[feature] > medians[feature]));
    long[] delaySigns = packBits(delays.length, row -> delays[row] > 0);
    double slowShare =
        (double) Arrays.stream(delays).filter(delay -> delay > 0).count() / delays.length;
    double minSquare = MIN_Z_SCORE * MIN_Z_SCORE + 4 * StrictMath.log(Math.max(1, featureCount));
    TreeMap<Double, ToDoubleFunction<short[]>> bySquare = new TreeMap<>();
    for (int first = 0; first < featureCount; first++) {
      for (int second = 0; second < first; second++) {
        int count = 0;
        int slowCount = 0;
        for (int word = 0; word < delaySigns.length; word++) {
          long product = signs[first][word] ^ signs[second][word];
          count += Long.bitCount(product);
          slowCount += Long.bitCount(product & delaySigns[word]);
        }
        double excess = slowCount - slowShare * count;
        double variance =
            slowShare * (1 - slowShare) * count * (1 - (double) count / delays.length);
        if (variance > 0 && excess * excess >= minSquare * variance) {
          bySquare.put(excess * excess / variance, createProduct(first, second, medians));
          if (bySquare.size() > MAX_COLUMN_COUNT) {
            bySquare.pollFirstEntry();
          }
        }
      }
    }
    return List.copyOf(bySquare.values());
  }

  private static ToDoubleFunction<short[]> createProduct(int first, int second, long[] medians) {
    return codes -> (codes[first] > medians[first]) == (codes[second] > medians[second]) ? 1 : 0;
  }

  /** Returns the limit that most nearly half of {@code sorted} exceeds. */
  private static long findMedian(long[] sorted) {
    long middle = sorted[sorted.length / 2];
    return countBelow(sorted, middle) + countBelow(sorted, middle + 1) > sorted.length
        ? middle - 1
        : middle;
  }

  private static long[] packBits(int count, IntPredicate isSet) {
    long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
    IntStream.range(0, count).filter(isSet).forEach(bit -> words[bit / Long.SIZE] |= 1L << bit);
    return words;
  }

  private static long[] sortCodes(List<Payment> frauds, int featureIndex) {
    return frauds.stream()
        .mapToLong(fraud -> fraud.featureCodes()[featureIndex])
        .sorted()
        .toArray();
  }

  private static Candidate createCandidate(
      List<Payment> frauds, ToDoubleFunction<short[]> function) {
    double[] values = new double[frauds.size()];
    Arrays.setAll(values, index -> function.applyAsDouble(frauds.get(index).featureCodes()));
    double mean = Arrays.stream(values).average().orElseThrow();
    double scale = computeScale(values, mean);
    Arrays.setAll(values, index -> (values[index] - mean) * scale);
    return new Candidate(new Column(function, mean, scale), values);
  }

  /** Returns the inverse of the standard deviation, or 0 if {@code values} is constant. */
  private static double computeScale(double[] values, double mean) {
    double variance = Arrays.stream(values).map(x -> (x - mean) * (x - mean)).sum() / values.length;
    return variance < 1e-12 ? 0 : 1 / Math.sqrt(variance);
  }

  private static double computeMidrank(long[] sorted, long value) {
    return (countBelow(sorted, value) + countBelow(sorted, value + 1)) / 2.0;
  }

  static int countBelow(long[] sorted, long value) {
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
