package labeljoin.join.store.query;

import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.state.ChangelogEntry;
import labeljoin.join.store.state.CutChangelog;
import labeljoin.join.store.state.StoreState;

/**
 * Visits each row that a range of cuts may have changed, once: the changelog names the revised
 * ones, and the blocks' extents the newly emitted ones.
 */
final class ChangeScanner {
  private final StoreState state;
  private final CutRange range;
  private final boolean sampled;
  private final long fromTime;
  private final long toTime;

  private final RowScanner rows;
  private final MiniblockExtents miniblocks;
  private CutChangelog.Scan revisions;
  private long earliestPlannedTime = Long.MAX_VALUE;

  /** With {@code sampled}, only rows that are in the training sample or flagged are visited. */
  ChangeScanner(
      StoreState state,
      CutRange range,
      boolean sampled,
      long fromTime,
      long toTime,
      MiniblockExtents miniblocks) {
    this.miniblocks = miniblocks;
    this.state = state;
    this.range = range;
    this.sampled = sampled;
    this.fromTime = fromTime;
    this.toTime = toTime;
    revisions = state.changelog.startScan(range.baseCut, range.cut);
    rows =
        new RowScanner(
            state, sampled ? RowScanner.Mode.SAMPLED_OR_FLAGGED_ROWS : RowScanner.Mode.ALL_ROWS);
    rows.planLazily(
        extent ->
            extent.maxTime() >= fromTime && extent.minTime() < toTime && range.mayEmitFor(extent),
        this::planBlock);
  }

  /** Returns whether rows remain. */
  boolean scanPage(RowScanner.Visitor visitor) {
    if (!revisions.isComplete()) {
      revisions.readPage(this::planRevision);
      if (!revisions.isComplete()) {
        return true;
      }
    }
    if (scanRows(visitor)) {
      return true;
    }
    if (!rows.startNextPass()) {
      return false;
    }
    revisions = state.changelog.startScan(range.baseCut, range.cut);
    return true;
  }

  private boolean scanRows(RowScanner.Visitor visitor) {
    return rows.scanPage(
        new RowScanner.Visitor() {
          @Override
          public int visitRow(ScannedRow row) {
            return mayHaveChanged(row) ? visitor.visitRow(row) : 0;
          }

          @Override
          public int finishMiniblock() {
            return visitor.finishMiniblock();
          }
        });
  }

  long getEarliestPlannedTime() {
    return earliestPlannedTime;
  }

  private void planBlock(BlockInfo block) {
    // Of an unsampled block only the flagged rows are read, which is less than its extents.
    boolean flaggedOnly = sampled && !block.isSampled();
    rows.planMiniblocks(
        block.id(),
        flaggedOnly ? RowScanner.ALL_MINIBLOCKS : miniblocks.selectMiniblocks(block, range));
    earliestPlannedTime = Math.min(earliestPlannedTime, block.extent().minTime());
  }

  private void planRevision(ChangelogEntry entry) {
    if (entry.hasFlag(sampled ? ChangelogEntry.TRAINING : ChangelogEntry.REVISION)
        && isInTimeRange(entry.eventTime())) {
      rows.planRow(entry.rowId());
      earliestPlannedTime = Math.min(earliestPlannedTime, entry.eventTime());
    }
  }

  private boolean mayHaveChanged(ScannedRow row) {
    return isInTimeRange(row.eventTime)
        && (row.hasDeltaAfter(range.afterCut)
            || row.getErasureCut() == range.cut
            || range.emitsAnyExample(row.eventTime, row.arrivalCut))
        && row.isOwned();
  }

  private boolean isInTimeRange(long eventTime) {
    return eventTime >= fromTime && eventTime < toTime;
  }
}
