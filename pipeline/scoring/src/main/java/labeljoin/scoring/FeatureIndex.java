package labeljoin.scoring;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.format.ByteReader;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/** A schema with look-up by feature name. Immutable. */
public final class FeatureIndex {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  /** Up to this length, a name's first and last words identify it. */
  private static final int SHORT_NAME_BYTES = 2 * Long.BYTES;

  private final Schema schema;

  /** An open-addressing table of each index plus 1, by the hash of its name. */
  private final int[] slots;

  private final byte[][] names;

  /** For each name, its first and last words and its length. */
  private final long[] keys;

  private final FeatureType[] types;
  private final boolean[] retired;
  private final boolean[] isAggregate;
  private final String[] fieldNames;

  /** The indexes of the features that are or were retired. */
  private final int[] everRetiredIndexes;

  private final int[] aggregateIndexes;
  private final BooleanSupplier isSchemaCurrent;

  /** Creates the index of a schema that cannot change. */
  public FeatureIndex(Schema schema) {
    this(schema, () -> true);
  }

  private FeatureIndex(Schema schema, BooleanSupplier isSchemaCurrent) {
    this.schema = schema;
    this.isSchemaCurrent = isSchemaCurrent;
    aggregateIndexes = schema.listAggregateIndexes();
    everRetiredIndexes =
        IntStream.range(0, schema.features().size())
            .filter(
                index ->
                    schema.features().get(index).retired()
                        || !schema.features().get(index).changeTimes().isEmpty())
            .toArray();
    retired = new boolean[schema.features().size()];
    isAggregate = new boolean[retired.length];
    fieldNames = new String[retired.length];
    types = schema.getTypes();
    names = new byte[retired.length][];
    keys = new long[3 * retired.length];
    slots = new int[8 * Integer.highestOneBit(retired.length + 1)];
    for (int index = 0; index < retired.length; index++) {
      names[index] = schema.features().get(index).name().getBytes(StandardCharsets.UTF_8);
      int length = names[index].length;
      keys[3 * index] = readFirstWord(names[index], 0, length);
      keys[3 * index + 1] = readLastWord(names[index], 0, length);
      keys[3 * index + 2] = length;
      slots[findSlot(names[index], 0, length)] = index + 1;
      fieldNames[index] = "features." + schema.features().get(index).name();
      retired[index] = schema.features().get(index).retired();
      isAggregate[index] = schema.features().get(index).isAggregate();
    }
  }

  /** Returns the index of this node's schema, which may lack a feature that was just added. */
  @SuppressWarnings("ReferenceEquality") // A changed schema is a new object.
  public static FeatureIndex createForNode(ClusterState state) {
    Schema schema = state.getSchema();
    return new FeatureIndex(schema, () -> state.isCurrent() && state.getSchema() == schema);
  }

  public Schema getSchema() {
    return schema;
  }

  /**
   * Returns the index of a feature, or throws {@code INVALID_ARGUMENT} for an unknown name; {@code
   * UNAVAILABLE} if the schema may be outdated.
   */
  public int getIndex(String name) {
    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
    return getIndex(utf8, 0, utf8.length);
  }

  /** Does the same for a name in UTF-8. */
  public int getIndex(byte[] array, int offset, int length) {
    int index = findIndex(array, offset, length);
    if (index < 0) {
      throw refuseUnknown("features", new String(array, offset, length, StandardCharsets.UTF_8));
    } else if (isAggregate[index]) {
      throw ServiceException.invalid(
          fieldNames[index] + " is an aggregate, which the cluster computes");
    }
    return index;
  }

  /** Returns the index of the feature or aggregate with a name in UTF-8, or -1. */
  public int findIndex(byte[] array, int offset, int length) {
    return slots[findSlot(array, offset, length)] - 1;
  }

  /** Returns the failure of {@link #getIndex} for an unknown {@code name} in {@code field}. */
  public ServiceException refuseUnknown(String field, String name) {
    String message = field + " has the unknown feature " + ServiceException.quoteName(name);
    return isSchemaCurrent.getAsBoolean()
        ? ServiceException.invalid(message)
        : ServiceException.unavailable(
            message + ", but this scorer's features may be outdated; retry on any scorer");
  }

  /** Returns the index of the aggregate {@code name}, or -1. */
  public int findAggregate(String name) {
    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
    int index = findIndex(utf8, 0, utf8.length);
    return index >= 0 && isAggregate[index] ? index : -1;
  }

  /** Returns the schema indexes of the aggregates, in a shared array that must not be changed. */
  public int[] getAggregateIndexes() {
    return aggregateIndexes;
  }

  public FeatureType getType(int index) {
    return types[index];
  }

  /** Returns the slot that has the name, or the empty one in which it belongs. */
  private int findSlot(byte[] array, int offset, int length) {
    long first = readFirstWord(array, offset, length);
    long last = readLastWord(array, offset, length);
    long hash =
        length > SHORT_NAME_BYTES
            ? HASHER.hashBytesToLong(array, offset, length)
            : ((first * MULTIPLIER) ^ last) * MULTIPLIER;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int index = slots[slot] - 1;
      if (((keys[3 * index] ^ first)
                  | (keys[3 * index + 1] ^ last)
                  | (keys[3 * index + 2] ^ length))
              == 0
          && (length <= SHORT_NAME_BYTES
              || Arrays.equals(names[index], 0, length, array, offset, offset + length))) {
        break;
      }
    }
    return slot;
  }

  private static long readFirstWord(byte[] array, int offset, int length) {
    if (offset <= array.length - Long.BYTES) {
      int bitCount = 4 * Math.min(length, Long.BYTES);
      return ByteReader.getLong(array, offset) & ((1L << bitCount << bitCount) - 1);
    }
    return readFirstWord(Arrays.copyOfRange(array, offset, offset + Long.BYTES), 0, length);
  }

  private static long readLastWord(byte[] array, int offset, int length) {
    return length <= Long.BYTES ? 0 : ByteReader.getLong(array, offset + length - Long.BYTES);
  }

  /** Makes the features missing that are retired at the event time {@code time}. */
  void dropRetired(PredictionRecord record, long time) {
    for (int index : everRetiredIndexes) {
      if (schema.features().get(index).isRetiredAt(time)) {
        record.setMissing(index);
      }
    }
  }

  /**
   * Returns whether the feature is retired now, in which case an invalid value counts as missing. A
   * valid one is decoded, since the payment may precede the retirement.
   */
  public boolean isRetired(int index) {
    return retired[index];
  }

  /** Returns the name of a feature in error messages. */
  public String getFieldName(int index) {
    return fieldNames[index];
  }
}
