package labeljoin.workload.replay;

import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;

/**
 * A payment whose outcome is known, or which was declined.
 *
 * @param labelTime when its fraud was reported, if it is fraud
 * @param dateOnly whether only the day of that report is known
 */
public record PastPayment(
    ScoreRequest request, boolean isFraud, boolean isDeclined, long labelTime, boolean dateOnly) {
  public long getEventTime() {
    return request.eventTime();
  }

  /** Returns the time by which its fraud was certainly reported. */
  public long getKnownTime() {
    return dateOnly ? labelTime + Pipeline.DAY : labelTime;
  }
}
