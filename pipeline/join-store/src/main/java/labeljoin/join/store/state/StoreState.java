package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.PartitionStore;
import labeljoin.join.store.StoreFile;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.block.BlockStore;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.index.FilterBudget;
import labeljoin.join.store.index.HashIndex;
import labeljoin.join.store.table.SortedTable;
import org.jspecify.annotations.Nullable;

/** The tables of one partition, with their checkpoints, merging and expiry. */
public final class StoreState {
  private static final int FILTER_REVIEW_CUT_COUNT = 64;

  public final StoreOptions options;
  public final StoreDirectory directory;
  public final CutTable cuts;
  public final BlockStore blocks;
  public final HeldLabels held;
  public final Journal journal;
  public final AliasTable aliases;
  public final Outbox outbox;

  /** Shared by all cursors, each of which uses it only within one page. */
  public final BlockAnnotations blockAnnotations;

  final long[] windowLengths;

  /** Id hash to row id. */
  final HashIndex ids;

  /** The ids and event times at which a new prediction would take a label from another. */
  final HashIndex movableLabels;

  final AnnotationTable annotations;
  final AttemptRecords attempts;

  /** The reads that the next entries wait for. */
  final BlockReads entryReads;

  /** For applying entries; each query has its own. */
  final RowFinder finder;

  final UseFinder uses;
  final LabeledUses labeledUses;
  final LateLabels lateLabels;

  /**
   * Earlier rows had expired under a format version before 7, which did not keep the annotations of
   * expired rows.
   */
  long minRetainedTime;

  /** See {@link PartitionStore#setLastLegacyCut}. */
  public long lastLegacyCut;

  /** That of the newest cut that has ended since this state was opened. */
  long corroboratedTime = Times.NONE;

  private final RecentCuts recentCuts;
  private final long maxEmissionDelay;
  private final List<RunSet<?>> runSets = new ArrayList<>();
  private long appliedCut;
  private long appliedTime;
  private long appliedHeldCount;
  private long droppedAnnotationTime;
  private long lastExpiryCut = -1;
  private long lastRetainedCut = -1;
  private int nextRunSetIndex;

  private StoreState(StoreOptions options, StoreDirectory directory, StoreManifest manifest) {
    this.options = options;
    this.directory = directory;
    PipelineConfig config = options.config();
    windowLengths =
        config.windows().stream().mapToLong(PipelineConfig.Window::lengthMillis).toArray();
    cuts = new CutTable(directory, options, manifest.cuts());
    recentCuts = new RecentCuts(cuts, config);
    maxEmissionDelay = options.getMaxEmissionDelayMillis();
    appliedCut = manifest.cuts().lastCut();
    appliedTime = cuts.getExpiryTime(appliedCut);
    directory.setTime(appliedTime);
    long bufferBytes = options.getBufferBytes();
    FilterBudget budget = new FilterBudget(4 * options.memoryBytes());
    blocks = new BlockStore(directory, options, manifest.blocks());
    ids = new HashIndex(directory, options, "ids", bufferBytes / 4, budget, manifest.ids());
    movableLabels =
        new HashIndex(
            directory, options, "movable", bufferBytes / 16, budget, manifest.movableLabels());
    StoreManifest.Overflow overflow =
        Objects.requireNonNullElse(manifest.overflow(), StoreManifest.Overflow.EMPTY);
    annotations =
        new AnnotationTable(
            directory, options, windowLengths, manifest.annotations(), overflow.predictions());
    attempts = new AttemptRecords(directory, options, manifest.attempts());
    droppedAnnotationTime = manifest.droppedAnnotationTime();
    held = new HeldLabels(directory, options, budget, manifest.held(), overflow.heldEvents());
    if (!manifest.range().equals(options.range())) {
      held.recountEvents();
    }
    appliedHeldCount = held.getHeldCount();
    journal = new Journal(directory, options, manifest.journal());
    StoreManifest.Aliases aliasState =
        Objects.requireNonNullElse(manifest.aliases(), StoreManifest.Aliases.EMPTY);
    aliases = new AliasTable(directory, options, aliasState);
    outbox = new Outbox(directory, options, aliasState.outbox(), appliedCut);
    blockAnnotations = new BlockAnnotations(annotations);
    entryReads = new BlockReads(options.memoryBytes());
    finder = new RowFinder(ids, blocks, config.dedupeWindowMillis(), entryReads);
    uses = new UseFinder(ids, finder, config.dedupeWindowMillis(), options.memoryBytes());
    labeledUses =
        new LabeledUses(
            directory,
            options,
            Objects.requireNonNullElse(manifest.labeledUses(), SortedTable.State.EMPTY));
    lateLabels =
        new LateLabels(
            directory,
            options,
            Objects.requireNonNullElse(manifest.lateLabels(), OverflowTable.State.EMPTY));
    minRetainedTime =
        Objects.requireNonNullElse(
            manifest.minRetainedTime(), Math.max(getLiveFromTime(), -DeadlineTable.TIME_LIMIT));
    runSets.addAll(List.of(ids.getRuns(), movableLabels.getRuns(), annotations.table.getRuns()));
    runSets.addAll(List.of(blocks.getRuns(), journal.table.getRuns(), cuts.getRuns()));
    runSets.addAll(held.getRunSets());
    runSets.add(attempts.table.getRuns());
    runSets.addAll(annotations.getOverflowRunSets());
    runSets.addAll(List.of(aliases.table.getRuns(), outbox.table.getRuns()));
    runSets.add(labeledUses.table.getRuns());
    runSets.add(aliases.excessTable.getRuns());
    runSets.addAll(lateLabels.table.getRunSets());
  }

  public static StoreState createEmpty(StoreOptions options, long cut) {
    return new StoreState(
        options, createDirectory(options), StoreManifest.createEmpty(options.range(), cut));
  }

  public static StoreState open(StoreOptions options, String manifestName) {
    StoreDirectory directory = createDirectory(options);
    StoreManifest manifest = directory.readManifest(manifestName, StoreManifest::decode);
    if (!manifest.range().containsRange(options.range())) {
      throw new IllegalArgumentException(
          manifestName + " covers " + manifest.range() + ", not " + options.range());
    }
    try {
      return new StoreState(options, directory, manifest);
    } catch (RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  public long getAppliedCut() {
    return appliedCut;
  }

  public long getAppliedTime() {
    return appliedTime;
  }

  public long getHeldLabelCount() {
    return appliedHeldCount;
  }

  /** Returns the earliest event time of a prediction that is live in the applied cut. */
  public long getLiveFromTime() {
    return getLiveFromTime(appliedTime);
  }

  /**
   * Returns the earliest event time of a prediction that the API shows. It is after {@link
   * #getLiveFromTime()} while deletion lags a step of the clock.
   */
  public long getVisibleFromTime() {
    return getLiveFromTime(cuts.getClockTime(appliedCut));
  }

  /**
   * Returns the earliest event time of a prediction whose changes the API shows. A consumer's
   * cursor passes a hidden change for good, so a step of the wall clocks alone hides none.
   */
  public long getChangesVisibleFromTime() {
    return getLiveFromTime(Math.max(appliedTime, corroboratedTime));
  }

  /**
   * Returns whether neither a watermark nor elapsed time has reached the time to which the clock
   * last stepped.
   */
  public boolean hasUnconfirmedStep() {
    return Math.max(appliedTime, corroboratedTime) < cuts.getLastStepTime();
  }

  /** Returns the earliest event time of a prediction that is live at {@code cutTime}. */
  public long getLiveFromTime(long cutTime) {
    return cutTime == Times.NONE ? Times.NONE : cutTime - options.config().retentionMillis();
  }

  /**
   * Returns the earliest event time of a <b>mutable</b> prediction, by the frontiers of {@code
   * frontierCut} and the time of {@code cut}. Such a prediction takes labels and gets examples: it
   * is live, or still lacks the example of a window and has not waited too long for it. A cut uses
   * the frontiers of the one before.
   */
  public long getMutableFromTime(long frontierCut, long cut) {
    long liveFromTime = getLiveFromTime(cuts.getExpiryTime(cut));
    return liveFromTime == Times.NONE
        ? Times.NONE
        : Math.clamp(
            getUnemittedFromTime(frontierCut), liveFromTime - maxEmissionDelay, liveFromTime);
  }

  /**
   * Returns the earliest event time of a prediction that still lacks an example after {@code
   * frontierCut}.
   */
  public long getUnemittedFromTime(long frontierCut) {
    long frontier = Arrays.stream(cuts.getFrontiers(frontierCut)).min().orElseThrow();
    return Math.max(frontier + 1, minRetainedTime);
  }

  /**
   * Returns the first {@link RecentCuts recent} cut. The change feed has such a cut's changes of
   * the predictions that still lacked an example, also once those have expired.
   */
  public long findFirstRecentCut() {
    return recentCuts.findFirstCut(appliedCut);
  }

  /**
   * Returns whether the joined cut has not advanced for 15 s, so that no cut ceases to be recent.
   */
  public boolean isJoinStalled() {
    return recentCuts.isStalled();
  }

  public void recordJoinedCut(long joinedCut, long monotonicMillis) {
    recentCuts.recordJoinedCut(joinedCut, appliedCut, monotonicMillis);
  }

  /**
   * Returns the window whose frontier lags so far that predictions lose their example of it, or
   * will within half of their wait, or null.
   */
  public @Nullable String findOverdueWindow() {
    if (appliedTime == Times.NONE) {
      return null;
    }
    long fromTime = getUnemittedFromTime(appliedCut);
    long toTime = getLiveFromTime() - maxEmissionDelay / 2;
    if (fromTime >= toTime
        || (blocks.getDroppedTime() < fromTime && !blocks.mayHaveRecords(fromTime, toTime))) {
      return null;
    }
    long[] frontiers = cuts.getFrontiers(appliedCut);
    int window =
        IntStream.range(0, frontiers.length)
            .filter(index -> frontiers[index] < toTime)
            .max()
            .orElseThrow();
    return options.config().windows().get(window).name();
  }

  /** Returns the highest event time of a row whose record or annotations have been dropped. */
  public long getDroppedTime() {
    return Math.max(blocks.getDroppedTime(), droppedAnnotationTime);
  }

  /** Returns the record that {@code snapshot} carries, or null if that is its row's first. */
  public byte @Nullable [] readAttemptRecord(Timeline.Snapshot snapshot) {
    Annotation.Attempt attempt = snapshot.attempt();
    return attempt == null ? null : attempts.readRecord(attempt);
  }

  /** Returns the records of {@link Timeline#listAttempts}. */
  public List<byte[]> readAttemptRecords(Timeline timeline, long afterCut, long cut) {
    return timeline.listAttempts(afterCut, cut).stream().map(attempts::readRecord).toList();
  }

  public Checkpoint writeCheckpoint() {
    List<PagedFile> files = new ArrayList<>();
    var overflow =
        new StoreManifest.Overflow(
            annotations.saveOverflowState(files), held.saveOverflowState(files));
    StoreManifest manifest =
        new StoreManifest(
            options.range(),
            cuts.saveState(files),
            blocks.saveState(files),
            ids.saveState(files),
            movableLabels.saveState(files),
            annotations.table.saveState(files),
            attempts.saveState(files),
            droppedAnnotationTime,
            held.saveState(files),
            journal.table.saveState(files),
            overflow,
            // Saving the first table can move entries to the excess table.
            new StoreManifest.Aliases(
                aliases.table.saveState(files),
                outbox.saveState(files),
                aliases.excessTable.saveState(files)),
            labeledUses.table.saveState(files),
            lateLabels.table.saveState(files),
            minRetainedTime);
    List<StoreFile> identities = new ArrayList<>();
    for (PagedFile file : files) {
      file.sync();
      directory.recordProgress();
      identities.add(file.getIdentity());
    }
    StoreFile manifestFile = directory.writeManifest(manifest.encode());
    identities.add(manifestFile);
    return new Checkpoint(
        appliedCut,
        options.range(),
        manifestFile.name(),
        List.copyOf(identities),
        blocks.listColdFiles(),
        blocks.getPendingUpload());
  }

  /** Expires what it can, and then does one slice of one merge; returns false if there was none. */
  public boolean runMaintenance(long retainedCut) {
    if (appliedTime != Times.NONE
        && (lastExpiryCut != appliedCut || lastRetainedCut != retainedCut)) {
      lastExpiryCut = appliedCut;
      lastRetainedCut = retainedCut;
      expireUnreachableData();
      expireTrainingData(Math.min(retainedCut, appliedCut));
    }
    boolean transferred = appliedTime != Times.NONE && blocks.advanceTransfer(appliedCut);
    for (int count = 0; count < runSets.size(); count++) {
      nextRunSetIndex = (nextRunSetIndex + 1) % runSets.size();
      if (runSets.get(nextRunSetIndex).mergeSlice()) {
        return true;
      }
    }
    return ids.compactSlice(blocks.getMinRowId()) || transferred;
  }

  void finishCut(long cut, long time) {
    appliedCut = cut;
    appliedTime = time;
    appliedHeldCount = held.getHeldCount();
    if (cut % FILTER_REVIEW_CUT_COUNT == 0) {
      ids.moveIdleRuns(blocks.getMinRowId());
      movableLabels.releaseIdleFilters();
    }
  }

  /** Expires what only the applying of later cuts would need. */
  private void expireUnreachableData() {
    PipelineConfig config = options.config();
    long mutableFromTime = getMutableFromTime(appliedCut, appliedCut);
    ids.expireRuns(mutableFromTime - config.dedupeWindowMillis());
    uses.expireUses(mutableFromTime);
    labeledUses.expireUses(mutableFromTime);
    lateLabels.table.expireEntries(mutableFromTime);
    movableLabels.getRuns().expireRuns(mutableFromTime);
    held.expireEvents(appliedTime);
    blocks.sealBlocksBefore(cuts.findFirstCutAt(appliedTime - config.retentionMillis() / 48));
  }

  /**
   * Expires what neither a recent cut, nor one that a reproduction may read, nor one after {@code
   * retainedCut} can have changed. A row and its attempts stay for a further dedupe window, by
   * which their times can differ.
   */
  private void expireTrainingData(long retainedCut) {
    long frontierCut = Math.min(retainedCut, findFirstRecentCut() - 1);
    if (frontierCut < cuts.getFirstCut() || cuts.getExpiryTime(retainedCut) == Times.NONE) {
      return;
    }
    long baseCut = cuts.findFirstCutAt(appliedTime - options.getReproductionMillis());
    // The wait for a frontier and the time for reproductions together would delay the erasure.
    long reproducibleFromTime =
        Math.clamp(
            getLiveFromTime() - maxEmissionDelay,
            getMutableFromTime(baseCut, baseCut),
            getLiveFromTime(cuts.getExpiryTime(baseCut)));
    long mutableFromTime =
        Math.min(reproducibleFromTime, getMutableFromTime(frontierCut, retainedCut));
    long neededFromTime = mutableFromTime - options.config().dedupeWindowMillis();
    blocks.expireFiles(neededFromTime, Math.min(retainedCut, baseCut));
    blocks.eraseRecords(neededFromTime, Math.min(retainedCut, baseCut));
    droppedAnnotationTime = Math.max(droppedAnnotationTime, annotations.expireRows(neededFromTime));
    droppedAnnotationTime =
        Math.max(droppedAnnotationTime, attempts.table.getRuns().expireRuns(neededFromTime));
    attempts.table.eraseValues(
        neededFromTime,
        options.getRewriteDelayMillis(),
        record -> RecordFields.getEventTime(record.getArray(), 0),
        () -> droppedAnnotationTime = Math.max(droppedAnnotationTime, mutableFromTime - 1));
    long lastExpiredCut = cuts.findFirstCutByClock(mutableFromTime) - 1;
    cuts.expireCuts(lastExpiredCut, journal.table.getRuns().expireRuns(lastExpiredCut));
  }

  private static StoreDirectory createDirectory(StoreOptions options) {
    return new StoreDirectory(options.disk(), options.directory(), options.filePrefix());
  }
}
