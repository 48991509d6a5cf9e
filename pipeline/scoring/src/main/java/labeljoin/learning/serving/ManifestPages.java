package labeljoin.learning.serving;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Pages;
import labeljoin.core.model.Manifest;

/**
 * The manifests after a version, from the controller. While that is unreachable, the scorer's own
 * schedule answers for the versions that it covers.
 */
final class ManifestPages implements Pages<Manifest> {
  private static final int PAGE_SIZE = 256;

  private final VersionReader reader;
  private final Supplier<CompletableFuture<ModelSchedule>> freshSchedule;
  private volatile int afterVersion;
  private volatile boolean hasReadPage;
  private volatile boolean finished;

  ManifestPages(
      VersionReader reader,
      Supplier<CompletableFuture<ModelSchedule>> freshSchedule,
      int afterVersion) {
    this.reader = reader;
    this.freshSchedule = freshSchedule;
    this.afterVersion = Math.max(0, afterVersion);
  }

  @Override
  public CompletableFuture<List<Manifest>> readNext() {
    if (finished || afterVersion == Integer.MAX_VALUE) {
      return CompletableFuture.completedFuture(List.of());
    }
    return reader
        .readVersions(afterVersion + 1, PAGE_SIZE)
        .exceptionallyCompose(this::readLocalVersions)
        .thenApply(
            versions -> {
              if (!versions.isEmpty()) {
                checkContinuity(versions.getFirst().manifest());
                hasReadPage = true;
                afterVersion = versions.getLast().getNumber();
              }
              return versions.stream().map(PublishedVersion::manifest).toList();
            });
  }

  /** A listing starts at the oldest retained version, but only a restore may leave a later gap. */
  private void checkContinuity(Manifest next) {
    if (hasReadPage && next.parentVersion() > afterVersion) {
      throw ServiceException.unavailable(
          "version " + (afterVersion + 1) + " expired while the versions were listed; retry");
    }
  }

  private CompletableFuture<List<PublishedVersion>> readLocalVersions(Throwable controllerFailure) {
    return freshSchedule
        .get()
        .thenCompose(
            schedule -> {
              if (afterVersion + 1 < schedule.getFirstNumber()) {
                return CompletableFuture.failedFuture(controllerFailure);
              }
              finished = true;
              return CompletableFuture.completedFuture(
                  schedule.versions().stream()
                      .filter(version -> version.getNumber() > afterVersion)
                      .toList());
            });
  }

  @Override
  public void close() {
    finished = true;
  }
}
