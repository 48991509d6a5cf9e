package labeljoin.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files without freeing many blocks at once. Thread-safe.
 *
 * <p>A file system that discards freed blocks occupies the device meanwhile, and the log's fsyncs
 * wait: 17 ms for 64 MiB on a virtual disk (journal/decisions/disk-contention.md). So a large file
 * is only renamed, to a <em>recycled file</em> that a new file in its directory may overwrite. A
 * background thread truncates each unused recycled file in steps. A file that is still open in this
 * process, or has another hard link, is never changed.
 */
final class SpaceReclaimer {
  static final long STEP_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final String RECYCLED_PREFIX = ".spare-";
  private static final long RECYCLED_LIFETIME_SECONDS = 45;
  private static final int MAX_RECYCLED_COUNT = 512;
  private static final int USABLE_BYTES_PER_RECYCLED_BYTE = 8;
  private static final long MIN_BYTES_PER_SECOND = 24 << 20;

  /** The rate rises with the backlog, so that it keeps up with any rate of deletions. */
  private static final long BACKLOG_SECONDS = 120;

  private record RecycledFile(Path path, long size, Object fileKey) {}

  private final String ownPrefix = RECYCLED_PREFIX + UUID.randomUUID() + "-";
  private final Executor expiryExecutor;
  private final LongSupplier usableBytes;
  private final BulkIoScheduler scheduler;
  private final Map<Object, Integer> openCountsByFileKey = new ConcurrentHashMap<>();
  private final AtomicLong createdCount = new AtomicLong();

  /** The size of the recycled files, including one that is being truncated. */
  private final AtomicLong backlogBytes = new AtomicLong();

  /** Removing a recycled file from this set gives the exclusive right to its file. */
  private final Set<RecycledFile> recycledFiles = ConcurrentHashMap.newKeySet();

  /** {@code expiryExecutor} runs each task at the end of a recycled file's lifetime. */
  SpaceReclaimer(Executor expiryExecutor, LongSupplier usableBytes, BulkIoScheduler scheduler) {
    this.scheduler = scheduler;
    this.expiryExecutor = expiryExecutor;
    this.usableBytes = usableBytes;
  }

  static Executor createExpiryExecutor() {
    return CompletableFuture.delayedExecutor(
        RECYCLED_LIFETIME_SECONDS,
        TimeUnit.SECONDS,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("space-reclaimer").daemon().factory()));
  }

  static boolean isRecycled(Path path) {
    return String.valueOf(path.getFileName()).startsWith(RECYCLED_PREFIX);
  }

  /** Takes over the file if it is a recycled file that an earlier process has left. */
  void adoptIfAbandoned(Path path, Runnable syncDirectory) throws IOException {
    if (isRecycled(path) && !String.valueOf(path.getFileName()).startsWith(ownPrefix)) {
      deleteFile(path, syncDirectory);
    }
  }

  /** Protects the file's content until the returned action runs. Call it before opening. */
  Runnable pinFile(Path path) throws IOException {
    Object fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    openCountsByFileKey.merge(fileKey, 1, Integer::sum);
    return () ->
        openCountsByFileKey.computeIfPresent(fileKey, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Deletes the file if it exists. {@code syncDirectory} must sync its directory. */
  void deleteFile(Path path, Runnable syncDirectory) throws IOException {
    RecycledFile recycled = tryRecycleFile(path);
    if (recycled == null) {
      Files.deleteIfExists(path);
      return;
    }
    backlogBytes.addAndGet(recycled.size);
    recycledFiles.add(recycled);
    expiryExecutor.execute(() -> freeRecycledFile(recycled, syncDirectory));
  }

  /**
   * Turns a recycled file into {@code target} with at most {@code size} bytes, or returns false.
   */
  boolean tryReuseRecycledFile(Path target, long size, Runnable syncDirectory) throws IOException {
    RecycledFile recycled =
        recycledFiles.stream()
            .filter(candidate -> candidate.size <= 2 * size && !isOpen(candidate))
            .filter(
                candidate ->
                    target.resolveSibling(candidate.path.getFileName()).equals(candidate.path))
            .min(Comparator.comparingLong(candidate -> Math.abs(candidate.size - size)))
            .orElse(null);
    if (recycled == null || !recycledFiles.remove(recycled)) {
      return false;
    }
    backlogBytes.addAndGet(-recycled.size);
    Files.move(recycled.path, target, StandardCopyOption.ATOMIC_MOVE);
    // Otherwise a power loss could bring the deleted name back, with other content.
    syncDirectory.run();
    try (FileChannel channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
      while (channel.size() > size) {
        scheduler.runBulkCall(() -> channel.truncate(Math.max(size, channel.size() - STEP_BYTES)));
      }
    }
    return true;
  }

  /** Returns null if the file must simply be unlinked. */
  private @Nullable RecycledFile tryRecycleFile(Path path) {
    try {
      Map<String, Object> attributes = Files.readAttributes(path, "unix:size,nlink,fileKey");
      long size = (long) Objects.requireNonNull(attributes.get("size"));
      if (size <= STEP_BYTES
          || !Objects.equals(attributes.get("nlink"), 1)
          || recycledFiles.size() >= MAX_RECYCLED_COUNT
          || backlogBytes.get() + size > usableBytes.getAsLong() / USABLE_BYTES_PER_RECYCLED_BYTE) {
        return null;
      }
      Path recycledPath = path.resolveSibling(ownPrefix + createdCount.incrementAndGet());
      Files.move(path, recycledPath, StandardCopyOption.ATOMIC_MOVE);
      return new RecycledFile(
          recycledPath, size, Objects.requireNonNull(attributes.get("fileKey")));
    } catch (IOException absentOrDiskFull) {
      return null;
    }
  }

  private boolean isOpen(RecycledFile recycled) {
    return openCountsByFileKey.containsKey(recycled.fileKey);
  }

  private void freeRecycledFile(RecycledFile recycled, Runnable syncDirectory) {
    if (!recycledFiles.remove(recycled)) {
      return;
    }
    try {
      try {
        if (!isOpen(recycled)) {
          syncDirectory.run();
          truncateInSteps(recycled);
        }
      } finally {
        backlogBytes.addAndGet(-recycled.size);
        Files.deleteIfExists(recycled.path);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot free {}: {}", recycled.path, e.toString());
    }
  }

  private void truncateInSteps(RecycledFile recycled) throws IOException {
    try (FileChannel channel = FileChannel.open(recycled.path, StandardOpenOption.WRITE)) {
      for (long end = recycled.size; end > 0; end -= STEP_BYTES) {
        long stepBytes = Math.min(end, STEP_BYTES);
        long size = end - stepBytes;
        scheduler.runBulkCall(() -> channel.truncate(size));
        long bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, backlogBytes.get() / BACKLOG_SECONDS);
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(stepBytes) / bytesPerSecond);
      }
    }
  }
}
