package labeljoin.cli.connector;

import labeljoin.cli.common.UsageException;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the imports of payments and of labels share. */
final class ImportOptions {
  @Option(
      names = "--skip-expired",
      description =
          "Leaves out the rows that are older than the cluster's retention, which are otherwise an error.")
  boolean skipsExpired;

  @Option(
      names = "--watermark",
      paramLabel = "TIME",
      description =
          "Declares, once the whole file is stored, that no label up to this RFC 3339 time is still to come. With payments, it covers every source.")
  private @Nullable String watermark;

  /** Returns the time of {@code --watermark}, or null without that option. */
  @Nullable Long parseWatermark() {
    return watermark == null ? null : Times.parseTime("--watermark", watermark);
  }

  /** Refuses a watermark after {@code maxTime}, the latest time that the cluster accepts. */
  void checkWatermark(long maxTime) {
    Long time = parseWatermark();
    if (time != null && time > maxTime) {
      throw new UsageException("--watermark " + watermark + " is ahead of the cluster clock");
    }
  }
}
