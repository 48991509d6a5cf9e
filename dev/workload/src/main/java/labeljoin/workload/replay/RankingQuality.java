package labeljoin.workload.replay;

import java.util.Iterator;

/** How well scores rank fraud. Both measures are NaN unless both classes are present. */
public record RankingQuality(
    long rowCount, long fraudCount, double rocAuc, double averagePrecision) {
  /** One payment's score and outcome. */
  public record Scored(float score, boolean isFraud) {}

  /**
   * Reads rows in descending order of score. Those with equal scores form one threshold, so their
   * order has no effect.
   */
  public static RankingQuality measure(Iterator<Scored> ranked) {
    long rowCount = 0;
    long fraudCount = 0;
    double orderedPairCount = 0;
    double precisionSum = 0;
    for (Scored row = ranked.hasNext() ? ranked.next() : null; row != null; ) {
      long tiedCount = 0;
      long tiedFraudCount = 0;
      for (float score = row.score();
          row != null && Float.compare(row.score(), score) == 0;
          row = ranked.hasNext() ? ranked.next() : null) {
        tiedCount++;
        tiedFraudCount += row.isFraud() ? 1 : 0;
      }
      orderedPairCount += (tiedCount - tiedFraudCount) * (fraudCount + tiedFraudCount / 2.0);
      rowCount += tiedCount;
      fraudCount += tiedFraudCount;
      precisionSum += (double) tiedFraudCount * fraudCount / rowCount;
    }
    double pairCount = (double) fraudCount * (rowCount - fraudCount);
    return new RankingQuality(
        rowCount,
        fraudCount,
        orderedPairCount / pairCount,
        pairCount == 0 ? Double.NaN : precisionSum / fraudCount);
  }
}
