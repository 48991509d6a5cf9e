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
import java.util.function.Function;
import labeljoin.api.v1.Decision;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.StringColumn;
import labeljoin.connectors.ConnectorException;
import labeljoin.core.record.ExportNames;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Maps the columns of an {@link ExampleBatch} to Parquet columns. */
final class ExampleColumns {
  /** The values of a column in one batch, by row; null is missing. */
  interface Values {
    @Nullable Object get(int row);
  }

  record Column(Type type, Function<ExampleBatch, Values> read) {}

  private ExampleColumns() {}

  /** {@code first} is the stream's first batch. */
  static List<Column> create(
      List<FeatureInfo> features, Set<String> omittedNames, ExampleBatch first) {
    List<Column> columns =
        new ArrayList<>(
            List.of(
                new Column(
                    createString(Types.required(BINARY), "request_id"),
                    batch -> readStrings(batch.getPayments().getRequestIds())),
                new Column(
                    Types.required(INT64)
                        .as(
                            LogicalTypeAnnotation.timestampType(
                                true, LogicalTypeAnnotation.TimeUnit.MILLIS))
                        .named("event_time"),
                    batch -> batch.getPayments()::getEventTimesMs),
                new Column(
                    createString(Types.required(BINARY), "merchant_id"),
                    batch -> readStrings(batch.getPayments().getMerchantIds())),
                new Column(
                    Types.required(INT32).named("attempt"),
                    batch ->
                        row ->
                            batch.getPayments().getAttemptsCount() == 0
                                ? 0
                                : batch.getPayments().getAttempts(row)),
                new Column(
                    Types.required(INT32).named("model_version"), batch -> batch::getModelVersions),
                new Column(Types.required(FLOAT).named("score"), batch -> batch::getScores),
                new Column(
                    createString(Types.required(BINARY), "window"),
                    batch -> row -> batch.getWindowNames(batch.getWindows(row))),
                new Column(Types.required(INT32).named("label"), batch -> batch::getLabels),
                new Column(
                    createString(Types.optional(BINARY), "label_source"),
                    batch ->
                        row ->
                            batch.getLabelSources(row) < 0
                                ? null
                                : batch.getSourceNames(batch.getLabelSources(row))),
                new Column(Types.required(INT32).named("weight"), batch -> batch::getWeights),
                new Column(Types.required(INT32).named("revision"), batch -> batch::getRevisions),
                new Column(Types.required(INT64).named("cut"), batch -> batch::getCuts),
                new Column(
                    createString(Types.optional(BINARY), "decision"),
                    batch -> row -> readDecision(batch, row)),
                new Column(
                    Types.optional(FLOAT).named("approve_probability"),
                    batch ->
                        row ->
                            readDecision(batch, row) == null
                                ? null
                                : batch.getApproveProbabilities(row))));
    if (first.getWindowExposuresCount() > 0) {
      columns.add(
          new Column(
              Types.required(FLOAT).named("exposure"),
              batch -> row -> batch.getWindowExposures(batch.getWindows(row))));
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

  private static @Nullable String readDecision(ExampleBatch batch, int row) {
    return switch (batch.getDecisionsCount() == 0
        ? Decision.DECISION_UNSPECIFIED
        : batch.getDecisions(row)) {
      case DECISION_APPROVE -> "approve";
      case DECISION_DECLINE -> "decline";
      case DECISION_UNSPECIFIED, UNRECOGNIZED -> null;
    };
  }

  private static Column createFeature(
      String columnName,
      String name,
      FeatureKind kind,
      Function<ExampleBatch, List<FeatureColumn>> getColumns) {
    Function<ExampleBatch, FeatureColumn> find =
        batch ->
            getColumns.apply(batch).stream()
                .filter(column -> column.getName().equals(name))
                .findFirst()
                .orElseGet(FeatureColumn::getDefaultInstance);
    return switch (kind) {
      case FEATURE_KIND_FLOAT32 ->
          createOptional(
              Types.optional(FLOAT).named(columnName), find, column -> column::getFloat32Values);
      case FEATURE_KIND_FLOAT64 ->
          createOptional(
              Types.optional(DOUBLE).named(columnName), find, column -> column::getFloat64Values);
      case FEATURE_KIND_INT64 ->
          createOptional(
              Types.optional(INT64).named(columnName), find, column -> column::getInt64Values);
      case FEATURE_KIND_BOOL ->
          createOptional(
              Types.optional(BOOLEAN).named(columnName), find, column -> column::getBoolValues);
      case FEATURE_KIND_STRING ->
          createOptional(
              createString(Types.optional(BINARY), columnName),
              find,
              column -> readStrings(column.getStringValues()));
      case FEATURE_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new ConnectorException(
              "feature " + name + " has a type that this release does not know");
    };
  }

  private static Column createOptional(
      Type type, Function<ExampleBatch, FeatureColumn> find, Function<FeatureColumn, Values> read) {
    return new Column(
        type,
        batch -> {
          FeatureColumn column = find.apply(batch);
          BitSet missing = BitSet.valueOf(column.getMissing().asReadOnlyByteBuffer());
          Values values = read.apply(column);
          return row -> column.getName().isEmpty() || missing.get(row) ? null : values.get(row);
        });
  }

  private static Type createString(Types.PrimitiveBuilder<PrimitiveType> builder, String name) {
    return builder.as(LogicalTypeAnnotation.stringType()).named(name);
  }

  private static Values readStrings(StringColumn column) {
    byte[] data = column.getData().toByteArray();
    String[] strings = new String[column.getLengthsCount()];
    for (int row = 0, offset = 0; row < strings.length; offset += column.getLengths(row), row++) {
      strings[row] = new String(data, offset, column.getLengths(row), StandardCharsets.UTF_8);
    }
    return row -> strings[row];
  }
}
