package labeljoin.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** An expected failure: bad input, or a fault that the caller can retry. It has no stack trace. */
public final class ServiceException extends RuntimeException {
  /** The reason for an {@code event_time} that is older than the retention. */
  public static final String EVENT_TIME_EXPIRED = "event_time_expired";

  /** The reason for an import's batch that was not stored because the join lags. */
  public static final String JOIN_BEHIND = "join_behind";

  /** The reason for a request that a bucket has answered with {@code AccessDenied}. */
  public static final String BUCKET_ACCESS_DENIED = "bucket_access_denied";

  private static final int MAX_QUOTED_CHARS = 128;
  private static final long serialVersionUID = 1;
  private final ErrorCode code;
  private final String reason;

  public ServiceException(ErrorCode code, String message) {
    this(code, "", message);
  }

  /** {@code reason} narrows {@code code} for API clients. It is not sent to other nodes. */
  public ServiceException(ErrorCode code, String reason, String message) {
    super(message, null, false, false);
    this.code = code;
    this.reason = reason;
  }

  public static ServiceException invalid(String message) {
    return new ServiceException(ErrorCode.INVALID_ARGUMENT, message);
  }

  public static ServiceException unavailable(String message) {
    return new ServiceException(ErrorCode.UNAVAILABLE, message);
  }

  /** Quotes a name that the caller sent, truncated so that an error message stays small. */
  public static String quoteName(String name) {
    boolean truncated = name.length() > MAX_QUOTED_CHARS;
    return '"' + (truncated ? name.substring(0, MAX_QUOTED_CHARS) + "..." : name) + '"';
  }

  /** Returns the cause of {@code failure} without the wrappers that futures add. */
  public static Throwable unwrap(Throwable failure) {
    Throwable current = failure;
    while ((current instanceof CompletionException || current instanceof ExecutionException)
        && current.getCause() != null) {
      current = current.getCause();
    }
    return current;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns an empty string if there is no reason. */
  public String getReason() {
    return reason;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  /** Returns the future of {@code request}, or a failed one if it throws this type. */
  public static <T> CompletableFuture<T> captureFailure(Supplier<CompletableFuture<T>> request) {
    try {
      return request.get();
    } catch (ServiceException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
