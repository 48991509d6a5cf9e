package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.ChangelogEntry;
import labeljoin.join.store.state.CutChangelog;
import labeljoin.join.store.state.StoreState;

/**
 * What a range of cuts changes in the series of aggregates. It makes one pass for the series of
 * payments, and one for those of frauds, which reads only the rows that have had a fraud label. An
 * item is a sequence of encoded {@link KeyRows}.
 */
final class AggregateCursor implements Cursor<byte[]> {
  private final StoreState state;
  private final AggregateQuery query;
  private final List<Pass> passes = new ArrayList<>();
  private final long purgeCut;
  private final ByteWriter page = new ByteWriter(0);

  AggregateCursor(StoreState state, AggregateQuery query, FeatureType[] types) {
    this.state = state;
    this.query = query;
    purgeCut = state.erasures.getPurgeCut();
    List<Series> allSeries = Series.listSeries(query.declarations(), state.options.hasher());
    for (boolean fraud : new boolean[] {false, true}) {
      List<Series> series = allSeries.stream().filter(item -> item.isFraud() == fraud).toList();
      if (!series.isEmpty()) {
        passes.add(new Pass(new SeriesChanges(state, query, series, types), series, fraud));
      }
    }
  }

  /**
   * Throws {@code EXPIRED} if the changes after the query's {@code afterCut} are no longer
   * complete, and {@code UNAVAILABLE} if a scan from cut 0 has to start again.
   */
  static void checkScanIsValid(StoreState state, AggregateQuery query, long startPurgeCut) {
    long afterCut = query.afterCut();
    if (afterCut > 0) {
      CutRange.checkCutIsKept(state, afterCut);
      if (afterCut < state.erasures.getPurgeCut()) {
        throw new ServiceException(
            ErrorCode.EXPIRED, "records that were erased after cut " + afterCut + " are deleted");
      }
    } else if (startPurgeCut != state.erasures.getPurgeCut()) {
      throw ServiceException.unavailable("erased records were deleted during the scan");
    }
  }

  @Override
  public boolean readPage(List<byte[]> output) {
    checkScanIsValid(state, query, purgeCut);
    if (!passes.isEmpty() && !passes.getFirst().readPage(page)) {
      passes.removeFirst();
    }
    if (page.getSize() > 0) {
      output.add(page.toByteArray());
      page.truncate(0);
    }
    return !passes.isEmpty();
  }

  private final class Pass {
    private final SeriesChanges changes;

    /** No copy keeps a row up to this time. */
    private final long afterTime;

    /** But a prediction after this time may have an attempt that a copy keeps. */
    private final long retriedAfterTime;

    private final RowScanner rows;
    private CutChangelog.Scan changelog;
    private boolean hasRows = true;

    Pass(SeriesChanges changes, List<Series> series, boolean fraud) {
      this.changes = changes;
      // A prediction of any age may get a fraud label.
      afterTime =
          fraud
              ? Long.MIN_VALUE
              : series.stream()
                  .mapToLong(item -> item.getExpiryTime(query.minRequestTime()))
                  .min()
                  .orElseThrow();
      retriedAfterTime =
          fraud ? afterTime : afterTime - state.options.config().dedupeWindowMillis();
      rows =
          new RowScanner(
              state, fraud ? RowScanner.Mode.SAMPLED_OR_FLAGGED_ROWS : RowScanner.Mode.ALL_ROWS);
      rows.planLazily(
          extent ->
              extent.maxCut() > query.afterCut()
                  && extent.minCut() <= query.cut()
                  && extent.maxTime() > retriedAfterTime,
          rows::planBlock);
      changelog = startChangelogScan();
    }

    /** From cut 0, every row is new, so the changelog names no further one. */
    private CutChangelog.Scan startChangelogScan() {
      return state.changelog.startScan(
          query.afterCut() == 0 ? query.cut() : query.afterCut(), query.cut());
    }

    boolean readPage(ByteWriter output) {
      if (changes.readOverflowPage(output)) {
        return true;
      } else if (!hasRows) {
        return false;
      } else if (!changelog.isComplete()) {
        changelog.readPage(
            entry -> {
              if (entry.hasFlag(ChangelogEntry.UPDATED)) {
                rows.planRow(entry.rowId());
              }
            });
      }
      if (!changelog.isComplete() || rows.scanPage(row -> visitRow(row, output))) {
        return true;
      }
      changelog = startChangelogScan();
      hasRows = rows.startNextPass();
      return hasRows || changes.hasOverflowPages();
    }

    private int visitRow(ScannedRow row, ByteWriter output) {
      // An expired row may remain in its block after its attempts have been deleted.
      boolean mayHaveChanged =
          row.arrivalCut <= query.cut()
              && row.eventTime > Math.max(retriedAfterTime, state.getDroppedTime())
              && (row.eventTime > afterTime || row.hasDeltaAfter(0))
              && (row.arrivalCut > query.afterCut()
                  || row.hasDeltaAfter(query.afterCut())
                  || row.getErasureCut() <= query.cut())
              && row.getErasureCut() > query.afterCut();
      return mayHaveChanged && row.isOwned() && !row.isPurged()
          ? changes.addChanges(row, output)
          : 0;
    }
  }
}
