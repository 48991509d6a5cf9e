package labeljoin.benchmarks;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.GcInfo;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import labeljoin.aggregates.index.AnswerMerger;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.benchmarks.IndexTraffic.KeyClass;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.EventLoop;
import labeljoin.server.runtime.FileDisk;
import org.HdrHistogram.Histogram;

/**
 * Measures one copy of the aggregates on real files, with the keys of the network workload. It
 * loads 4 payments a card over 30 days. It then takes payments whose event times advance at 80,000
 * a second, as fast as it can. As each of three copies does, it answers a third of them, only
 * stores the others, and stores the join's row of each 500 ms of event time later. 2% of the
 * requests are repeated at once, and 0.5% up to 30 s later.
 *
 * <p>Arguments: {@code DIRECTORY CARD_COUNT PAYMENT_COUNT MEMORY_MEBIBYTES}, or those of {@link
 * HotKeyBenchmark}. With {@code -DshardCount=N} it is one of N shards, which has every Nth merchant
 * and an Nth of the rate. The history is loaded only if {@code DIRECTORY} has no store.
 */
public final class IndexBenchmark {
  private static final long DAY = 86_400_000;
  private static final long START_TIME = 1_767_225_600_000L;
  private static final int PAST_PAYMENTS_PER_CARD = 4;
  private static final int SHARD_COUNT = Integer.getInteger("shardCount", 1);
  private static final int PAYMENTS_PER_MILLISECOND = 80 / SHARD_COUNT;
  private static final int STORE_TICK_MILLIS = 100;
  private static final int JOIN_DELAY_MILLIS = 500;
  private static final int CUT_PERIOD_MILLIS = 500;
  private static final int COPY_COUNT = 3;

  /** What a second copy answers for a key that it has not read. */
  private static final byte OMITTED_ANSWER = 2;

  private static final int REPORT_COUNT = 4;
  private static final int CLASS_COUNT = KeyClass.values().length;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final AtomicLong PROMOTED_BYTES = new AtomicLong();

  private record Repeat(int keyClass, byte[] request) {}

  private final long pastPaymentCount;
  private final IndexTraffic traffic;
  private final HashStore store;
  private final SeriesIndex index;
  private final AnswerMerger merger;
  private final WaitingLoop loop = new WaitingLoop();
  private final ArrayDeque<byte[]> joinBatches = new ArrayDeque<>();
  private final ByteWriter joinRows = new ByteWriter(1 << 16);
  private final ByteWriter[] requests = new ByteWriter[CLASS_COUNT];
  private final SplittableRandom random = new SplittableRandom();
  private final Map<Long, List<Repeat>> repeatsByTime = new HashMap<>();
  private long time = START_TIME;

  private IndexBenchmark(Path directory, long cardCount, long memoryBytes) {
    pastPaymentCount = PAST_PAYMENTS_PER_CARD * cardCount;
    traffic = new IndexTraffic(cardCount, pastPaymentCount, SHARD_COUNT);
    store =
        new HashStore(
            new FileDisk(directory, _ -> {}), "index", Executors.newSingleThreadExecutor());
    index =
        new SeriesIndex(store, traffic.allSeries, SeriesIndex.Shape.DEFAULT, memoryBytes, DAY, 500);
    merger = new AnswerMerger(traffic.allSeries, DAY);
    index.raiseMinRequestTime(START_TIME - DAY / 12);
    Arrays.setAll(requests, _ -> new ByteWriter(1 << 16));
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length == HotKeyBenchmark.ARGUMENT_COUNT) {
      HotKeyBenchmark.runBenchmark(arguments);
      System.exit(0);
    } else if (arguments.length != 4) {
      System.err.println(
          "usage: benchmark index DIRECTORY CARD_COUNT PAYMENT_COUNT MEMORY_MEBIBYTES");
      System.err.println(
          "       benchmark index DIRECTORY ROW_COUNT PARTITION_COUNT PAGE_ROW_COUNT"
              + " MEMORY_MEBIBYTES");
      System.exit(2);
    }
    IndexBenchmark benchmark =
        new IndexBenchmark(
            Files.createDirectories(Path.of(arguments[0])),
            Long.parseLong(arguments[1]),
            Long.parseLong(arguments[3]) << 20);
    if (benchmark.store.getEntryCount() == 0) {
      benchmark.loadHistory();
    }
    countPromotedBytes();
    for (int report = 0; report < REPORT_COUNT && Long.parseLong(arguments[2]) > 0; report++) {
      benchmark.answerPayments(Long.parseLong(arguments[2]) / REPORT_COUNT);
    }
    System.exit(0);
  }

  private static void countPromotedBytes() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notification, _) -> {
                GcInfo info =
                    GarbageCollectionNotificationInfo.from(
                            (CompositeData) notification.getUserData())
                        .getGcInfo();
                MemoryUsage before = info.getMemoryUsageBeforeGc().get("G1 Old Gen");
                MemoryUsage after = info.getMemoryUsageAfterGc().get("G1 Old Gen");
                if (before != null && after != null) {
                  PROMOTED_BYTES.addAndGet(Math.max(0, after.getUsed() - before.getUsed()));
                }
              },
              null,
              null);
    }
  }

  private void storeBatch(byte[] rows) {
    while (!store.tryAdmitBulkWrites()) {
      LockSupport.parkNanos(2_000_000);
    }
    index.storeChanges(rows, 0, rows.length);
    index.visitReportedKey();
  }

  /** It waits for cold reads, where a copy would go on with other batches. */
  private byte[] answerBatch(byte[] batch) {
    CompletableFuture<byte[]> answers = new CompletableFuture<>();
    index.answerBatch(batch, loop, answers::complete);
    while (!answers.isDone()) {
      loop.runNextTask();
    }
    return answers.join();
  }

  private void loadHistory() throws IOException {
    long startOtherNanos = readOtherThreadsNanos();
    long storeNanos = 0;
    for (long count = 1; count <= pastPaymentCount; count++) {
      traffic.drawPayment(START_TIME - 30 * DAY + 30 * DAY * count / pastPaymentCount);
      for (Series series : traffic.allSeries) {
        traffic.writeRow(series, 1 + count / 500_000, joinRows);
      }
      if (count % 128 == 0 || count == pastPaymentCount) {
        long startNanos = System.nanoTime();
        storeBatch(drainBytes(joinRows));
        storeNanos += System.nanoTime() - startNanos;
      }
    }
    flushStore();
    System.out.printf(
        Locale.ROOT,
        "history: %.2f us a payment, and %.2f in other threads; B a row: disk %.1f, written %d%n",
        storeNanos / 1e3 / pastPaymentCount,
        (readOtherThreadsNanos() - startOtherNanos) / 1e3 / pastPaymentCount,
        (double) store.getDiskBytes() / pastPaymentCount / traffic.allSeries.size(),
        readWrittenBytes() / pastPaymentCount / traffic.allSeries.size());
  }

  /** The second flush starts once the first has ended. */
  private void flushStore() {
    for (int count = 0; count < 2; count++) {
      while (!store.startFlush(false)) {
        store.runTick();
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private void answerPayments(long paymentCount) throws IOException {
    long startOtherNanos = readOtherThreadsNanos();
    long startWrittenBytes = readWrittenBytes();
    PROMOTED_BYTES.set(0);
    long[] answerNanos = new long[CLASS_COUNT];
    long[] keyCounts = new long[CLASS_COUNT];
    long standbyNanos = 0;
    long joinNanos = 0;
    long mergeNanos = 0;
    long answerBytes = 0;
    long allocatedBytes = 0;
    Histogram tickMicros = new Histogram(2);
    for (long count = 0; count < paymentCount; count += PAYMENTS_PER_MILLISECOND) {
      boolean isRead = count / PAYMENTS_PER_MILLISECOND % COPY_COUNT == 0;
      drawTick(isRead ? keyCounts : new long[CLASS_COUNT]);
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      long tickStartNanos = THREADS.getCurrentThreadCpuTime();
      for (int keyClass = 0; keyClass < CLASS_COUNT; keyClass++) {
        byte[] batch = drainBytes(requests[keyClass]);
        long startNanos = System.nanoTime();
        if (isRead) {
          byte[] answers = answerBatch(batch);
          long endNanos = System.nanoTime();
          answerNanos[keyClass] += endNanos - startNanos;
          answerBytes += answers.length;
          mergeAnswers(batch, answers);
          mergeNanos += System.nanoTime() - endNanos;
        } else {
          index.storeRequests(batch);
          standbyNanos += System.nanoTime() - startNanos;
        }
      }
      long startNanos = System.nanoTime();
      if (joinBatches.size() > JOIN_DELAY_MILLIS) {
        storeBatch(joinBatches.removeFirst());
      }
      if (time % STORE_TICK_MILLIS == 0) {
        store.runTick();
      }
      joinNanos += System.nanoTime() - startNanos;
      tickMicros.recordValue((THREADS.getCurrentThreadCpuTime() - tickStartNanos) / 1000);
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    }
    long otherNanos = readOtherThreadsNanos() - startOtherNanos;
    long answerSum = Arrays.stream(answerNanos).sum();
    double divisor = 1e3 * paymentCount / COPY_COUNT;
    System.out.printf(
        Locale.ROOT,
        "us a payment in 3 copies: %.1f = answers %.1f + other requests %.1f + join's rows %.1f"
            + " + other threads %.1f + scorer %.1f%n  us an answered key:",
        (answerSum + standbyNanos + joinNanos + otherNanos + mergeNanos) / divisor,
        answerSum / divisor,
        standbyNanos / divisor,
        joinNanos / divisor,
        otherNanos / divisor,
        mergeNanos / divisor);
    for (KeyClass keyClass : KeyClass.values()) {
      System.out.printf(
          Locale.ROOT,
          " %s %.2f;",
          keyClass.name().toLowerCase(Locale.ROOT),
          answerNanos[keyClass.ordinal()] / 1e3 / keyCounts[keyClass.ordinal()]);
    }
    System.out.printf(
        Locale.ROOT,
        "%n  B a payment: answers %d, allocated %d, promoted %d, written %d; us of CPU a tick:"
            + " p50 %d, p99 %d, p99.9 %d, max %d; MB: memory %d, disk %d%n",
        COPY_COUNT * answerBytes / paymentCount,
        allocatedBytes / paymentCount,
        PROMOTED_BYTES.get() / paymentCount,
        (readWrittenBytes() - startWrittenBytes) / paymentCount,
        tickMicros.getValueAtPercentile(50),
        tickMicros.getValueAtPercentile(99),
        tickMicros.getValueAtPercentile(99.9),
        tickMicros.getMaxValue(),
        index.getMemoryBytes() / 1_000_000,
        store.getDiskBytes() / 1_000_000);
  }

  /** Three scorers' batches interleave, so event times arrive up to 4 ms out of order. */
  private void drawTick(long[] keyCounts) {
    time++;
    for (Repeat repeat :
        Objects.requireNonNullElse(repeatsByTime.remove(time), List.<Repeat>of())) {
      requests[repeat.keyClass].writeBytes(repeat.request);
    }
    for (int payment = 0; payment < PAYMENTS_PER_MILLISECOND; payment++) {
      traffic.drawPayment(time - payment % 3 * 2L);
      double draw = random.nextDouble();
      int delayMillis = draw < 0.005 ? random.nextInt(100, 30_000) : draw < 0.025 ? 1 : 0;
      for (Series series : traffic.allSeries) {
        int keyClass = traffic.getKeyClass(series).ordinal();
        keyCounts[keyClass]++;
        int start = requests[keyClass].getSize();
        traffic.writeRow(series, 0, requests[keyClass]);
        if (delayMillis > 0) {
          repeatsByTime
              .computeIfAbsent(time + delayMillis, _ -> new ArrayList<>())
              .add(
                  new Repeat(
                      keyClass,
                      Arrays.copyOfRange(
                          requests[keyClass].getArray(), start, requests[keyClass].getSize())));
        }
        traffic.writeRow(series, 1000 + (time - START_TIME) / CUT_PERIOD_MILLIS, joinRows);
      }
    }
    joinBatches.addLast(drainBytes(joinRows));
  }

  private void mergeAnswers(byte[] batch, byte[] answers) {
    ByteReader newer = new ByteReader(answers);
    byte[] omittedAnswers = new byte[batch.length / KeyRows.KEY_BYTES];
    Arrays.fill(omittedAnswers, OMITTED_ANSWER);
    ByteReader older = new ByteReader(omittedAnswers);
    for (ByteReader reader = new ByteReader(batch); reader.getRemaining() > 0; ) {
      merger.setNextValues(traffic.getRecord(), reader, newer, older, 0, 0);
    }
  }

  private static byte[] drainBytes(ByteWriter writer) {
    byte[] bytes = writer.toByteArray();
    writer.truncate(0);
    return bytes;
  }

  /** Returns the CPU time of compaction, garbage collection and compilation. */
  private static long readOtherThreadsNanos() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getProcessCpuTime() - THREADS.getCurrentThreadCpuTime();
  }

  static long readWrittenBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("wchar: "))
        .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
        .sum();
  }

  /** Runs the timers of one cold batch on the calling thread. */
  private static final class WaitingLoop implements EventLoop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    void runNextTask() {
      tasks.removeFirst().run();
    }

    @Override
    public void execute(Runnable task) {
      tasks.addLast(task);
    }

    @Override
    public Timer scheduleMicros(long delayMicros, Runnable task) {
      execute(() -> LockSupport.parkNanos(1000 * delayMicros));
      execute(task);
      return () -> tasks.remove(task);
    }
  }
}
