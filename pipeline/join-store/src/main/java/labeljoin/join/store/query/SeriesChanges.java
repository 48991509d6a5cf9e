package labeljoin.join.store.query;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.FraudSpan;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.state.StoreState;
import labeljoin.join.store.state.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Turns one prediction into rows of series that are all of payments, or all of frauds. The rows of
 * its state at the end of the range come first. Tombstones follow for any row that a copy may have
 * of it. They have the same version, so a copy ignores one that names a current row.
 */
final class SeriesChanges {
  private final StoreState state;
  private final AggregateQuery query;
  private final List<Series> allSeries;
  private final PredictionRecord record;
  private final Map<SeriesKey, KeyRows> changesByKey = new LinkedHashMap<>();
  private int byteCount;

  SeriesChanges(
      StoreState state, AggregateQuery query, List<Series> allSeries, FeatureType[] types) {
    this.state = state;
    this.query = query;
    this.allSeries = allSeries;
    record = new PredictionRecord(types);
  }

  /** Returns the size of the records that it has read. */
  int addChanges(ScannedRow row, List<KeyRows> output) {
    changesByKey.clear();
    byteCount = 0;
    Timeline timeline = row.createTimeline();
    if (allSeries.getFirst().isFraud()) {
      addFrauds(row, timeline, query.cut(), false);
      if (row.arrivalCut <= query.afterCut()) {
        addFrauds(row, timeline, query.afterCut(), true);
      }
    } else {
      addPayments(row, timeline);
    }
    output.addAll(changesByKey.values());
    return byteCount;
  }

  private void addPayments(ScannedRow row, Timeline timeline) {
    boolean isNew = row.arrivalCut > query.afterCut();
    Timeline.Snapshot start = timeline.getSnapshot(query.afterCut());
    Timeline.Snapshot end = timeline.getSnapshot(query.cut());
    List<byte[]> addedRecords = state.readAttemptRecords(timeline, query.afterCut(), query.cut());
    if (!isNew && addedRecords.isEmpty() && start.hasSameRecord(end)) {
      return;
    }
    byte[] carried = row.readRecord(end);
    int attempt = Math.max(RecordFields.getAttempt(carried), timeline.getMaxAttempt(query.cut()));
    addPayment(carried, row.eventTime, attempt, false);
    if (!start.hasSameRecord(end)) {
      addPayment(row.readRecord(start), row.eventTime, attempt, true);
    }
    for (byte[] added : addedRecords) {
      addPayment(added, RecordFields.getEventTime(added, 0), attempt, true);
    }
  }

  private void addPayment(byte[] encoded, long time, int attempt, boolean removed) {
    decodeRecord(encoded);
    for (Series series : allSeries) {
      Rows rows = findRows(series);
      if (rows != null && removed) {
        rows.addRow(time, series.hashId(record), attempt, query.cut(), true);
      } else if (rows != null) {
        series.addPayment(rows, record, time, attempt, query.cut());
      }
    }
  }

  private void addFrauds(ScannedRow row, Timeline timeline, long cut, boolean removed) {
    List<FraudSpan> spans =
        FraudSpan.computeSpans(
            row.eventTime,
            timeline.listLabelEvents(cut),
            state.options.config().sourcePrecedence());
    if (spans.isEmpty()) {
      return;
    }
    decodeRecord(row.readRecord(timeline.getSnapshot(cut)));
    long idHash = row.getIdHash();
    for (Series series : allSeries) {
      Rows rows = findRows(series);
      for (int index = 0; rows != null && index < spans.size(); index++) {
        spans.get(index).addRow(rows, idHash, row.eventTime, query.cut(), removed);
      }
    }
  }

  private void decodeRecord(byte[] encoded) {
    record.decode(encoded);
    byteCount += encoded.length;
  }

  /** Returns where the rows of the decoded record go, or null if the query omits its key. */
  private @Nullable Rows findRows(Series series) {
    KeyRows change = series.createChange(record);
    long position = change == null ? -1 : change.key().getPosition();
    return change == null || position < query.fromPosition() || position >= query.toPosition()
        ? null
        : changesByKey.computeIfAbsent(change.key(), _ -> change).rows();
  }
}
