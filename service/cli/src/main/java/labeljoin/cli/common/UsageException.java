package labeljoin.cli.common;

/**
 * A failure whose message is all that the user needs. {@code Main} prints it without a stack trace.
 */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UsageException(String message) {
    super(message);
  }

  public UsageException(String message, Throwable cause) {
    super(message, cause);
  }
}
