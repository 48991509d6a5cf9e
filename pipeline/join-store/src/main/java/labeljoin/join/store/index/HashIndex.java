package labeljoin.join.store.index;

import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.Merge;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.ReadBuffer;
import labeljoin.join.store.file.RunHeader;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * A multimap from id hash to non-negative values, which may return false matches. Each entry has an
 * interval of event time, and a search skips the runs that have no entry in its interval. So a live
 * prediction meets only recent runs, whose filters are in memory. An index that is searched over
 * all times moves its other runs to {@link IndexLevels}.
 */
public final class HashIndex {
  /** One search. Its interval, inclusive, may be narrowed as values are found. */
  public abstract static class Search {
    protected long fromTime;
    protected long toTime;

    protected Search(long fromTime, long toTime) {
      this.fromTime = fromTime;
      this.toTime = toTime;
    }

    protected abstract void acceptValue(long value);
  }

  /** What the manifest keeps of an index; a small buffer is inline, as pairs of hash and value. */
  public record State(
      List<IndexRun.Descriptor> runs,
      byte[] buffer,
      long minTime,
      long maxTime,
      long horizon,
      @JsonInclude(JsonInclude.Include.NON_NULL) IndexLevels.@Nullable State levels) {
    public static final State EMPTY = new State(List.of(), new byte[0], 0, 0, 0, null);
  }

  private static final int MAX_INLINE_ENTRY_COUNT = 1024;
  private static final int MAX_FILTERED_RUN_COUNT = 10;

  /** Smaller batches would make the levels rewrite each entry more often. */
  private static final int MAX_LEVEL_ENTRIES_PER_BATCH_ENTRY = 512;

  private static final long SMALL_RUN_ENTRY_COUNT = 1 << 18;

  private final StoreDirectory directory;
  private final String name;
  private final HashRange range;
  private final long dedupeWindowMillis;
  private final FilterBudget budget;
  private final int maxBufferEntryCount;
  private final RunSet<IndexRun> runs;
  private final IndexLevels levels;
  private final List<IndexRun> levelRuns = new ArrayList<>();
  private final IndexBuffer buffer;
  private final ReadBuffer readBuffer = new ReadBuffer();
  private final LongArrayList matches = new LongArrayList();
  private long minValue;
  private long maxValue;
  private long minTime;
  private long maxTime;
  private long horizon;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  public HashIndex(
      StoreDirectory directory,
      StoreOptions options,
      String name,
      long bufferBytes,
      FilterBudget budget,
      State state) {
    this.directory = directory;
    this.name = name;
    this.budget = budget;
    range = options.range();
    dedupeWindowMillis = options.config().dedupeWindowMillis();
    maxBufferEntryCount = (int) Long.highestOneBit(bufferBytes / IndexBuffer.BYTES_PER_ENTRY + 1);
    buffer = new IndexBuffer(range);
    var policy =
        new RunSet.Policy(
            4,
            16 << 10,
            8 * options.maxFileBytes(),
            1,
            () -> options.config().retentionMillis() / 4);
    runs = new RunSet<>(directory, policy, new IndexMerger());
    for (IndexRun.Descriptor run : state.runs) {
      runs.restoreRun(new IndexRun(run, directory.attachFile(run.header().file()), budget, null));
    }
    levels =
        new IndexLevels(
            directory,
            options,
            name,
            budget,
            Objects.requireNonNullElse(state.levels, IndexLevels.State.EMPTY));
    clearBuffer();
    for (ByteReader reader = new ByteReader(state.buffer); reader.getRemaining() > 0; ) {
      long hash = reader.readLong();
      long value = reader.readLong();
      if (range.containsHash(hash)) {
        addToBuffer(hash, value, state.minTime, state.maxTime, state.horizon);
      }
    }
  }

  public RunSet<IndexRun> getRuns() {
    return runs;
  }

  /** Adds an entry for the inclusive interval of times; see {@link RunHeader#horizon}. */
  public void addEntry(long hash, long value, long fromTime, long toTime, long entryHorizon) {
    addToBuffer(hash, value, fromTime, toTime, entryHorizon);
    if (buffer.getEntryCount() >= maxBufferEntryCount) {
      flushBuffer();
    }
  }

  /**
   * Returns the values that may be the hash's, in a list that the next call reuses. It is for
   * frequent searches that mostly find nothing: the runs that it meets get filters.
   */
  public LongArrayList findFiltered(long hash, long fromTime, long toTime) {
    matches.clear();
    if (minTime <= toTime && maxTime >= fromTime) {
      buffer.findValues(hash, matches);
    }
    List<IndexRun> list = runs.getRuns();
    for (int index = 0; index < list.size(); index++) {
      IndexRun run = list.get(index);
      if (overlaps(run, fromTime, toTime)) {
        run.countProbe(readBuffer, getWindowStartTime());
        run.findValues(hash, readBuffer, matches);
      }
    }
    if (levels.getMaxTime() >= fromTime) {
      for (IndexRun run : listLevelRuns(hash)) {
        if (overlaps(run, fromTime, toTime)) {
          run.countProbe(readBuffer, getWindowStartTime());
          run.findValues(hash, readBuffer, matches);
        }
      }
    }
    return matches;
  }

  /**
   * Passes the values that may be the hash's to {@code search}, from the newest run to the oldest.
   */
  public void searchValues(long hash, Search search) {
    matches.clear();
    buffer.findValues(hash, matches);
    drainMatches(search);
    List<IndexRun> list = runs.getRuns();
    for (int index = list.size() - 1; index >= 0 && search.fromTime <= search.toTime; index--) {
      // Without levels, old runs stay here, and their filters would fill the budget.
      searchRun(list.get(index), hash, search, levels.getMaxTime() != Long.MIN_VALUE);
    }
    if (levels.getMaxTime() >= search.fromTime && search.fromTime <= search.toTime) {
      for (IndexRun run : listLevelRuns(hash)) {
        searchRun(run, hash, search, levels.isInBatch(run));
      }
    }
  }

  /**
   * Frees the idle filters of the levels, and moves the runs that live predictions no longer meet
   * there. Those keep their filters until then, so that a search reads only the levels. Call it
   * instead of {@link #releaseIdleFilters}.
   *
   * @param minLiveValue lower values may be dropped
   */
  public void moveIdleRuns(long minLiveValue) {
    levels.streamShards().filter(IndexRun::checkIdle).forEach(IndexRun::release);
    List<IndexRun> idleRuns = new ArrayList<>();
    for (IndexRun run : runs.getRuns()) {
      if (run.checkIdle()
          && run.getDescriptor().maxTime() < getWindowStartTime()
          && runs.isReplaceable(run)) {
        idleRuns.add(run);
      }
    }
    long entryCount = idleRuns.stream().mapToLong(run -> run.estimateEntryCount(range)).sum();
    if (!levels.isCompacting()
        && !idleRuns.isEmpty()
        && entryCount >= levels.getEntryCount() / MAX_LEVEL_ENTRIES_PER_BATCH_ENTRY) {
      idleRuns.forEach(runs::detachRun);
      levels.startCompaction(idleRuns, minLiveValue);
    }
  }

  /** Does a slice of the levels' compaction; returns false if there is none to do now. */
  public boolean compactSlice(long minLiveValue) {
    return levels.compactSlice(minLiveValue);
  }

  /** Drops the runs whose horizon is below {@code threshold}. */
  public void expireRuns(long threshold) {
    runs.expireRuns(threshold);
    levels.expireShards(threshold);
  }

  private List<IndexRun> listLevelRuns(long hash) {
    levelRuns.clear();
    levels.collectRuns(hash, levelRuns);
    return levelRuns;
  }

  private void searchRun(IndexRun run, long hash, Search search, boolean needsFilter) {
    if (search.fromTime <= search.toTime && overlaps(run, search.fromTime, search.toTime)) {
      if (needsFilter) {
        run.buildFilter(readBuffer);
      }
      run.findValues(hash, readBuffer, matches);
      drainMatches(search);
    }
  }

  /**
   * Loads what {@link #findFiltered} will read for the first {@code count} hashes into the CPU's
   * cache. These loads are independent, so their misses overlap.
   */
  public void prefetchHashes(long[] hashes, int count) {
    prefetchSum += buffer.touchCells(hashes, count);
    List<IndexRun> list = runs.getRuns();
    for (int index = 0; index < list.size(); index++) {
      prefetchSum += list.get(index).touchFilter(hashes, count);
    }
  }

  /** Frees the filters that live predictions do not meet and that were idle since the last call. */
  public void releaseIdleFilters() {
    for (IndexRun run : runs.getRuns()) {
      if (run.checkIdle()
          && run.hasFilter()
          && run.getDescriptor().maxTime() < getWindowStartTime()) {
        run.release();
        runs.invalidateSelection();
      }
    }
  }

  /** Returns the state, and adds the files that it refers to to {@code files}. */
  public State saveState(List<PagedFile> files) {
    if (buffer.getEntryCount() > Math.min(MAX_INLINE_ENTRY_COUNT, maxBufferEntryCount / 4)) {
      flushBuffer();
    }
    ByteWriter inline = new ByteWriter(0);
    buffer.visitEntries(
        (hash, value) -> {
          inline.writeLong(hash);
          inline.writeLong(value);
        });
    runs.collectFiles(files);
    levels.streamRuns().forEach(run -> files.add(run.getFile()));
    var descriptors = runs.getRuns().stream().map(IndexRun::getDescriptor).toList();
    return new State(
        descriptors, inline.toByteArray(), minTime, maxTime, horizon, levels.saveState());
  }

  /** Returns the earliest event time that a prediction made now can be an attempt of. */
  private long getWindowStartTime() {
    return directory.getTime() - dedupeWindowMillis;
  }

  private void drainMatches(Search search) {
    for (int index = 0; index < matches.size(); index++) {
      search.acceptValue(matches.getLong(index));
    }
    matches.clear();
  }

  private static boolean overlaps(IndexRun run, long fromTime, long toTime) {
    return run.getDescriptor().minTime() <= toTime && run.getDescriptor().maxTime() >= fromTime;
  }

  private void addToBuffer(long hash, long value, long fromTime, long toTime, long entryHorizon) {
    buffer.addEntry(hash, value);
    minValue = Math.min(minValue, value);
    maxValue = Math.max(maxValue, value);
    minTime = Math.min(minTime, fromTime);
    maxTime = Math.max(maxTime, toTime);
    horizon = Math.max(horizon, entryHorizon);
  }

  private void flushBuffer() {
    EntryLayout layout = EntryLayout.create(range, 0, minValue, maxValue, 0);
    var writer =
        new IndexRunWriter(
            directory.createFile(name), layout, buffer.getEntryCount(), budget, true);
    buffer.visitEntries((hash, value) -> writer.addEntry(layout.getKeyOfHash(hash), value));
    levels.addEntryCredit(buffer.getEntryCount());
    long time = directory.getTime();
    IndexRun run =
        writer.finishRun(minTime, maxTime, file -> new RunHeader(file, time, time, horizon));
    clearBuffer();
    runs.addRun(run);
  }

  private void clearBuffer() {
    buffer.clear();
    minValue = Long.MAX_VALUE;
    maxValue = 0;
    minTime = Long.MAX_VALUE;
    maxTime = Long.MIN_VALUE;
    horizon = Long.MIN_VALUE;
  }

  private final class IndexMerger implements RunSet.Merger<IndexRun> {
    @Override
    public Merge<IndexRun> startMerge(List<IndexRun> inputs) {
      return new IndexMerge(
          inputs, range, 0, directory, name, budget, inputs.stream().anyMatch(IndexRun::hasFilter));
    }

    /** Refuses a large merge whose filter would cover much more than the dedupe window. */
    @Override
    public boolean allowsMerge(List<IndexRun> inputs) {
      long entryCount = 0;
      long earliestEnd = Long.MAX_VALUE;
      long latestEnd = Long.MIN_VALUE;
      for (IndexRun run : inputs) {
        entryCount += run.getDescriptor().entryCount();
        earliestEnd = Math.min(earliestEnd, run.getDescriptor().maxTime());
        latestEnd = Math.max(latestEnd, run.getDescriptor().maxTime());
      }
      return entryCount <= SMALL_RUN_ENTRY_COUNT
          || latestEnd - earliestEnd <= dedupeWindowMillis
          || inputs.stream().noneMatch(IndexRun::hasFilter)
          || runs.getRuns().stream().filter(IndexRun::hasFilter).count() > MAX_FILTERED_RUN_COUNT;
    }
  }
}
