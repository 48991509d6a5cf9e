package labeljoin.learning.model;

import java.util.function.LongToIntFunction;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.record.PredictionRecord;

/**
 * An immutable map from a merchant's 64-bit key to its {@link MerchantCodes code}, read in place:
 * 8.4 bytes a merchant, and two cache misses a look-up. Versions that name the same table share one
 * instance.
 *
 * <pre>
 * envelope header | bucket bits b (i32) | 2^b + 1 first entry indexes (i32) | entries | checksum
 * entry (i64): the key's low 56 bits | code (8 bits); a bucket is the key's high b bits, b &gt;= 8
 * </pre>
 *
 * <p>Releases before 0.4 knew only a key's high 32 bits, and their entries are an i32. Such a
 * {@linkplain #truncateKey truncated key} applies to each merchant that has no entry of its own.
 */
public final class MerchantTable {
  public static final int ABSENT = -1;

  private static final Envelope ENVELOPE = new Envelope("LJMT", 2, 1);
  private static final int HEADER_BYTES = 8;
  private static final int DIRECTORY_OFFSET = HEADER_BYTES + 4;
  private static final int MIN_BUCKET_BITS = 8;
  private static final int MAX_BUCKET_BITS = 24;
  private static final int ENTRIES_PER_BUCKET = 8;

  private final byte[] bytes;
  private final int bucketBits;
  private final int entriesOffset;
  private final int entryBytes;

  private MerchantTable(byte[] bytes, int bucketBits, int entryBytes) {
    this.entryBytes = entryBytes;
    this.bytes = bytes;
    this.bucketBits = bucketBits;
    this.entriesOffset = DIRECTORY_OFFSET + 4 * ((1 << bucketBits) + 1);
  }

  /**
   * Verifies {@code bytes} and wraps them without a copy, or throws {@link CorruptDataException}.
   */
  public static MerchantTable wrap(byte[] bytes) {
    int contentEnd = ENVELOPE.verify(bytes);
    ByteReader reader = new ByteReader(bytes, HEADER_BYTES, contentEnd - HEADER_BYTES);
    int bucketBits = reader.readInt();
    if (bucketBits < MIN_BUCKET_BITS || bucketBits > MAX_BUCKET_BITS) {
      throw new CorruptDataException("merchant table has " + bucketBits + " bucket bits");
    }
    int entryCount = 0;
    for (int bucket = 0; bucket <= 1 << bucketBits; bucket++) {
      int firstIndex = reader.readInt();
      if (firstIndex < entryCount) {
        throw new CorruptDataException(
            "merchant table's bucket " + bucket + " has a negative size");
      }
      entryCount = firstIndex;
    }
    int entryBytes = Envelope.readFormatVersion(bytes) == 1 ? Integer.BYTES : Long.BYTES;
    if ((long) entryBytes * entryCount != reader.getRemaining()) {
      throw new CorruptDataException(
          "merchant table has " + reader.getRemaining() + " bytes for " + entryCount + " entries");
    }
    return new MerchantTable(bytes, bucketBits, entryBytes);
  }

  public static long computeKey(PredictionRecord record) {
    return Long.rotateLeft(Input.hashMerchant(record), Integer.SIZE);
  }

  public static long truncateKey(long key) {
    return key & (-1L << Integer.SIZE);
  }

  /** Returns a table's bytes. {@code keys} must be ascending and distinct. */
  public static byte[] encode(long[] keys, LongToIntFunction computeCode) {
    int bucketBits =
        Math.max(
            MIN_BUCKET_BITS, 31 - Integer.numberOfLeadingZeros(keys.length / ENTRIES_PER_BUCKET));
    ByteWriter writer = new ByteWriter(4 * (2 + (1 << bucketBits)) + Long.BYTES * keys.length);
    writer.writeInt(bucketBits);
    int index = 0;
    for (int bucket = 0; bucket <= 1 << bucketBits; bucket++) {
      while (index < keys.length && getBucket(keys[index], bucketBits) < bucket) {
        index++;
      }
      writer.writeInt(index);
    }
    for (long key : keys) {
      writer.writeLong(key << 8 | computeCode.applyAsInt(key));
    }
    return ENVELOPE.wrap(writer.getArray());
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the merchant's code, or {@link #ABSENT}. */
  public int findCode(long key) {
    int directoryOffset = DIRECTORY_OFFSET + 4 * getBucket(key, bucketBits);
    int endIndex = ByteReader.getInt(bytes, directoryOffset + 4);
    int code = ABSENT;
    for (int index = ByteReader.getInt(bytes, directoryOffset); index < endIndex; index++) {
      long entry = readEntry(entriesOffset + entryBytes * index);
      // A truncated key sorts before the full one, which then replaces its code.
      if ((entry & ~0xFF) == key << 8 || (entry & ~0xFF) == truncateKey(key) << 8) {
        code = (int) entry & 0xFF;
      }
    }
    return code;
  }

  private long readEntry(int offset) {
    if (entryBytes == Long.BYTES) {
      return ByteReader.getLong(bytes, offset);
    }
    int entry = ByteReader.getInt(bytes, offset);
    return (long) (entry & ~0xFF) << Integer.SIZE | (entry & 0xFF);
  }

  /** Loads the start of each key's bucket, and returns a meaningless sum. */
  int touchBuckets(long[] keys) {
    int sum = 0;
    for (long key : keys) {
      int firstIndex = ByteReader.getInt(bytes, DIRECTORY_OFFSET + 4 * getBucket(key, bucketBits));
      // The checksum follows the entries, so an empty last bucket is within the array too.
      sum += bytes[entriesOffset + entryBytes * firstIndex];
    }
    return sum;
  }

  private static int getBucket(long key, int bucketBits) {
    return (int) ((key ^ Long.MIN_VALUE) >>> (Long.SIZE - bucketBits));
  }
}
