package labeljoin.join.joiner;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.LostRange;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.LogLocator;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.checkpoint.BackupSnapshots;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.checkpoint.CheckpointCopy;
import labeljoin.join.checkpoint.CheckpointReplica;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.join.cold.BucketProbe;
import labeljoin.join.cold.ColdBucket;
import labeljoin.join.cold.ColdCollector;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.MemberIndex;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.shuffle.CutFeed;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.CorruptFileException;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the join: it runs the partitions that it owns, and keeps copies of the
 * checkpoints of others.
 *
 * <p>It reports its state to the {@code JoinCoordinator}, and makes its state match the
 * instructions in the reply. It stores nothing but immutable files, so after a restart, on any
 * disk, it only has to see which of them exist.
 *
 * <p>A former owner is harmless without a lease. Its results are a function of the cuts, so what it
 * serves is correct; its file names are its own; and the controller ignores reports with an old
 * epoch.
 *
 * <p>Three kinds of loops do the work: this class's, which never touches the disk, so reports stay
 * timely; the file loop of {@link CheckpointReplica}; and the store loops of the {@link
 * PartitionRunner}s.
 */
public final class Joiner {
  private static final long REPORT_TIMEOUT_MILLIS = 1000;

  /** In a large cluster, a check sends no report if the last one is younger than this. */
  private static final long MIN_PERIODIC_REPORT_MILLIS = 700;

  private static final Logger LOGGER = LoggerFactory.getLogger(Joiner.class);

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final EventLoop fileLoop;
  private final CutFeed feed;
  private final OwnedPartitions partitions;
  private final CheckpointReplica replica;
  private final JoinerMonitor monitor;
  private final CheckpointReserve reserve;
  private final ColdCollector collector;
  private final BucketProbe probe;
  private final JoinerHealth health;
  private final BackupSnapshots snapshots;
  private final MemberIndex members;
  private final long incarnation;
  private Map<CheckpointPointer, CheckpointCopy> copies = new LinkedHashMap<>();
  private List<CheckpointReplica.Requirement> requirements = List.of();
  private JoinerProtocol.Instructions instructions =
      new JoinerProtocol.Instructions(0, 0, List.of(), null, null);
  private @Nullable ColdBucket bucket;
  private volatile String uploadNamePrefix = "";
  private long reportSequence;
  private long reportedCut = -1;
  private long lastReportMillis;
  private boolean reportInFlight;
  private boolean reportOutdated;
  private long reopenMillis = Long.MIN_VALUE;
  private volatile int ownedPartitionCount;

  private Joiner(NodeContext context, ClusterState state, Cuts cuts, LogLocator locator) {
    this.context = context;
    this.state = state;
    loop = context.createLoop(Loop.JOINER);
    fileLoop = context.createLoop(Loop.JOIN_FILES);
    feed = new CutFeed(context, state, cuts, locator, loop);
    partitions = new OwnedPartitions(context, state, feed, new RunnerListener());
    replica =
        new CheckpointReplica(context, fileLoop, () -> loop.execute(this::handleCopyStatusChange));
    monitor = new JoinerMonitor(context);
    reserve = new CheckpointReserve(context);
    snapshots = new BackupSnapshots(state);
    collector = new ColdCollector(context, state, fileLoop, replica);
    probe = new BucketProbe(loop, () -> Objects.requireNonNull(bucket));
    health = new JoinerHealth(context, state, partitions, probe, collector);
    members = new MemberIndex(state::getMembership);
    incarnation = context.createRandom().nextLong();
  }

  public static Joiner start(
      NodeContext context, ClusterState state, Cuts cuts, LogLocator locator) {
    Joiner joiner = new Joiner(context, state, cuts, locator);

    context
        .getMetrics()
        .addGauge(
            "join_owned_partitions",
            "Partitions whose store is open on this node.",
            () -> joiner.ownedPartitionCount);

    context
        .getMetrics()
        .addGauge(
            "cold_storage_failing",
            "1 while this joiner cannot use the bucket, or finds objects missing.",
            () -> joiner.health.hasBucketProblem() ? 1 : 0);
    new QueryServer(joiner.partitions, state).start(context.getNetwork(), joiner.loop);
    new OutboxServer(context, joiner.partitions, joiner.loop).start();
    joiner.snapshots.startServing(context.getNetwork(), joiner.fileLoop);
    context
        .getNetwork()
        .serve(
            ColdStorageProtocol.FIND_LOST_OBJECTS, joiner.loop, (_, _) -> joiner.findLostObjects());
    state.subscribe(StateKeys.NEWEST_CUT, joiner.loop, _ -> joiner.feed.advance());
    state.subscribe(PartitionTable.STATE_KEY, joiner.loop, _ -> joiner.sendReport());
    state.subscribe(StateKeys.MEMBERSHIP, joiner.loop, _ -> joiner.sendReport());
    state.subscribe(StateKeys.NODE_STOPPING, joiner.loop, _ -> joiner.sendReport());
    joiner.loop.execute(joiner::sendReport);
    joiner.loop.execute(joiner::scheduleCheck);
    joiner.scheduleFileCollection();
    return joiner;
  }

  /** Checks follow the wall clock, so that the controller receives the reports in batches. */
  private void scheduleCheck() {
    long periodMillis = Timeouts.REPORT_MILLIS;
    long phaseMillis =
        Math.floorMod(context.getClock().getWallMillis() + periodMillis / 2, periodMillis);
    loop.scheduleMillis(periodMillis * 3 / 2 - phaseMillis, this::checkAndReport);
  }

  private void checkAndReport() {
    scheduleCheck();
    partitions.closeRetiredStores();
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    if (feed.checkActivity()) {
      partitions.listRunners().forEach(PartitionRunner::probeLoop);
    }
    monitor.checkProgress(partitions.listRunners(), newest == null ? 0 : newest.number());
    updatePartitions();
    health.reportProblems();

    if (!state.getMembership().isLarge()
        || findProblem() != null
        || context.getClock().getMonotonicMillis() - lastReportMillis
            >= MIN_PERIODIC_REPORT_MILLIS) {
      sendReport();
    }
  }

  private void updateBucket() {
    ColdStorage settings = instructions.coldStorage();
    if (instructions.uploadOrigin() != null) {
      uploadNamePrefix = instructions.uploadOrigin().formatNamePrefix();
    }
    if (settings != null) {
      if (bucket == null) {
        loop.execute(probe::sendProbes);
      }
      if (bucket == null || !bucket.settings().equals(settings)) {
        bucket = ColdBucket.open(context, settings, () -> uploadNamePrefix);
      }
      collector.setScope(
          bucket,
          instructions.assignments().stream()
              .filter(this::isOwned)
              .map(JoinerProtocol.Assignment::range)
              .toList());
    }
  }

  private CompletableFuture<ColdStorageProtocol.LostObjects> findLostObjects() {
    CompletableFuture<List<String>> absent =
        bucket == null
            ? CompletableFuture.completedFuture(List.of())
            : bucket.blobs().takeAbsentKeys();
    return absent.thenComposeAsync(
        keys -> {
          Map<Integer, List<String>> keysByStartSlot = new TreeMap<>();
          for (JoinerProtocol.Assignment assignment : instructions.assignments()) {
            CheckpointCatalog catalog =
                Objects.requireNonNull(copies.get(assignment.checkpoint())).catalog;
            if (isOwned(assignment)) {
              Set<ColdFileId> namedIds =
                  catalog == null
                      ? Set.of()
                      : catalog.listColdFiles().stream()
                          .map(ColdFile::id)
                          .collect(Collectors.toSet());
              discardLostUploads(assignment, keys, namedIds);
              keysByStartSlot.put(
                  assignment.range().startSlot(),
                  keys.stream()
                      .filter(key -> namedIds.contains(ColdFileId.parseKey(key)))
                      .toList());
            }
          }
          return findObjectRanges(keys)
              .thenApply(ranges -> new ColdStorageProtocol.LostObjects(keysByStartSlot, ranges));
        },
        loop);
  }

  private CompletableFuture<Map<String, LostRange>> findObjectRanges(List<String> keys) {
    CompletableFuture<Map<String, LostRange>> result =
        CompletableFuture.completedFuture(new TreeMap<>());
    if (!keys.isEmpty() && state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      for (PartitionRunner runner : partitions.listRunners()) {
        result =
            result.thenCombine(
                runner.findObjectRanges(keys),
                (all, ranges) -> {
                  all.putAll(ranges);
                  return all;
                });
      }
    }
    return result;
  }

  /**
   * Retires a store that has uploaded one of {@code absentKeys} since its committed checkpoint.
   * That checkpoint still has those rows on disk, and the next check opens it.
   */
  private void discardLostUploads(
      JoinerProtocol.Assignment assignment, List<String> absentKeys, Set<ColdFileId> namedIds) {
    PartitionRunner runner = partitions.findRunner(assignment.range());
    if (runner != null
        && absentKeys.stream()
            .map(ColdFileId::parseKey)
            .anyMatch(
                id ->
                    id != null
                        && id.range().equals(assignment.range())
                        && !namedIds.contains(id))) {
      partitions.retirePartition(runner);
    }
  }

  private void handleCopyStatusChange() {
    updatePartitions();
    sendReport();
  }

  /** Sends a report now, or after the one in flight. */
  private void sendReport() {
    reportOutdated = true;
    if (reportInFlight) {
      return;
    }
    reportOutdated = false;
    reportInFlight = true;
    reportedCut = partitions.getAppliedCut();
    lastReportMillis = context.getClock().getMonotonicMillis();
    List<JoinerProtocol.OwnerReport> owned =
        partitions.listRunners().stream()
            .map(PartitionRunner::getReport)
            .filter(Objects::nonNull)
            .toList();
    JoinerProtocol.Report report =
        new JoinerProtocol.Report(
            instructions.controllerEpoch(),
            instructions.sessionId(),
            incarnation,
            ++reportSequence,
            listCatalogs(CheckpointCopy.Status.HELD),
            listCatalogs(CheckpointCopy.Status.INCOMPLETE),
            owned,
            findProblem(),
            feed.findBlockedStream(),
            probe.getAccess(),
            monitor.getUsableBytes());
    loop.onComplete(
        state.callController(JoinerProtocol.REPORT, report, REPORT_TIMEOUT_MILLIS, loop),
        reply -> {
          if (reply.controllerEpoch() >= instructions.controllerEpoch()) {
            followInstructions(reply);
          }
          reportInFlight = false;
          if (reportOutdated
              || instructions.controllerEpoch() != report.controllerEpoch()
              || instructions.sessionId() != report.sessionId()) {
            sendReport();
          }
        },
        _ ->
            loop.scheduleMillis(
                RetryPolicy.CALL.firstDelayMillis(),
                () -> {
                  reportInFlight = false;
                  sendReport();
                }));
  }

  private @Nullable String findProblem() {
    if (state.get(StateKeys.NODE_STOPPING) != null) {
      return "it is stopping";
    }
    String streamId = feed.findUnreachableStream();
    return streamId == null
        ? monitor.findProblem()
        : "it reaches no scorer that holds the log stream " + streamId;
  }

  private List<String> listCatalogs(CheckpointCopy.Status status) {
    return copies.values().stream()
        .filter(copy -> copy.status == status)
        .map(copy -> copy.pointer.catalog())
        .filter(Objects::nonNull)
        .map(FileRef::name)
        .toList();
  }

  private void followInstructions(JoinerProtocol.Instructions reply) {
    if (instructions.controllerEpoch() == 0) {
      state.reportHealth("join", Health.GOOD);
    }
    instructions = reply;
    updateBucket();

    updateRequirements();
    updatePartitions();
  }

  private void updateRequirements() {
    Map<CheckpointPointer, CheckpointCopy> previous = copies;
    copies = new LinkedHashMap<>();
    Function<CheckpointPointer, CheckpointCopy> keepCopy =
        pointer ->
            copies.computeIfAbsent(
                pointer,
                _ ->
                    previous.containsKey(pointer)
                        ? previous.get(pointer)
                        : new CheckpointCopy(pointer));
    List<CheckpointReplica.Requirement> updated = new ArrayList<>();
    for (JoinerProtocol.Assignment assignment : instructions.assignments()) {
      List<String> sourceIds =
          assignment.nodeIds().stream()
              .filter(id -> !id.equals(context.getSelf().id()) && members.isUp(id))
              .toList();
      CheckpointCopy committed = keepCopy.apply(assignment.checkpoint());
      if (assignment.checkpoint().catalog() != null) {
        updated.add(
            new CheckpointReplica.Requirement(committed, sourceIds, isOwned(assignment), null));
      }
      if (assignment.proposal() != null) {
        updated.add(
            new CheckpointReplica.Requirement(
                keepCopy.apply(assignment.proposal()), sourceIds, false, committed));
      }
    }
    if (!updated.equals(requirements)) {
      requirements = updated;
      fileLoop.execute(() -> replica.setRequirements(updated));
    }
  }

  private boolean isOwned(JoinerProtocol.Assignment assignment) {
    return assignment.getOwnerId().equals(context.getSelf().id());
  }

  private void updatePartitions() {
    List<JoinerProtocol.Assignment> owned =
        instructions.assignments().stream().filter(this::isOwned).toList();
    for (PartitionRunner runner : partitions.listRunners()) {
      if (owned.stream().noneMatch(assignment -> canContinue(runner, assignment))) {
        partitions.retirePartition(runner);
      }
    }
    for (JoinerProtocol.Assignment assignment : owned) {
      PartitionRunner runner = partitions.findRunner(assignment.range());
      CheckpointCopy copy = Objects.requireNonNull(copies.get(assignment.checkpoint()));
      if (runner != null) {
        runner.setCommittedCut(assignment.checkpoint().cut());
      } else if (copy.status == CheckpointCopy.Status.HELD
          && context.getClock().getMonotonicMillis() >= reopenMillis) {
        partitions.openPartition(assignment, copy, bucket);
      }
    }
    ownedPartitionCount = partitions.listRunners().size();
  }

  /**
   * A store also has to reopen if the committed checkpoint is not its own, as when its
   * predecessor's proposal was committed late, and if its proposal has lost a file, which no other
   * node may have.
   */
  private boolean canContinue(PartitionRunner runner, JoinerProtocol.Assignment assignment) {
    if (!runner.getRange().equals(assignment.range()) || runner.getEpoch() != assignment.epoch()) {
      return false;
    }
    JoinerProtocol.OwnerReport report = runner.getReport();
    if (report == null) {
      return true;
    }
    CheckpointCopy proposal =
        report.newestCheckpoint().equals(assignment.proposal())
            ? copies.get(report.newestCheckpoint())
            : null;
    return (report.newestCheckpoint().equals(assignment.checkpoint())
            || report.isSuccessorOf(assignment.checkpoint()))
        && (proposal == null || proposal.status != CheckpointCopy.Status.INCOMPLETE);
  }

  private void scheduleFileCollection() {
    fileLoop.scheduleMillis(
        context.getLimits().join().fileCollectionMillis(),
        () -> {
          List<String> names = replica.listNames();
          long usableBytes = context.getDisk().getUsableBytes();
          loop.execute(() -> collectFiles(names, usableBytes));
          JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
          reserve.adjustSize(
              usableBytes, progress == null || names.isEmpty() ? 0 : progress.diskBytes());
        });
  }

  private void collectFiles(List<String> names, long usableBytes) {
    monitor.setUsableBytes(usableBytes);
    if (instructions.controllerEpoch() == 0) {
      scheduleFileCollection();
      return;
    }
    fileLoop.onComplete(
        partitions.listFilesInUse(),
        namesInUse -> {
          replica.deleteUnreferenced(names, snapshots.addFileNames(namesInUse));
          scheduleFileCollection();
        },
        _ -> scheduleFileCollection());
  }

  private final class RunnerListener implements PartitionRunner.Listener {
    @Override
    public void onSnapshot(PartitionSnapshot snapshot) {
      snapshots.addSnapshot(snapshot);
    }

    @Override
    public void onProgress(PartitionRunner runner) {
      loop.execute(
          () -> {
            if (partitions.getAppliedCut() != reportedCut) {
              sendReport();
            }
          });
    }

    @Override
    public void onFailure(PartitionRunner runner, RuntimeException cause) {
      if (cause.getCause() instanceof CorruptFileException corrupt) {
        fileLoop.execute(() -> replica.verifyFile(corrupt.getFileName()));
      }
      loop.execute(
          () -> {
            if (partitions.retirePartition(runner)) {
              String reason =
                  "partition "
                      + PartitionTable.formatRange(runner.getRange())
                      + " failed: "
                      + cause.getMessage();
              LOGGER.warn("join {}", reason);
              monitor.recordFailure(reason);
              reopenMillis =
                  context.getClock().getMonotonicMillis() + RetryPolicy.RESTART.firstDelayMillis();
              sendReport();
            }
          });
    }
  }
}
