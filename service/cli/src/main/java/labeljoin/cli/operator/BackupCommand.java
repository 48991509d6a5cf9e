package labeljoin.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.HttpCalls;
import labeljoin.cli.common.BackupLocationOptions;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.core.ErrorCode;
import labeljoin.core.config.Times;
import labeljoin.server.backup.BackupLocation;
import labeljoin.server.backup.BackupPruner;
import labeljoin.server.backup.BackupWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Backs up a running cluster. */
@Command(
    name = "backup",
    description = {
      "Copies a running cluster's state at a new cut to a bucket or a directory, for `labeljoin restore`.",
      "It copies only the files that the location lacks, and then deletes the expired backups."
    })
public final class BackupCommand implements Callable<Integer> {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_ATTEMPT_COUNT = 5;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final BackupLocationOptions locationOptions = new BackupLocationOptions();

  @Option(
      names = "--to",
      required = true,
      scope = ScopeType.INHERIT,
      paramLabel = "LOCATION",
      description = "s3://BUCKET/PREFIX or a directory.")
  private String location;

  @Option(
      names = "--keep",
      scope = ScopeType.INHERIT,
      defaultValue = "7d",
      paramLabel = "DURATION",
      description = "Delete the backups that are older than this, or than the cluster's retention.")
  private String keepDuration;

  @Override
  public Integer call() throws IOException {
    BackupLocation target = locationOptions.parseLocation(location);
    long keepMillis = Times.parseDuration("--keep", keepDuration);
    try (HttpCalls calls = new HttpCalls(connection.getEndpoints())) {
      BackupWriter.Result result = writeWithRetries(calls, target, keepMillis);
      System.out.println(
          "Backed up cut %d of %s to %s: copied %d of %d bytes, and deleted %d expired backups. The cluster's id is %s."
              .formatted(
                  result.cut(),
                  Times.formatTime(result.cutTime()),
                  target,
                  result.copiedBytes(),
                  result.totalBytes(),
                  result.deletedBackupCount(),
                  result.clusterId()));
    }
    return 0;
  }

  @Command(
      name = "prune",
      description =
          "Deletes the expired backups by this machine's clock, and needs no cluster. The newest intact backup stays.")
  void pruneBackups(
      @Option(
              names = "--cluster",
              paramLabel = "ID",
              description = "Default: every cluster in the location.")
          @Nullable String clusterId,
      @Option(
              names = "--include-newest",
              description =
                  "Delete that one too if it has expired. Use it only once backups have stopped.")
          boolean includesNewest) {
    BackupLocation target = locationOptions.parseLocation(location);
    int count =
        BackupPruner.pruneLocation(
            target, clusterId, Times.parseDuration("--keep", keepDuration), includesNewest);
    System.out.println("Deleted " + count + " expired backups from " + target + ".");
  }

  /**
   * A failover ends a backup. The next attempt takes a new cut, and reuses the files that were
   * copied.
   */
  private static BackupWriter.Result writeWithRetries(
      HttpCalls calls, BackupLocation target, long keepMillis) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return BackupWriter.writeBackup(
            (path, body) ->
                calls.callWithRetries(
                    url -> calls.fetchWhileResponsive(url, path, body, CALL_TIMEOUT)),
            target,
            keepMillis);
      } catch (ClusterException failure) {
        if (failure.getStatus() != ErrorCode.NOT_FOUND.getHttpStatus()
            || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        System.err.println("labeljoin: starting the backup again after " + failure.getMessage());
      }
    }
  }
}
