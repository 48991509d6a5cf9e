package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.StoreState;

/** One window's examples as of a cut, for the predictions that are still live. */
public final class ExampleCursor implements Cursor<ExampleColumns> {
  private final StoreState state;
  private final ExampleQuery query;
  private final long fromTime;
  private final long maxTime;
  private final ScanExpiry expiry;
  private final RowScanner rows;
  private final ExampleCollector collector;

  public ExampleCursor(
      StoreState state, ExampleQuery query, ExampleColumns.Layout layout, int batchBytes) {
    this.state = state;
    collector = new ExampleCollector(state, layout, batchBytes);
    this.query = query;
    expiry = new ScanExpiry(state);
    CutRange.checkCutIsKept(state, query.cut());
    long startTime = Times.NONE;
    long frontier = Long.MAX_VALUE;
    if (query.windowIndex() >= state.getWindows(query.cut()).size()) {
      frontier = Times.NONE;
    } else if (query.windowIndex() != ExampleQuery.ALL_PREDICTIONS) {
      startTime = state.getWindows(query.cut()).get(query.windowIndex()).startTime();
      frontier = state.cuts.getFrontiers(query.cut())[query.windowIndex()];
    }
    fromTime = Math.max(query.fromTime(), startTime + 1);
    maxTime = frontier < query.toTime() ? frontier : Math.max(Times.NONE + 1, query.toTime()) - 1;
    long minTime = getMinTime();
    rows = new RowScanner(state, RowScanner.Mode.ALL_ROWS);
    rows.planLazily(
        extent ->
            extent.minCut() <= query.cut()
                && extent.minTime() <= maxTime
                && extent.maxTime() >= minTime,
        rows::planBlock);
  }

  @Override
  public boolean readPage(List<ExampleColumns> output) {
    long minTime = getMinTime();
    boolean remaining =
        rows.scanPage(
            collector.createVisitor(
                row -> {
                  if (row.eventTime >= minTime && isSelected(row)) {
                    addExample(row);
                  }
                }));
    collector.drainBatches(output);
    return remaining;
  }

  private long getMinTime() {
    return Math.max(fromTime, expiry.getMinTime());
  }

  private boolean isSelected(ScannedRow row) {
    return row.eventTime <= maxTime
        && row.arrivalCut <= query.cut()
        && row.isOwned()
        && !row.isErased()
        && row.isIn(query.shard());
  }

  private void addExample(ScannedRow row) {
    int window = query.windowIndex();
    if (window == ExampleQuery.ALL_PREDICTIONS) {
      collector.addExample(row, row.createRevisionHistory(), 0, query.cut(), query.cut());
      return;
    }
    long emissionCut = state.cuts.findEmissionCut(window, row.eventTime, row.arrivalCut);
    if (query.omitsStoppedWeights()) {
      collector.addTrainingExample(
          row, row.createRevisionHistory(), window, emissionCut, query.cut());
    } else {
      collector.addExample(row, row.createRevisionHistory(), window, emissionCut, query.cut());
    }
  }
}
