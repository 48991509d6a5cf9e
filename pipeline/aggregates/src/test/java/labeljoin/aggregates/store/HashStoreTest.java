package labeljoin.aggregates.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.EventLoop;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store with a map, through compactions, power losses and damage. */
class HashStoreTest {
  private static final int MAX_RECYCLED_BYTES = 256 << 10;
  private static final Reducer KEEPS_VALUES =
      new Reducer() {
        @Override
        public boolean reduceValue(
            long high, long low, ValueBuffer value, Scope scope, ByteWriter output) {
          return false;
        }

        @Override
        public long getTime() {
          return 0;
        }
      };

  private record Key(long high, long low) {}

  private record Write(Key key, String text, boolean replaces) {}

  private final List<Write> writes = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private Simulator simulator = new Simulator(0, TestClusters.createSpec(3));
  private SimulatedMachine machine = simulator.getMachine("n1");

  /** Some keys share their lower half, and some the bits that a memtable's slot has. */
  private final List<Key> keys =
      random
          .longs(300)
          .boxed()
          .flatMap(low -> List.of(new Key(0, low), new Key(low, low), new Key(1, low ^ 1)).stream())
          .toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void keepsAPrefixOfItsWritesThroughPowerLosses(long seed) {
    random = new SplittableRandom(seed);
    simulator = new Simulator(seed, TestClusters.createSpec(3));
    machine = simulator.getMachine("n1");
    for (int round = 0; round < 12; round++) {
      SimulatedProcess process = machine.start();
      HashStore store = openStore(process, process.createLoop("background"));
      int keptCount = readWriteCount(store);
      writes.subList(keptCount, writes.size()).clear();
      checkValues(store);
      assertThat(machine.getDisk().listPaths()).allMatch(path -> !path.endsWith(".tmp"));
      EventLoop loop = process.createLoop("owner");
      loop.repeatMillis(1, () -> writeValues(store, 50));
      loop.repeatMillis(20, () -> store.startFlush(random.nextInt(8) == 0));
      machine.losePowerAfterDiskOperations(random.nextInt(100));
      simulator.waitUntil("the power is lost", () -> !process.isAlive(), 60_000);
    }
    assertThat(readWriteCount(openStore(machine.start(), Runnable::run))).isGreaterThan(3000);
  }

  @Test
  void itsOwnerCompactsWhileTheBackgroundDoesNothing() {
    HashStore store = openStore(machine.start(), new ArrayDeque<Runnable>()::add);

    for (int count = 0; count < 40; count++) {
      writeValues(store, 1000);
      checkValues(store);
    }

    assertThat(machine.getDisk().listPaths()).hasSizeBetween(2, 40);
  }

  @Test
  void aLargeFlushAdvancesOnlyAsItsOwnerAllows() {
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(64 << 20);
    byte[] bytes = new byte[8000];
    keys.forEach(key -> store.appendBytes(key.high, key.low, bytes, 0, bytes.length));

    store.startFlush(false);
    assertThat(store.getDiskBytes()).isZero();
    for (int tick = 0; tick < 10; tick++) {
      store.runTick();
    }

    assertThat(store.getDiskBytes()).isGreaterThan((long) bytes.length * keys.size());
  }

  @Test
  void aLargeRunIsFreedInStepsAfterItsMerge() {
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(64 << 20);
    byte[] bytes = new byte[10_000];
    keys.forEach(key -> store.appendBytes(key.high, key.low, bytes, 0, bytes.length));
    store.startFlush(false);
    while (store.getDiskBytes() == 0) {
      store.runTick();
    }
    store.startFlush(true);
    List<Long> sizes = new ArrayList<>();

    for (int tick = 0; tick < 30; tick++) {
      store.runTick();
      sizes.add(machine.getDisk().getUsedBytes());
    }

    for (int tick = 1; tick < sizes.size(); tick++) {
      assertThat(sizes.get(tick - 1) - sizes.get(tick)).isLessThanOrEqualTo(2 << 20);
    }
    assertThat(machine.getDisk().listPaths()).containsExactly("store/2.run", "store/manifest");
  }

  @Test
  void anyFlippedBitIsDetected() {
    HashStore written = openStore(machine.start(), Runnable::run);
    writeValues(written, 300);
    written.startFlush(true);
    Map<String, byte[]> files = machine.getDisk().takeSnapshot();
    assertThat(files).hasSize(2);

    for (int round = 0; round < 60; round++) {
      machine.kill();
      machine.getDisk().restoreSnapshot(files);
      machine.getDisk().flipBit(machine.getDisk().listPaths().get(round % 4 / 3));
      SimulatedProcess process = machine.start();
      HashStore store = openStore(process, Runnable::run);
      if (readWriteCount(store) > 0) {
        assertThatThrownBy(() -> checkValues(store)).isInstanceOf(DamagedStoreException.class);
        store.clear();
      }

      assertThat(readWriteCount(openStore(process, Runnable::run))).isZero();
      assertThat(machine.getDisk().listPaths()).isEmpty();
    }
  }

  @Test
  void aTickReportsAFailedReadOfAMerge() {
    SimulatedProcess process = machine.start();
    HashStore store = openStore(process, Runnable::run);
    writeValues(store, 300);
    store.startFlush(false);
    machine.getDisk().setUnreadable(path -> path.endsWith(".run"));

    store.startFlush(true);

    assertThatThrownBy(store::runTick).isInstanceOf(DamagedStoreException.class);
    store.clear();
    writes.clear();
    machine.getDisk().setUnreadable(_ -> false);
    writeValues(store, 3000);
    store.runTick();
    checkValues(store);
  }

  @Test
  void aFullDiskKeepsTheLastFlush() {
    SimulatedProcess process = machine.start();
    HashStore store = openStore(process, Runnable::run);
    writeValues(store, 100);
    store.startFlush(false);
    writeValues(store, 100);
    machine.getDisk().setFull(true);

    assertThatThrownBy(() -> store.startFlush(false)).isInstanceOf(UncheckedIOException.class);

    writes.subList(100, 200).clear();
    checkValues(openStore(process, Runnable::run));
  }

  @Test
  void aMergeUsesOnlySpareDiskSpaceAndIsRepeatedOnceItFits() {
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(256 << 20);
    byte[] bytes = new byte[10_000];
    random.longs(1000).forEach(low -> store.appendBytes(2, low, bytes, 0, bytes.length));
    writeValues(store, 100);
    store.startFlush(false);
    IntStream.range(0, 20).forEach(_ -> store.runTick());
    long storeBytes = machine.getDisk().getUsedBytes();
    long[] maxBytes = {3 * storeBytes};
    store.setSpareDiskBytes(() -> maxBytes[0] - machine.getDisk().getUsedBytes());
    store.startFlush(true);
    assertThat(machine.getDisk().getUsedBytes()).isGreaterThan(storeBytes + (1 << 20));

    maxBytes[0] = storeBytes + (1 << 19);
    assertThat(store.tryAdmitBulkWrites()).isFalse();
    for (int count = 0; count < 50; count++) {
      writeValues(store, 10);
      store.startFlush(false);
      store.runTick();
      assertThat(machine.getDisk().getUsedBytes()).isLessThan(maxBytes[0]);
    }
    assertThat(store.tryAdmitBulkWrites()).isTrue();
    assertThat(machine.getDisk().listPaths()).contains("store/1.run").hasSizeLessThan(12);

    maxBytes[0] = 3 * storeBytes;
    store.startFlush(true);
    IntStream.range(0, 200).forEach(_ -> store.runTick());
    assertThat(machine.getDisk().listPaths()).doesNotContain("store/1.run");
    checkValues(store);
  }

  @Test
  void keepsItsDirectoriesWithinTheBudgetUnderNewKeys() {
    HashStore store = openStore(machine.start(), Runnable::run);
    int memoryBytes = 512 << 10;
    store.setMaxMemoryBytes(memoryBytes);
    long[] lows = random.longs(300_000).toArray();

    for (long low : lows) {
      store.appendBytes(0, low, new byte[] {(byte) low}, 0, 1);
      store.endWriteGroup();
    }

    assertThat(store.getMemoryBytes()).isLessThan(memoryBytes);
    for (int index = 0; index < lows.length; index += 1000) {
      ValueBuffer value = store.readValue(0, lows[index], true);
      assertThat(value.getLength()).isOne();
      assertThat(value.getArray()[value.getOffset()]).isEqualTo((byte) lows[index]);
    }
  }

  /** The keys need a little more than the directories' budget, as after a large import. */
  @Test
  void theFiltersOfNewRunsStayUsefulWhenTheDirectoriesFillTheirBudget() {
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(2 << 20);
    long maxReadCount = 0;

    for (int round = 0; round < 40; round++) {
      for (long low : random.longs(10_000).toArray()) {
        store.appendBytes(0, low, new byte[30], 0, 30);
        store.endWriteGroup();
      }
      long startCount = machine.getDisk().getReadCount();
      random.longs(1000).forEach(low -> store.readValue(0, low, true));
      maxReadCount = Math.max(maxReadCount, machine.getDisk().getReadCount() - startCount);
      assertThat(store.getMemoryBytes()).isLessThan(2 << 20);
    }

    assertThat(maxReadCount).as("reads for 1,000 absent keys").isLessThan(500);
  }

  @Test
  void bulkWritesWaitForAFlushAndLeaveRoomForOthers() {
    ArrayDeque<Runnable> background = new ArrayDeque<>();
    HashStore store = openStore(machine.start(), background::add);

    for (int count = 0; count < 10_000 && store.tryAdmitBulkWrites(); count++) {
      writeValues(store, 1);
    }
    writeValues(store, 100);

    assertThat(store.getDiskBytes()).as("flushed by the owner").isZero();
    while (!background.isEmpty()) {
      background.remove().run();
    }
    assertThat(store.tryAdmitBulkWrites()).isTrue();
    checkValues(store);
  }

  @Test
  void aLongMergeLetsTheRunsThatAreFlushedMeanwhileBeMerged() {
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(256 << 20);
    byte[] bytes = new byte[10_000];
    long[] lows = random.longs(6000).toArray();
    Arrays.stream(lows).forEach(low -> store.appendBytes(2, low, bytes, 0, bytes.length));
    store.startFlush(false);
    while (store.getDiskBytes() == 0) {
      store.runTick();
    }
    store.startFlush(true);

    for (int count = 0; count < 20; count++) {
      writeValues(store, 100);
      store.startFlush(false);
    }

    assertThat(machine.getDisk().listPaths()).contains("store/1.run").hasSizeLessThan(12);
    checkValues(store);
    IntStream.range(0, 200).forEach(_ -> store.runTick());
    assertThat(machine.getDisk().listPaths()).doesNotContain("store/1.run");
    checkValues(store);
    assertThat(store.readValue(2, lows[0], true).getLength()).isEqualTo(bytes.length);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aConfirmedPartOverwritesOnlyAMatchingProvisionalOne(long seed) {
    random = new SplittableRandom(seed);
    HashStore store = openStore(machine.start(), Runnable::run);
    store.setMaxMemoryBytes(64 << 20);
    PartMatcher hasSameFirstByte =
        (added, addedOffset, provisional, provisionalOffset) ->
            added[addedOffset] == provisional[provisionalOffset];
    Map<Key, Integer> provisionalIndexes = new HashMap<>();
    for (int count = 1; count <= 20_000; count++) {
      Key key = keys.get(random.nextInt(keys.size()));
      String text = random.nextInt(2) + "x".repeat(random.nextInt(10));
      byte[] bytes = text.getBytes(StandardCharsets.US_ASCII);
      Integer index = provisionalIndexes.remove(key);
      if (random.nextBoolean()) {
        store.appendProvisionalBytes(key.high, key.low, bytes, 0, bytes.length);
        provisionalIndexes.put(key, writes.size());
      } else {
        store.appendConfirmedBytes(key.high, key.low, bytes, 0, bytes.length, hasSameFirstByte);
        String last = index == null ? "-" : writes.get(index).text;
        if (last.charAt(0) == text.charAt(0) && text.length() <= last.length() + 5) {
          writes.set(index, new Write(key, "", false));
        }
      }
      writes.add(new Write(key, text, false));
      if (count % 4000 == 0) {
        checkValues(store);
        assertThat(store.startFlush(false)).isTrue();
        provisionalIndexes.clear();
      }
    }
    checkValues(store);
  }

  @Test
  void aKeyWithoutAHighHalfIsNotSearchedInRunsThatHaveNone() {
    HashStore store = openStore(machine.start(), Runnable::run);
    keys.forEach(key -> store.appendBytes(1, key.low, new byte[1], 0, 1));
    store.startFlush(false);
    store.adoptCompactions();
    long startCount = machine.getDisk().getReadCount();

    keys.forEach(key -> assertThat(store.readValue(0, key.low, true).getLength()).isZero());

    assertThat(machine.getDisk().getReadCount()).isEqualTo(startCount);
  }

  private static HashStore openStore(SimulatedProcess process, Executor background) {
    HashStore store =
        new HashStore(new StoreFiles(process.getDisk(), "store", MAX_RECYCLED_BYTES), background);
    store.setReducerFactory(() -> KEEPS_VALUES);
    store.setMaxMemoryBytes(200 << 10);
    return store;
  }

  private static int readWriteCount(HashStore store) {
    return Integer.parseInt("0" + new String(store.readMetadata(), StandardCharsets.US_ASCII));
  }

  private void writeValues(HashStore store, int count) {
    for (int index = 0; index < count; index++) {
      Key key = keys.get(random.nextInt(keys.size()));
      boolean replaces = random.nextInt(4) == 0;
      // Some values are longer than a memtable's array.
      int repetitionCount =
          writes.size() % 5000 == 4999 ? 30_000 : random.nextInt(replaces ? 0 : 1, 4);
      String text = (writes.size() + ",").repeat(repetitionCount);
      byte[] bytes = text.getBytes(StandardCharsets.US_ASCII);
      writes.add(new Write(key, text, replaces));
      if (replaces) {
        store.replaceValue(key.high, key.low, bytes, 0, bytes.length);
      } else {
        store.appendBytes(key.high, key.low, bytes, 0, bytes.length);
      }
      store.writeMetadata(Integer.toString(writes.size()).getBytes(StandardCharsets.US_ASCII));
      store.endWriteGroup();
    }
  }

  private void checkValues(HashStore store) {
    Map<Key, String> expected = new HashMap<>();
    writes.forEach(
        write ->
            expected.merge(
                write.key, write.text, (old, added) -> write.replaces ? added : old + added));
    KeyPrefetch prefetch = new KeyPrefetch(store);
    for (Key key : keys) {
      prefetch.addKey(key.high, key.low, true);
      prefetch.prefetchKeys();
      ValueBuffer value = store.readValue(key.high, key.low, true);
      assertThat(
              new String(
                  value.getArray(),
                  value.getOffset(),
                  value.getLength(),
                  StandardCharsets.US_ASCII))
          .isEqualTo(expected.getOrDefault(key, ""));
    }
  }
}
