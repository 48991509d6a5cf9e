package labeljoin.join.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Disk;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

/**
 * The id index with files of 16 KB instead of 256 MB. So 180 days of 3,000 ids have as many files
 * as 8.6 billion ids do.
 */
class HashIndexTest {
  private static final long HOUR = 3_600_000;
  private static final int RETENTION_HOURS = 180 * 24;
  private static final int HOURLY_COUNT = 125;
  private static final IdHasher HASHER = new IdHasher(1);

  private final SimulatedMachine machine =
      new Simulator(0, TestClusters.createSpec(3)).getMachine("n1");
  private final Disk disk = machine.start().getDisk();
  private final SplittableRandom random = new SplittableRandom(1);
  private long maxFileBytes = 16 << 10;
  private HashRange range = HashRange.ALL;
  private int openCount;
  private long hour;
  private long nextValue;
  private StoreDirectory directory;
  private HashIndex index;

  @Test
  void aSearchTakesAtMostFourReadsAtAnySize() {
    openIndex(HashIndex.State.EMPTY);
    long maxBytes = 0;
    while (hour < RETENTION_HOURS * 3 / 2) {
      addHour();
      if (hour % 24 == 0) {
        maxBytes = Math.max(maxBytes, saveAndCountBytes());
      }
      if (hour % (24 * 30) == 0) {

        assertThat(measureReadsPerSearch()).as("reads on day %d", hour / 24).isBetween(1.0, 4.0);
      }
    }
    assertThat(directory.getFileNames()).hasSizeGreaterThan(280);
    assertThat((double) maxBytes / RETENTION_HOURS / HOURLY_COUNT).isLessThan(10);
  }

  @Test
  void aMergeWaitsUntilItFitsIntoTheFreeSpace() {
    openIndex(HashIndex.State.EMPTY);
    machine.getDisk().setUsableBytes(16 << 10);
    while (hour < 200) {
      addEntries();
      index.saveState(new ArrayList<>());
      assertThat(index.getRuns().mergeSlice()).isFalse();
    }
    int runCount = index.getRuns().getRuns().size();

    machine.getDisk().setUsableBytes(1 << 30);
    index.getRuns().invalidateSelection();
    while (index.getRuns().mergeSlice()) {}

    assertThat(index.getRuns().getRuns()).hasSizeLessThan(runCount);
  }

  @Test
  void aCompactionSurvivesRestartsAndSplits() {
    maxFileBytes = 2 << 10;
    openIndex(HashIndex.State.EMPTY);
    int interruptedCount = 0;
    while (hour < 1000) {
      addEntries();
      index.moveIdleRuns(0);
      for (int count = random.nextInt(30); count > 0; count--) {
        index.compactSlice(0);
      }
      if (random.nextInt(5) == 0) {
        HashIndex.State state = index.saveState(new ArrayList<>());
        if (state.levels() != null && !state.levels().output().isEmpty()) {
          int trimmedCount = ++interruptedCount % 8 == 0 ? range.getSlotCount() / 10 : 0;
          range = new HashRange(range.startSlot() + trimmedCount, range.endSlot() - trimmedCount);
        }
        openIndex(state);
        measureReadsPerSearch();
      }
    }
    assertThat(interruptedCount).isGreaterThan(16);
  }

  @Test
  void aLargeRunKeepsHashBitsThatItsEntriesDoNotStore() {
    assertThat(mergeSparseValues(1)).isPositive();
  }

  @Test
  void thousandsOfUsesOfOneIdFallBackToStoredBits() {
    assertThat(mergeSparseValues(10_000)).isZero();
  }

  @Test
  void aShardOfEightBillionRowsKeepsEveryBitOfItsInputs() {
    var partition = new HashRange(910, 1820);
    // The widest flush: a full buffer, and the oldest block that can still be open.
    int droppedBits = EntryLayout.create(partition, 0, 0, (1 << 20) - 1, 0).droppedBits();
    var shard =
        EntryLayout.create(new HashRange(910, 913), droppedBits, 0, 9_000_000_000L, 28_000_000);

    assertThat(shard.droppedBits()).isEqualTo(droppedBits);
    assertThat(8.6e9 * shard.getScale(1) * 3 / 910)
        .as("false matches per search")
        .isLessThan(0.003);
  }

  /** Returns the implied bits of one run in which the first hash has {@code useCount} values. */
  private int mergeSparseValues(int useCount) {
    maxFileBytes = 256 << 20;
    openIndex(HashIndex.State.EMPTY);
    for (int value = 0; value < 1 << 16; value++) {
      index.addEntry(getHash(value < useCount ? 0 : value), value, 0, 0, 0);
    }
    HashIndex.State state = index.saveState(new ArrayList<>());
    openIndex(state);
    directory.setTime(48 * HOUR);
    index.moveIdleRuns(0);
    while (index.compactSlice(0)) {}

    assertThat(searchValues(getHash(0))).hasSize(useCount);
    for (int value = useCount; value < 1 << 16; value++) {
      assertThat(searchValues(getHash(value))).containsExactly((long) value);
    }
    return index
        .saveState(new ArrayList<>())
        .levels()
        .levels()
        .getFirst()
        .getFirst()
        .layout()
        .impliedBits();
  }

  private void addEntries() {
    long time = ++hour * HOUR;
    directory.setTime(time);
    for (int count = 0; count < HOURLY_COUNT; count++, nextValue++) {
      if (range.containsHash(getHash(nextValue))) {
        index.addEntry(getHash(nextValue), nextValue, time, time, time);
      }
    }
  }

  private void addHour() {
    addEntries();
    index.saveState(new ArrayList<>());
    index.moveIdleRuns(getMinLiveValue());
    while (index.getRuns().mergeSlice() || index.compactSlice(getMinLiveValue())) {}
  }

  private long getMinLiveValue() {
    return Math.max(0, hour - RETENTION_HOURS) * HOURLY_COUNT;
  }

  /** Also deletes the files that are not in use. */
  private long saveAndCountBytes() {
    List<PagedFile> files = new ArrayList<>();
    index.saveState(files);
    Set<String> names = directory.getFileNames();
    disk.list("join").stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> disk.delete("join/" + name));
    disk.syncDirectory("join");
    return files.stream().mapToLong(file -> file.getIdentity().size()).sum();
  }

  /** The first searches open the files. Each must find its value. */
  private double measureReadsPerSearch() {
    int searchCount = maxFileBytes == 16 << 10 ? 2000 : 100;
    long readCount = 0;
    for (int pass = 0; pass < 2; pass++) {
      readCount = machine.getDisk().getReadCount();
      for (int count = 0; count < searchCount; count++) {
        long value = random.nextLong(getMinLiveValue(), nextValue);
        if (range.containsHash(getHash(value))) {
          assertThat(searchValues(getHash(value))).contains(value);
        }
      }
    }
    return (double) (machine.getDisk().getReadCount() - readCount) / searchCount;
  }

  private Set<Long> searchValues(long hash) {
    Set<Long> values = new HashSet<>();
    index.searchValues(
        hash,
        new HashIndex.Search(Long.MIN_VALUE, Long.MAX_VALUE) {
          @Override
          protected void acceptValue(long value) {
            values.add(value);
          }
        });
    return values;
  }

  private void openIndex(HashIndex.State state) {
    String prefix = "store" + openCount++;
    var config = ConfigParser.parse(TestClusters.CONFIG_YAML);
    var options =
        new StoreOptions(
            disk, "join", prefix, config, HASHER, range, 64 << 10, 32, maxFileBytes, 4096);
    directory = new StoreDirectory(disk, "join", prefix);
    directory.setTime(hour * HOUR);
    index = new HashIndex(directory, options, "ids", 16 << 10, new FilterBudget(256 << 10), state);
  }

  private static long getHash(long value) {
    return HASHER.hash("id-" + value);
  }
}
