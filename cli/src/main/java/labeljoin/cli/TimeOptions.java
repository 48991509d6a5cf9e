package labeljoin.cli;

import java.time.ZoneId;
import java.time.ZoneOffset;
import labeljoin.connectors.table.TimeParser;
import picocli.CommandLine.Option;

/** The options that say how a file spells its times. */
public final class TimeOptions {
  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description = "For ambiguous times: dmy, mdy, epoch_seconds, epoch_millis or spreadsheet.")
  private TimeParser.Format format = TimeParser.Format.AUTO;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset.")
  private ZoneId zone = ZoneOffset.UTC;

  public TimeParser createParser() {
    return new TimeParser(format, zone);
  }
}
