package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges the answers of two copies that hold a key near 256 rows in different forms. */
class TwoCopiesTest {
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: amount, type: float32}]
              aggregates: [{name: count, key: merchant_id, function: count, window: 1d}]
              label_sources: [{name: issuer}]
              """)
          .initialSchema();
  private static final long REQUEST_TIME = 10_000;
  private static final long NEWER_CUT = 3;

  private IndexFixture newer = createCopy();
  private IndexFixture older = createCopy();
  private long olderCut = NEWER_CUT - 1;

  /** A merge has made the older copy build a tree, while the newer one still has a list. */
  @Test
  void aCopyThatLagsAnImportDoesNotOverrideTheListOfANewerOne() {
    importRows(newer, 0, 250, 1);
    newer.flushStore(false);
    importRows(newer, 250, 279, 2);
    newer.flushStore(false);
    importRows(older, 0, 268, 1);
    older.sweepStore();

    assertThat(countRows(REQUEST_TIME, null)).isEqualTo(279);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void aCopyThatLagsAnErasureDoesNotOverrideANewerOne(int rowCount) {
    importRows(newer, 0, rowCount, 1);
    importRows(older, 0, rowCount, 1);
    eraseRows(newer, rowCount, 2);

    assertThat(countRows(REQUEST_TIME, null)).isZero();
  }

  /** The join has deleted the erased records, so the rebuilt copy has no tombstones. */
  @Test
  void aLaggingCopyAddsOnlyRowsThatARebuiltOneMayLack() {
    importRows(older, 0, 10, 1);
    importRows(newer, 4, 10, NEWER_CUT);
    older.answerRequest(createRow("missed", 20, 0));
    importRows(older, 30, 31, NEWER_CUT + 1);

    assertThat(countRows(REQUEST_TIME, null)).isEqualTo(6 + 2);
  }

  @Test
  void theNewerCutDecidesWhicheverFormEachCopyHas() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      newer = createCopy();
      older = createCopy();
      int olderCount = random.nextInt(240, 290);
      int importedCount = olderCount + random.nextInt(30);
      int erasedCount = random.nextBoolean() ? 0 : random.nextInt(60);
      importRowsWithFlushes(older, 0, olderCount, 1, random);
      importRowsWithFlushes(newer, 0, olderCount, 1, random);
      importRowsWithFlushes(newer, olderCount, importedCount, 2, random);
      eraseRows(newer, erasedCount, 3);

      assertThat(countRows(REQUEST_TIME, null))
          .as("seed %d", seed)
          .isEqualTo(importedCount - erasedCount);
    }
  }

  /** Later requests have made the key large by the time that the witness gets the request. */
  @Test
  void aWitnessSuppliesTheRowsOfAKeyThatWasSmallAtTheRequestsTime() {
    for (int time = 0; time < 300; time++) {
      older.answerRequest(createRow("r" + time, time, 0));
      if (time < 120) {
        newer.answerRequest(createRow("r" + time, time, 0));
      }
    }

    assertThat(countRows(149, BitSet.valueOf(new long[] {1}))).isEqualTo(150);
  }

  @Test
  void aWitnessOmitsAKeyThatWasLargeAtTheRequestsTime() {
    importRows(older, 0, 300, 1);
    older.answerRequest(createRow("first", 300, 0));

    assertThat(
            older.writeAnswers(
                List.of(createRow("second", 300, 0)), BitSet.valueOf(new long[] {1})))
        .containsExactly(AnswerMerger.OMITTED);
  }

  @Test
  void valuesAreMissingIfTheOlderCopyMayHaveDeletedRowsOfTheWindow() {
    importRows(newer, 0, 10, 1);
    older.index.raiseMinRequestTime(REQUEST_TIME + 1);

    assertThat(countRows(REQUEST_TIME, null)).isNaN();
  }

  /** Only the older copy has the erased payments' rows from scorers, or a newer payment. */
  @Test
  void aKeyWithManyTombstonesIsExactOrMissing() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      newer = createCopy();
      older = createCopy();
      int erasedCount = random.nextInt(200, 2000);
      int rowCount = erasedCount + random.nextInt(200);
      int unjoinedCount = random.nextInt(2);
      int missedCount = random.nextInt(2);
      boolean isLagging = random.nextBoolean();
      importRowsWithFlushes(newer, 0, rowCount, 1, random);
      eraseRows(newer, erasedCount, NEWER_CUT);
      importRows(older, 0, unjoinedCount, 0);
      importRowsWithFlushes(older, unjoinedCount, rowCount, 1, random);
      importRows(older, rowCount, rowCount + missedCount, 0);
      olderCut = isLagging ? 1 : NEWER_CUT;
      eraseRows(older, isLagging ? 0 : erasedCount, NEWER_CUT);

      double count = countRows(REQUEST_TIME, null);

      // A lagging copy of a large key answers with values, so the newer copy's rows decide alone.
      boolean isOlderLarge = isLagging && rowCount + missedCount > 256;
      double expected = rowCount - erasedCount + (isOlderLarge ? 0 : missedCount);
      boolean mayBeMissing = isLagging && unjoinedCount + missedCount > 0;
      assertThat(count).as("seed %d", seed).isIn(expected, mayBeMissing ? Double.NaN : expected);
    }
  }

  /** Attempts with other keys have left the tombstones, of which the older copy lacks the last. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatOnlyOmittedTombstonesMayRemoveIsNeverCounted(boolean hasManyTombstones) {
    int removedCount = hasManyTombstones ? 1000 : 200;
    eraseRows(newer, removedCount, NEWER_CUT);
    eraseRows(older, removedCount - 1, 1);
    importRows(older, removedCount - 1, removedCount, 0);

    assertThat(countRows(REQUEST_TIME, null))
        .isEqualTo(Double.valueOf(hasManyTombstones ? Double.NaN : 0));
  }

  /** The older copy is a witness, unless {@code selected} is null. */
  private double countRows(long time, @Nullable BitSet selected) {
    List<KeyRows> requests = List.of(createRow("probe", time, 0));
    return newer.mergeAnswers(
            requests,
            newer.writeAnswers(requests, null),
            older.writeAnswers(requests, selected),
            NEWER_CUT,
            olderCut)
        .getFirst()[0];
  }

  private void importRowsWithFlushes(
      IndexFixture copy, int fromTime, int toTime, long cut, SplittableRandom random) {
    for (int time = fromTime; time < toTime; ) {
      int endTime = Math.min(toTime, time + 1 + random.nextInt(100));
      importRows(copy, time, endTime, cut);
      time = endTime;
      switch (random.nextInt(4)) {
        case 0 -> copy.sweepStore();
        case 1, 2 -> copy.flushStore(false);
        default -> {}
      }
    }
  }

  private void importRows(IndexFixture copy, int fromTime, int toTime, long cut) {
    for (int time = fromTime; time < toTime; time++) {
      copy.index.applyChange(createRow("r" + time, time, cut));
    }
  }

  private void eraseRows(IndexFixture copy, int rowCount, long cut) {
    for (int time = 0; time < rowCount; time++) {
      KeyRows change = createRow("r" + time, time, cut);
      long id = change.rows().getId(0);
      change.rows().removeRows(0, 1);
      change.rows().addRow(time, id, Integer.MAX_VALUE, cut, true);
      copy.index.applyChange(change);
    }
  }

  private KeyRows createRow(String requestId, long time, long cut) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId(requestId);
    record.setMerchantId("m");
    KeyRows change = Objects.requireNonNull(newer.series.createChange(record));
    newer.series.addPayment(change.rows(), record, time, 0, cut);
    return change;
  }

  private static IndexFixture createCopy() {
    return new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 0, 64 << 20);
  }
}
