package labeljoin.connectors.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import labeljoin.api.v1.Decision;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.connectors.ConnectorException;
import labeljoin.core.record.ExportNames;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Types;

/** Maps the columns of an {@link ExampleBatch} to Parquet columns. */
final class ExampleColumns {
  private static final List<String> DECISION_NAMES = List.of("approve", "decline");

  record Column(PrimitiveType type, BiConsumer<ExampleBatch, ColumnValues> copyRows) {}

  /** Reads one row of a message: a number as {@link ColumnValues#addNumber} takes it. */
  private interface RowReader<T> {
    long read(T message, int row);
  }

  private ExampleColumns() {}

  /** {@code first} is the stream's first batch. */
  static List<Column> create(
      List<FeatureInfo> features, ParquetExport.Options options, ExampleBatch first) {
    Set<String> omittedNames = options.omittedNames();
    List<Column> columns =
        new ArrayList<>(
            List.of(
                createId("request_id", PaymentBatch::getRequestIds),
                createNumber(
                    Types.required(INT64)
                        .as(
                            LogicalTypeAnnotation.timestampType(
                                true, LogicalTypeAnnotation.TimeUnit.MILLIS))
                        .named("event_time"),
                    (batch, row) -> batch.getPayments().getEventTimesMs(row)),
                createId("merchant_id", PaymentBatch::getMerchantIds),
                createNumber(
                    Types.required(INT32).named("attempt"),
                    (batch, row) ->
                        batch.getPayments().getAttemptsCount() == 0
                            ? 0
                            : batch.getPayments().getAttempts(row)),
                createNumber(
                    Types.required(INT32).named("model_version"), ExampleBatch::getModelVersions),
                createNumber(
                    Types.required(FLOAT).named("score"),
                    (batch, row) -> Float.floatToRawIntBits(batch.getScores(row))),
                createName(
                    createString(Types.required(BINARY), "window"),
                    ExampleBatch::getWindowNamesList,
                    ExampleBatch::getWindows),
                createNumber(Types.required(INT32).named("label"), ExampleBatch::getLabels),
                createName(
                    createString(Types.optional(BINARY), "label_source"),
                    ExampleBatch::getSourceNamesList,
                    ExampleBatch::getLabelSources),
                createNumber(
                    Types.required(INT32).named("weight"),
                    options.forTraining()
                        ? ExampleColumns::getTrainingWeight
                        : ExampleBatch::getWeights),
                createNumber(Types.required(INT32).named("revision"), ExampleBatch::getRevisions),
                createNumber(Types.required(INT64).named("cut"), ExampleBatch::getCuts),
                createName(
                    createString(Types.optional(BINARY), "decision"),
                    _ -> DECISION_NAMES,
                    ExampleColumns::getDecisionIndex),
                new Column(
                    Types.optional(FLOAT).named("approve_probability"),
                    ExampleColumns::copyApproveProbabilities)));
    if (first.getWindowExposuresCount() > 0) {
      columns.add(
          createNumber(
              Types.required(FLOAT).named("exposure"),
              (batch, row) ->
                  Float.floatToRawIntBits(batch.getWindowExposures(batch.getWindows(row)))));
    }
    ExportNames names = new ExportNames();
    for (FeatureInfo feature : features) {
      String name = names.addCallerFeature(feature.getName());
      if (!omittedNames.contains(feature.getName())) {
        columns.add(
            createFeature(
                name,
                feature.getName(),
                feature.getKind(),
                batch -> batch.getPayments().getFeaturesList()));
      }
    }
    for (FeatureColumn feature : first.getDerivedFeaturesList()) {
      String name = names.addDerivedFeature(feature.getName());
      if (!omittedNames.contains(feature.getName())) {
        columns.add(
            createFeature(
                name, feature.getName(), feature.getKind(), ExampleBatch::getDerivedFeaturesList));
      }
    }
    return columns;
  }

  private static Column createId(String name, Function<PaymentBatch, StringColumn> getIds) {
    return new Column(
        createString(Types.required(BINARY), name),
        (batch, values) -> copyStrings(getIds.apply(batch.getPayments()), new BitSet(), values));
  }

  private static Column createNumber(PrimitiveType type, RowReader<ExampleBatch> reader) {
    return new Column(
        type,
        (batch, values) ->
            copyNumbers(batch, batch.getLabelsCount(), reader, new BitSet(), values));
  }

  /** {@code getIndex} gives an index into the names, or -1 for null. */
  private static Column createName(
      PrimitiveType type,
      Function<ExampleBatch, List<String>> getNames,
      RowReader<ExampleBatch> getIndex) {
    return new Column(
        type,
        (batch, values) -> {
          byte[][] names =
              getNames.apply(batch).stream()
                  .map(name -> name.getBytes(StandardCharsets.UTF_8))
                  .toArray(byte[][]::new);
          for (int row = 0; row < batch.getLabelsCount(); row++) {
            int index = (int) getIndex.read(batch, row);
            if (index < 0) {
              values.addNull();
            } else {
              values.addText(names[index], 0, names[index].length);
            }
          }
        });
  }

  private static int getTrainingWeight(ExampleBatch batch, int row) {
    return batch.getDecisionsCount() > 0 && batch.getDecisions(row) == Decision.DECISION_DECLINE
        ? 0
        : batch.getWeights(row);
  }

  private static int getDecisionIndex(ExampleBatch batch, int row) {
    return switch (batch.getDecisionsCount() == 0
        ? Decision.DECISION_UNSPECIFIED
        : batch.getDecisions(row)) {
      case DECISION_APPROVE -> 0;
      case DECISION_DECLINE -> 1;
      case DECISION_UNSPECIFIED, UNRECOGNIZED -> -1;
    };
  }

  private static void copyApproveProbabilities(ExampleBatch batch, ColumnValues values) {
    for (int row = 0; row < batch.getLabelsCount(); row++) {
      if (getDecisionIndex(batch, row) < 0) {
        values.addNull();
      } else {
        values.addNumber(Float.floatToRawIntBits(batch.getApproveProbabilities(row)));
      }
    }
  }

  private static Column createFeature(
      String columnName,
      String name,
      FeatureKind kind,
      Function<ExampleBatch, List<FeatureColumn>> getColumns) {
    PrimitiveType type =
        switch (kind) {
          case FEATURE_KIND_FLOAT32 -> Types.optional(FLOAT).named(columnName);
          case FEATURE_KIND_FLOAT64 -> Types.optional(DOUBLE).named(columnName);
          case FEATURE_KIND_INT64 -> Types.optional(INT64).named(columnName);
          case FEATURE_KIND_BOOL -> Types.optional(BOOLEAN).named(columnName);
          case FEATURE_KIND_STRING -> createString(Types.optional(BINARY), columnName);
          case FEATURE_KIND_UNSPECIFIED, UNRECOGNIZED ->
              throw new ConnectorException(
                  "feature " + name + " has a type that this release does not know");
        };
    RowReader<FeatureColumn> reader =
        switch (kind) {
          case FEATURE_KIND_FLOAT32 ->
              (column, row) -> Float.floatToRawIntBits(column.getFloat32Values(row));
          case FEATURE_KIND_FLOAT64 ->
              (column, row) -> Double.doubleToRawLongBits(column.getFloat64Values(row));
          case FEATURE_KIND_BOOL -> (column, row) -> column.getBoolValues(row) ? 1 : 0;
          default -> FeatureColumn::getInt64Values;
        };
    return new Column(
        type,
        (batch, values) -> {
          int rowCount = batch.getLabelsCount();
          for (FeatureColumn column : getColumns.apply(batch)) {
            if (column.getName().equals(name)) {
              BitSet missing = BitSet.valueOf(column.getMissing().asReadOnlyByteBuffer());
              if (kind == FeatureKind.FEATURE_KIND_STRING) {
                copyStrings(column.getStringValues(), missing, values);
              } else {
                copyNumbers(column, rowCount, reader, missing, values);
              }
              return;
            }
          }
          for (int row = 0; row < rowCount; row++) {
            values.addNull();
          }
        });
  }

  private static PrimitiveType createString(
      Types.PrimitiveBuilder<PrimitiveType> builder, String name) {
    return builder.as(LogicalTypeAnnotation.stringType()).named(name);
  }

  private static <T> void copyNumbers(
      T message, int rowCount, RowReader<T> reader, BitSet missing, ColumnValues values) {
    for (int row = 0; row < rowCount; row++) {
      if (missing.get(row)) {
        values.addNull();
      } else {
        values.addNumber(reader.read(message, row));
      }
    }
  }

  private static void copyStrings(StringColumn column, BitSet missing, ColumnValues values) {
    byte[] data = column.getData().toByteArray();
    for (int row = 0, offset = 0; row < column.getLengthsCount(); row++) {
      int length = column.getLengths(row);
      if (missing.get(row)) {
        values.addNull();
      } else {
        values.addText(data, offset, length);
      }
      offset += length;
    }
  }
}
