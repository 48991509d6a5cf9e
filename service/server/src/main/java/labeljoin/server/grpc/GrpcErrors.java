package labeljoin.server.grpc;

import io.grpc.Status;
import labeljoin.api.v1.Refusal;
import labeljoin.core.ServiceException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to gRPC statuses. */
final class GrpcErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrpcErrors.class);

  private GrpcErrors() {}

  /**
   * An unexpected failure is logged, and is {@code UNAVAILABLE} since it may have had an effect.
   */
  static ServiceException toServiceException(RuntimeException failure) {
    if (failure instanceof ServiceException expected) {
      return expected;
    }
    LOGGER.error("a gRPC call failed unexpectedly", failure);
    return ServiceException.unavailable("internal error; the node's log has the cause");
  }

  static Status toStatus(RuntimeException failure) {
    ServiceException expected = toServiceException(failure);
    Status status =
        switch (expected.getCode()) {
          case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case FORBIDDEN -> Status.PERMISSION_DENIED;
          case NOT_FOUND -> Status.NOT_FOUND;
          case CONFLICT -> Status.FAILED_PRECONDITION;
          case EXPIRED -> Status.OUT_OF_RANGE;
          case TOO_LARGE -> Status.RESOURCE_EXHAUSTED;
          case UNAVAILABLE -> Status.UNAVAILABLE;
        };
    return status.withDescription(expected.getMessage()).withCause(expected);
  }

  static Refusal toRefusal(RuntimeException failure) {
    ServiceException expected = toServiceException(failure);
    Status status = toStatus(expected);
    return Refusal.newBuilder()
        .setReason(expected.getReason())
        .setCode(status.getCode().value())
        .setMessage(String.valueOf(status.getDescription()))
        .build();
  }
}
