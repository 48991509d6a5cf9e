package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.testkit.SimulatedBucket;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a store asks of the bucket, which answers in 30 to 37 ms. */
class ColdBlocksTest {
  private static final int ROW_COUNT = 20_000;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 64);
  private final SimulatedBucket bucket = fixture.simulator.getBucket();

  @BeforeEach
  void moveRowsToTheBucket() {
    fixture.enableColdStorage(2 * DAY);
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> fixture.createRecord("p" + index, ORIGIN + index, 0, index))
            .toList());
    advanceDays(10);
  }

  @Test
  void aLookUpIsOneReadAndAnUnknownIdNone() {
    assertThat(writeCheckpoint().files()).noneMatch(file -> file.name().endsWith(".blocks"));
    assertThat(
            countReads(() -> assertThat(fixture.lookUp("p123", fixture.cut).records()).hasSize(1)))
        .isOne();
    assertThat(countReads(() -> fixture.lookUp("unknown", fixture.cut))).isZero();
  }

  @Test
  void theReadsOfLateLabelsOverlapAndShareBlocks() {
    List<LabelEvent> labels =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new LabelEvent(
                        "p" + index * 7919 % ROW_COUNT, ORIGIN + DAY, 0, LabelValue.FRAUD, 0, 0))
            .toList();
    long startMillis = readIdleClock();

    assertThat(countReads(() -> fixture.applyCut(labels))).isBetween(300L, ROW_COUNT / 64 + 2L);

    assertThat(fixture.simulator.getNowMillis() - startMillis).isLessThan(150);
    assertThat(fixture.readExamples(2))
        .filteredOn(example -> example.outcome().label() == 1)
        .hasSize(2000);
  }

  @Test
  void aLateLabelReadsOnlyItsMiniblockUnlessManyShareTheBlock() {
    StoreFixture large = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 4096);
    large.enableColdStorage(2 * DAY);
    large.setTime(ORIGIN + HOUR);
    large.applyCut(
        IntStream.range(0, 4000)
            .mapToObj(index -> large.createRecord(createUuid(index), ORIGIN + index, 0, 1))
            .toList());
    for (int day = 0; day < 10; day++) {
      large.advanceTime(large.time + DAY);
      large.finishMaintenance(0);
      large.stores.getFirst().writeCheckpoint();
    }
    SimulatedBucket largeBucket = large.simulator.getBucket();
    IntFunction<LabelEvent> createLabel =
        index -> new LabelEvent(createUuid(index), ORIGIN + DAY, 0, LabelValue.FRAUD, 0, 0);

    long byteCount = largeBucket.getReadByteCount();
    large.applyCut(List.of(createLabel.apply(2000)));
    assertThat(largeBucket.getReadByteCount() - byteCount).isBetween(1024L, 3072L);

    // The first label's read, and then two miniblocks and the key group of each of two blocks.
    long readCount = largeBucket.getRequestCount(SimulatedBucket.Operation.READ);
    large.applyCut(
        IntStream.range(0, 400).mapToObj(index -> createLabel.apply(10 * index)).toList());
    assertThat(largeBucket.getRequestCount(SimulatedBucket.Operation.READ) - readCount)
        .isLessThanOrEqualTo(7);
    assertThat(large.readExamples(2))
        .filteredOn(example -> example.outcome().label() == 1)
        .hasSize(400);
  }

  @Test
  void trainingReadsOnlyTheSampleAndTheFlaggedBlocks() {
    fixture.applyCut(List.of(new LabelEvent("p5000", ORIGIN + DAY, 0, LabelValue.FRAUD, 0, 0)));
    fixture.reopenStore(0);
    var query = new TrainingQuery(0, fixture.cut, Long.MIN_VALUE, Long.MAX_VALUE, 4);
    long startMillis = readIdleClock();

    assertThat(countReads(() -> fixture.readAll(store -> store.readTrainingChanges(query))))
        .isBetween(18L, 23L);
    assertThat(fixture.simulator.getNowMillis() - startMillis).isLessThan(150);
  }

  @Test
  void anExpiredRecordLeavesAColdFileThatIsStillNeeded() {
    fixture.applyCut(
        List.of(
            fixture.createRecord("expired-secret", fixture.time - 150 * DAY, 0, 1),
            fixture.createRecord("kept-secret", fixture.time, 0, 1)));
    advanceDays(10);
    assertThat(readColdText()).contains("expired-secret");

    advanceDays(40);

    assertThat(readColdText()).contains("kept-secret").doesNotContain("expired-secret");
    assertThat(fixture.lookUp("kept-secret", fixture.cut).records()).hasSize(1);
  }

  @Test
  void anObjectStaysWhileItHasALiveRow() {
    fixture.applyCut(
        List.of(
            fixture.createRecord("expired-secret", fixture.time - 150 * DAY, 0, 1),
            fixture.createRecord("kept-secret", fixture.time, 0, 1)));
    advanceDays(20);
    List<ColdFile> files = writeCheckpoint().coldFiles();
    advanceDays(30);
    assertThat(files)
        .filteredOn(file -> readText(file).contains("kept-secret"))
        .hasSize(1)
        .isSubsetOf(writeCheckpoint().coldFiles());
  }

  @Test
  void anExpiredRecordLeavesAnObjectThatHasLiveRows() {
    fixture.makesLegacyCuts = true;
    uploadMixedFile(150);
    fixture.makesLegacyCuts = false;
    advanceDays(10);
    assertThat(readColdText()).contains("kept-secret").doesNotContain("expired-secret");
  }

  @Test
  void anObjectOfAnEarlierReleaseStaysUntilItsErasureIsDue() {
    uploadMixedFile(50);
    ColdFile file = writeCheckpoint().coldFiles().getLast();
    assertThat(readText(file)).contains("kept-secret", "expired-secret");

    // Its first row expires after 35 days, and must be gone 22.5 days later.
    advanceDays(35);
    fixture.reopenStore(0);
    assertThat(writeCheckpoint().coldFiles()).doesNotContain(file);
    assertThat(writeCheckpoint().replacedUploads()).containsExactly(file.id());

    advanceDays(21);
    assertThat(writeCheckpoint().replacedUploads()).isEmpty();
  }

  @Test
  void aCopyFromAfterTheUpgradeNamesNoObjectThatIsRewritten() {
    uploadMixedFile(50);
    advanceDays(2);
    assertThat(readColdText()).contains("kept-secret", "expired-secret");
    List<ColdFile> files = writeCheckpoint().coldFiles();

    advanceDays(70);

    assertThat(readColdText()).doesNotContain("expired-secret");
    assertThat(files)
        .filteredOn(file -> readText(file).contains("kept-secret"))
        .hasSize(1)
        .isSubsetOf(writeCheckpoint().coldFiles());
  }

  /** Release 0.3.0 uploaded such files. With a longer retention, this one does too. */
  private void uploadMixedFile(int ageDays) {
    fixture.config = ConfigParser.parse(TestClusters.CONFIG_YAML.replace("180d", "3600d"));
    fixture.reopenStore(0);
    fixture.applyCut(
        List.of(
            fixture.createRecord("expired-secret", fixture.time - ageDays * DAY, 0, 1),
            fixture.createRecord("kept-secret", fixture.time, 0, 1)));
    // Both open blocks are then sealed into one file.
    fixture.advanceTime(fixture.time + 80 * DAY);
    advanceDays(15);
    assertThat(writeCheckpoint().coldFiles())
        .anyMatch(
            file ->
                readText(file).contains("kept-secret")
                    && readText(file).contains("expired-secret"));

    fixture.config = StoreFixture.CONFIG;
    fixture.reopenStore(0);
  }

  @Test
  void aLostObjectCostsOnlyItsOwnRows() {
    StoreFixture small = new StoreFixture(StoreFixture.CONFIG, 16 << 10, 32);
    small.enableColdStorage(2 * DAY);
    small.setTime(ORIGIN + HOUR);
    small.applyCut(
        IntStream.range(0, 2000)
            .mapToObj(index -> small.createRecord("p" + index, ORIGIN, 0, index))
            .toList());
    small.stores.getFirst().writeCheckpoint();
    small.advanceTime(ORIGIN + 10 * DAY);
    small.finishMaintenance(0);
    ColdFile file =
        small.stores.getFirst().writeCheckpoint().coldFiles().stream()
            .filter(cold -> cold.partCount() > 2)
            .findFirst()
            .orElseThrow();
    String key = file.id().getKey(1);
    small.simulator.getBucket().replaceObject(StoreFixture.BUCKET.url() + "/" + key, null);
    small.stores.getFirst().dropLostObjects(List.of(key));
    small.reopenStore(0);

    // An object has 8 blocks of 32 rows.
    int keptCount = 2000 - 8 * 32;
    small.applyCut(
        IntStream.range(0, 2000)
            .mapToObj(index -> new LabelEvent("p" + index, ORIGIN, 0, LabelValue.FRAUD, 0, 0))
            .toList());
    assertThat(small.getHeldLabelCount()).isEqualTo(2000 - keptCount);
    assertThat(small.readExamples(0)).hasSize(keptCount);

    small.finishMaintenance(0);
    small.reopenStore(0);
    assertThat(small.stores.getFirst().writeCheckpoint().coldFiles()).doesNotContain(file);
    assertThat(small.readExamples(0))
        .hasSize(keptCount)
        .allMatch(example -> example.outcome().label() == 1);
  }

  /**
   * The payment is a retry in one history, and a new use of its id in the other, which must get an
   * example. Only the lost row tells them apart.
   */
  @Test
  void aLostPaymentThatIsScoredAgainLooksLikeANewUseOfItsId() {
    List<List<StoreFile>> survivingFiles = new ArrayList<>();
    for (long lostTime : List.of(ORIGIN + HOUR, ORIGIN + 30 * HOUR)) {
      StoreFixture history = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 64);
      history.enableColdStorage(2 * DAY);
      history.setTime(ORIGIN + 50 * HOUR);
      history.applyCut(
          IntStream.range(0, 60)
              .mapToObj(
                  index ->
                      history.createRecord(
                          "p" + index,
                          index == 1 ? lostTime : ORIGIN + index % 2 * (31 * HOUR),
                          0,
                          1))
              .toList());
      for (int day = 0; day < 10; day++) {
        history.advanceTime(history.time + DAY);
        history.finishMaintenance(0);
        history.stores.getFirst().writeCheckpoint();
      }
      PartitionStore store = history.stores.getFirst();
      store.dropLostObjects(
          store.writeCheckpoint().coldFiles().stream().flatMap(ColdFile::streamKeys).toList());
      long afterCut = history.cut;
      history.advanceTime(history.time + DAY);
      history.finishMaintenance(0);
      survivingFiles.add(store.writeCheckpoint().files());

      history.applyCut(List.of(history.createRecord("p1", ORIGIN + HOUR, 0, 1)));

      assertThat(
              Descriptions.sumActivity(
                  history.readAll(reader -> reader.readActivity(afterCut, history.cut))))
          .containsEntry("examples 0", 1L);
    }
    assertThat(survivingFiles.getFirst()).isNotEmpty().isEqualTo(survivingFiles.getLast());
  }

  /**
   * A backup needs every object of its checkpoint, and the original has deleted the expired ones.
   */
  @Test
  void anOldCopyNamesNoExpiredObjectOnceItsClockIsConfirmed() {
    long outageMillis = 200 * DAY;
    fixture.time += outageMillis;
    fixture.expiryLag = outageMillis;
    fixture.applyCut(List.of());
    fixture.finishMaintenance(fixture.cut);
    assertThat(writeCheckpoint().coldFiles()).isNotEmpty();
    fixture.advanceTime(fixture.time);
    fixture.expiryLag = 0;
    fixture.applyCut(List.of());
    fixture.finishMaintenance(fixture.cut);
    assertThat(writeCheckpoint().coldFiles()).isEmpty();
  }

  private static String createUuid(int index) {
    return UUID.nameUUIDFromBytes(("p" + index).getBytes(StandardCharsets.UTF_8)).toString();
  }

  private void advanceDays(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      fixture.advanceTime(fixture.time + DAY);
      fixture.finishMaintenance(fixture.cut);
      writeCheckpoint();
    }
  }

  private Checkpoint writeCheckpoint() {
    return fixture.stores.getFirst().writeCheckpoint();
  }

  private String readColdText() {
    return writeCheckpoint().coldFiles().stream().map(this::readText).collect(Collectors.joining());
  }

  private String readText(ColdFile file) {
    return file.streamKeys()
        .map(
            key ->
                new String(
                    bucket.getObjects().get(StoreFixture.BUCKET.url() + "/" + key),
                    StandardCharsets.ISO_8859_1))
        .collect(Collectors.joining());
  }

  /** Lets the simulated time of earlier disk calls pass. */
  private long readIdleClock() {
    fixture.simulator.await(fixture.cold.bucket().list("", null), DAY);
    return fixture.simulator.getNowMillis();
  }

  private long countReads(Runnable action) {
    long count = bucket.getRequestCount(SimulatedBucket.Operation.READ);
    action.run();
    return bucket.getRequestCount(SimulatedBucket.Operation.READ) - count;
  }
}
