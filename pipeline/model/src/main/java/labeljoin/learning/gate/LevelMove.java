package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * How far a candidate's scores have moved from a reference model's, on the same payments.
 *
 * <p>Features that the reference model's schema lacked are masked, since they split segments that
 * have not changed. The candidate keeps its mean score.
 */
final class LevelMove {
  /** Two models' scores of the same payments. */
  private record Scores(double[] reference, double[] candidate) {
    private double getMove(int row) {
      return candidate[row] / reference[row];
    }
  }

  /**
   * A payment whose move differs from the median by more than this factor is in a separate segment.
   */
  private static final double SEGMENT_FACTOR = 3;

  /**
   * A segment's share of the frauds also changes when the other payments gain false labels or lose
   * true ones. So an attack, or its end, must move the uncorrected scores this far.
   */
  private static final double MIN_OWN_MOVE_FACTOR = 1.5;

  private static final double MIN_SEGMENT_Z_SCORE = 4;
  static final int MIN_FRAUD_COUNT = 16;
  static final int RECENT_FRAUD_COUNT = 96;
  private static final double MIN_CONTRADICTION_Z_SCORE = 3;

  /** A rise on a larger share of the payments is a surge, which needs a second source. */
  private static final double MAX_ATTACKED_SHARE = 1.0 / 3;

  private static final int RANK_GROUP_COUNT = 3;

  private final Function<List<RecordSample.Row>, Scores> computeScores;
  private final Scores payments;
  private final double medianMove;
  private final double meanReferenceScore;

  /**
   * By row: whether it was declined after a published model had raised it far above the reference
   * model. Such payments get no labels, so their number says nothing about the candidate.
   */
  private final IntPredicate isBlocked;

  /** Without a {@code reference}, the candidate is compared with itself. */
  LevelMove(
      @Nullable ReferenceModel reference,
      Model candidate,
      List<RecordSample.Row> rows,
      Schema schema) {
    Model referenceModel = reference == null ? candidate : reference.loadModel();
    List<Schema.Feature> features = new ArrayList<>(schema.features());
    features
        .subList(
            reference == null || reference.featureCount() == 0
                ? features.size()
                : Math.min(reference.featureCount(), features.size()),
            features.size())
        .replaceAll(feature -> new Schema.Feature(feature.name(), feature.type(), true));
    Schema masked = new Schema(features);
    double[] scores = RecordSample.computeScores(rows, schema, candidate);
    double[] maskedScores =
        features.equals(schema.features())
            ? scores
            : RecordSample.computeScores(rows, masked, candidate);
    double scale = Arrays.stream(scores).sum() / Arrays.stream(maskedScores).sum();
    computeScores =
        scored ->
            new Scores(
                RecordSample.computeScores(scored, schema, referenceModel),
                Arrays.stream(
                        scored.equals(rows)
                            ? maskedScores
                            : RecordSample.computeScores(scored, masked, candidate))
                    .map(score -> Math.min(1, scale * score))
                    .toArray());
    payments = computeScores.apply(rows);
    double[] servedScores = RecordSample.readServedScores(rows, schema);
    isBlocked =
        row ->
            rows.get(row).declined()
                && servedScores[row] > SEGMENT_FACTOR * payments.reference()[row];
    meanReferenceScore = Arrays.stream(payments.reference()).average().orElseThrow();
    // The lower score is the weight, so that a segment weighs what it did without the attack.
    IntToDoubleFunction getWeight =
        row ->
            isBlocked.test(row)
                ? 0
                : Math.min(payments.reference()[row], payments.candidate()[row]);
    int[] order =
        listRows()
            .boxed()
            .sorted(Comparator.comparingDouble(payments::getMove))
            .mapToInt(Integer::intValue)
            .toArray();
    double remainingWeight = listRows().mapToDouble(getWeight).sum() / 2;
    int index = 0;
    while (index < order.length - 1 && remainingWeight > getWeight.applyAsDouble(order[index])) {
      remainingWeight -= getWeight.applyAsDouble(order[index++]);
    }
    medianMove = payments.getMove(order[index]);
  }

  /** Returns the candidate's mean score with its odds multiplied by {@code factor}. */
  double computeMeanScore(double factor) {
    return meanReferenceScore * computeMove(listRows().toArray(), factor);
  }

  /** Returns the factor on the odds that makes the mean score {@code rate}. */
  double findMeanFactor(double rate) {
    return findFactor(_ -> true, rate);
  }

  /**
   * Returns the same if the segments that have moved apart had moved as the <i>even</i> rest has.
   */
  double findEvenFactor(double rate) {
    return findFactor(this::isEven, rate);
  }

  /**
   * Returns the factor that gives the payments with ordinary scores their share of {@code rate}, as
   * {@code frauds} show it. A shortfall on the highest scores is no reason to raise the others.
   */
  double findOrdinaryFactor(double rate, List<RecordSample.Row> frauds) {
    double maxScore = SEGMENT_FACTOR * computeMeanScore(1);
    int[] rows = listRows().filter(row -> payments.candidate()[row] <= maxScore).toArray();
    double count =
        Arrays.stream(computeScores.apply(frauds).candidate())
            .filter(score -> score <= maxScore)
            .count();
    return findFactor(
        row -> payments.candidate()[row] <= maxScore,
        rate * (count + 1) / (frauds.size() + 1) / computeShare(payments.reference(), rows));
  }

  /** Returns the factor that gives the even payments the reference model's mean score. */
  double findKeepingFactor() {
    return findEvenFactor(meanReferenceScore);
  }

  /** Returns the same if only the fallen segments had. */
  double findUnfallenFactor(double rate) {
    return findFactor(row -> !hasFallen(payments, row), rate);
  }

  /**
   * Returns the share of the level that the fallen segments lose, with the odds multiplied by
   * {@code factor}.
   */
  double computeShareLostToFall(double factor) {
    return 1
        - computeMove(listRows().filter(row -> !hasRisen(payments, row)).toArray(), factor)
            / computeEvenMove(factor);
  }

  private double computeEvenMove(double factor) {
    return computeMove(listRows().filter(this::isEven).toArray(), factor);
  }

  /**
   * Returns whether the latest frauds are concentrated in the segments that have risen, as those of
   * an attack are. The labels of a source that merely reports sooner are spread as the reference
   * model expects.
   *
   * @param frauds the latest first
   */
  boolean confirmsRisenSegments(List<RecordSample.Row> frauds) {
    return !isRiseWidespread() && isConcentrated(frauds, this::hasRisen, MIN_SEGMENT_Z_SCORE);
  }

  /** Returns whether the segments that have risen are too large for an attack. */
  boolean isRiseWidespread() {
    int[] rows = listRows().filter(isBlocked.negate()).toArray();
    return Arrays.stream(rows).filter(row -> hasRisen(payments, row)).count()
        > MAX_ATTACKED_SHARE * rows.length;
  }

  /**
   * Returns the largest move, up or down, of a group of payments against the mean, with the odds
   * multiplied by {@code factor}. The groups are in the order of the reference model's scores, and
   * have equal sums of them. Separate segments are left out.
   */
  double computeLargestGroupMove(double factor) {
    int[] order =
        listRows()
            .filter(this::isEven)
            .boxed()
            .sorted(Comparator.comparingDouble(row -> payments.reference()[row]))
            .mapToInt(Integer::intValue)
            .toArray();
    double groupSum =
        Arrays.stream(order).mapToDouble(row -> payments.reference()[row]).sum() / RANK_GROUP_COUNT;
    double largestMove = 1;
    double sum = 0;
    for (int start = 0, end = 0, group = 1; end < order.length; start = end, group++) {
      do {
        sum += payments.reference()[order[end++]];
      } while (end < order.length && (sum < group * groupSum || group == RANK_GROUP_COUNT));
      double move =
          computeMove(Arrays.copyOfRange(order, start, end), factor) / computeMove(order, factor);
      largestMove = Math.max(largestMove, Math.max(move, 1 / move));
    }
    return largestMove;
  }

  /** Returns the standard error of the logarithm of the mean move. */
  double computeLogError() {
    double move = computeMove(listRows().toArray(), 1);
    double squaredSum =
        listRows()
            .mapToDouble(row -> payments.candidate()[row] / move - payments.reference()[row])
            .map(residual -> residual * residual)
            .sum();
    return Math.sqrt(squaredSum) / Arrays.stream(payments.reference()).sum();
  }

  /**
   * Returns whether the latest frauds have left the segments that have fallen, as when an attack
   * ends.
   */
  boolean confirmsFallenSegments(List<RecordSample.Row> frauds) {
    return lowersFallenSegments()
        && isConcentrated(
            frauds, (scores, row) -> !hasFallen(scores, row), MIN_CONTRADICTION_Z_SCORE);
  }

  /**
   * Returns whether the uncorrected candidate lowers those segments, rather than raise the others.
   */
  boolean lowersFallenSegments() {
    int[] rows = listRows().filter(row -> hasFallen(payments, row)).toArray();
    return computeMove(rows, 1) < 1 / MIN_OWN_MOVE_FACTOR;
  }

  /**
   * Returns the share of the reference model's level that {@code factor} alone removes, on the
   * payments that the candidate does not lower and that the factor lowers markedly.
   */
  double computeShareLostToCorrection(double factor) {
    int[] rows =
        listRows()
            .filter(
                row ->
                    payments.getMove(row) >= 1
                        && computeMove(new int[] {row}, factor) < 1 / MIN_OWN_MOVE_FACTOR)
            .toArray();
    return rows.length == 0
        ? 0
        : computeShare(payments.reference(), rows) * (1 - computeMove(rows, factor));
  }

  /**
   * Returns whether the latest {@code frauds} contradict the scores that the candidate lowers by
   * over {@code minMove}, with its odds multiplied by {@code factor}. A source that loses labels
   * evenly lowers the segments that mostly it reports, but its remaining frauds stay in them.
   */
  boolean contradictsLoweredScores(
      List<RecordSample.Row> fraudRows, double factor, double minMove) {
    Scores frauds = computeScores.apply(fraudRows);
    BiPredicate<Scores, Integer> isLowered =
        (scores, row) -> scores.getMove(row) * minMove < Math.min(medianMove, 1 / factor);
    int[] rows = listRows().filter(row -> isLowered.test(payments, row)).toArray();
    int count = Math.min(RECENT_FRAUD_COUNT, frauds.reference().length);
    long insideCount = IntStream.range(0, count).filter(row -> isLowered.test(frauds, row)).count();
    double expectedCount = count * computeShare(payments.candidate(), rows);
    return rows.length > 0
        && insideCount >= count * computeShare(payments.reference(), rows)
        && insideCount - expectedCount >= MIN_CONTRADICTION_Z_SCORE * Math.sqrt(1 + expectedCount);
  }

  private static double computeShare(double[] scores, int[] rows) {
    return Arrays.stream(rows).mapToDouble(row -> scores[row]).sum() / Arrays.stream(scores).sum();
  }

  private boolean isConcentrated(
      List<RecordSample.Row> fraudRows, BiPredicate<Scores, Integer> isInside, double minZScore) {
    Scores frauds = computeScores.apply(fraudRows);
    double share =
        computeShare(
            payments.reference(), listRows().filter(row -> isInside.test(payments, row)).toArray());
    int insideCount = 0;
    for (int count = 1; count <= frauds.reference().length; count++) {
      insideCount += isInside.test(frauds, count - 1) ? 1 : 0;
      if (count >= MIN_FRAUD_COUNT
          && insideCount * (1 - share) >= SEGMENT_FACTOR * share * (count - insideCount)
          && insideCount - count * share
              >= minZScore * Math.sqrt(1 + count * share * (1 - share))) {
        return true;
      }
    }
    return false;
  }

  /**
   * High scores move less than their odds, so one step falls short. No factor reaches a rate of 1
   * or more.
   */
  private double findFactor(IntPredicate isIncluded, double rate) {
    int[] rows = listRows().filter(isIncluded).toArray();
    double factor = 1;
    for (int count = 0; count < 8; count++) {
      factor =
          Math.clamp(factor * rate / meanReferenceScore / computeMove(rows, factor), 1e-12, 1e12);
    }
    return factor;
  }

  private double computeMove(int[] rows, double factor) {
    double referenceSum = 0;
    double candidateSum = 0;
    for (int row : rows) {
      double score = payments.candidate()[row];
      referenceSum += payments.reference()[row];
      candidateSum += factor * score / (1 - score + factor * score);
    }
    return candidateSum / referenceSum;
  }

  private boolean isEven(int row) {
    return !hasFallen(payments, row) && !hasRisen(payments, row);
  }

  /**
   * An attack makes its payments risky. False labels that are spread over all payments multiply the
   * safest ones' scores too, but leave them ordinary.
   */
  private boolean hasRisen(Scores scores, int row) {
    return scores.getMove(row) > MIN_OWN_MOVE_FACTOR
        && scores.candidate()[row]
            > Math.max(scores.reference()[row], meanReferenceScore) * medianMove * SEGMENT_FACTOR;
  }

  private boolean hasFallen(Scores scores, int row) {
    return scores.getMove(row) < medianMove / SEGMENT_FACTOR;
  }

  private IntStream listRows() {
    return IntStream.range(0, payments.reference().length);
  }
}
