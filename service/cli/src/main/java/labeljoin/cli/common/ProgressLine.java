package labeljoin.cli.common;

import java.util.Locale;

/** A status line that is redrawn on a terminal, and printed every few seconds elsewhere. */
public final class ProgressLine implements AutoCloseable {
  private static final long PRINT_INTERVAL_NANOS = 5_000_000_000L;
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean isTerminal = isTerminal();
  private long nextPrintNanos = System.nanoTime();

  public void updateCount(long sentCount, long rowCount) {
    update(String.format(Locale.ROOT, "%,d of %,d rows", sentCount, rowCount));
  }

  public synchronized void update(String line) {
    if (isTerminal) {
      System.err.print(ERASE_LINE + line);
    } else if (System.nanoTime() >= nextPrintNanos) {
      nextPrintNanos = System.nanoTime() + PRINT_INTERVAL_NANOS;
      System.err.println(line);
    }
  }

  /** Prints a line that stays. */
  public synchronized void printMessage(String message) {
    System.err.println(isTerminal ? ERASE_LINE + message : message);
  }

  @Override
  public synchronized void close() {
    if (isTerminal) {
      System.err.print(ERASE_LINE);
    }
  }

  @SuppressWarnings(
      "SystemConsoleNull") // Since JDK 25, the console is null again without a terminal.
  private static boolean isTerminal() {
    return System.console() != null && System.console().isTerminal();
  }
}
