package labeljoin.join.store.query;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import labeljoin.core.runtime.DiskFile;
import labeljoin.join.store.StoreOptions;

/**
 * A store's append-only files for bytes that can be computed again. They are never synced, and no
 * checkpoint lists them. The joiner deletes one once {@link #listFileNames} omits it.
 */
final class SpillFiles {
  /** The files take at most this part of the disk's usable space. The oldest are dropped first. */
  private static final int USABLE_SPACE_DIVISOR = 16;

  /** A file has this part of the store's {@code maxFileBytes}. */
  private static final int FILE_SIZE_DIVISOR = 16;

  private static final class SpillFile {
    final String name;
    long size;
    int referenceCount;
    boolean isDropped;

    SpillFile(String name) {
      this.name = name;
    }
  }

  /** The bytes of one {@link #appendBytes}. */
  final class Location {
    private final SpillFile file;
    private final long offset;

    private Location(SpillFile file, long offset) {
      this.file = file;
      this.offset = offset;
    }

    boolean isReadable() {
      return !file.isDropped;
    }

    long getOffset() {
      return offset;
    }

    DiskFile openFile() {
      return options.disk().open(getPath(file));
    }

    /** Call it at most once. */
    void releaseBytes() {
      if (--file.referenceCount == 0) {
        dropFile(file);
      }
    }
  }

  private final StoreOptions options;

  /** Oldest first. */
  private final ArrayDeque<SpillFile> files = new ArrayDeque<>();

  private long createdCount;
  private long totalBytes;

  SpillFiles(StoreOptions options) {
    this.options = options;
  }

  /** The result is not readable if the disk lacks the space. */
  Location appendBytes(byte[] header, byte[] body) {
    SpillFile file = files.peekLast();
    if (file == null || file.size >= options.maxFileBytes() / FILE_SIZE_DIVISOR) {
      file = new SpillFile(options.filePrefix() + "-spill" + createdCount++ + ".changes");
      files.addLast(file);
    }
    Location location = new Location(file, file.size);
    file.referenceCount++;
    file.size += header.length + body.length;
    totalBytes += header.length + body.length;
    limitSize();
    if (file.isDropped) {
      return location;
    }

    boolean isWritten = false;
    try (DiskFile output =
        location.offset == 0 ? options.disk().create(getPath(file)) : location.openFile()) {
      output.write(location.offset, ByteBuffer.wrap(header));
      output.write(location.offset + header.length, ByteBuffer.wrap(body));
      isWritten = true;
    } finally {
      if (!isWritten) {
        dropFile(file);
      }
    }
    return location;
  }

  /** Drops files while they exceed their part of the usable space. */
  void limitSize() {
    if (files.isEmpty()) {
      return;
    }
    long spareBytes = options.disk().getUsableBytes() - options.spillReserveBytes().getAsLong();
    long maxBytes = Math.max(0, spareBytes) / USABLE_SPACE_DIVISOR;
    while (totalBytes > maxBytes) {
      dropFile(files.getFirst());
    }
  }

  List<String> listFileNames() {
    return files.stream().map(file -> file.name).toList();
  }

  private void dropFile(SpillFile file) {
    if (!file.isDropped) {
      file.isDropped = true;
      files.remove(file);
      totalBytes -= file.size;
    }
  }

  private String getPath(SpillFile file) {
    return options.directory().isEmpty() ? file.name : options.directory() + "/" + file.name;
  }
}
