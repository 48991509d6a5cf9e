package labeljoin.learning.trainer;

import static labeljoin.core.join.DailyCount.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleColumnsWriter;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.Pages;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureProfileTest {
  private static final int AMOUNT = 0;
  private static final int COUNTRY = 1;
  private static final int FLAG = 2;
  private static final int MERCHANT_COUNT = 3;
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Schema.Feature("amount", FeatureType.FLOAT64, false),
              new Schema.Feature("country", FeatureType.STRING, false),
              new Schema.Feature("flag", FeatureType.BOOL, false),
              Schema.Feature.createAggregate(
                  "merchant_count",
                  FeatureType.FLOAT64,
                  new Aggregate(
                      Aggregate.MERCHANT_ID,
                      Aggregate.Function.COUNT,
                      Aggregate.NO_INPUT,
                      "7d",
                      7 * DAY_MILLIS))));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Example> payments = new ArrayList<>();
  private long nextTime;
  private long readRowCount;

  /** Adds payments, {@code intervalMillis} apart, and returns their profile. */
  private FeatureProfile addPayments(
      int count, long intervalMillis, Consumer<PredictionRecord> modify) {
    long startTime = nextTime;
    for (int index = 0; index < count; index++, nextTime += intervalMillis) {
      PredictionRecord record = new PredictionRecord(SCHEMA);
      record.eventTime = nextTime;
      record.setFloat64(AMOUNT, random.nextGaussian());
      record.setString(COUNTRY, "c" + index % 4);
      record.setBits(FLAG, index % 20 == 0 ? 0 : 1);
      modify.accept(record);
      payments.add(new Example(record.encode(), nextTime, 0, Outcome.UNLABELED, 1, 1));
    }
    return readProfile(startTime, 64_000_000);
  }

  private FeatureProfile addPayments(int count, Consumer<PredictionRecord> modify) {
    return addPayments(count, 1, modify);
  }

  private FeatureProfile readProfile(long fromTime, long maxValueCount) {
    return createReader(maxValueCount).readProfile(fromTime, nextTime).join();
  }

  private FeatureProfileReader createReader(long maxValueCount) {
    JoinReader join =
        (JoinReader)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {JoinReader.class},
                (_, _, arguments) -> openScan((JoinReader.ExampleQuery) arguments[0]));
    return new FeatureProfileReader(join, SCHEMA, 1, maxValueCount, ForkJoinPool.commonPool());
  }

  private Pages<ExampleColumns> openScan(JoinReader.ExampleQuery query) {
    Iterator<Example> rows =
        payments.stream()
            .filter(row -> row.eventTime() >= query.fromTime() && row.eventTime() < query.toTime())
            .iterator();
    return new Pages<>() {
      @Override
      public CompletableFuture<List<ExampleColumns>> readNext() {
        ExampleColumnsWriter writer =
            new ExampleColumnsWriter(ExampleColumns.Layout.of(SCHEMA, false));
        for (; rows.hasNext() && writer.getRecordCount() < 100; readRowCount++) {
          Example example = rows.next();
          writer.addOutcome(example);
          writer.addRecord(example.record());
        }
        return CompletableFuture.completedFuture(
            writer.getRecordCount() == 0 ? List.of() : List.of(writer.takeColumns()));
      }

      @Override
      public void close() {}
    };
  }

  private static double computeTerm(double share, double referenceShare) {
    return (share - referenceShare) * Math.log(share / referenceShare);
  }

  @Test
  void driftIsThePopulationStabilityIndexWithMissingAsABin() {
    FeatureProfile week =
        addPayments(
            8000,
            record -> {
              if (record.getString(COUNTRY).equals("c0")) {
                record.setMissing(COUNTRY);
              }
            });
    FeatureProfile period =
        addPayments(
            8000,
            record -> {
              record.setFloat64(AMOUNT, record.getNumber(AMOUNT) + 0.5);
              record.setBits(FLAG, record.getString(COUNTRY).equals("c0") ? 0 : 1);
              if (record.getString(COUNTRY).compareTo("c2") < 0) {
                record.setMissing(COUNTRY);
              }
            });
    assertThat(period.computeMissingShare(COUNTRY)).isEqualTo(0.5);
    assertThat(period.computeDrift(COUNTRY, week))
        .isCloseTo(computeTerm(0.5, 0.25) + computeTerm(1e-4, 0.25), within(1e-6));
    assertThat(period.computeDrift(FLAG, week))
        .isCloseTo(computeTerm(0.25, 0.05) + computeTerm(0.75, 0.95), within(1e-6));
    // Two normal distributions have the square of their distance, and deciles keep 96% of it.
    assertThat(period.computeDrift(AMOUNT, week)).isCloseTo(0.24, within(0.03));
    assertThat(week.computeDrift(AMOUNT, week)).isZero();
  }

  @Test
  void anEmptyPeriodHasNoStatistics() {
    FeatureProfile empty = addPayments(0, _ -> {});
    FeatureProfile period = addPayments(10, _ -> {});
    assertThat(empty.computeMissingShare(AMOUNT)).isNaN();
    assertThat(empty.computeDrift(AMOUNT, period)).isNaN();
    assertThat(period.computeDrift(AMOUNT, empty)).isNaN();
  }

  @Test
  void aLargePeriodIsSampledInProportionToItsPayments() {
    addPayments(20_000, 100, _ -> {});
    addPayments(80_000, 25, record -> record.setMissing(AMOUNT));
    readRowCount = 0;
    FeatureProfile period = readProfile(0, 36 * 6400);
    assertThat(period.computeMissingShare(AMOUNT)).isCloseTo(0.8, within(0.01));
    assertThat(period.countPayments()).isCloseTo(100_000, within(5000.0));
    assertThat(readRowCount).isLessThan(25_000);
  }

  @Test
  void warnsOfAFeatureThatIsMissingOrHasAnotherUnit() {
    FeatureProfile week = addPayments(5000, _ -> {});
    FeatureProfile period =
        addPayments(
            500,
            record -> {
              record.setFloat64(AMOUNT, 100 * record.getNumber(AMOUNT));
              record.setMissing(COUNTRY);
            });
    FeatureProfile empty = addPayments(0, _ -> {});
    assertThat(FeatureMonitor.checkFeature(AMOUNT, period, week, week).warning())
        .startsWith("feature_drift: the values of amount ");
    assertThat(FeatureMonitor.checkFeature(COUNTRY, period, week, empty).warning())
        .startsWith("feature_missing: country is missing in 100% ");
    assertThat(FeatureMonitor.checkFeature(FLAG, period, week, week).warning()).isNull();
  }

  @Test
  void doesNotWarnOfChanceOrOfAPeriodicFeature() {
    FeatureProfile week = addPayments(5000, _ -> {});
    for (int run = 0; run < 50; run++) {
      assertThat(
              FeatureMonitor.checkFeature(AMOUNT, addPayments(500, _ -> {}), week, week).warning())
          .isNull();
    }
    Consumer<PredictionRecord> setNight =
        record -> {
          record.setBits(FLAG, 0);
          record.setMissing(COUNTRY);
        };
    FeatureProfile night = addPayments(500, setNight);
    FeatureProfile earlierNight = addPayments(500, setNight);
    assertThat(FeatureMonitor.checkFeature(FLAG, night, week, earlierNight).warning()).isNull();
    assertThat(FeatureMonitor.checkFeature(COUNTRY, night, week, earlierNight).warning()).isNull();
  }

  @Test
  void doesNotWarnOfTheStationaryAggregateOfALargeMerchant() {
    // The merchant has 25% of the payments, and its weekly count varies by 1% within a week.
    List<Double> counts = List.of(9950.0, 9970.0, 9990.0, 10_010.0, 10_030.0, 10_050.0);
    DoubleFunction<Consumer<PredictionRecord>> setLargeCount =
        count ->
            record -> {
              boolean isLarge = random.nextInt(4) == 0;
              record.setMerchantId(isLarge ? "large" : "m" + random.nextInt(3000));
              record.setFloat64(MERCHANT_COUNT, isLarge ? count : random.nextGaussian());
            };
    FeatureProfile earlierHour = addPayments(500, setLargeCount.apply(counts.getFirst()));
    counts.forEach(count -> addPayments(2000, setLargeCount.apply(count)));
    FeatureProfile week = readProfile(0, 64_000_000);
    FeatureProfile hour = addPayments(500, setLargeCount.apply(counts.getLast()));

    assertThat(FeatureMonitor.checkFeature(MERCHANT_COUNT, hour, week, earlierHour).warning())
        .isNull();
  }

  /** Each merchant's count is redrawn daily around its own mean. Volumes follow a power law. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 30, 100, 1000})
  void doesNotWarnOfStationaryCountsAtAnyConcentration(int merchantCount) {
    for (int seed = 0; seed < 10; seed++) {
      payments.clear();
      double scale = Math.pow(3, seed);
      FeatureProfile firstDay = addMerchantCounts(merchantCount, scale);
      for (int day = 1; day < 7; day++) {
        addMerchantCounts(merchantCount, scale);
      }
      FeatureProfile week = readProfile(0, 64_000_000);
      FeatureProfile newestDay = addMerchantCounts(merchantCount, scale);

      assertThat(FeatureMonitor.checkFeature(MERCHANT_COUNT, newestDay, week, firstDay).warning())
          .as("seed %d", seed)
          .isNull();
    }
  }

  private FeatureProfile addMerchantCounts(int merchantCount, double maxMean) {
    long daySeed = random.nextLong();
    return addPayments(
        600,
        record -> {
          int merchant = (int) Math.pow(merchantCount + 1, random.nextDouble());
          double mean = maxMean / merchant;
          double count =
              new SplittableRandom(daySeed + merchant).nextGaussian(mean, Math.sqrt(mean));
          record.setMerchantId("m" + merchant);
          record.setFloat64(MERCHANT_COUNT, Math.max(0, Math.rint(count)));
        });
  }

  @Test
  void warnsOfTheAggregateOfManySmallKeys() {
    DoubleFunction<Consumer<PredictionRecord>> setCount =
        mean ->
            record -> {
              record.setMerchantId("m" + random.nextInt(10_000));
              record.setFloat64(MERCHANT_COUNT, random.nextGaussian(mean, 1));
            };
    FeatureProfile week = addPayments(5000, setCount.apply(0));
    FeatureProfile hour = addPayments(500, setCount.apply(0.8));

    assertThat(FeatureMonitor.checkFeature(MERCHANT_COUNT, hour, week, week).warning())
        .startsWith("feature_drift: the values of merchant_count ");
  }

  /** A payment arrives every 30 s, and its flag tells the day from the night. */
  @ParameterizedTest
  @CsvSource({"3, 2", "4, 2", "5, 3", "6, 2", "9, 3"})
  void aYoungClusterWarnsOnEveryDayOfAnOutageAndNotOfTheHour(int dayCount, int outageDayCount) {
    long endTime = dayCount * DAY_MILLIS + random.nextLong(DAY_MILLIS / 2);
    addPayments(
        (int) (endTime / 30_000),
        30_000,
        record -> {
          record.setBits(FLAG, 2 * nextTime / DAY_MILLIS % 2);
          if (nextTime > endTime - (outageDayCount - 0.5) * DAY_MILLIS) {
            record.setMissing(COUNTRY);
          }
        });
    FeatureProfileReader reader = createReader(64_000_000);
    long fromTime = endTime - DAY_MILLIS / 4;

    List<FeatureMonitor.Finding> findings =
        FeatureMonitor.checkProfile(
                reader,
                fromTime,
                endTime,
                reader.readProfile(fromTime, endTime).join(),
                reader.readProfile(fromTime - 7 * DAY_MILLIS, fromTime).join())
            .join();

    assertThat(findings.get(COUNTRY).warning()).startsWith("feature_missing");
    assertThat(findings.get(FLAG).warning()).isNull();
  }

  @Test
  void aStableIdHasNoDrift() {
    Consumer<PredictionRecord> setId = record -> record.setString(COUNTRY, "id" + nextTime);
    FeatureProfile week = addPayments(7000, setId);
    FeatureProfile period = addPayments(3000, setId);

    assertThat(period.computeDrift(COUNTRY, week)).isZero();
  }
}
