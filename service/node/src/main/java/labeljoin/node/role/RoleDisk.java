package labeljoin.node.role;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A view of a disk that can close the files that a stopped role has left open. */
final class RoleDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(RoleDisk.class);

  private final Disk disk;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

  RoleDisk(Disk disk) {
    this.disk = disk;
  }

  void closeFiles() {
    for (DiskFile file : openFiles) {
      try {
        file.close();
      } catch (UncheckedIOException e) {
        LOG.warn("cannot close a file of a stopped role: {}", e.getMessage());
      }
    }
    openFiles.clear();
  }

  @Override
  public DiskFile create(String path) {
    return new TrackedFile(disk.create(path));
  }

  @Override
  public DiskFile createForOverwrite(String path, long size) {
    return new TrackedFile(disk.createForOverwrite(path, size));
  }

  @Override
  public DiskFile open(String path) {
    return new TrackedFile(disk.open(path));
  }

  @Override
  public DiskFile openForRandomReads(String path) {
    return new TrackedFile(disk.openForRandomReads(path));
  }

  @Override
  public boolean exists(String path) {
    return disk.exists(path);
  }

  @Override
  public void syncAndEvict(String path) {
    disk.syncAndEvict(path);
  }

  @Override
  public List<String> list(String directory) {
    return disk.list(directory);
  }

  @Override
  public void delete(String path) {
    disk.delete(path);
  }

  @Override
  public void rename(String source, String target) {
    disk.rename(source, target);
  }

  @Override
  public void link(String source, String target) {
    disk.link(source, target);
  }

  @Override
  public void syncDirectory(String directory) {
    disk.syncDirectory(directory);
  }

  @Override
  public void deleteDirectory(String directory) {
    disk.deleteDirectory(directory);
  }

  @Override
  public long getUsableBytes() {
    return disk.getUsableBytes();
  }

  private final class TrackedFile implements DiskFile {
    private final DiskFile file;

    TrackedFile(DiskFile file) {
      this.file = file;
      openFiles.add(file);
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) {
      file.read(position, target);
    }

    @Override
    public boolean tryRead(long position, ByteBuffer target) {
      return file.tryRead(position, target);
    }

    @Override
    public long prefetch(long position, int length) {
      return file.prefetch(position, length);
    }

    @Override
    public void write(long position, ByteBuffer source) {
      file.write(position, source);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public void close() {
      openFiles.remove(file);
      file.close();
    }
  }
}
