package labeljoin.server.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files, and frees the blocks of a large one in steps. Thread-safe.
 *
 * <p>A file system that discards freed blocks occupies the device meanwhile, and the log's fsyncs
 * wait: 17 ms for 64 MiB on a virtual disk, whose writes stayed slow for 20 s after a few gigabytes (journal/disk-contention.md). So the name is removed at
 * once, while an open channel keeps the blocks, and a background thread truncates that channel. A
 * file that is still open in this process, or has another hard link, is never truncated.
 */
final class SpaceReclaimer {
  static final long STEP_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final long MIN_BYTES_PER_SECOND = 24 << 20;

/** The rate rises with the backlog, so that it keeps up with any rate of deletions. */
private static final long BACKLOG_SECONDS = 60;

/** With less free space than this, blocks are freed at once. */
private static final long MIN_USABLE_BYTES = 1 << 30;


  private static final int MAX_QUEUED_FILE_COUNT = 512;

  private final Executor executor; private final LongSupplier usableBytes; private final AtomicLong backlogBytes = new AtomicLong();
  private final Map<Object, Integer> openCountsByFileKey = new ConcurrentHashMap<>();

  SpaceReclaimer(Executor executor, LongSupplier usableBytes) { this.executor = executor; this.usableBytes = usableBytes;
  }

  /** Returns an executor with a bounded queue, and one thread while it has work. */
  static Executor createExecutor() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(MAX_QUEUED_FILE_COUNT),
        Thread.ofPlatform().name("space-reclaimer").daemon().factory());
  }

  /** Protects the file from truncation until the returned action runs. Call it before opening. */
  Runnable pinFile(Path path) throws IOException {
    Object fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    openCountsByFileKey.merge(fileKey, 1, Integer::sum);
    return () ->
        openCountsByFileKey.computeIfPresent(fileKey, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Deletes the file if it exists. {@code syncDeletion} must make that durable. */
  void deleteFile(Path path, Runnable syncDeletion) throws IOException {
    Map<String, Object> attributes;
    try {
      attributes = Files.readAttributes(path, "unix:size,nlink,fileKey");
    } catch (NoSuchFileException e) {
      return;
    }
    long size = (long) Objects.requireNonNull(attributes.get("size")); if (size <= STEP_BYTES
        || !Objects.equals(attributes.get("nlink"), 1)) {
      Files.deleteIfExists(path);
      return;
    }
    FileChannel channel;
    try {
      channel = FileChannel.open(path, StandardOpenOption.WRITE);
    } catch (IOException e) {
      // A deletion must not depend on a free file descriptor.
      Files.deleteIfExists(path);
      return;
    }
    Object fileKey = Objects.requireNonNull(attributes.get("fileKey"));
    try { Files.deleteIfExists(path); } catch (IOException e) { channel.close(); throw e; }
backlogBytes.addAndGet(size);
try { executor.execute(() -> freeBlocks(channel, size, fileKey, syncDeletion)); } catch (RejectedExecutionException queueFull) { backlogBytes.addAndGet(-size); channel.close(); }
  }

  private void freeBlocks(FileChannel channel, long size, Object fileKey, Runnable syncDeletion) {
    try (channel) {
      if (openCountsByFileKey.containsKey(fileKey)) {
        return;
      }
      // Otherwise a power loss could bring the name back, with a part of the content.
      syncDeletion.run();
      for (long end = size; end > 0 && usableBytes.getAsLong() >= MIN_USABLE_BYTES; end -= STEP_BYTES) {
long stepBytes = Math.min(end, STEP_BYTES);
channel.truncate(end - stepBytes);
long bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, backlogBytes.get() / BACKLOG_SECONDS);
LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(stepBytes) / bytesPerSecond); }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot truncate a deleted file: {}", e.getMessage()); } finally { backlogBytes.addAndGet(-size); } }
}
