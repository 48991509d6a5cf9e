package labeljoin.core.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. */
public interface DiskFile extends AutoCloseable {
  long getSize();

  /** Fills {@code target}; throws {@link UncheckedIOException} if the file ends first. */
  void read(long position, ByteBuffer target);

  /**
   * Like {@link #read} into an array's buffer, unless that would wait for the device: it then
   * starts to fetch the range, and returns false. It must not overlap {@link #close}. It may also
   * block.
   */
  default boolean tryRead(long position, ByteBuffer target) {
    read(position, target);
    return true;
  }

  /**
   * May load a range into the CPU's cache, for a {@link #tryRead} on the same thread.
   *
   * @return a value that the caller must use, so that the compiler keeps the loads
   */
  default long prefetch(long position, int length) {
    return 0;
  }

  /** Writes all of {@code source}. */
  void write(long position, ByteBuffer source);

  /** Drops the bytes from {@code size} on. */
  void truncate(long size);

  /**
   * Makes the content and size durable. A failure stops the node, since a retry could succeed
   * falsely.
   */
  void sync();

  /** Like {@link #sync}, but yields to the log's commits, as a sync of a background loop does. */
  default void syncInBackground() {
    sync();
  }

  @Override
  void close();
}
