package labeljoin.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import labeljoin.api.v1.Decision;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet's own reader must find the values and the statistics of random batches. */
class ExampleFileWriterTest {
  private static final List<FeatureKind> KINDS =
      List.of(
          FeatureKind.FEATURE_KIND_FLOAT32,
          FeatureKind.FEATURE_KIND_FLOAT64,
          FeatureKind.FEATURE_KIND_INT64,
          FeatureKind.FEATURE_KIND_BOOL,
          FeatureKind.FEATURE_KIND_STRING);
  private static final int[] DISTINCT_COUNTS = {1, 2, 300, Integer.MAX_VALUE};
  private static final double[] MISSING_SHARES = {0, 0.1, 1};
  private static final int FEATURE_COUNT =
      KINDS.size() * DISTINCT_COUNTS.length * MISSING_SHARES.length;

  private final Map<String, List<Object>> expectedColumns = new HashMap<>();
  private boolean forTraining;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void writesEveryValueOfRandomBatches(long seed, @TempDir Path directory) throws IOException {
    Random random = new Random(seed);
    forTraining = seed > 3;
    List<FeatureInfo> features = new ArrayList<>();
    for (int index = 0; index < FEATURE_COUNT; index++) {
      features.add(FeatureInfo.newBuilder().setName("f" + index).setKind(getKind(index)).build());
    }
    List<ExampleBatch> batches = new ArrayList<>();
    for (int rowCount : new int[] {0, 1, random.nextInt(20), 4200 + random.nextInt(900), 9, 700}) {
      batches.add(createBatch(random, rowCount));
    }
    Path path = directory.resolve("examples.parquet");
    try (ExampleFileWriter writer =
        new ExampleFileWriter(
            ExampleColumns.create(
                features, new ParquetExport.Options(Set.of(), forTraining), batches.getFirst()),
            path,
            seed % 2 == 0 ? 1 : ExampleFileWriter.ROW_GROUP_BYTES)) {
      for (ExampleBatch batch : batches) {
        writer.addBatch(batch);
      }
      writer.finishFile();
    }

    assertThat(readColumns(path)).containsAllEntriesOf(expectedColumns);
  }

  private static FeatureKind getKind(int index) {
    return KINDS.get(index % KINDS.size());
  }

  private ExampleBatch createBatch(Random random, int rowCount) {
    ExampleBatch.Builder batch =
        ExampleBatch.newBuilder().addWindowNames("1h").addWindowNames("1d").addSourceNames("café");
    PaymentBatch.Builder payments = batch.getPaymentsBuilder();
    for (int row = 0; row < rowCount; row++) {
      addString(payments.getRequestIdsBuilder(), expect("request_id", "id-" + random.nextLong()));
      addString(payments.getMerchantIdsBuilder(), expect("merchant_id", "m" + random.nextInt(9)));
      payments.addEventTimesMs(expect("event_time", random.nextLong()));
      boolean hasLabel = random.nextBoolean();
      boolean hasDecision = random.nextBoolean();
      float probability = random.nextFloat();
      expect("window", hasLabel ? "1d" : "1h");
      expect("label_source", hasLabel ? "café" : null);
      expect("weight", forTraining && hasDecision ? 0 : 1);
      expect("decision", hasDecision ? "decline" : null);
      expect("approve_probability", hasDecision ? probability : null);
      batch
          .addScores(expect("score", random.nextFloat()))
          .addModelVersions(expect("model_version", random.nextInt(3)))
          .addWindows(hasLabel ? 1 : 0)
          .addLabels(expect("label", random.nextInt(2)))
          .addLabelSources(hasLabel ? 0 : -1)
          .addWeights(1)
          .addRevisions(expect("revision", random.nextInt(-1, 3)))
          .addCuts(expect("cut", 1L << 40))
          .addDecisions(hasDecision ? Decision.DECISION_DECLINE : Decision.DECISION_UNSPECIFIED)
          .addApproveProbabilities(probability);
    }
    for (int index = 0; index < FEATURE_COUNT; index++) {
      payments.addFeatures(createFeature(random, index, rowCount));
    }
    return batch.build();
  }

  private FeatureColumn createFeature(Random random, int index, int rowCount) {
    int distinctCount = DISTINCT_COUNTS[index / KINDS.size() % DISTINCT_COUNTS.length];
    double missingShare = MISSING_SHARES[index / KINDS.size() / DISTINCT_COUNTS.length];
    FeatureColumn.Builder column = FeatureColumn.newBuilder().setName("f" + index);
    BitSet missing = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      long number = random.nextInt(distinctCount);
      long signed = number % 2 == 0 ? number + 1 : -number;
      // Texts of 0 to 18 bytes, among them some that differ only in trailing zero bytes.
      String text = (number < 9 ? "" : "é" + number / 9) + "\0".repeat((int) (number % 9));
      Object value =
          switch (getKind(index)) {
            case FEATURE_KIND_FLOAT32 -> column.addFloat32Values(signed / 3f).getFloat32Values(row);
            case FEATURE_KIND_FLOAT64 -> column.addFloat64Values(signed / 3d).getFloat64Values(row);
            case FEATURE_KIND_INT64 -> column.addInt64Values(signed << 30).getInt64Values(row);
            case FEATURE_KIND_BOOL -> column.addBoolValues(signed > 0).getBoolValues(row);
            default -> addString(column.getStringValuesBuilder(), text);
          };
      missing.set(row, random.nextDouble() < missingShare);
      expect("feature_f" + index, missing.get(row) ? null : value);
    }
    return column.setMissing(ByteString.copyFrom(missing.toByteArray())).build();
  }

  private static String addString(StringColumn.Builder column, String text) {
    ByteString bytes = ByteString.copyFromUtf8(text);
    column.setData(column.getData().concat(bytes)).addLengths(bytes.size());
    return text;
  }

  private <T> T expect(String columnName, T value) {
    expectedColumns
        .computeIfAbsent(columnName, _ -> new ArrayList<>())
        .add(value instanceof String text ? Binary.fromString(text) : value);
    return value;
  }

  private static Map<String, List<Object>> readColumns(Path path) throws IOException {
    Map<String, List<Object>> columns = new HashMap<>();
    try (ParquetFileReader file =
        ParquetFileReader.open(
            new LocalInputFile(path),
            ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new ParquetCodecs())
                .usePageChecksumVerification()
                .build())) {
      MessageType schema = file.getFileMetaData().getSchema();
      for (BlockMetaData group : file.getRowGroups()) {
        ColumnReadStoreImpl store =
            new ColumnReadStoreImpl(
                file.readNextRowGroup(),
                new DummyRecordConverter(schema).getRootConverter(),
                schema,
                file.getFileMetaData().getCreatedBy());
        for (ColumnChunkMetaData chunk : group.getColumns()) {
          ColumnDescriptor descriptor = schema.getColumnDescription(chunk.getPath().toArray());
          List<Object> values = readValues(store.getColumnReader(descriptor), group.getRowCount());
          checkStatistics(chunk.getStatistics(), values);
          columns.computeIfAbsent(descriptor.getPath()[0], _ -> new ArrayList<>()).addAll(values);
        }
      }
    }
    return columns;
  }

  private static List<Object> readValues(ColumnReader reader, long rowCount) {
    List<Object> values = new ArrayList<>();
    for (; values.size() < rowCount; reader.consume()) {
      if (reader.getCurrentDefinitionLevel() < reader.getDescriptor().getMaxDefinitionLevel()) {
        values.add(null);
        continue;
      }
      values.add(
          switch (reader.getDescriptor().getPrimitiveType().getPrimitiveTypeName()) {
            case FLOAT -> reader.getFloat();
            case DOUBLE -> reader.getDouble();
            case INT32 -> reader.getInteger();
            case INT64 -> reader.getLong();
            case BOOLEAN -> reader.getBoolean();
            default -> reader.getBinary().copy();
          });
    }
    return values;
  }

  @SuppressWarnings("unchecked")
  private static <T extends Comparable<T>> void checkStatistics(
      Statistics<T> statistics, List<Object> values) {
    List<T> sorted =
        values.stream()
            .filter(Objects::nonNull)
            .map(value -> (T) value)
            .sorted(statistics.comparator())
            .toList();
    assertThat(statistics.getNumNulls()).isEqualTo(values.size() - sorted.size());
    assertThat(statistics.hasNonNullValue()).isEqualTo(!sorted.isEmpty());
    if (!sorted.isEmpty()) {
      assertThat(List.of(statistics.genericGetMin(), statistics.genericGetMax()))
          .containsExactly(sorted.getFirst(), sorted.getLast());
    }
  }
}
