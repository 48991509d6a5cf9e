package labeljoin.core.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. */
public interface DiskFile extends AutoCloseable {
  long getSize();

  /** Fills {@code target}; throws {@link UncheckedIOException} if the file ends first. */
  void read(long position, ByteBuffer target);

  /** Writes all of {@code source}. */
  void write(long position, ByteBuffer source);

  /** Drops the bytes from {@code size} on. */
  void truncate(long size);

  /**
   * Makes the content and size durable. A failure stops the node, since a retry could succeed
   * falsely.
   */
  void sync();

  @Override
  void close();
}
