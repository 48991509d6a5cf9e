package labeljoin.join.store.query;

import java.util.List;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * The examples and revisions of a range of cuts, cut by cut, for the predictions that are still
 * live. The rows of one batch have the same cut.
 */
public final class ExampleChangeCursor implements Cursor<ExampleColumns> {
  private static final int MAX_CUTS_PER_PAGE = 64;

  private final StoreState state;
  private final boolean startsAtFirstCut;
  private final long lastCut;
  private final ChangeFilter filter;
  private final MiniblockExtents miniblocks;
  private final ExampleCollector collector;

  private final ScanExpiry expiry;

  private final long minClockTime;

  /** Earlier predictions expire in a cut that is not yet applied. */
  private final long hiddenTime;

  /** Earlier predictions may do so. */
  private final long overdueTime;

  private long finishedCut;
  private @Nullable CutRange range;
  private @Nullable ChangeScanner scanner;

  public ExampleChangeCursor(
      StoreState state,
      long afterCut,
      long cut,
      long minClockTime,
      long maxClockTime,
      ChangeFilter filter,
      ExampleColumns.Layout layout,
      int batchBytes) {
    this.state = state;
    collector = new ExampleCollector(state, layout, batchBytes);
    startsAtFirstCut = afterCut == 0;
    lastCut = cut;
    hiddenTime = Math.min(state.findOverdueTime(minClockTime), state.expiry.getCompleteTime());
    overdueTime =
        maxClockTime > state.cuts.getDeletionTime(state.getAppliedCut())
            ? state.findOverdueTime(maxClockTime)
            : Times.NONE;
    this.minClockTime = minClockTime;
    expiry = new ScanExpiry(state);
    this.filter = filter;
    miniblocks = new MiniblockExtents(state);
    finishedCut = afterCut;
  }

  @Override
  public boolean readPage(List<ExampleColumns> output) {
    long minTime = Math.max(hiddenTime, expiry.getMinTime());
    checkOverdueExamplesAreKept(minTime);
    // An earlier cut can have changed only predictions that have since expired.
    long lastExpiredCut =
        Math.max(state.cuts.getFirstCut(), state.cuts.findFirstCutByClock(minTime) - 1);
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
    // A recent cut may hold a backfilled payment that passed the retention while it waited. So may
    // one that was joined late, for which the controller still keeps the expiry back.
    boolean isRecent =
        state.cuts.getDeletionTime(cut) >= minClockTime
            || state.getExpiryTime() < state.expiry.getExpirableTime(cut);
    long minTime = Math.max(isRecent ? Times.NONE : hiddenTime, expiry.getMinTime());
    if (scanner == null || range == null) {
      range = new CutRange(state, finishedCut, cut);
      scanner = new ChangeScanner(state, range, false, minTime, Long.MAX_VALUE, miniblocks);
    }
    CutRange current = range;
    boolean remaining =
        scanner.scanPage(
            collector.createVisitor(
                row -> {
                  if (row.eventTime >= minTime && row.isIn(filter.shard())) {
                    addChanges(row, current);
                  }
                }));
    collector.drainBatches(output);
    return remaining;
  }

  /**
   * An example that is emitted past the retention is readable only briefly, so its consumer must
   * learn that it has missed it. A scan from cut 0 asks only for what is retained.
   */
  private void checkOverdueExamplesAreKept(long minTime) {
    if (startsAtFirstCut || finishedCut >= Math.min(lastCut, state.expiry.getLastOverdueCut())) {
      return;
    }
    CutRange remaining = new CutRange(state, finishedCut, lastCut);
    for (int window = 0; window < remaining.windowCount; window++) {
      if (filter.includesWindow(window) && remaining.passesTimesBefore(window, minTime)) {
        throw new ServiceException(
            ErrorCode.EXPIRED,
            "the cuts after %d emitted examples past the retention, which have since expired; after_cut=0 gives all that are retained"
                .formatted(finishedCut));
      }
    }
  }

  private void addDeletions(ScannedRow row, CutRange cuts) {
    for (int window = 0; window < cuts.windowCount; window++) {
      if (filter.includesWindow(window)
          && cuts.wasEmittedBefore(window, row.eventTime, row.arrivalCut)) {
        collector.addDeletion(row, window, cuts.cut);
      }
    }
  }

  private void addChanges(ScannedRow row, CutRange cuts) {
    if (row.isErased()) {
      if (filter.includeDeleted() && row.getErasureCut() == cuts.cut) {
        addDeletions(row, cuts);
      }
      return;
    }
    RevisionHistory history = row.createRevisionHistory();
    boolean updated = row.hasDeltaAfter(cuts.afterCut);
    for (int window = 0; window < cuts.windowCount; window++) {
      if (!filter.includesWindow(window)) {
        continue;
      }
      if (cuts.emitsExample(window, row.eventTime, row.arrivalCut)) {
        checkExpiryIsKnown(row);
        collector.addExample(row, history, window, cuts.cut, cuts.cut);
      } else if (updated
          && cuts.wasEmittedBefore(window, row.eventTime, row.arrivalCut)
          && !history
              .getSnapshot(cuts.afterCut)
              .hasSameExample(history.getSnapshot(cuts.cut), window)) {
        checkExpiryIsKnown(row);
        long emissionCut = state.cuts.findEmissionCut(window, row.eventTime, row.arrivalCut);
        collector.addExample(row, history, window, emissionCut, cuts.cut);
      }
    }
  }

  /** Hiding the row instead would let a consumer's cursor pass a change that it has never seen. */
  private void checkExpiryIsKnown(ScannedRow row) {
    if (row.eventTime < overdueTime) {
      throw ServiceException.unavailable(
          "these cuts changed predictions that may have expired, since the join is behind; retry when it advances");
    }
  }
}
