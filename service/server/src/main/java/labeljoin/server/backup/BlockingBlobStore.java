package labeljoin.server.backup;

import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.node.backup.ClusterSnapshot;
import labeljoin.server.api.Blocking;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.ThreadLoop;
import labeljoin.server.s3.S3BlobStore;
import labeljoin.storage.DirectoryBlobStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Blocking calls to a bucket or a directory. Each is repeated while it fails with {@code
 * UNAVAILABLE}, a few times. Thread-safe.
 */
final class BlockingBlobStore implements AutoCloseable {
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final RetryPolicy RETRY_POLICY = new RetryPolicy(250, 4000);

  private final BackupLocation location;
  private final BlobStore blobs;
  private final Runnable closer;
  private volatile boolean writeFailed;
  private volatile boolean waitsForOutages;

  BlockingBlobStore(BackupLocation location) {
    this.location = location;
    if (location.bucket() != null) {
      S3BlobStore bucket = new S3BlobStore(location.bucket());
      blobs = bucket;
      closer = bucket::close;
    } else {
      ThreadLoop loop = new ThreadLoop("backup-disk", true, ProcessContext::halt);
      blobs =
          new DirectoryBlobStore(
              new BackupDisk(Path.of(Objects.requireNonNull(location.directory()))), "", loop);
      closer = loop::close;
    }
  }

  BlockingBlobStore(BackupLocation location, BlobStore blobs) {
    this.location = location;
    this.blobs = blobs;
    closer = () -> {};
  }

  /** Opens the part of the cold storage bucket that belongs to cluster {@code clusterId}. */
  static BlockingBlobStore openColdStorage(ClusterSnapshot snapshot, String clusterId) {
    ColdStorage settings = Objects.requireNonNull(JoinBackup.findColdStorage(snapshot.metadata()));
    return new BlockingBlobStore(new BackupLocation(settings.getClusterLocation(clusterId), null));
  }

  /**
   * Repeats later calls to a bucket without a limit, for work that could not resume. Call it after
   * one has succeeded, so that wrong settings still fail.
   */
  void waitForOutages() {
    waitsForOutages = location.bucket() != null;
  }

  BackupLocation getLocation() {
    return location;
  }

  void put(String key, byte[] content) {
    try {
      callWithRetries(() -> blobs.put(key, content).thenApply(_ -> true));
    } catch (ServiceException failure) {
      writeFailed = true;
      throw failure;
    }
  }

  /** Returns whether a {@link #put} has failed, as it does in a full location. */
  boolean hasWriteFailed() {
    return writeFailed;
  }

  byte[] read(String key, int size) {
    return size == 0 ? new byte[0] : callWithRetries(() -> blobs.readRange(key, 0, size));
  }

  /** Some buckets deny the read of an absent key, so a denied key that is not listed is absent. */
  byte @Nullable [] readIfPresent(String key, int size) {
    try {
      return size == 0
          ? new byte[0]
          : callWithRetries(
              () ->
                  blobs
                      .readRange(key, 0, size)
                      .exceptionallyCompose(failure -> classifyDenial(key, failure)));
    } catch (ServiceException failure) {
      if (failure.getCode() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw failure;
    }
  }

  /**
   * Fails with {@code NOT_FOUND} if {@code key} is denied and not listed, else with {@code
   * failure}.
   */
  private CompletableFuture<byte[]> classifyDenial(String key, Throwable failure) {
    if (!(ServiceException.unwrap(failure) instanceof ServiceException denial)
        || !denial.getReason().equals(ServiceException.BUCKET_ACCESS_DENIED)) {
      return CompletableFuture.failedFuture(failure);
    }
    // A key sorts before every other that it is a prefix of, so the first page has it.
    return blobs
        .list(key, null)
        .thenCompose(
            page ->
                CompletableFuture.failedFuture(
                    page.entries().stream().anyMatch(entry -> entry.key().equals(key))
                        ? denial
                        : new ServiceException(ErrorCode.NOT_FOUND, denial.getMessage())));
  }

  /** Returns {@code keyPrefix} as a listing of the location shows it. */
  String describeKeyPrefix(String keyPrefix) {
    return location.directory() == null ? keyPrefix : keyPrefix.replace('/', '+') + "*.blob";
  }

  /**
   * Deletes the files that no listing shows. No other backup of {@code clusterId} may be running.
   */
  void deleteAbandonedFiles(String clusterId) {
    if (location.directory() != null) {
      BackupDisk disk = new BackupDisk(Path.of(location.directory()));
      // A killed backup leaves the first kind, and a deletion by release 0.3.0 the second.
      disk.list("").stream()
          .filter(
              name ->
                  (name.endsWith(".blob.tmp") && name.contains(clusterId))
                      || name.startsWith(".spare-"))
          .forEach(disk::delete);
    }
  }

  void delete(String key) {
    callWithRetries(() -> blobs.delete(key).thenApply(_ -> true));
  }

  NavigableMap<String, Long> listSizes(String prefix) {
    NavigableMap<String, Long> sizesByKey = new TreeMap<>();
    String nextToken = null;
    do {
      String token = nextToken;
      BlobStore.Page page = callWithRetries(() -> blobs.list(prefix, token));
      page.entries().forEach(entry -> sizesByKey.put(entry.key(), entry.size()));
      nextToken = page.nextToken();
    } while (nextToken != null);
    return sizesByKey;
  }

  @Override
  public void close() {
    closer.run();
  }

  private <T> T callWithRetries(Supplier<CompletableFuture<T>> call) {
    for (int attempt = 1; ; attempt++) {
      try {
        return Blocking.await(call.get(), Blocking.PAGE_TIMEOUT);
      } catch (ServiceException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE
            || (attempt >= MAX_ATTEMPT_COUNT && !waitsForOutages)
            || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        if (attempt % MAX_ATTEMPT_COUNT == 0) {
          LoggerFactory.getLogger(BlockingBlobStore.class)
              .warn("waiting for {}: {}", location, failure.getMessage());
        }
        Blocking.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_POLICY.getDelayMillis(attempt)));
      }
    }
  }
}
