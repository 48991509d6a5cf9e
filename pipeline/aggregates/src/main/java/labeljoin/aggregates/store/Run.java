package labeljoin.aggregates.store;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;

/**
 * An immutable file of entries, in the order of their keys. A look-up is one read of a few entries.
 *
 * <pre>
 * file:   buckets | {@link RunDirectory}
 * bucket: entries | CRC-32C (i32); or nothing
 * entry:  low (i64) | length * 4 + flags (varint) | high (i64), unless it is 0 | bytes
 * </pre>
 */
final class Run implements AutoCloseable {
  static final int REPLACES = 1;
  static final int HAS_HIGH = 2;
  static final int FLAG_BITS = 2;

  private static final int SCAN_BYTES = 64 << 10;

  /** What the manifest has of a run. {@code byteCount} is that of the buckets. */
  record Summary(long number, int bucketCount, long entryCount, long byteCount) {}

  final Summary summary;
  final RunDirectory directory;

  /** False if it has no key whose {@code high} is 0. It is not stored, so a reopened run may. */
  final boolean mayHaveShortKeys;

  private final DiskFile file;

  /** The reads that a merge with the newer runs would have saved. One thread writes it. */
  private final AtomicLong extraReadCount = new AtomicLong();

  private volatile boolean isClosed;

  Run(Summary summary, RunDirectory directory, DiskFile file, boolean mayHaveShortKeys) {
    this.mayHaveShortKeys = mayHaveShortKeys;
    this.summary = summary;
    this.directory = directory;
    this.file = file;
  }

  static String formatName(long number) {
    return number + ".run";
  }

  static Run openRun(Disk disk, String storeDirectory, Summary summary) {
    DiskFile file = disk.openForRandomReads(storeDirectory + "/" + formatName(summary.number));
    try {
      return new Run(
          summary,
          RunDirectory.readDirectory(file, summary.byteCount, summary.bucketCount),
          file,
          true);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Reads the bucket, and returns whether {@code reader} is then at the key's entry. */
  boolean findEntry(int bucket, long high, long low, BucketReader reader, boolean mayBlock) {
    long position = directory.getStartPosition(bucket);
    int length = (int) (directory.getEndPosition(bucket) - position);
    ByteBuffer buffer = reader.prepareBuffer(length);
    if (mayBlock) {
      file.read(position, buffer);
    } else if (!file.tryRead(position, buffer)) {
      throw new ColdReadException();
    }
    reader.openBucket(0, length);
    while (reader.readEntry()) {
      if (reader.low == low && reader.high == high) {
        return true;
      }
    }
    return false;
  }

  /** See {@link DiskFile#prefetch}. */
  long prefetchRange(long position, int length) {
    return file.prefetch(position, length);
  }

  void countExtraRead() {
    extraReadCount.setOpaque(extraReadCount.getPlain() + 1);
  }

  long getExtraReadCount() {
    return extraReadCount.getOpaque();
  }

  long getDirectoryBytes() {
    return (long) RunDirectory.BUCKET_BYTES * summary.bucketCount;
  }

  EntryCursor openCursor() {
    return new Cursor();
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    file.close();
    isClosed = true;
  }

  private final class Cursor extends EntryCursor {
    private final BucketReader reader = new BucketReader();
    private int nextBucket;
    private long position;
    private long bufferStart;
    private long bufferEnd;

    @Override
    boolean advance() {
      while (!reader.readEntry()) {
        if (position == summary.byteCount) {
          return false;
        }
        try {
          openBucket(directory.getEndPosition(nextBucket++));
        } catch (CorruptDataException | UncheckedIOException e) {
          throw new DamagedStoreException(e);
        }
      }
      high = reader.high;
      low = reader.low;
      return true;
    }

    @Override
    boolean prependValue(ValueBuffer value) {
      return reader.prependValue(value);
    }

    private void openBucket(long endPosition) {
      if (endPosition > bufferEnd) {
        bufferStart = position;
        bufferEnd = Math.clamp(position + SCAN_BYTES, endPosition, summary.byteCount);
        file.read(position, reader.prepareBuffer((int) (bufferEnd - position)));
      }
      if (endPosition > position) {
        reader.openBucket((int) (position - bufferStart), (int) (endPosition - position));
      }
      position = endPosition;
    }
  }
}
