package labeljoin.join.store.file;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.join.store.CorruptFileException;
import labeljoin.join.store.StoreFile;

/** Names a store's files, and tracks those in use. */
public final class StoreDirectory {
  private final Disk disk;
  private final String directory;
  private final String filePrefix;
  private final Map<String, PagedFile> files = new TreeMap<>();
  private long createdCount;
  private long time;
  private final AtomicLong progressCount = new AtomicLong();

  public StoreDirectory(Disk disk, String directory, String filePrefix) {
    this.disk = disk;
    this.directory = directory;
    this.filePrefix = filePrefix;
  }

  /** Returns the newest cut's time, with which new runs are stamped. */
  public long getTime() {
    return time;
  }

  public void setTime(long time) {
    this.time = time;
  }

  /** Notes a step of an update that may take longer than a stall's timeout. */
  public void recordProgress() {
    progressCount.incrementAndGet();
  }

  /** May be called from any thread. */
  public long getProgressCount() {
    return progressCount.get();
  }

  public PagedFile createFile(String extension) {
    String name = createName(extension);
    return register(new PagedFile(disk, getPath(name), name));
  }

  public PagedFile attachFile(StoreFile identity) {
    return register(new PagedFile(disk, getPath(identity.name()), identity));
  }

  public void releaseFile(PagedFile file) {
    files.remove(file.getName());
    file.close();
  }

  public Set<String> getFileNames() {
    Set<String> names = new TreeSet<>();
    files.values().forEach(file -> names.addAll(file.listNames()));
    return names;
  }

  /** Writes a manifest, and makes it and the entries of all earlier files durable. */
  public StoreFile writeManifest(byte[] content) {
    String name = createName("manifest");
    try (DiskFile file = disk.create(getPath(name))) {
      file.write(0, ByteBuffer.wrap(content));
      file.sync();
    }
    disk.syncDirectory(directory);
    return new StoreFile(
        name, content.length, Envelope.computeChecksum(content, 0, content.length));
  }

  public <T> T readManifest(String name, Function<byte[], T> decoder) {
    try {
      return decoder.apply(disk.readAll(getPath(name)));
    } catch (CorruptDataException | UncheckedIOException e) {
      throw CorruptFileException.createReport(name, String.valueOf(e.getMessage()), e);
    }
  }

  public void close() {
    files.values().forEach(PagedFile::close);
    files.clear();
  }

  private PagedFile register(PagedFile file) {
    files.put(file.getName(), file);
    return file;
  }

  private String createName(String extension) {
    return filePrefix + "-" + createdCount++ + "." + extension;
  }

  long getUsableBytes() {
    return disk.getUsableBytes();
  }

  private String getPath(String name) {
    return directory.isEmpty() ? name : directory + "/" + name;
  }
}
