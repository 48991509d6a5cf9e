package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.state.ErasedRow;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/** The net change between two cuts of each flagged or sampled prediction. */
public final class TrainingCursor implements Cursor<TrainingChange> {
  private final StoreState state;
  private final TrainingQuery query;
  private final CutRange range;
  private final ChangeScanner scanner;
  private @Nullable Cursor<ErasedRow> erasedRows;

  public TrainingCursor(StoreState state, MiniblockExtents miniblocks, TrainingQuery query) {
    this.state = state;
    this.query = query;
    erasedRows = state.erasures.isEmpty() || query.snapshot() ? null : state.erasures.readRows();
    range =
        query.snapshot()
            ? CutRange.createSnapshot(state, query.cut())
            : new CutRange(state, query.afterCut(), query.cut());
    boolean sampled = query.sampleShift() >= BlockInfo.SAMPLE_SHIFT;
    long fromTime = Math.max(query.fromTime(), range.startExpiryTime);
    scanner = new ChangeScanner(state, range, sampled, fromTime, query.toTime(), miniblocks);
  }

  @Override
  public boolean readPage(List<TrainingChange> output) {
    checkRowsAreKept();
    if (erasedRows != null) {
      List<ErasedRow> page = new ArrayList<>();
      erasedRows = erasedRows.readPage(page) ? erasedRows : null;
      page.stream().filter(this::isErasedInRange).forEach(row -> addErasure(row, output));
      return true;
    }
    boolean remaining = scanner.scanPage(row -> addChange(row, output));
    // The page may have planned more rows, and read them.
    checkRowsAreKept();
    return remaining;
  }

  private boolean isErasedInRange(ErasedRow row) {
    return row.cut() > range.afterCut
        && row.cut() <= range.cut
        && row.arrivalCut() < row.cut()
        && row.eventTime() >= Math.max(query.fromTime(), range.startExpiryTime)
        && row.eventTime() < query.toTime();
  }

  /** It reads no block, which may be in the bucket. */
  private void addErasure(ErasedRow row, List<TrainingChange> output) {
    CutRange live = new CutRange(state, range.afterCut, row.cut() - 1);
    int rowIndex = RowIds.getRowIndex(row.rowId());
    state.blockDeltas.loadRows(RowIds.getBlockId(row.rowId()), rowIndex, rowIndex + 1);
    RevisionHistory history = state.blockDeltas.createRevisionHistory(rowIndex, row.eventTime());
    RevisionHistory.Snapshot start = history.getSnapshot(live.afterCut);
    RevisionHistory.Snapshot end = history.getSnapshot(live.cut);
    @Nullable Outcome[] before = new Outcome[range.windowCount];
    @Nullable Outcome[] after = new Outcome[range.windowCount];
    for (int window = 0; window < live.windowCount; window++) {
      if (live.wasEmittedBefore(window, row.eventTime(), row.arrivalCut())) {
        before[window] = start.outcomes()[window];
        after[window] = end.outcomes()[window];
      } else if (live.emitsExample(window, row.eventTime(), row.arrivalCut())) {
        after[window] = end.outcomes()[window];
      }
    }
    // An earlier round may have sampled any row, whatever this one's shift.
    if (row.arrivalCut() <= range.afterCut || Arrays.stream(after).anyMatch(Objects::nonNull)) {
      output.add(TrainingChange.createErasure(row.idHash(), row.eventTime(), before, after));
    }
  }

  private void checkRowsAreKept() {
    range.checkRowsAreKept(query.fromTime(), scanner.getEarliestPlannedTime());
  }

  private int addChange(ScannedRow row, List<TrainingChange> output) {
    if (range.omitsRow(row.getErasureCut())) {
      return 0;
    }
    RevisionHistory history = row.createRevisionHistory();
    RevisionHistory.Snapshot start = history.getSnapshot(range.afterCut);
    RevisionHistory.Snapshot end = history.getSnapshot(range.cut);
    long idHash = row.getIdHash();
    if (!end.flagged() && Long.numberOfTrailingZeros(idHash) < query.sampleShift()) {
      return 0;
    }
    @Nullable Outcome[] before = new Outcome[range.windowCount];
    @Nullable Outcome[] after = new Outcome[range.windowCount];
    boolean changed = false;
    for (int window = 0; window < range.windowCount; window++) {
      if (range.wasEmittedBefore(window, row.eventTime, row.arrivalCut)) {
        before[window] = start.outcomes()[window];
        after[window] = end.outcomes()[window];
        changed |= !start.hasSameExample(end, window);
      } else if (range.emitsExample(window, row.eventTime, row.arrivalCut)) {
        after[window] = end.outcomes()[window];
        changed = true;
      }
    }
    history.removeStoppedWeights(before, range.afterCut);
    history.removeStoppedWeights(after, range.cut);
    // A declined label under an overriding one changes a weight, but no example.
    if (!changed && Arrays.equals(before, after)) {
      return 0;
    }
    // The row may have been planned in this page, and its attempts may have expired before it.
    checkRowsAreKept();
    byte[] record = row.readTrainingRecord(history, range.cut);
    byte[] previousRecord =
        row.arrivalCut <= range.afterCut && !start.hasSameRecord(end)
            ? row.readRecord(start)
            : null;
    int sampleWeight = end.flagged() ? 1 : 1 << query.sampleShift();
    output.add(
        new TrainingChange(
            idHash, row.eventTime, sampleWeight, record, previousRecord, before, after));
    return record.length + (previousRecord == null ? 0 : previousRecord.length);
  }
}
