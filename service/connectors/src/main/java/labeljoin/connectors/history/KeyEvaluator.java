package labeljoin.connectors.history;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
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
  }

  /** Takes the sorted entries of one partition, which it reads twice. */
  void evaluateKeys(Supplier<Stream<Entry>> entries, ExternalSorter.Writer valuesByRow) {
    RowValues.Encoder values = new RowValues.Encoder(valuesByRow);
    try (HashStore store = new HashStore(disk, "index", Runnable::run)) {
      SeriesIndex index =
          new SeriesIndex(
              store, allSeries, SeriesIndex.Shape.DEFAULT, memoryBytes, dedupeWindowMillis, 0);
      entries
          .get()
          .map(Row::decode)
          .filter(row -> row.rowIndex == NO_ROW || !getSeries(row).isFraud())
          .forEach(row -> index.applyChange(row.change));
      entries
          .get()
          .map(Row::decode)
          .filter(row -> row.rowIndex != NO_ROW)
          .forEach(row -> addValues(row, index.computeValues(row.change), values));
      store.clear();
    }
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
