package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sums and ratios of amounts that cancel, in lists and in trees of many levels. */
class RefundTest {
  private static final int SUM = 0;
  private static final int RATIO = 1;

  private Schema schema;
  private IndexFixture fixture;
  private int rowCount;

  @ParameterizedTest
  @CsvSource({
    "float64, 0.1 0.2 -0.3",
    "float32, 0.1 0.2 -0.3",
    "float64, 45.02 187.51 21.67 -45.02 -187.51 -21.67",
    "float64, 0 0",
    "int64, 5 -5"
  })
  void aRatioToARoundingErrorIsMissing(String type, String amounts) {
    createIndex(type);
    addAmounts(Stream.of(amounts.split(" ")).map(Double::valueOf).toList());

    assertThat(readValues()[RATIO]).isNaN();
  }

  @ParameterizedTest
  @CsvSource({"float64, 1e9 -999999999.5, 4", "int64, 1e9 -999999999, 2", "float32, 100 -99.5, 4"})
  void aSmallMeanThatItsTypeResolvesHasARatio(String type, String amounts, double expected) {
    createIndex(type);
    addAmounts(Stream.of(amounts.split(" ")).map(Double::valueOf).toList());

    assertThat(readValues()[RATIO]).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"float32, 100, 1e20", "int64, 1, 4611686018427387904", "float64, 0.01, 1e300"})
  void largeAmountsThatCancelLeaveTheOthersExact(String type, double small, double large) {
    for (int zeroCount : new int[] {0, 100}) {
      createIndex(type);
      addAmounts(List.of(small, large));
      addAmounts(Collections.nCopies(zeroCount, 0.0));
      addAmounts(List.of(-large));

      assertThat(readValues()[SUM]).isEqualTo(small);
    }
  }

  /** Each order has one to three items, and is refunded in one amount. */
  @ParameterizedTest
  @ValueSource(strings = {"float32", "float64"})
  void onlyFullRefundsMakeTheRatioMissing(String type) {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      createIndex(type);
      List<Double> amounts = new ArrayList<>();
      for (int orderCount = 1 + random.nextInt(1 << seed % 8); orderCount > 0; orderCount--) {
        int[] cents = random.ints(1 + random.nextInt(3), 1, 20_000).toArray();
        int totalCents = 0;
        for (int itemCents : cents) {
          amounts.add(itemCents / 100.0);
          totalCents += itemCents;
        }
        amounts.add(-totalCents / 100.0);
      }
      Collections.shuffle(amounts, random);
      addAmounts(amounts);
      fixture.sweepStore();
      fixture.reopenIndex(1 << 20);
      assertThat(readValues()[RATIO]).as("seed %d", seed).isNaN();

      addAmounts(List.of(1.0));
      assertThat(readValues()[RATIO]).isCloseTo(rowCount, withinPercentage(1));
    }
  }

  /** Until an upgrade is finalized, a tree has no column that release 0.4.0 would leave stale. */
  @Test
  void legacyPagesGiveNoRatioToARoundingErrorEither() {
    createIndex("float64");
    fixture.index.setLegacyFormatsCondition(() -> true);
    for (int count = 0; count < 50; count++) {
      addAmounts(List.of(0.1, 0.2, -0.3));
    }
    fixture.sweepStore();
    fixture.reopenIndex(1 << 20);
    assertThat(readValues()[RATIO]).isNaN();

    // The new levels of the tree are precise.
    addAmounts(Collections.nCopies(850, 1.0));
    assertThat(readValues()[RATIO]).isCloseTo(1000 / 850.0, withinPercentage(1e-9));
  }

  private void createIndex(String type) {
    schema =
        ConfigParser.parse(
                """
                features: [{name: amount, type: %s}]
                aggregates:
                  - {name: sum, key: merchant_id, function: sum, feature: amount, window: 1d}
                  - {name: ratio, key: merchant_id, function: ratio_to_mean, feature: amount, window: 1d}
                label_sources: [{name: issuer}]
                """
                    .formatted(type))
            .initialSchema();
    fixture = new IndexFixture(schema, new SeriesIndex.Shape(8, 4, 3), 0, 1 << 20);
    rowCount = 0;
  }

  private void addAmounts(List<Double> amounts) {
    for (double amount : amounts) {
      fixture.index.applyChange(createRow("r" + rowCount, rowCount++, amount, 1));
    }
  }

  private double[] readValues() {
    return fixture.answerRequest(createRow("probe", 100_000, 1, 0));
  }

  private KeyRows createRow(String requestId, long time, double amount, long cut) {
    PredictionRecord record = new PredictionRecord(schema);
    record.setRequestId(requestId);
    record.setMerchantId("m");
    if (record.getType(0) == FeatureType.FLOAT32) {
      record.setFloat32(0, (float) amount);
    } else if (record.getType(0) == FeatureType.FLOAT64) {
      record.setFloat64(0, amount);
    } else {
      record.setBits(0, (long) amount);
    }
    KeyRows change = Objects.requireNonNull(fixture.series.createChange(record));
    fixture.series.addPayment(change.rows(), record, time, 0, cut);
    return change;
  }
}
