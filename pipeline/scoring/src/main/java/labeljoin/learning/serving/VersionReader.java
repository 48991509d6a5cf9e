package labeljoin.learning.serving;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ServingProtocol.VersionPage;
import labeljoin.learning.serving.ServingProtocol.VersionQuery;

/** Reads committed versions and their files through the controller and the archive. Thread-safe. */
public final class VersionReader {
  private static final long TIMEOUT_MILLIS = 3000;

  private final ClusterState state;
  private final Archive archive;
  private final EventLoop loop;

  /** Creates a reader that verifies files on {@code loop}. */
  public VersionReader(ClusterState state, Archive archive, EventLoop loop) {
    this.state = state;
    this.archive = archive;
    this.loop = loop;
  }

  /** Returns a version from 1 up. Fails with {@code NOT_FOUND} or {@code EXPIRED}. */
  public CompletableFuture<PublishedVersion> readVersion(int number) {
    if (number < 1) {
      return CompletableFuture.failedFuture(
          new ServiceException(
              ErrorCode.NOT_FOUND,
              "version " + number + " is not a trained version; they start at 1"));
    }
    return readVersions(number, 1)
        .thenApply(
            versions -> {
              if (versions.isEmpty()) {
                throw createUnpublishedFailure(number);
              }
              if (versions.getFirst().getNumber() != number
                  && versions.getFirst().manifest().parentVersion() < number) {
                throw new ServiceException(
                    ErrorCode.NOT_FOUND,
                    "version " + number + " was lost in a restore, or skipped after it");
              }
              if (versions.getFirst().getNumber() != number) {
                throw new ServiceException(
                    ErrorCode.EXPIRED,
                    "version "
                        + number
                        + " has expired; the oldest retained version is "
                        + versions.getFirst().getNumber());
              }
              return versions.getFirst();
            });
  }

  static ServiceException createUnpublishedFailure(int number) {
    return new ServiceException(
        ErrorCode.NOT_FOUND, "version " + number + " has not been published");
  }

  public CompletableFuture<byte[]> readFile(long period, String hash) {
    return ModelFileCache.readArchive(archive, period, hash, loop);
  }

  CompletableFuture<List<PublishedVersion>> readVersions(int firstVersion, int maxCount) {
    return state
        .callController(
            ServingProtocol.READ_VERSIONS,
            new VersionQuery(firstVersion, maxCount),
            TIMEOUT_MILLIS,
            loop)
        .thenApply(VersionPage::versions);
  }
}
