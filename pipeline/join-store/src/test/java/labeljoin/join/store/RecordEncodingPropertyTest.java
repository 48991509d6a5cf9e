package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Records come back bit for bit, whichever encoding their columns get. */
class RecordEncodingPropertyTest {
  private static final double[] SPECIAL_NUMBERS = {
    0.0,
    -0.0,
    Double.NaN,
    Double.POSITIVE_INFINITY,
    Double.MIN_VALUE,
    Float.MIN_VALUE,
    Float.MAX_VALUE,
    -Double.MAX_VALUE,
    0x1p63,
    -0x1p63,
    0x1p31,
    0x1p51,
    -0x1p51 - 1,
    0x1p52 + 1,
    0.1
  };
  private static final float[] DECISIONS = {
    Decisions.pack(true, 1),
    Decisions.pack(true, 0.05f),
    Decisions.pack(false, 0.05f),
    Decisions.pack(false, 0)
  };
  private static final int STYLE_COUNT = 12;

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void recordsSurviveBlocksAndReopening(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 1 << random.nextInt(13));
    List<Schema.Feature> features = new ArrayList<>(fixture.schema.features());
    for (int index = random.nextInt(24); index > 0; index--) {
      features.add(new Schema.Feature("f" + index, FeatureType.values()[random.nextInt(5)], false));
    }
    // The store's schema may lag behind that of the records.
    fixture.schema =
        new Schema(
            features.subList(
                0,
                random.nextBoolean() ? features.size() : random.nextInt(2, features.size() + 1)));
    List<PredictionRecord> records = createRecords(new Schema(features), random);
    fixture.setTime(StoreFixture.ORIGIN + StoreFixture.HOUR);
    fixture.applyCut(records);
    fixture.reopenStore(0);

    for (PredictionRecord record : records.subList(0, Math.min(records.size(), 200))) {
      assertThat(fixture.stores.getFirst().lookUp(record.getRequestId(), 1).records())
          .containsExactly(record.encode());
    }
    fixture.schema = new Schema(features);
    assertThat(
            fixture.readExamples(0).stream()
                .map(example -> Descriptions.describe(example.record()))
                .sorted()
                .toList())
        .isEqualTo(
            records.stream()
                .map(record -> Descriptions.describe(record.encode()))
                .sorted()
                .toList());
  }

  @Test
  void aReaderWithAnOlderSchemaIsRefusedWithoutHarmingTheStore() {
    StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 64);
    Schema oldSchema = fixture.schema;
    List<Schema.Feature> features = new ArrayList<>(oldSchema.features());
    features.add(new Schema.Feature("added", FeatureType.BOOL, false));
    fixture.schema = new Schema(features);
    List<PredictionRecord> records = new ArrayList<>();
    for (int row = 0; row < 200; row++) {
      records.add(fixture.createRecord("id-" + row, StoreFixture.ORIGIN, 0, 1));
      records.getLast().setBits(features.size() - 1, 1);
    }
    fixture.setTime(StoreFixture.ORIGIN + StoreFixture.HOUR);
    fixture.applyCut(records);

    assertThat(fixture.readExamples(0)).hasSize(200);
    fixture.schema = oldSchema;
    assertThatThrownBy(() -> fixture.readExamples(0))
        .isInstanceOfSatisfying(
            ServiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void recordsOfTheLargestSizeSurvive() {
    StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 4096);
    List<Schema.Feature> features = new ArrayList<>(fixture.schema.features());
    IntStream.range(2, Schema.MAX_FEATURE_COUNT)
        .forEach(index -> features.add(new Schema.Feature("f" + index, FeatureType.STRING, false)));
    fixture.schema = new Schema(features);
    List<PredictionRecord> records = new ArrayList<>();
    for (int row = 0; row < 4; row++) {
      PredictionRecord record =
          fixture.createRecord(String.valueOf(row).repeat(128), StoreFixture.ORIGIN, 0, 1);
      for (int index = 1; index < features.size(); index++) {
        record.setString(
            index, Character.toString('a' + (row + index) % 26).repeat(Schema.MAX_STRING_BYTES));
      }
      records.add(record);
    }
    fixture.setTime(StoreFixture.ORIGIN + StoreFixture.HOUR);
    fixture.applyCut(records);
    fixture.reopenStore(0);

    var query = new ExampleQuery(0, 1, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    assertThat(
            fixture.readAll(
                store -> store.readExamples(query, fixture.getLayout(), StoreFixture.BATCH_BYTES)))
        .extracting(ExampleColumns::getRowCount)
        .containsExactly(1, 1, 1, 1);
    for (PredictionRecord record : records) {
      assertThat(fixture.stores.getFirst().lookUp(record.getRequestId(), 1).records())
          .containsExactly(record.encode());
    }
  }

  @Test
  void featuresBeyondTheLimitOfCallersSurvive() {
    StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 64);
    List<Schema.Feature> features = new ArrayList<>(fixture.schema.features());
    IntStream.range(features.size(), Schema.MAX_FEATURE_COUNT + 256)
        .forEach(
            index -> features.add(new Schema.Feature("f" + index, FeatureType.FLOAT32, false)));
    fixture.schema = new Schema(features);
    List<PredictionRecord> records = new ArrayList<>();
    for (int row = 0; row < 100; row++) {
      records.add(fixture.createRecord("id-" + row, StoreFixture.ORIGIN, 0, 1));
      for (int index = Schema.MAX_FEATURE_COUNT + row % 2; index < features.size(); index++) {
        records.getLast().setFloat32(index, index * row / 7f);
      }
    }
    fixture.setTime(StoreFixture.ORIGIN + StoreFixture.HOUR);
    fixture.applyCut(records);
    fixture.reopenStore(0);

    assertThat(fixture.readExamples(0))
        .extracting(example -> example.record())
        .containsExactlyInAnyOrderElementsOf(
            records.stream().map(PredictionRecord::encode).toList());
  }

  private static List<PredictionRecord> createRecords(Schema schema, RandomGenerator random) {
    int featureCount = schema.features().size();
    int[] styles = random.ints(featureCount + 3, 0, STYLE_COUNT).toArray();
    int presentPercent = new int[] {100, 100, 70, 5}[random.nextInt(4)];
    int outlierPeriod = random.nextBoolean() ? Integer.MAX_VALUE : 300;
    IntUnaryOperator pickStyle =
        index -> random.nextInt(outlierPeriod) == 0 ? random.nextInt(STYLE_COUNT) : styles[index];
    int decisionPercent = new int[] {0, 100, 50, 1}[random.nextInt(4)];
    Map<String, PredictionRecord> records = new LinkedHashMap<>();
    for (int row = 1 << random.nextInt(13); row > 0; row--) {
      PredictionRecord record = new PredictionRecord(schema);
      record.setRequestId("i" + createString(styles[featureCount], 100, random));
      record.setMerchantId("m" + createString(pickStyle.applyAsInt(featureCount + 1), 100, random));
      record.eventTime = StoreFixture.ORIGIN - random.nextInt(1000);
      record.attempt = random.nextInt(outlierPeriod) == 0 ? Integer.MAX_VALUE : 0;
      record.score = (float) createNumber(pickStyle.applyAsInt(featureCount + 2), random);
      record.derivedFeatures[0] = random.nextBoolean() ? Float.NaN : record.score;
      if (random.nextInt(100) < decisionPercent) {
        record.decision = DECISIONS[random.nextInt(DECISIONS.length)];
      }
      for (int index = 0; index < featureCount; index++) {
        if (random.nextInt(100) < presentPercent) {
          setFeature(record, index, pickStyle.applyAsInt(index), random);
        }
      }
      records.put(record.getRequestId(), record);
    }
    return List.copyOf(records.values());
  }

  private static void setFeature(
      PredictionRecord record, int index, int style, RandomGenerator random) {
    switch (record.getType(index)) {
      case FLOAT32 -> record.setFloat32(index, (float) createNumber(style, random));
      case FLOAT64 -> record.setFloat64(index, createNumber(style, random));
      case INT64 -> record.setBits(index, random.nextLong() >> (style * 11 % 64));
      case BOOL -> record.setBits(index, random.nextInt(2));
      case STRING -> record.setString(index, createString(style, 300, random));
    }
  }

  private static double createNumber(int style, RandomGenerator random) {
    return switch (style) {
      case 0 -> 7;
      case 1 -> random.nextInt(2);
      case 2 -> random.nextInt(-1000, 1000);
      case 3 -> random.nextInt(-100_000, 100_000) / 100.0;
      case 4 -> random.nextFloat();
      case 5 -> random.nextGaussian();
      case 6 -> SPECIAL_NUMBERS[random.nextInt(SPECIAL_NUMBERS.length)];
      case 7 -> random.nextInt(5) / 3.0;
      case 8 -> (double) random.nextLong();
      case 9 -> random.nextBoolean() ? 0.0 : -0.0;
      case 10 -> random.nextInt(1 << 20) / 1024.0;
      default -> Double.longBitsToDouble(random.nextLong());
    };
  }

  private static String createString(int style, int maxLength, RandomGenerator random) {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    return switch (style) {
      case 0 -> "";
      case 1 -> uuid;
      case 2 -> uuid.toUpperCase(Locale.ROOT);
      case 3 -> "tx-" + random.nextInt(1 << random.nextInt(30));
      case 4 -> "%06d".formatted(random.nextInt(1 << random.nextInt(24)));
      case 5 -> "0".repeat(random.nextInt(3)) + random.nextInt(100);
      case 6 -> Long.toString(random.nextLong() >>> random.nextInt(1, 8));
      case 7 -> "a long common prefix, and then " + "é\0x".substring(random.nextInt(4));
      case 8 -> "\0".repeat(random.nextInt(20));
      case 9 -> uuid + uuid.charAt(random.nextInt(8));
      case 10 -> Long.toString(999_999_999_999_999_999L - random.nextInt(1000));
      default -> uuid.repeat(10).substring(0, random.nextInt(maxLength));
    };
  }
}
