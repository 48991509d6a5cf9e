package labeljoin.aggregates.store;

/** A read would have waited for the device. It has been started, so a later attempt succeeds. */
public final class ColdReadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ColdReadException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
