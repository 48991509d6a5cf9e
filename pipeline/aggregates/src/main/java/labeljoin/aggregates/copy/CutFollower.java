package labeljoin.aggregates.copy;

import java.util.List;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Pages;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Applies the join's changes to a copy, one range of cuts at a time. An empty copy's first range
 * starts at cut 0, so that one mechanism also builds a copy from the retained predictions.
 */
final class CutFollower {
  private static final Envelope ENVELOPE = new Envelope("LJAG", 1);

  /** Requests wait behind this many changes. */
  private static final int CHANGES_PER_TASK = 64;

  /**
   * What the store has besides the rows.
   *
   * @param targetCut the end of the range that may be partly applied. A restart repeats that range,
   *     since a longer one would not remove what was only true at its end
   * @param targetTime that cut's time, which tells it from the same number in another history
   */
  private record Progress(long appliedCut, long targetCut, long targetTime, long minRequestTime) {}

  private final NodeContext context;
  private final EventLoop loop;
  private final Cuts cuts;
  private final JoinReader join;
  private final Layout layout;
  private final Slot slot;
  private final SeriesIndex index;
  private final Runnable onObsolete;
  private Progress progress;
  private @Nullable Pages<KeyRows> openScan;
  private long joinedCut;
  private boolean isBusy = true;
  private boolean isVerified;

  /** {@code onObsolete} is called, and nothing more is done, if the store cannot be continued. */
  CutFollower(
      CopyContext copyContext,
      EventLoop loop,
      Layout layout,
      Slot slot,
      SeriesIndex index,
      Runnable onObsolete) {
    context = copyContext.node();
    this.loop = loop;
    cuts = copyContext.cuts();
    join = copyContext.join();
    this.layout = layout;
    this.slot = slot;
    this.index = index;
    this.onObsolete = onObsolete;
    byte[] stored = index.readMetadata();
    progress =
        stored == null
            ? new Progress(0, 0, Times.NONE, index.getMinRequestTime())
            : ENVELOPE.decode(stored, Progress.class);
    index.raiseMinRequestTime(progress.minRequestTime);
  }

  void start() {
    if (progress.targetCut == 0) {
      finishRange();
      return;
    }
    loop.onComplete(
        cuts.readSummary(progress.targetCut),
        cut -> {
          if (cut.time() == progress.targetTime) {
            index.raiseMinEventTime(cut.getExpiryTime());
            readRange();
          } else {
            onObsolete.run();
          }
        },
        failure -> handleFailure(failure, this::start));
  }

  /** Releases the cursors of an unfinished range, once the loop is closed. */
  void closeScan() {
    if (openScan != null) {
      openScan.close();
    }
  }

  /** Returns 0 until the stored cut is known to be of this cluster's history. */
  long getAppliedCut() {
    return isVerified ? progress.appliedCut : 0;
  }

  void followCut(long cut) {
    joinedCut = Math.max(joinedCut, cut);
    if (isBusy || joinedCut <= progress.appliedCut) {
      return;
    }
    isBusy = true;
    loop.onComplete(
        cuts.readSummary(joinedCut), this::startRange, _ -> scheduleRetry(this::finishRange));
  }

  private void startRange(CutSummary cut) {
    // A request that was current at its scorer may be older when it arrives.
    long horizonMillis = ServedModels.getRetryHorizon(context.getClusterClock());
    index.raiseMinRequestTime(cut.time() - 2 * horizonMillis);
    index.raiseMinEventTime(cut.getExpiryTime());
    saveProgress(progress.appliedCut, cut.number(), cut.time());
    readRange();
  }

  private void readRange() {
    if (progress.appliedCut == progress.targetCut) {
      finishRange();
      return;
    }
    openScan =
        join.readAggregateChanges(
            new JoinReader.AggregateQuery(
                layout.declarations(),
                progress.appliedCut,
                progress.targetCut,
                slot.fromPosition(),
                slot.toPosition(),
                progress.minRequestTime));
    readPage(openScan);
  }

  private void readPage(Pages<KeyRows> pages) {
    loop.onComplete(
        pages.readNext(),
        changes -> {
          if (changes.isEmpty()) {
            saveProgress(progress.targetCut, progress.targetCut, progress.targetTime);
            finishRange();
          } else {
            applyChanges(pages, changes);
          }
        },
        failure -> handleFailure(failure, this::readRange));
  }

  private void applyChanges(Pages<KeyRows> pages, List<KeyRows> changes) {
    int count = Math.min(changes.size(), CHANGES_PER_TASK);
    changes.subList(0, count).forEach(index::applyChange);
    if (count == changes.size()) {
      readPage(pages);
    } else {
      loop.execute(() -> applyChanges(pages, changes.subList(count, changes.size())));
    }
  }

  private void finishRange() {
    isVerified = true;
    isBusy = false;
    followCut(joinedCut);
  }

  private void handleFailure(ServiceException failure, Runnable retry) {
    if (failure.getCode() == ErrorCode.EXPIRED || failure.getCode() == ErrorCode.NOT_FOUND) {
      onObsolete.run();
    } else {
      scheduleRetry(retry);
    }
  }

  private void scheduleRetry(Runnable retry) {
    loop.scheduleMillis(RetryPolicy.CALL.maxDelayMillis(), retry);
  }

  private void saveProgress(long appliedCut, long targetCut, long targetTime) {
    progress = new Progress(appliedCut, targetCut, targetTime, index.getMinRequestTime());
    index.writeMetadata(ENVELOPE.encode(progress));
  }
}
