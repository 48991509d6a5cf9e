package labeljoin.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BlobStore} in one directory of a {@link Disk}. A file's name is its key, with {@code +}
 * for each slash, and then {@code .blob}.
 */
public final class DirectoryBlobStore implements BlobStore {
  private static final String SUFFIX = ".blob";
  private static final int PAGE_ENTRY_COUNT = 1000;

  private final Disk disk;
  private final String directory;
  private final EventLoop loop;

  /** {@code loop} makes the disk calls. */
  public DirectoryBlobStore(Disk disk, String directory, EventLoop loop) {
    this.disk = disk;
    this.directory = directory;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<?> put(String key, byte[] content) {
    String path = getPath(key);
    return submitCall(
        "write " + path,
        () -> {
          disk.writeAtomically(path, content);
          return true;
        });
  }

  @Override
  public CompletableFuture<byte[]> readRange(String key, long position, int length) {
    String path = getPath(key);
    return submitCall(
        "read " + path,
        () -> {
          if (!disk.exists(path)) {
            throw new ServiceException(ErrorCode.NOT_FOUND, path + " does not exist");
          }
          try (DiskFile file = disk.open(path)) {
            byte[] content = new byte[length];
            file.read(position, ByteBuffer.wrap(content));
            return content;
          }
        });
  }

  @Override
  public CompletableFuture<Page> list(String prefix, @Nullable String token) {
    return submitCall(
        "list " + directory,
        () -> {
          List<Entry> entries =
              disk.list(directory).stream()
                  .filter(name -> name.endsWith(SUFFIX))
                  .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('+', '/'))
                  .filter(KEY_PATTERN.asMatchPredicate())
                  .filter(key -> key.startsWith(prefix))
                  .filter(key -> token == null || key.compareTo(token) > 0)
                  .sorted()
                  .limit(PAGE_ENTRY_COUNT)
                  .map(this::readEntry)
                  .toList();
          return new Page(
              entries, entries.size() < PAGE_ENTRY_COUNT ? null : entries.getLast().key());
        });
  }

  @Override
  public CompletableFuture<?> delete(String key) {
    String path = getPath(key);
    return submitCall(
        "delete " + path,
        () -> {
          if (disk.exists(path)) {
            disk.delete(path);
            disk.syncDirectory(directory);
          }
          return true;
        });
  }

  private Entry readEntry(String key) {
    try (DiskFile file = disk.open(getPath(key))) {
      return new Entry(key, file.getSize());
    }
  }

  private <T> CompletableFuture<T> submitCall(String description, Supplier<T> call) {
    return loop.submit(
        () -> {
          try {
            return call.get();
          } catch (UncheckedIOException e) {
            throw ServiceException.unavailable("cannot " + description + ": " + e.getMessage());
          }
        });
  }

  private String getPath(String key) {
    BlobStore.checkKey(key);
    return (directory.isEmpty() ? "" : directory + "/") + key.replace('/', '+') + SUFFIX;
  }
}
