package labeljoin.aggregates.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Varints;

/** A buffer for the buckets of a {@link Run}, and a position among the entries of one of them. */
final class BucketReader {
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private byte[] array = buffer.array();
  private int position;
  private int end;
  private int valueOffset;
  private boolean replaces;

  long high;
  long low;

  /** Returns the buffer, with {@code byteCount} bytes remaining. */
  ByteBuffer prepareBuffer(int byteCount) {
    if (array.length < byteCount) {
      buffer = ByteBuffer.allocate(byteCount + byteCount / 2);
      array = buffer.array();
    }
    return buffer.clear().limit(byteCount);
  }

  /** Verifies the bucket in that range of the buffer, and moves before its first entry. */
  void openBucket(int offset, int length) {
    position = offset;
    end = offset + length - Integer.BYTES;
    checksum.reset();
    checksum.update(array, offset, end - offset);
    if ((int) checksum.getValue() != ByteReader.getInt(array, end)) {
      throw new CorruptDataException("checksum mismatch in a bucket of " + length + " bytes");
    }
  }

  /** Moves to the bucket's next entry, or returns false after the last. */
  boolean readEntry() {
    if (position == end) {
      return false;
    }
    ByteReader reader = new ByteReader(array, position, end - position);
    low = reader.readLong();
    int header = Varints.readUnsignedInt(reader);
    high = (header & Run.HAS_HIGH) == 0 ? 0 : reader.readLong();
    replaces = (header & Run.REPLACES) != 0;
    valueOffset = reader.skip(header >>> Run.FLAG_BITS);
    position = reader.getPosition();
    return true;
  }

  /** Prepends the entry's bytes, and returns whether they replace those of older runs. */
  boolean prependValue(ValueBuffer value) {
    value.prependBytes(array, valueOffset, position - valueOffset);
    return replaces;
  }
}
