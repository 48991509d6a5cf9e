package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.record.LabelSource;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.Extent;
import labeljoin.join.store.state.ChangelogEntry;
import labeljoin.join.store.state.CutChangelog;
import labeljoin.join.store.state.ErasedRow;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a range of cuts did. A miniblock is read only if its cached times do not settle its
 * counts.
 */
public final class ActivityCursor implements Cursor<JoinActivity> {
  private record Bucket(int feedIndex, long startTime) {}

  private static final class Counts {
    long eventCount;
    long fraudCount;
  }

  /** Bounds a message. A load of 180 days has 17,280 buckets per feed. */
  private static final int MAX_BUCKET_COUNT = 8192;

  private final StoreState state;
  private final MiniblockExtents miniblocks;
  private final CutRange range;
  private final CutChangelog.Scan changelog;
  private final RowScanner rows;
  private final Map<Bucket, Counts> buckets =
      new TreeMap<>(
          Comparator.comparingInt(Bucket::feedIndex).thenComparingLong(Bucket::startTime));
  private final long[] exampleCounts;
  private final long[] reportedFraudCounts;
  private DailyCount.Sum dailyCounts = new DailyCount.Sum();
  private final int[] sourceIndexesByFeed;
  private @Nullable Cursor<ErasedRow> erasedRows;
  private long predictionCount;

  /** The newest run of predictions of one day, which {@code dailyCounts} does not have yet. */
  private long pendingPredictionCount;

  private int pendingDay;

  public ActivityCursor(StoreState state, MiniblockExtents miniblocks, long afterCut, long cut) {
    this.state = state;
    this.miniblocks = miniblocks;
    range = new CutRange(state, afterCut, cut);
    range.checkRowsAreKept(Long.MIN_VALUE, Long.MAX_VALUE);
    exampleCounts = new long[range.windowCount];
    reportedFraudCounts = new long[range.windowCount];
    List<LabelSource> sources = state.options.config().labelSources();
    sourceIndexesByFeed =
        IntStream.range(0, sources.size())
            .flatMap(
                source ->
                    IntStream.generate(() -> source).limit(sources.get(source).partitionCount()))
            .toArray();
    changelog = state.changelog.startScan(afterCut, cut);
    erasedRows = state.erasures.isEmpty() ? null : state.erasures.readRows();
    rows = new RowScanner(state, RowScanner.Mode.KEYS_ONLY);
    rows.planLazily(
        extent -> mayHaveArrivals(extent) || range.mayEmitFor(extent), this::countBlock);
  }

  @Override
  public boolean readPage(List<JoinActivity> output) {
    range.checkRowsAreKept(Long.MIN_VALUE, Long.MAX_VALUE);
    changelog.readPage(this::countEntry);
    if (erasedRows != null) {
      List<ErasedRow> page = new ArrayList<>();
      erasedRows = erasedRows.readPage(page) ? erasedRows : null;
      page.stream()
          .filter(row -> range.omitsRow(row.cut()))
          .forEach(row -> addRowCounts(row.eventTime(), row.arrivalCut(), -1));
    }
    boolean remaining =
        rows.scanPage(this::countRow) || !changelog.isComplete() || erasedRows != null;
    if (!remaining || buckets.size() >= MAX_BUCKET_COUNT) {
      output.add(takeCounts());
    }
    return remaining;
  }

  /** Returns the counts since the previous call. */
  private JoinActivity takeCounts() {
    addPendingPredictions();
    List<JoinActivity.LabelCount> labelCounts = new ArrayList<>();
    buckets.forEach(
        (bucket, counts) -> {
          if (counts.eventCount != 0 || counts.fraudCount != 0) {
            labelCounts.add(
                new JoinActivity.LabelCount(
                    bucket.feedIndex, bucket.startTime, counts.eventCount, counts.fraudCount));
          }
        });
    var activity =
        new JoinActivity(
            predictionCount,
            exampleCounts.clone(),
            reportedFraudCounts.clone(),
            labelCounts,
            dailyCounts.toList());
    predictionCount = 0;
    Arrays.fill(exampleCounts, 0);
    Arrays.fill(reportedFraudCounts, 0);
    buckets.clear();
    dailyCounts = new DailyCount.Sum();
    return activity;
  }

  private boolean mayHaveArrivals(Extent extent) {
    return extent.maxCut() > range.afterCut && extent.minCut() <= range.cut;
  }

  private void countBlock(BlockInfo block) {
    if (!state.options.range().containsRange(block.range())) {
      rows.planBlock(block);
    } else if (!tryCountRows(block.extent(), block.rowCount())) {
      countMiniblocks(block);
    }
  }

  private void countMiniblocks(BlockInfo block) {
    Miniblock[] blockMiniblocks = miniblocks.findMiniblocks(block, range);
    if (blockMiniblocks == null) {
      rows.planBlock(block);
      return;
    }
    for (int index = 0; index < blockMiniblocks.length; index++) {
      Miniblock miniblock = blockMiniblocks[index];
      if (!tryCountByTimes(miniblock) && !tryCountRows(miniblock.extent, miniblock.rowCount)) {
        rows.planMiniblocks(block.id(), 1L << index);
      }
    }
  }

  /** Counts the rows and returns true, if their event times settle their counts. */
  private boolean tryCountByTimes(Miniblock miniblock) {
    if (!range.canCountExamples(miniblock)) {
      return false;
    }
    if (mayHaveArrivals(miniblock.extent)) {
      if (!isWithinOneDay(miniblock.extent)) {
        return false;
      }
      countPredictions(miniblock.extent.minTime(), miniblock.rowCount);
    }
    for (int window = 0; window < range.windowCount; window++) {
      exampleCounts[window] += range.countExamples(window, miniblock);
    }
    return true;
  }

  private static boolean isWithinOneDay(Extent extent) {
    return DailyCount.toDay(extent.minTime()) == DailyCount.toDay(extent.maxTime());
  }

  /** Counts the rows and returns true, if their extent settles their counts. */
  private boolean tryCountRows(Extent extent, int rowCount) {
    boolean allArrived = extent.minCut() > range.afterCut && extent.maxCut() <= range.cut;
    boolean settled = allArrived ? isWithinOneDay(extent) : !mayHaveArrivals(extent);
    for (int window = 0; window < range.windowCount; window++) {
      settled &= range.emitsForAll(window, extent) || !range.mayEmitFor(window, extent);
    }
    if (!settled) {
      return false;
    }
    if (allArrived) {
      countPredictions(extent.minTime(), rowCount);
    }
    for (int window = 0; window < range.windowCount; window++) {
      exampleCounts[window] += range.emitsForAll(window, extent) ? rowCount : 0;
    }
    return true;
  }

  private int countRow(ScannedRow row) {
    if (row.isOwned()) {
      addRowCounts(row.eventTime, row.arrivalCut, 1);
    }
    return 0;
  }

  /** Blocks are counted whole, so an erased row is subtracted with a {@code count} of -1. */
  private void addRowCounts(long eventTime, long arrivalCut, int count) {
    if (arrivalCut > range.afterCut && arrivalCut <= range.cut) {
      countPredictions(eventTime, count);
    }
    for (int window = 0; window < range.windowCount; window++) {
      exampleCounts[window] += range.emitsExample(window, eventTime, arrivalCut) ? count : 0;
    }
  }

  private void countPredictions(long eventTime, int count) {
    predictionCount += count;
    int day = DailyCount.toDay(eventTime);
    if (day != pendingDay) {
      addPendingPredictions();
      pendingDay = day;
    }
    pendingPredictionCount += count;
  }

  private void addPendingPredictions() {
    dailyCounts.addPredictions(pendingDay, pendingPredictionCount);
    pendingPredictionCount = 0;
  }

  private void addDailyCount(DailyCount.Kind kind, ChangelogEntry entry, int eventDay, int count) {
    dailyCounts.addCount(
        new DailyCount.Key(
            kind,
            sourceIndexesByFeed[entry.feedIndex()],
            eventDay,
            DailyCount.toDay(entry.labelTime())),
        count);
  }

  private void countEntry(ChangelogEntry entry) {
    boolean isLabel = !entry.hasFlag(ChangelogEntry.WITHDRAWAL);
    int eventCount =
        entry.hasFlag(ChangelogEntry.NEW_EVENT)
            ? 1
            : entry.hasFlag(ChangelogEntry.FORWARDED) ? -1 : 0;
    if (isLabel && eventCount != 0) {
      addDailyCount(DailyCount.Kind.EVENT, entry, 0, eventCount);
    }
    if (isLabel && entry.hasFlag(ChangelogEntry.HELD | ChangelogEntry.CLAIMED)) {
      addDailyCount(
          DailyCount.Kind.UNMATCHED_EVENT, entry, 0, entry.hasFlag(ChangelogEntry.HELD) ? 1 : -1);
    }
    if (entry.hasFlag(ChangelogEntry.DATED)) {
      addDailyCount(
          entry.hasFlag(ChangelogEntry.FRAUD_ADDED)
              ? DailyCount.Kind.FRAUD_ADDED
              : DailyCount.Kind.FRAUD_REMOVED,
          entry,
          DailyCount.toDay(entry.eventTime()),
          1);
    }
    if (entry.hasFlag(ChangelogEntry.WINDOW_LABELS)) {
      int sign = entry.hasFlag(ChangelogEntry.FRAUD_EVENT) ? 1 : -1;
      for (int window = 0; window < range.windowCount && !range.isAddedWindow(window); window++) {
        reportedFraudCounts[window] += sign * (entry.windowMask() >> window & 1L);
      }
    }
    if (eventCount != 0
        || entry.hasFlag(ChangelogEntry.FRAUD_ADDED | ChangelogEntry.FRAUD_REMOVED)) {
      long startTime =
          entry.labelTime() - Math.floorMod(entry.labelTime(), JoinActivity.BUCKET_MILLIS);
      Counts counts =
          buckets.computeIfAbsent(new Bucket(entry.feedIndex(), startTime), _ -> new Counts());
      counts.eventCount += eventCount;
      counts.fraudCount += entry.hasFlag(ChangelogEntry.FRAUD_ADDED) ? 1 : 0;
      counts.fraudCount -= entry.hasFlag(ChangelogEntry.FRAUD_REMOVED) ? 1 : 0;
    }
  }
}
