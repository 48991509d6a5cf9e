package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.StoreState;
import labeljoin.join.store.state.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * The examples and revisions of a range of cuts, cut by cut, for the predictions that are still
 * live, and in a {@link StoreState#findFirstRecentCut recent} cut for those that lacked an example.
 * The rows of one batch have the same cut.
 */
public final class ExampleChangeCursor implements Cursor<ExampleColumns> {
  private static final int MAX_CUTS_PER_PAGE = 64;

  private final StoreState state;
  private final long lastCut;
  private final ChangeFilter filter;
  private final MiniblockExtents miniblocks;
  private final ExampleCollector collector;

  /** As of the start of the scan, so that a slow one omits nothing of a cut. */
  private final long firstRecentCut;

  /** By the reader's clock, which is ahead of the applied cut's time while the join lags. */
  private final long clockLiveFromTime;

  /** Like {@code clockLiveFromTime}, if every uncorroborated step of that clock is right. */
  private final long maxLiveFromTime;

  private final boolean joinStalled;
  private final long initialDroppedTime;
  private long finishedCut;
  private @Nullable CutRange range;
  private @Nullable ChangeScanner scanner;

  public ExampleChangeCursor(
      StoreState state,
      long afterCut,
      long cut,
      long clockLiveFromTime,
      long maxLiveFromTime,
      ChangeFilter filter,
      ExampleColumns.Layout layout,
      int batchBytes) {
    this.state = state;
    collector = new ExampleCollector(state, layout, batchBytes);
    lastCut = cut;
    this.clockLiveFromTime = clockLiveFromTime;
    this.maxLiveFromTime = maxLiveFromTime;
    joinStalled = state.isJoinStalled();
    this.filter = filter;
    miniblocks = new MiniblockExtents(state);
    finishedCut = afterCut;
    firstRecentCut = state.findFirstRecentCut();
    initialDroppedTime = state.getDroppedTime();
  }

  @Override
  public boolean readPage(List<ExampleColumns> output) {

    // A cut before the retention can have changed only predictions that have since expired.
    long lastExpiredCut =
        Math.max(
            state.cuts.getFirstCut(),
            Math.min(firstRecentCut, state.cuts.findFirstCutByClock(state.getLiveFromTime())) - 1);
    if (finishedCut < lastExpiredCut) {
      finishedCut = lastExpiredCut;
      scanner = null;
    }
    long maxByteCount = collector.getByteCount() + state.options.pageBytes() / 2;
    for (int count = 0; count < MAX_CUTS_PER_PAGE && finishedCut < lastCut; count++) {
      if (collector.getByteCount() >= maxByteCount || scanCut(output)) {
        return true;
      }
      finishedCut = state.cuts.getNextCut(finishedCut);
      scanner = null;
    }
    return finishedCut < lastCut;
  }

  /** Returns whether rows of the current cut remain. */
  private boolean scanCut(List<ExampleColumns> output) {
    long cut = state.cuts.getNextCut(finishedCut);
    boolean recent = cut >= firstRecentCut;
    long liveFromTime =
        recent
            ? Math.min(
                Math.max(state.getChangesVisibleFromTime(), clockLiveFromTime),
                state.getUnemittedFromTime(finishedCut))
            : Math.max(
                clockLiveFromTime,
                state.hasUnconfirmedStep()
                    ? state.getChangesVisibleFromTime()
                    : state.getVisibleFromTime());
    if (liveFromTime < state.getChangesVisibleFromTime()
        && state.getDroppedTime() > initialDroppedTime
        && state.getDroppedTime()
            >= Math.max(liveFromTime, state.getMutableFromTime(finishedCut, cut))
        && cut < state.findFirstRecentCut()) {
      throw new ServiceException(
          ErrorCode.EXPIRED,
          "predictions that cut " + cut + " changed have expired while it was read");
    }
    if (scanner == null || range == null) {
      range = new CutRange(state, finishedCut, cut);
      scanner = new ChangeScanner(state, range, false, liveFromTime, Long.MAX_VALUE, miniblocks);
    }
    CutRange current = range;
    boolean remaining =
        scanner.scanPage(
            collector.createVisitor(
                row -> {
                  if (row.eventTime >= liveFromTime && row.isIn(filter.shard())) {
                    addChanges(row, current, recent);
                  }
                }));
    collector.drainBatches(output);
    return remaining;
  }

  private void addChanges(ScannedRow row, CutRange cuts, boolean includesExpired) {
    Timeline timeline = row.createTimeline();
    boolean annotated = row.isAnnotatedAfter(cuts.afterCut);
    for (int window = 0; window < cuts.windowCount; window++) {
      if (!filter.includesWindow(window)) {
        continue;
      }
      if (cuts.emitsExample(window, row.eventTime, row.arrivalCut)) {
        checkExpiryIsKnown(row, includesExpired);
        collector.addExample(row, timeline, window, cuts.cut, cuts.cut);
      } else if (annotated
          && cuts.wasEmittedBefore(window, row.eventTime, row.arrivalCut)
          && !timeline
              .getSnapshot(cuts.afterCut)
              .hasSameExample(timeline.getSnapshot(cuts.cut), window)) {
        checkExpiryIsKnown(row, includesExpired);
        long emissionCut = state.cuts.findEmissionCut(window, row.eventTime, row.arrivalCut);
        collector.addExample(row, timeline, window, emissionCut, cuts.cut);
      }
    }
  }

  /**
   * An outage looks like a wrong step of every clock. Showing the row is wrong after the first, and
   * hiding it after the second.
   */
  private void checkExpiryIsKnown(ScannedRow row, boolean includesExpired) {
    // Consumers may have been unable to read this cut, which stays recent until the join advances.
    if (joinStalled && row.eventTime < maxLiveFromTime) {
      throw ServiceException.unavailable(
          "the join is stalled, and its last cuts changed predictions that have expired; retry when it advances");
    }
    if (!includesExpired && row.eventTime < state.getVisibleFromTime()) {
      throw ServiceException.unavailable(
          "these cuts changed predictions that have expired only by an unconfirmed step of the cluster clock; send a watermark, or run `labeljoin clock confirm`");
    }
    if (!includesExpired && row.eventTime < maxLiveFromTime) {
      throw ServiceException.unavailable(
          "these cuts changed predictions that have expired by this scorer's clock, which no joined cut has corroborated; retry when the join advances");
    }
  }
}
