package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.JoinReader.CountQuery;
import labeljoin.core.join.JoinReader.SampleQuery;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SampleTest {
  private static final int CUSTOMER = 0;
  private static final int CHARGEBACK = 2;
  private static final int ROW_COUNT = 20_000;
  private static final int FRAUD_PERIOD = 7;

  private final StoreFixture fixture = new StoreFixture();

  @Test
  void aLabelChangesWhenItsSourceWouldDeliverIt() {
    fixture.time = ORIGIN + 100 * DAY;
    fixture.applyCut(
        List.of(
            fixture.createRecord("pay", ORIGIN, 0, 1),
            createLabel("pay", CUSTOMER, ORIGIN + DAY, LabelValue.FRAUD),
            createLabel("pay", CHARGEBACK, ORIGIN + 20 * DAY, LabelValue.FRAUD),
            createLabel("pay", CHARGEBACK, ORIGIN + 70 * DAY, LabelValue.LEGIT)));

    assertThat(readSample(List.of(0L, 0L, 0L), ROW_COUNT, ROW_COUNT).getFirst().labelChangeTimes())
        .containsExactly(ORIGIN + DAY, ORIGIN + 70 * DAY);
    SampledPrediction lagging = readSample(List.of(30 * DAY, 0L, 0L), ROW_COUNT, 1).getFirst();
    assertThat(lagging.labelChangeTimes()).containsExactly(ORIGIN + 20 * DAY, ORIGIN + 70 * DAY);
    assertThat(lagging.lagMillis()).isEqualTo(30 * DAY);
  }

  @Test
  void aFraudAfterTheWindowChangesNoLabel() {
    fixture.time = ORIGIN + 100 * DAY;
    fixture.applyCut(
        List.of(
            fixture.createRecord("pay", ORIGIN, 0, 1),
            createLabel("pay", CUSTOMER, ORIGIN + 61 * DAY, LabelValue.FRAUD)));

    assertThat(readSample(List.of(), ROW_COUNT, 1).getFirst().labelChangeTimes()).isEmpty();
  }

  @Test
  void aDeclineAndAnUnknownChanceOfApprovalAreStopped() {
    PredictionRecord first = fixture.createRecord("retried", ORIGIN + 1, 0, 1);
    first.decision = Decisions.pack(false, 0.05f);
    PredictionRecord retry = fixture.createRecord("retried", ORIGIN + 1, 1, 2);
    retry.decision = Decisions.pack(true, 1);
    fixture.applyCut(
        List.of(
            fixture.createRecord("declined", ORIGIN, 0, 1),
            createLabel("declined", CUSTOMER, ORIGIN, LabelValue.DECLINED),
            first,
            retry,
            fixture.createRecord("approved", ORIGIN + 2, 0, 1)));

    assertThat(readSample(List.of(), ROW_COUNT, ROW_COUNT))
        .hasSize(3)
        .allMatch(row -> row.stopped() == (row.eventTime() != ORIGIN + 2));
  }

  @Test
  void weightsAddUpToThePeriodAtEveryLimit() {
    addTraffic();
    fixture.splitStore(0, HashRange.SLOT_COUNT / 4);
    int fraudCount = Math.ceilDiv(ROW_COUNT, FRAUD_PERIOD);

    assertThat(readSample(List.of(), 2 * ROW_COUNT, 2 * ROW_COUNT))
        .hasSize(ROW_COUNT)
        .allMatch(row -> row.weight() == 1);

    List<SampledPrediction> byHash = readSample(List.of(), 2 * ROW_COUNT, 2000);
    assertThat(listFrauds(byHash)).hasSize(fraudCount).allMatch(row -> row.weight() == 1);
    assertThat(byHash.size() - fraudCount).isBetween(1500, 2000);
    assertThat(sumWeights(byHash)).isCloseTo(ROW_COUNT, withinPercentage(7));

    List<SampledPrediction> byBlock = readSample(List.of(), ROW_COUNT / 5, ROW_COUNT);
    assertThat(byBlock.size()).isCloseTo(ROW_COUNT / 5, withinPercentage(7));
    assertThat(sumWeights(byBlock)).isCloseTo(ROW_COUNT, withinPercentage(7));
    assertThat(sumWeights(listFrauds(byBlock))).isCloseTo(fraudCount, withinPercentage(15));
  }

  /** Splits, erasures, retries, later cuts and, with odd seeds, cold blocks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void countsEqualThoseOfTheWholeSample(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    if (seed % 2 == 1) {
      fixture.enableColdStorage(2 * DAY);
    }
    addTraffic();
    fixture.splitStore(0, random);
    List<Object> entries = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      int index = random.nextInt(ROW_COUNT);
      entries.add(fixture.createRecord("p" + index, ORIGIN + index * MINUTE, 1, 2));
      entries.add(new StoreFixture.Erasure("p" + random.nextInt(ROW_COUNT)));
      entries.add(fixture.createRecord("late" + count, ORIGIN + index * MINUTE, 0, 1));
    }
    fixture.applyCut(entries);
    fixture.finishMaintenance(fixture.cut - 1);
    FeatureType[] types = fixture.schema.getTypes();
    var grouping = new Grouping(0, List.of(), List.of(1.0, 2.0));

    for (int run = 0; run < 10; run++) {
      long cut = fixture.cut - run % 2;
      long fromTime = ORIGIN + random.nextInt(-2000, ROW_COUNT) * MINUTE;
      long toTime = fromTime + random.nextInt(ROW_COUNT) * MINUTE;
      var query = new SampleQuery(cut, fromTime, toTime, 4, DAY, List.of(), 1_000_000, 1_000_000);
      List<SampledPrediction> rows = fixture.readAll(store -> store.readSample(query));
      long retriedCount =
          rows.stream()
              .filter(row -> new PredictionRecord(types).decode(row.record()).attempt == 1)
              .count();

      assertThat(countPredictions(CountQuery.ofTotal(cut, fromTime, toTime)))
          .containsExactly(rows.size());
      assertThat(countPredictions(new CountQuery(cut, fromTime, toTime, grouping, 1_000_000)))
          .containsExactly(rows.size() - retriedCount, retriedCount, 0);
    }
  }

  @Test
  void aTotalReadsOnlyThePeriodsEndsAndACountAboveItsLimitIsAbandoned() {
    addTraffic();
    long toTime = ORIGIN + (ROW_COUNT - 100) * MINUTE;
    var grouping = new Grouping(0, List.of(), List.of(1.0));

    assertThat(countPredictions(new CountQuery(fixture.cut, ORIGIN, toTime, null, 0)))
        .containsExactly(ROW_COUNT - 100);
    assertThat(readCounts(new CountQuery(fixture.cut, ORIGIN, toTime, grouping, 0)))
        .anyMatch(counts -> counts.length == 0);
  }

  @Test
  @ExpectedToFail(
      value = "quality-4b: a block that predates a split has no count by partition",
      withExceptions = AssertionError.class)
  void aTotalReadsOnlyThePeriodsEndsAfterASplit() {
    addTraffic();
    fixture.splitStore(0, new SplittableRandom(1));

    assertThat(readCounts(new CountQuery(fixture.cut, 0, Long.MAX_VALUE, null, 0)))
        .noneMatch(counts -> counts.length == 0);
  }

  private List<long[]> readCounts(CountQuery query) {
    return fixture.readAll(store -> store.countPredictions(query, fixture.schema.getTypes()));
  }

  private long[] countPredictions(CountQuery query) {
    long[] sums = new long[query.countGroups()];
    readCounts(query).forEach(counts -> Arrays.setAll(sums, group -> sums[group] + counts[group]));
    return sums;
  }

  /** Adds a payment a minute, from before the period until after it. */
  private void addTraffic() {
    fixture.time = ORIGIN + 30 * DAY;
    List<Object> entries = new ArrayList<>();
    for (int index = -1000; index < ROW_COUNT + 1000; index++) {
      long time = ORIGIN + index * MINUTE;
      entries.add(fixture.createRecord("p" + index, time, 0, 1));
      if (index % FRAUD_PERIOD == 0) {
        entries.add(createLabel("p" + index, CUSTOMER, time + DAY, LabelValue.FRAUD));
      }
    }
    fixture.applyCut(entries);
  }

  private List<SampledPrediction> readSample(List<Long> lags, long maxScannedCount, int size) {
    var query =
        new SampleQuery(
            fixture.cut,
            ORIGIN,
            ORIGIN + ROW_COUNT * MINUTE,
            4,
            60 * DAY,
            lags,
            maxScannedCount,
            size);
    return fixture.readAll(store -> store.readSample(query));
  }

  private static List<SampledPrediction> listFrauds(List<SampledPrediction> rows) {
    return rows.stream().filter(row -> row.labelChangeTimes().length > 0).toList();
  }

  private static double sumWeights(List<SampledPrediction> rows) {
    return rows.stream().mapToDouble(SampledPrediction::weight).sum();
  }

  private static LabelEvent createLabel(String id, int sourceIndex, long time, LabelValue value) {
    return new LabelEvent(id, time, 0, value, sourceIndex, 0);
  }
}
