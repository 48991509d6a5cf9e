package labeljoin.join.store.file;

import java.nio.ByteBuffer;
import labeljoin.core.runtime.DiskFile;

/** The bytes of a file from {@code startPosition} on, in memory. Read-only. */
record PageRange(long startPosition, byte[] bytes) implements DiskFile {
  @Override
  public long getSize() {
    return startPosition + bytes.length;
  }

  @Override
  public void read(long position, ByteBuffer target) {
    target.put(bytes, Math.toIntExact(position - startPosition), target.remaining());
  }

  @Override
  public void write(long position, ByteBuffer source) {
    throw new UnsupportedOperationException("a page range is read-only");
  }

  @Override
  public void truncate(long size) {
    throw new UnsupportedOperationException("a page range is read-only");
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
