package labeljoin.workload.api;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A label event as a client sends it. Times in this package are milliseconds since the epoch.
 *
 * @param eventTime that of the prediction, if the client names it
 */
public record Label(
    String requestId,
    long labelTime,
    Value value,
    int revision,
    @Nullable String labelId,
    @Nullable Long eventTime,
    boolean dateOnly) {
  public Label(String requestId, long labelTime, Value value, int revision) {
    this(requestId, labelTime, value, revision, null, null, false);
  }

  /** In ascending order of the tie-break between events with equal revision and label time. */
  public enum Value {
    WITHDRAWN,
    DECLINED,
    LEGIT,
    FRAUD;

    public String getApiName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
