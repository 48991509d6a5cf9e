package labeljoin.server.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a directory of the file system. */
public final class FileDisk implements Disk {
  /**
   * The JDK copies a heap buffer through a per-thread direct buffer of the call's size, which it
   * then keeps.
   */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final BulkIoScheduler scheduler = new BulkIoScheduler();
  private final SpaceReclaimer reclaimer;
  private final Path root;
  private final Consumer<Throwable> onSyncFailure;

  /**
   * {@code onSyncFailure} must stop the node: after a failed fsync the kernel may have dropped the
   * dirty pages.
   */
  public FileDisk(Path root, Consumer<Throwable> onSyncFailure) {
    this(root, onSyncFailure, SpaceReclaimer.createExpiryExecutor());
  }

  FileDisk(Path root, Consumer<Throwable> onSyncFailure, Executor expiryExecutor) {
    this.reclaimer = new SpaceReclaimer(expiryExecutor, root.toFile()::getUsableSpace, scheduler);
    this.root = root;
    this.onSyncFailure = onSyncFailure;
  }

  @Override
  public DiskFile create(String path) {
    runUnchecked(
        () -> {
          createDirectory(Disk.getParent(path));
          return true;
        });
    // Unlinking, unlike truncating, leaves the old content to its readers.
    delete(path);
    runUnchecked(() -> Files.createFile(resolve(path)));
    return open(path);
  }

  @Override
  public DiskFile createForOverwrite(String path, long size) {
    Runnable syncParent = () -> syncDirectory(Disk.getParent(path));
    return runUnchecked(() -> reclaimer.tryReuseRecycledFile(resolve(path), size, syncParent))
        ? open(path)
        : create(path);
  }

  @Override
  public DiskFile open(String path) {
    return openFile(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  public DiskFile openForRandomReads(String path) {
    OpenFile file = openFile(path, StandardOpenOption.READ);
    file.randomReader =
        runUnchecked(() -> Optional.ofNullable(PageCacheReader.tryOpen(resolve(path))))
            .map(cacheReader -> new RandomReader(cacheReader, file.channel))
            .orElse(null);
    return file;
  }

  @Override
  public boolean exists(String path) {
    return runUnchecked(() -> isPresent(resolve(path)));
  }

  @Override
  public void syncAndEvict(String path) {
    try (DiskFile file = open(path)) {
      file.sync();
    }
    runUnchecked(
        () -> {
          Posix.evictFile(resolve(path));
          return true;
        });
  }

  @Override
  public List<String> list(String directory) {
    if (!exists(directory)) {
      return List.of();
    }
    return runUnchecked(
        () -> {
          List<Path> paths;
          try (Stream<Path> listing = Files.list(resolve(directory))) {
            paths = listing.toList();
          }
          for (Path path : paths) {
            reclaimer.adoptIfAbandoned(path, () -> syncDirectory(directory));
          }
          return paths.stream()
              .filter(path -> !SpaceReclaimer.isRecycled(path))
              .map(path -> String.valueOf(path.getFileName()))
              .sorted()
              .toList();
        });
  }

  @Override
  public void delete(String path) {
    runUnchecked(
        () -> {
          reclaimer.deleteFile(resolve(path), () -> syncDirectory(Disk.getParent(path)));
          return true;
        });
  }

  @Override
  public void rename(String source, String target) {
    runUnchecked(
        () -> Files.move(resolve(source), resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void link(String source, String target) {
    runUnchecked(() -> Files.createLink(resolve(target), resolve(source)));
  }

  @Override
  public void syncDirectory(String directory) {
    if (!exists(directory)) {
      return;
    }
    try (DiskFile file = openFile(directory, StandardOpenOption.READ)) {
      file.sync();
    }
  }

  @Override
  public void deleteDirectory(String directory) {
    runUnchecked(
        () -> {
          try (Stream<Path> listing = Files.list(resolve(directory))) {
            for (Path path : listing.toList()) {
              Files.deleteIfExists(path);
            }
          }
          return Files.deleteIfExists(resolve(directory));
        });
  }

  @Override
  public long getUsableBytes() {
    return runUnchecked(root.toFile()::getUsableSpace);
  }

  /**
   * Synchronized, so that no thread uses a directory that another has created but not yet synced.
   */
  private synchronized void createDirectory(String directory) {
    if (!directory.isEmpty() && !exists(directory)) {
      createDirectory(Disk.getParent(directory));
      runUnchecked(() -> Files.createDirectory(resolve(directory)));
      syncDirectory(Disk.getParent(directory));
    }
  }

  /** Unlike {@link Files#exists}, it does not take an I/O error for absence. */
  public static boolean isPresent(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  private Path resolve(String path) {
    if (path.startsWith("/") || path.contains("..")) {
      throw new IllegalArgumentException("path leaves the data directory: " + path);
    }
    return root.resolve(path);
  }

  private OpenFile openFile(String path, OpenOption... options) {
    Runnable unpin = runUnchecked(() -> reclaimer.pinFile(resolve(path)));
    try {
      return new OpenFile(
          path, DiskWatchdog.runCall(() -> FileChannel.open(resolve(path), options)), unpin);
    } catch (IOException e) {
      unpin.run();
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T runUnchecked(DiskWatchdog.Call<T> call) {
    try {
      return DiskWatchdog.runCall(call);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final FileChannel channel;
    private final Runnable unpin;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** The run of consecutive writes that ends with the last one, less what has been synced. */
    private volatile long unsyncedStart;

    private volatile long unsyncedEnd;
    private volatile @Nullable RandomReader randomReader;

    OpenFile(String path, FileChannel channel, Runnable unpin) {
      this.unpin = unpin;
      this.path = path;
      this.channel = channel;
    }

    @Override
    public long getSize() {
      return runUnchecked(channel::size);
    }

    @Override
    public void read(long position, ByteBuffer target) {
      transfer(position, target, false);
    }

    @Override
    public boolean tryRead(long position, ByteBuffer target) {
      RandomReader reader = randomReader;
      PageCacheReader.Result result =
          reader == null ? PageCacheReader.Result.FAILED : reader.readCached(position, target);
      if (result == PageCacheReader.Result.FAILED) {
        read(position, target);
      }
      return result != PageCacheReader.Result.NOT_CACHED;
    }

    @Override
    public long prefetch(long position, int length) {
      RandomReader reader = randomReader;
      return reader == null ? 0 : reader.prefetch(position, length);
    }

    @Override
    public void write(long position, ByteBuffer source) {
      if (position < unsyncedStart || position > unsyncedEnd) {
        unsyncedStart = position;
      }
      unsyncedEnd = position + source.remaining();
      transfer(position, source, true);
    }

    private void transfer(long position, ByteBuffer buffer, boolean isWrite) {
      long origin = position - buffer.position();
      int limit = buffer.limit();
      try {
        while (buffer.position() < limit) {
          buffer.limit((int) Math.min(limit, (long) buffer.position() + MAX_TRANSFER_BYTES));
          long filePosition = origin + buffer.position();
          if (DiskWatchdog.runCall(
                  () ->
                      isWrite
                          ? channel.write(buffer, filePosition)
                          : channel.read(buffer, filePosition))
              < 0) {
            throw new EOFException(path + " ends before byte " + (origin + limit));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        buffer.limit(limit);
      }
    }

    @Override
    public void truncate(long size) {
      try {
        runScheduled(
            ThreadPriorities.isBackground(), getSize() - size, () -> channel.truncate(size));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Runs a call that makes the device write or free {@code byteCount} bytes. */
    private <T> T runScheduled(boolean isBackground, long byteCount, DiskWatchdog.Call<T> call)
        throws IOException {
      if (!isBackground && byteCount > 0) {
        return scheduler.runCommit(call);
      }
      return byteCount < BulkIoScheduler.MIN_BULK_BYTES
          ? DiskWatchdog.runCall(call)
          : scheduler.runBulkCall(call);
    }

    @Override
    public void sync() {
      syncContent(ThreadPriorities.isBackground());
    }

    @Override
    public void syncInBackground() {
      syncContent(/* isBackground= */ true);
    }

    private void syncContent(boolean isBackground) {
      long start = unsyncedStart;
      long end = unsyncedEnd;
      unsyncedStart = end;
      try {
        runScheduled(
            isBackground,
            end - start,
            () -> {
              if (scheduler.isInBulkCall()) {
                Posix.writeBackRange(resolve(path), start, end, BulkIoScheduler.SLICE_BYTES);
              }
              channel.force(false);
              return true;
            });
      } catch (IOException e) {
        UncheckedIOException failure = new UncheckedIOException("fsync of " + path + " failed", e);
        onSyncFailure.accept(failure);
        throw failure;
      }
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        unpin.run();
        RandomReader reader = randomReader;
        randomReader = null;
        if (reader != null) {
          reader.close();
        }
      }
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
