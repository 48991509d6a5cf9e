package labeljoin.join.store.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.LabelResolver;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * Each row's {@link RowDelta}s, by row id, and so in the order in which blocks are scanned.
 *
 * <p>A row's value is decoded whole, so it is limited. At {@link StoreOptions#getMaxInlineCount}
 * deltas the prediction <b>overflows</b>: its value ends with a {@link RowDelta.Overflow}, its
 * labels and attempts are copied to the {@link OverflowDeltas}, which take all later ones, the
 * {@link LabelIdTree} resolves its labels, and each cut that changes it adds to the {@link
 * SummaryTable}. No result depends on when that happens.
 */
final class RowDeltaTable {
  /**
   * What the manifest keeps of the overflowed predictions.
   *
   * @param labelIds null before format version 8
   */
  record OverflowState(
      @JsonProperty("annotations") OverflowTable.State deltas,
      SortedTable.State summaries,
      SortedTable.@Nullable State labelIds) {
    static final OverflowState EMPTY =
        new OverflowState(OverflowTable.State.EMPTY, SortedTable.State.EMPTY, null);
  }

  private static final int MAX_OPEN_PREDICTION_COUNT = 1024;

  final SortedTable table;
  final OverflowDeltas overflow;
  final SummaryTable summaries;
  final LabelIdTree labelIds;
  private final Supplier<PipelineConfig> configSupplier;
  private final int maxInlineCount;

  /** The overflowed predictions in use in the current cut, whose summaries are not yet written. */
  private final Map<Row, Prediction> openPredictions = new LinkedHashMap<>();

  private final ByteWriter value = new ByteWriter(256);
  private final ByteWriter scratch = new ByteWriter(256);

  RowDeltaTable(
      StoreDirectory directory,
      StoreOptions options,
      SortedTable.State state,
      OverflowState overflowState) {
    table =
        new SortedTable(directory, options, "annotations", 1024, SortedTable.Compactor.NONE, state);
    overflow = new OverflowDeltas(directory, options, overflowState.deltas);
    summaries = new SummaryTable(directory, options, overflowState.summaries);
    labelIds =
        new LabelIdTree(
            directory,
            options,
            Objects.requireNonNullElse(overflowState.labelIds, SortedTable.State.EMPTY));
    configSupplier = options.configSupplier();
    maxInlineCount = options.getMaxInlineCount();
  }

  /** Returns the row's current state, which only this class may change. */
  Prediction loadPrediction(Row row, long cut) {
    Prediction prediction = openPredictions.isEmpty() ? null : openPredictions.get(row);
    if (prediction != null) {
      return prediction;
    }
    prediction = readPrediction(row);
    if (prediction.overflowed) {
      prediction.restoreSummary(Objects.requireNonNull(summaries.findSummary(row.id(), cut)));
      keepOpen(row, prediction, cut);
    } else if (prediction.deltaCount > maxInlineCount) {
      moveToOverflow(row, prediction, cut);
    }
    return prediction;
  }

  boolean containsLabel(Row row, Prediction prediction, LabelEvent event) {
    return prediction.overflowed
        ? overflow.containsLabel(row, event)
        : prediction.labels.containsKey(event.getKey());
  }

  /** Returns whether {@code matches} accepts an attempt that has {@code recordHash}. */
  boolean containsAttempt(
      Row row, Prediction prediction, int recordHash, Predicate<RowDelta.Attempt> matches) {
    Predicate<RowDelta.Attempt> filter =
        attempt -> attempt.recordHash() == recordHash && matches.test(attempt);
    return prediction.overflowed
        ? overflow.containsAttempt(row, recordHash, filter)
        : prediction.attempts.stream().anyMatch(filter);
  }

  void addLabel(Row row, Prediction prediction, RowDelta.Label label) {
    if (addDelta(row, prediction, label)) {
      overflow.addLabel(row, label);
      addToTree(row, prediction, label);
    }
  }

  void addAttempt(Row row, Prediction prediction, RowDelta.Attempt attempt) {
    if (addDelta(row, prediction, attempt)) {
      overflow.addAttempt(row, attempt);
    }
  }

  /**
   * Passes each label to {@code isMoved}, in the order of matching, and removes it if that returns
   * true. {@code isMoved} may add labels to another prediction. Returns whether any was removed.
   */
  boolean removeLabels(
      Row row, Prediction prediction, long cut, Predicate<RowDelta.Label> isMoved) {
    boolean[] removed = {false};
    Predicate<RowDelta.Label> visitor =
        label -> {
          boolean moved = isMoved.test(label);
          removed[0] |= moved;
          return moved;
        };
    if (prediction.overflowed) {
      overflow.removeLabels(row, cut, visitor);
      if (removed[0]) {
        rebuildTree(row, prediction);
        keepOpen(row, prediction, cut);
      }
    } else {
      for (RowDelta.Label label : List.copyOf(prediction.labels.values())) {
        if (visitor.test(label)) {
          appendInline(row, prediction, new RowDelta.MovedLabel(cut, label.event()));
        }
      }
    }
    return removed[0];
  }

  /** Writes the summaries of the predictions that {@code cut} has changed so far. */
  void writeSummaries(long cut) {
    openPredictions.forEach((row, prediction) -> writeSummary(row, prediction, cut));
    openPredictions.clear();
    labelIds.writeChangedNodes();
  }

  /** Visits the row's current labels in the order of matching. */
  void visitLabels(Row row, Consumer<RowDelta.Label> visitor) {
    Prediction prediction = readPrediction(row);
    if (prediction.overflowed) {
      overflow.visitLabels(row, visitor);
    } else {
      prediction.labels.values().forEach(visitor);
    }
  }

  /** Visits the row's attempts in log order, until {@code visitor} returns false. */
  void visitAttempts(Row row, Predicate<RowDelta.Attempt> visitor) {
    Prediction prediction = readPrediction(row);
    if (prediction.overflowed) {
      overflow.visitAttempts(row, visitor);
      return;
    }
    for (RowDelta.Attempt attempt : prediction.attempts) {
      if (!visitor.test(attempt)) {
        return;
      }
    }
  }

  RevisionHistory readRevisionHistory(Row row) {
    return createRevisionHistory(row.id(), row.eventTime(), readDeltas(row));
  }

  RevisionHistory createRevisionHistory(long rowId, long eventTime, List<RowDelta> deltas) {
    boolean overflowed = !deltas.isEmpty() && deltas.getLast() instanceof RowDelta.Overflow;
    return new RevisionHistory(
        configSupplier.get(),
        eventTime,
        deltas,
        overflowed ? cut -> summaries.findSummary(rowId, cut) : RevisionHistory.NO_SUMMARIES);
  }

  List<RunSet<?>> getOverflowRunSets() {
    List<RunSet<?>> runSets = new ArrayList<>(overflow.table.getRunSets());
    runSets.add(summaries.table.getRuns());
    runSets.add(labelIds.table.getRuns());
    return runSets;
  }

  /** Returns the highest event time of a row that has lost deltas. */
  long expireRows(long liveFromTime) {
    labelIds.table.getRuns().expireRuns(liveFromTime);
    return Math.max(
        table.getRuns().expireRuns(liveFromTime),
        Math.max(
            overflow.table.expireEntries(liveFromTime),
            summaries.table.getRuns().expireRuns(liveFromTime)));
  }

  OverflowState saveOverflowState(List<PagedFile> files) {
    return new OverflowState(
        overflow.table.saveState(files),
        summaries.table.saveState(files),
        labelIds.table.saveState(files));
  }

  private List<RowDelta> readDeltas(Row row) {
    table.readValue(row.id(), value);
    List<RowDelta> deltas = new ArrayList<>();
    ByteReader reader = new ByteReader(value.getArray(), 0, value.getSize());
    while (reader.getRemaining() > 0) {
      deltas.add(RowDelta.decode(reader, row.eventTime()));
    }
    return deltas;
  }

  private Prediction readPrediction(Row row) {
    Prediction prediction = new Prediction(row.eventTime());
    readDeltas(row).forEach(prediction::applyDelta);
    return prediction;
  }

  /** Returns true if the prediction has overflowed, so that the caller must store the delta. */
  private boolean addDelta(Row row, Prediction prediction, RowDelta delta) {
    if (!prediction.overflowed && prediction.deltaCount >= maxInlineCount) {
      moveToOverflow(row, prediction, delta.cut());
    }
    if (prediction.overflowed) {
      prediction.applyDelta(delta);
      keepOpen(row, prediction, delta.cut());
    } else {
      appendInline(row, prediction, delta);
    }
    return prediction.overflowed;
  }

  private void appendInline(Row row, Prediction prediction, RowDelta delta) {
    prediction.applyDelta(delta);
    value.truncate(0);
    delta.encode(value, row.eventTime(), scratch);
    table.appendPart(row.id(), value, row.eventTime());
  }

  private void moveToOverflow(Row row, Prediction prediction, long cut) {
    prediction.labels.values().forEach(label -> overflow.addLabel(row, label));
    prediction.attempts.forEach(attempt -> overflow.addAttempt(row, attempt));
    appendInline(row, prediction, new RowDelta.Overflow(cut));
    rebuildTree(row, prediction);
    keepOpen(row, prediction, cut);
  }

  private void rebuildTree(Row row, Prediction prediction) {
    labelIds.clearRow(row);
    prediction.setResolver(new LabelResolver());
    overflow.visitLabels(row, label -> addToTree(row, prediction, label));
  }

  private void addToTree(Row row, Prediction prediction, RowDelta.Label label) {
    prediction.setResolver(labelIds.addEvent(row, prediction.getResolver(), label.event()));
  }

  private void keepOpen(Row row, Prediction prediction, long cut) {
    if (openPredictions.size() >= MAX_OPEN_PREDICTION_COUNT && !openPredictions.containsKey(row)) {
      writeSummaries(cut);
    }
    openPredictions.put(row, prediction);
  }

  private void writeSummary(Row row, Prediction prediction, long cut) {
    List<RevisionHistory.Changes> changes =
        readRevisionHistory(row)
            .computeChanges(prediction.createSnapshot(cut, configSupplier.get()));
    List<LabelEvent> events = new ArrayList<>(prediction.getResolver().listSharedEvents());
    events.addAll(prediction.getResolver().listDecisiveIdEvents());
    summaries.addSummary(
        row,
        new SummaryTable.Summary(
            row.id(), cut, events, prediction.highestAttempt, prediction.flagged, changes));
  }
}
