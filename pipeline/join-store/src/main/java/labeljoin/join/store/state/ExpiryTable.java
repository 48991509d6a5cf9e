package labeljoin.join.store.state;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Expiry#time} of each applied cut. The table has only the cuts in which that is not
 * {@link #getRetainedTime}. Cuts of releases before 0.4 have no {@link Expiry}, so this class
 * computes the time by which those releases applied them.
 */
public final class ExpiryTable {
  /**
   * What the manifest keeps.
   *
   * @param firstCut the first one that has an {@link Expiry}
   * @param completeTime the {@link Expiry#completeTime} of the last one
   * @param lastOverdueCut see {@link #lastOverdueCut}; release 0.4.0 omits it
   */
  record State(
      SortedTable.State times, long firstCut, long completeTime, @Nullable Long lastOverdueCut) {
    static final State EMPTY = new State(SortedTable.State.EMPTY, Long.MAX_VALUE, Times.NONE, 0L);
  }

  final SortedTable table;

  /**
   * Earlier rows had expired under a format version before 7, which did not keep the deltas of
   * expired rows. It also keeps the expiry time far enough from {@link Times#NONE} for arithmetic.
   */
  long minRetainedTime;

  /** The last cut that emitted examples of predictions that were past the retention, or 0. */
  long lastOverdueCut;

  private final CutTable cuts;
  private final ConfigHistory configs;
  private final ByteWriter value = new ByteWriter(16);
  private long firstCut;
  private long completeTime;
  private long cachedCut = -1;
  private long cachedTime;

  ExpiryTable(
      StoreDirectory directory,
      StoreOptions options,
      ConfigHistory configs,
      CutTable cuts,
      State state,
      @Nullable Long minRetainedTime,
      long appliedCut) {
    table =
        new SortedTable(
            directory, options, "expiry", 1024, SortedTable.Compactor.NONE, state.times);
    this.cuts = cuts;
    this.configs = configs;
    firstCut = state.firstCut;
    completeTime = state.completeTime;
    lastOverdueCut = Objects.requireNonNullElse(state.lastOverdueCut, 0L);
    this.minRetainedTime =
        Objects.requireNonNullElse(
            minRetainedTime, Math.max(getRetainedTime(appliedCut), -DeadlineTable.TIME_LIMIT));
  }

  /** Returns the earliest event time of a prediction that is live in {@code cut}. */
  public long getTime(long cut) {
    return getTime(cut, Math.max(cuts.getFirstCut(), cut - 1));
  }

  /** Returns an event time before which no prediction is live after {@code cut}. */
  public long getTimeAfter(long cut) {
    return getTime(cut, cut);
  }

  /** Returns the {@link Expiry#completeTime} of the newest cut. */
  public long getCompleteTime() {
    return completeTime;
  }

  /** Returns the earliest event time that is within the retention in {@code cut}. */
  public long getRetainedTime(long cut) {
    return configs.getConfigAt(cut).getRetainedTime(cuts.getDeletionTime(cut));
  }

  /** Returns the {@link PipelineConfig#getExpirableTime} of {@code cut}. */
  public long getExpirableTime(long cut) {
    return configs.getConfigAt(cut).getExpirableTime(cuts.getDeletionTime(cut));
  }

  public long getLastOverdueCut() {
    return lastOverdueCut;
  }

  public HeldLabels.Limits getLabelLimits(long cut) {
    return new HeldLabels.Limits(
        getRetainedTime(cut), configs.getTwiceRetainedTime(cut, cuts.getDeletionTime(cut)));
  }

  /** Adds the cut that follows {@code previousCut}, once the {@link CutTable} has it. */
  void appendCut(long previousCut, CutSummary summary) {
    Expiry expiry = summary.expiry();
    if (expiry == null) {
      return;
    }
    // The controller does not know what had expired before the upgrade.
    long time = Math.max(Math.max(expiry.time(), minRetainedTime), getTimeAfter(previousCut));
    firstCut = Math.min(firstCut, summary.number());
    if (time != getRetainedTime(summary.number())) {
      value.truncate(0);
      Varints.writeSigned(value, time);
      table.appendPart(summary.number(), value, summary.number());
    }
    completeTime = expiry.completeTime();
    cachedCut = summary.number();
    cachedTime = time;
  }

  State saveState(List<PagedFile> files) {
    return new State(table.saveState(files), firstCut, completeTime, lastOverdueCut);
  }

  private long getTime(long cut, long frontierCut) {
    if (cut < firstCut) {
      return computeLegacyTime(cut, frontierCut);
    }
    if (cut != cachedCut) {
      long storedCut = cuts.findAppliedCut(cut);
      table.readValue(storedCut, value);
      cachedTime =
          value.getSize() == 0
              ? getRetainedTime(cut)
              : Varints.readSigned(new ByteReader(value.getArray(), 0, value.getSize()));
      cachedCut = cut;
    }
    return cachedTime;
  }

  /** Before release 0.4, a prediction waited for its last example for a limited time. */
  private long computeLegacyTime(long cut, long frontierCut) {
    long retainedTime = getRetainedTime(cut);
    if (retainedTime == Times.NONE) {
      return Times.NONE;
    }
    PipelineConfig config = configs.getInitial();
    long retention = config.retentionMillis();
    long dedupeWindow = config.dedupeWindowMillis();
    long deadlineMillis = Math.max(retention / 8, dedupeWindow + retention / 10);
    long maxWaitMillis =
        LongStream.of(
                deadlineMillis - dedupeWindow - retention / 20 - retention / 40,
                (long) (60_000 * config.clockSpeed()),
                config.getLongestWindow().lengthMillis() / 2 * 3 - retention)
            .max()
            .orElseThrow();
    long frontierTime =
        Expiry.computeCompleteTime(configs.getCurrent(), cuts.getFrontiers(frontierCut));
    return Math.clamp(
        Math.max(frontierTime, minRetainedTime), retainedTime - maxWaitMillis, retainedTime);
  }
}
