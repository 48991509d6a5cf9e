package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;

/** State that is many times the store's memory budget. */
class LargeStateTest {
  private static final long MEMORY_BYTES = 256 << 10;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, MEMORY_BYTES, 512);

  @Test
  void seventyDaysInOneCutEqualSeventyDaysInMany() {
    StoreFixture catchUp = new StoreFixture(StoreFixture.CONFIG, MEMORY_BYTES / 16, 32);
    catchUp.setTime(ORIGIN + 70 * DAY);
    catchUp.beginCut();
    for (long hour = 1; hour <= 70 * 24; hour++) {
      List<Object> entries = createHour(hour, 30);
      fixture.setTime(ORIGIN + hour * HOUR);
      fixture.applyCut(entries);
      catchUp.applyEntries(entries);
    }
    catchUp.stores.getFirst().endCut();

    // Without any maintenance call, the writer has merged by itself.
    assertThat(catchUp.stores.getFirst().getFilesInUse()).hasSizeLessThan(200);
    assertThat(describeTraining(catchUp))
        .hasSizeGreaterThan(3000)
        .isEqualTo(describeTraining(fixture));
  }

  @Test
  void diskAndFileCountLevelOff() {
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (long hour = 1; hour <= 4 * 180 * 24; hour++) {
      fixture.setTime(ORIGIN + hour * HOUR);
      List<Object> entries = createHour(hour, 8);
      entries.add(new LabelEvent("unknown-" + hour, fixture.time, 0, LabelValue.LEGIT, 0, 0));
      fixture.applyCut(entries);
      fixture.finishMaintenance(fixture.cut - 1);
      if (hour % 24 == 0) {
        checkpoints.add(fixture.stores.getFirst().writeCheckpoint());
        fixture.deleteUnusedFiles();
      }
    }
    // Unmatched labels are listed for a second retention period, so the third is the first full
    // one.
    List<Checkpoint> third = checkpoints.subList(360, 540);
    List<Checkpoint> fourth = checkpoints.subList(540, 720);
    assertThat(findMaxBytes(fourth)).isLessThan(findMaxBytes(third) * 11 / 10);
    assertThat(fourth).allMatch(checkpoint -> checkpoint.files().size() < 120);
    assertThat(fixture.stores.getFirst().getPredictionCount()).isBetween(34_000L, 35_200L);
    // Every live hour but the last has had its one-hour window closed.
    assertThat(fixture.readExamples(0)).hasSize((180 * 24 - 1) * 8);
  }

  @Test
  void blockFilesGrowWithThePartition() {
    // A row takes a page of 1 KB, and a new file has at most 32 of them.
    StoreFixture large = new StoreFixture(StoreFixture.CONFIG, 4 << 10, 1);
    List<List<String>> fileNames = new ArrayList<>();
    for (int hour = 1; hour <= 50; hour++) {
      large.setTime(ORIGIN + hour * HOUR);
      large.applyCut(createHour(hour, 1000));
      large.finishMaintenance(0);
      large.deleteUnusedFiles();
      fileNames.add(
          large.disk.list(StoreFixture.DIRECTORY).stream()
              .filter(name -> name.endsWith(".blocks"))
              .toList());
    }
    assertThat(fileNames.get(49).size() - fileNames.get(29).size()).isLessThan(50);
    assertThat(fileNames.get(49)).hasSizeLessThan(300);
    assertThat(fileNames.get(49)).as("old files are not rewritten").containsAll(fileNames.get(19));
    large.reopenStore(0);
    assertThat(large.readExamples(0)).hasSize(49_000);
  }

  @Test
  void aCursorPlansOnlyTheBlocksNearItsPosition() {
    StoreFixture large = new StoreFixture(StoreFixture.CONFIG, 4 << 10, 1);
    large.setTime(ORIGIN + DAY);
    large.applyCut(
        IntStream.range(0, 10_000)
            .<Object>mapToObj(index -> large.createRecord("p" + index, ORIGIN + 1 + index, 0, 1))
            .toList());
    large.reopenStore(0);
    PartitionStore store = large.stores.getFirst();
    long readCount = large.getReadCount();

    var query = new ExampleQuery(0, 1, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    store
        .readExamples(query, large.getLayout(), StoreFixture.BATCH_BYTES)
        .readPage(new ArrayList<>());

    assertThat(large.getReadCount() - readCount)
        .isPositive()
        .isLessThan(store.getFilesInUse().size() / 10);

    // These revisions are in far more blocks than a plan holds.
    large.applyCut(
        IntStream.range(0, 1000)
            .<Object>mapToObj(
                index ->
                    new LabelEvent(
                        "p" + index * 7 % 10_000, ORIGIN + HOUR / 2, 0, LabelValue.FRAUD, 0, 0))
            .toList());
    assertThat(large.readChanges(store, 1, 2))
        .hasSize(1000)
        .allMatch(example -> example.revision() == 2);
  }

  @Test
  void aReopenedStoreSoonStopsProbingTheDiskForNewIds() {
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(createHour(1, 150_000));
    fixture.finishMaintenance(0);
    fixture.reopenStore(0);
    fixture.setTime(ORIGIN + 3 * HOUR);
    fixture.applyCut(createHour(2, 20));
    long readCount = fixture.getReadCount();
    fixture.applyCut(createHour(3, 200));

    assertThat(fixture.getReadCount() - readCount).isLessThan(30);
  }

  @Test
  void expiredRowsAreKeptUntilTheTrainerHasPassedThem() {
    fixture.setTime(ORIGIN + 61 * DAY);
    fixture.applyCut(createHour(1, 2000));
    List<String> expected = describeTraining(fixture);
    var query = new ExampleQuery(0, 1, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    Cursor<ExampleColumns> examples =
        fixture
            .stores
            .getFirst()
            .readExamples(query, fixture.getLayout(), StoreFixture.BATCH_BYTES);
    fixture.advanceTime(ORIGIN + 100 * DAY);
    fixture.advanceTime(ORIGIN + 400 * DAY);
    fixture.stores.getFirst().writeCheckpoint();
    fixture.finishMaintenance(0);
    assertThat(describeTraining(fixture)).isNotEmpty().isEqualTo(expected);
    fixture.finishMaintenance(3);
    assertThatThrownBy(() -> StoreFixture.drainCursor(examples))
        .hasMessageContaining("were erased");
    assertThatThrownBy(() -> describeTraining(fixture))
        .isInstanceOfSatisfying(
            ServiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void aStaleTrainingScanIsRefusedOnceOnlyTheAttemptsOfARowHaveExpired() {
    fixture.setTime(ORIGIN + 61 * DAY);
    fixture.applyCut(List.of());
    fixture.applyCut(
        List.of(
            fixture.createRecord("old", ORIGIN, 0, 1),
            fixture.createRecord("old", ORIGIN, 1, 2),
            fixture.createRecord("young", ORIGIN + 60 * DAY, 0, 1)));
    var query = new TrainingQuery(1, 2, Long.MIN_VALUE, Long.MAX_VALUE, 0);
    fixture.finishMaintenance(fixture.cut);
    fixture.advanceTime(ORIGIN + 180 * DAY + fixture.config.dedupeWindowMillis() + HOUR);
    fixture.finishMaintenance(fixture.cut);

    assertThatThrownBy(() -> fixture.readAll(store -> store.readTrainingChanges(query)))
        .isInstanceOfSatisfying(
            ServiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void aStaleTrainingScanIsCompleteUntilItIsRefused() {
    fixture.setTime(ORIGIN + 61 * DAY);
    fixture.applyCut(List.of());
    fixture.applyCut(
        List.of(
            fixture.createRecord("old", ORIGIN, 0, 1),
            fixture.createRecord("old", ORIGIN, 1, 2),
            fixture.createRecord("young", ORIGIN + 60 * DAY, 0, 1)));
    var query = new TrainingQuery(1, 2, Long.MIN_VALUE, Long.MAX_VALUE, 0);
    fixture.finishMaintenance(fixture.cut);
    List<String> expected =
        fixture.readAll(store -> store.readTrainingChanges(query)).stream()
            .map(Descriptions::describe)
            .toList();
    assertThat(expected).hasSize(2);

    assertThatThrownBy(
            () -> {
              for (long age = 180 * DAY + HOUR; age < 200 * DAY; age += HOUR) {
                fixture.advanceTime(ORIGIN + age);
                fixture.finishMaintenance(fixture.cut);
                assertThat(fixture.readAll(store -> store.readTrainingChanges(query)))
                    .map(Descriptions::describe)
                    .containsExactlyInAnyOrderElementsOf(expected);
              }
            })
        .isInstanceOfSatisfying(
            ServiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void heldLabelsStayOnDiskUntilTheyAreClaimed() {
    int labelCount = 100_000;
    for (int first = 0; first < labelCount; first += 1000) {
      fixture.applyCut(
          IntStream.range(first, first + 1000)
              .mapToObj(index -> new LabelEvent("p" + index, ORIGIN, 0, LabelValue.FRAUD, 0, 0))
              .toList());
      fixture.finishMaintenance(0);
    }
    fixture.splitStore(0, new SplittableRandom(1));
    assertThat(fixture.getHeldLabelCount()).isEqualTo(labelCount);
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(
        IntStream.range(0, 5000)
            .mapToObj(index -> fixture.createRecord("p" + 20 * index, ORIGIN, 0, 1))
            .toList());

    assertThat(fixture.readExamples(0))
        .hasSize(5000)
        .allMatch(example -> example.outcome().label() == 1);
    assertThat(fixture.getHeldLabelCount()).isEqualTo(labelCount - 5000);
    fixture.advanceTime(ORIGIN + 181 * DAY);
    assertThat(fixture.getHeldLabelCount()).isZero();
    assertThat(fixture.<LabelEvent>readAll(store -> store.readUnmatchedLabels(fixture.cut)))
        .hasSize(labelCount - 5000);
  }

  @Test
  void oneIdTakesAWholeBatchOfEventsAndRecords() {
    IntFunction<LabelEvent> createLabel =
        index -> new LabelEvent("p", ORIGIN, index, LabelValue.values()[index % 3], 0, 0);
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(IntStream.range(0, 25_000).mapToObj(createLabel).toList());
    fixture.applyCut(
        IntStream.range(0, 10_000)
            .mapToObj(index -> fixture.createRecord("p", ORIGIN, 0, index))
            .toList());
    fixture.applyCut(IntStream.rangeClosed(0, 50_000).mapToObj(createLabel).toList());

    JoinReader.History history = fixture.stores.getFirst().lookUp("p", fixture.cut);
    assertThat(history.labels()).hasSize(50_001);
    assertThat(history.records()).hasSize(10_000);
    assertThat(history.examples())
        .extracting(Example::outcome)
        .containsExactly(new Outcome(1, 1, 0));
  }

  /** Returns one hour's predictions, and a label for one that is up to 40 days old. */
  private List<Object> createHour(long hour, int predictionCount) {
    long time = ORIGIN + hour * HOUR;
    List<Object> entries = new ArrayList<>();
    for (int index = 0; index < predictionCount; index++) {
      entries.add(fixture.createRecord(hour + "-" + index, time - 1 - index, 0, index));
    }
    entries.add(new LabelEvent((hour - hour * 31 % 960) + "-0", time, 0, LabelValue.FRAUD, 1, 0));
    return entries;
  }

  private static List<String> describeTraining(StoreFixture source) {
    var query = new TrainingQuery(0, source.cut, Long.MIN_VALUE, Long.MAX_VALUE, 4);
    return source.readAll(store -> store.readTrainingChanges(query)).stream()
        .map(Descriptions::describe)
        .sorted()
        .toList();
  }

  private static long findMaxBytes(List<Checkpoint> checkpoints) {
    return checkpoints.stream()
        .mapToLong(checkpoint -> checkpoint.files().stream().mapToLong(StoreFile::size).sum())
        .max()
        .orElseThrow();
  }
}
