package labeljoin.aggregates.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import labeljoin.aggregates.store.StoreFiles.Content;
import org.jspecify.annotations.Nullable;

/**
 * Writes a store's memtables to runs, and merges the runs. Thread-safe. The work is done in the
 * background, and by the store's owner when the background has fallen behind.
 *
 * <p>The background runs only the steps that the owner has granted, in proportion to its writes. At
 * full speed, a merge would saturate the disk, and the log's syncs would wait.
 *
 * <p>A long merge is suspended for merges of the runs that are flushed meanwhile. Those would
 * otherwise reach their limit, and the owner would block until the long one ends.
 *
 * <p>A merge starts only if its inputs fit into the spare disk space once more, and is abandoned if
 * other writers take that space meanwhile.
 */
final class Compactor {
  /** A read costs about as much CPU time as merging this many bytes. */
  private static final int MERGED_BYTES_PER_READ = 96;

  /** A run is merged once the newer ones have this many times its size; the oldest, once. */
  private static final int SIZE_RATIO = 4;

  private static final int MAX_RUN_COUNT = 32;
  private static final int MIN_KEYS_PER_BUCKET = 4;
  private static final int MAX_KEYS_PER_BUCKET = 128;

  /** That of a store's only run. With runs at {@link #SIZE_RATIO}, the shares add up to about 1. */
  private static final double MAX_DIRECTORY_SHARE = 0.3;

  static final long STEP_BYTES = 512 << 10;
  private static final int MAX_GRANTED_STEP_COUNT = 8;

  /** From this many runs on, steps are twice as long, and again for each further three runs. */
  private static final int URGENT_RUN_COUNT = 18;

  private static final int MAX_STEP_SHIFT = 4;

  /**
   * From this many runs on, bulk writes wait for merges, which then run at full speed. The limit is
   * lower without requests, so that an import leaves them no backlog.
   */
  private static final int OVERDUE_RUN_COUNT = 8;

  private static final int SERVING_OVERDUE_RUN_COUNT = 26;

  /** A frozen memtable, with the metadata and the reducer as of its last write. */
  record Flush(Memtable memtable, byte[] metadata, Reducer reducer, boolean mergesAllRuns) {}

  /** {@code content} includes the first {@code flushCount} memtables. */
  record State(Content content, long flushCount) {}

  /** A merge in progress. {@code runs} are consecutive, and the newest is first. */
  private record RunMerge(Merge merge, List<Run> runs) {}

  private final StoreFiles files;
  private final Executor background;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicInteger grantedStepCount = new AtomicInteger();

  /** Runs that have left the state, which the owner may still be reading. */
  private final Queue<Run> obsoleteRuns = new ConcurrentLinkedQueue<>();

  /** The large ones among them, whose files are freed in steps once they are closed. */
  private final Queue<Run> shrinkingRuns = new ArrayDeque<>();

  private volatile State state;
  private volatile @Nullable Flush pendingFlush;
  private volatile @Nullable DamagedStoreException damage;
  private volatile boolean isIdle = true;
  private volatile boolean isFullMergeBlocked;
  private volatile long maxDirectoryBytes = Long.MAX_VALUE;
  private volatile LongSupplier spareBytes = () -> Long.MAX_VALUE;
  private @Nullable Reducer reducer;
  private @Nullable Merge flushMerge;

  /** Each has newer runs than the next, and only the first advances. */
  private final ArrayDeque<RunMerge> merges = new ArrayDeque<>();

  private boolean isFullMergeDue;
  private long lastFileNumber;

  /** Of the background executor alone. They turn the recursion of a direct one into a loop. */
  private boolean isInStep;

  private boolean hasNextStep;

  Compactor(StoreFiles files, Executor background) {
    this.files = files;
    this.background = background;
    state = new State(files.openContent(), 0);
    lastFileNumber = getRuns().stream().mapToLong(run -> run.summary.number()).max().orElse(0);
  }

  State getState() {
    return state;
  }

  /** Throws if a merge has found damage. */
  void checkRuns() {
    DamagedStoreException found = damage;
    if (found != null) {
      throw found;
    }
  }

  boolean hasTooManyRuns() {
    return getRuns().size() > MAX_RUN_COUNT;
  }

  /** Returns whether merges can reduce the runs, and bulk writes should wait for that. */
  boolean isMergeOverdue(boolean isServing) {
    return state.flushCount > 0
        && getRuns().size() >= (isServing ? SERVING_OVERDUE_RUN_COUNT : OVERDUE_RUN_COUNT)
        && !isIdle;
  }

  boolean hasObsoleteRuns() {
    return !obsoleteRuns.isEmpty();
  }

  /** A state that is read after this call does not have the returned run. */
  @Nullable Run pollObsoleteRun() {
    return obsoleteRuns.poll();
  }

  void setMaxDirectoryBytes(long byteCount) {
    maxDirectoryBytes = byteCount;
  }

  void setSpareBytes(LongSupplier supplier) {
    spareBytes = supplier;
  }

  boolean lacksSpace() {
    return spareBytes.getAsLong() < 0;
  }

  boolean isFullMergeBlocked() {
    return isFullMergeBlocked;
  }

  /** The previous flush must have finished. */
  void startFlush(Flush flush) {
    pendingFlush = flush;
    grantSteps(MAX_GRANTED_STEP_COUNT / 2);
  }

  void grantSteps(int count) {
    grantedStepCount.updateAndGet(granted -> Math.min(MAX_GRANTED_STEP_COUNT, granted + count));
    if (pendingFlush != null || !isIdle) {
      scheduleStep();
    }
  }

  /** Finishes the pending flush on the calling thread, and the merges that are overdue. */
  synchronized void catchUp() {
    runFlushStep(Long.MAX_VALUE);
    while (hasTooManyRuns() && runMergeStep()) {}
  }

  /** Ends all work, and closes the runs. The state is then empty. */
  synchronized void closeRuns() {
    Stream.concat(Stream.ofNullable(flushMerge), merges.stream().map(RunMerge::merge))
        .forEach(open -> open.writer.close());
    flushMerge = null;
    merges.clear();
    reducer = null;
    damage = null;
    isFullMergeBlocked = false;
    pendingFlush = null;
    getRuns().forEach(Run::close);
    obsoleteRuns.forEach(Run::close);
    obsoleteRuns.clear();
    shrinkingRuns.clear();
    state = new State(Content.EMPTY, 0);
  }

  private void scheduleStep() {
    if (!isScheduled.getAndSet(true)) {
      background.execute(this::runBackgroundSteps);
    }
  }

  private void runBackgroundSteps() {
    hasNextStep = true;
    if (isInStep) {
      return;
    }
    isInStep = true;
    while (hasNextStep) {
      hasNextStep = false;
      isScheduled.set(false);
      if (grantedStepCount.get() > 0 && runStep() && grantedStepCount.decrementAndGet() > 0) {
        scheduleStep();
      }
    }
    isInStep = false;
  }

  /** Returns false if there was no work. */
  private synchronized boolean runStep() {
    shrinkObsoleteRun();
    isIdle = !runFlushStep(STEP_BYTES) && !runMergeStep() && shrinkingRuns.isEmpty();
    return !isIdle;
  }

  /** It frees twice as much as a step writes. */
  private void shrinkObsoleteRun() {
    Run run = shrinkingRuns.peek();
    if (run != null
        && run.isClosed()
        && files.shrinkFile(Run.formatName(run.summary.number()), 2 * getStepBytes())) {
      shrinkingRuns.remove();
    }
  }

  private long getStepBytes() {
    int shift = Math.floorDiv(getRuns().size() - URGENT_RUN_COUNT, 3) + 1;
    return STEP_BYTES << Math.clamp(shift, 0, MAX_STEP_SHIFT);
  }

  /** Returns false if no flush was pending. */
  private boolean runFlushStep(long maxBytes) {
    Flush flush = pendingFlush;
    if (flush == null) {
      return false;
    }
    Memtable memtable = flush.memtable;
    if (flushMerge == null && !memtable.isEmpty()) {
      RunWriter writer =
          createWriter(memtable.getKeyCount(), memtable.getUsedBytes() / 3 * 2, getRuns());
      flushMerge =
          new Merge(List.of(memtable.openCursor()), writer, flush.reducer, getRuns().isEmpty());
    }
    if (flushMerge == null || !flushMerge.mergeEntries(maxBytes)) {
      finishFlush(flush);
    }
    return true;
  }

  private void finishFlush(Flush flush) {
    Content content = state.content;
    List<Run> runs = new ArrayList<>(content.runs());
    boolean isFull = runs.isEmpty();
    if (flushMerge != null) {
      addRun(runs, 0, flushMerge.writer);
      flushMerge = null;
    }
    isIdle = false;
    reducer = flush.reducer;
    isFullMergeDue |=
        flush.mergesAllRuns && !isFull && merges.stream().noneMatch(open -> open.merge.isFull);
    long fullMergeTime = isFull ? flush.reducer.getTime() : content.fullMergeTime();
    Content flushed = new Content(List.copyOf(runs), flush.metadata, fullMergeTime);
    files.writeManifest(flushed);
    pendingFlush = null;
    state = new State(flushed, state.flushCount + 1);
  }

  /** Returns false if there was nothing to merge. */
  private boolean runMergeStep() {
    try {
      return damage == null && continueMerge();
    } catch (DamagedStoreException e) {
      damage = e;
      return false;
    }
  }

  private boolean continueMerge() {
    if (lacksSpace()) {
      abandonMerges();
    }
    startMergeIfDue();
    RunMerge newest = merges.peekFirst();
    if (newest == null) {
      return false;
    }
    if (!newest.merge.mergeEntries(getStepBytes())) {
      finishMerge(newest.merge, newest.runs);
      merges.removeFirst();
    }
    return true;
  }

  private void abandonMerges() {
    for (RunMerge open; (open = merges.pollFirst()) != null; ) {
      isFullMergeDue |= open.merge.isFull;
      open.merge.writer.deleteFile();
    }
  }

  /** Returns how many of the newest runs fit into the spare disk space once more. */
  private int countFittingRuns(List<Run> runs) {
    long remainingBytes = spareBytes.getAsLong();
    for (int index = 0; index < runs.size(); index++) {
      remainingBytes -= runs.get(index).summary.byteCount() + runs.get(index).getDirectoryBytes();
      if (remainingBytes < 0) {
        return index;
      }
    }
    return runs.size();
  }

  private void startMergeIfDue() {
    List<Run> runs = getRuns();
    int idleCount =
        merges.isEmpty() ? runs.size() : runs.indexOf(merges.getFirst().runs.getFirst());
    int fittingCount = countFittingRuns(runs);
    int mergeableCount = Math.min(idleCount, fittingCount);
    boolean mayMergeAll = mergeableCount == runs.size();
    int count = isFullMergeDue && mayMergeAll ? runs.size() : selectRunCount(runs, mergeableCount);
    isFullMergeDue &= !mayMergeAll;
    isFullMergeBlocked = isFullMergeDue && fittingCount < runs.size();
    if (count == 0 || reducer == null) {
      return;
    }
    List<Run> mergedRuns = runs.subList(0, count);
    long maxKeyCount = mergedRuns.stream().mapToLong(run -> run.summary.entryCount()).sum();
    long maxBytes = mergedRuns.stream().mapToLong(run -> run.summary.byteCount()).sum();
    Merge merge =
        new Merge(
            mergedRuns.stream().map(Run::openCursor).toList(),
            createWriter(maxKeyCount, maxBytes, runs.subList(count, runs.size())),
            reducer,
            count == runs.size());
    merges.addFirst(new RunMerge(merge, mergedRuns));
  }

  /**
   * Returns how many of the first {@code idleCount} runs are worth merging: by their number or
   * sizes, or because their extra reads have cost as much as the merge will.
   */
  private static int selectRunCount(List<Run> runs, int idleCount) {
    if (runs.size() >= MAX_RUN_COUNT - SIZE_RATIO && idleCount < runs.size()) {
      return idleCount >= SIZE_RATIO ? idleCount : 0;
    }
    int count = idleCount > MAX_RUN_COUNT / 2 ? idleCount / 2 : 0;
    long newerBytes = 0;
    long extraReadCount = 0;
    for (int index = 0; index < idleCount; index++) {
      long byteCount = runs.get(index).summary.byteCount();
      extraReadCount += index == 0 ? 0 : runs.get(index).getExtraReadCount();
      if (newerBytes >= byteCount * (index == runs.size() - 1 ? 1 : SIZE_RATIO)
          || extraReadCount * MERGED_BYTES_PER_READ >= newerBytes + byteCount) {
        count = Math.max(count, index + 1);
      }
      newerBytes += byteCount;
    }
    return count;
  }

  private void finishMerge(Merge finished, List<Run> mergedRuns) {
    Content content = state.content;
    List<Run> runs = new ArrayList<>(content.runs());
    int index = runs.indexOf(mergedRuns.getFirst());
    runs.removeAll(mergedRuns);
    addRun(runs, index, finished.writer);
    long fullMergeTime = finished.isFull ? finished.reducer.getTime() : content.fullMergeTime();
    Content merged = new Content(List.copyOf(runs), content.metadata(), fullMergeTime);
    files.writeManifest(merged);
    state = new State(merged, state.flushCount);
    obsoleteRuns.addAll(mergedRuns);
    for (Run run : mergedRuns) {
      if (run.summary.byteCount() > files.maxRecycledBytes()) {
        shrinkingRuns.add(run);
      } else {
        files.deleteFile(Run.formatName(run.summary.number()));
      }
    }
  }

  private static void addRun(List<Run> runs, int index, RunWriter writer) {
    Run run = writer.finishRun();
    if (run != null) {
      runs.add(index, run);
    }
  }

  /**
   * Beyond the memory budget, buckets get more keys: reads get longer, and filters weaker. A run's
   * share grows with the square root of its share of the keys, so the largest runs take the loss.
   * Most keys are absent from a small run, which only its filter tells without a read.
   */
  private RunWriter createWriter(long maxKeyCount, long expectedBytes, List<Run> otherRuns) {
    long otherKeyCount = otherRuns.stream().mapToLong(run -> run.summary.entryCount()).sum();
    double share =
        MAX_DIRECTORY_SHARE * Math.sqrt((double) maxKeyCount / (maxKeyCount + otherKeyCount));
    long bucketCount =
        Math.clamp(
            (long) (share * maxDirectoryBytes) / RunDirectory.BUCKET_BYTES,
            1 + maxKeyCount / MAX_KEYS_PER_BUCKET,
            1 + maxKeyCount / MIN_KEYS_PER_BUCKET);
    return new RunWriter(files, ++lastFileNumber, Math.toIntExact(bucketCount), expectedBytes);
  }

  private List<Run> getRuns() {
    return state.content.runs();
  }
}
