package labeljoin.connectors.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.join.store.FraudSpan;
import labeljoin.join.store.LabelResolver;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of a file into those of its series. Rows with one id within the dedupe window of a
 * prediction are that prediction, with the labels of all, and the first stands for it. Not
 * thread-safe.
 *
 * <pre>
 * hash of the id | id | time | hash of the record | row index = has label | label | record
 * hash of the id | id | time                                  = empty, for the cluster's prediction
 * </pre>
 */
final class PredictionGrouper {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long CUT = 1;

  /** Writes the entries that {@link #groupRows} reads. */
  static final class Encoder implements HistoryAggregates.RowWriter {
    final LongSummaryStatistics paymentTimes = new LongSummaryStatistics();

    private final ExternalSorter.Writer writer;
    private final ByteWriter key = new ByteWriter(128);
    private final ByteWriter value = new ByteWriter(256);

    Encoder(ExternalSorter.Writer writer) {
      this.writer = writer;
    }

    @Override
    public void addPayment(long rowIndex, PredictionRecord record, @Nullable LabelEvent label) {
      startEntry(record.requestId, record.requestIdLength, record.eventTime);
      value.writeByte(label == null ? 0 : 1);
      if (label != null) {
        label.encode(value);
      }
      int recordStart = value.getSize();
      record.encode(value);
      key.writeLong(
          HASHER.hashBytesToLong(value.getArray(), recordStart, value.getSize() - recordStart));
      writer.accept(ExternalSorter.appendLong(key, rowIndex), value);
      paymentTimes.accept(record.eventTime);
    }

    @Override
    public void addClusterPrediction(byte[] requestId, long eventTime) {
      startEntry(requestId, requestId.length, eventTime);
      writer.accept(key, value);
    }

    private void startEntry(byte[] id, int idLength, long time) {
      key.truncate(0);
      value.truncate(0);
      key.writeLong(HASHER.hashBytesToLong(id, 0, idLength));
      key.writeByte(idLength);
      key.writeBytes(id, 0, idLength);
      ExternalSorter.appendLong(key, time);
    }
  }

  private final List<Series> allSeries;
  private final long dedupeWindowMillis;
  private final OtherPredictions otherPredictions;
  private final KeyEvaluator.Encoder seriesRows;
  private final RowValues.Encoder values;

  /** The first row of the prediction whose rows are being read, if {@code rowIndex} is not -1. */
  private final PredictionRecord record;

  private long rowIndex = -1;
  private final List<LabelEvent> labels = new ArrayList<>();

  /** A key with the id whose entries are being read. */
  private byte[] idKey = new byte[0];

  private long lastRowTime;

  /** The time of the prediction whose rows are being read: the cluster's, or its first row's. */
  private long predictionTime;

  /** The time of this id's latest prediction in the cluster so far, or {@link Times#NONE}. */
  private long lastClusterTime = Times.NONE;

  /** The times of this id's predictions in the cluster that no earlier row of the file matches. */
  private final LongArrayList unmatchedTimes = new LongArrayList();

  PredictionGrouper(
      Schema schema,
      List<Series> allSeries,
      long dedupeWindowMillis,
      OtherPredictions otherPredictions,
      ExternalSorter.Writer rowsByKey,
      ExternalSorter.Writer valuesByRow) {
    this.allSeries = allSeries;
    this.dedupeWindowMillis = dedupeWindowMillis;
    this.otherPredictions = otherPredictions;
    seriesRows = new KeyEvaluator.Encoder(rowsByKey);
    values = new RowValues.Encoder(valuesByRow);
    record = new PredictionRecord(schema);
  }

  /** Takes the sorted entries of one partition. */
  void groupRows(Stream<Entry> entries) {
    entries.forEach(this::addEntry);
    finishId();
  }

  private void addEntry(Entry entry) {
    byte[] key = entry.key();
    int idEnd = Long.BYTES + 1 + Byte.toUnsignedInt(key[Long.BYTES]);
    if (idKey.length < idEnd || !Arrays.equals(key, 0, idEnd, idKey, 0, idEnd)) {
      finishId();
      idKey = key;
    }
    long time = ExternalSorter.readLong(key, idEnd);
    if (entry.value().length > 0) {
      resolveUnmatchedTimes(time - dedupeWindowMillis);
      addRow(time, ExternalSorter.readLong(key, key.length - Long.BYTES), entry.value());
      return;
    }
    if (rowIndex < 0 || time - lastRowTime > dedupeWindowMillis) {
      unmatchedTimes.add(time);
    } else if (predictionTime != lastClusterTime && time - predictionTime <= dedupeWindowMillis) {
      predictionTime = time;
    }
    lastClusterTime = time;
  }

  private void addRow(long time, long index, byte[] value) {
    ByteReader reader = new ByteReader(value);
    LabelEvent label = reader.readUnsignedByte() == 1 ? LabelEvent.decode(reader) : null;
    if (rowIndex >= 0 && time - predictionTime <= dedupeWindowMillis) {
      values.addSkippedRow(index);
    } else {
      boolean followsAttempt = rowIndex >= 0 && time - record.eventTime <= dedupeWindowMillis;
      finishPrediction();
      record.decode(reader);
      if (followsAttempt) {
        // The previous row stands for an earlier prediction of the cluster. With an equal id and so
        // near a time, the index would take both rows for one prediction.
        record.setRequestId(
            HASHER.hashBytesToLong(record.requestId, 0, record.requestIdLength) + "@" + time);
      }
      rowIndex = index;
      predictionTime = lastClusterTime >= time - dedupeWindowMillis ? lastClusterTime : time;
    }
    lastRowTime = time;
    if (label != null) {
      labels.add(label);
    }
  }

  /** The predictions before {@code minMatchedTime} are not the file's. */
  private void resolveUnmatchedTimes(long minMatchedTime) {
    for (int index = 0; index < unmatchedTimes.size(); index++) {
      if (unmatchedTimes.getLong(index) < minMatchedTime) {
        otherPredictions.addTime(unmatchedTimes.getLong(index));
      }
    }
    unmatchedTimes.clear();
  }

  private void finishId() {
    lastClusterTime = Times.NONE;
    resolveUnmatchedTimes(Long.MAX_VALUE);
    finishPrediction();
  }

  private void finishPrediction() {
    if (rowIndex < 0) {
      return;
    }
    for (Series series : allSeries) {
      KeyRows request = series.createChange(record);
      if (request == null) {
        continue;
      }
      series.addPayment(request.rows(), record, record.eventTime, 0, CUT);
      seriesRows.addRow(request, rowIndex);
      if (series.isFraud() && !labels.isEmpty()) {
        addFraudSpans(series, request);
      }
    }
    labels.clear();
    rowIndex = -1;
  }

  private void addFraudSpans(Series series, KeyRows request) {
    for (FraudSpan span :
        FraudSpan.computeSpans(
            record.eventTime,
            labels,
            LabelResolver.INDEX_ORDER,
            /* countsDatesFromDayEnd= */ true)) {
      // A label may precede its payment, which no earlier request could have counted.
      long startTime = Math.max(span.startTime(), record.eventTime);
      if (startTime >= span.endTime()) {
        continue;
      }
      KeyRows change = new KeyRows(request.seriesIndex(), request.key(), series.createRows());
      new FraudSpan(span.attributionTime(), startTime, span.endTime())
          .addRow(change.rows(), series.hashId(record), record.eventTime, CUT, false);
      seriesRows.addRow(change, KeyEvaluator.NO_ROW);
    }
  }
}
