package labeljoin.join.store;

import static labeljoin.core.record.LabelValue.DECLINED;
import static labeljoin.core.record.LabelValue.FRAUD;
import static labeljoin.core.record.LabelValue.LEGIT;
import static labeljoin.core.record.LabelValue.WITHDRAWN;
import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;

/** The join's rules, each with its expected result written out. */
class JoinScenarioTest {
  private static final int CUSTOMER = 0;
  private static final int CHARGEBACK = 2;
  private static final int LAST_WINDOW = 4;

  private StoreFixture fixture = new StoreFixture();

  @Test
  void heartbeatsAloneCloseEveryWindow() {
    fixture.applyCut(
        IntStream.range(0, 100).mapToObj(index -> createRecord("p" + index, ORIGIN)).toList());
    for (int window = 0; window <= LAST_WINDOW; window++) {
      long endTime = ORIGIN + fixture.config.windows().get(window).lengthMillis();
      fixture.advanceTime(endTime - 1);
      assertThat(fixture.readExamples(window)).isEmpty();
      fixture.advanceTime(endTime);
      assertThat(fixture.readExamples(window))
          .hasSize(100)
          .allMatch(example -> example.outcome().equals(Outcome.UNLABELED));
    }
  }

  @Test
  void aWindowIncludesItsEndInEveryBatching() {
    for (int cutMask = 0; cutMask < 1 << 6; cutMask++) {
      fixture = new StoreFixture();
      List<Object> batch = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        String id = "p" + index % 3;
        batch.add(
            index < 3
                ? createRecord(id, ORIGIN)
                : createLabel(id, ORIGIN + HOUR + index - 4, 0, FRAUD));
        if ((cutMask >> index & 1) != 0) {
          fixture.setTime(fixture.time + 20 * MINUTE);
          fixture.applyCut(batch);
          batch.clear();
        }
      }
      fixture.setTime(ORIGIN + 3 * HOUR);
      fixture.applyCut(batch);
      assertThat(Stream.of("p0", "p1", "p2").map(id -> getLabels(id).getFirst()))
          .containsExactly(1, 1, 0);
    }
  }

  @Test
  void aChargebackOnDay59GivesOnePositiveExample() {
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    fixture.setTime(ORIGIN + 59 * DAY);
    fixture.applyCut(List.of(createLabel("p", fixture.time, 0, FRAUD)));
    fixture.advanceTime(ORIGIN + 61 * DAY);

    assertThat(getLabels("p")).containsExactly(0, 0, 0, 0, 1);
    assertThat(readChanges()).hasSize(5).allMatch(example -> example.revision() == 1);
  }

  @Test
  void aLabelAtMinuteOneSurvivesMergesAndRestarts() {
    fixture.applyCut(
        List.of(createRecord("p", ORIGIN), createLabel("p", ORIGIN + MINUTE, 0, FRAUD)));
    for (int day = 1; day <= 60; day++) {
      fixture.setTime(ORIGIN + day * DAY);
      for (int index = 0; index < 50; index++) {
        String id = day + "-" + index;
        fixture.applyCut(
            List.of(createRecord(id, fixture.time), createLabel(id, fixture.time, 0, LEGIT)));
      }
      fixture.finishMaintenance(fixture.cut);
      fixture.reopenStore(0);
    }
    assertThat(getLabels("p")).containsExactly(1, 1, 1, 1, 1);
  }

  @Test
  void aRetryAfterTheWindowsClosedEmitsNothing() {
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    fixture.advanceTime(ORIGIN + 70 * DAY);
    fixture.reopenStore(0);
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));

    assertThat(readChanges()).hasSize(5).allMatch(example -> example.cut() == 2);
    assertThat(fixture.lookUp("p", fixture.cut).records()).hasSize(1);
  }

  @Test
  void aRetryOfAnExpiredPredictionIsNotANewPrediction() {
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    fixture.advanceTime(ORIGIN + 180 * DAY + HOUR);
    fixture.finishMaintenance(fixture.cut);
    fixture.applyCut(List.of(createRecord("p", ORIGIN + 2 * HOUR)));

    assertThat(fixture.readExamples(0)).isEmpty();
  }

  @Test
  void examplesCarryTheHighestAttemptAndEveryRecordIsKept() {
    PredictionRecord first = fixture.createRecord("p", ORIGIN, 0, 1);
    PredictionRecord tied = fixture.createRecord("p", ORIGIN, 0, 2);
    PredictionRecord higher = fixture.createRecord("p", ORIGIN + DAY, 1, 3);
    fixture.setTime(ORIGIN + DAY);
    fixture.applyCut(List.of(first, tied));
    assertThat(fixture.readExamples(0).getFirst().record()).isEqualTo(first.encode());
    fixture.applyCut(List.of(higher));

    Example example = fixture.readExamples(0).getFirst();
    assertThat(example.record()).isEqualTo(fixture.createRecord("p", ORIGIN, 1, 3).encode());
    assertThat(example.eventTime()).isEqualTo(ORIGIN);
    assertThat(example.revision()).isEqualTo(2);
    assertThat(fixture.lookUp("p", fixture.cut).records())
        .containsExactly(first.encode(), tied.encode(), higher.encode());
  }

  @Test
  void aReusedIdTakesTheLabelThatArrivedBeforeIt() {
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    fixture.setTime(ORIGIN + 70 * DAY);
    fixture.applyCut(List.of(createLabel("p", ORIGIN + 10 * DAY, 0, FRAUD)));
    assertThat(getLabels("p")).containsExactly(0, 0, 0, 1, 1);
    fixture.reopenStore(0);
    fixture.applyCut(List.of(createRecord("p", ORIGIN + 10 * DAY)));

    assertThat(getLabels("p")).containsExactly(0, 0, 0, 0, 0, 1, 1, 1, 1, 1);
  }

  @Test
  void identicalPaymentsWithCollidingHashesStayApart() {
    byte[] entries =
        StoreFixture.encodeEntries(
            List.of(
                createLabel("b", ORIGIN, 0, FRAUD),
                createRecord("a", ORIGIN),
                createRecord("b", ORIGIN),
                createLabel("c", ORIGIN, 0, FRAUD)));
    for (int offset = 0;
        offset < entries.length;
        offset += LogEntries.getEntryLength(entries, offset)) {
      Arrays.fill(
          entries,
          offset + LogEntries.HEADER_BYTES - Long.BYTES,
          offset + LogEntries.HEADER_BYTES,
          (byte) 1);
    }
    fixture.setTime(ORIGIN + HOUR);
    fixture.beginCut();
    fixture.stores.getFirst().applyEntries(entries, 0, entries.length);
    fixture.stores.getFirst().endCut();

    assertThat(fixture.readExamples(0))
        .extracting(
            example ->
                new PredictionRecord(fixture.schema).decode(example.record()).getRequestId()
                    + example.outcome().label())
        .containsExactlyInAnyOrder("a0", "b1");
    assertThat(fixture.getHeldLabelCount()).isEqualTo(1);
  }

  @Test
  void aWithdrawnLabelFallsBackToTheNextSourceAndLosesEveryTie() {
    fixture.setTime(ORIGIN + 61 * DAY);
    fixture.applyCut(
        List.of(
            createRecord("p", ORIGIN),
            new LabelEvent("p", ORIGIN + 2 * DAY, 0, FRAUD, CUSTOMER, 0),
            createLabel("p", ORIGIN + 3 * DAY, 0, LEGIT)));
    assertThat(getLabels("p")).containsExactly(0, 0, 0, 0, 0);

    fixture.applyCut(List.of(createLabel("p", ORIGIN + 40 * DAY, 0, WITHDRAWN)));
    assertThat(fixture.readExamples(2))
        .extracting(Example::outcome, Example::revision)
        .containsExactly(tuple(new Outcome(1, 1, CUSTOMER), 2));

    fixture.applyCut(List.of(createLabel("p", ORIGIN + 40 * DAY, 0, DECLINED)));
    assertThat(fixture.readExamples(2))
        .extracting(Example::outcome, Example::revision)
        .containsExactly(tuple(new Outcome(0, 0, CHARGEBACK), 3));
  }

  @Test
  void everyOrderOfADisputeEndsInOneLabel() {
    List<Object> entries =
        List.of(
            createRecord("p", ORIGIN),
            createLabel("p", ORIGIN + 2 * DAY, 0, FRAUD),
            createLabel("p", ORIGIN + 9 * DAY, 1, LEGIT),
            createLabel("p", ORIGIN + 9 * DAY, 1, FRAUD),
            new LabelEvent("p", ORIGIN + MINUTE, 0, DECLINED, CUSTOMER, 0));
    for (int permutation = 0; permutation < 120; permutation++) {
      fixture = new StoreFixture();
      fixture.setTime(ORIGIN + 61 * DAY);
      List<Object> remaining = new ArrayList<>(entries);
      for (int code = permutation; !remaining.isEmpty(); code /= remaining.size() + 1) {
        Object entry = remaining.remove(code % remaining.size());
        fixture.applyCut(List.of(entry, entry));
      }
      fixture.applyCut(entries);

      Outcome declined = new Outcome(0, 0, CUSTOMER);
      Outcome fraud = new Outcome(1, 1, CHARGEBACK);
      assertThat(fixture.findOwner("p").lookUp("p", fixture.cut).examples())
          .extracting(Example::outcome)
          .containsExactly(declined, declined, fraud, fraud, fraud);
      assertThat(fixture.getHeldLabelCount()).isZero();
    }
  }

  @Test
  void theTrainerSeesEachReversalAsOneChange() {
    fixture.setTime(ORIGIN + 61 * DAY);
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    List<LabelValue> values = List.of(FRAUD, LEGIT, FRAUD);
    for (int revision = 0; revision < values.size(); revision++) {
      fixture.applyCut(
          List.of(
              createLabel("p", ORIGIN + (40 + revision) * DAY, revision, values.get(revision))));
      var query =
          new TrainingQuery(fixture.cut - 1, fixture.cut, Long.MIN_VALUE, Long.MAX_VALUE, 20);
      List<TrainingChange> changes = fixture.readAll(store -> store.readTrainingChanges(query));

      int expectedLabel = values.get(revision) == FRAUD ? 1 : 0;
      assertThat(changes).hasSize(1);
      assertThat(changes.getFirst().before()[LAST_WINDOW].label()).isEqualTo(1 - expectedLabel);
      assertThat(changes.getFirst().after()[LAST_WINDOW].label()).isEqualTo(expectedLabel);
    }
    assertThat(fixture.readExamples(LAST_WINDOW)).extracting(Example::revision).containsExactly(4);
  }

  @Test
  void aHeldLabelBecomesUnmatchedAfterTheRetention() {
    LabelEvent label = createLabel("p", ORIGIN, 0, FRAUD);
    fixture.applyCut(List.of(label, label));
    fixture.advanceTime(ORIGIN + 180 * DAY);
    assertThat(fixture.getHeldLabelCount()).isEqualTo(1);
    assertThat(fixture.<LabelEvent>readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .isEmpty();
    assertThat(fixture.<LabelEvent>readAll(store -> store.readHeldLabels(fixture.cut)))
        .containsExactly(label);
    fixture.advanceTime(fixture.time + 1);
    assertThat(fixture.<LabelEvent>readAll(store -> store.readHeldLabels(fixture.cut))).isEmpty();

    assertThat(fixture.getHeldLabelCount()).isZero();
    assertThat(fixture.<LabelEvent>readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .containsExactly(label);
  }

  @Test
  void aRedeliveryInsideACutDoesNotHideAnUnmatchedLabel() {
    LabelEvent label = createLabel("p", ORIGIN, 0, FRAUD);
    fixture.applyCut(List.of(label));
    fixture.advanceTime(ORIGIN + 200 * DAY);
    fixture.setTime(ORIGIN + 400 * DAY);
    fixture.beginCut();
    fixture.applyEntries(List.of(label));

    assertThat(fixture.<LabelEvent>readAll(store -> store.readUnmatchedLabels(2)))
        .containsExactly(label);
  }

  @Test
  void aStoreCanStartAfterLostCuts() {
    fixture.cut = 1000;
    fixture.stores.set(
        0, PartitionStore.createEmpty(fixture.createOptions(HashRange.ALL), fixture.cut));
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(List.of(createRecord("p", ORIGIN)));
    fixture.reopenStore(0);

    assertThat(readChanges()).extracting(Example::cut).containsExactly(1001L);
  }

  private PredictionRecord createRecord(String requestId, long eventTime) {
    return fixture.createRecord(requestId, eventTime, 0, 12.5f);
  }

  private static LabelEvent createLabel(
      String requestId, long time, int revision, LabelValue value) {
    return new LabelEvent(requestId, time, revision, value, CHARGEBACK, 0);
  }

  private List<Integer> getLabels(String requestId) {
    return fixture.findOwner(requestId).lookUp(requestId, fixture.cut).examples().stream()
        .map(example -> example.outcome().label())
        .toList();
  }

  private List<Example> readChanges() {
    return fixture.stores.stream()
        .flatMap(store -> fixture.readChanges(store, 0, fixture.cut).stream())
        .toList();
  }
}
