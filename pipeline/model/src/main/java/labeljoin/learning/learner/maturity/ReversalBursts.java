package labeljoin.learning.learner.maturity;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;

/**
 * Finds short periods in which a source flagged far more payments than usual, and took that back.
 * Such an accident says nothing about other flags, but would dominate the rate of reversals.
 */
public final class ReversalBursts {
  private static final int PERIOD_COUNT = 64;

  /** Reversals in more periods than this are the usual behaviour. */
  private static final int MAX_BURST_COUNT = 8;

  /**
   * A burst has this many more reversed flags than twice all flags of the median payment's period.
   */
  private static final double MIN_EXCESS_COUNT = 20;

  private ReversalBursts() {}

  /** Returns {@code flaggedRows}, which ascend by event time, without the periods of bursts. */
  public static int[] removeBursts(
      TrainingSample sample, List<SampledRow> rows, int[] flaggedRows) {
    long startTime = rows.getFirst().eventTime();
    long periodMillis = (rows.getLast().eventTime() - startTime) / PERIOD_COUNT + 1;
    int[] periods =
        Arrays.stream(flaggedRows)
            .map(row -> (int) ((rows.get(row).eventTime() - startTime) / periodMillis))
            .toArray();
    double[] flagCounts = new double[PERIOD_COUNT];
    double[] reversedCounts = new double[PERIOD_COUNT];
    for (int index = 0; index < flaggedRows.length; index++) {
      SampledRow row = rows.get(flaggedRows[index]);
      double weight = 1 / sample.getFlaggedProbability(row);
      flagCounts[periods[index]] += weight;
      reversedCounts[periods[index]] += row.isFraud() ? 0 : weight;
    }
    double[] paymentCounts = new double[PERIOD_COUNT];
    rows.forEach(
        row ->
            paymentCounts[(int) ((row.eventTime() - startTime) / periodMillis)] +=
                sample.getWeight(row));
    double medianCount = findWeightedMedian(flagCounts, paymentCounts);
    List<Integer> bursts =
        IntStream.range(0, PERIOD_COUNT)
            .filter(period -> reversedCounts[period] > 2 * medianCount + MIN_EXCESS_COUNT)
            .boxed()
            .sorted(Comparator.comparingDouble(period -> -reversedCounts[period]))
            .limit(MAX_BURST_COUNT)
            .toList();
    return IntStream.range(0, flaggedRows.length)
        .filter(index -> !bursts.contains(periods[index]))
        .map(index -> flaggedRows[index])
        .toArray();
  }

  private static double findWeightedMedian(double[] values, double[] weights) {
    List<Integer> order =
        IntStream.range(0, values.length)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> values[index]))
            .toList();
    double remainingWeight = Arrays.stream(weights).sum() / 2;
    int rank = 0;
    while (rank < values.length - 1 && remainingWeight > weights[order.get(rank)]) {
      remainingWeight -= weights[order.get(rank++)];
    }
    return values[order.get(rank)];
  }
}
