package labeljoin.core.runtime;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import labeljoin.core.ServiceException;

/**
 * A node's data directory. Paths are relative and use {@code /}. Calls block, are thread-safe, and
 * throw {@link UncheckedIOException} on an I/O error or a full disk.
 *
 * <p>A power loss may drop or tear whatever was not synced: file content until {@link
 * DiskFile#sync}, and creations, renames and deletions until {@link #syncDirectory}.
 */
public interface Disk {
  /** The disk counts as stalled while one call has been outstanding for this long. */
  long STALL_MILLIS = 4000;

  static ServiceException createStallFailure() {
    return ServiceException.unavailable(
        "a disk call of the node has not returned for " + STALL_MILLIS + " ms");
  }

  /**
   * Creates an empty file, replacing any old one. Missing parent directories are created durably.
   */
  DiskFile create(String path);

  /**
   * Like {@link #create}, for a caller that will write all {@code size} bytes. Until then the file
   * may hold the content of a deleted one, whose blocks it reuses.
   */
  default DiskFile createForOverwrite(String path, long size) {
    return create(path);
  }

  /** Opens an existing file for reading and writing. It stays readable after it is deleted. */
  DiskFile open(String path);

  /** Like {@link #open}, for a file that does not change and gets {@link DiskFile#tryRead}. */
  default DiskFile openForRandomReads(String path) {
    return open(path);
  }

  /** Returns false only if the path is known to be absent; an I/O error is thrown. */
  boolean exists(String path);

  /**
   * Syncs the file and evicts it from the page cache, so that reads return what the device holds.
   * After a failed fsync, even in an earlier process, the cache may have data that the device
   * lacks.
   */
  void syncAndEvict(String path);

  /**
   * Returns the sorted names of the files and directories in {@code directory}; none if it is
   * absent.
   */
  List<String> list(String directory);

  /** Deletes the file if it exists. */
  void delete(String path);

  /** Renames atomically within one directory, replacing {@code target}. */
  void rename(String source, String target);

  /** Gives {@code source} the further name {@code target}, which is new and in its directory. */
  void link(String source, String target);

  void syncDirectory(String directory);

  long getUsableBytes();

  /** Deletes a directory that has only files, none of which is open. */
  default void deleteDirectory(String directory) {
    list(directory).forEach(name -> delete(directory + "/" + name));
  }

  default byte[] readAll(String path) {
    try (DiskFile file = open(path)) {
      byte[] content = new byte[Math.toIntExact(file.getSize())];
      file.read(0, ByteBuffer.wrap(content));
      return content;
    }
  }

  /** Replaces the file durably. After a power loss it has the old or the new content, whole. */
  default void writeAtomically(String path, byte[] content) {
    writeAtomically(path, content, Integer.MAX_VALUE);
  }

  /**
   * Syncs after every {@code maxUnsyncedBytes}, since one long sync delays those of other files.
   */
  default void writeAtomically(String path, byte[] content, int maxUnsyncedBytes) {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = create(temporaryPath)) {
      int offset = 0;
      do {
        int length = Math.min(maxUnsyncedBytes, content.length - offset);
        file.write(offset, ByteBuffer.wrap(content, offset, length));
        file.sync();
        offset += length;
      } while (offset < content.length);
    }
    rename(temporaryPath, path);
    syncDirectory(getParent(path));
  }

  /** Returns the directory of {@code path}; the empty string is the data directory itself. */
  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Returns whether a read failed because the file is too short, which no retry changes. */
  static boolean isEndOfFile(UncheckedIOException failure) {
    return failure.getCause() instanceof EOFException;
  }
}
