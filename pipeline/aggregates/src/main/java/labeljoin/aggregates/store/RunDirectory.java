package labeljoin.aggregates.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.DiskFile;

/**
 * The file position and a Bloom filter of each bucket of a {@link Run}, in memory. A key's bucket
 * is computed from its highest bits. The arrays are small, since allocating a large one would delay
 * a safepoint.
 *
 * <pre>
 * each chunk, in an {@link Envelope}: start position (i64) | filters (i64) | end offsets (i32)
 * </pre>
 */
final class RunDirectory {
  static final int BUCKET_BYTES = Long.BYTES + Integer.BYTES;

  private static final Envelope ENVELOPE = new Envelope("LJAR", 1);
  private static final int ENVELOPE_BYTES = ENVELOPE.wrap(new byte[0]).length;
  private static final int CHUNK_BITS = 12;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  final int bucketCount;
  private final long[] startPositions;

  /** By chunk, each bucket's filter and then its end offset, so that they share a cache line. */
  private final byte[][] chunks;

  RunDirectory(int bucketCount) {
    this.bucketCount = bucketCount;
    int chunkCount = (bucketCount + CHUNK_MASK) >>> CHUNK_BITS;
    startPositions = new long[chunkCount];
    chunks = new byte[chunkCount][];
  }

  /** Returns six bits. At four keys a bucket, 0.4% of the absent keys pass. */
  static long getFilterBits(long low) {
    return 1L << low
        | 1L << (low >>> 6)
        | 1L << (low >>> 12)
        | 1L << (low >>> 18)
        | 1L << (low >>> 24)
        | 1L << (low >>> 30);
  }

  int findBucket(long low) {
    return (int) (((low >>> 32) * bucketCount) >>> 32);
  }

  long getFilter(int bucket) {
    return ByteReader.getLong(chunks[bucket >>> CHUNK_BITS], getOffset(bucket));
  }

  long getStartPosition(int bucket) {
    return (bucket & CHUNK_MASK) == 0
        ? startPositions[bucket >>> CHUNK_BITS]
        : getEndPosition(bucket - 1);
  }

  long getEndPosition(int bucket) {
    int chunk = bucket >>> CHUNK_BITS;
    return startPositions[chunk] + ByteReader.getInt(chunks[chunk], getOffset(bucket) + Long.BYTES);
  }

  /** Call it for each bucket, in order. */
  void addBucket(int bucket, long filter, long endPosition) {
    int chunk = bucket >>> CHUNK_BITS;
    if ((bucket & CHUNK_MASK) == 0) {
      allocateChunk(chunk, bucket == 0 ? 0 : getEndPosition(bucket - 1));
    }
    ByteWriter.setLong(chunks[chunk], getOffset(bucket), filter);
    ByteWriter.setInt(
        chunks[chunk],
        getOffset(bucket) + Long.BYTES,
        Math.toIntExact(endPosition - startPositions[chunk]));
  }

  private static int getOffset(int bucket) {
    return (bucket & CHUNK_MASK) * BUCKET_BYTES;
  }

  int getChunkCount() {
    return chunks.length;
  }

  byte[] encodeChunk(int chunk) {
    ByteBuffer content = ByteBuffer.allocate(getContentBytes(chunk)).order(ByteOrder.LITTLE_ENDIAN);
    content.putLong(startPositions[chunk]);
    for (int offset = 0; offset < chunks[chunk].length; offset += BUCKET_BYTES) {
      content.putLong(ByteReader.getLong(chunks[chunk], offset));
    }
    for (int offset = 0; offset < chunks[chunk].length; offset += BUCKET_BYTES) {
      content.putInt(ByteReader.getInt(chunks[chunk], offset + Long.BYTES));
    }
    return ENVELOPE.wrap(content.array());
  }

  static RunDirectory readDirectory(DiskFile file, long startPosition, int bucketCount) {
    RunDirectory directory = new RunDirectory(bucketCount);
    long position = startPosition;
    for (int chunk = 0; chunk < directory.getChunkCount(); chunk++) {
      byte[] bytes = new byte[ENVELOPE_BYTES + directory.getContentBytes(chunk)];
      file.read(position, ByteBuffer.wrap(bytes));
      position += bytes.length;
      ByteBuffer content = ByteBuffer.wrap(ENVELOPE.unwrap(bytes)).order(ByteOrder.LITTLE_ENDIAN);
      directory.allocateChunk(chunk, content.getLong());
      byte[] buckets = directory.chunks[chunk];
      for (int offset = 0; offset < buckets.length; offset += BUCKET_BYTES) {
        ByteWriter.setLong(buckets, offset, content.getLong());
      }
      for (int offset = 0; offset < buckets.length; offset += BUCKET_BYTES) {
        ByteWriter.setInt(buckets, offset + Long.BYTES, content.getInt());
      }
    }
    return directory;
  }

  private void allocateChunk(int chunk, long startPosition) {
    startPositions[chunk] = startPosition;
    chunks[chunk] = new byte[BUCKET_BYTES * getBucketCount(chunk)];
  }

  private int getBucketCount(int chunk) {
    return Math.min(1 << CHUNK_BITS, bucketCount - (chunk << CHUNK_BITS));
  }

  private int getContentBytes(int chunk) {
    return Long.BYTES + BUCKET_BYTES * getBucketCount(chunk);
  }
}
