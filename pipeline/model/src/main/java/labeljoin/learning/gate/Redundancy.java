package labeljoin.learning.gate;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The share of each source's fraud labels that stand, but add no label 1 in the longest window:
 * another source has reported the payment first, or overrides it.
 *
 * <p>The join counts such labels only in total. So this is a ridge regression of each round's total
 * on its labels by source, shrunk toward one share for all. The fields are the saved state.
 */
final class Redundancy {
  private static final double RIDGE_LABEL_COUNT = 20;
  private static final int ITERATION_COUNT = 200;

  /** By source: the decayed sums of the normal equations, with the right-hand side first. */
  private double[][] sums = {};

  /** Multiplies the earlier rounds' weights by {@code decay}, and adds a round. */
  void addRound(long[] labelCounts, long redundantCount, double decay) {
    double total = Math.max(1, Arrays.stream(labelCounts).sum());
    double[][] next = new double[labelCounts.length][1 + labelCounts.length];
    for (int source = 0; source < next.length; source++) {
      for (int column = 0; column <= next.length; column++) {
        next[source][column] =
            (source < sums.length && column <= sums.length ? decay * sums[source][column] : 0)
                // A round without labels may still override earlier ones.
                + (labelCounts[source] + 1.0 / next.length)
                    / (total + 1)
                    * (column == 0 ? redundantCount : labelCounts[column - 1]);
      }
    }
    sums = next;
  }

  /** Returns the decayed number of labels. */
  double countLabels() {
    return Arrays.stream(sums).mapToDouble(row -> Arrays.stream(row, 1, row.length).sum()).sum();
  }

  /** Returns the shares by source, from Gauss-Seidel iterations. */
  double[] estimateShares(int sourceCount) {
    double pooledShare = Arrays.stream(sums).mapToDouble(row -> row[0]).sum() / (1 + countLabels());
    double[] shares = new double[sourceCount];
    Arrays.fill(shares, pooledShare);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      for (int source = 0; source < sums.length; source++) {
        double[] row = sums[source];
        double residual =
            row[0]
                - IntStream.range(0, sums.length)
                    .mapToDouble(other -> row[1 + other] * shares[other])
                    .sum();
        double step =
            (residual + RIDGE_LABEL_COUNT * (pooledShare - shares[source]))
                / (row[1 + source] + RIDGE_LABEL_COUNT);
        shares[source] = Math.clamp(shares[source] + step, Math.min(0, pooledShare), 1);
      }
    }
    return shares;
  }
}
