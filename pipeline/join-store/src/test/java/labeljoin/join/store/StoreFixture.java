package labeljoin.join.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Alias;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.testkit.TestExamples;

/** Stores that cover all hashes together, on one simulated disk, with a clock and frontiers. */
final class StoreFixture {
  /** A log entry. */
  record Erasure(String requestId) {}

  /** A log entry with the time at which its record was scored. */
  record ScoredRecord(PredictionRecord record, long scoredTime) {}

  static final int BATCH_BYTES = 64 << 10;
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;
  static final long ORIGIN = 1_767_225_600_000L;
  static final String DIRECTORY = "join";
  static final IdHasher HASHER = new IdHasher(7);

  /** Windows of 1 hour and 1, 7, 30 and 60 days; 180 days of retention; 3 sources. */
  static final PipelineConfig CONFIG = ConfigParser.parse(TestClusters.CONFIG_YAML);

  static final BucketLocation BUCKET = new BucketLocation("s3://test", null, null);

  final Simulator simulator = new Simulator(0, TestClusters.createSpec(3));
  private final SimulatedMachine machine = simulator.getMachine("n1");
  Disk disk = machine.start().getDisk();

  /** That of the stores that are opened next. */
  PipelineConfig config;

  final List<PartitionStore> stores = new ArrayList<>();
  Schema schema;
  long cut;
  long time = ORIGIN;
  long[] frontiers;

  /** How far deletion is behind {@code time} in the next cuts. */
  long expiryLag;

  /** Whether the next cuts are those of release 0.3.1, which have no {@link Expiry}. */
  boolean makesLegacyCuts;

  /** Earlier cuts are those of release 0.4.0, with an {@link Expiry} and no protocol version. */
  long firstFinalizedCut;

  /** Predictions may expire in the cut after that of their last example. */
  private long completeTime = Times.NONE;

  private Expiry expiry = Expiry.NONE;

  /** From cut 0 on, one for each cut. */
  final List<Long> expiryTimes = new ArrayList<>(List.of(Times.NONE));

  /** The budget of the stores that are opened next. */
  long memoryBytes;

  /** That of the stores that are opened next, or null. */
  ColdOptions cold;

  private final List<HashRange> ranges = new ArrayList<>(List.of(HashRange.ALL));

  private final int blockRowCount;
  private int openCount;
  private long endedTransferCount;

  StoreFixture() {
    this(CONFIG, 16 << 10, 32);
  }

  StoreFixture(PipelineConfig config, long memoryBytes, int blockRowCount) {
    this.config = config;
    this.memoryBytes = memoryBytes;
    this.blockRowCount = blockRowCount;
    schema = config.initialSchema();
    frontiers = new long[config.windows().size()];
    Arrays.fill(frontiers, Times.NONE);
    stores.add(PartitionStore.createEmpty(createOptions(HashRange.ALL), 0));
  }

  StoreOptions createOptions(HashRange range) {
    return new StoreOptions(
        disk,
        DIRECTORY,
        "store" + openCount++,
        () -> config,
        HASHER,
        range,
        memoryBytes,
        blockRowCount,
        16 * memoryBytes,
        (int) (memoryBytes / 4),
        () -> 0,
        cold);
  }

  /** Reopens every store with a bucket. */
  void enableColdStorage(long hotPeriodMillis) {
    cold =
        new ColdOptions(
            simulator.getBucket().connect("n1", BUCKET),
            hotPeriodMillis,
            () -> "",
            () -> endedTransferCount++);
    IntStream.range(0, stores.size()).forEach(this::reopenStore);
  }

  /** Repeats {@code call} until it no longer waits for the bucket. */
  <T> T callUntilLoaded(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (ReadPendingException pending) {
        waitForRead(pending.getRead());
      }
    }
  }

  History lookUp(String requestId, long lookUpCut) {
    BlockReads reads = new BlockReads(0);
    return callUntilLoaded(
        () ->
            findOwner(requestId).lookUp(requestId, lookUpCut, JoinReader.MAX_HISTORY_BYTES, reads));
  }

  private void waitForRead(CompletableFuture<?> read) {
    simulator.waitUntil("a read of the bucket ends", read::isDone, DAY);
  }

  PredictionRecord createRecord(String requestId, long eventTime, int attempt, float amount) {
    PredictionRecord record = new PredictionRecord(schema);
    record.setRequestId(requestId);
    record.setMerchantId("merchant-1");
    record.eventTime = eventTime;
    record.attempt = attempt;
    record.setFloat32(0, amount);
    return record;
  }

  static byte[] encodeEntries(List<?> entries) {
    ByteWriter writer = new ByteWriter(256);
    for (Object entry : entries) {
      if (entry instanceof PredictionRecord record) {
        LogEntries.writePrediction(writer, HASHER, record);
      } else if (entry instanceof ScoredRecord(PredictionRecord record, long scoredTime)) {
        writer.writeInt(record.encode().length + Long.BYTES);
        writer.writeByte(LogEntries.ATTEMPT);
        writer.writeLong(HASHER.hash(record.getRequestId()));
        record.encode(writer);
        writer.writeLong(scoredTime);
      } else if (entry instanceof Erasure erasure) {
        LogEntries.writeErasure(writer, HASHER, erasure.requestId());
      } else if (entry instanceof Alias alias) {
        LogEntries.writeAlias(writer, HASHER, alias);
      } else {
        LogEntries.writeLabel(writer, HASHER, (LabelEvent) entry);
      }
    }
    return writer.toByteArray();
  }

  PipelineConfig getCurrentConfig() {
    return config.applyChanges(schema.configChanges());
  }

  /** Makes the next cut the first of a new version. */
  void changeConfig(ConfigChange change) {
    schema =
        new Schema(
            schema.features(),
            schema.policies(),
            Stream.concat(schema.configChanges().stream(), Stream.of(change)).toList());
    frontiers = Times.extendArray(frontiers, getCurrentConfig().windows().size());
  }

  CutSummary beginCut() {
    PipelineConfig current = getCurrentConfig();
    expiry = expiry.advance(current.getRetainedTime(time - expiryLag), completeTime);
    expiryTimes.add(expiry.time());
    completeTime = Expiry.computeCompleteTime(current, frontiers);
    var summary =
        new CutSummary(
            ++cut,
            time,
            frontiers.clone(),
            new double[frontiers.length],
            new long[0],
            expiryLag,
            SourceProgress.NONE,
            makesLegacyCuts ? null : expiry,
            current.version(),
            makesLegacyCuts || cut < firstFinalizedCut ? 0 : ProtocolVersions.RELEASE_0_4_1);
    stores.forEach(store -> store.beginCut(summary, schema));
    return summary;
  }

  void applyEntries(List<?> entries) {
    applyBytes(encodeEntries(entries));
  }

  private void applyBytes(byte[] bytes) {
    for (PartitionStore store : stores) {
      int offset = store.applyEntries(bytes, 0, bytes.length);
      while (offset < bytes.length) {
        waitForRead(
            store.prefetchEntries(
                List.of(ByteBuffer.wrap(bytes, offset, bytes.length - offset)).iterator()));
        offset += store.applyEntries(bytes, offset, bytes.length - offset);
      }
    }
  }

  void applyCut(List<?> entries) {
    beginCut();
    applyEntries(entries);
    endCut();
  }

  void endCut() {
    exchangeOutboxes(HashRange.SLOT_COUNT);
    stores.forEach(PartitionStore::endCut);
  }

  /** Passes every store the outboxes of the slots before {@code endSlot}. */
  void exchangeOutboxes(int endSlot) {
    stores.forEach(PartitionStore::sealOutbox);
    long endPosition = OutboxPage.getFirstPosition(endSlot);
    for (long position = 0; position < endPosition; ) {
      OutboxPage page =
          findStore(OutboxPage.getSlot(position)).readOutbox(cut, position, endPosition);
      applyBytes(page.entries());
      position = page.nextPosition();
    }
  }

  /** Sets the clock, and the frontiers as if every source had sent a heartbeat. */
  void setTime(long newTime) {
    time = newTime;
    Arrays.setAll(
        frontiers, window -> time - getCurrentConfig().windows().get(window).lengthMillis());
  }

  void advanceTime(long newTime) {
    setTime(newTime);
    applyCut(List.of());
  }

  void finishMaintenance(long retainedCut) {
    for (PartitionStore store : stores) {
      // Each call does one slice.
      while (store.runMaintenance(retainedCut) || waitForTransfer()) {}
    }
  }

  private boolean waitForTransfer() {
    long endedCount = endedTransferCount;
    return cold != null && simulator.runUntil(() -> endedTransferCount > endedCount, MINUTE);
  }

  void reopenStore(int index) {
    replaceStore(index, List.of(ranges.get(index)));
  }

  void splitStore(int index, RandomGenerator random) {
    HashRange range = ranges.get(index);
    if (range.getSlotCount() > 1) {
      splitStore(index, random.nextInt(range.startSlot() + 1, range.endSlot()));
    }
  }

  void splitStore(int index, int slot) {
    HashRange range = ranges.get(index);
    replaceStore(
        index,
        List.of(new HashRange(range.startSlot(), slot), new HashRange(slot, range.endSlot())));
  }

  /** Drops or tears unsynced writes. The open stores become unusable. */
  void losePower() {
    machine.losePower();
    disk = machine.start().getDisk();
  }

  SimulatedDisk getSimulatedDisk() {
    return machine.getDisk();
  }

  long getReadCount() {
    return machine.getDisk().getReadCount();
  }

  long getReadByteCount() {
    return machine.getDisk().getReadByteCount();
  }

  void deleteUnusedFiles() {
    Set<String> used = new HashSet<>();
    stores.forEach(store -> used.addAll(store.getFilesInUse()));
    deleteFilesExcept(used);
  }

  PartitionStore findOwner(String requestId) {
    return findStore(HashRange.getSlot(HASHER.hash(requestId)));
  }

  PartitionStore findStore(int slot) {
    return stores.get(
        IntStream.range(0, ranges.size())
            .filter(index -> ranges.get(index).containsSlot(slot))
            .findFirst()
            .orElseThrow());
  }

  long getHeldLabelCount() {
    return stores.stream().mapToLong(PartitionStore::getHeldLabelCount).sum();
  }

  <T> List<T> readAll(Function<PartitionStore, Cursor<T>> query) {
    List<T> results = new ArrayList<>();
    stores.forEach(store -> results.addAll(drainCursor(wrapCursor(query.apply(store)))));
    return results;
  }

  /** Returns a cursor that waits for the bucket. */
  <T> Cursor<T> wrapCursor(Cursor<T> cursor) {
    return output -> callUntilLoaded(() -> cursor.readPage(output));
  }

  static <T> List<T> drainCursor(Cursor<T> cursor) {
    List<T> results = new ArrayList<>();
    while (cursor.readPage(results)) {
      // Each call appends one page.
    }
    return results;
  }

  List<Example> readExamples(int windowIndex) {
    return readExamples(
        new ExampleQuery(windowIndex, cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL));
  }

  List<Example> readExamples(ExampleQuery query) {
    return toExamples(readAll(store -> store.readExamples(query, getLayout(), BATCH_BYTES)));
  }

  List<Example> readChanges(PartitionStore store, long afterCut, long lastCut) {
    return toExamples(
        drainCursor(
            wrapCursor(
                store.readExampleChanges(afterCut, lastCut, Shard.ALL, getLayout(), BATCH_BYTES))));
  }

  ExampleColumns.Layout getLayout() {
    return ExampleColumns.Layout.of(schema, false);
  }

  static List<Example> toExamples(List<ExampleColumns> batches) {
    return batches.stream().flatMap(batch -> TestExamples.decodeExamples(batch).stream()).toList();
  }

  /** Opens the store's checkpoint, with only the files that it lists, as the given ranges. */
  private void replaceStore(int index, List<HashRange> newRanges) {
    Checkpoint checkpoint = stores.get(index).writeCheckpoint();
    stores.remove(index).close();
    ranges.remove(index);
    Set<String> used = new HashSet<>();
    checkpoint.files().forEach(file -> used.add(file.name()));
    stores.forEach(store -> used.addAll(store.getFilesInUse()));
    deleteFilesExcept(used);
    for (HashRange range : newRanges) {
      stores.add(index, PartitionStore.open(createOptions(range), checkpoint.manifestName()));
      ranges.add(index, range);
    }
  }

  private void deleteFilesExcept(Set<String> used) {
    disk.list(DIRECTORY).stream()
        .filter(name -> !used.contains(name))
        .forEach(name -> disk.delete(DIRECTORY + "/" + name));
    disk.syncDirectory(DIRECTORY);
  }
}
