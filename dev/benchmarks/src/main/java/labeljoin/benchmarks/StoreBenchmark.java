package labeljoin.benchmarks;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.FileVersion;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreFile;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.server.runtime.FileDisk;
import labeljoin.testkit.TestClusters;

/**
 * Measures one join partition on real files; see docs/internals/join.md. It spreads the predictions
 * over 80 days and reports the thread's CPU time in the last 20, when all five windows are closing.
 *
 * <p>Arguments: {@code DIRECTORY PREDICTION_COUNT LABEL_PERCENT reference|slim|held}. With {@code
 * held} it sends that many labels without predictions instead.
 */
public final class StoreBenchmark {
  private static final int BATCH_BYTES = 256 << 10;
  private static final long DAY = 86_400_000;
  private static final long ORIGIN = 1_767_225_600_000L;
  private static final int CUT_ROW_COUNT = Integer.getInteger("cutRowCount", 4000);
  private static final int ROUND_CUT_COUNT = 24_000 / CUT_ROW_COUNT;
  private static final int CHECKPOINT_CUT_COUNT =
      Integer.getInteger("checkpointRowCount", 256_000) / CUT_ROW_COUNT;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final PipelineConfig config =
      ConfigParser.parse(TestClusters.CONFIG_YAML.replace("8640", "480"));
  private final Schema schema = ReferenceRecords.createSchema();
  private final SplittableRandom random = new SplittableRandom();
  private final IdHasher hasher = new IdHasher(random.nextLong());
  private final ByteWriter entries = new ByteWriter(1 << 20);
  private final Map<String, Long> cpuNanos = new LinkedHashMap<>();
  private final Map<String, Long> copiedSizesByBaseName = new HashMap<>();
  private final long[] exampleCounts = new long[config.windows().size()];
  private final Disk disk;
  private final long predictionCount;
  private final double labelShare;
  private final ReferenceRecords records;
  private PartitionStore store;
  private Checkpoint checkpoint =
      new Checkpoint(0, HashRange.ALL, "", List.of(), List.of(), null, List.of());
  private long allocatedBytes;
  private long longestCallNanos;

  private StoreBenchmark(String[] arguments) {
    disk = new FileDisk(Path.of(arguments[0]), Throwable::printStackTrace);
    predictionCount = Long.parseLong(arguments[1]);
    labelShare = Double.parseDouble(arguments[2]) / 100;
    records = new ReferenceRecords(arguments[3].equals("slim"), random.nextLong());
    store = PartitionStore.createEmpty(createOptions("first"), 0);
  }

  public static void main(String[] arguments) {
    StoreBenchmark benchmark = new StoreBenchmark(arguments);
    if (arguments[3].equals("held")) {
      benchmark.measureHeldLabels();
    } else {
      benchmark.measureIngestion();
      benchmark.reportSize();
      benchmark.measureReads();
    }
    benchmark.store.close();
    benchmark.deleteFilesExcept(Set.of());
  }

  private void measureIngestion() {
    long cutCount = predictionCount / CUT_ROW_COUNT;
    for (long cut = 1; cut <= cutCount; cut++) {
      if (cut == cutCount * 3 / 4 + 1) {
        cpuNanos.clear();
        allocatedBytes = 0;
        longestCallNanos = 0;
      }
      applyCut(cut);
      if (cut % ROUND_CUT_COUNT == 0 || cut == cutCount) {
        readRound((cut - 1) / ROUND_CUT_COUNT * ROUND_CUT_COUNT, cut);
      }
      if (cut % CHECKPOINT_CUT_COUNT == 0 || cut == cutCount) {
        writeCheckpoint();
      }
    }
    double count = predictionCount / 4.0;
    cpuNanos.put("total", cpuNanos.values().stream().mapToLong(Long::longValue).sum());
    cpuNanos.forEach((name, nanos) -> System.out.printf("%s %.2f, ", name, nanos / count / 1000));
    System.out.printf(
        "us per prediction; garbage %.0f B; longest call %d ms of CPU%n",
        allocatedBytes / count, longestCallNanos / 1_000_000);
    long[] frontiers = createSummary(cutCount, getTime(predictionCount)).frontiers();
    for (int window = 0; window < frontiers.length; window++) {
      long emittedCount = exampleCounts[window];
      check(
          getTime(emittedCount - 1) <= frontiers[window]
              && getTime(emittedCount) > frontiers[window],
          "example count");
    }
  }

  private void measureHeldLabels() {
    long cutCount = predictionCount / CUT_ROW_COUNT;
    for (long cut = 1; cut <= cutCount; cut++) {
      entries.truncate(0);
      for (long sequence = (cut - 1) * CUT_ROW_COUNT; sequence < cut * CUT_ROW_COUNT; sequence++) {
        var event =
            new LabelEvent(
                records.getRequestId(sequence), getTime(sequence), 0, LabelValue.FRAUD, 0, 0);
        LogEntries.writeLabel(entries, hasher, event);
      }
      applyEntries(cut);
      if (cut % CHECKPOINT_CUT_COUNT == 0 || cut == cutCount) {
        writeCheckpoint();
      }
    }
    check(store.getHeldLabelCount() == predictionCount, "held count");
    long nanos = cpuNanos.values().stream().mapToLong(Long::longValue).sum();
    System.out.printf("%.2f us per held label%n", nanos / 1000.0 / predictionCount);
    reportSize();
  }

  private void writeCheckpoint() {
    measure("checkpoint", () -> checkpoint = store.writeCheckpoint());
    for (StoreFile file : checkpoint.files()) {
      copiedSizesByBaseName.put(FileVersion.getBaseName(file.name()), file.size());
    }
    Set<String> names = store.getFilesInUse();
    names.add(checkpoint.manifestName());
    deleteFilesExcept(names);
  }

  private void applyCut(long cut) {
    entries.truncate(0);
    for (long sequence = (cut - 1) * CUT_ROW_COUNT; sequence < cut * CUT_ROW_COUNT; sequence++) {
      LogEntries.writePrediction(
          entries, hasher, records.createRecord(sequence, getTime(sequence)));
      if (random.nextDouble() < labelShare) {
        writeLabel(sequence);
      }
    }
    applyEntries(cut);
  }

  private void applyEntries(long cut) {
    CutSummary summary = createSummary(cut, getTime(cut * CUT_ROW_COUNT));
    measure(
        "apply",
        () -> {
          store.beginCut(summary, schema);
          store.applyEntries(entries.getArray(), 0, entries.getSize());
          store.endCut();
        });
    boolean[] busy = {true};
    while (busy[0]) {
      measure("merge", () -> busy[0] = store.runMaintenance(Math.max(0, cut - ROUND_CUT_COUNT)));
    }
  }

  /** Delays are log-uniform from 1 minute to 45 days; 10% are early, 5% repeated, 5% corrected. */
  private void writeLabel(long nowSequence) {
    long delay = (long) (60_000 * Math.pow(45 * 1440, random.nextDouble()));
    long sequence =
        random.nextInt(10) == 0
            ? nowSequence + random.nextInt(CUT_ROW_COUNT)
            : nowSequence - (long) (delay * (predictionCount / (80.0 * DAY)));
    if (sequence < 0) {
      return;
    }
    String id = records.getRequestId(sequence);
    long time = getTime(Math.max(sequence, nowSequence));
    LabelValue value =
        random.nextDouble() < 0.001 / labelShare ? LabelValue.FRAUD : LabelValue.LEGIT;
    int source = random.nextInt(3);
    LogEntries.writeLabel(entries, hasher, new LabelEvent(id, time, 0, value, source, 0));
    int kind = random.nextInt(20);
    if (kind < 2) {
      LogEntries.writeLabel(entries, hasher, new LabelEvent(id, time, kind, value, source, 0));
    }
  }

  private void readRound(long afterCut, long cut) {
    var query = new TrainingQuery(afterCut, cut, Long.MIN_VALUE, Long.MAX_VALUE, 4);
    measure("training", () -> drainCursor(store.readTrainingChanges(query), _ -> {}));
    Consumer<JoinActivity> counter =
        activity ->
            Arrays.setAll(
                exampleCounts, window -> exampleCounts[window] + activity.exampleCounts()[window]);
    measure("activity", () -> drainCursor(store.readActivity(afterCut, cut), counter));
    measure("effects", () -> drainCursor(store.readLabelEffects(afterCut, cut), _ -> {}));
  }

  private void reportSize() {
    printSizes(copiedSizesByBaseName);
    System.out.println("B per prediction copied to each replica");
    printSizes(
        checkpoint.files().stream().collect(Collectors.toMap(StoreFile::name, StoreFile::size)));
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    System.out.printf(
        "B per prediction; %d files; heap %.1f MB%n", checkpoint.files().size(), heapBytes / 1e6);
  }

  private void printSizes(Map<String, Long> sizesByName) {
    Map<String, Long> sizes = new TreeMap<>();
    sizesByName.forEach(
        (name, bytes) -> {
          sizes.merge(name.substring(name.indexOf('.') + 1), bytes, Long::sum);
          sizes.merge("~total", bytes, Long::sum);
        });
    sizes.forEach(
        (kind, bytes) -> System.out.printf("%s %.2f, ", kind, (double) bytes / predictionCount));
  }

  private void measureReads() {
    store.close();
    cpuNanos.clear();
    long cut = checkpoint.cut();
    measure(
        "open",
        () -> store = PartitionStore.open(createOptions("second"), checkpoint.manifestName()));
    measure("first cut", () -> applyCut(cut + 1));
    System.out.printf(
        "open %.0f ms, first cut %.0f ms, ",
        cpuNanos.getOrDefault("open", 0L) / 1e6, cpuNanos.getOrDefault("first cut", 0L) / 1e6);
    report("look-up", () -> LongStream.range(0, 50_000).map(_ -> lookUpRandomRow(cut)).sum());
    long fromTime = getTime(Math.max(0, predictionCount / 2 - 3_000_000));
    var query = new ExampleQuery(1, cut, fromTime, getTime(predictionCount / 2), Shard.ALL);
    var layout = ExampleColumns.Layout.of(schema, false);
    report("example", () -> countExamples(store.readExamples(query, layout, BATCH_BYTES)));
    report(
        "change",
        () ->
            countExamples(
                store.readExampleChanges(
                    Math.max(0, cut - 800_000 / CUT_ROW_COUNT),
                    cut,
                    Shard.ALL,
                    layout,
                    BATCH_BYTES)));
    report(
        "empty cut",
        () -> LongStream.range(2, 200_000).map(index -> applyEmptyCut(cut + index)).sum());
    System.out.println("us each");
  }

  private long lookUpRandomRow(long cut) {
    long sequence = random.nextLong(predictionCount);
    History history = store.lookUp(records.getRequestId(sequence), cut);
    byte[] expected = records.createRecord(sequence, getTime(sequence)).encode();
    check(
        history.records().size() == 1 && Arrays.equals(history.records().getFirst(), expected),
        "record");
    return 1;
  }

  private long applyEmptyCut(long cut) {
    store.beginCut(createSummary(cut, getTime(predictionCount + CUT_ROW_COUNT) + cut), schema);
    store.endCut();
    store.runMaintenance(cut);
    return 1;
  }

  private void report(String name, LongSupplier work) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long count = work.getAsLong();
    System.out.printf(
        "%s %.2f, ", name, (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000.0 / count);
  }

  private void measure(String name, Runnable work) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    work.run();
    long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    cpuNanos.merge(name, nanos, Long::sum);
    longestCallNanos = Math.max(longestCallNanos, nanos);
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static long countExamples(Cursor<ExampleColumns> cursor) {
    long[] rowCount = {0};
    drainCursor(cursor, batch -> rowCount[0] += batch.getRowCount());
    return rowCount[0];
  }

  private static <T> long drainCursor(Cursor<T> cursor, Consumer<T> consumer) {
    List<T> page = new ArrayList<>();
    long count = 0;
    for (boolean remaining = true; remaining; page.clear()) {
      remaining = cursor.readPage(page);
      page.forEach(consumer);
      count += page.size();
    }
    return count;
  }

  private CutSummary createSummary(long cut, long time) {
    long[] frontiers =
        config.windows().stream().mapToLong(window -> time - window.lengthMillis()).toArray();
    return new CutSummary(cut, time, frontiers, new double[0], new long[0]);
  }

  private long getTime(long sequence) {
    return ORIGIN + (long) (sequence * (80.0 * DAY / predictionCount));
  }

  private StoreOptions createOptions(String prefix) {
    return new StoreOptions(
        disk, "join", prefix, config, hasher, HashRange.ALL, 16 << 20, 4096, 256 << 20, 256 << 10);
  }

  private void deleteFilesExcept(Set<String> names) {
    disk.list("join").stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> disk.delete("join/" + name));
  }

  private static void check(boolean condition, String subject) {
    if (!condition) {
      throw new IllegalStateException("wrong " + subject);
    }
  }
}
