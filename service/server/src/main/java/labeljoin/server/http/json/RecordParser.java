package labeljoin.server.http.json;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import labeljoin.scoring.FeatureIndex;
import org.jspecify.annotations.Nullable;

/** Decodes the bodies of the two scoring calls into a {@link PredictionRecord}. Not thread-safe. */
public final class RecordParser {
  private static final FieldNames SCORE_FIELDS =
      new FieldNames(
          3,
          "request_id",
          "event_time",
          "merchant_id",
          "features",
          "attempt",
          "model_version",
          "return_derived_features");
  private static final FieldNames MODEL_SCORE_FIELDS =
      new FieldNames(1, "merchant_id", "features", "derived_features");

  private final byte[] stringBuffer = new byte[Schema.MAX_STRING_BYTES];
  private final BitSet seenFeatures = new BitSet();
  private @Nullable PlainScoreParser plainParser;
  private boolean returnsDerivedFeatures;

  /** Reads the body of {@code /v1/score} into an empty record. */
  public PredictionRecord parseRequest(
      ByteWriter body, FeatureIndex features, PredictionRecord record) {
    if (plainParser == null || !plainParser.features.equals(features)) {
      plainParser = new PlainScoreParser(features);
    }
    if (plainParser.tryParse(body, record)) {
      returnsDerivedFeatures = plainParser.returnsDerivedFeatures;
      return record;
    }
    record.clearFeatures();
    record.attempt = 0;
    returnsDerivedFeatures = false;
    return JsonInput.readBody(body, input -> readRequest(input, features, record));
  }

  /** Returns {@code return_derived_features} of the request that was parsed last. */
  public boolean returnsDerivedFeatures() {
    return returnsDerivedFeatures;
  }

  /** Reads the body of {@code /v1/models/{version}/score}. */
  public PredictionRecord parseModelInput(ByteWriter body, FeatureIndex features) {
    return JsonInput.readBody(body, input -> readModelInput(input, features));
  }

  private PredictionRecord readRequest(
      JsonInput input, FeatureIndex features, PredictionRecord record) throws IOException {
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = SCORE_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "request_id" -> record.requestIdLength = readId(input, name, record.requestId);
        case "merchant_id" -> record.merchantIdLength = readId(input, name, record.merchantId);
        case "event_time" -> record.eventTime = input.readTime(name);
        case "attempt" -> record.attempt = input.readOptionalCount(name);
        case "return_derived_features" ->
            returnsDerivedFeatures = !input.isNull() && input.readBool(name);
        case "model_version" -> {
          if (!input.isNull()) {
            record.modelVersion = input.readOptionalCount(name);
          }
        }
        case "features" -> readFeatures(input, features, record);
        default -> input.skipValue();
      }
    }
    SCORE_FIELDS.checkRequired(seenMask);
    return record;
  }

  private PredictionRecord readModelInput(JsonInput input, FeatureIndex features)
      throws IOException {
    PredictionRecord record = new PredictionRecord(features.getSchema());
    Arrays.fill(record.derivedFeatures, Float.NaN);
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = MODEL_SCORE_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "merchant_id" -> record.merchantIdLength = readId(input, name, record.merchantId);
        case "features" -> readFeatures(input, features, record);
        case "derived_features" -> readDerivedFeatures(input, features, record);
        default -> input.skipValue();
      }
    }
    MODEL_SCORE_FIELDS.checkRequired(seenMask);
    return record;
  }

  private static int readId(JsonInput input, String field, byte[] target) throws IOException {
    int length = input.readUtf8(field, target);
    RequestRules.checkIdLength(field, length);
    return length;
  }

  private void readFeatures(JsonInput input, FeatureIndex features, PredictionRecord record)
      throws IOException {
    if (input.isNull()) {
      return;
    }
    input.checkObject("features");
    seenFeatures.clear();
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      int index = features.getIndex(name);
      markSeen(index, features.getFieldName(index));
      try {
        if (!input.isNull()) {
          readFeature(input, features.getFieldName(index), record, index);
        }
      } catch (ServiceException refusal) {
        if (!features.isRetired(index)) {
          throw refusal;
        }
        input.skipValue();
      }
    }
  }

  private void readFeature(JsonInput input, String field, PredictionRecord record, int index)
      throws IOException {
    switch (record.getType(index)) {
      case FLOAT32 -> record.setFloat32(index, input.readFloat32(field));
      case FLOAT64 -> record.setFloat64(index, input.readFloat64(field));
      case INT64 -> record.setBits(index, input.readInt64(field));
      case BOOL -> record.setBits(index, input.readBool(field) ? 1 : 0);
      case STRING -> {
        int length = input.readUtf8(field, stringBuffer);
        RequestRules.checkStringLength(field, length);
        record.setString(index, stringBuffer, 0, length);
      }
    }
  }

  private void readDerivedFeatures(JsonInput input, FeatureIndex features, PredictionRecord record)
      throws IOException {
    if (input.isNull()) {
      return;
    }
    input.checkObject("derived_features");
    seenFeatures.clear();
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      int index = DerivedFeatures.NAMES.indexOf(name);
      int aggregateIndex = features.findAggregate(name);
      if (index < 0 && aggregateIndex < 0) {
        throw features.refuseUnknown("derived_features", name);
      }
      String field = "derived_features." + name;
      markSeen(index >= 0 ? index : DerivedFeatures.NAMES.size() + aggregateIndex, field);
      if (input.isNull()) {
        continue;
      }
      if (index >= 0) {
        record.derivedFeatures[index] = input.readFloat32(field);
      } else {
        readFeature(input, field, record, aggregateIndex);
      }
    }
  }

  private void markSeen(int index, String field) {
    if (seenFeatures.get(index)) {
      throw ServiceException.invalid(field + " occurs twice");
    }
    seenFeatures.set(index);
  }
}
