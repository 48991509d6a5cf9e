package labeljoin.learning.serving;

import java.util.List;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.runtime.NodeContext;

/** Divides event time into the periods by which model files are stored and expired. */
public final class ModelPeriods {
  private static final int PERIODS_PER_RETENTION = 64;

  private ModelPeriods() {}

  /**
   * Returns the {@link ModelFiles#period} of {@code time}. Each change of the retention in {@code
   * changes} starts a period, and sets the length of the later ones.
   */
  public static long computePeriod(NodeContext context, List<ConfigChange> changes, long time) {
    long period = 0;
    long startTime =
        context.getClusterClock().toEventTime(context.getCluster().clockAnchorWallMillis());
    long length = getPeriodLength(context, context.getCluster().config().retentionMillis());
    for (ConfigChange change : changes) {
      ConfigChange.Retention retention = change.retention();
      if (retention != null && retention.deletionTime() < time) {
        long endTime = Math.max(startTime, retention.deletionTime());
        period += (endTime - startTime) / length + 1;
        startTime = endTime;
        length = getPeriodLength(context, retention.lengthMillis());
      }
    }
    return period + (time - startTime) / length;
  }

  /**
   * Returns the event time between two steps of expiry, which is the length of a {@link
   * ModelFiles#period}. Each step stores a mark, so a retention has a bounded number of them.
   */
  public static long getPeriodLength(NodeContext context, long retentionMillis) {
    return Math.max(
        retentionMillis / PERIODS_PER_RETENTION,
        context
            .getClusterClock()
            .toEventDuration(context.getLimits().training().minExpiryPeriodMillis()));
  }
}
