package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.Outcome;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.testkit.TestExamples;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A parsed batch holds the values of the examples, however they were split into parts. */
class ExampleBatchWriterTest {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features:
            - {name: a, type: float32}
            - {name: b, type: float64}
            - {name: c, type: int64}
            - {name: d, type: bool}
            - {name: e, type: string}
          label_sources: [{name: customer}, {name: issuer}]
          windows: [1h, 1d]
          """);
  private static final Schema SCHEMA = CONFIG.initialSchema();

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void parsesToTheSameExamples(@ForAll long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    List<Example> expected = new ArrayList<>();
    List<ExampleColumns> parts = new ArrayList<>();
    for (int part = random.nextInt(4); part > 0; part--) {
      int presentPercent = 50 * random.nextInt(3);
      List<Example> examples =
          Stream.generate(() -> createExample(presentPercent, random))
              .limit(random.nextInt(1, 40))
              .toList();
      expected.addAll(examples);
      parts.add(TestExamples.encodeExamples(examples, ExampleColumns.Layout.of(SCHEMA, false)));
    }
    ExampleBatch batch =
        ExampleBatch.parseFrom(
            new ExampleBatchWriter(CONFIG, SCHEMA, 9, List.of(), false)
                .encodeBatch(parts)
                .toByteArray());

    assertThat(batch.getLabelsCount()).isEqualTo(expected.size());
    byte[] encoded = batch.getPayments().toByteArray();
    PaymentBatchReader payments = new PaymentBatchReader();
    payments.readHeader(encoded, 0, encoded.length);
    payments.readColumns(new FeatureIndex(SCHEMA));
    for (int row = 0; row < expected.size(); row++) {
      assertThat(readExample(batch, payments, row))
          .usingRecursiveComparison()
          .isEqualTo(expected.get(row));
    }
  }

  private static Example readExample(ExampleBatch batch, PaymentBatchReader payments, int row) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    payments.readRow(row, record);
    record.score = batch.getScores(row);
    record.modelVersion = batch.getModelVersions(row);
    for (int index = 0; index < record.derivedFeatures.length; index++) {
      FeatureColumn column = batch.getDerivedFeatures(index);
      record.derivedFeatures[index] = column.getFloat32Values(row);
      assertThat(java.util.BitSet.valueOf(column.getMissing().toByteArray()).get(row))
          .isEqualTo(Float.isNaN(record.derivedFeatures[index]));
    }
    return new Example(
        record.encode(),
        record.eventTime,
        batch.getWindows(row),
        new Outcome(batch.getLabels(row), batch.getWeights(row), batch.getLabelSources(row)),
        batch.getRevisions(row),
        batch.getCuts(row));
  }

  private static Example createExample(int presentPercent, RandomGenerator random) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId("r".repeat(random.nextInt(1, 129)));
    record.setMerchantId("é".repeat(random.nextInt(1, 65)));
    record.eventTime = random.nextLong(-1L << 40, 1L << 41);
    record.attempt = random.nextInt(Integer.MAX_VALUE) >> random.nextInt(32);
    record.modelVersion = random.nextInt(1000);
    record.score = random.nextFloat();
    record.derivedFeatures[0] = random.nextBoolean() ? Float.NaN : random.nextFloat();
    for (int index = 0; index < record.getFeatureCount(); index++) {
      if (random.nextInt(100) < presentPercent) {
        switch (record.getType(index)) {
          case FLOAT32 -> record.setFloat32(index, random.nextFloat(-1, 1));
          case FLOAT64 -> record.setFloat64(index, random.nextDouble(-1, 1));
          case INT64 -> record.setBits(index, random.nextLong() >> random.nextInt(64));
          case BOOL -> record.setBits(index, random.nextInt(2));
          case STRING -> record.setString(index, "s".repeat(random.nextInt(300)));
        }
      }
    }
    Outcome outcome = new Outcome(random.nextInt(2), random.nextInt(2), random.nextInt(-1, 2));
    return new Example(
        record.encode(),
        record.eventTime,
        random.nextInt(2),
        outcome,
        random.nextInt(1, 300),
        random.nextLong(1L << 40));
  }
}
