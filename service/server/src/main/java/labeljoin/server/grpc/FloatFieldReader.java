package labeljoin.server.grpc;

import com.google.protobuf.MessageLite;
import java.util.Arrays;
import java.util.function.Function;
import labeljoin.core.format.ByteReader;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.server.api.BytePatterns;

/**
 * Reads the float32 features of one payment, which are most of its bytes. Every protobuf library
 * encodes such a field as the same prefix and then the value, so comparing the prefix checks the
 * field's structure, name and type at once. A caller usually repeats its order of features, so this
 * reader first tries the feature that followed last time. Any other field is left to the general
 * decoder. Not thread-safe.
 */
final class FloatFieldReader {
  /** A field's tag and length, and then those of its name, each take one byte. */
  private static final int NAME_OFFSET = 4;

  private static final int EXPONENT_MASK = 0x7F80_0000;

  final FeatureIndex features;

  /** By feature. One more element stands for no feature, and matches nothing. */
  private final BytePatterns prefixes;

  /** By feature, the one that was read after it. The last element is for a message's first. */
  private final int[] successors;

  /** The last two bytes of every prefix. */
  private final int prefixEnd;

  private int previousIndex;

  /** {@code createMessage} returns a message with only the field of the named feature. */
  FloatFieldReader(FeatureIndex features, Function<String, MessageLite> createMessage) {
    this.features = features;
    int count = features.getSchema().features().size();
    byte[][] patterns = new byte[count + 1][];
    for (int index = 0; index < count; index++) {
      Schema.Feature feature = features.getSchema().features().get(index);
      if (feature.type() == FeatureType.FLOAT32 && !feature.isAggregate()) {
        byte[] field = createMessage.apply(feature.name()).toByteArray();
        patterns[index] = Arrays.copyOf(field, field.length - Float.BYTES);
      }
    }
    prefixes = new BytePatterns(patterns);
    successors = new int[count + 1];
    Arrays.fill(successors, count);
    byte[] field = createMessage.apply("name").toByteArray();
    prefixEnd = ByteReader.getUnsignedShort(field, field.length - Float.BYTES - Short.BYTES);
    beginMessage();
  }

  void beginMessage() {
    previousIndex = successors.length - 1;
  }

  /**
   * Reads consecutive fields, each with a finite value for a feature that {@code record} lacks.
   * Returns their number.
   */
  int readFields(WireReader input, PredictionRecord record) {
    byte[] array = input.array;
    int position = input.position;
    int end = input.end;
    int previous = previousIndex;
    int count = 0;
    while (true) {
      int index = successors[previous];
      int length = prefixes.matchPattern(index, array, position, end - Float.BYTES);
      if (length < 0) {
        index = findFeature(array, position, end);
        if (index < 0
            || (length = prefixes.matchPattern(index, array, position, end - Float.BYTES)) < 0) {
          break;
        }
        successors[previous] = index;
      }
      int bits = ByteReader.getInt(array, position + length);
      if ((bits & EXPONENT_MASK) == EXPONENT_MASK || record.isPresent(index)) {
        break;
      }
      record.setBits(index, bits);
      position += length + Float.BYTES;
      previous = index;
      count++;
    }
    previousIndex = previous;
    input.position = position;
    return count;
  }

  /** Returns the feature that the field names if it may hold a float32, or -1. */
  private int findFeature(byte[] array, int position, int end) {
    if (end - position < NAME_OFFSET) {
      return -1;
    }
    int valueOffset = 2 + array[position + 1] - Float.BYTES;
    int nameLength = array[position + NAME_OFFSET - 1];
    return nameLength > 0
            && NAME_OFFSET + nameLength < valueOffset
            && valueOffset <= end - position
            && ByteReader.getUnsignedShort(array, position + valueOffset - Short.BYTES) == prefixEnd
        ? features.findIndex(array, position + NAME_OFFSET, nameLength)
        : -1;
  }
}
