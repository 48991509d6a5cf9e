package labeljoin.core.join;

import java.util.List;

/**
 * Exact counts of what the join did between two cuts. Redelivered events count nowhere.
 *
 * @param predictionCount new predictions
 * @param exampleCounts by window index: examples emitted for the first time
 * @param reportedFraudCounts by window index: the net change in the number of predictions whose
 *     label in that window is 1, whether or not the example has been emitted; 0 for a window that
 *     was added to the running cluster
 * @param labelCounts sorted by feed index and then by bucket
 */
public record JoinActivity(
    long predictionCount,
    long[] exampleCounts,
    long[] reportedFraudCounts,
    List<LabelCount> labelCounts,
    List<DailyCount> dailyCounts) {
  /** Creates an activity without daily counts, which only the publication gate reads. */
  public JoinActivity(
      long predictionCount,
      long[] exampleCounts,
      long[] reportedFraudCounts,
      List<LabelCount> labelCounts) {
    this(predictionCount, exampleCounts, reportedFraudCounts, labelCounts, List.of());
  }

  public static final long BUCKET_MILLIS = 15 * 60_000;

  /**
   * One feed's activity in one bucket of label time.
   *
   * @param eventCount new distinct events, matched or held, whose label time is in the bucket
   * @param fraudCount the net change in the number of matched labels whose current value is fraud
   *     and whose attribution time is in the bucket; a correction takes back what the wrong event
   *     added
   */
  public record LabelCount(int feedIndex, long bucketStartTime, long eventCount, long fraudCount) {}
}
