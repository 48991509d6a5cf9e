package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One minute of wall time is 6 days here, so an attempt is late after 60 days. */
class HeldClockAttemptTest {
  private final StoreFixture fixture = new StoreFixture();

  /** The first record's cut has the time {@code ORIGIN}, and the days count from there. */
  @ParameterizedTest
  @CsvSource({
    "6, 70, 70, true",
    "6, 70, 124, true",
    "6, 70, 125, false",
    "6, 6, 60, true",
    "6, 6, 61, false",
    "0, 70, 70, false"
  })
  void anAttemptIsLateOnlyAfterTheEarliestTimeThatItsFirstRecordAllows(
      int protocolVersion, int eventDay, int attemptDay, boolean isCarried) {
    long eventTime = ORIGIN + eventDay * DAY;
    PredictionRecord first = fixture.createRecord("pay", eventTime, 0, 1);
    PredictionRecord attempt = fixture.createRecord("pay", eventTime, 1, 2);
    fixture.applyCut(List.of(first));

    long time = ORIGIN + attemptDay * DAY;
    long[] frontiers = new long[fixture.frontiers.length];
    Arrays.fill(frontiers, Times.NONE);
    frontiers[0] = eventTime;
    PartitionStore store = fixture.stores.getFirst();
    store.beginCut(
        new CutSummary(
            ++fixture.cut,
            time + HOUR,
            frontiers,
            new double[frontiers.length],
            new long[0],
            0,
            SourceProgress.NONE,
            Expiry.NONE,
            0,
            protocolVersion),
        fixture.schema);
    byte[] entry =
        StoreFixture.encodeEntries(List.of(new StoreFixture.ScoredRecord(attempt, time)));
    store.applyEntries(entry, 0, entry.length);
    fixture.endCut();

    assertThat(fixture.readExamples(0).getFirst().record())
        .isEqualTo((isCarried ? attempt : first).encode());
  }

  /** An outage of 100 days precedes the attempt's cut, so its scorer may have logged it at once. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "61, 0, false", "0, 9, false"})
  void anAttemptOfAnUnconfirmedClockHasTheTimeOfThePreviousCut(
      int previousCutDay, int firstFinalizedCut, boolean isCarried) {
    fixture.firstFinalizedCut = firstFinalizedCut;
    PredictionRecord first = fixture.createRecord("pay", ORIGIN, 0, 1);
    PredictionRecord attempt = fixture.createRecord("pay", ORIGIN, 1, 2);
    fixture.applyCut(List.of(first));
    fixture.advanceTime(ORIGIN + previousCutDay * DAY);
    fixture.setTime(fixture.time + 100 * DAY);
    fixture.applyCut(List.of(new StoreFixture.ScoredRecord(attempt, Long.MAX_VALUE)));

    assertThat(fixture.readExamples(0).getFirst().record())
        .isEqualTo((isCarried ? attempt : first).encode());
  }

  /** The attempt precedes the first record in a cut that follows an outage of 100 days. */
  @ParameterizedTest
  @CsvSource({"59, true", "62, false", ", true"})
  void onlyAKnownTimeShowsThatARecordWasALateAttempt(Integer attemptDay, boolean isCarried) {
    PredictionRecord first = fixture.createRecord("pay", ORIGIN, 0, 1);
    PredictionRecord attempt = fixture.createRecord("pay", ORIGIN, 1, 2);
    fixture.applyCut(List.of());
    fixture.setTime(ORIGIN + 100 * DAY);
    fixture.applyCut(
        List.of(
            new StoreFixture.ScoredRecord(
                attempt, attemptDay == null ? Long.MAX_VALUE : ORIGIN + attemptDay * DAY),
            new StoreFixture.ScoredRecord(first, ORIGIN)));

    assertThat(fixture.readExamples(0).getFirst().record())
        .isEqualTo((isCarried ? attempt : first).encode());
  }

  @Test
  @ExpectedToFail(
      value = "core3-6: only a row's first record has a stored time",
      withExceptions = AssertionError.class)
  void noneOfTwoLateAttemptsIsCarried() {
    PredictionRecord first = fixture.createRecord("pay", ORIGIN, 0, 1);
    fixture.setTime(ORIGIN + 100 * DAY);
    fixture.applyCut(
        List.of(
            new StoreFixture.ScoredRecord(fixture.createRecord("pay", ORIGIN, 1, 2), fixture.time),
            new StoreFixture.ScoredRecord(fixture.createRecord("pay", ORIGIN, 2, 3), fixture.time),
            new StoreFixture.ScoredRecord(first, ORIGIN)));

    assertThat(fixture.readExamples(0).getFirst().record()).isEqualTo(first.encode());
  }
}
