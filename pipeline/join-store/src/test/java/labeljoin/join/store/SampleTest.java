package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.join.JoinReader.SampleQuery;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;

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
