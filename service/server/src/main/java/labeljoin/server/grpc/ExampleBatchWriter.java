package labeljoin.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleColumns.Column;
import labeljoin.core.join.ExampleColumns.Field;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.Schema;

/**
 * Concatenates {@link ExampleColumns} into an {@link ExampleBatch}, for sending. Floats, times and
 * strings already have their wire format, so the message refers to their bytes, and only integers
 * are encoded. The packed fields are attached as unknown ones, and are readable only after parsing.
 */
final class ExampleBatchWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private final ExampleBatch emptyBatch;
  private final List<Schema.Feature> features;
  private final List<String> derivedNames;
  private final int[] callerIndexes;
  private final int[] aggregateIndexes;

  /** {@code schema} must have every feature of the examples. */
  ExampleBatchWriter(
      PipelineConfig config, Schema schema, long cut, List<Float> exposures, boolean omitFeatures) {
    features = schema.features();
    callerIndexes = omitFeatures ? new int[0] : schema.listCallerIndexes();
    aggregateIndexes = omitFeatures ? new int[0] : schema.listAggregateIndexes();
    derivedNames = omitFeatures ? List.of() : DerivedFeatures.NAMES;
    ExampleBatch.Builder names =
        ExampleBatch.newBuilder().setAsOfCut(cut).addAllWindowExposures(exposures);
    config.windows().forEach(window -> names.addWindowNames(window.name()));
    config.labelSources().forEach(source -> names.addSourceNames(source.name()));
    emptyBatch = names.build();
  }

  ExampleBatch encodeBatch(List<ExampleColumns> parts) {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    addPacked(
        fields, ExampleBatch.SCORES_FIELD_NUMBER, concatenateValues(select(parts, Field.SCORE)));
    addPacked(
        fields,
        ExampleBatch.MODEL_VERSIONS_FIELD_NUMBER,
        encodeVarints(select(parts, Field.MODEL_VERSION), false));
    addPacked(
        fields,
        ExampleBatch.WINDOWS_FIELD_NUMBER,
        concatenateValues(select(parts, Field.WINDOW_INDEX)));
    addPacked(
        fields, ExampleBatch.LABELS_FIELD_NUMBER, concatenateValues(select(parts, Field.LABEL)));
    addPacked(
        fields,
        ExampleBatch.LABEL_SOURCES_FIELD_NUMBER,
        encodeVarints(select(parts, Field.SOURCE_INDEX), true));
    addPacked(
        fields, ExampleBatch.WEIGHTS_FIELD_NUMBER, concatenateValues(select(parts, Field.WEIGHT)));
    addPacked(
        fields,
        ExampleBatch.REVISIONS_FIELD_NUMBER,
        encodeVarints(select(parts, Field.REVISION), false));
    addPacked(
        fields, ExampleBatch.CUTS_FIELD_NUMBER, encodeVarints(select(parts, Field.CUT), false));
    ExampleBatch.Builder batch = emptyBatch.toBuilder().setPayments(encodePayments(parts));
    for (int index = 0; index < derivedNames.size(); index++) {
      batch.addDerivedFeatures(encodeDerivedFeature(parts, index));
    }
    for (int index : aggregateIndexes) {
      batch.addDerivedFeatures(
          encodeFeature(parts, index).setKind(ClusterMessages.toKind(features.get(index).type())));
    }
    addDecisions(select(parts, Field.DECISION), batch);
    addDeletions(select(parts, Field.REVISION), batch);
    return batch.setUnknownFields(fields.build()).build();
  }

  private static void addDeletions(List<Column> revisions, ExampleBatch.Builder batch) {
    BitSet deletedRows = new BitSet(0);
    int rowCount = 0;
    for (Column column : revisions) {
      for (int row = 0; row < column.rowCount(); row++, rowCount++) {
        if (column.getBits(row) == Example.DELETED_REVISION) {
          deletedRows.set(rowCount);
        }
      }
    }
    for (int row = 0; row < rowCount && !deletedRows.isEmpty(); row++) {
      batch.addDeleted(deletedRows.get(row));
    }
  }

  private static void addDecisions(List<Column> columns, ExampleBatch.Builder batch) {
    if (columns.stream().allMatch(column -> column.presentCount() == 0)) {
      return;
    }
    for (Column column : columns) {
      for (int row = 0, index = 0; row < column.rowCount(); row++) {
        float decision =
            column.isPresent(row)
                ? Float.intBitsToFloat((int) column.getBits(index++))
                : Decisions.NONE;
        batch
            .addDecisions(ClusterMessages.toDecision(decision))
            .addApproveProbabilities(Decisions.getApproveProbability(decision));
      }
    }
  }

  private PaymentBatch encodePayments(List<ExampleColumns> parts) {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    addPacked(
        fields,
        PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER,
        concatenateValues(select(parts, Field.EVENT_TIME)));
    addPacked(
        fields,
        PaymentBatch.ATTEMPTS_FIELD_NUMBER,
        encodeVarints(select(parts, Field.ATTEMPT), false));
    PaymentBatch.Builder payments =
        PaymentBatch.newBuilder()
            .setRequestIds(encodeStrings(select(parts, Field.REQUEST_ID)))
            .setMerchantIds(encodeStrings(select(parts, Field.MERCHANT_ID)));
    for (int index : callerIndexes) {
      payments.addFeatures(encodeFeature(parts, index));
    }
    return payments.setUnknownFields(fields.build()).build();
  }

  private FeatureColumn.Builder encodeFeature(List<ExampleColumns> parts, int index) {
    Schema.Feature feature = features.get(index);
    List<Column> columns = new ArrayList<>(parts.size());
    for (ExampleColumns part : parts) {
      columns.add(
          index < part.getLayout().getFeatureCount()
              ? part.getFeature(index)
              : Column.createAbsent(feature.type().getValueBytes(), part.getRowCount()));
    }
    FeatureColumn.Builder result = FeatureColumn.newBuilder().setName(feature.name());
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    switch (feature.type()) {
      case FLOAT32 ->
          addPacked(fields, FeatureColumn.FLOAT32_VALUES_FIELD_NUMBER, concatenateValues(columns));
      case FLOAT64 ->
          addPacked(fields, FeatureColumn.FLOAT64_VALUES_FIELD_NUMBER, concatenateValues(columns));
      case INT64 ->
          addPacked(fields, FeatureColumn.INT64_VALUES_FIELD_NUMBER, encodeVarints(columns, true));
      case BOOL ->
          addPacked(fields, FeatureColumn.BOOL_VALUES_FIELD_NUMBER, concatenateValues(columns));
      case STRING -> result.setStringValues(encodeStrings(columns));
    }
    return result.setMissing(findAbsentRows(columns)).setUnknownFields(fields.build());
  }

  private FeatureColumn encodeDerivedFeature(List<ExampleColumns> parts, int index) {
    List<Column> columns = parts.stream().map(part -> part.getDerivedFeature(index)).toList();
    BitSet missing = new BitSet(0);
    int firstRow = 0;
    for (Column column : columns) {
      for (int row = 0; row < column.rowCount(); row++) {
        if (Float.isNaN(Float.intBitsToFloat((int) column.getBits(row)))) {
          missing.set(firstRow + row);
        }
      }
      firstRow += column.rowCount();
    }
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    addPacked(fields, FeatureColumn.FLOAT32_VALUES_FIELD_NUMBER, concatenateValues(columns));
    return FeatureColumn.newBuilder()
        .setName(derivedNames.get(index))
        .setKind(FeatureKind.FEATURE_KIND_FLOAT32)
        .setMissing(UnsafeByteOperations.unsafeWrap(missing.toByteArray()))
        .setUnknownFields(fields.build())
        .build();
  }

  private static List<Column> select(List<ExampleColumns> parts, Field field) {
    return parts.stream().map(part -> part.getField(field)).toList();
  }

  private static void addPacked(UnknownFieldSet.Builder fields, int number, ByteString values) {
    if (!values.isEmpty()) {
      fields.mergeLengthDelimitedField(number, values);
    }
  }

  private static ByteString findAbsentRows(List<Column> columns) {
    BitSet absentRows = new BitSet(0);
    int firstRow = 0;
    for (Column column : columns) {
      for (int row = 0;
          column.presentCount() < column.rowCount() && row < column.rowCount();
          row++) {
        if (!column.isPresent(row)) {
          absentRows.set(firstRow + row);
        }
      }
      firstRow += column.rowCount();
    }
    return UnsafeByteOperations.unsafeWrap(absentRows.toByteArray());
  }

  /**
   * An absent row gets zeros, or no bytes if it is a string. A byte below 128 is its own varint.
   */
  private static ByteString concatenateValues(List<Column> columns) {
    List<ByteString> pieces = new ArrayList<>(columns.size());
    for (Column column : columns) {
      pieces.add(
          column.presentCount() == column.rowCount() || column.width() == 0
              ? UnsafeByteOperations.unsafeWrap(
                  column.array(), column.valuesOffset(), column.valueBytes())
              : UnsafeByteOperations.unsafeWrap(expandValues(column)));
    }
    return ByteString.copyFrom(pieces);
  }

  private static byte[] expandValues(Column column) {
    int width = column.width();
    byte[] values = new byte[width * column.rowCount()];
    for (int row = 0, index = 0; index < column.presentCount(); row++) {
      if (column.isPresent(row)) {
        System.arraycopy(
            column.array(), column.valuesOffset() + width * index++, values, width * row, width);
      }
    }
    return values;
  }

  private static StringColumn encodeStrings(List<Column> columns) {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    addPacked(fields, StringColumn.LENGTHS_FIELD_NUMBER, encodeVarints(columns, false));
    return StringColumn.newBuilder()
        .setData(concatenateValues(columns))
        .setUnknownFields(fields.build())
        .build();
  }

  /** Encodes each row's integer, or the length of its string. An absent row gets 0. */
  private static ByteString encodeVarints(List<Column> columns, boolean zigZag) {
    int rowCount = columns.stream().mapToInt(Column::rowCount).sum();
    byte[] output = new byte[rowCount + MAX_VARINT_BYTES];
    int size = 0;
    for (Column column : columns) {
      for (int row = 0, index = 0; row < column.rowCount(); row++) {
        long value = 0;
        if (column.isPresent(row)) {
          value = column.width() == 0 ? column.getLength(index) : column.getBits(index);
          index++;
        }
        value = zigZag ? value << 1 ^ value >> (Long.SIZE - 1) : value;
        if (output.length - size < MAX_VARINT_BYTES) {
          output = Arrays.copyOf(output, 2 * output.length);
        }
        for (; value >>> 7 != 0; value >>>= 7) {
          output[size++] = (byte) (value | 0x80);
        }
        output[size++] = (byte) value;
      }
    }
    return UnsafeByteOperations.unsafeWrap(output, 0, size);
  }
}
