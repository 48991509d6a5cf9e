package labeljoin.benchmarks;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.server.runtime.FileDisk;

/**
 * Measures how fast one shard applies an import of one merchant over 28 days. Every partition has
 * rows of the whole period in time order, and the partitions send pages in round-robin order. With
 * pages of {@code ROW_COUNT / PARTITION_COUNT} rows, each partition is a separate pass.
 *
 * <p>Arguments: {@code DIRECTORY ROW_COUNT PARTITION_COUNT PAGE_ROW_COUNT MEMORY_MEBIBYTES}.
 */
final class HotKeyBenchmark {
  static final int ARGUMENT_COUNT = 5;

  private static final long DAY = 86_400_000;
  private static final long END_TIME = 1_767_225_600_000L;
  private static final long PERIOD_MILLIS = 28 * DAY;
  private static final long CARD_COUNT = 20_000_000;
  private static final int ROWS_PER_BATCH = 64;
  private static final int REPORT_COUNT = 4;

  private final IndexTraffic traffic = new IndexTraffic(CARD_COUNT, 0);
  private final Series series = traffic.allSeries.getLast();
  private final SplittableRandom random = new SplittableRandom();
  private final ByteWriter page = new ByteWriter(1 << 16);
  private final HashStore store;
  private final SeriesIndex index;
  private long appliedRowCount;
  private long wallNanos;
  private long cpuNanos;
  private long maxMemoryBytes;

  private HotKeyBenchmark(Path directory, long memoryBytes) {
    store =
        new HashStore(
            new FileDisk(directory, _ -> {}), "index", Executors.newSingleThreadExecutor());
    index =
        new SeriesIndex(store, traffic.allSeries, SeriesIndex.Shape.DEFAULT, memoryBytes, DAY, 500);
    index.raiseMinRequestTime(END_TIME - DAY / 12);
  }

  static void runBenchmark(String[] arguments) throws IOException {
    new HotKeyBenchmark(
            Files.createDirectory(Path.of(arguments[0])), Long.parseLong(arguments[4]) << 20)
        .importRows(
            Long.parseLong(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
  }

  private void importRows(long rowCount, int partitionCount, int pageRowCount) throws IOException {
    long partitionRowCount = rowCount / partitionCount;
    double intervalMillis = (double) PERIOD_MILLIS / partitionRowCount;
    long reportCount = 0;
    for (long fromRow = 0; fromRow < partitionRowCount; fromRow += pageRowCount) {
      long toRow = Math.min(partitionRowCount, fromRow + pageRowCount);
      for (int partition = 0; partition < partitionCount; partition++) {
        page.truncate(0);
        for (long row = fromRow; row < toRow; row++) {
          long offsetMillis = (long) ((row + random.nextDouble()) * intervalMillis);
          traffic.drawPayment(END_TIME - PERIOD_MILLIS + offsetMillis, 0);
          traffic.writeRow(series, 1, page);
        }
        applyPage();
        if (appliedRowCount * REPORT_COUNT / (partitionRowCount * partitionCount) > reportCount) {
          reportCount++;
          printReport();
        }
      }
    }
  }

  /** Waits for compactions as a copy's shard does. */
  private void applyPage() {
    wallNanos -= System.nanoTime();
    cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    ByteReader reader = new ByteReader(page.getArray(), 0, page.getSize());
    while (reader.getRemaining() > 0) {
      while (!store.tryAdmitBulkWrites()) {
        LockSupport.parkNanos(2_000_000);
      }
      int start = reader.getPosition();
      for (int count = 0; count < ROWS_PER_BATCH && reader.getRemaining() > 0; count++) {
        KeyRows.skip(reader);
        appliedRowCount++;
      }
      index.storeChanges(page.getArray(), start, reader.getPosition() - start);
      maxMemoryBytes = Math.max(maxMemoryBytes, index.getMemoryBytes());
    }
    index.visitReportedKey();
    wallNanos += System.nanoTime();
    cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void printReport() throws IOException {
    System.out.printf(
        Locale.ROOT,
        "%d rows: %.0f a second; a row: %.2f us of the shard's CPU time, %d B written;"
            + " MB: maximum memory %d, disk %d%n",
        appliedRowCount,
        appliedRowCount * 1e9 / wallNanos,
        cpuNanos / 1e3 / appliedRowCount,
        IndexBenchmark.readWrittenBytes() / appliedRowCount,
        maxMemoryBytes / 1_000_000,
        store.getDiskBytes() / 1_000_000);
  }
}
