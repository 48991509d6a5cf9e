package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static labeljoin.server.grpc.BatchTags.BATCH_ID;
import static labeljoin.server.grpc.BatchTags.CALL_TAG;
import static labeljoin.server.grpc.BatchTags.FEATURE;
import static labeljoin.server.grpc.BatchTags.IMPORTED_AGGREGATE;
import static labeljoin.server.grpc.BatchTags.MERCHANT_IDS;
import static labeljoin.server.grpc.BatchTags.MISSING;
import static labeljoin.server.grpc.BatchTags.NAME;
import static labeljoin.server.grpc.BatchTags.REQUEST_IDS;
import static labeljoin.server.grpc.BatchTags.RESEND_NUMBER;
import static labeljoin.server.grpc.BatchTags.RETURN_DERIVED_FEATURES;
import static labeljoin.server.grpc.BatchTags.STRINGS;
import static labeljoin.server.grpc.BatchTags.WAIT_ON_OVERLOAD;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.SendIds;
import labeljoin.core.request.RequestRules;
import labeljoin.scoring.FeatureIndex;

/**
 * Decodes one {@link PaymentBatch} after another, without allocation. {@link #readColumns} checks
 * the names, types and lengths of the columns once, so that a row costs only its values. Not
 * thread-safe.
 */
final class PaymentBatchReader {
  static final int MAX_ROW_COUNT = 10_000;

  /** Feature columns with larger buffers, in total, are not kept for the next batch. */
  private static final int MAX_RETAINED_COLUMN_BYTES = 2 << 20;

  private static final class Feature {
    final BatchColumn column = new BatchColumn();
    int index;
    FeatureType type = FeatureType.FLOAT32;
    String field = "";
    boolean retired;
    boolean isAggregate;

    /** Whether every row has a float32 that needs no further check. */
    boolean hasOnlyValidFloats;
  }

  /** A column whose name the schema lacks. It refuses the rows that have a value in it. */
  private record UnknownFeature(BatchColumn column, ServiceException refusal) {}

  private final WireReader input = new WireReader();
  private final List<UnknownFeature> unknownFeatures = new ArrayList<>();
  private final BatchColumn requestIds = new BatchColumn();
  private final BatchColumn merchantIds = new BatchColumn();
  private final BatchColumn eventTimes = new BatchColumn();
  private final BatchColumn attempts = new BatchColumn();
  private final BatchColumn modelVersions = new BatchColumn();
  private final BatchColumn imported = new BatchColumn();
  private final BitSet seenIndexes = new BitSet();

  /** The first {@code featureCount} belong to this batch. */
  private Feature[] features = new Feature[0];

  private int featureCount;
  private int messageStart;
  private int messageEnd;
  private long batchId;
  private long callTag;
  private long resendNumber;
  private boolean waitsOnOverload;
  private boolean returnsDerivedFeatures;
  private boolean hasAggregates;

  /** Starts a batch, and reads only what admission needs, so that a refusal costs little. */
  void readHeader(byte[] array, int offset, int length) {
    input.reset(array, offset, length);
    messageStart = offset;
    messageEnd = offset + length;
    batchId = 0;
    callTag = 0;
    resendNumber = 0;
    waitsOnOverload = false;
    returnsDerivedFeatures = false;
    hasAggregates = false;
    while (input.hasField()) {
      int tag = input.readTag();
      switch (tag) {
        case BATCH_ID -> batchId = input.readVarint();
        case CALL_TAG -> callTag = input.readVarint();
        case RESEND_NUMBER -> resendNumber = input.readVarint();
        case RETURN_DERIVED_FEATURES -> returnsDerivedFeatures = input.readVarint() != 0;
        case IMPORTED_AGGREGATE -> {
          hasAggregates = true;
          input.skipField(tag);
        }
        case WAIT_ON_OVERLOAD -> waitsOnOverload = input.readVarint() != 0;
        default -> input.skipField(tag);
      }
    }
  }

  /** Counts the rows after {@link #readHeader}, without decoding the columns. */
  int countRows() {
    int rowCount = 0;
    input.selectRange(messageStart, messageEnd);
    while (input.hasField()) {
      int tag = input.readTag();
      int start = input.position;
      input.skipField(tag);
      if (WireFormat.getTagFieldNumber(tag) == PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER) {
        // A packed field's length prefix is shorter than one value.
        rowCount += (input.position - start) / Long.BYTES;
      }
    }
    return rowCount;
  }

  long getBatchId() {
    return batchId;
  }

  /** Valid after {@link #readColumns}. */
  int getSendId() {
    return SendIds.pack((int) callTag, (int) resendNumber);
  }

  boolean waitsOnOverload() {
    return waitsOnOverload;
  }

  boolean returnsDerivedFeatures() {
    return returnsDerivedFeatures;
  }

  boolean hasAggregates() {
    return hasAggregates;
  }

  int getRowCount() {
    return eventTimes.valueCount;
  }

  /** Decodes the columns, or refuses the batch. */
  void readColumns(FeatureIndex schema) {
    requestIds.clear();
    merchantIds.clear();
    eventTimes.clear();
    attempts.clear();
    modelVersions.clear();
    imported.clear();
    seenIndexes.clear();
    unknownFeatures.clear();
    featureCount = 0;
    input.selectRange(messageStart, messageEnd);
    while (input.hasField()) {
      readField(input.readTag(), schema);
    }
    if (getRowCount() > MAX_ROW_COUNT) {
      throw new ServiceException(
          ErrorCode.TOO_LARGE, "event_times_ms has more than " + MAX_ROW_COUNT + " rows");
    }
    if (Long.compareUnsigned(callTag | resendNumber, SendIds.MAX_PART) > 0) {
      throw ServiceException.invalid(
          "call_tag and resend_number must be at most " + SendIds.MAX_PART);
    }
    checkColumns();
  }

  LongSummaryStatistics summarizeEventTimes() {
    LongSummaryStatistics times = new LongSummaryStatistics();
    for (int row = 0; row < getRowCount(); row++) {
      times.accept(eventTimes.getFixed64(row));
    }
    return times;
  }

  /** Fills an empty record, or refuses the row. Rows are read in ascending order. */
  void readRow(int row, PredictionRecord record) {
    for (int index = 0; index < unknownFeatures.size(); index++) {
      if (!unknownFeatures.get(index).column.isMissing(row, input)) {
        throw unknownFeatures.get(index).refusal;
      }
    }
    record.requestIdLength = copyId("request_id", requestIds, row, record.requestId);
    record.merchantIdLength = copyId("merchant_id", merchantIds, row, record.merchantId);
    record.eventTime = eventTimes.getFixed64(row);
    record.attempt = attempts.valueCount == 0 ? 0 : (int) attempts.getValue(row);
    if (imported.valueCount > 0 && imported.getValue(row) != 0) {
      record.decision = Decisions.SUPPRESSED;
    }
    if (modelVersions.valueCount > 0) {
      record.modelVersion = (int) modelVersions.getValue(row);
    }
    for (int position = 0; position < featureCount; position++) {
      Feature feature = features[position];
      if (feature.hasOnlyValidFloats) {
        record.setBits(feature.index, feature.column.getFixed32(row));
      } else {
        readCell(feature, row, record);
      }
    }
  }

  private void readCell(Feature feature, int row, PredictionRecord record) {
    try {
      if (feature.column.valueCount > 0 && !feature.column.isMissing(row, input)) {
        readValue(feature, row, record);
      }
    } catch (ServiceException refusal) {
      if (!feature.retired) {
        throw refusal;
      }
    }
  }

  /** Returns a record's bits for the wire bits of a number, or refuses it. */
  static long decodeNumber(String field, FeatureType type, long bits) {
    if (type == FeatureType.INT64) {
      return CodedInputStream.decodeZigZag64(bits);
    } else if (type == FeatureType.BOOL) {
      return bits == 0 ? 0 : 1;
    }
    PaymentReader.checkFinite(field, type, bits);
    return bits;
  }

  /** Ends the batch. */
  void release() {
    input.release();
    long capacityBytes = 0;
    for (Feature feature : features) {
      capacityBytes += feature.column.getCapacityBytes();
    }
    if (capacityBytes > MAX_RETAINED_COLUMN_BYTES) {
      features = new Feature[0];
    }
  }

  private void readField(int tag, FeatureIndex schema) {
    if (tag == FEATURE || tag == IMPORTED_AGGREGATE) {
      readFeature(schema, tag == IMPORTED_AGGREGATE);
    } else if (tag == REQUEST_IDS || tag == MERCHANT_IDS) {
      (tag == REQUEST_IDS ? requestIds : merchantIds).readStrings(input);
    } else if (WireFormat.getTagFieldNumber(tag) == PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER) {
      eventTimes.readValues(input, tag, WIRETYPE_FIXED64);
    } else if (WireFormat.getTagFieldNumber(tag) == PaymentBatch.ATTEMPTS_FIELD_NUMBER) {
      attempts.readValues(input, tag, WIRETYPE_VARINT);
    } else if (WireFormat.getTagFieldNumber(tag) == PaymentBatch.MODEL_VERSIONS_FIELD_NUMBER) {
      modelVersions.readValues(input, tag, WIRETYPE_VARINT);
    } else if (WireFormat.getTagFieldNumber(tag) == PaymentBatch.IMPORTED_FIELD_NUMBER) {
      imported.readValues(input, tag, WIRETYPE_VARINT);
    } else {
      input.skipField(tag);
    }
  }

  /** The name decides which field holds the values, and may follow them. */
  private void readFeature(FeatureIndex schema, boolean isAggregate) {
    int outerEnd = input.enterDelimited();
    int start = input.position;
    int nameStart = 0;
    int nameLength = 0;
    int missingStart = 0;
    int missingLength = 0;
    while (input.hasField()) {
      int tag = input.readTag();
      if (tag == NAME) {
        nameStart = input.skipDelimited();
        nameLength = input.position - nameStart;
      } else if (tag == MISSING) {
        missingStart = input.skipDelimited();
        missingLength = input.position - missingStart;
      } else {
        input.skipField(tag);
      }
    }
    if (!isAggregate
        && missingLength > 0
        && schema.findIndex(input.array, nameStart, nameLength) < 0) {
      addUnknownFeature(
          schema.refuseUnknown(
              "features", new String(input.array, nameStart, nameLength, StandardCharsets.UTF_8)),
          missingStart,
          missingLength);
      input.end = outerEnd;
      return;
    }
    int index =
        isAggregate
            ? getAggregateIndex(
                schema, new String(input.array, nameStart, nameLength, StandardCharsets.UTF_8))
            : schema.getIndex(input.array, nameStart, nameLength);
    if (seenIndexes.get(index)) {
      throw ServiceException.invalid(schema.getFieldName(index) + " occurs twice");
    }
    seenIndexes.set(index);
    input.position = start;
    readFeatureValues(addFeature(schema, index));
    input.end = outerEnd;
  }

  /** A retryable {@code refusal} applies to the whole batch, which another scorer may accept. */
  private void addUnknownFeature(ServiceException refusal, int missingStart, int missingLength) {
    if (refusal.getCode() != ErrorCode.INVALID_ARGUMENT
        || unknownFeatures.size() == Schema.MAX_FEATURE_COUNT) {
      throw refusal;
    }
    BatchColumn column = new BatchColumn();
    column.missingStart = missingStart;
    column.missingLength = missingLength;
    unknownFeatures.add(new UnknownFeature(column, refusal));
  }

  private static int getAggregateIndex(FeatureIndex schema, String name) {
    int index = schema.findAggregate(name);
    if (index < 0) {
      throw ServiceException.invalid(
          "imported_aggregates has the unknown aggregate " + ServiceException.quoteName(name));
    }
    return index;
  }

  private Feature addFeature(FeatureIndex schema, int index) {
    if (featureCount == features.length) {
      features = Arrays.copyOf(features, featureCount + 1);
      features[featureCount] = new Feature();
    }
    Feature feature = features[featureCount++];
    feature.column.clear();
    feature.index = index;
    feature.hasOnlyValidFloats = false;
    feature.isAggregate = schema.getSchema().features().get(index).isAggregate();
    feature.retired = schema.isRetired(index);
    feature.type = schema.getType(index);
    feature.field = schema.getFieldName(index);
    return feature;
  }

  private void readFeatureValues(Feature feature) {
    int valuesTag =
        switch (feature.type) {
          case FLOAT32 -> FeatureColumn.FLOAT32_VALUES_FIELD_NUMBER << 3 | WIRETYPE_FIXED32;
          case FLOAT64 -> FeatureColumn.FLOAT64_VALUES_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
          case INT64 -> FeatureColumn.INT64_VALUES_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
          case BOOL -> FeatureColumn.BOOL_VALUES_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
          case STRING -> STRINGS;
        };
    BatchColumn column = feature.column;
    while (input.hasField()) {
      int tag = input.readTag();
      if (tag == MISSING) {
        column.missingStart = input.skipDelimited();
        column.missingLength = input.position - column.missingStart;
      } else if (valuesTag == STRINGS && tag == STRINGS) {
        column.readStrings(input);
      } else if (valuesTag != STRINGS
          && WireFormat.getTagFieldNumber(tag) == WireFormat.getTagFieldNumber(valuesTag)) {
        column.readValues(input, tag, WireFormat.getTagWireType(valuesTag));
      } else {
        input.skipField(tag);
      }
    }
  }

  private void checkColumns() {
    for (int index = 0; index < unknownFeatures.size(); index++) {
      checkSeparatesRows(unknownFeatures.get(index));
    }
    checkValueCount("request_id", requestIds);
    requestIds.locateStrings("request_id", input);
    checkValueCount("merchant_id", merchantIds);
    merchantIds.locateStrings("merchant_id", input);
    if (attempts.valueCount > 0) {
      checkValueCount("attempts", attempts);
    }
    if (modelVersions.valueCount > 0) {
      checkValueCount("model_versions", modelVersions);
    }
    if (imported.valueCount > 0) {
      checkValueCount("imported", imported);
    }
    for (int position = 0; position < featureCount; position++) {
      Feature feature = features[position];
      try {
        checkFeature(feature);
      } catch (ServiceException refusal) {
        if (!feature.retired) {
          throw refusal;
        }
        feature.column.clear();
      }
    }
  }

  /** Refuses the batch if all of its rows or none have a value of {@code feature}. */
  private void checkSeparatesRows(UnknownFeature feature) {
    for (int row = 1; row < getRowCount(); row++) {
      if (feature.column.isMissing(row, input) != feature.column.isMissing(0, input)) {
        return;
      }
    }
    throw feature.refusal;
  }

  private void checkFeature(Feature feature) {
    if (feature.column.valueCount != getRowCount()) {
      checkValueCount(
          feature.field + " (" + feature.type.getPublicName() + "_values)", feature.column);
    }
    if (feature.type == FeatureType.STRING) {
      feature.column.locateStrings(feature.field, input);
    }
    feature.hasOnlyValidFloats =
        feature.type == FeatureType.FLOAT32
            && !feature.isAggregate
            && feature.column.hasOnlyFiniteFloats();
  }

  private void checkValueCount(String field, BatchColumn column) {
    if (column.valueCount != getRowCount()) {
      throw ServiceException.invalid(
          field + " has " + column.valueCount + " values, but event_times_ms has " + getRowCount());
    }
  }

  private int copyId(String field, BatchColumn column, int row, byte[] target) {
    int length = column.getValidLength(field, row, input);
    RequestRules.checkIdLength(field, length);
    System.arraycopy(input.array, column.getStringStart(row), target, 0, length);
    return length;
  }

  private void readValue(Feature feature, int row, PredictionRecord record) {
    BatchColumn column = feature.column;
    long bits = column.getValue(row);
    if (feature.isAggregate && record.decision != Decisions.SUPPRESSED) {
      throw ServiceException.invalid(
          "imported_aggregates has a value in a row that is not imported");
    } else if (feature.type == FeatureType.STRING) {
      int length = column.getValidLength(feature.field, row, input);
      RequestRules.checkStringLength(feature.field, length);
      record.setString(feature.index, input.array, column.getStringStart(row), length);
    } else {
      record.setBits(feature.index, decodeNumber(feature.field, feature.type, bits));
    }
  }
}
