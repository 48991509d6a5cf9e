package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;

/** How far a candidate's scores have moved from an anchor's, on the same payments. */
final class LevelMove {
  /** Two models' scores of the same payments. */
  record Scores(double[] anchor, double[] candidate) {
    static Scores compute(
        List<RecordSample.Row> rows, Schema schema, Model anchor, Model candidate) {
      return new Scores(
          RecordSample.computeScores(rows, schema, anchor),
          RecordSample.computeScores(rows, schema, candidate));
    }

    private double getMove(int row) {
      return candidate[row] / anchor[row];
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
  private static final int MIN_FRAUD_COUNT = 16;
  static final int RECENT_FRAUD_COUNT = 96;
  private static final double MIN_CONTRADICTION_Z_SCORE = 3;

  /** A rise on a larger share of the payments is a surge, which needs a second source. */
  private static final double MAX_ATTACKED_SHARE = 1.0 / 3;

  private static final int RANK_GROUP_COUNT = 3;

  /** High scores move less than their odds, so one correction falls short. */
  private static final int CORRECTION_COUNT = 8;

  private final Scores payments;
  private final double medianMove;
  private final double meanAnchorScore;

  /**
   * By row: whether it was declined after a published model had raised it far above the anchor.
   * Such payments get no labels, so their number says nothing about the candidate.
   */
  private final IntPredicate isBlocked;

  /** {@code getDeclinedScore} returns a row's served score if it was declined, and otherwise 0. */
  LevelMove(Scores payments, IntToDoubleFunction getDeclinedScore) {
    this.payments = payments;
    isBlocked =
        row -> getDeclinedScore.applyAsDouble(row) > SEGMENT_FACTOR * payments.anchor()[row];
    meanAnchorScore = Arrays.stream(payments.anchor()).average().orElseThrow();
    // The lower score is the weight, so that a segment weighs what it did without the attack.
    IntToDoubleFunction getWeight =
        row ->
            isBlocked.test(row) ? 0 : Math.min(payments.anchor()[row], payments.candidate()[row]);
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

  /**
   * Returns the candidate's mean move over its <i>even</i> move, which leaves out the segments that
   * have moved apart. An attack raises it, and the end of one lowers it.
   */
  double computeSegmentLift() {
    return computeMeanMove(1) / computeEvenMove(1);
  }

  /** Returns the move of all payments with the odds multiplied by {@code factor}. */
  double computeMeanMove(double factor) {
    return computeMove(listRows().toArray(), factor);
  }

  /**
   * Returns the highest factor up to {@code maxFactor} that limits the move to {@code maxMove},
   * risen segments included.
   */
  double findTotalFactor(double maxFactor, double maxMove) {
    return findFactor(row -> !hasFallen(payments, row), maxFactor, 0, maxMove);
  }

  /** Returns the factor on the odds that brings the mean move into {@code [minMove, maxMove]}. */
  double findMeanFactor(double minMove, double maxMove) {
    return findFactor(_ -> true, 1, minMove, maxMove);
  }

  /** Returns the factor on the odds that makes the even move {@code move}. */
  double findEvenFactor(double move) {
    return findFactor(this::isEven, 1, move, move);
  }

  double getMeanAnchorScore() {
    return meanAnchorScore;
  }

  /** Returns the even move with the odds multiplied by {@code factor}. */
  double computeEvenMove(double factor) {
    return computeMove(listRows().filter(this::isEven).toArray(), factor);
  }

  /** Returns the move with the odds multiplied by {@code factor}, fallen segments included. */
  double computeMoveWithFallenSegments(double factor) {
    return computeMove(listRows().filter(row -> !hasRisen(payments, row)).toArray(), factor);
  }

  /**
   * Returns whether the latest frauds are concentrated in the segments that have risen, as those of
   * an attack are. The labels of a source that merely reports sooner are spread as the anchor
   * expects.
   *
   * @param frauds the latest first
   */
  boolean confirmsRisenSegments(Scores frauds) {
    return !isRiseWidespread() && isConcentrated(frauds, this::hasRisen);
  }

  /** Returns whether the segments that have risen are too large for an attack. */
  boolean isRiseWidespread() {
    int[] rows = listRows().filter(isBlocked.negate()).toArray();
    return Arrays.stream(rows).filter(row -> hasRisen(payments, row)).count()
        > MAX_ATTACKED_SHARE * rows.length;
  }

  /**
   * Returns the largest move, up or down, of a group of payments against the mean, with the odds
   * multiplied by {@code factor}. The groups are in the order of the anchor's scores, and have
   * equal sums of them. Separate segments are left out.
   */
  double computeLargestGroupMove(double factor) {
    double meanMove = computeEvenMove(factor);
    return groupRows(this::isEven).stream()
        .mapToDouble(rows -> computeMove(rows, factor) / meanMove)
        .map(move -> Math.max(move, 1 / move))
        .max()
        .orElse(1);
  }

  /**
   * Returns whether such a group, separate segments included, moves by significantly more than
   * {@code maxMove}. A new feature spreads the scores within a group, but keeps their mean.
   */
  boolean changesGroupMeans(double factor, double maxMove) {
    double meanMove = computeMove(listRows().toArray(), factor);
    return groupRows(_ -> true).stream()
        .anyMatch(
            rows ->
                Math.abs(StrictMath.log(computeMove(rows, factor) / meanMove))
                    > StrictMath.log(maxMove) + 2 * computeLogError(rows, factor));
  }

  /** Returns the standard error of the logarithm of the move of {@code rows}. */
  private double computeLogError(int[] rows, double factor) {
    double move = computeMove(rows, factor);
    double anchorSum = 0;
    double squaredSum = 0;
    for (int row : rows) {
      double residual = payments.anchor()[row] * (computeMove(new int[] {row}, factor) / move - 1);
      anchorSum += payments.anchor()[row];
      squaredSum += residual * residual;
    }
    return Math.sqrt(squaredSum) / anchorSum;
  }

  private List<int[]> groupRows(IntPredicate isIncluded) {
    int[] order =
        listRows()
            .filter(isIncluded)
            .boxed()
            .sorted(Comparator.comparingDouble(row -> payments.anchor()[row]))
            .mapToInt(Integer::intValue)
            .toArray();
    double groupSum =
        Arrays.stream(order).mapToDouble(row -> payments.anchor()[row]).sum() / RANK_GROUP_COUNT;
    Map<Integer, List<Integer>> groups = new TreeMap<>();
    double sum = 0;
    for (int row : order) {
      int index = Math.min(RANK_GROUP_COUNT - 1, (int) (sum / groupSum));
      groups.computeIfAbsent(index, _ -> new ArrayList<>()).add(row);
      sum += payments.anchor()[row];
    }
    return groups.values().stream()
        .map(rows -> rows.stream().mapToInt(row -> row).toArray())
        .toList();
  }

  /**
   * Returns whether the latest frauds have left the segments that have fallen, as when an attack
   * ends.
   */
  boolean confirmsFallenSegments(Scores frauds) {
    return lowersFallenSegments()
        && isConcentrated(frauds, (scores, row) -> !hasFallen(scores, row));
  }

  /**
   * Returns whether the uncorrected candidate lowers those segments, rather than raise the others.
   */
  boolean lowersFallenSegments() {
    int[] rows = listRows().filter(row -> hasFallen(payments, row)).toArray();
    return computeMove(rows, 1) < 1 / MIN_OWN_MOVE_FACTOR;
  }

  /**
   * Returns the share of the anchor's level that {@code factor} alone removes, on the payments that
   * the candidate does not lower and that the factor lowers markedly.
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
        : computeShare(payments.anchor(), rows) * (1 - computeMove(rows, factor));
  }

  /**
   * Returns whether the latest {@code frauds} contradict the scores that the candidate lowers by
   * over {@code minMove}, with its odds multiplied by {@code factor}. A source that loses labels
   * evenly lowers the segments that mostly it reports, but its remaining frauds stay in them.
   */
  boolean contradictsLoweredScores(Scores frauds, double factor, double minMove) {
    BiPredicate<Scores, Integer> isLowered =
        (scores, row) -> scores.getMove(row) * minMove < Math.min(medianMove, 1 / factor);
    int[] rows = listRows().filter(row -> isLowered.test(payments, row)).toArray();
    int count = Math.min(RECENT_FRAUD_COUNT, frauds.anchor().length);
    long insideCount = IntStream.range(0, count).filter(row -> isLowered.test(frauds, row)).count();
    double expectedCount = count * computeShare(payments.candidate(), rows);
    return rows.length > 0
        && insideCount >= count * computeShare(payments.anchor(), rows)
        && insideCount - expectedCount >= MIN_CONTRADICTION_Z_SCORE * Math.sqrt(1 + expectedCount);
  }

  private static double computeShare(double[] scores, int[] rows) {
    return Arrays.stream(rows).mapToDouble(row -> scores[row]).sum() / Arrays.stream(scores).sum();
  }

  private boolean isConcentrated(Scores frauds, BiPredicate<Scores, Integer> isInside) {
    double share =
        listRows()
                .filter(row -> isInside.test(payments, row))
                .mapToDouble(row -> payments.anchor()[row])
                .sum()
            / Arrays.stream(payments.anchor()).sum();
    int insideCount = 0;
    for (int count = 1; count <= frauds.anchor().length; count++) {
      insideCount += isInside.test(frauds, count - 1) ? 1 : 0;
      if (count >= MIN_FRAUD_COUNT
          && insideCount * (1 - share) >= SEGMENT_FACTOR * share * (count - insideCount)
          && insideCount - count * share
              >= MIN_SEGMENT_Z_SCORE * Math.sqrt(1 + count * share * (1 - share))) {
        return true;
      }
    }
    return false;
  }

  private double findFactor(
      IntPredicate isIncluded, double initialFactor, double minMove, double maxMove) {
    int[] rows = listRows().filter(isIncluded).toArray();
    double factor = initialFactor;
    for (int count = 0; count < CORRECTION_COUNT; count++) {
      double move = computeMove(rows, factor);
      factor *= Math.clamp(move, minMove, maxMove) / move;
    }
    return factor;
  }

  private double computeMove(int[] rows, double factor) {
    double anchorSum = 0;
    double candidateSum = 0;
    for (int row : rows) {
      double score = payments.candidate()[row];
      anchorSum += payments.anchor()[row];
      candidateSum += factor * score / (1 - score + factor * score);
    }
    return candidateSum / anchorSum;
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
            > Math.max(scores.anchor()[row], meanAnchorScore) * medianMove * SEGMENT_FACTOR;
  }

  private boolean hasFallen(Scores scores, int row) {
    return scores.getMove(row) < medianMove / SEGMENT_FACTOR;
  }

  private IntStream listRows() {
    return IntStream.range(0, payments.anchor().length);
  }
}
