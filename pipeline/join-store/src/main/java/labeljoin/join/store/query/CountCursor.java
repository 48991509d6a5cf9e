package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.join.Grouping;
import labeljoin.core.join.JoinReader.CountQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.Extent;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.state.StoreState;

/**
 * Counts a period's predictions; its items add up to the result. Without a grouping, a block is
 * read only if its extent does not settle its count. An empty item ends a scan that would exceed
 * {@code maxScannedCount}.
 */
public final class CountCursor implements Cursor<long[]> {
  /** Any store may read this many blocks, since each series has some at a period's ends. */
  private static final int MIN_BLOCK_LIMIT = 64;

  private final StoreState state;
  private final CountQuery query;
  private final PredictionRecord record;
  private final ScanExpiry expiry;
  private final RowScanner rows;
  private long minTime;
  private long plannedBlockCount;
  private long plannedRowCount;

  /** By group, since the last item. */
  private long[] counts;

  /** {@code types} must decode every record up to the query's cut. */
  public CountCursor(StoreState state, CountQuery query, FeatureType[] types) {
    CutRange.checkCutIsKept(state, query.cut());
    this.state = state;
    this.query = query;
    record = new PredictionRecord(types);
    counts = new long[query.countGroups()];
    expiry = new ScanExpiry(state);
    rows =
        new RowScanner(
            state, query.grouping() == null ? RowScanner.Mode.KEYS_ONLY : RowScanner.Mode.ALL_ROWS);
    rows.planLazily(this::overlapsPeriod, this::countBlock);
  }

  @Override
  public boolean readPage(List<long[]> output) {
    minTime = Math.max(query.fromTime(), expiry.getMinTime());
    boolean remaining = rows.scanPage(this::countRow);
    if (isOverLimit()) {
      output.add(new long[0]);
      return false;
    }
    output.add(counts);
    counts = new long[counts.length];
    return remaining;
  }

  private boolean isOverLimit() {
    double share = (double) state.options.range().getSlotCount() / HashRange.SLOT_COUNT;
    return plannedBlockCount > MIN_BLOCK_LIMIT && plannedRowCount > share * query.maxScannedCount();
  }

  private boolean overlapsPeriod(Extent extent) {
    return extent.minCut() <= query.cut()
        && extent.minTime() < query.toTime()
        && extent.maxTime() >= minTime;
  }

  private void countBlock(BlockInfo block) {
    Extent extent = block.extent();
    if (query.grouping() == null
        && extent.maxCut() <= query.cut()
        && extent.minTime() >= minTime
        && extent.maxTime() < query.toTime()
        && state.options.range().containsRange(block.range())) {
      counts[0] += block.rowCount() - countErasedRows(block);
    } else {
      plannedBlockCount++;
      plannedRowCount += block.rowCount();
      rows.planBlock(block);
    }
  }

  private int countErasedRows(BlockInfo block) {
    return state.erasures.isEmpty()
        ? 0
        : state
            .erasures
            .readRowCuts(
                RowIds.createRowId(block.id(), 0),
                RowIds.createRowId(block.id(), block.rowCount() - 1))
            .size();
  }

  private int countRow(ScannedRow row) {
    if (row.eventTime < minTime
        || row.eventTime >= query.toTime()
        || row.arrivalCut > query.cut()
        || !row.isOwned()
        || row.isErased()) {
      return 0;
    }
    Grouping grouping = query.grouping();
    if (grouping == null) {
      counts[0]++;
      return 0;
    }
    byte[] encoded =
        row.hasDeltaAfter(0)
            ? row.readRecord(row.createRevisionHistory().getSnapshot(query.cut()))
            : row.block.readRecord(row.getRowIndex());
    int group =
        grouping.findGroup(Grouping.readValue(record.decode(encoded), grouping.featureIndex()));
    if (group >= 0) {
      counts[group]++;
    }
    return encoded.length;
  }
}
