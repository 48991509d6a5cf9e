package labeljoin.cli.common;

import labeljoin.server.backup.BackupLocation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that reach the server of a backup's bucket. */
public final class BackupLocationOptions {
  @Option(
      names = "--endpoint",
      scope = ScopeType.INHERIT,
      paramLabel = "URL",
      description = "The S3-compatible server of an s3:// location. Default: Amazon S3.")
  private @Nullable String endpoint;

  @Option(
      names = "--region",
      scope = ScopeType.INHERIT,
      paramLabel = "REGION",
      description = "Default: that of the AWS settings.")
  private @Nullable String region;

  public BackupLocation parseLocation(String text) {
    return BackupLocation.parse(text, endpoint, region);
  }
}
