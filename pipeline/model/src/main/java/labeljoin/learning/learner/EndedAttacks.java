package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/**
 * Lowers a blocked merchant's scores by the probability that its attack has ended.
 *
 * <p>Its explored payments are too few for a significant split on time, so the trees keep the rate
 * of its many earlier ones. Here each of its recent labeled rows is a possible change point, from
 * which on the merchant has the mean log-odds of all payments. Only the excess of a likelihood
 * ratio over 1 counts, so a merchant without labels keeps its scores.
 */
final class EndedAttacks {
  /** The inverse of the prior rate at which an attack ends. */
  private static final double MEAN_ATTACK_MILLIS = 90.0 * DailyCount.DAY_MILLIS;

  private static final long RECENT_MILLIS = 28 * DailyCount.DAY_MILLIS;

  /** Each offset is a tree, which adds to the time of every score. */
  private static final int MAX_MERCHANT_COUNT = 64;

  /** A smaller decrease of the log-odds is not worth a tree. */
  private static final double MIN_DECREASE = 0.05;

  /** Keeps the odds finite. */
  private static final double MAX_LOG_RATIO = 50;

  /** {@code share} is that of the recent payments. */
  private record Offset(long merchantKey, double value, double share) {}

  private final TrainingSample sample;
  private final List<SampledRow> rows;
  private final IntToDoubleFunction getMargin;
  private final Function<int[], Observations> createObservations;

  /**
   * @param rows ordered by event time
   * @param getMargin returns a row's fitted log-odds at its event time
   * @param createObservations takes indexes of {@code rows}
   */
  EndedAttacks(
      TrainingSample sample,
      List<SampledRow> rows,
      IntToDoubleFunction getMargin,
      Function<int[], Observations> createObservations) {
    this.sample = sample;
    this.rows = rows;
    this.getMargin = getMargin;
    this.createObservations = createObservations;
  }

  /** Returns {@code forest} with an offset for each such merchant. */
  Forest lowerScores(Forest forest, Schema schema) {
    long startTime = rows.getLast().eventTime() - RECENT_MILLIS;
    List<Integer> recentRows =
        IntStream.range(0, rows.size())
            .filter(row -> rows.get(row).eventTime() > startTime)
            .boxed()
            .toList()
            .reversed();
    if (recentRows.stream().noneMatch(row -> rows.get(row).isDeclined())) {
      return forest;
    }
    Map<Long, List<Integer>> rowsByMerchant = new TreeMap<>();
    PredictionRecord record = new PredictionRecord(schema);
    for (int row : recentRows) {
      long key = Input.hashMerchant(record.decodeHeader(rows.get(row).record()));
      rowsByMerchant.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
    }
    double totalWeight = sumWeights(recentRows, _ -> 1);
    double meanMargin = sumWeights(recentRows, getMargin) / totalWeight;
    List<Offset> offsets = new ArrayList<>();
    rowsByMerchant.forEach(
        (key, ownRows) -> {
          if (wasBlocked(ownRows)) {
            double weight = sumWeights(ownRows, _ -> 1);
            double endedOffset = Math.min(0, meanMargin - sumWeights(ownRows, getMargin) / weight);
            double odds = computeEndOdds(ownRows, endedOffset);
            double value = StrictMath.log((1 + odds * StrictMath.exp(endedOffset)) / (1 + odds));
            offsets.add(new Offset(key, value, weight / totalWeight));
          }
        });
    offsets.removeIf(offset -> offset.value() > -MIN_DECREASE);
    offsets.sort(Comparator.comparingDouble(offset -> offset.value() * offset.share()));
    Forest lowered = forest;
    for (Offset offset : offsets.subList(0, Math.min(MAX_MERCHANT_COUNT, offsets.size()))) {
      lowered =
          lowered.withMerchantOffset(
              offset.merchantKey(), (float) offset.value(), (float) offset.share());
    }
    return lowered;
  }

  /**
   * Returns the odds that the log-odds of {@code ownRows}, which are newest first, have changed by
   * {@code endedOffset}.
   */
  private double computeEndOdds(List<Integer> ownRows, double endedOffset) {
    int[] labeledRows =
        ownRows.stream()
            .mapToInt(Integer::intValue)
            .filter(row -> sample.isLabeled(rows.get(row)))
            .toArray();
    Observations observations = createObservations.apply(labeledRows);
    double logRatio = 0;
    double odds = 0;
    for (int index = 0; index < labeledRows.length; index++) {
      int row = labeledRows[index];
      int previousRow = index + 1 < labeledRows.length ? labeledRows[index + 1] : ownRows.getLast();
      double margin = getMargin.applyAsDouble(row);
      logRatio +=
          observations.computeLogLoss(index, margin)
              - observations.computeLogLoss(index, margin + endedOffset);
      odds +=
          (rows.get(row).eventTime() - rows.get(previousRow).eventTime())
              / MEAN_ATTACK_MILLIS
              * StrictMath.expm1(Math.clamp(logRatio, 0, MAX_LOG_RATIO));
    }
    return odds;
  }

  /** The rows after the last declined one do not count, so that an offset outlasts the block. */
  private boolean wasBlocked(List<Integer> ownRows) {
    return sumWeights(
            ownRows.stream().dropWhile(row -> !rows.get(row).isDeclined()).toList(),
            row -> (rows.get(row).isDeclined() ? 1 : 0) - BlockedMerchants.MIN_STOPPED_SHARE)
        > 0;
  }

  private double sumWeights(List<Integer> indexes, IntToDoubleFunction getFactor) {
    return indexes.stream()
        .mapToDouble(row -> sample.getWeight(rows.get(row)) * getFactor.applyAsDouble(row))
        .sum();
  }
}
