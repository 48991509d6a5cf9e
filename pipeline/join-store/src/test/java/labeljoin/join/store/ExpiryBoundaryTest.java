package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Records, labels, examples and cuts that depend on something that has expired. */
class ExpiryBoundaryTest {
  private static final long RETENTION = 7 * DAY;

  private StoreFixture fixture = createFixture(1, 7, 7);

  private static StoreFixture createFixture(int speed, int retentionDays, int windowDays) {
    return new StoreFixture(
        ConfigParser.parse(
            """
            clock: {origin: 2026-01-01T00:00:00Z, speed: %d}
            features: [{name: amount, type: float32}]
            label_sources: [{name: issuer}]
            windows: [1h, %dd]
            retention: %dd
            dedupe_window: 24h
            """
                .formatted(speed, windowDays, retentionDays)),
        1024,
        4);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void anAttemptIsKeptUntilItsOwnExpiry(long arrivalOffset) {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION + arrivalOffset);
    PredictionRecord attempt = fixture.createRecord("pay", ORIGIN + 20 * HOUR, 1, 2);
    fixture.applyCut(List.of(attempt, attempt));
    advanceAndExpire(ORIGIN + RETENTION + 19 * HOUR);
    assertThat(fixture.lookUp("pay", fixture.cut).records()).containsExactly(attempt.encode());
    assertThat(fixture.lookUp("pay", fixture.cut).examples()).isEmpty();
    advanceAndExpire(ORIGIN + RETENTION + 21 * HOUR);
    assertThat(fixture.lookUp("pay", fixture.cut).records()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRedeliveredLabelOfAnExpiredPredictionLabelsNoLaterUse(boolean labelArrivesFirst) {
    LabelEvent label = createFraud("pay", ORIGIN + 3 * DAY);
    fixture.setTime(ORIGIN + 3 * DAY);
    fixture.applyCut(List.of(createPayment(ORIGIN), label));
    advanceAndExpire(ORIGIN + RETENTION + 2 * DAY);
    List<Object> entries = List.of(label, createPayment(ORIGIN + 8 * DAY));
    fixture.applyCut(labelArrivesFirst ? entries : entries.reversed());
    assertThat(listLabels()).containsExactly(0);
    fixture.applyCut(List.of(createFraud("pay", ORIGIN + 8 * DAY)));
    assertThat(listLabels()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThirdUseClaimsNoLabelThatPrecedesTheSecond(boolean labelArrivesFirst) {
    fixture.applyCut(List.of(createPayment(ORIGIN), createFraud("pay", ORIGIN)));
    advanceAndExpire(ORIGIN + 13 * DAY);
    List<Object> entries =
        List.of(createFraud("pay", ORIGIN + 12 * DAY), createPayment(ORIGIN + 13 * DAY));
    fixture.applyCut(labelArrivesFirst ? entries : entries.reversed());
    advanceAndExpire(ORIGIN + 18 * DAY);
    fixture.applyCut(List.of(createPayment(ORIGIN + 17 * DAY)));
    assertThat(listLabels()).containsExactly(0, 0);
  }

  @Test
  void theFirstLabelOfAnExpiredPredictionLabelsNoLaterUse() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION + 2 * DAY);
    fixture.applyCut(
        List.of(createPayment(ORIGIN + 8 * DAY), createFraud("pay", ORIGIN + 3 * DAY)));
    assertThat(listLabels()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLabelThatNamesAnExpiredPredictionLabelsNoLaterUse(boolean labelArrivesFirst) {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION + 2 * DAY);
    LabelEvent label =
        new LabelEvent(
            "pay", ORIGIN + 9 * DAY, 0, LabelValue.FRAUD, 0, 0, false, true, null, ORIGIN, false);
    List<Object> entries = List.of(label, createPayment(ORIGIN + 8 * DAY));
    fixture.applyCut(labelArrivesFirst ? entries : entries.reversed());
    assertThat(listLabels()).containsExactly(0);
    assertThat(getStore().getHeldLabelCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 1", "false, 1, 0", "true, 1, 1"})
  void aLabelPrecedesItsPredictionByAtMostTwoDaysFromTheUpgradeOn(
      boolean legacy, long excessMillis, int expectedLabel) {
    fixture.makesLegacyCuts = legacy;
    fixture.setTime(ORIGIN + DAY);
    fixture.applyCut(
        List.of(createPayment(ORIGIN), createFraud("pay", ORIGIN - 2 * DAY - excessMillis)));
    fixture.makesLegacyCuts = false;
    fixture.applyCut(List.of(createFraud("pay", ORIGIN - 2 * DAY - excessMillis)));
    assertThat(listLabels()).containsExactly(expectedLabel);
    assertThat(fixture.lookUp("pay", fixture.cut).labels()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {MINUTE, 30 * DAY, 1000 * DAY})
  void aFrontierThatArrivesAfterTheExpiryEmitsTheExampleWithItsLabel(long lagMillis) {
    fixture = createFixture(1, 60, 60);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + DAY);
    fixture.time = ORIGIN + 60 * DAY + lagMillis;
    fixture.applyCut(List.of());
    expireData();
    long afterCut = fixture.cut;
    assertThat(fixture.lookUp("pay", afterCut).records()).hasSize(1);
    assertThat(fixture.readChanges(getStore(), 0, afterCut)).hasSize(1);

    fixture.setTime(fixture.time);
    fixture.applyCut(List.of(createFraud("pay", ORIGIN + 6 * DAY)));
    var query = new TrainingQuery(afterCut, fixture.cut, Long.MIN_VALUE, Long.MAX_VALUE, 0);
    assertThat(fixture.readAll(store -> store.readTrainingChanges(query)))
        .extracting(change -> change.after()[1].label())
        .containsExactly(1);
    assertThat(
            Descriptions.sumActivity(
                fixture.readAll(store -> store.readActivity(afterCut, fixture.cut))))
        .containsEntry("examples 1", 1L);
    expireData();
    assertThat(fixture.readChanges(getStore(), afterCut, fixture.cut))
        .extracting(Example::windowIndex, example -> example.outcome().label())
        .containsExactly(tuple(1, 1));
    assertThat(fixture.readExamples(1)).hasSize(1);
    fixture.advanceTime(fixture.time + 30_000);
    assertThat(fixture.readExamples(1)).isEmpty();
    assertOverdueExampleIsReportedAsExpired(afterCut, fixture.cut);
  }

  @Test
  void aCutThatAnEarlierReleaseJoinedGetsNoFurtherExampleInItsReplay() {
    fixture.makesLegacyCuts = true;
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION - MINUTE);
    long afterCut = fixture.cut;
    getStore().setLastLegacyCut(afterCut + 1);
    fixture.setTime(ORIGIN + RETENTION + MINUTE);
    fixture.applyCut(
        List.of(createPayment(ORIGIN + HOUR), fixture.createRecord("later", ORIGIN + HOUR, 0, 1)));
    assertThat(fixture.readChanges(getStore(), afterCut, fixture.cut))
        .extracting(Example::eventTime, Example::windowIndex)
        .containsExactly(tuple(ORIGIN + HOUR, 0));

    fixture.reopenStore(0);
    fixture.makesLegacyCuts = false;
    fixture.advanceTime(ORIGIN + RETENTION + 2 * HOUR);
    assertThat(
            Descriptions.sumActivity(
                fixture.readAll(store -> store.readActivity(afterCut, fixture.cut))))
        .containsEntry("examples 0", 1L)
        .containsEntry("examples 1", 1L);
  }

  @Test
  void theCutsOfAnExpiryLagAreKeptForTheRetention() {
    long lagMillis = 6 * DAY;
    List<String> ids = IntStream.range(0, 200).mapToObj(index -> "pay-" + index).toList();
    fixture.advanceTime(ORIGIN);
    fixture.setTime(ORIGIN + lagMillis);
    long eventTime = fixture.time - 2 * HOUR;
    applyLaggingCut(
        lagMillis, ids.stream().map(id -> fixture.createRecord(id, eventTime, 0, 1)).toList());
    applyLaggingCut(lagMillis, ids.stream().map(id -> createFraud(id, eventTime)).toList());
    IntStream.range(0, 300).forEach(_ -> applyLaggingCut(lagMillis, List.of()));
    fixture.advanceTime(fixture.time);
    advanceAndExpire(fixture.time + 2 * DAY);
    assertThat(fixture.readChanges(getStore(), 1, 3)).hasSize(400);
    assertThat(fixture.readExamples(0))
        .hasSize(200)
        .extracting(Example::revision, Example::cut)
        .containsOnly(tuple(2, 3L));
  }

  @Test
  void aPredictionThatAnEarlierReleaseGaveUpDoesNotReturn() {
    fixture = createFixture(1, 180, 60);
    fixture.makesLegacyCuts = true;
    fixture.applyCut(
        List.of(createPayment(ORIGIN), fixture.createRecord("kept", ORIGIN + 2 * DAY, 0, 1)));
    fixture.time = ORIGIN + 179 * DAY;
    passDaysWithoutWatermarks(10);
    fixture.makesLegacyCuts = false;
    passDaysWithoutWatermarks(10);
    fixture.advanceTime(fixture.time);
    assertThat(fixture.readExamples(1))
        .extracting(Example::eventTime)
        .containsExactly(ORIGIN + 2 * DAY);
  }

  @Test
  void readsAndLabelsFollowTheExpiryTimeWhileDeletionLags() {
    LabelEvent unknown = createFraud("unknown", ORIGIN);
    fixture.applyCut(List.of(createPayment(ORIGIN), unknown));
    fixture.advanceTime(ORIGIN + RETENTION - HOUR);
    fixture.setTime(ORIGIN + RETENTION + HOUR);
    applyLaggingCut(2 * HOUR, List.of());
    applyLaggingCut(2 * HOUR, List.of(createFraud("pay", ORIGIN)));
    assertThat(listLabels()).containsExactly(1);
    assertThat(fixture.readChanges(getStore(), 0, fixture.cut)).hasSize(4);
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut)))
        .containsExactly(unknown);

    LabelEvent late = createFraud("pay", fixture.time);
    fixture.applyCut(List.of(late));
    assertThat(listLabels()).isEmpty();
    assertThat(fixture.readChanges(getStore(), 0, fixture.cut)).isEmpty();
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut))).containsExactly(late);
    assertThat(fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .containsExactly(unknown);
  }

  @Test
  void aLabelBecomesUnmatchedWhileAFrontierPostponesTheExpiry() {
    LabelEvent label = createFraud("unknown", ORIGIN);
    fixture.applyCut(List.of(label));
    passDaysWithoutWatermarks(8);
    assertThat(getStore().getHeldLabelCount()).isZero();
    assertThat(fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .containsExactly(label);
  }

  @Test
  void earlyLabelsOutlastAWrongStep() {
    fixture.setTime(ORIGIN + 2 * HOUR);
    fixture.applyCut(List.of(createFraud("before", ORIGIN)));
    fixture.time += 365 * DAY;
    applyLaggingCut(365 * DAY, List.of(createFraud("during", ORIGIN)));
    fixture.reopenStore(0);
    fixture.time -= 365 * DAY;
    fixture.applyCut(List.of(createFraud("after", ORIGIN)));
    assertThat(getStore().getHeldLabelCount()).isEqualTo(3);
    fixture.applyCut(
        Stream.of("before", "during", "after", "late")
            .map(id -> fixture.createRecord(id, ORIGIN, 0, 1))
            .toList());
    fixture.applyCut(List.of(createFraud("late", ORIGIN)));
    assertThat(listLabels()).containsExactly(1, 1, 1, 1);
    assertThat(getStore().getHeldLabelCount()).isZero();
  }

  @Test
  void aVisiblePaymentClaimsTheEarlyLabelThatAWrongStepMadeUnmatched() {
    fixture.setTime(ORIGIN + 2 * DAY);
    fixture.applyCut(List.of(createFraud("pay", ORIGIN)));
    fixture.time += 6 * DAY;
    applyLaggingCut(6 * DAY, List.of(createPayment(ORIGIN + DAY + HOUR)));
    fixture.time -= 6 * DAY;
    fixture.applyCut(List.of());

    assertThat(listLabels()).containsExactly(1);
    assertThat(getStore().getHeldLabelCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {30 * MINUTE, 2 * HOUR})
  void aPaymentClaimsNoUnmatchedLabelDuringAnExpiryLag(long lagMillis) {
    LabelEvent label = createFraud("pay", ORIGIN);
    fixture.applyCut(List.of(label));
    fixture.advanceTime(ORIGIN + RETENTION - HOUR);
    fixture.setTime(ORIGIN + RETENTION + HOUR);
    applyLaggingCut(lagMillis, List.of());
    boolean unmatched =
        fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)).contains(label);
    applyLaggingCut(lagMillis, List.of(createPayment(ORIGIN + DAY)));

    assertThat(unmatched).isEqualTo(lagMillis < HOUR);
    assertThat(listLabels()).containsExactly(unmatched ? 0 : 1);
    assertThat(fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .hasSize(unmatched ? 1 : 0);
  }

  @Test
  void aPaymentThatAWrongStepHidesClaimsItsEarlyLabel() {
    fixture.setTime(ORIGIN + 2 * HOUR);
    fixture.applyCut(List.of(createFraud("pay", ORIGIN)));
    fixture.time += 365 * DAY;
    applyLaggingCut(365 * DAY, List.of(createPayment(ORIGIN)));
    fixture.time -= 365 * DAY;
    fixture.applyCut(List.of());

    assertThat(listLabels()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void aLabelThatIsMatchedDuringAWrongStepIsNotHeldAfterItsCorrection(int labelCount) {
    fixture.setTime(ORIGIN + 2 * HOUR);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.time += 365 * DAY;
    LabelEvent earlyLabel = createFraud("unknown", ORIGIN);
    applyLaggingCut(365 * DAY, List.of(earlyLabel));
    applyLaggingCut(
        365 * DAY,
        IntStream.range(0, labelCount)
            .mapToObj(index -> createFraud("pay", ORIGIN + index))
            .toList());
    expireData();
    fixture.time -= 365 * DAY;
    fixture.applyCut(List.of());
    expireData();

    assertThat(listLabels()).containsExactly(1);
    assertThat(fixture.lookUp("pay", fixture.cut).labels()).hasSize(labelCount);
    assertThat(getStore().getHeldLabelCount()).isEqualTo(1);
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut)))
        .containsExactly(earlyLabel);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 400})
  void aFrontierEmitsTheExampleAfterAnyLag(int lagDays) {
    fixture = createFixture(1, 180, 60);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.time = ORIGIN + 179 * DAY;
    passDaysWithoutWatermarks(1 + lagDays);
    long afterCut = fixture.cut;
    fixture.setTime(fixture.time);
    fixture.applyCut(List.of(createFraud("pay", ORIGIN + 6 * DAY)));
    assertThat(fixture.readChanges(getStore(), afterCut, fixture.cut))
        .extracting(Example::windowIndex, example -> example.outcome().label())
        .containsExactlyInAnyOrder(tuple(0, 0), tuple(1, 1));
  }

  @Test
  void anEarlyLabelOutlivesTheEarlierUseThatItWasMatchedTo() {
    fixture.setTime(ORIGIN + 6 * DAY);
    fixture.applyCut(List.of(createPayment(ORIGIN), createFraud("pay", ORIGIN + 6 * DAY)));
    advanceAndExpire(ORIGIN + 11 * DAY);
    fixture.applyCut(
        List.of(createPayment(ORIGIN + 8 * DAY), createPayment(ORIGIN + 6 * DAY - MINUTE)));
    assertThat(fixture.readExamples(0))
        .extracting(Example::eventTime, example -> example.outcome().label())
        .containsExactlyInAnyOrder(tuple(ORIGIN + 8 * DAY, 0), tuple(ORIGIN + 6 * DAY - MINUTE, 1));
  }

  @Test
  void aReopenedStoreHidesAnExampleThatExpiredDuringItsOutage() {
    long cut = emitLateExample();
    fixture.reopenStore(0);
    assertThat(fixture.readChanges(getStore(), cut - 1, cut)).hasSize(1);
    fixture.advanceTime(fixture.time + RETENTION);
    assertOverdueExampleIsReportedAsExpired(cut - 1, cut);
  }

  private void assertOverdueExampleIsReportedAsExpired(long afterCut, long cut) {
    assertThat(fixture.readChanges(getStore(), 0, cut)).isEmpty();
    assertThatThrownBy(() -> fixture.readChanges(getStore(), afterCut, cut))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void aStalledJoinNeitherShowsNorDropsALateExample() {
    long cut = emitLateExample();
    LongFunction<List<ExampleColumns>> readChanges =
        clockTime ->
            StoreFixture.drainCursor(
                getStore()
                    .readExampleChanges(
                        cut - 1,
                        cut,
                        clockTime,
                        clockTime,
                        ChangeFilter.ALL,
                        fixture.getLayout(),
                        1024));
    assertThatThrownBy(() -> readChanges.apply(fixture.time + 1))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(readChanges.apply(fixture.time)).hasSize(1);
  }

  @Test
  void aSlowScanOmitsNoLateExample() {
    long cut = emitLateExample();
    Supplier<Cursor<ExampleColumns>> openScan =
        () -> getStore().readExampleChanges(cut - 1, cut, Shard.ALL, fixture.getLayout(), 1024);
    Cursor<ExampleColumns> first = openScan.get();
    Cursor<ExampleColumns> second = openScan.get();
    fixture.advanceTime(fixture.time + MINUTE);
    assertThat(StoreFixture.drainCursor(first)).hasSize(1);

    fixture.advanceTime(fixture.time + 2 * DAY);
    fixture.advanceTime(fixture.time + DAY);
    fixture.finishMaintenance(fixture.cut);
    assertThatThrownBy(() -> StoreFixture.drainCursor(second)).hasMessageContaining("expired");
  }

  @Test
  void aFrontierThatPostponesTheExpiryIsReported() {
    fixture = createFixture(1, 60, 60);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    passDaysWithoutWatermarks(60);
    assertThat(getStore().findPostponingWindow()).isNull();
    passDaysWithoutWatermarks(1);
    assertThat(getStore().findPostponingWindow()).isEqualTo("60d");
    passDaysWithoutWatermarks(40);
    assertThat(hasBlocks()).isTrue();

    fixture.advanceTime(fixture.time);
    assertThat(getStore().findPostponingWindow()).isNull();
    passDaysWithoutWatermarks(7);
    assertThat(hasBlocks()).isFalse();
  }

  /** The record's file also has a live row, so it must be rewritten, which takes the longest. */
  @ParameterizedTest
  @CsvSource({"1, 180, 60", "1, 30, 7", "8640, 6, 1", "1, 60, 60"})
  void aRecordIsErasedByTheDeadlineAtAnyRetention(int speed, int retentionDays, int windowDays) {
    fixture = createFixture(speed, retentionDays, windowDays);
    long retention = retentionDays * DAY;
    fixture.setTime(ORIGIN + retention / 2);
    fixture.applyCut(
        List.of(createPayment(ORIGIN), fixture.createRecord("live", ORIGIN + retention / 4, 0, 1)));
    // On a fast clock, the checkpoints and the deletion of files get 3 of the further 5 minutes.
    long deadline =
        ORIGIN + retention + Math.max(retention / 8, DAY + retention / 10) + 2 * MINUTE * speed;
    long stepMillis = retention / 512;
    while (fixture.time + stepMillis <= deadline) {
      fixture.advanceTime(fixture.time + stepMillis);
      // The trainer's checkpoint is up to 1/64 of the retention old.
      fixture.finishMaintenance(Math.max(0, fixture.cut - 8));
      getStore().writeCheckpoint();
    }
    assertThatThrownBy(() -> fixture.readAll(store -> store.readActivity(0, 1)))
        .hasMessageContaining("expired");
  }

  @Test
  @ExpectedToFail(
      value = "record-5: the join remembers only the expired uses of an id that had a label",
      withExceptions = AssertionError.class)
  void theFirstLabelOfAnExpiredPredictionLabelsNoUseOfTheNextDays() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION + 2 * DAY);
    long nextUseTime = ORIGIN + 8 * DAY;

    fixture.applyCut(
        List.of(createPayment(nextUseTime), createFraud("pay", nextUseTime - DAY - DAY / 4)));

    assertThat(listLabels()).containsExactly(0);
  }

  private void passDaysWithoutWatermarks(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      fixture.time += DAY;
      fixture.applyCut(List.of());
      expireData();
    }
  }

  private boolean hasBlocks() {
    return getStore().writeCheckpoint().files().stream()
        .anyMatch(file -> file.name().matches(".*\\.(blocks|tail)"));
  }

  /** Returns the cut that emits the example. */
  private long emitLateExample() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION - DAY);
    fixture.advanceTime(ORIGIN + RETENTION + MINUTE);
    return fixture.cut;
  }

  private void applyLaggingCut(long lagMillis, List<?> entries) {
    fixture.expiryLag = lagMillis;
    fixture.applyCut(entries);
    fixture.expiryLag = 0;
  }

  private void advanceAndExpire(long time) {
    fixture.advanceTime(time - MINUTE);
    fixture.advanceTime(time);
    expireData();
  }

  private void expireData() {
    for (int count = 0; count < 2; count++) {
      fixture.finishMaintenance(fixture.cut);
      fixture.reopenStore(0);
    }
  }

  private List<Integer> listLabels() {
    return fixture.readExamples(0).stream().map(example -> example.outcome().label()).toList();
  }

  private PartitionStore getStore() {
    return fixture.stores.getFirst();
  }

  private PredictionRecord createPayment(long eventTime) {
    return fixture.createRecord("pay", eventTime, 0, 1);
  }

  private static LabelEvent createFraud(String requestId, long labelTime) {
    return new LabelEvent(requestId, labelTime, 0, LabelValue.FRAUD, 0, 0);
  }
}
