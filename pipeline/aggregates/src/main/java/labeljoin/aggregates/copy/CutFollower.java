package labeljoin.aggregates.copy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Pages;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Applies the join's changes to a copy, one range of cuts at a time. An empty copy's first range
 * starts at cut 0, so that one mechanism also builds a copy from the retained predictions.
 *
 * <p>Each shard stores its own progress, so they may differ after a restart. The shards that are
 * behind then catch up with the others, and from there one scan serves all.
 */
final class CutFollower {
  private static final Envelope ENVELOPE = new Envelope("LJAG", 1);

  /** The length of a range is a power of this. */
  private static final int RANGE_LENGTH_BASE = 16;

  /** With several, a shard waits neither for the next page nor for the other shards. */
  private static final int MAX_PENDING_PAGE_COUNT = 4;

  /**
   * What a shard's store has besides the rows.
   *
   * @param targetCut the end of the range that may be partly applied. A restart repeats that range,
   *     since a longer one would not remove what was only true at its end
   * @param targetTime that cut's time, which tells it from the same number in another history
   * @param hasCurrentRules the opposite of {@link #isOutdated}. Release 0.4.0 did not store it
   */
  private record Progress(
      long appliedCut,
      long targetCut,
      long targetTime,
      long minRequestTime,
      boolean hasCurrentRules) {
    static final Progress EMPTY = new Progress(0, 0, Times.NONE, Long.MIN_VALUE / 2, true);
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final ClusterState state;
  private final Cuts cuts;
  private final JoinReader join;
  private final Layout layout;
  private final Slot slot;
  private final List<CopyShard> shards;
  private final ShardSplitter splitter;
  private final Runnable onObsolete;
  private final List<Progress> progressByShard = new ArrayList<>();
  private final ArrayDeque<CompletableFuture<?>> pendingPages = new ArrayDeque<>();
  private @Nullable Pages<byte[]> openScan;
  private long appliedCut;
  private long joinedCut;
  private boolean isBusy = true;
  private boolean hasExpired;

  /** {@code onObsolete} is called, and nothing more is done, if a store cannot be continued. */
  CutFollower(
      CopyContext copyContext,
      EventLoop loop,
      Layout layout,
      Slot slot,
      List<CopyShard> shards,
      Runnable onObsolete) {
    context = copyContext.node();
    this.loop = loop;
    state = copyContext.state();
    cuts = copyContext.cuts();
    join = copyContext.join();
    this.layout = layout;
    this.slot = slot;
    this.shards = shards;
    this.onObsolete = onObsolete;
    splitter = new ShardSplitter(shards.size());
    for (CopyShard shard : shards) {
      byte[] stored = shard.getInitialMetadata();
      progressByShard.add(
          stored == null ? Progress.EMPTY : ENVELOPE.decode(stored, Progress.class));
    }
  }

  void start() {
    verifyShard(0);
  }

  /** Checks that the stored cuts are of this cluster's history, from {@code shardIndex} on. */
  private void verifyShard(int shardIndex) {
    if (shardIndex == shards.size()) {
      continueRanges();
      return;
    }
    Progress progress = progressByShard.get(shardIndex);
    if (progress.targetCut == 0) {
      verifyShard(shardIndex + 1);
      return;
    }
    loop.onComplete(
        cuts.readSummary(progress.targetCut),
        cut -> {
          if (cut.time() == progress.targetTime) {
            shards.get(shardIndex).raiseExpiryTimes(progress.minRequestTime, getExpiryTime(cut));
            verifyShard(shardIndex + 1);
          } else {
            onObsolete.run();
          }
        },
        failure -> handleFailure(failure, () -> verifyShard(shardIndex)));
  }

  /** A restored cluster's cuts reach the expiry time of its source only once expiry is resumed. */
  private long getExpiryTime(CutSummary cut) {
    return Math.max(cut.getExpiryTime(), state.getConfig(context).getSourceExpiryTime());
  }

  /** Releases the cursors of an unfinished range, once the loop is closed. */
  void closeScan() {
    if (openScan != null) {
      openScan.close();
    }
  }

  /** Returns 0 until the stored cuts are known to be of this cluster's history. */
  long getAppliedCut() {
    return appliedCut;
  }

  /**
   * Returns whether a shard was built before protocol version 6. A copy or a joiner of release
   * 0.4.0 may then have left rows of attempts that no later cut removes.
   */
  boolean isOutdated() {
    return !progressByShard.stream().allMatch(Progress::hasCurrentRules);
  }

  /**
   * Returns whether it has stopped, since the join has deleted changes that it has yet to apply.
   */
  boolean hasExpired() {
    return hasExpired;
  }

  void followCut(long cut) {
    joinedCut = Math.max(joinedCut, cut);
    if (!isBusy) {
      continueRanges();
    }
  }

  /** Finishes a range that a shard has started, or else starts one for those that are behind. */
  private void continueRanges() {
    isBusy = true;
    for (Progress progress : progressByShard) {
      if (progress.appliedCut < progress.targetCut) {
        readRange(progress);
        return;
      }
    }
    Progress oldest =
        Collections.min(progressByShard, Comparator.comparingLong(Progress::appliedCut));
    appliedCut = oldest.appliedCut;
    long targetCut =
        progressByShard.stream()
            .mapToLong(Progress::appliedCut)
            .filter(cut -> cut > appliedCut)
            .min()
            .orElse(chooseTargetCut(appliedCut, joinedCut));
    if (targetCut <= appliedCut) {
      isBusy = false;
      return;
    }
    loop.onComplete(
        readTargetCut(targetCut),
        cut -> startRange(oldest, cut),
        failure -> {
          if (failure.getCode() == ErrorCode.EXPIRED && appliedCut > 0) {
            hasExpired = true;
          } else {
            scheduleRetry(this::continueRanges);
          }
        });
  }

  /** A restore may have skipped {@code number}. The join refuses a range that has expired. */
  private CompletableFuture<CutSummary> readTargetCut(long number) {
    long newestCut = joinedCut;
    return cuts.readSummary(number)
        .exceptionallyCompose(
            failure ->
                number < newestCut
                        && ServiceException.unwrap(failure) instanceof ServiceException cause
                        && cause.getCode() == ErrorCode.EXPIRED
                    ? cuts.readSummary(newestCut)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Returns the end of the longest range that starts at a multiple of its length. Copies with
   * different lags then read the same ranges, each of which a partition computes once for all.
   */
  static long chooseTargetCut(long appliedCut, long joinedCut) {
    if (appliedCut == 0 || joinedCut <= appliedCut) {
      return joinedCut;
    }
    long length = 1;
    while (appliedCut % (length * RANGE_LENGTH_BASE) == 0
        && appliedCut + length * RANGE_LENGTH_BASE <= joinedCut) {
      length *= RANGE_LENGTH_BASE;
    }
    return appliedCut + length;
  }

  private void startRange(Progress progress, CutSummary cut) {
    ClusterClock clock = context.getClusterClock();
    long now = clock.getLatestPossibleTime();
    if (clock.isConfirmed() && progress.minRequestTime > now) {
      // The clock was ahead, and the rows that current requests need may be deleted.
      onObsolete.run();
      return;
    }
    long minRequestTime =
        Math.max(
            progress.minRequestTime,
            computeMinRequestTime(cut.time(), now, ServedModels.getRetryHorizon(clock)));
    listShardIndexes(progress)
        .forEach(index -> shards.get(index).raiseExpiryTimes(minRequestTime, getExpiryTime(cut)));
    boolean hasCurrentRules =
        !isOutdated()
            && (progress.appliedCut > 0
                || state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1);
    saveProgress(
        progress,
        new Progress(
            progress.appliedCut, cut.number(), cut.time(), minRequestTime, hasCurrentRules));
    continueRanges();
  }

  /**
   * A request that was current at its scorer may be older when it arrives, so the rows are kept for
   * two horizons. The cuts' time stays ahead after a correction of the clock, which then bounds it.
   * That bound is rounded, so that the copies still read equal ranges, and is beyond ordinary skew.
   */
  private static long computeMinRequestTime(long cutTime, long now, long horizonMillis) {
    long stepMillis = horizonMillis / 4;
    long maxTime = (Math.floorDiv(now, stepMillis) + 2) * stepMillis;
    return Math.min(cutTime, maxTime) - 2 * horizonMillis;
  }

  private void readRange(Progress range) {
    openScan =
        join.readAggregateChanges(
            new JoinReader.AggregateQuery(
                layout.declarations(),
                range.appliedCut,
                range.targetCut,
                slot.fromPosition(),
                slot.toPosition(),
                range.minRequestTime,
                slot.nodeIds().size(),
                /* countsDatesFromDayEnd= */ range.hasCurrentRules));
    readPage(range, openScan);
  }

  private void readPage(Progress range, Pages<byte[]> pages) {
    loop.onComplete(
        pages.readNext(),
        changes -> {
          if (changes.isEmpty()) {
            waitForShards(0, () -> finishRange(range));
          } else {
            pendingPages.addLast(applyChanges(range, changes));
            waitForShards(MAX_PENDING_PAGE_COUNT - 1, () -> readPage(range, pages));
          }
        },
        failure -> handleFailure(failure, () -> readRange(range)));
  }

  /** Runs {@code next} once the shards have applied all but the last {@code pageCount} pages. */
  private void waitForShards(int pageCount, Runnable next) {
    if (pendingPages.size() <= pageCount) {
      next.run();
      return;
    }
    loop.onComplete(
        pendingPages.removeFirst(),
        _ -> waitForShards(pageCount, next),
        failure -> {
          throw failure;
        });
  }

  private void finishRange(Progress range) {
    saveProgress(
        range,
        new Progress(
            range.targetCut,
            range.targetCut,
            range.targetTime,
            range.minRequestTime,
            !isOutdated()));
    continueRanges();
  }

  private CompletableFuture<?> applyChanges(Progress range, List<byte[]> changes) {
    byte[][] changesByShard = splitter.splitRows(changes);
    return CompletableFuture.allOf(
        listShardIndexes(range).stream()
            .filter(index -> changesByShard[index].length > 0)
            .map(index -> shards.get(index).applyChanges(changesByShard[index]))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void handleFailure(ServiceException failure, Runnable retry) {
    if (failure.getCode() == ErrorCode.EXPIRED && appliedCut > 0) {
      hasExpired = true;
    } else if (failure.getCode() == ErrorCode.EXPIRED || failure.getCode() == ErrorCode.NOT_FOUND) {
      onObsolete.run();
    } else {
      scheduleRetry(retry);
    }
  }

  private void scheduleRetry(Runnable retry) {
    loop.scheduleMillis(RetryPolicy.CALL.maxDelayMillis(), retry);
  }

  /** Returns the shards that are at the same cuts as {@code progress}. */
  private List<Integer> listShardIndexes(Progress progress) {
    return IntStream.range(0, shards.size())
        .filter(index -> progressByShard.get(index).appliedCut == progress.appliedCut)
        .filter(index -> progressByShard.get(index).targetCut == progress.targetCut)
        .boxed()
        .toList();
  }

  private void saveProgress(Progress previous, Progress next) {
    byte[] metadata = ENVELOPE.encode(next);
    for (int index : listShardIndexes(previous)) {
      progressByShard.set(index, next);
      shards.get(index).writeMetadata(metadata);
    }
  }
}
