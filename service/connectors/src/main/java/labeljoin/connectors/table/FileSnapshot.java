package labeljoin.connectors.table;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that gives every pass the same bytes, or throws {@link TableException}. It keeps the size
 * that the file had when it was first opened, and each block's checksum from its first read. While
 * it stays open, a rename over its path changes nothing. A read after {@link #close} opens the path
 * again. Thread-safe.
 */
public final class FileSnapshot implements Closeable {
  private static final int BLOCK_BYTES = 1 << 16;

  /** Tells a checksum from the 0 of a block that has not been read. */
  private static final long READ_BIT = 1L << Integer.SIZE;

  private final Path path;
  private final long byteCount;
  private final long[] checksums;
  private @Nullable FileChannel channel;

  FileSnapshot(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    byteCount = channel.size();
    checksums = new long[Math.toIntExact(Math.ceilDiv(byteCount, BLOCK_BYTES))];
  }

  /** {@code path} is a regular file. */
  public static FileSnapshot open(Path path) throws IOException {
    return new FileSnapshot(path, FileChannel.open(path));
  }

  public Path getPath() {
    return path;
  }

  public long getByteCount() {
    return byteCount;
  }

  public Input openInput() {
    return new Input();
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }

  private synchronized void readBlock(int index, byte[] target) throws IOException {
    if (channel == null) {
      channel = FileChannel.open(path);
    }
    long start = (long) index * BLOCK_BYTES;
    ByteBuffer block = ByteBuffer.wrap(target, 0, (int) Math.min(BLOCK_BYTES, byteCount - start));
    while (block.hasRemaining()) {
      if (channel.read(block, start + block.position()) < 0) {
        throw createChangeError();
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(block.flip());
    long value = READ_BIT | checksum.getValue();
    if (checksums[index] != 0 && checksums[index] != value) {
      throw createChangeError();
    }
    checksums[index] = value;
  }

  private TableException createChangeError() {
    return new TableException(
        path + " has changed since it was first read; run the command again on a complete file");
  }

  /** A position in the snapshot. Closing it has no effect. Not thread-safe. */
  public final class Input extends InputStream {
    private final byte[] block = new byte[BLOCK_BYTES];
    private int blockIndex = -1;
    private long position;

    private Input() {}

    public long getPosition() {
      return position;
    }

    public void setPosition(long position) {
      this.position = position;
    }

    @Override
    public int read() throws IOException {
      return loadBlock() ? Byte.toUnsignedInt(block[(int) (position++ % BLOCK_BYTES)]) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (length == 0) {
        return 0;
      } else if (!loadBlock()) {
        return -1;
      }
      int start = (int) (position % BLOCK_BYTES);
      int count = (int) Math.min(Math.min(length, BLOCK_BYTES - start), byteCount - position);
      System.arraycopy(block, start, target, offset, count);
      position += count;
      return count;
    }

    /** Returns false at the end of the file. */
    private boolean loadBlock() throws IOException {
      if (position >= byteCount) {
        return false;
      }
      int index = (int) (position / BLOCK_BYTES);
      if (index != blockIndex) {
        blockIndex = -1;
        readBlock(index, block);
        blockIndex = index;
      }
      return true;
    }
  }
}
