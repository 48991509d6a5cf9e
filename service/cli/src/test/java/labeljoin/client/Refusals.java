package labeljoin.client;

import io.grpc.Status;

/** Creates the client's failures for a fake cluster. */
public final class Refusals {
  private Refusals() {}

  public static LabeljoinException createFailure(Status.Code code, String message) {
    return new LabeljoinException(code, message);
  }
}
