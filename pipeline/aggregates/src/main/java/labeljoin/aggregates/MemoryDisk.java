package labeljoin.aggregates;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;

/** The files of the warm-up's store, which starts empty. One thread uses them at a time. */
final class MemoryDisk implements Disk {
  private record MemoryFile(ByteWriter content) implements DiskFile {
    @Override
    public long getSize() {
      return content.getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) {
      target.put(content.getArray(), (int) position, target.remaining());
    }

    @Override
    public void write(long position, ByteBuffer source) {
      content.reserve(Math.max(0, (int) position + source.remaining() - content.getSize()));
      source.get(content.getArray(), (int) position, source.remaining());
    }

    @Override
    public void truncate(long size) {
      content.truncate((int) size);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }

  private final Map<String, DiskFile> filesByPath = new HashMap<>();

  @Override
  public DiskFile create(String path) {
    filesByPath.put(path, new MemoryFile(new ByteWriter(0)));
    return open(path);
  }

  @Override
  public DiskFile open(String path) {
    return Objects.requireNonNull(filesByPath.get(path));
  }

  @Override
  public boolean exists(String path) {
    return filesByPath.containsKey(path);
  }

  @Override
  public void syncAndEvict(String path) {}

  @Override
  public List<String> list(String directory) {
    return filesByPath.keySet().stream()
        .filter(path -> Disk.getParent(path).equals(directory))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .sorted()
        .toList();
  }

  @Override
  public void delete(String path) {
    filesByPath.remove(path);
  }

  @Override
  public void link(String source, String target) {
    filesByPath.put(target, open(source));
  }

  @Override
  public void rename(String source, String target) {
    link(source, target);
    delete(source);
  }

  @Override
  public void syncDirectory(String directory) {}

  @Override
  public long getUsableBytes() {
    return Long.MAX_VALUE;
  }
}
