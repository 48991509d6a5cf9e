package labeljoin.join.query;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;

/** Adds up the activity of partitions. */
public final class ActivitySum {
  private static final Comparator<JoinActivity.LabelCount> ORDER =
      Comparator.comparingInt(JoinActivity.LabelCount::feedIndex)
          .thenComparingLong(JoinActivity.LabelCount::bucketStartTime);

  private long[] exampleCounts = new long[0];
  private long[] reportedFraudCounts = new long[0];
  private final Map<JoinActivity.LabelCount, JoinActivity.LabelCount> labelCounts =
      new TreeMap<>(ORDER);
  private final DailyCount.Sum dailyCounts = new DailyCount.Sum();
  private long predictionCount;

  /** Every partition counts the same windows: those of the last cut. */
  public void add(JoinActivity activity) {
    exampleCounts = Arrays.copyOf(exampleCounts, activity.exampleCounts().length);
    reportedFraudCounts = Arrays.copyOf(reportedFraudCounts, exampleCounts.length);
    predictionCount += activity.predictionCount();
    Arrays.setAll(
        exampleCounts, window -> exampleCounts[window] + activity.exampleCounts()[window]);
    Arrays.setAll(
        reportedFraudCounts,
        window -> reportedFraudCounts[window] + activity.reportedFraudCounts()[window]);
    activity.dailyCounts().forEach(count -> dailyCounts.addCount(count.key(), count.count()));
    for (JoinActivity.LabelCount count : activity.labelCounts()) {
      labelCounts.merge(
          count,
          count,
          (first, second) ->
              new JoinActivity.LabelCount(
                  first.feedIndex(),
                  first.bucketStartTime(),
                  first.eventCount() + second.eventCount(),
                  first.fraudCount() + second.fraudCount()));
    }
  }

  /** Omits buckets whose counts cancel, so that the result does not depend on the partitioning. */
  public JoinActivity toActivity() {
    return new JoinActivity(
        predictionCount,
        exampleCounts,
        reportedFraudCounts,
        labelCounts.values().stream()
            .filter(count -> count.eventCount() != 0 || count.fraudCount() != 0)
            .toList(),
        dailyCounts.toList());
  }
}
