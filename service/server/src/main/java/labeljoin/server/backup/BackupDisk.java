package labeljoin.server.backup;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;

/**
 * A backup directory. Unlike a {@link FileDisk}, it opens and lists files without write access, and
 * unlinks a deleted file at once.
 */
final class BackupDisk implements Disk {
  private interface IoCall<T> {
    T call() throws IOException;
  }

  private final Path root;
  private final Disk writableDisk;

  BackupDisk(Path root) {
    this.root = root;
    writableDisk = new FileDisk(root, ProcessContext::halt);
  }

  @Override
  public DiskFile create(String path) {
    delete(path);
    return writableDisk.create(path);
  }

  @Override
  public DiskFile open(String path) {
    return new ReadOnlyFile(path, runUnchecked(() -> FileChannel.open(root.resolve(path))));
  }

  @Override
  public boolean exists(String path) {
    return writableDisk.exists(path);
  }

  @Override
  public void syncAndEvict(String path) {
    writableDisk.syncAndEvict(path);
  }

  @Override
  public List<String> list(String directory) {
    if (!exists(directory)) {
      return List.of();
    }
    return runUnchecked(
        () -> {
          try (Stream<Path> paths = Files.list(root.resolve(directory))) {
            return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
          }
        });
  }

  @Override
  public void delete(String path) {
    runUnchecked(() -> Files.deleteIfExists(root.resolve(path)));
  }

  @Override
  public void rename(String source, String target) {
    writableDisk.rename(source, target);
  }

  @Override
  public void link(String source, String target) {
    writableDisk.link(source, target);
  }

  @Override
  public void syncDirectory(String directory) {
    writableDisk.syncDirectory(directory);
  }

  @Override
  public long getUsableBytes() {
    return writableDisk.getUsableBytes();
  }

  private static <T> T runUnchecked(IoCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record ReadOnlyFile(String path, FileChannel channel) implements DiskFile {
    @Override
    public long getSize() {
      return runUnchecked(channel::size);
    }

    @Override
    public void read(long position, ByteBuffer target) {
      long origin = position - target.position();
      while (target.hasRemaining()) {
        if (runUnchecked(() -> channel.read(target, origin + target.position())) < 0) {
          throw new UncheckedIOException(
              new EOFException(path + " ends before byte " + (origin + target.limit())));
        }
      }
    }

    @Override
    public void write(long position, ByteBuffer source) {
      throw new UnsupportedOperationException(path + " is open for reading only");
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException(path + " is open for reading only");
    }

    @Override
    public void sync() {}

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
