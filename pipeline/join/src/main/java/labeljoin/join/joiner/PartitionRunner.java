package labeljoin.join.joiner;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.LostRange;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.checkpoint.CheckpointPolicy;
import labeljoin.join.checkpoint.CheckpointReplica;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.join.cold.ColdBucket;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.Quarantine;
import labeljoin.join.shuffle.CutFeed;
import labeljoin.join.store.ColdOptions;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.partition.PartitionStore;
import org.jspecify.annotations.Nullable;

/**
 * Applies cuts to one {@link PartitionStore} on a store loop, from one checkpoint until it is
 * closed or fails. The methods may be called from any thread: they queue work on that loop.
 */
final class PartitionRunner implements CutFeed.Sink {
  private static final ByteBuffer NO_ENTRIES = ByteBuffer.allocate(0);
  private static final int MAX_HELD_COUNT_HISTORY = 32;
  private static final long BUCKET_RETRY_DELAY_MILLIS = 250;

  /** A queued change of the store. It is finished once {@code entries} has none remaining. */
  private record Update(ByteBuffer entries, Consumer<PartitionStore> action, Runnable onDone) {}

  /** Receives a runner's events, on its store loop. */
  interface Listener {
    void onProgress(PartitionRunner runner);

    /** It precedes the report of its cut. The receiver must keep the files from now on. */
    void onSnapshot(PartitionSnapshot snapshot);

    /** The store is closed after a damaged file or an I/O error. */
    void onFailure(PartitionRunner runner, RuntimeException cause);
  }

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final TimeSlicedQueue<Update> updates;
  private final long storeId;
  private final long epoch;
  private final StoreOptions options;
  private final Listener listener;
  private final CheckpointPolicy policy;
  private final CheckpointWriter checkpoints;
  private final PartitionQueries queries;
  private final LongConsumer appliedByteCount;
  private final ArrayDeque<Long> heldLabelCounts = new ArrayDeque<>();
  private final AtomicLong finishedTaskCount = new AtomicLong();
  private volatile JoinerProtocol.@Nullable OwnerReport report;
  private volatile long committedCut;

  /** The cut whose entries are being queued. */
  private volatile long queuedCut;

  /** No update runs until the checkpoint of this cut is committed. */
  private volatile long awaitedCut;

  private volatile boolean retired;
  private volatile boolean closed;
  private volatile @Nullable PartitionStore store;
  private volatile @Nullable String readProblem;
  private volatile @Nullable String transferProblem;
  private volatile @Nullable String postponingWindow;
  private boolean maintenanceScheduled;

  PartitionRunner(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      JoinerProtocol.Assignment assignment,
      @Nullable ColdBucket bucket,
      Listener listener) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.listener = listener;
    updates = new TimeSlicedQueue<>(context.getClock(), loop, this::runUpdate);
    epoch = assignment.epoch();
    committedCut = assignment.checkpoint().cut();
    RandomGenerator random = context.createRandom();
    storeId = random.nextLong();
    String filePrefix = assignment.range().startSlot() + "-" + HexFormat.of().toHexDigits(storeId);
    options =
        StoreOptions.create(
                context,
                CheckpointReplica.DIRECTORY,
                filePrefix,
                context.getCluster().config(),
                new IdHasher(context.getCluster().idHashKey()),
                assignment.range())
            .withCold(
                bucket == null
                    ? null
                    : new ColdOptions(
                        bucket.blobs(),
                        bucket.settings().hotPeriodMillis(),
                        bucket.uploadNamePrefix(),
                        () -> loop.execute(this::scheduleMaintenance)));
    policy = new CheckpointPolicy(context, state::getMembership);
    checkpoints = new CheckpointWriter(context, options, assignment.checkpoint());
    queries = new PartitionQueries(context, random, this);
    appliedByteCount =
        context
            .getMetrics()
            .addCounter(
                "join_applied_bytes_total",
                "Bytes of log entries applied by this node's partitions.");
  }

  /** Opens the assignment's checkpoint; {@code catalog} is null if that is empty. */
  void open(@Nullable CheckpointCatalog catalog) {
    loop.execute(
        () ->
            runGuarded(
                () -> {
                  CheckpointPointer checkpoint = checkpoints.getNewestCheckpoint();
                  store =
                      catalog == null
                          ? PartitionStore.createEmpty(options, checkpoint.cut())
                          : PartitionStore.open(options, catalog.manifestName());
                  store.dropLostObjects(checkpoint.listLostKeys());
                  store.setLastLegacyCut(checkpoint.lastLegacyCut());

                  heldLabelCounts.add(store.getHeldLabelCount());
                  publishReport(store);
                }));
  }

  /**
   * Stops all updates, and closes the store unless it has open scans. Call it again until {@link
   * #isClosed}.
   */
  void retire() {
    retired = true;
    loop.execute(
        () -> {
          updates.resume();
          finishedTaskCount.incrementAndGet();
          queries.removeIdleScans();
          if (!queries.hasOpenScans()) {
            closeStore();
          }
        });
  }

  boolean isClosed() {
    return closed;
  }

  long getStoreId() {
    return storeId;
  }

  @Override
  public HashRange getRange() {
    return options.range();
  }

  long getEpoch() {
    return epoch;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Returns the state after the last applied cut, or null until the store is open. */
  JoinerProtocol.@Nullable OwnerReport getReport() {
    return report;
  }

  /** Returns a number that rises while the store makes progress. */
  long getProgressCount() {
    PartitionStore openStore = store;
    return finishedTaskCount.get() + (openStore == null ? 0 : openStore.getProgressCount());
  }

  /**
   * Raises {@link #getProgressCount} once the store loop runs, so that an idle store is not taken
   * for a stalled one.
   */
  void probeLoop() {
    loop.execute(finishedTaskCount::incrementAndGet);
  }

  /** See {@link PartitionStore#findPostponingWindow}. */
  @Nullable String getPostponingWindow() {
    return postponingWindow;
  }

  /** Returns whether the store waits for the bucket, or for the commit of its checkpoint. */
  boolean isWaiting() {
    return updates.isPaused();
  }

  /** Returns why the store cannot read from the bucket or write to it, or null. */
  @Nullable String getBucketProblem() {
    String problem = readProblem;
    return problem == null ? transferProblem : problem;
  }

  boolean hasBucket() {
    return options.cold() != null;
  }

  void setCommittedCut(long cut) {
    long previousCut = committedCut;
    committedCut = cut;
    if (previousCut < awaitedCut && cut >= awaitedCut) {
      loop.execute(updates::resume);
    }
  }

  @Override
  public void beginCut(CutSummary summary, Schema schema) {
    queuedCut = summary.number();
    submitUpdate(openStore -> openStore.beginCut(summary, schema), () -> {});
  }

  @Override
  public void applyEntries(PooledBytes entries, Runnable onApplied) {
    ByteBuffer remaining = removeQuarantined(entries);
    updates.addTask(
        new Update(
            remaining,
            openStore -> applyRemainingEntries(openStore, remaining),
            () -> {
              entries.release();
              onApplied.run();
            }));
  }

  private ByteBuffer removeQuarantined(PooledBytes entries) {
    Quarantine quarantine = state.get(Quarantine.STATE_KEY);
    return quarantine == null || !quarantine.hasEntryIn(queuedCut)
        ? ByteBuffer.wrap(entries.getArray(), 0, entries.getLength())
        : quarantine.removeEntries(
            queuedCut,
            entries,
            options.hasher(),
            (id, content) ->
                submitUpdate(
                    _ ->
                        context
                            .getDisk()
                            .writeAtomically(Quarantine.DIRECTORY + "/" + id.formatId(), content),
                    () -> {}));
  }

  private void applyRemainingEntries(PartitionStore openStore, ByteBuffer entries) {
    int byteCount =
        openStore.applyEntries(
            entries.array(), entries.arrayOffset() + entries.position(), entries.remaining());
    entries.position(entries.position() + byteCount);
    policy.addAppliedBytes(byteCount);
    appliedByteCount.accept(byteCount);
    if (!entries.hasRemaining()) {
      readProblem = null;
      return;
    }
    loop.onComplete(
        openStore.prefetchEntries(updates.streamTasks().map(Update::entries).iterator()),
        _ -> {
          readProblem = null;
          updates.resume();
        },
        failure -> {
          readProblem = "the join waits: " + failure.getMessage();
          loop.scheduleMillis(BUCKET_RETRY_DELAY_MILLIS, updates::resume);
        });
  }

  @Override
  public void sealOutbox() {
    submitUpdate(PartitionStore::sealOutbox, () -> {});
  }

  @Override
  public void endCut(long cutHash, Runnable onApplied) {
    submitUpdate(
        openStore -> {
          openStore.endCut();
          policy.recordCut();
          postponingWindow = openStore.findPostponingWindow();
          recordHeldLabelCount(openStore);
          boolean isBackupCut = openStore.getAppliedCut() == JoinBackup.getBackupCut(state);
          if (isBackupCut) {
            listener.onSnapshot(checkpoints.writeSnapshot(openStore, cutHash));
          }
          publishReport(openStore);
          long usableBytes = context.getDisk().getUsableBytes();
          boolean lacksSpace = policy.isCheckpointNeededForSpace(getRange(), usableBytes);
          if (!isBackupCut
              && checkpoints.getNewestCheckpoint().cut() <= committedCut
              && (lacksSpace
                  || policy.isCheckpointDue(
                      openStore.getAppliedCut() <= state.getJoinedCut(), usableBytes))) {
            checkpoints.writeCheckpoint(openStore, cutHash);
            policy.recordCheckpoint();
            publishReport(openStore);
          }
          if (lacksSpace) {
            // Further cuts could fill the disk before the checkpoints of the peers are copied.
            awaitedCut = checkpoints.getNewestCheckpoint().cut();
          }
          queries.removeIdleScans();
          scheduleMaintenance();
        },
        onApplied);
  }

  PartitionQueries getQueries() {
    return queries;
  }

  @Nullable PartitionStore findOpenStore() {
    return store;
  }

  /** Returns the files that the store uses, and those of its last proposal. */
  CompletableFuture<List<String>> listFilesInUse() {
    return loop.submit(
        () -> {
          List<String> names = new ArrayList<>(checkpoints.getProposedNames());
          if (store != null) {
            names.addAll(store.getFilesInUse());
          }
          return names;
        });
  }

  /** See {@link PartitionStore#findObjectRanges}. */
  CompletableFuture<Map<String, LostRange>> findObjectRanges(List<String> keys) {
    return loop.submit(() -> store == null || closed ? Map.of() : store.findObjectRanges(keys));
  }

  private void submitUpdate(Consumer<PartitionStore> update, Runnable onDone) {
    updates.addTask(new Update(NO_ENTRIES, update, onDone));
  }

  /** Returns false if the update waits for the bucket or for {@link #awaitedCut}. */
  private boolean runUpdate(Update update) {
    if (committedCut < awaitedCut && !closed && !retired) {
      return false;
    }

    runGuarded(() -> update.action.accept(Objects.requireNonNull(store)));
    finishedTaskCount.incrementAndGet();

    if (update.entries.hasRemaining() && !closed && !retired) {
      return false;
    }
    update.onDone.run();
    return true;
  }

  private void runGuarded(Runnable action) {
    try {
      if (!closed && !retired) {
        action.run();
      }
    } catch (CorruptDataException | UncheckedIOException e) {
      fail(e);
    }
  }

  /** Closes the store after a damaged file or an I/O error. Call it on the store loop. */
  void fail(RuntimeException cause) {
    closeStore();
    listener.onFailure(this, cause);
  }

  private void closeStore() {
    closed = true;
    if (store != null) {
      store.close();
      store = null;
    }
  }

  /** Keeps the counts of the cuts that may yet become the joined cut. */
  private void recordHeldLabelCount(PartitionStore openStore) {
    heldLabelCounts.add(openStore.getHeldLabelCount());
    int maxCount =
        Math.clamp(openStore.getAppliedCut() - state.getJoinedCut(), 1, MAX_HELD_COUNT_HISTORY);
    while (heldLabelCounts.size() > maxCount) {
      heldLabelCounts.removeFirst();
    }
  }

  private void publishReport(PartitionStore openStore) {
    report =
        new JoinerProtocol.OwnerReport(
            getRange(),
            epoch,
            openStore.getAppliedCut(),
            heldLabelCounts.stream().mapToLong(Long::longValue).toArray(),
            openStore.getPredictionCount(),
            checkpoints.getNewestCheckpoint(),
            checkpoints.getParentCatalogName());
    listener.onProgress(this);
  }

  private void scheduleMaintenance() {
    if (!maintenanceScheduled) {
      maintenanceScheduled = true;
      loop.execute(
          () ->
              runGuarded(
                  () -> {
                    maintenanceScheduled = false;
                    if (runMaintenance(Objects.requireNonNull(store))) {
                      scheduleMaintenance();
                    }
                  }));
    }
  }

  private boolean runMaintenance(PartitionStore openStore) {
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    openStore.expireOutbox(progress == null ? 0 : progress.checkpointedCut());
    TrainingProgress training = state.get(StateKeys.TRAINING_PROGRESS);
    // A snapshot must serve the rounds after the backup's trainer checkpoint, which may be an
    // earlier one.
    boolean precedesBackup = openStore.getAppliedCut() < JoinBackup.getBackupCut(state);
    boolean busy =
        openStore.runMaintenance(training == null || precedesBackup ? 0 : training.checkpointCut());
    transferProblem = openStore.getTransferProblem();
    return busy;
  }
}
