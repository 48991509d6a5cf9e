package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.state.ErasedRow;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/** The net change between two cuts of each flagged or sampled prediction. */
public final class TrainingCursor implements Cursor<TrainingChange> {
  private final TrainingQuery query;
  private final CutRange range;
  private final ChangeScanner scanner;
  private @Nullable Cursor<ErasedRow> erasedRows;

  public TrainingCursor(StoreState state, MiniblockExtents miniblocks, TrainingQuery query) {
    this.query = query;
    erasedRows = state.erasures.isEmpty() ? null : state.erasures.readRows();
    range = new CutRange(state, query.afterCut(), query.cut());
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
      page.stream()
          .filter(this::isErasedInRange)
          .forEach(row -> output.add(TrainingChange.createErasure(row.idHash(), row.eventTime())));
      return true;
    }
    boolean remaining = scanner.scanPage(row -> addChange(row, output));
    // The page may have planned more rows, and read them.
    checkRowsAreKept();
    return remaining;
  }

  /** An earlier round may have sampled any row, whatever this one's shift. */
  private boolean isErasedInRange(ErasedRow row) {
    return row.cut() > range.afterCut
        && row.cut() <= range.cut
        && row.arrivalCut() <= range.afterCut
        && row.eventTime() >= Math.max(query.fromTime(), range.startExpiryTime)
        && row.eventTime() < query.toTime();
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
