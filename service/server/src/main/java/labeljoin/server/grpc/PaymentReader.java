package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.Payment;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.request.RequestRules;
import labeljoin.scoring.FeatureIndex;
import org.jspecify.annotations.Nullable;

/** Decodes a {@link Payment} straight into a record. Not thread-safe. */
final class PaymentReader {
  private static final int REQUEST_ID =
      Payment.REQUEST_ID_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int EVENT_TIME = Payment.EVENT_TIME_MS_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int MERCHANT_ID =
      Payment.MERCHANT_ID_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int FEATURE = Payment.FEATURES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int ATTEMPT = Payment.ATTEMPT_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int MODEL_VERSION =
      Payment.MODEL_VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int RETURN_DERIVED_FEATURES =
      Payment.RETURN_DERIVED_FEATURES_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int MAP_KEY = 1 << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int MAP_VALUE = 2 << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int FLOAT32 =
      FeatureValue.FLOAT32_VALUE_FIELD_NUMBER << 3 | WIRETYPE_FIXED32;
  private static final int FLOAT64 =
      FeatureValue.FLOAT64_VALUE_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int INT64 = FeatureValue.INT64_VALUE_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int BOOL = FeatureValue.BOOL_VALUE_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int STRING =
      FeatureValue.STRING_VALUE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;

  private final WireReader input = new WireReader();
  private @Nullable FloatFieldReader floats;

  /** The current feature's value; its type is null if it has none. */
  private @Nullable FeatureType valueType;

  private long valueBits;
  private int stringStart;
  private int stringLength;
  private boolean returnsDerivedFeatures;

  /** Fills an empty record, or refuses the payment. */
  void readPayment(
      byte[] array, int offset, int length, FeatureIndex features, PredictionRecord record) {
    if (floats == null || !floats.features.equals(features)) {
      FeatureValue zero = FeatureValue.newBuilder().setFloat32Value(0).build();
      floats =
          new FloatFieldReader(
              features, name -> Payment.newBuilder().putFeatures(name, zero).build());
    }
    input.reset(array, offset, length);
    try {
      readFields(floats, record);
    } finally {
      input.release();
    }
  }

  /** Returns {@code return_derived_features} of the payment that was read last. */
  boolean returnsDerivedFeatures() {
    return returnsDerivedFeatures;
  }

  /** Refuses the bits of an infinite float, or of NaN. */
  static void checkFinite(String field, FeatureType type, long bits) {
    if (type == FeatureType.FLOAT32
        ? !Float.isFinite(Float.intBitsToFloat((int) bits))
        : type == FeatureType.FLOAT64 && !Double.isFinite(Double.longBitsToDouble(bits))) {
      throw ServiceException.invalid(field + " must be finite; mark a missing value as missing");
    }
  }

  private void readFields(FloatFieldReader floats, PredictionRecord record) {
    boolean hasEventTime = false;
    returnsDerivedFeatures = false;
    floats.beginMessage();
    for (int featureCount = 0; input.hasField(); ) {
      int floatCount =
          input.array[input.position] == FEATURE ? floats.readFields(input, record) : 0;
      if (floatCount > 0) {
        BoundedParsing.checkFieldCount(featureCount += floatCount);
        continue;
      }
      int tag = input.readTag();
      switch (tag) {
        case FEATURE -> {
          BoundedParsing.checkFieldCount(++featureCount);
          readFeature(floats.features, record);
        }
        case REQUEST_ID -> record.requestIdLength = readId("request_id", record.requestId);
        case MERCHANT_ID -> record.merchantIdLength = readId("merchant_id", record.merchantId);
        case EVENT_TIME -> {
          record.eventTime = input.readVarint();
          hasEventTime = true;
        }
        case ATTEMPT -> record.attempt = (int) input.readVarint();
        case RETURN_DERIVED_FEATURES -> returnsDerivedFeatures = input.readVarint() != 0;
        case MODEL_VERSION -> {
          record.modelVersion = (int) input.readVarint();
          RequestRules.checkNotNegative("model_version", record.modelVersion);
        }
        default -> input.skipField(tag);
      }
    }
    if (!hasEventTime) {
      throw ServiceException.invalid("event_time_ms is required");
    }
  }

  private int readId(String field, byte[] target) {
    int start = input.skipDelimited();
    int length = input.position - start;
    RequestRules.checkIdLength(field, length);
    input.checkUtf8(field, start, length);
    System.arraycopy(input.array, start, target, 0, length);
    return length;
  }

  private void readFeature(FeatureIndex features, PredictionRecord record) {
    int outerEnd = input.enterDelimited();
    int nameStart = 0;
    int nameLength = 0;
    valueType = null;
    while (input.hasField()) {
      int tag = input.readTag();
      if (tag == MAP_KEY) {
        nameStart = input.skipDelimited();
        nameLength = input.position - nameStart;
      } else if (tag == MAP_VALUE) {
        readValue();
      } else {
        input.skipField(tag);
      }
    }
    input.end = outerEnd;
    int index = features.getIndex(input.array, nameStart, nameLength);
    try {
      setValue(features.getFieldName(index), record, index);
    } catch (ServiceException refusal) {
      if (!features.isRetired(index)) {
        throw refusal;
      }
    }
  }

  private void readValue() {
    int outerEnd = input.enterDelimited();
    while (input.hasField()) {
      int tag = input.readTag();
      switch (tag) {
        case FLOAT32 -> setNumber(FeatureType.FLOAT32, input.readFixed32());
        case FLOAT64 -> setNumber(FeatureType.FLOAT64, input.readFixed64());
        case INT64 -> setNumber(FeatureType.INT64, input.readVarint());
        case BOOL -> setNumber(FeatureType.BOOL, input.readVarint() == 0 ? 0 : 1);
        case STRING -> {
          valueType = FeatureType.STRING;
          stringStart = input.skipDelimited();
          stringLength = input.position - stringStart;
        }
        default -> input.skipField(tag);
      }
    }
    input.end = outerEnd;
  }

  private void setNumber(FeatureType type, long bits) {
    valueType = type;
    valueBits = bits;
  }

  /** As in any protobuf map, the last entry of a key counts. */
  private void setValue(String field, PredictionRecord record, int index) {
    FeatureType type = record.getType(index);
    if (valueType == null) {
      record.setMissing(index);
    } else if (valueType != type) {
      throw ServiceException.invalid(
          "%s must be set in %s_value, not %s_value"
              .formatted(field, type.getPublicName(), valueType.getPublicName()));
    } else if (type == FeatureType.STRING) {
      RequestRules.checkStringLength(field, stringLength);
      input.checkUtf8(field, stringStart, stringLength);
      record.setString(index, input.array, stringStart, stringLength);
    } else {
      checkFinite(field, type, valueBits);
      record.setBits(index, valueBits);
    }
  }
}
