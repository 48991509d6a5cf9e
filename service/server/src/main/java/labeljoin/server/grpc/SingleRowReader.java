package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static labeljoin.server.grpc.BatchTags.BATCH_ID;
import static labeljoin.server.grpc.BatchTags.DATA;
import static labeljoin.server.grpc.BatchTags.FEATURE;
import static labeljoin.server.grpc.BatchTags.KIND;
import static labeljoin.server.grpc.BatchTags.MERCHANT_IDS;
import static labeljoin.server.grpc.BatchTags.NAME;
import static labeljoin.server.grpc.BatchTags.REQUEST_IDS;
import static labeljoin.server.grpc.BatchTags.STRINGS;

import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a {@link PaymentBatch} of one valid row, as a gateway sends it, in one pass and without
 * columns. It gives up on everything else, which {@link PaymentBatchReader} then decodes or
 * refuses, so the API's rules and error messages stay there. Not thread-safe.
 */
final class SingleRowReader {

  /** Each of these fields must occur once. */
  private static final int REQUIRED_FIELD_MASK =
      1 << PaymentBatch.REQUEST_IDS_FIELD_NUMBER
          | 1 << PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER
          | 1 << PaymentBatch.MERCHANT_IDS_FIELD_NUMBER;

  /** A larger message most likely has several rows. */
  private static final int MAX_MESSAGE_BYTES = FrameWriter.MAX_FRAME_BYTES;

  private final WireReader input = new WireReader();
  private @Nullable FloatFieldReader floats;
  private long batchId;

  /** The last number, or the length of the last string. */
  private long value;

  private int stringStart;

  /** Fills the empty {@code record} and returns true, or returns false and may have changed it. */
  boolean tryRead(
      byte[] array, int offset, int length, FeatureIndex features, PredictionRecord record) {
    if (length > MAX_MESSAGE_BYTES) {
      return false;
    }
    if (floats == null || !floats.features.equals(features)) {
      floats =
          new FloatFieldReader(
              features,
              name ->
                  PaymentBatch.newBuilder()
                      .addFeatures(FeatureColumn.newBuilder().setName(name).addFloat32Values(0))
                      .build());
    }
    input.reset(array, offset, length);
    try {
      return readFields(floats, record);
    } catch (ServiceException invalid) {
      return false;
    } finally {
      input.release();
    }
  }

  /** Returns the id of the batch that was read last. */
  long getBatchId() {
    return batchId;
  }

  private boolean readFields(FloatFieldReader floats, PredictionRecord record) {
    batchId = 0;
    floats.beginMessage();
    int seenMask = 0;
    while (input.hasField()) {
      if (input.array[input.position] == FEATURE && floats.readFields(input, record) > 0) {
        continue;
      }
      int tag = input.readTag();
      int fieldBit = 1 << (tag >>> 3);
      if (tag == FEATURE
          ? !readFeature(floats.features, record)
          : (seenMask & fieldBit) != 0 || !readField(tag, record)) {
        return false;
      }
      seenMask |= fieldBit;
    }
    return (seenMask & REQUIRED_FIELD_MASK) == REQUIRED_FIELD_MASK;
  }

  private boolean readField(int tag, PredictionRecord record) {
    if (tag == BATCH_ID) {
      batchId = input.readVarint();
      return true;
    } else if (tag == REQUEST_IDS) {
      return (record.requestIdLength = readId(record.requestId)) > 0;
    } else if (tag == MERCHANT_IDS) {
      return (record.merchantIdLength = readId(record.merchantId)) > 0;
    } else if (readNumber(tag, PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER, WIRETYPE_FIXED64)) {
      record.eventTime = value;
      return true;
    }
    boolean isAttempt = readNumber(tag, PaymentBatch.ATTEMPTS_FIELD_NUMBER, WIRETYPE_VARINT);
    record.attempt = (int) value;
    return isAttempt;
  }

  /** Returns the length, or 0. */
  private int readId(byte[] target) {
    if (!readString(target.length)) {
      return 0;
    }
    System.arraycopy(input.array, stringStart, target, 0, (int) value);
    return (int) value;
  }

  private boolean readFeature(FeatureIndex features, PredictionRecord record) {
    int outerEnd = input.enterDelimited();
    if (input.readTag() != NAME) {
      return false;
    }
    int nameStart = input.skipDelimited();
    int index = features.getIndex(input.array, nameStart, input.position - nameStart);
    if (record.isPresent(index) || !readValue(input.readTag(), index, record)) {
      return false;
    }
    if (input.hasField() && input.array[input.position] == KIND) {
      input.skipField(input.readTag());
    }
    return leaveField(outerEnd);
  }

  private boolean readValue(int tag, int index, PredictionRecord record) {
    FeatureType type = record.getType(index);
    if (type == FeatureType.STRING) {
      boolean isValid = tag == STRINGS && readString(Schema.MAX_STRING_BYTES);
      if (isValid) {
        record.setString(index, input.array, stringStart, (int) value);
      }
      return isValid;
    }
    boolean isValid =
        switch (type) {
          case FLOAT32 ->
              readNumber(tag, FeatureColumn.FLOAT32_VALUES_FIELD_NUMBER, WIRETYPE_FIXED32);
          case FLOAT64 ->
              readNumber(tag, FeatureColumn.FLOAT64_VALUES_FIELD_NUMBER, WIRETYPE_FIXED64);
          case INT64 -> readNumber(tag, FeatureColumn.INT64_VALUES_FIELD_NUMBER, WIRETYPE_VARINT);
          default -> readNumber(tag, FeatureColumn.BOOL_VALUES_FIELD_NUMBER, WIRETYPE_VARINT);
        };
    if (isValid) {
      record.setBits(index, PaymentBatchReader.decodeNumber("features", type, value));
    }
    return isValid;
  }

  /** Reads a {@link StringColumn} of one string. */
  private boolean readString(int maxLength) {
    int outerEnd = input.enterDelimited();
    stringStart = input.position;
    int length = 0;
    int tag = input.readTag();
    if (tag == DATA) {
      stringStart = input.skipDelimited();
      length = input.position - stringStart;
      tag = input.readTag();
    }
    if (!readNumber(tag, StringColumn.LENGTHS_FIELD_NUMBER, WIRETYPE_VARINT)
        || value != length
        || length > maxLength) {
      return false;
    }
    input.checkUtf8("features", stringStart, length);
    return leaveField(outerEnd);
  }

  /** Reads the only element of a repeated field, packed or not, if {@code tag} is that field's. */
  private boolean readNumber(int tag, int fieldNumber, int wireType) {
    if (tag == (fieldNumber << 3 | wireType)) {
      value = input.readNumber(wireType);
      return true;
    } else if (tag != (fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED)) {
      return false;
    }
    int outerEnd = input.enterDelimited();
    value = input.readNumber(wireType);
    return leaveField(outerEnd);
  }

  /** Returns whether the delimited field has been read whole. */
  private boolean leaveField(int outerEnd) {
    boolean isRead = !input.hasField();
    input.end = outerEnd;
    return isRead;
  }
}
