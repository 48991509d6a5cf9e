package labeljoin.join.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * A page of encoded {@link KeyRows} of all keys, from which each copy reads its range of positions.
 * It is sorted into buckets by position, so a read visits only the buckets that overlap its range.
 * The sort is stable, which keeps the order of each key's changes.
 *
 * <p>In a {@link SpillFiles spill file}, which no other process reads, it is:
 *
 * <pre>
 * end offset (i32) and checksum (i32) of each bucket | rows
 * </pre>
 */
final class ChangePage {
  private static final int BUCKET_COUNT = 256;
  private static final int INDEX_BYTES = BUCKET_COUNT * 2 * Integer.BYTES;

  /** Null once the page is spilled or released. */
  private byte @Nullable [] rows;

  /** The start of each bucket in {@link #rows}, and their end. Null until those are sorted. */
  private int @Nullable [] offsets;

  private SpillFiles.@Nullable Location location;
  private int indexChecksum;

  ChangePage(byte[] rows) {
    this.rows = rows;
  }

  boolean isSpilled() {
    return location != null;
  }

  boolean isReadable() {
    return location == null ? rows != null : location.isReadable();
  }

  /** Moves the rows from memory to {@code files}. They are not readable if that throws. */
  void spillRows(SpillFiles files) {
    int[] starts = sortRows();
    byte[] sorted = Objects.requireNonNull(rows);
    rows = null;
    offsets = null;
    ByteBuffer index = ByteBuffer.allocate(INDEX_BYTES);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      int length = starts[bucket + 1] - starts[bucket];
      index.putInt(starts[bucket + 1]);
      index.putInt(Envelope.computeChecksum(sorted, starts[bucket], length));
    }
    indexChecksum = Envelope.computeChecksum(index.array(), 0, INDEX_BYTES);
    location = files.appendBytes(index.array(), sorted);
  }

  void releaseRows() {
    if (location != null) {
      location.releaseBytes();
    }
    location = null;
    rows = null;
    offsets = null;
  }

  /** Returns the changes of the keys of {@code query}. The page must be readable. */
  byte[] readRows(AggregateQuery query) {
    if (rows != null && query.getPositionCount() == SeriesKey.POSITION_COUNT) {
      return rows;
    } else if (query.getPositionCount() <= 0) {
      return new byte[0];
    }
    int fromBucket = getBucket(query.fromPosition());
    int toBucket = getBucket(query.toPosition() - 1) + 1;
    if (location != null) {
      return readSpilledRows(location, query, fromBucket, toBucket);
    }
    int[] starts = sortRows();
    return selectRows(
        Objects.requireNonNull(rows), Arrays.copyOfRange(starts, fromBucket, toBucket + 1), query);
  }

  private byte[] readSpilledRows(
      SpillFiles.Location spilled, AggregateQuery query, int fromBucket, int toBucket) {
    try (DiskFile file = spilled.openFile()) {
      ByteBuffer index = ByteBuffer.allocate(INDEX_BYTES);
      file.read(spilled.getOffset(), index);
      verifyChecksum(index.array(), 0, INDEX_BYTES, indexChecksum);

      int start = fromBucket == 0 ? 0 : index.getInt((fromBucket - 1) * Long.BYTES);
      byte[] buckets = new byte[index.getInt((toBucket - 1) * Long.BYTES) - start];
      file.read(spilled.getOffset() + INDEX_BYTES + start, ByteBuffer.wrap(buckets));
      int[] starts = new int[toBucket - fromBucket + 1];
      for (int count = 0; count < toBucket - fromBucket; count++) {
        int entryOffset = (fromBucket + count) * Long.BYTES;
        starts[count + 1] = index.getInt(entryOffset) - start;
        verifyChecksum(
            buckets,
            starts[count],
            starts[count + 1] - starts[count],
            index.getInt(entryOffset + Integer.BYTES));
      }
      return query.getPositionCount() == SeriesKey.POSITION_COUNT
          ? buckets
          : selectRows(buckets, starts, query);
    }
  }

  private static void verifyChecksum(byte[] bytes, int offset, int length, int expectedChecksum) {
    if (Envelope.computeChecksum(bytes, offset, length) != expectedChecksum) {
      throw new CorruptDataException("a spilled page of aggregate changes has a wrong checksum");
    }
  }

  /** Of the buckets between {@code starts}, only the first and last can have other keys. */
  private static byte[] selectRows(byte[] source, int[] starts, AggregateQuery query) {
    int bucketCount = starts.length - 1;
    ByteWriter selected = new ByteWriter(starts[bucketCount] - starts[0]);
    filterRows(source, starts[0], starts[1], query, selected);
    if (bucketCount > 1) {
      selected.writeBytes(source, starts[1], starts[bucketCount - 1] - starts[1]);
      filterRows(source, starts[bucketCount - 1], starts[bucketCount], query, selected);
    }
    return selected.toByteArray();
  }

  private static void filterRows(
      byte[] source, int start, int end, AggregateQuery query, ByteWriter output) {
    ByteReader reader = new ByteReader(source);
    reader.skip(start);
    while (reader.getPosition() < end) {
      int rowStart = reader.getPosition();
      if (query.containsPosition(KeyRows.skip(reader))) {
        output.writeBytes(source, rowStart, reader.getPosition() - rowStart);
      }
    }
  }

  /** Sorts {@link #rows} by counting, unless they are sorted, and returns {@link #offsets}. */
  private int[] sortRows() {
    if (offsets != null) {
      return offsets;
    }
    byte[] unsorted = Objects.requireNonNull(rows);
    int[] starts = new int[BUCKET_COUNT + 1];
    IntArrayList bucketsAndLengths = new IntArrayList(unsorted.length / 16);
    for (ByteReader reader = new ByteReader(unsorted); reader.getRemaining() > 0; ) {
      int start = reader.getPosition();
      int bucket = getBucket(KeyRows.skip(reader));
      bucketsAndLengths.add(bucket);
      bucketsAndLengths.add(reader.getPosition() - start);
      starts[bucket + 1] += reader.getPosition() - start;
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }

    byte[] sorted = new byte[unsorted.length];
    int[] nextOffsets = starts.clone();
    for (int index = 0, offset = 0; index < bucketsAndLengths.size(); index += 2) {
      int bucket = bucketsAndLengths.getInt(index);
      int length = bucketsAndLengths.getInt(index + 1);
      System.arraycopy(unsorted, offset, sorted, nextOffsets[bucket], length);
      nextOffsets[bucket] += length;
      offset += length;
    }
    rows = sorted;
    offsets = starts;
    return starts;
  }

  private static int getBucket(long position) {
    return (int) (position / (SeriesKey.POSITION_COUNT / BUCKET_COUNT));
  }
}
