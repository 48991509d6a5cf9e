package labeljoin.connectors.history;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.Series;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Computes the point-in-time aggregates of a file's payments, in parallel and in bounded memory.
 * The values do not depend on the order of the rows. There are three sorts:
 *
 * <ol>
 *   <li>by request id, for {@link PredictionGrouper};
 *   <li>by series key and time, for {@link KeyEvaluator};
 *   <li>by row index, for {@link RowValues}.
 * </ol>
 *
 * <p>Call {@link #addRows} on any threads, then {@link #computeValues}, and then {@link
 * #readValues} on one thread at a time.
 */
public final class HistoryAggregates implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 16;
  private static final int MAX_BUFFER_BYTES = 32 << 20;

  /** A thread reads one sorter, and writes two, or one and an index. */
  private static final int BUFFERS_PER_THREAD = 4;

  /** Takes rows on one thread. */
  public interface RowWriter {
    /**
     * Adds the file's row {@code rowIndex}. The indexes count from 0; an omitted row has no values.
     */
    void addPayment(long rowIndex, PredictionRecord record, @Nullable LabelEvent label);

    /** Unless the file has this prediction, each value whose window contains it is missing. */
    void addClusterPrediction(byte[] requestId, long eventTime);
  }

  private final Schema schema;
  private final List<Series> allSeries;
  private final long dedupeWindowMillis;
  private final Function<String, Disk> createDisk;
  private final int threadCount;
  private final int bufferBytes;
  private final ExternalSorter rowsById;
  private final ExternalSorter valuesByRow;
  private final OtherPredictions otherPredictions;
  private final LongAccumulator minTime = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator maxTime = new LongAccumulator(Math::max, Long.MIN_VALUE);
  private Iterator<Entry> unreadValues = Collections.emptyIterator();
  private @Nullable Entry nextValue;
  private long nextRowIndex;

  /** {@code createDisk} returns an empty temporary disk for a name, which the caller deletes. */
  public HistoryAggregates(
      Schema schema, long dedupeWindowMillis, Function<String, Disk> createDisk, long memoryBytes) {
    this.schema = schema;
    this.dedupeWindowMillis = dedupeWindowMillis;
    this.createDisk = createDisk;
    allSeries =
        Series.listSeries(Declaration.listDeclarations(schema), new IdHasher(0), schema::features);
    threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    bufferBytes = (int) Math.min(MAX_BUFFER_BYTES, memoryBytes / threadCount / BUFFERS_PER_THREAD);
    rowsById = createSorter();
    valuesByRow = createSorter();
    otherPredictions = new OtherPredictions(allSeries);
  }

  public void addRows(Consumer<RowWriter> producer) {
    rowsById.putEntries(
        writer -> {
          PredictionGrouper.Encoder encoder = new PredictionGrouper.Encoder(writer);
          producer.accept(encoder);
          minTime.accumulate(encoder.paymentTimes.getMin());
          maxTime.accumulate(encoder.paymentTimes.getMax());
        });
  }

  /** Returns the earliest event time in any row's window. */
  public long getFromTime() {
    return minTime.get()
        - allSeries.stream().mapToLong(Series::getLongestWindowMillis).max().orElse(0);
  }

  /** Returns the exclusive end of the rows' windows. */
  public long getToTime() {
    return maxTime.get() + 1;
  }

  public void computeValues() {
    try (ExternalSorter rowsByKey = createSorter()) {
      try (rowsById) {
        processPartitions(rowsById, (entries, _) -> groupPredictions(entries, rowsByKey));
      }
      KeyEvaluator[] evaluators = new KeyEvaluator[threadCount];
      Arrays.setAll(
          evaluators,
          thread ->
              new KeyEvaluator(
                  allSeries,
                  dedupeWindowMillis,
                  otherPredictions,
                  createDisk.apply("index-" + thread),
                  bufferBytes));
      processPartitions(
          rowsByKey,
          (entries, thread) ->
              valuesByRow.putEntries(values -> evaluators[thread].evaluateKeys(entries, values)));
    }
    valuesByRow.flushEntries();
    unreadValues = valuesByRow.readPartition(RowValues.PARTITION).iterator();
    nextValue = unreadValues.hasNext() ? unreadValues.next() : null;
  }

  /** Returns the values of the next {@code rowCount} rows. */
  public RowValues readValues(int rowCount) {
    List<Entry> entries = new ArrayList<>(rowCount * allSeries.size());
    long firstRowIndex = nextRowIndex;
    nextRowIndex += rowCount;
    while (nextValue != null && RowValues.getRowIndex(nextValue) < nextRowIndex) {
      entries.add(nextValue);
      nextValue = unreadValues.hasNext() ? unreadValues.next() : null;
    }
    return new RowValues(allSeries, firstRowIndex, rowCount, entries);
  }

  @Override
  public void close() {
    try (rowsById) {
      valuesByRow.close();
    }
  }

  private ExternalSorter createSorter() {
    return new ExternalSorter(threadCount, bufferBytes);
  }

  private void groupPredictions(Supplier<Stream<Entry>> entries, ExternalSorter rowsByKey) {
    rowsByKey.putEntries(
        keys ->
            valuesByRow.putEntries(
                values ->
                    new PredictionGrouper(
                            schema, allSeries, dedupeWindowMillis, otherPredictions, keys, values)
                        .groupRows(entries.get())));
  }

  /**
   * Passes each partition to {@code processor}, with the index of its thread. The largest goes
   * first, since that of a hot key may take as long as all others.
   */
  private void processPartitions(
      ExternalSorter sorter, ObjIntConsumer<Supplier<Stream<Entry>>> processor) {
    sorter.flushEntries();
    long[] byteCounts =
        IntStream.range(0, ExternalSorter.PARTITION_COUNT)
            .mapToLong(sorter::getByteCount)
            .toArray();
    Queue<Integer> partitions =
        new ConcurrentLinkedQueue<>(
            IntStream.range(0, byteCounts.length)
                .filter(partition -> byteCounts[partition] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(partition -> -byteCounts[partition]))
                .toList());
    IntConsumer drainQueue =
        thread -> {
          try {
            for (Integer next; (next = partitions.poll()) != null; ) {
              int partition = next;
              processor.accept(() -> sorter.readPartition(partition), thread);
            }
          } finally {
            // After a failure, the other threads stop too.
            partitions.clear();
          }
        };
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("aggregates-", 0).factory())) {
      IntStream.range(0, threadCount)
          .mapToObj(thread -> CompletableFuture.runAsync(() -> drainQueue.accept(thread), threads))
          .toList()
          .forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw e;
    }
  }
}
