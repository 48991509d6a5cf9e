package labeljoin.core.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;

/**
 * One scored request, as a mutable buffer that hot paths reuse. Not thread-safe. The encoding is
 * canonical: two records are the same record exactly if their bytes are equal.
 *
 * <pre>
 * request id (u8 length, UTF-8) | event time (i64) | attempt (i32) | model version (i32) | score (f32)
 * | derived count (u8) | derived features (f32 each) | decision (f32, if counted)
 * | send id (f32, if counted) | merchant id (u8 length, UTF-8)
 * | feature count (u16: the last present index + 1) | presence bitmap | present values, by index
 * </pre>
 *
 * <p>A value is an f32, an f64, an i64, a u8, or a u16 length and UTF-8. The derived count includes
 * the decision and the send id, so a record without them spends no byte on them.
 */
public final class PredictionRecord {
  public static final int MAX_ID_BYTES = 128;

  /** The position of {@link #decision} among the floats that follow the derived count. */
  public static final int DECISION_INDEX = DerivedFeatures.NAMES.size();

  static final int SEND_ID_INDEX = DECISION_INDEX + 1;
  static final int STRING_PREFIX_BYTES = Short.BYTES;
  static final int SHORT_STRING_BYTES = 2 * Long.BYTES;

  public final byte[] requestId = new byte[MAX_ID_BYTES];
  public int requestIdLength;
  public final byte[] merchantId = new byte[MAX_ID_BYTES];
  public int merchantIdLength;
  public long eventTime;
  public int attempt;

  /**
   * Packed by {@link SendIds}. It ranks the records of one call, and no reply shows it. Present
   * only from {@code ProtocolVersions.RELEASE_0_4_1} on.
   */
  public int sendId;

  public int modelVersion;
  public float score;

  /** Packed by {@link Decisions}. */
  public float decision = Decisions.NONE;

  /** By index in {@link DerivedFeatures#NAMES}; NaN is missing. */
  public final float[] derivedFeatures = new float[DerivedFeatures.NAMES.size()];

  private final FeatureType[] types;

  /** By index, the encoded size of a value, or of a string's length. */
  private final byte[] widths;

  private final boolean[] present;
  private final long[] bits;
  private final ByteWriter strings = new ByteWriter(256);

  public PredictionRecord(Schema schema) {
    this(schema.getTypes());
  }

  public PredictionRecord(FeatureType[] types) {
    this.types = types;
    widths = new byte[types.length];
    for (int index = 0; index < types.length; index++) {
      widths[index] = (byte) getWidth(types[index]);
    }
    present = new boolean[types.length];
    bits = new long[types.length];
  }

  /** Returns the number of features in the schema, present or not. */
  public int getFeatureCount() {
    return types.length;
  }

  public FeatureType getType(int index) {
    return types[index];
  }

  public boolean isPresent(int index) {
    return present[index];
  }

  public void clearFeatures() {
    Arrays.fill(present, false);
    strings.truncate(0);
  }

  public void setMissing(int index) {
    present[index] = false;
  }

  /** Returns the raw bits of a float, an int64, or 0 or 1 for a bool. */
  public long getBits(int index) {
    return bits[index];
  }

  /** Sets a feature that is not a string; see {@link #getBits}. */
  public void setBits(int index, long value) {
    present[index] = true;
    bits[index] = value;
  }

  public void setFloat32(int index, float value) {
    setBits(index, Float.floatToRawIntBits(value));
  }

  public void setFloat64(int index, double value) {
    setBits(index, Double.doubleToRawLongBits(value));
  }

  /** Returns a present feature that is not a string, as the nearest double. */
  public double getNumber(int index) {
    return switch (types[index]) {
      case FLOAT32 -> Float.intBitsToFloat((int) bits[index]);
      case FLOAT64 -> Double.longBitsToDouble(bits[index]);
      case INT64, BOOL -> (double) bits[index];
      case STRING -> throw new IllegalArgumentException("feature " + index + " is a string");
    };
  }

  public void setString(int index, byte[] utf8, int offset, int length) {
    setBits(index, (long) strings.getSize() << 32 | length);
    int targetOffset = strings.reserve(length + SHORT_STRING_BYTES);
    copyString(utf8, offset, strings.getArray(), targetOffset, length);
    strings.truncate(targetOffset + length);
  }

  public void setString(int index, String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    setString(index, utf8, 0, utf8.length);
  }

  /** Returns the array that {@link #getStringOffset} refers to. */
  public byte[] getStringArray() {
    return strings.getArray();
  }

  public int getStringOffset(int index) {
    return (int) (bits[index] >>> 32);
  }

  public int getStringLength(int index) {
    return (int) bits[index];
  }

  public String getString(int index) {
    return new String(
        getStringArray(), getStringOffset(index), getStringLength(index), StandardCharsets.UTF_8);
  }

  public String getRequestId() {
    return new String(requestId, 0, requestIdLength, StandardCharsets.UTF_8);
  }

  public void setRequestId(String value) {
    requestIdLength = copyUtf8(value, requestId);
  }

  public String getMerchantId() {
    return new String(merchantId, 0, merchantIdLength, StandardCharsets.UTF_8);
  }

  public void setMerchantId(String value) {
    merchantIdLength = copyUtf8(value, merchantId);
  }

  /**
   * Copies each feature's bits to element {@code feature * rowCount + row} of {@code columns}, and
   * sets bit {@code row} of its element of {@code presentRows} if it is present.
   */
  void copyToColumns(int row, int rowCount, long[] columns, long[] presentRows) {
    for (int index = 0, target = row; index < bits.length; index++, target += rowCount) {
      columns[target] = bits[index];
      presentRows[index] |= (present[index] ? 1L : 0L) << row;
    }
  }

  /** Returns a bound on the encoded size of the present values. */
  int getMaxFeatureBytes() {
    return Long.BYTES * types.length + strings.getSize();
  }

  int getDerivedCount() {
    if (sendId != SendIds.NONE) {
      return SEND_ID_INDEX + 1;
    }
    return Decisions.isPresent(decision) ? DECISION_INDEX + 1 : DECISION_INDEX;
  }

  float getDerivedValue(int index) {
    if (index < DECISION_INDEX) {
      return derivedFeatures[index];
    }
    return index == DECISION_INDEX ? decision : (float) sendId;
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter(768);
    encode(writer);
    return writer.toByteArray();
  }

  public void encode(ByteWriter writer) {
    writer.writeByte(requestIdLength);
    writer.writeBytes(requestId, 0, requestIdLength);
    writer.writeLong(eventTime);
    writer.writeInt(attempt);
    writer.writeInt(modelVersion);
    writer.writeFloat(score);
    int derivedCount = getDerivedCount();
    writer.writeByte(derivedCount);
    for (int index = 0; index < derivedCount; index++) {
      writer.writeFloat(getDerivedValue(index));
    }
    writer.writeByte(merchantIdLength);
    writer.writeBytes(merchantId, 0, merchantIdLength);
    encodeFeatures(writer);
  }

  private void encodeFeatures(ByteWriter writer) {
    int count = types.length;
    while (count > 0 && !present[count - 1]) {
      count--;
    }
    writer.writeShort(count);
    int bitmapBytes = (count + 7) / 8;
    int bitmapOffset = writer.reserve(bitmapBytes + getMaxFeatureBytes() + SHORT_STRING_BYTES);
    byte[] array = writer.getArray();
    int offset = bitmapOffset + bitmapBytes;
    int bitmap = 0;
    for (int index = 0; index < count; index++) {
      bitmap = (index & 7) == 0 ? 0 : bitmap;
      if (present[index]) {
        bitmap |= 1 << (index & 7);
        // A value, or a string's length, is the low bytes of its bits. The next overwrites the
        // rest.
        ByteWriter.setLong(array, offset, bits[index]);
        offset += widths[index];
        if (widths[index] == STRING_PREFIX_BYTES) {
          int length = getStringLength(index);
          copyString(strings.getArray(), getStringOffset(index), array, offset, length);
          offset += length;
        }
      }
      array[bitmapOffset + (index >> 3)] = (byte) bitmap;
    }
    writer.truncate(offset);
  }

  /** Replaces this buffer's content with {@code encoded}, and returns this buffer. */
  public PredictionRecord decode(byte[] encoded) {
    decode(new ByteReader(encoded));
    return this;
  }

  /** Replaces this buffer's content with the next record of {@code reader}. */
  public void decode(ByteReader reader) {
    readHeader(reader);
    decodeFeatures(reader);
  }

  /** Decodes all of {@code encoded} but the caller's features, which keep their values. */
  public PredictionRecord decodeHeader(byte[] encoded) {
    readHeader(new ByteReader(encoded));
    return this;
  }

  /** Returns the {@link #decision} of {@code encoded}, without decoding the rest. */
  public static float readDecision(byte[] encoded) {
    return readDerivedValue(encoded, DECISION_INDEX, Decisions.NONE);
  }

  /** Returns the {@link #sendId} of {@code encoded}, without decoding the rest. */
  public static int readSendId(byte[] encoded) {
    return (int) readDerivedValue(encoded, SEND_ID_INDEX, 0);
  }

  /** Returns {@code encoded} without its decision and its send id. */
  public static byte[] removeDecision(byte[] encoded) {
    return truncateDerivedValues(encoded, DECISION_INDEX);
  }

  /** Returns {@code encoded} as it would be without its send id. */
  public static byte[] removeSendId(byte[] encoded) {
    return truncateDerivedValues(
        encoded, Decisions.isPresent(readDecision(encoded)) ? SEND_ID_INDEX : DECISION_INDEX);
  }

  private static float readDerivedValue(byte[] encoded, int index, float defaultValue) {
    int countOffset = findDerivedCount(encoded);
    return encoded[countOffset] > index
        ? Float.intBitsToFloat(ByteReader.getInt(encoded, countOffset + 1 + index * Float.BYTES))
        : defaultValue;
  }

  private static byte[] truncateDerivedValues(byte[] encoded, int maxCount) {
    int countOffset = findDerivedCount(encoded);
    int removedBytes = (encoded[countOffset] - maxCount) * Float.BYTES;
    if (removedBytes <= 0) {
      return encoded;
    }
    int offset = countOffset + 1 + maxCount * Float.BYTES;
    byte[] result = Arrays.copyOf(encoded, encoded.length - removedBytes);
    System.arraycopy(encoded, offset + removedBytes, result, offset, result.length - offset);
    result[countOffset] = (byte) maxCount;
    return result;
  }

  private static int findDerivedCount(byte[] encoded) {
    return 1 + (encoded[0] & 0xFF) + Long.BYTES + 2 * Integer.BYTES + Float.BYTES;
  }

  private void readHeader(ByteReader reader) {
    requestIdLength = readId(reader, requestId);
    eventTime = reader.readLong();
    attempt = reader.readInt();
    modelVersion = reader.readInt();
    score = reader.readFloat();
    int derivedCount = checkLimit("derived count", reader.readUnsignedByte(), SEND_ID_INDEX + 1);
    for (int index = 0; index < derivedFeatures.length; index++) {
      derivedFeatures[index] = index < derivedCount ? reader.readFloat() : Float.NaN;
    }
    decision = derivedCount > DECISION_INDEX ? reader.readFloat() : Decisions.NONE;
    sendId = derivedCount > SEND_ID_INDEX ? (int) reader.readFloat() : 0;
    merchantIdLength = readId(reader, merchantId);
  }

  private void decodeFeatures(ByteReader reader) {
    clearFeatures();
    int count = checkLimit("feature count", reader.readUnsignedShort(), types.length);
    byte[] array = reader.getArray();
    int bitmapOffset = reader.skip((count + 7) / 8);
    int start = reader.getPosition();
    int offset = start;
    int end = start + reader.getRemaining();
    for (int index = 0; index < count && offset <= end; index++) {
      if ((array[bitmapOffset + (index >> 3)] >> (index & 7) & 1) == 0) {
        continue;
      }
      int valueOffset = offset;
      int width = widths[index];
      offset += width;
      if (offset > end) {
        break;
      } else if (width == Float.BYTES) {
        setBits(index, ByteReader.getInt(array, valueOffset));
      } else if (width == STRING_PREFIX_BYTES) {
        int length = ByteReader.getUnsignedShort(array, valueOffset);
        setBits(index, (long) (offset - start) << 32 | length);
        offset += length;
      } else {
        setBits(
            index, width == 1 ? array[valueOffset] & 0xFF : ByteReader.getLong(array, valueOffset));
      }
    }
    // Skipping throws if the values exceed the input. One copy of all is cheaper than one per
    // string.
    strings.writeBytes(array, reader.skip(offset - start), offset - start);
  }

  /**
   * May overwrite {@link #SHORT_STRING_BYTES} of {@code target}, whatever the length. A copy of the
   * exact length would mispredict a branch for most strings.
   */
  static void copyString(byte[] source, int offset, byte[] target, int targetOffset, int length) {
    if (length <= SHORT_STRING_BYTES && offset <= source.length - SHORT_STRING_BYTES) {
      ByteWriter.setLong(target, targetOffset, ByteReader.getLong(source, offset));
      ByteWriter.setLong(
          target, targetOffset + Long.BYTES, ByteReader.getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, targetOffset, length);
    }
  }

  static int getWidth(FeatureType type) {
    return switch (type) {
      case FLOAT32 -> Float.BYTES;
      case FLOAT64, INT64 -> Long.BYTES;
      case BOOL -> 1;
      case STRING -> STRING_PREFIX_BYTES;
    };
  }

  private static int readId(ByteReader reader, byte[] target) {
    int length = checkLimit("id length", reader.readUnsignedByte(), MAX_ID_BYTES);
    System.arraycopy(reader.getArray(), reader.skip(length), target, 0, length);
    return length;
  }

  private static int checkLimit(String name, int value, int limit) {
    if (value > limit) {
      throw new CorruptDataException(
          "record has " + name + " " + value + "; the limit is " + limit);
    }
    return value;
  }

  private static int copyUtf8(String value, byte[] target) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    System.arraycopy(utf8, 0, target, 0, utf8.length);
    return utf8.length;
  }
}
