package labeljoin.connectors.payment;

import static labeljoin.connectors.payment.ExternalSorter.appendLong;
import static labeljoin.connectors.payment.ExternalSorter.createKey;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.KeyValueStore;
import labeljoin.join.store.FraudSpan;
import labeljoin.join.store.LabelResolver;
import org.jspecify.annotations.Nullable;

/**
 * Computes the point-in-time aggregates of a file's payments with the index of the live copies.
 * Memory is bounded: a store sorts the rows by id, by series key and by time. The values do not
 * depend on the order of the rows.
 *
 * <p>Call {@link #addPayment}, {@link #addClusterPrediction} and {@link #computeValues} in that
 * order, on one thread at a time. {@link #findValues} is then thread-safe.
 *
 * <pre>
 * ROWS    | id | time | hash of the record | label event  = record
 * CHANGES | series index | series key | time | row id     = KeyRows
 * TIMES   | time                                          = empty, for another prediction
 * TIMES   | time | id                                     = record
 * VALUES  | id | time | hash of the record                = record with only its aggregates
 * </pre>
 */
public final class HistoryAggregates {
  private static final int ROWS = 0;
  private static final int CHANGES = 1;
  private static final int TIMES = 2;
  private static final int VALUES = 3;
  private static final long CUT = 1;

  private final Schema schema;
  private final long dedupeWindowMillis;
  private final KeyValueStore sortStore;
  private final ExternalSorter sorter;
  private final List<Series> allSeries;
  private final SeriesIndex index;
  private final List<LabelEvent> groupLabels = new ArrayList<>();

  /** The first row of the prediction whose rows are being read. */
  private @Nullable PredictionRecord groupRecord;

  private boolean hasUnwrittenRows;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private long lastOtherTime = Long.MIN_VALUE;

  /** Both stores must be empty. {@code cacheBytes} bounds the index's pages in the heap. */
  public HistoryAggregates(
      Schema schema,
      long dedupeWindowMillis,
      KeyValueStore sortStore,
      KeyValueStore indexStore,
      long cacheBytes) {
    this.schema = schema;
    this.dedupeWindowMillis = dedupeWindowMillis;
    this.sortStore = sortStore;
    sorter = new ExternalSorter(sortStore);
    allSeries = Series.listSeries(Declaration.listDeclarations(schema), new IdHasher(0));
    index =
        new SeriesIndex(
            indexStore, allSeries, SeriesIndex.Shape.DEFAULT, cacheBytes, dedupeWindowMillis, 0);
  }

  /** Adds a row of the file. */
  public void addPayment(PredictionRecord record, @Nullable LabelEvent label) {
    byte[] encoded = record.encode();
    ByteWriter key = createRowKey(ROWS, record, encoded);
    if (label != null) {
      label.encode(key);
    }
    sorter.putEntry(key, encoded);
    hasUnwrittenRows = true;
    minTime = Math.min(minTime, record.eventTime);
    maxTime = Math.max(maxTime, record.eventTime);
  }

  /** Returns the earliest event time in any row's window. */
  public long getFromTime() {
    return minTime - allSeries.stream().mapToLong(Series::getLongestWindowMillis).max().orElse(0);
  }

  /** Returns the exclusive end of the rows' windows. */
  public long getToTime() {
    return maxTime + 1;
  }

  /** Unless the file has this prediction, each value whose window contains it is missing. */
  public void addClusterPrediction(String requestId, long eventTime) {
    if (hasUnwrittenRows) {
      sorter.writeEntries();
      hasUnwrittenRows = false;
    }
    byte[] firstKey = createIdKey(ROWS, requestId, eventTime - dedupeWindowMillis).toByteArray();
    byte[] endKey = createIdKey(ROWS, requestId, eventTime + dedupeWindowMillis + 1).toByteArray();
    if (sortStore.listEntries(firstKey, 1).stream()
        .noneMatch(entry -> Arrays.compareUnsigned(entry.key(), endKey) < 0)) {
      sorter.putEntry(createTimeKey(eventTime), new byte[0]);
    }
  }

  public void computeValues() {
    scanEntries(ROWS, this::addToGroup);
    finishGroup();
    scanEntries(CHANGES, (_, change) -> index.applyChange(KeyRows.decode(new ByteReader(change))));
    PredictionRecord record = new PredictionRecord(schema);
    PredictionRecord result = new PredictionRecord(schema);
    scanEntries(
        TIMES,
        (key, encoded) -> {
          if (encoded.length == 0) {
            lastOtherTime = ExternalSorter.readLong(key, 1);
          } else {
            computeRow(record.decode(encoded), result);
            sorter.putEntry(createRowKey(VALUES, record, encoded), result.encode());
          }
        });
    sorter.writeEntries();
  }

  /**
   * Returns the values that are not missing, by name. Returns null if another row with this id
   * stands for the prediction.
   */
  public @Nullable Map<String, Number> findValues(PredictionRecord record) {
    byte[] encoded = sortStore.get(createRowKey(VALUES, record, record.encode()).toByteArray());
    if (encoded == null) {
      return null;
    }
    PredictionRecord result = new PredictionRecord(schema).decode(encoded);
    Map<String, Number> values = new LinkedHashMap<>();
    for (int featureIndex = 0; featureIndex < result.getFeatureCount(); featureIndex++) {
      if (PaymentTable.getValue(result, featureIndex) instanceof Number value) {
        values.put(schema.features().get(featureIndex).name(), value);
      }
    }
    return values;
  }

  /** Rows with one id within the dedupe window are one prediction, with the labels of all. */
  private void addToGroup(byte[] key, byte[] encoded) {
    PredictionRecord record = new PredictionRecord(schema).decode(encoded);
    if (groupRecord == null
        || !groupRecord.getRequestId().equals(record.getRequestId())
        || record.eventTime - groupRecord.eventTime > dedupeWindowMillis) {
      finishGroup();
      groupRecord = record;
    }
    ByteReader label = new ByteReader(key);
    label.skip(createRowKey(ROWS, record, encoded).getSize());
    if (label.getRemaining() > 0) {
      groupLabels.add(LabelEvent.decode(label));
    }
  }

  private void finishGroup() {
    PredictionRecord record = groupRecord;
    if (record == null) {
      return;
    }
    for (Series series : allSeries) {
      KeyRows change = series.createChange(record);
      if (change == null) {
        continue;
      } else if (series.isFraud()) {
        for (FraudSpan span :
            FraudSpan.computeSpans(record.eventTime, groupLabels, LabelResolver.INDEX_ORDER)) {
          span.addRow(change.rows(), series.hashId(record), record.eventTime, CUT, false);
        }
      } else {
        series.addPayment(change.rows(), record, record.eventTime, 0, CUT);
      }
      if (change.rows().getCount() > 0) {
        putChange(change);
      }
    }
    ByteWriter key = createTimeKey(record.eventTime);
    LabelEvent.writeId(key, record.getRequestId());
    sorter.putEntry(key, record.encode());
    groupLabels.clear();
  }

  /** Applied in the order of these keys, the changes write each page of the index about once. */
  private void putChange(KeyRows change) {
    ByteWriter key = createKey(CHANGES);
    key.writeShort(change.seriesIndex());
    key.writeLong(change.key().high());
    key.writeLong(change.key().low());
    appendLong(key, change.rows().getTime(0));
    key.writeLong(change.rows().getId(0));
    ByteWriter value = new ByteWriter(128);
    change.encode(value);
    sorter.putEntry(key, value.toByteArray());
  }

  private void computeRow(PredictionRecord record, PredictionRecord result) {
    result.clearFeatures();
    for (Series series : allSeries) {
      KeyRows request = series.createChange(record);
      if (request != null) {
        series.addPayment(request.rows(), record, record.eventTime, 0, CUT);
        series.setValues(result, index.computeValues(request));
        for (Series.Output output : series.getOutputs()) {
          if (lastOtherTime > record.eventTime - output.windowMillis()) {
            result.setMissing(output.featureIndex());
          }
        }
      }
    }
  }

  private void scanEntries(int table, BiConsumer<byte[], byte[]> consumer) {
    sorter.readTable(table).forEach(entry -> consumer.accept(entry.key(), entry.value()));
  }

  private static ByteWriter createRowKey(int prefix, PredictionRecord record, byte[] encoded) {
    ByteWriter key = createIdKey(prefix, record.getRequestId(), record.eventTime);
    key.writeLong(Hashing.komihash5_0().hashBytesToLong(encoded));
    return key;
  }

  private static ByteWriter createIdKey(int prefix, String requestId, long time) {
    ByteWriter key = createKey(prefix);
    LabelEvent.writeId(key, requestId);
    return appendLong(key, time);
  }

  private static ByteWriter createTimeKey(long time) {
    return appendLong(createKey(TIMES), time);
  }
}
