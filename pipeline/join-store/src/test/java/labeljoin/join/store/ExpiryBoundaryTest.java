package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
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
  @ExpectedToFail(
      value = "join-1b: nothing is known of an expired prediction that never had a label",
      withExceptions = AssertionError.class)
  void theFirstLabelOfAnExpiredPredictionLabelsNoLaterUse() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    advanceAndExpire(ORIGIN + RETENTION + 2 * DAY);
    fixture.applyCut(
        List.of(createPayment(ORIGIN + 8 * DAY), createFraud("pay", ORIGIN + 3 * DAY)));
    assertThat(listLabels()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {MINUTE, 30 * DAY})
  void aFrontierThatArrivesAfterTheExpiryEmitsTheExampleWithItsLabel(long lagMillis) {
    fixture = createFixture(1, 60, 60);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + DAY);
    fixture.time = ORIGIN + 60 * DAY + lagMillis;
    fixture.applyCut(List.of());
    expireData();
    long afterCut = fixture.cut;
    assertThat(fixture.lookUp("pay", afterCut).records()).isEmpty();
    assertThat(fixture.readChanges(getStore(), 0, afterCut)).isEmpty();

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
    fixture.advanceTime(fixture.time + 30_000);
    assertThat(fixture.readChanges(getStore(), afterCut, fixture.cut)).isEmpty();
  }

  @Test
  void aCutThatAnEarlierReleaseJoinedGetsNoFurtherExampleInItsReplay() {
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
  void aPredictionThatExpiresDuringAnOutageLeavesTheChangeFeed() {
    fixture.setTime(ORIGIN + DAY);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    long outageMillis = 30 * DAY;
    getStore()
        .beginCut(
            new CutSummary(
                ++fixture.cut,
                fixture.time + outageMillis,
                fixture.frontiers,
                new double[2],
                new long[] {fixture.time},
                outageMillis - MINUTE),
            fixture.schema);
    fixture.endCut();
    assertThatThrownBy(() -> fixture.readChanges(getStore(), 0, fixture.cut))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(fixture.readChanges(getStore(), 1, fixture.cut)).isEmpty();

    fixture.time += outageMillis;
    applyLaggingCut(outageMillis - MINUTE, List.of());
    assertThat(fixture.readChanges(getStore(), 0, fixture.cut)).isEmpty();
  }

  @Test
  void theFeedHasALateExampleDuringAnExpiryLag() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + RETENTION - HOUR);
    fixture.setTime(ORIGIN + RETENTION + MINUTE);
    applyLaggingCut(HOUR + MINUTE, List.of());
    assertThat(fixture.readChanges(getStore(), 2, 3))
        .extracting(Example::windowIndex)
        .containsExactly(1);
  }

  @Test
  void aLabelOfAPaymentThatExpiredInAnOutageIsHeld() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + RETENTION - HOUR);
    fixture.setTime(ORIGIN + RETENTION + HOUR);
    LabelEvent label = createFraud("pay", fixture.time);
    applyLaggingCut(2 * HOUR, List.of(label));
    assertThat(fixture.lookUp("pay", fixture.cut).labels()).containsExactly(label);
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut))).containsExactly(label);
  }

  @Test
  void aHeldLabelBecomesUnmatchedDuringAnExpiryLag() {
    LabelEvent label = createFraud("unknown", ORIGIN);
    fixture.applyCut(List.of(label));
    fixture.setTime(ORIGIN + RETENTION - HOUR);
    fixture.applyCut(List.of(createFraud("recent", fixture.time)));
    fixture.setTime(ORIGIN + RETENTION + HOUR);
    for (long lagMillis : new long[] {2 * HOUR, 2 * HOUR, 0}) {
      applyLaggingCut(lagMillis, List.of());
      fixture.reopenStore(0);
      assertThat(getStore().getHeldLabelCount()).isEqualTo(1);
      assertThat(fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)))
          .containsExactly(label);
    }
  }

  @Test
  void earlyLabelsOutlastAWrongStepThatAWatermarkCorroborated() {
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
  void aLabelIsHeldByTheClockOnceAWatermarkHasPassedTheOutage() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + RETENTION - 3 * HOUR);
    fixture.setTime(ORIGIN + RETENTION - HOUR);
    applyLaggingCut(2 * HOUR, List.of());
    getStore()
        .beginCut(
            new CutSummary(
                ++fixture.cut,
                ORIGIN + RETENTION + MINUTE,
                fixture.frontiers.clone(),
                new double[2],
                new long[] {fixture.time},
                2 * HOUR),
            fixture.schema);
    LabelEvent label = createFraud("pay", ORIGIN + RETENTION);
    fixture.applyEntries(List.of(label));
    fixture.endCut();
    assertThat(fixture.lookUp("pay", fixture.cut).labels()).containsExactly(label);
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

  @Test
  @ExpectedToFail(
      value = "join-45: claims go by the time of deletion, since a step of the clock may be undone",
      withExceptions = AssertionError.class)
  void aPaymentClaimsNoUnmatchedLabelDuringAnExpiryLag() {
    LabelEvent label = createFraud("pay", ORIGIN);
    fixture.applyCut(List.of(label));
    fixture.advanceTime(ORIGIN + RETENTION - HOUR);
    fixture.setTime(ORIGIN + RETENTION + HOUR);
    applyLaggingCut(2 * HOUR, List.of());
    applyLaggingCut(2 * HOUR, List.of(createPayment(fixture.time - 2 * HOUR)));

    assertThat(listLabels()).containsExactly(0);
    assertThat(fixture.readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .containsExactly(label);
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

  @Test
  void aLabelOfAPaymentThatExpiredBeforeASecondOutageIsHeld() {
    fixture.applyCut(List.of(createPayment(ORIGIN), createFraud("unknown", ORIGIN)));
    fixture.advanceTime(ORIGIN + RETENTION - 3 * HOUR);
    fixture.setTime(ORIGIN + RETENTION - HOUR);
    applyLaggingCut(2 * HOUR, List.of());
    // The payment expires, and the label of "unknown" becomes unmatched.
    applyCutWithoutNewWatermark(ORIGIN + RETENTION + MINUTE, 2 * HOUR, List.of());
    LabelEvent label = createFraud("pay", ORIGIN + RETENTION);
    applyCutWithoutNewWatermark(ORIGIN + RETENTION + MINUTE + 2 * HOUR, 4 * HOUR, List.of(label));
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut))).containsExactly(label);
  }

  @Test
  void withTheDefaultsAnExpiredRecordWaitsEightDaysForItsExample() {
    assertExampleIsEmittedAfterExpiry(8);
  }

  @Test
  @ExpectedToFail(
      value = "erasure-3: a record is erased on time even if a frontier has not reached it",
      withExceptions = AssertionError.class)
  void aFrontierEmitsTheExampleAfterAnyLag() {
    assertExampleIsEmittedAfterExpiry(9);
  }

  private void assertExampleIsEmittedAfterExpiry(int lagDays) {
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
  void aLateExampleStaysInTheFeedUntilItsCutHasBeenJoinedForAWhile() {
    long cut = emitLateExample();
    getStore().recordJoinedCut(cut - 1, 0);
    // Another partition is down for a minute.
    IntStream.range(0, 60).forEach(_ -> fixture.advanceTime(fixture.time + 1000));
    for (int second = 60; second < 75; second++) {
      getStore().recordJoinedCut(fixture.cut, 1000L * second);
      assertThat(fixture.readChanges(getStore(), cut - 1, cut)).hasSize(1);
      fixture.advanceTime(fixture.time + 1000);
      fixture.finishMaintenance(fixture.cut);
    }
    getStore().recordJoinedCut(fixture.cut, 75_000);
    assertThat(fixture.readChanges(getStore(), cut - 1, cut)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "core-102: a store that opens does not know which cuts were readable before",
      withExceptions = AssertionError.class)
  void aReopenedStoreHidesAnExampleThatExpiredDuringItsOutage() {
    fixture.setTime(ORIGIN);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    fixture.advanceTime(ORIGIN + HOUR);
    long cut = fixture.cut;
    getStore().recordJoinedCut(cut, 0);
    if (fixture.readChanges(getStore(), cut - 1, cut).size() != 1) {
      throw new IllegalStateException("cut " + cut + " has emitted no example");
    }

    fixture.reopenStore(0);
    getStore().recordJoinedCut(cut, RETENTION);
    fixture.advanceTime(ORIGIN + RETENTION + MINUTE);
    getStore().recordJoinedCut(fixture.cut, RETENTION + 1000);

    assertThat(fixture.readChanges(getStore(), cut - 1, cut)).isEmpty();
  }

  @Test
  void aStalledJoinNeitherShowsNorDropsALateExample() {
    long cut = emitLateExample();
    Supplier<List<ExampleColumns>> readChanges =
        () ->
            StoreFixture.drainCursor(
                getStore()
                    .readExampleChanges(
                        cut - 1,
                        cut,
                        ORIGIN + 1,
                        ORIGIN + 1,
                        ChangeFilter.ALL,
                        fixture.getLayout(),
                        1024));
    getStore().recordJoinedCut(cut, 0);
    assertThat(readChanges.get()).hasSize(1);
    getStore().recordJoinedCut(cut, 15_000);
    assertThatThrownBy(readChanges::get).hasMessageContaining("the join is stalled");
    fixture.advanceTime(fixture.time + MINUTE);
    getStore().recordJoinedCut(fixture.cut, MINUTE);
    assertThat(readChanges.get()).hasSize(1);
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
    fixture.advanceTime(fixture.time + MINUTE);
    fixture.finishMaintenance(fixture.cut);
    assertThatThrownBy(() -> StoreFixture.drainCursor(second)).hasMessageContaining("expired");
  }

  @Test
  void aFrontierThatStandsStillIsReportedAndKeepsNoRecordForEver() {
    fixture = createFixture(1, 60, 60);
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    passDaysWithoutWatermarks(74);
    assertThat(getStore().findOverdueWindow()).isNull();
    passDaysWithoutWatermarks(2);
    assertThat(getStore().findOverdueWindow()).isEqualTo("60d");
    assertThat(hasBlocks()).isTrue();

    passDaysWithoutWatermarks(17);
    assertThat(hasBlocks()).isFalse();
    assertThat(getStore().findOverdueWindow()).isEqualTo("60d");
    long afterCut = fixture.cut;
    fixture.advanceTime(fixture.time);
    assertThat(getStore().findOverdueWindow()).isNull();
    var query = new TrainingQuery(afterCut, fixture.cut, Long.MIN_VALUE, Long.MAX_VALUE, 0);
    assertThat(fixture.readAll(store -> store.readTrainingChanges(query))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 180, 60", "1, 30, 7", "8640, 6, 1"})
  void aFrontierThatStandsStillDoesNotPostponeTheErasure(
      int speed, int retentionDays, int windowDays) {
    assertErasedOnTime(speed, retentionDays, windowDays);
  }

  @Test
  @ExpectedToFail(
      value = "erasure-2: a record waits for its example for 1.5 times the longest window",
      withExceptions = AssertionError.class)
  void aRetentionNearTheLongestWindowDoesNotPostponeTheErasure() {
    assertErasedOnTime(1, 60, 60);
  }

  /** The record's file also has a live row, so it must be rewritten, which takes the longest. */
  private void assertErasedOnTime(int speed, int retentionDays, int windowDays) {
    fixture = createFixture(speed, retentionDays, windowDays);
    long retention = retentionDays * DAY;
    fixture.setTime(ORIGIN + windowDays * DAY / 2);
    fixture.time = ORIGIN + retention / 2;
    fixture.applyCut(
        List.of(createPayment(ORIGIN), fixture.createRecord("live", ORIGIN + retention / 4, 0, 1)));
    // On a fast clock, the checkpoints and the deletion of files get 3 of the further 5 minutes.
    long deadline =
        ORIGIN + retention + Math.max(retention / 8, DAY + retention / 10) + 2 * MINUTE * speed;
    long stepMillis = retention / 512;
    while (fixture.time + stepMillis <= deadline) {
      fixture.time += stepMillis;
      fixture.applyCut(List.of());
      // The trainer's checkpoint is up to 1/64 of the retention old.
      fixture.finishMaintenance(Math.max(0, fixture.cut - 8));
      getStore().writeCheckpoint();
    }
    assertThatThrownBy(() -> fixture.readAll(store -> store.readActivity(0, 1)))
        .hasMessageContaining("expired");
  }

  @Test
  @ExpectedToFail(
      value = "K43: the join keeps what no trainer has read",
      withExceptions = AssertionError.class)
  void anExpiredRecordIsErasedWithoutATrainer() {
    fixture.applyCut(List.of(createPayment(ORIGIN)));
    for (int count = 0; count < 3; count++) {
      fixture.advanceTime(fixture.time + 100 * DAY);
      fixture.finishMaintenance(0);
      fixture.reopenStore(0);
    }
    assertThat(hasBlocks()).isFalse();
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

  @Test
  void aWatermarkPastTheOutageSettlesTheFeedAlthoughItTrailsTheClock() {
    fixture.setTime(ORIGIN + DAY);
    fixture.applyCut(List.of(createPayment(ORIGIN), createPayment(ORIGIN + 2 * DAY)));
    fixture.advanceTime(ORIGIN + 3 * DAY);
    fixture.time = ORIGIN + RETENTION - HOUR;
    for (long watermark : new long[] {ORIGIN, fixture.time}) {
      getStore()
          .beginCut(
              new CutSummary(
                  ++fixture.cut,
                  fixture.time,
                  fixture.frontiers,
                  new double[2],
                  new long[] {watermark},
                  DAY),
              fixture.schema);
      fixture.endCut();
      fixture.time += 2 * HOUR;
    }
    assertThat(fixture.readChanges(getStore(), 0, fixture.cut))
        .extracting(Example::eventTime)
        .containsExactly(ORIGIN + 2 * DAY);
  }

  private void applyLaggingCut(long lagMillis, List<?> entries) {
    getStore()
        .beginCut(
            new CutSummary(
                ++fixture.cut,
                fixture.time,
                fixture.frontiers.clone(),
                new double[2],
                new long[] {fixture.time},
                lagMillis),
            fixture.schema);
    fixture.applyEntries(entries);
    fixture.endCut();
  }

  private void applyCutWithoutNewWatermark(long time, long lagMillis, List<?> entries) {
    long[] watermarks = {fixture.time};
    var summary =
        new CutSummary(
            ++fixture.cut, time, fixture.frontiers.clone(), new double[2], watermarks, lagMillis);
    getStore().beginCut(summary, fixture.schema);
    fixture.applyEntries(entries);
    fixture.endCut();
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
