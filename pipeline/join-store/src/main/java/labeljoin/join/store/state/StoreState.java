package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Expiry;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.Window;
import labeljoin.join.store.Checkpoint;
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
  public final ExpiryTable expiry;
  public final BlockStore blocks;
  public final HeldLabels held;
  public final CutChangelog changelog;
  public final AliasTable aliases;
  public final Outbox outbox;
  public final ErasureTable erasures;

  /** Shared by all cursors, each of which uses it only within one page. */
  public final BlockDeltas blockDeltas;

  final ConfigHistory configs;

  /** Id hash to row id. */
  final HashIndex ids;

  /** The ids and event times at which a new prediction would take a label from another. */
  final HashIndex movableLabels;

  final RowDeltaTable deltas;
  final AttemptRecords attempts;

  /** The reads that the next entries wait for. */
  final BlockReads entryReads;

  /** For applying entries; each query has its own. */
  final RowFinder finder;

  final UseFinder uses;
  final LabeledUses labeledUses;
  final LateLabels lateLabels;
  final RecordDelays recordDelays;

  /** See {@code PartitionStore.setLastLegacyCut}. */
  public long lastLegacyCut;

  private final List<RunSet<?>> runSets = new ArrayList<>();
  private long appliedCut;
  private long appliedTime;
  private long appliedExpiryTime;
  private long appliedHeldCount;
  private long droppedDeltaTime;
  private long lastExpiryCut = -1;
  private long lastRetainedCut = -1;
  private int nextRunSetIndex;
  private @Nullable ErasurePurge purge;

  private StoreState(
      StoreOptions initialOptions, StoreDirectory directory, StoreManifest manifest) {
    configs =
        new ConfigHistory(
            initialOptions.config(),
            Objects.requireNonNullElse(manifest.configVersions(), List.of()));
    options = initialOptions.withConfig(configs::getCurrent);
    this.directory = directory;
    PipelineConfig config = options.config();

    cuts = new CutTable(directory, options, configs, manifest.cuts());

    appliedCut = manifest.cuts().lastCut();
    appliedTime = cuts.getDeletionTime(appliedCut);
    directory.setTime(appliedTime);
    expiry =
        new ExpiryTable(
            directory,
            options,
            configs,
            cuts,
            Objects.requireNonNullElse(manifest.expiry(), ExpiryTable.State.EMPTY),
            manifest.minRetainedTime(),
            appliedCut);
    appliedExpiryTime = expiry.getTimeAfter(appliedCut);
    long bufferBytes = options.getBufferBytes();
    FilterBudget budget = new FilterBudget(4 * options.memoryBytes());
    blocks = new BlockStore(directory, options, manifest.blocks());
    boolean lacksOverdueCut =
        manifest.expiry() != null && manifest.expiry().lastOverdueCut() == null;
    // Any cut of release 0.4.0 may be overdue, unless no row had passed the retention by then.
    if (lacksOverdueCut
        && (blocks.getDroppedTime() != Times.NONE
            || blocks.mayHaveRecords(Long.MIN_VALUE, expiry.getExpirableTime(appliedCut)))) {
      expiry.lastOverdueCut = appliedCut;
    }
    ids = new HashIndex(directory, options, "ids", bufferBytes / 4, budget, manifest.ids());
    movableLabels =
        new HashIndex(
            directory, options, "movable", bufferBytes / 16, budget, manifest.movableLabels());
    StoreManifest.Overflow overflow =
        Objects.requireNonNullElse(manifest.overflow(), StoreManifest.Overflow.EMPTY);
    deltas = new RowDeltaTable(directory, options, manifest.deltas(), overflow.predictions());
    attempts = new AttemptRecords(directory, options, manifest.attempts());
    droppedDeltaTime = manifest.droppedDeltaTime();
    held =
        new HeldLabels(
            directory,
            options,
            configs.getInitial().retentionMillis(),
            expiry.getLabelLimits(appliedCut),
            budget,
            manifest.held(),
            overflow.heldEvents());
    if (!manifest.range().equals(options.range())) {
      held.recountEvents();
    }
    appliedHeldCount = held.getHeldCount();
    changelog = new CutChangelog(directory, options, manifest.changelog());
    StoreManifest.Aliases aliasState =
        Objects.requireNonNullElse(manifest.aliases(), StoreManifest.Aliases.EMPTY);
    erasures = new ErasureTable(directory, options, manifest.erasures());
    aliases = new AliasTable(directory, options, aliasState, erasures);
    outbox = new Outbox(directory, options, aliasState.outbox(), appliedCut);
    blockDeltas = new BlockDeltas(deltas);
    entryReads = new BlockReads(options.memoryBytes());
    finder = new RowFinder(ids, blocks, config.dedupeWindowMillis(), entryReads);
    uses = new UseFinder(ids, finder, config.dedupeWindowMillis(), options.memoryBytes());
    labeledUses =
        new LabeledUses(
            directory,
            options,
            configs.getInitial().retentionMillis(),
            Objects.requireNonNullElse(manifest.labeledUses(), SortedTable.State.EMPTY));
    lateLabels =
        new LateLabels(
            directory,
            options,
            Objects.requireNonNullElse(manifest.lateLabels(), OverflowTable.State.EMPTY));
    recordDelays = new RecordDelays(directory, options, manifest.recordDelays());

    runSets.addAll(List.of(ids.getRuns(), movableLabels.getRuns(), deltas.table.getRuns()));
    runSets.addAll(List.of(blocks.getRuns(), changelog.table.getRuns(), cuts.getRuns()));
    runSets.addAll(held.getRunSets());
    runSets.add(attempts.table.getRuns());
    runSets.addAll(deltas.getOverflowRunSets());
    runSets.addAll(List.of(aliases.table.getRuns(), outbox.table.getRuns()));
    runSets.add(labeledUses.table.getRuns());
    runSets.add(aliases.excessTable.getRuns());
    runSets.addAll(lateLabels.table.getRunSets());
    runSets.add(expiry.table.getRuns());
    runSets.addAll(List.of(erasures.tombstones.getRuns(), erasures.rows.getRuns()));
    runSets.add(recordDelays.table.getRuns());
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

  /** Returns the windows that {@code cut} has. */
  public List<Window> getWindows(long cut) {
    return configs.getConfigAt(cut).windows();
  }

  public long getHeldLabelCount() {
    return appliedHeldCount;
  }

  /** Returns the earliest event time of a prediction that is live in the applied cut. */
  public long getExpiryTime() {
    return appliedExpiryTime;
  }

  /** Returns the earliest event time of a prediction that a client's read shows. */
  public long getMinVisibleTime() {
    return Math.max(appliedExpiryTime, options.config().getHiddenTime(appliedTime));
  }

  /** See {@code PartitionStore.findOverdueTime}. */
  public long findOverdueTime(long clockTime) {
    if (appliedTime == Times.NONE) {
      return Times.NONE;
    }
    long completeTime =
        clockTime <= appliedTime
            ? expiry.getCompleteTime()
            : Expiry.computeCompleteTime(options.config(), cuts.getFrontiers(appliedCut));
    return Math.min(options.config().getExpirableTime(clockTime), completeTime);
  }

  /** See {@code PartitionStore.findPostponingWindow}. */
  public @Nullable String findPostponingWindow() {
    if (appliedTime == Times.NONE) {
      return null;
    }
    long[] frontiers = cuts.getFrontiers(appliedCut);
    long fromTime =
        Math.max(Expiry.computeCompleteTime(options.config(), frontiers), appliedExpiryTime);
    // A frontier may always trail its watermarks by one training interval.
    long toTime = expiry.getExpirableTime(appliedCut) - options.config().trainingIntervalMillis();
    if (fromTime >= toTime || !blocks.mayHaveRecords(fromTime, toTime)) {
      return null;
    }
    List<Window> windows = options.config().windows();
    return options.config().listWindowsByLength().reversed().stream()
        .filter(index -> Math.max(frontiers[index], windows.get(index).startTime()) < toTime)
        .map(index -> windows.get(index).name())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the highest event time of a row whose record or deltas have been dropped. */
  public long getDroppedTime() {
    return Math.max(blocks.getDroppedTime(), droppedDeltaTime);
  }

  /** Returns the record that {@code snapshot} carries, or null if that is its row's first. */
  public byte @Nullable [] readAttemptRecord(RevisionHistory.Snapshot snapshot) {
    RowDelta.Attempt attempt = snapshot.attempt();
    return attempt == null ? null : attempts.readRecord(attempt);
  }

  /** Returns the records of {@link RevisionHistory#listAttempts}. */
  public List<byte[]> readAttemptRecords(RevisionHistory history, long afterCut, long cut) {
    return history.listAttempts(afterCut, cut).stream().map(attempts::readRecord).toList();
  }

  /** Call it only for a row whose history {@link RevisionHistory#hasOverflowed has overflowed}. */
  public OverflowLists openOverflowLists(long rowId, long eventTime) {
    return new OverflowLists(deltas.overflow.table, attempts, rowId, eventTime);
  }

  boolean isPurging() {
    return purge != null;
  }

  /** Returns whether {@code event} names an erased request id, or an alias of one. */
  public boolean isErased(LabelEvent event) {
    return event.aliased()
        ? aliases.isErased(event.requestId())
        : erasures.isErased(event.requestId());
  }

  public Checkpoint writeCheckpoint() {
    List<PagedFile> files = new ArrayList<>();
    var overflow =
        new StoreManifest.Overflow(deltas.saveOverflowState(files), held.saveOverflowState(files));
    StoreManifest manifest =
        new StoreManifest(
            options.range(),
            cuts.saveState(files),
            blocks.saveState(files),
            ids.saveState(files),
            movableLabels.saveState(files),
            deltas.table.saveState(files),
            attempts.saveState(files),
            droppedDeltaTime,
            held.saveState(files),
            changelog.table.saveState(files),
            overflow,
            // Saving the first table can move entries to the excess table.
            new StoreManifest.Aliases(
                aliases.table.saveState(files),
                outbox.saveState(files),
                aliases.excessTable.saveState(files)),
            labeledUses.table.saveState(files),
            lateLabels.table.saveState(files),
            expiry.minRetainedTime,
            expiry.saveState(files),
            configs.saveState(),
            erasures.saveState(files),
            recordDelays.saveState(files));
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
        blocks.getPendingUpload(),
        blocks.listReplacedUploads());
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
    if (purge != null && !purge.startNextRewrite()) {
      purge = null;
      erasures.batches.removeFirst();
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
    if (emitsOverdueExamples(cut)) {
      expiry.lastOverdueCut = cut;
    }
    appliedCut = cut;
    appliedTime = time;
    appliedExpiryTime = expiry.getTimeAfter(cut);
    appliedHeldCount = held.getHeldCount();
    if (cut % FILTER_REVIEW_CUT_COUNT == 0) {
      ids.moveIdleRuns(blocks.getMinRowId());
      movableLabels.releaseIdleFilters();
    }
  }

  /** Returns whether {@code cut}, the next one, moves a frontier over rows past the retention. */
  private boolean emitsOverdueExamples(long cut) {
    long[] startFrontiers = cuts.getFrontiers(appliedCut);
    long[] endFrontiers = cuts.getFrontiers(cut);
    List<Window> windows = getWindows(cut);
    for (int window = 0; window < windows.size(); window++) {
      long lastEmittedTime = Math.max(startFrontiers[window], windows.get(window).startTime());
      long fromTime = Math.max(lastEmittedTime + 1, expiry.getTime(cut));
      long toTime = Math.min(endFrontiers[window] + 1, expiry.getExpirableTime(cut));
      if (fromTime < toTime && blocks.mayHaveRecords(fromTime, toTime)) {
        return true;
      }
    }
    return false;
  }

  /** Expires what only the applying of later cuts would need. */
  private void expireUnreachableData() {
    PipelineConfig config = options.config();
    long expiryTime = appliedExpiryTime;
    ids.expireRuns(expiryTime - config.dedupeWindowMillis());
    uses.expireUses(expiryTime);
    labeledUses.expireUses(expiryTime);
    lateLabels.table.expireEntries(expiryTime);
    movableLabels.getRuns().expireRuns(expiryTime);
    recordDelays.table.getRuns().expireRuns(expiryTime);
    held.expireEvents(expiry.getLabelLimits(appliedCut));
    blocks.sealBlocksBefore(cuts.findFirstCutAt(appliedTime - config.retentionMillis() / 48));
  }

  /**
   * Expires what neither a cut that a reproduction may read, nor one after {@code retainedCut} can
   * have changed. A row and its attempts stay for a further dedupe window, by which their times can
   * differ.
   */
  private void expireTrainingData(long retainedCut) {
    if (retainedCut < cuts.getFirstCut() || cuts.getDeletionTime(retainedCut) == Times.NONE) {
      return;
    }
    long baseCut = cuts.findFirstCutAt(appliedTime - options.getReproductionMillis(appliedTime));
    long expiryTime = expiry.getTimeAfter(Math.min(retainedCut, baseCut));
    long neededFromTime = expiryTime - options.config().dedupeWindowMillis();
    blocks.expireFiles(neededFromTime, Math.min(retainedCut, baseCut));
    long configuredStopTime = options.config().getExpiryStopTime();
    long stopTime = configuredStopTime <= expiryTime ? configuredStopTime : Times.NONE;
    blocks.eraseRecords(neededFromTime, stopTime, Math.min(retainedCut, baseCut));
    droppedDeltaTime = Math.max(droppedDeltaTime, deltas.expireRows(neededFromTime));
    droppedDeltaTime =
        Math.max(droppedDeltaTime, attempts.table.getRuns().expireRuns(neededFromTime));
    eraseAttempts(
        expiryTime,
        neededFromTime < stopTime && blocks.hasColdFileSpanning(stopTime) ? Times.NONE : stopTime);
    droppedDeltaTime =
        Math.max(droppedDeltaTime, erasures.rows.getRuns().expireRuns(neededFromTime));
    if (purge == null
        && !erasures.batches.isEmpty()
        && erasures.batches.getFirst().lastCut() <= Math.min(retainedCut, baseCut)) {
      purge = new ErasurePurge(this, erasures.batches.getFirst());
    }
    long lastExpiredCut = cuts.findFirstCutByClock(expiryTime) - 1;
    cuts.expireCuts(lastExpiredCut, changelog.table.getRuns().expireRuns(lastExpiredCut));
    expiry.table.getRuns().expireRuns(cuts.getFirstCut());
  }

  /** Records before {@code stopTime} are erased without a delay, unless their row is later. */
  private void eraseAttempts(long expiryTime, long stopTime) {
    long dedupeWindowMillis = options.config().dedupeWindowMillis();
    long neededFromTime = expiryTime - dedupeWindowMillis;
    long delayMillis = options.getRewriteDelayMillis();
    attempts.table.eraseValues(
        Math.max(stopTime, neededFromTime),
        Math.max(stopTime, neededFromTime - delayMillis),
        delayMillis / 2,
        record -> {
          byte[] array = record.getArray();
          long time = RecordFields.getEventTime(array, 0);
          if (time < neededFromTime || time >= stopTime) {
            return time;
          }
          long idHash = options.hasher().hash(array, 1, RecordFields.getIdLength(array, 0));
          return options.range().containsHash(idHash)
                  && finder.mayHaveRow(idHash, stopTime, time + dedupeWindowMillis)
              ? stopTime
              : time;
        },
        () -> droppedDeltaTime = Math.max(droppedDeltaTime, expiryTime - 1));
  }

  private static StoreDirectory createDirectory(StoreOptions options) {
    return new StoreDirectory(options.disk(), options.directory(), options.filePrefix());
  }
}
