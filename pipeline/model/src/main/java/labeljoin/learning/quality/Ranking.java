package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;

/** Some payments in the descending order of one model's scores. */
final class Ranking {
  /** By the payments' own index. */
  private final double[] scores;

  private final int[] indexes;
  private final double[] cumulativeWeights;

  Ranking(List<Payment> payments, int modelIndex) {
    scores = payments.stream().mapToDouble(payment -> payment.scores()[modelIndex]).toArray();
    // The bits of a float that is not negative have its order.
    long[] keys = new long[scores.length];
    Arrays.setAll(keys, index -> (long) ~Float.floatToIntBits((float) scores[index]) << 32 | index);
    Arrays.sort(keys);
    indexes = Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    cumulativeWeights = new double[indexes.length + 1];
    for (int rank = 0; rank < indexes.length; rank++) {
      cumulativeWeights[rank + 1] = cumulativeWeights[rank] + payments.get(indexes[rank]).weight();
    }
  }

  double[] getScores() {
    return scores;
  }

  int getIndex(int rank) {
    return indexes[rank];
  }

  /** Returns the rank after the last payment that has the score of {@code rank}. */
  int findTieEnd(int rank) {
    int end = rank + 1;
    while (end < indexes.length && scores[indexes[end]] == scores[indexes[rank]]) {
      end++;
    }
    return end;
  }

  /** Returns the rank of the first payment that has the score of {@code rank}. */
  int findTieStart(int rank) {
    int start = rank;
    while (start > 0 && scores[indexes[start - 1]] == scores[indexes[rank]]) {
      start--;
    }
    return start;
  }

  /** Returns how many sampled payments have a score from {@code threshold} on. */
  int countFrom(float threshold) {
    int count = 0;
    while (count < indexes.length && scores[indexes[count]] >= threshold) {
      count++;
    }
    return count;
  }

  /** Returns the weighted share of the first {@code count} payments. */
  double getShare(int count) {
    return cumulativeWeights[count] / cumulativeWeights[indexes.length];
  }

  /** Returns the score from which on the share is closest to {@code rate}, or NaN if none has. */
  float findThreshold(double rate) {
    if (indexes.length == 0) {
      return Float.NaN;
    }
    int end = findTieEnd(0);
    while (end < indexes.length && getShare(findTieEnd(end)) - rate < rate - getShare(end)) {
      end = findTieEnd(end);
    }
    return (float) scores[indexes[end - 1]];
  }
}
