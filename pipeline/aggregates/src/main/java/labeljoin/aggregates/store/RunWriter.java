package labeljoin.aggregates.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run} from entries in the order of their keys. */
final class RunWriter implements AutoCloseable {
  private static final int WRITE_BYTES = 256 << 10;

  /** One long sync would delay those of the log. */
  private static final long MAX_UNSYNCED_BYTES = 1 << 20;

  private static final long MAX_TRUNCATED_BYTES = 4 << 20;

  private final Disk disk;
  private final String path;
  private final long number;
  private final RunDirectory directory;
  private final ByteWriter buffer = new ByteWriter(1 << 10);
  private final CRC32C checksum = new CRC32C();
  private final DiskFile file;
  private long writtenBytes;
  private long syncedBytes;
  private long entryCount;
  private int bucket;
  private int bucketOffset;
  private long filter;
  private boolean hasShortKeys;

  RunWriter(StoreFiles files, long number, int bucketCount, long expectedBytes) {
    disk = files.disk();
    this.number = number;
    path = files.getPath(Run.formatName(number));
    directory = new RunDirectory(bucketCount);
    file =
        expectedBytes > files.maxRecycledBytes()
            ? disk.create(path)
            : disk.createForOverwrite(path, expectedBytes);
  }

  void addEntry(long high, long low, byte[] source, int offset, int length, boolean replaces) {
    finishBucketsBefore(directory.findBucket(low));
    filter |= RunDirectory.getFilterBits(low);
    buffer.writeLong(low);
    int flags = (high == 0 ? 0 : Run.HAS_HIGH) | (replaces ? Run.REPLACES : 0);
    Varints.writeUnsigned(buffer, (long) length << Run.FLAG_BITS | flags);
    if (high != 0) {
      buffer.writeLong(high);
    }
    buffer.writeBytes(source, offset, length);
    entryCount++;
    hasShortKeys |= high == 0;
  }

  /** Syncs and closes the file, and returns its run; or deletes it, if it has no entry. */
  @Nullable Run finishRun() {
    if (entryCount == 0) {
      deleteFile();
      return null;
    }
    finishBucketsBefore(directory.bucketCount);
    long byteCount = writtenBytes + buffer.getSize();
    for (int chunk = 0; chunk < directory.getChunkCount(); chunk++) {
      buffer.writeBytes(directory.encodeChunk(chunk));
      writeFullBlocks();
    }
    file.write(writtenBytes, ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize()));
    for (long end = writtenBytes + buffer.getSize(); file.getSize() > end; ) {
      file.truncate(Math.max(end, file.getSize() - MAX_TRUNCATED_BYTES));
    }
    file.sync();
    close();
    return new Run(
        new Run.Summary(number, directory.bucketCount, entryCount, byteCount),
        directory,
        disk.openForRandomReads(path),
        hasShortKeys);
  }

  void deleteFile() {
    close();
    disk.delete(path);
  }

  @Override
  public void close() {
    file.close();
  }

  private void finishBucketsBefore(int endBucket) {
    for (; bucket < endBucket; bucket++) {
      if (filter != 0) {
        checksum.reset();
        checksum.update(buffer.getArray(), bucketOffset, buffer.getSize() - bucketOffset);
        buffer.writeInt((int) checksum.getValue());
        writeFullBlocks();
        bucketOffset = buffer.getSize();
      }
      directory.addBucket(bucket, filter, writtenBytes + bucketOffset);
      filter = 0;
    }
  }

  /** Aligned writes let the page cache use large folios. */
  private void writeFullBlocks() {
    int length = buffer.getSize() / WRITE_BYTES * WRITE_BYTES;
    if (length == 0) {
      return;
    }
    file.write(writtenBytes, ByteBuffer.wrap(buffer.getArray(), 0, length));
    writtenBytes += length;
    System.arraycopy(buffer.getArray(), length, buffer.getArray(), 0, buffer.getSize() - length);
    buffer.truncate(buffer.getSize() - length);
    if (writtenBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }
}
