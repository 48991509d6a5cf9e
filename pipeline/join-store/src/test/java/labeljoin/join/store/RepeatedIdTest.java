package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disk reads of one entry must not grow with the number of entries of its id or alias. */
class RepeatedIdTest {
  private static final int ENTRY_COUNT = 1000;
  private static final int MAX_READS_PER_ENTRY = 30;

  private final StoreFixture fixture =
      new StoreFixture(
          ConfigParser.parse(
              """
              features: [{name: amount, type: float32}]
              label_sources: [{name: issuer}]
              dedupe_window: 1m
              """),
          16 << 10,
          4);

  @Test
  void theConflictsOfAnAliasDoNotReadItsClaimedEventsAgain() {
    // With smaller buffers, merges would drop the claimed events within the cut.
    fixture.memoryBytes = 1 << 20;
    fixture.reopenStore(0);
    applyEntries(
        4 * ENTRY_COUNT,
        index -> new LabelEvent("", ORIGIN, index, LabelValue.LEGIT, 0, 0).withName("alias", true));
    fixture.applyCut(List.of(new Alias("alias", "pay")));
    assertThat(applyEntries(ENTRY_COUNT, index -> new Alias("alias", "pay-" + index)))
        .isLessThan(ENTRY_COUNT);
    assertThat(fixture.lookUp("pay", fixture.cut).labels()).hasSize(4 * ENTRY_COUNT);
  }

  @Test
  void anEntryReadsOnlyTheNearestUsesOfItsId() {
    fixture.setTime(getUseTime(ENTRY_COUNT) + HOUR);
    applyEntries(
        ENTRY_COUNT,
        index -> fixture.createRecord("probe", getUseTime(index * 37 % ENTRY_COUNT), 0, 1));
    assertThat(
            applyEntries(
                ENTRY_COUNT,
                index ->
                    new LabelEvent(
                        "probe", getUseTime(index) + 3 * MINUTE, 0, LabelValue.FRAUD, 0, 0)))
        .isLessThan(MAX_READS_PER_ENTRY * ENTRY_COUNT);
    assertThat(fixture.readExamples(0))
        .hasSize(ENTRY_COUNT)
        .allMatch(example -> example.outcome().label() == 1);

    // A record makes two searches: for an earlier attempt, and for the labels that it takes.
    assertThat(
            applyEntries(
                ENTRY_COUNT,
                index -> fixture.createRecord("probe", getUseTime(index) + 2 * MINUTE, 0, 1)))
        .isLessThan(2 * MAX_READS_PER_ENTRY * ENTRY_COUNT);
    assertThat(fixture.readExamples(0))
        .hasSize(2 * ENTRY_COUNT)
        .allMatch(
            example ->
                example.outcome().label() == (example.eventTime() - ORIGIN) / (2 * MINUTE) % 2);
  }

  @Test
  @ExpectedToFail(
      value = "K31: a prediction rewrites all its held events within one cut",
      withExceptions = AssertionError.class)
  void aClaimDoesNotReadEveryHeldEvent() {
    applyEntries(
        4 * ENTRY_COUNT, index -> new LabelEvent("pay", ORIGIN, index, LabelValue.LEGIT, 0, 0));
    assertThat(applyEntries(1, _ -> fixture.createRecord("pay", ORIGIN, 0, 1)))
        .isLessThan(MAX_READS_PER_ENTRY);
  }

  @Test
  void everyConflictOfAnAliasIsReported() {
    applyEntries(101, index -> new Alias("alias", "pay-" + index));
    assertThat(fixture.readAll(store -> store.readAliasConflicts(fixture.cut))).hasSize(100);
  }

  @Test
  void theConflictsOfAnAliasAreListedOnceThroughRedeliveriesMergesAndSplits() {
    SplittableRandom random = new SplittableRandom(1);
    Map<String, String> firstIds = new HashMap<>();
    Map<Alias, AliasConflict> expected = new HashMap<>();
    for (int round = 0; round < 60; round++) {
      applyEntries(
          300,
          _ -> {
            Alias alias = new Alias("alias-" + random.nextInt(3), "pay-" + random.nextInt(1500));
            String firstId = firstIds.computeIfAbsent(alias.name(), _ -> alias.requestId());
            if (!firstId.equals(alias.requestId())) {
              expected.putIfAbsent(
                  alias,
                  new AliasConflict(alias.name(), firstId, alias.requestId(), fixture.cut + 1));
            }
            return alias;
          });
      int index = random.nextInt(fixture.stores.size());
      switch (random.nextInt(8)) {
        case 0 -> fixture.splitStore(index, random);
        case 1 -> fixture.reopenStore(index);
        case 2, 3 -> fixture.finishMaintenance(0);
        case 4 -> {
          long cut = random.nextLong(fixture.cut + 1);
          List<AliasConflict> listed = fixture.readAll(store -> store.readAliasConflicts(cut));
          assertThat(listed).doesNotHaveDuplicates();
          assertThat(Set.copyOf(listed))
              .isEqualTo(
                  expected.values().stream()
                      .filter(conflict -> conflict.cut() <= cut)
                      .collect(Collectors.toSet()));
        }
        default -> fixture.stores.get(index).runMaintenance(0);
      }
    }
  }

  @Test
  void aLabelReadsFewFilesOfAPartitionWithManyAliases() {
    for (int round = 0; round < 100; round++) {
      String prefix = "charge-" + round + "-" + "x".repeat(100);
      applyEntries(ENTRY_COUNT, index -> new Alias(prefix + index, prefix));
      fixture.finishMaintenance(0);
      fixture.deleteUnusedFiles();
    }
    assertThat(fixture.stores.getFirst().writeCheckpoint().files())
        .filteredOn(file -> file.name().endsWith(".aliases"))
        .hasSizeLessThan(20);
  }

  @Test
  void aLongBatchOfEntriesCountsAsProgress() {
    PartitionStore store = fixture.stores.getFirst();
    applyEntries(ENTRY_COUNT, index -> fixture.createRecord("pay-" + index, ORIGIN, 0, 1));
    assertThat(store.getProgressCount()).isGreaterThan(10);
  }

  /** Applies one cut, and returns its number of disk reads. */
  private long applyEntries(int entryCount, IntFunction<Object> createEntry) {
    long readCount = fixture.getReadCount();
    fixture.applyCut(IntStream.range(0, entryCount).mapToObj(createEntry).toList());
    return fixture.getReadCount() - readCount;
  }

  private static long getUseTime(int index) {
    return ORIGIN + 4 * MINUTE * index;
  }
}
