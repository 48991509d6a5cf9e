package labeljoin.connectors.history;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.aggregates.index.AnswerMerger;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.Disk;

/**
 * Computes the values of each key's payments, with the index of the live copies. Not thread-safe.
 *
 * <pre>
 * series key | time | row id = row index of the request, or NO_ROW | KeyRows
 * </pre>
 */
final class KeyEvaluator {
  /** The row index of a span of fraud, which is stored and is no request. */
  static final long NO_ROW = -1;

  /** The rows of one key may take about half of the memory. */
  private static final int BYTES_PER_BUFFERED_ROW = 400;

  /** Writes the entries that {@link #evaluateKeys} reads. */
  static final class Encoder {
    private final ExternalSorter.Writer writer;
    private final ByteWriter key = new ByteWriter(64);
    private final ByteWriter value = new ByteWriter(128);

    Encoder(ExternalSorter.Writer writer) {
      this.writer = writer;
    }

    /** {@code change} has one row. */
    void addRow(KeyRows change, long rowIndex) {
      key.truncate(0);
      value.truncate(0);
      key.writeLong(change.key().high());
      key.writeLong(change.key().low());
      ExternalSorter.appendLong(key, change.rows().getTime(0));
      ExternalSorter.appendLong(key, change.rows().getId(0));
      value.writeLong(rowIndex);
      change.encode(value);
      writer.accept(key, value);
    }
  }

  private record Row(long rowIndex, KeyRows change) {
    static Row decode(Entry entry) {
      ByteReader reader = new ByteReader(entry.value());
      return new Row(reader.readLong(), KeyRows.decode(reader));
    }
  }

  private final List<Series> allSeries;
  private final OtherPredictions otherPredictions;
  private final long dedupeWindowMillis;
  private final Disk disk;
  private final long memoryBytes;
  private final AnswerMerger merger;

  KeyEvaluator(
      List<Series> allSeries,
      long dedupeWindowMillis,
      OtherPredictions otherPredictions,
      Disk disk,
      long memoryBytes) {
    this.allSeries = allSeries;
    this.otherPredictions = otherPredictions;
    this.dedupeWindowMillis = dedupeWindowMillis;
    this.disk = disk;
    this.memoryBytes = memoryBytes;
    merger = new AnswerMerger(allSeries, dedupeWindowMillis);
  }

  /**
   * Takes the sorted entries of one partition, and reads them again if a key exceeds the memory.
   */
  void evaluateKeys(Supplier<Stream<Entry>> entries, ExternalSorter.Writer valuesByRow) {
    RowValues.Encoder values = new RowValues.Encoder(valuesByRow);
    try (HashStore store = new HashStore(disk, "index", Runnable::run)) {
      SeriesIndex index =
          new SeriesIndex(
              store, allSeries, SeriesIndex.Shape.DEFAULT, memoryBytes, dedupeWindowMillis, 0);
      Set<SeriesKey> oversizedKeys = evaluateBufferedKeys(entries.get(), index, values);
      if (!oversizedKeys.isEmpty()) {
        entries
            .get()
            .map(Row::decode)
            .filter(row -> row.rowIndex != NO_ROW && oversizedKeys.contains(row.change.key()))
            .forEach(row -> addValues(row, index.computeValues(row.change), values));
      }
      store.clear();
    }
  }

  /**
   * Returns the keys whose rows exceed the buffer. They are in the index, and have no values yet.
   */
  private Set<SeriesKey> evaluateBufferedKeys(
      Stream<Entry> entries, SeriesIndex index, RowValues.Encoder values) {
    Set<SeriesKey> oversizedKeys = new HashSet<>();
    List<Row> rows = new ArrayList<>();
    PeekingIterator<Row> unread = Iterators.peekingIterator(entries.map(Row::decode).iterator());
    while (unread.hasNext()) {
      SeriesKey key = Objects.requireNonNull(unread.peek()).change.key();
      rows.clear();
      do {
        rows.add(unread.next());
      } while (hasNextOfKey(unread, key) && rows.size() < memoryBytes / BYTES_PER_BUFFERED_ROW);
      if (hasNextOfKey(unread, key)) {
        oversizedKeys.add(key);
      }
      if (oversizedKeys.contains(key)) {
        storeRows(rows, index);
      } else {
        evaluateKey(rows, index, values);
      }
    }
    return oversizedKeys;
  }

  private static boolean hasNextOfKey(PeekingIterator<Row> unread, SeriesKey key) {
    return unread.hasNext() && Objects.requireNonNull(unread.peek()).change.key().equals(key);
  }

  /** A small key without a fraud is evaluated from its rows, as on a scorer. */
  private void evaluateKey(List<Row> rows, SeriesIndex index, RowValues.Encoder values) {
    Function<KeyRows, double[]> evaluate = index::computeValues;
    if (rows.size() > SeriesIndex.Shape.DEFAULT.maxSmallKeyRowCount()
        || rows.stream().anyMatch(row -> row.rowIndex == NO_ROW)) {
      storeRows(rows, index);
    } else {
      Rows keyRows = getSeries(rows.getFirst()).createRows();
      for (Row row : rows) {
        if (isStored(row)) {
          keyRows.addRows(row.change.rows(), 0, 1);
        }
      }
      evaluate = request -> merger.computeValues(request, keyRows);
    }
    for (Row row : rows) {
      if (row.rowIndex != NO_ROW) {
        addValues(row, evaluate.apply(row.change), values);
      }
    }
  }

  private void storeRows(List<Row> rows, SeriesIndex index) {
    rows.stream().filter(this::isStored).forEach(row -> index.applyChange(row.change));
  }

  /** A request is no row of a series of frauds. */
  private boolean isStored(Row row) {
    return row.rowIndex == NO_ROW || !getSeries(row).isFraud();
  }

  private void addValues(Row request, double[] results, RowValues.Encoder values) {
    Series series = getSeries(request);
    long time = request.change.rows().getTime(0);
    long otherTime = otherPredictions.findLastTime(time);
    for (int output = 0; output < results.length; output++) {
      if (otherTime > time - series.getOutputs().get(output).windowMillis()) {
        results[output] = Double.NaN;
      }
    }
    values.addValues(request.rowIndex, series, results);
  }

  private Series getSeries(Row row) {
    return allSeries.get(row.change.seriesIndex());
  }
}
