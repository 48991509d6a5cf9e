package labeljoin.workload.audit;

import labeljoin.workload.api.Pipeline;

/**
 * What an audit may assume of a run.
 *
 * @param clockSpeed the cluster clock's speed
 * @param clockToleranceMillis the largest difference, in wall time, between the history's clock and
 *     any node's
 * @param allowsStaleVersions scorers may have been cut off from the announcement of a version,
 *     which excuses only current requests
 * @param allowsOtherClients the cluster may hold data that is not in the history
 * @param checksCompleteness watermarks were honest, and label volumes and delays were steady
 * @param allowsEarlierRecords an earlier run may have sent the same requests, and got other replies
 */
public record AuditOptions(
    double clockSpeed,
    long clockToleranceMillis,
    boolean allowsStaleVersions,
    boolean allowsOtherClients,
    boolean checksCompleteness,
    boolean allowsEarlierRecords) {
  /** A scorer treats a request as current for this much longer, in wall time. */
  private static final long HORIZON_SLACK_MILLIS = 250;

  public AuditOptions(
      double clockSpeed,
      long clockToleranceMillis,
      boolean allowsStaleVersions,
      boolean allowsOtherClients,
      boolean checksCompleteness) {
    this(
        clockSpeed,
        clockToleranceMillis,
        allowsStaleVersions,
        allowsOtherClients,
        checksCompleteness,
        false);
  }

  /** Returns options that check every promise in full. */
  public static AuditOptions createStrict(double clockSpeed) {
    return new AuditOptions(clockSpeed, 100, false, false, true);
  }

  public AuditOptions withStaleVersions(boolean isAllowed) {
    return new AuditOptions(
        clockSpeed,
        clockToleranceMillis,
        isAllowed,
        allowsOtherClients,
        checksCompleteness,
        allowsEarlierRecords);
  }

  public AuditOptions withOtherClients(boolean isAllowed) {
    return new AuditOptions(
        clockSpeed,
        clockToleranceMillis,
        allowsStaleVersions,
        isAllowed,
        checksCompleteness,
        allowsEarlierRecords);
  }

  public AuditOptions withCompletenessCheck(boolean isChecked) {
    return new AuditOptions(
        clockSpeed,
        clockToleranceMillis,
        allowsStaleVersions,
        allowsOtherClients,
        isChecked,
        allowsEarlierRecords);
  }

  public AuditOptions withEarlierRecords(boolean isAllowed) {
    return new AuditOptions(
        clockSpeed,
        clockToleranceMillis,
        allowsStaleVersions,
        allowsOtherClients,
        checksCompleteness,
        isAllowed);
  }

  /** Returns an age in event time beyond which every scorer takes a request for old. */
  long getMaxCurrentAge() {
    return Math.max(Pipeline.HOUR, (long) (10_000 * clockSpeed))
        + (long) (HORIZON_SLACK_MILLIS * clockSpeed)
        + getEventTimeTolerance();
  }

  /** Returns the clock tolerance in event time. */
  long getEventTimeTolerance() {
    return (long) Math.ceil(clockToleranceMillis * clockSpeed);
  }
}
