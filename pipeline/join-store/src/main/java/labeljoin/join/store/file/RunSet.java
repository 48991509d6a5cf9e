package labeljoin.join.store.file;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Runs from oldest to newest, merged in tiers. Only neighbors of similar size are merged, so each
 * byte is rewritten once per tier and the order of writes is preserved. A merge's span of write
 * times is limited, so that expiry can drop whole runs.
 */
public final class RunSet<R extends Run> {
  /**
   * Limits of merging.
   *
   * @param fanIn the least number of inputs, until their span is full
   * @param floorBytes smaller runs count as this large
   * @param maxBytes the largest output while the set is small
   * @param maxGrowthFactor how many times {@code maxBytes} an output may have in a large set
   */
  public record Policy(
      int fanIn, long floorBytes, long maxBytes, int maxGrowthFactor, LongSupplier maxSpanMillis) {
    private static final int OLDER_BYTES_PER_OUTPUT_BYTE = 64;

    /**
     * Returns the largest output that may follow {@code olderBytes} of runs. Larger outputs bound
     * the file count, on which the cost of a checkpoint and of a restart depends. The total size
     * would be the wrong argument: when it passed a threshold, every old run would be rewritten at
     * once.
     */
    long getMaxOutputBytes(long olderBytes) {
      return Math.clamp(
          olderBytes / OLDER_BYTES_PER_OUTPUT_BYTE, maxBytes, maxBytes * maxGrowthFactor);
    }
  }

  /** What differs between kinds of run. */
  public interface Merger<R extends Run> {
    Merge<R> startMerge(List<R> inputs);

    default boolean allowsMerge(List<R> inputs) {
      return true;
    }
  }

  private record ActiveMerge<R extends Run>(
      List<R> inputs, long inputBytes, Merge<R> merge, boolean purges) {}

  private static final int MAX_INPUT_COUNT = 32;
  private static final int BACKLOG_RUN_COUNT = 12;

  /**
   * A merge's inputs stay until the next checkpoint, and all partitions of a disk merge at once.
   * One that filled the disk would fail, and start again with every reopening of its store.
   */
  private static final int USABLE_BYTES_PER_OUTPUT_BYTE = 16;

  private final StoreDirectory directory;
  private final Policy policy;
  private final Merger<R> merger;
  private final List<R> runs = new ArrayList<>();
  private final List<ActiveMerge<R>> merges = new ArrayList<>();

  /** The runs that may hold erased data. A merge or a replacement of one is marked too. */
  private final Set<R> markedRuns = new HashSet<>();

  private boolean selectionStale = true;
  private int addedSinceIdleCount;
  private long changeCount;

  public RunSet(StoreDirectory directory, Policy policy, Merger<R> merger) {
    this.directory = directory;
    this.policy = policy;
    this.merger = merger;
  }

  /** Returns the runs, oldest first. The caller must not change the list. */
  public List<R> getRuns() {
    return runs;
  }

  /** Returns the size up to which a run that is added now would be merged. */
  public long getMaxNewRunBytes() {
    return policy.getMaxOutputBytes(runs.stream().mapToLong(Run::getSizeBytes).sum());
  }

  /** Returns a number that rises whenever {@link #getRuns} changes. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns whether the set has {@code run}, and no merge is reading it. */
  public boolean isReplaceable(R run) {
    return !isMerging(run) && runs.contains(run);
  }

  /** Puts {@code replacements} at the index of {@code run}, which {@link #isReplaceable}. */
  public void replaceRun(R run, List<R> replacements) {
    runs.addAll(runs.indexOf(run), replacements);
    if (isMarked(run)) {
      markedRuns.addAll(replacements);
    }
    removeRun(run);
  }

  /** Adds a run of a checkpoint that is being opened. */
  public void restoreRun(R run) {
    runs.add(run);
    changeCount++;
  }

  /** Adds a new run. If merging has fallen behind, merges first, which throttles the writer. */
  public void addRun(R run) {
    runs.add(run);
    changeCount++;
    selectionStale = true;
    if (++addedSinceIdleCount > BACKLOG_RUN_COUNT + policy.fanIn) {
      int runCount = runs.size();
      boolean busy = true;
      while (busy && runs.size() == runCount) {
        directory.recordProgress();
        busy = mergeSlice();
      }
    }
  }

  /** Makes the next slice look for merges again, since {@link Merger#allowsMerge} may differ. */
  public void invalidateSelection() {
    selectionStale = true;
  }

  /** Advances the smallest merge; returns false if there is none. */
  public boolean mergeSlice() {
    if (selectionStale) {
      selectionStale = false;
      startMerges();
    }
    if (merges.isEmpty()) {
      addedSinceIdleCount = 0;
      return false;
    }
    ActiveMerge<R> active = merges.getFirst();
    R output = active.merge.mergeSlice();
    if (output != null) {
      merges.removeFirst();
      runs.add(runs.indexOf(active.inputs.getFirst()), output);
      if (!active.purges && active.inputs.stream().anyMatch(this::isMarked)) {
        markedRuns.add(output);
      }
      active.inputs.forEach(this::removeRun);
      addedSinceIdleCount = Math.max(0, addedSinceIdleCount - active.inputs.size() + 1);
    }
    return true;
  }

  /** Drops runs whose horizon is below {@code threshold}; returns the highest dropped horizon. */
  public long expireRuns(long threshold) {
    return expireRuns(threshold, run -> true);
  }

  /** Like {@link #expireRuns(long)}; a run is dropped if and only if {@code canDrop} accepts it. */
  public long expireRuns(long threshold, Predicate<R> canDrop) {
    long droppedHorizon = Long.MIN_VALUE;
    for (int index = runs.size() - 1; index >= 0; index--) {
      R run = runs.get(index);
      if (run.getHeader().horizon() < threshold && !isMerging(run) && canDrop.test(run)) {
        droppedHorizon = Math.max(droppedHorizon, run.getHeader().horizon());
        removeRun(run);
      }
    }
    return droppedHorizon;
  }

  /**
   * Starts to rewrite the first run that {@code isDue} accepts, unless a rewrite is in progress.
   * Returns whether it has started one.
   */
  public boolean rewriteRun(Predicate<R> isDue, Function<R, Merge<R>> rewriter) {
    return startRewrite(isDue, rewriter, false);
  }

  /** Marks the runs that {@code mayHaveErasedData} accepts for {@link #purgeRun}. */
  public void markRuns(Predicate<R> mayHaveErasedData) {
    runs.stream().filter(mayHaveErasedData).forEach(markedRuns::add);
  }

  public boolean isMarked(R run) {
    return markedRuns.contains(run);
  }

  /**
   * Like {@link #rewriteRun} for a marked run, whose output has no mark. Returns whether any run is
   * still marked.
   */
  public boolean purgeRun(Predicate<R> canRewrite, Function<R, Merge<R>> rewriter) {
    startRewrite(run -> isMarked(run) && canRewrite.test(run), rewriter, true);
    return !markedRuns.isEmpty();
  }

  private boolean startRewrite(Predicate<R> isDue, Function<R, Merge<R>> rewriter, boolean purges) {
    if (merges.stream().noneMatch(active -> active.inputs.size() == 1)) {
      for (R run : runs) {
        if (!isMerging(run) && isDue.test(run)) {
          return merges.add(
              new ActiveMerge<>(
                  List.of(run), run.getHeader().file().size(), rewriter.apply(run), purges));
        }
      }
    }
    return false;
  }

  /**
   * Hands {@code run}, which {@link #isReplaceable}, over to the caller, with its file and memory.
   */
  public void detachRun(R run) {
    runs.remove(run);
    markedRuns.remove(run);
    changeCount++;
    selectionStale = true;
  }

  public void collectFiles(List<PagedFile> files) {
    runs.forEach(run -> files.add(run.getFile()));
  }

  private void removeRun(R run) {
    detachRun(run);
    run.release();
    directory.releaseFile(run.getFile());
  }

  private void startMerges() {
    long olderBytes = 0;
    for (int start = 0; start < runs.size(); start++) {
      long maxBytes = policy.getMaxOutputBytes(olderBytes);
      int end = findMergeEnd(start, maxBytes);
      if (end > start) {
        long fittingBytes = directory.getUsableBytes() / USABLE_BYTES_PER_OUTPUT_BYTE;
        end = fittingBytes < maxBytes ? findMergeEnd(start, fittingBytes) : end;
      }
      olderBytes += runs.get(start).getSizeBytes();
      if (end > start) {
        List<R> inputs = List.copyOf(runs.subList(start, end));
        long bytes = inputs.stream().mapToLong(run -> run.getHeader().file().size()).sum();
        merges.add(new ActiveMerge<>(inputs, bytes, merger.startMerge(inputs), false));
      }
    }
    merges.sort(Comparator.comparingLong(ActiveMerge::inputBytes));
  }

  /**
   * Returns the end of the longest allowed merge that begins at {@code start}, or {@code start}.
   */
  private int findMergeEnd(int start, long maxBytes) {
    long firstWriteTime = runs.get(start).getHeader().firstWriteTime();
    long totalBytes = 0;
    long largestBytes = 0;
    int bestEnd = start;
    for (int end = start + 1; end <= Math.min(runs.size(), start + MAX_INPUT_COUNT); end++) {
      R run = runs.get(end - 1);
      long bytes = Math.max(policy.floorBytes, run.getSizeBytes());
      totalBytes += bytes;
      largestBytes = Math.max(largestBytes, bytes);
      if (isMerging(run) || totalBytes > maxBytes) {
        break;
      }
      if (run.getHeader().lastWriteTime() - firstWriteTime > policy.maxSpanMillis.getAsLong()) {
        // No later run can join these, so they are merged whatever their sizes.
        int closedEnd = end - 1;
        return closedEnd - start > 1 && merger.allowsMerge(runs.subList(start, closedEnd))
            ? closedEnd
            : bestEnd;
      }
      if (end - start >= policy.fanIn
          && largestBytes * policy.fanIn <= 2 * totalBytes
          && merger.allowsMerge(runs.subList(start, end))) {
        bestEnd = end;
      }
    }
    return bestEnd;
  }

  private boolean isMerging(R run) {
    for (ActiveMerge<R> active : merges) {
      if (active.inputs.contains(run)) {
        return true;
      }
    }
    return false;
  }
}
