package labeljoin.join.store.query;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.RequestEncoder;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.FraudSpan;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.state.OverflowLists;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Turns one prediction into rows of series that are all of payments, or all of frauds. The rows of
 * its state at the end of the range come first. Tombstones follow for any row that a copy may have
 * of it. They have the same version, so a copy ignores one that names a current row.
 *
 * <p>The attempts and labels of a prediction that has overflowed are read in later pages.
 */
final class SeriesChanges {
  /**
   * Bounds the work for one prediction. Beyond it, a request before the prediction's last label
   * gets no fraud count, and a later one needs only the labels that decide.
   */
  private static final int MAX_RESOLVED_LABEL_COUNT = 1024;

  /** {@code readPage} adds to {@link #changesByKey}, and returns whether more may follow. */
  private record OverflowScan(long eventTime, BooleanSupplier readPage) {}

  private final StoreState state;
  private final AggregateQuery query;
  private final List<Series> allSeries;
  private final PredictionRecord record;
  private final RequestEncoder encoder = new RequestEncoder();

  /** The features that are keys or inputs of aggregates. */
  private final BitSet usedFeatures = new BitSet();

  private final Map<SeriesKey, KeyRows> changesByKey = new LinkedHashMap<>();
  private final ArrayDeque<OverflowScan> overflowScans = new ArrayDeque<>();
  private int byteCount;

  SeriesChanges(
      StoreState state, AggregateQuery query, List<Series> allSeries, FeatureType[] types) {
    this.state = state;
    this.query = query;
    this.allSeries = allSeries;
    record = new PredictionRecord(types);
    query.declarations().stream()
        .map(Declaration::aggregate)
        .flatMapToInt(aggregate -> IntStream.of(aggregate.keyIndex(), aggregate.inputIndex()))
        .filter(featureIndex -> featureIndex >= 0)
        .forEach(usedFeatures::set);
  }

  /**
   * Appends encoded {@link KeyRows}, and returns the number of bytes that it has read or written.
   */
  int addChanges(ScannedRow row, ByteWriter output) {
    int startSize = output.getSize();
    byteCount = 0;
    boolean erased = row.getErasureCut() <= query.cut();
    if (erased || row.hasDeltaAfter(0)) {
      addHistoryChanges(row, erased);
      writeChanges(output);
    } else if (!allSeries.getFirst().isFraud()) {
      writeOnlyRecord(row, output);
    }
    return Math.max(byteCount, output.getSize() - startSize);
  }

  /** Writes the rows of a new prediction that has one record and no label, as nearly all do. */
  private void writeOnlyRecord(ScannedRow row, ByteWriter output) {
    ByteReader encoded = row.block.openRecord(row.getRowIndex(), usedFeatures);
    byteCount += encoded.getRemaining();
    record.decode(encoded);
    for (Series series : allSeries) {
      long position =
          encoder.prepareRow(series, record, row.eventTime, record.attempt, query.cut());
      if (position >= 0 && query.containsPosition(position)) {
        encoder.writeRequest(output);
      }
    }
  }

  private void writeChanges(ByteWriter output) {
    changesByKey.values().forEach(change -> change.encode(output));
    changesByKey.clear();
  }

  private void addHistoryChanges(ScannedRow row, boolean erased) {
    RevisionHistory history = row.createRevisionHistory();
    if (allSeries.getFirst().isFraud()) {
      if (!erased) {
        addFrauds(row, history, query.cut(), false);
      }
      if (row.arrivalCut <= query.afterCut()) {
        addFrauds(row, history, query.afterCut(), true);
      }
    } else if (erased) {
      removePayments(row, history);
    } else {
      addPayments(row, history);
    }
  }

  boolean hasOverflowPages() {
    return !overflowScans.isEmpty();
  }

  /** Returns false if there was none to read. */
  boolean readOverflowPage(ByteWriter output) {
    OverflowScan scan = overflowScans.peekFirst();
    if (scan == null) {
      return false;
    }
    if (scan.eventTime <= state.getDroppedTime() || !scan.readPage.getAsBoolean()) {
      overflowScans.removeFirst();
    }
    writeChanges(output);
    return true;
  }

  private void addPayments(ScannedRow row, RevisionHistory history) {
    boolean isNew = row.arrivalCut > query.afterCut();
    RevisionHistory.Snapshot start = history.getSnapshot(query.afterCut());
    RevisionHistory.Snapshot end = history.getSnapshot(query.cut());
    boolean hasOverflowed = history.hasOverflowed(query.cut());
    List<byte[]> addedRecords =
        hasOverflowed
            ? List.of()
            : state.readAttemptRecords(history, query.afterCut(), query.cut());
    if (!isNew && !hasOverflowed && addedRecords.isEmpty() && start.hasSameRecord(end)) {
      return;
    }
    byte[] carried = row.readRecord(end);
    int attempt = Math.max(RecordFields.getAttempt(carried), history.getMaxAttempt(query.cut()));
    addPayment(carried, row.eventTime, attempt, false);
    if (!start.hasSameRecord(end)) {
      addPayment(row.readRecord(start), row.eventTime, attempt, true);
    }
    addedRecords.forEach(added -> addTombstone(added, attempt));
    if (hasOverflowed) {
      scanOverflowedAttempts(row, carried, attempt);
    }
  }

  /** Adds tombstones that no attempt supersedes, at each time at which a copy may have a record. */
  private void removePayments(ScannedRow row, RevisionHistory history) {
    long eventTime = row.eventTime;
    Consumer<byte[]> removeRecord =
        encoded -> {
          addPayment(encoded, eventTime, Integer.MAX_VALUE, true);
          addTombstone(encoded, Integer.MAX_VALUE);
        };
    removeRecord.accept(row.block.readRecord(row.getRowIndex()));
    if (history.hasOverflowed(query.cut())) {
      OverflowLists.Scan scan =
          state
              .openOverflowLists(row.getRowId(), eventTime)
              .scanAttempts(0, query.cut(), removeRecord);
      overflowScans.addLast(new OverflowScan(eventTime, scan::readPage));
    } else {
      state.readAttemptRecords(history, 0, query.cut()).forEach(removeRecord);
    }
  }

  /** A late attempt may raise the version, so the carried record is then repeated first. */
  private void scanOverflowedAttempts(ScannedRow row, byte[] carried, int minAttempt) {
    long eventTime = row.eventTime;
    int[] attempt = {minAttempt};
    OverflowLists.Scan scan =
        state
            .openOverflowLists(row.getRowId(), eventTime)
            .scanAttempts(
                query.afterCut(),
                query.cut(),
                added -> {
                  if (RecordFields.getAttempt(added) > attempt[0]) {
                    attempt[0] = RecordFields.getAttempt(added);
                    addPayment(carried, eventTime, attempt[0], false);
                  }
                  addTombstone(added, attempt[0]);
                });
    overflowScans.addLast(new OverflowScan(eventTime, scan::readPage));
  }

  private void addTombstone(byte[] encoded, int attempt) {
    addPayment(encoded, RecordFields.getEventTime(encoded, 0), attempt, true);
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

  private void addFrauds(ScannedRow row, RevisionHistory history, long cut, boolean removed) {
    List<LabelEvent> events =
        history.hasOverflowed(cut)
            ? state
                .openOverflowLists(row.getRowId(), row.eventTime)
                .listLabelEvents(cut, MAX_RESOLVED_LABEL_COUNT)
            : history.listLabelEvents(cut);
    if (events == null) {
      events = history.listLabelEvents(cut);
      if (!removed) {
        scanOverflowedLabels(row, history);
      }
    }
    List<FraudSpan> spans =
        FraudSpan.computeSpans(
            row.eventTime,
            events,
            state.options.config().sourcePrecedence(),
            query.countsDatesFromDayEnd());
    if (spans.isEmpty()) {
      return;
    }
    decodeRecord(row.readRecord(history.getSnapshot(cut)));
    long idHash = row.getIdHash();
    for (Series series : allSeries) {
      Rows rows = findRows(series);
      for (int index = 0; rows != null && index < spans.size(); index++) {
        spans.get(index).addRow(rows, idHash, row.eventTime, query.cut(), removed);
      }
    }
  }

  /** Tells the key's copy the latest time of the labels that no earlier range has covered. */
  private void scanOverflowedLabels(ScannedRow row, RevisionHistory history) {
    RevisionHistory.Snapshot start = history.getSnapshot(query.afterCut());
    RevisionHistory.Snapshot end = history.getSnapshot(query.cut());
    OverflowLists lists = state.openOverflowLists(row.getRowId(), row.eventTime);
    boolean hasEarlierTimes =
        start.flagged()
            && start.hasSameRecord(end)
            && lists.listLabelEvents(query.afterCut(), MAX_RESOLVED_LABEL_COUNT) == null;
    byte[] carried = row.readRecord(end);
    long[] maxTime = {Long.MIN_VALUE};
    OverflowLists.Scan scan =
        lists.scanLabels(
            hasEarlierTimes ? query.afterCut() : 0,
            query.cut(),
            event ->
                maxTime[0] =
                    Math.max(
                        maxTime[0], FraudSpan.getStartTime(event, query.countsDatesFromDayEnd())));
    overflowScans.addLast(
        new OverflowScan(
            row.eventTime,
            () -> {
              if (scan.readPage()) {
                return true;
              }
              decodeRecord(carried);
              for (Series series : allSeries) {
                Rows rows = findRows(series);
                if (rows != null) {
                  Series.addUnresolvedRow(rows, maxTime[0], query.cut());
                }
              }
              return false;
            }));
  }

  private void decodeRecord(byte[] encoded) {
    record.decode(encoded);
    byteCount += encoded.length;
  }

  /** Returns where the rows of the decoded record go, or null if the query omits its key. */
  private @Nullable Rows findRows(Series series) {
    KeyRows change = series.createChange(record);
    return change == null || !query.containsPosition(change.key().getPosition())
        ? null
        : changesByKey.computeIfAbsent(change.key(), _ -> change).rows();
  }
}
