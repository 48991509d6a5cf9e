package labeljoin.client;

import io.grpc.Status;
import labeljoin.api.v1.Refusal;

/**
 * A failed call. After {@code UNAVAILABLE} or {@code DEADLINE_EXCEEDED} a write may or may not have
 * been logged, and may be sent again. After any other code nothing was stored.
 */
public final class LabeljoinException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Status.Code code;
  private final String reason;

  LabeljoinException(Status.Code code, String message) {
    this(code, "", message);
  }

  private LabeljoinException(Status.Code code, String reason, String message) {
    super(code + ": " + message, null, false, false);
    this.code = code;
    this.reason = reason;
  }

  static LabeljoinException fromRefusal(Refusal refusal) {
    return new LabeljoinException(
        Status.fromCodeValue(refusal.getCode()).getCode(),
        refusal.getReason(),
        refusal.getMessage());
  }

  static LabeljoinException fromFailure(String address, Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String cause = status.getCause() == null ? "" : " (" + status.getCause() + ")";
    return new LabeljoinException(
        status.getCode(), address + ": " + status.getDescription() + cause);
  }

  static LabeljoinException createClosed() {
    return new LabeljoinException(Status.Code.UNAVAILABLE, "the client is closed");
  }

  /** Converts the refusal of a write that another attempt may have stored. */
  LabeljoinException toUnknownOutcome() {
    return new LabeljoinException(
        Status.Code.UNAVAILABLE,
        "one attempt may have been stored, and another got " + getMessage());
  }

  public Status.Code getCode() {
    return code;
  }

  /** Returns what narrows the code of a refused score, such as "event_time_expired", or "". */
  public String getReason() {
    return reason;
  }

  /** Returns whether the same call may succeed on another scorer. */
  boolean isRetryable() {
    return switch (code) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, INTERNAL, UNKNOWN -> true;
      default -> false;
    };
  }
}
