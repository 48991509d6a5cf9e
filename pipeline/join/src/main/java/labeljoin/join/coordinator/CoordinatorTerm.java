package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state and the steps of the {@link JoinCoordinator} during one term. Used on the term's loop.
 */
final class CoordinatorTerm {
  private static final long WRITE_WAIT_MILLIS = 20;
  private static final long LOST_OBJECTS_TIMEOUT_MILLIS = 3000;

  /** Bounds one commit. */
  private static final int MAX_LOST_KEY_COUNT = 2048;

  private static final long CHECK_PERIOD_MILLIS = 250;
  private static final long PLAN_PERIOD_MILLIS = 1000;
  private static final long LARGE_HEALTH_PERIOD_MILLIS = 1000;
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinCoordinator.class);

  private final ControllerTerm term;
  private final Clock clock;
  private final JoinerTracker joiners;
  private final PartitionRules rules;
  private final ProgressPublisher progress;
  private final NavigableMap<Integer, PartitionState> partitionsByStartSlot = new TreeMap<>();
  private final Map<String, List<PartitionState>> partitionsByNode = new HashMap<>();
  private final Map<String, Integer> ownedSlotCounts = new HashMap<>();
  private final LongConsumer ownerChangeCount;

  /** The last committed origin of each term. */
  private final Map<Long, UploadOrigin> originsByTerm = new TreeMap<>();

  private @Nullable UploadOrigin writtenOrigin;
  private @Nullable ColdStorage coldStorage;
  private long nextPlanMillis = Long.MIN_VALUE;
  private long nextHealthMillis = Long.MIN_VALUE;

  CoordinatorTerm(ControllerTerm term) {
    this.term = term;
    clock = term.getContext().getClock();
    joiners =
        new JoinerTracker(
            term.getContext(), () -> Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)));
    rules = new PartitionRules(term.getContext(), joiners);
    progress = new ProgressPublisher(term, partitionsByStartSlot.values());
    ownerChangeCount =
        term.getContext()
            .getMetrics()
            .addCounter(
                "join_owner_changes_total", "Changes of a partition's owner by this controller.");
  }

  CompletableFuture<?> start() {
    return term.read(JoinMetadata.KEY_PREFIX)
        .thenCompose(
            values -> {
              progress.load(values);
              coldStorage = JoinMetadata.findColdStorage(values);
              UploadOrigin.readAll(values)
                  .forEach(origin -> originsByTerm.put(origin.termId(), origin));

              List<PartitionRecord> stored = JoinMetadata.decodeRecords(values);
              if (JoinMetadata.hasLegacyRecord(values)) {
                List<PartitionRecord> upgraded = stored.stream().map(this::markLegacyCuts).toList();
                return writeUpgradedRecords(upgraded).thenApply(_ -> upgraded);
              }
              if (!stored.isEmpty()) {
                return coldStorage == null
                    ? CompletableFuture.completedFuture(stored)
                    : writeValues(new TreeMap<>()).thenApply(_ -> stored);
              }
              List<PartitionRecord> created =
                  PartitionPlanner.createPartitions(joiners.listNodes());
              return term.write(JoinMetadata.encodeRecords(created), Set.of())
                  .thenApply(_ -> created);
            })
        .thenAccept(this::startServing);
  }

  private PartitionRecord markLegacyCuts(PartitionRecord record) {
    return record
        .withOwner(record.ownerId())
        .withCheckpoint(record.checkpoint().withLastLegacyCut(progress.getJoinedCut()));
  }

  private CompletableFuture<?> writeUpgradedRecords(List<PartitionRecord> records) {
    Map<String, byte[]> values = JoinMetadata.encodeRecords(records);
    if (coldStorage != null) {
      long newestCut = Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number();
      var origin = new UploadOrigin(UploadOrigin.LEGACY_TERM_ID, newestCut);
      origin.addTo(values);
      originsByTerm.put(origin.termId(), origin);
    }
    return writeValues(values);
  }

  private void startServing(List<PartitionRecord> records) {
    records.forEach(record -> putPartition(new PartitionState(record, clock.getMonotonicMillis())));
    term.serve(
        JoinerProtocol.REPORT,
        (nodeId, report) ->
            report.controllerEpoch() == term.getEpoch()
                ? CompletableFuture.completedFuture(handleReport(nodeId, report))
                : term.confirmLeadership().thenApply(_ -> handleReport(nodeId, report)));
    publishTable();
    progress.publishCommitted();
    term.subscribe(
        StateKeys.MEMBERSHIP,
        _ -> {
          nextHealthMillis = Long.MIN_VALUE;
          checkPartitions();
        });
    term.getLoop().repeatMillis(CHECK_PERIOD_MILLIS, this::checkPartitions);
    serveColdStorage();
  }

  private void serveColdStorage() {
    term.serve(
        ColdStorageProtocol.GET_STATUS,
        (_, _) -> term.confirmLeadership().thenApply(_ -> getColdStatus()));
    term.serve(ColdStorageProtocol.UPDATE, (_, settings) -> updateColdStorage(settings));
    term.serve(
        ColdStorageProtocol.LIST_PARTITIONS,
        (_, range) ->
            CompletableFuture.completedFuture(
                new ColdStorageProtocol.Partitions(
                    partitionsByStartSlot
                        .subMap(range.startSlot(), range.endSlot())
                        .values()
                        .stream()
                        .map(partition -> partition.record)
                        .toList(),
                    List.copyOf(originsByTerm.values()),
                    Objects.requireNonNullElse(term.get(JoinBackup.BACKUP_CUT), 0L))));
    ColdStorage initial = term.getContext().getCluster().config().initialColdStorage();
    if (coldStorage == null && initial != null) {
      term.getLoop().onComplete(updateColdStorage(initial), _ -> {}, _ -> {});
    }
  }

  private ColdStorageProtocol.Status getColdStatus() {
    List<CheckpointPointer> checkpoints =
        partitionsByStartSlot.values().stream()
            .map(partition -> partition.record.checkpoint())
            .toList();
    return new ColdStorageProtocol.Status(
        coldStorage,
        checkpoints.stream().mapToLong(CheckpointPointer::byteCount).sum(),
        checkpoints.stream().mapToLong(CheckpointPointer::coldByteCount).sum());
  }

  /**
   * Commits the settings with a new epoch of every partition. So each store reopens with them, and
   * no upload to the former location is ever committed.
   */
  private CompletableFuture<ColdStorageProtocol.Status> updateColdStorage(ColdStorage settings) {
    if (partitionsByStartSlot.values().stream().anyMatch(partition -> partition.writing)) {
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      term.getLoop().scheduleMillis(WRITE_WAIT_MILLIS, () -> delay.complete(true));
      return delay.thenCompose(_ -> updateColdStorage(settings));
    }
    if (settings.equals(coldStorage)) {
      return term.confirmLeadership().thenApply(_ -> getColdStatus());
    }
    if (coldStorage != null
        && !settings.location().equals(coldStorage.location())
        && getColdStatus().coldByteCount() > 0) {
      return CompletableFuture.failedFuture(
          new ServiceException(
              ErrorCode.CONFLICT,
              "url, endpoint and region cannot change, since "
                  + coldStorage.location().url()
                  + " holds "
                  + getColdStatus().coldByteCount()
                  + " bytes of the join"));
    }
    List<PartitionRecord> records =
        partitionsByStartSlot.values().stream()
            .map(partition -> partition.record.withOwner(partition.record.ownerId()))
            .toList();
    return writeRecords(
            records, JoinMetadata.encodeColdStorage(settings), () -> coldStorage = settings)
        .thenApply(_ -> getColdStatus());
  }

  private void putPartition(PartitionState partition) {
    PartitionState replaced =
        partitionsByStartSlot.put(partition.record.range().startSlot(), partition);
    if (replaced != null) {
      replaced.record.listNodeIds().forEach(nodeId -> getAssigned(nodeId).remove(replaced));
    }
    for (String nodeId : partition.record.listNodeIds()) {
      getAssigned(nodeId).add(partition);
      getAssigned(nodeId).sort(Comparator.comparingInt(other -> other.record.range().startSlot()));
    }
  }

  private List<PartitionState> getAssigned(String nodeId) {
    return partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
  }

  private JoinerProtocol.Instructions handleReport(String nodeId, JoinerProtocol.Report report) {
    List<PartitionState> assigned = getAssigned(nodeId);
    if (joiners.addReport(nodeId, report, term.getEpoch())) {
      boolean current =
          report.controllerEpoch() == term.getEpoch()
              && report.sessionId() == joiners.getSessionId(nodeId);
      Set<String> held = current ? new HashSet<>(report.heldCatalogs()) : Set.of();
      Set<String> incomplete = current ? new HashSet<>(report.incompleteCatalogs()) : Set.of();
      for (PartitionState partition : assigned) {
        applyOwnerReport(partition, nodeId, report);
        partition.committed.update(nodeId, held, incomplete);
        if (partition.proposed != null) {
          partition.proposed.update(nodeId, held, incomplete);
        }
      }
      // A large cluster leaves the rules to the next check, which commits many changes together.
      if (!isClusterLarge()) {
        applyRules(assigned);
      }
      progress.updateIfJoined();
    }
    return new JoinerProtocol.Instructions(
        term.getEpoch(),
        joiners.getSessionId(nodeId),
        assigned.stream().map(PartitionState::toAssignment).toList(),
        coldStorage,
        writtenOrigin == null ? null : originsByTerm.get(writtenOrigin.termId()));
  }

  private void applyOwnerReport(
      PartitionState partition, String nodeId, JoinerProtocol.Report report) {
    PartitionRecord record = partition.record;
    Optional<JoinerProtocol.OwnerReport> owned =
        report.ownedPartitions().stream()
            .filter(candidate -> candidate.range().equals(record.range()))
            .findFirst();
    if (record.ownerId().equals(nodeId)) {
      partition.setOwnerReport(
          owned.filter(candidate -> candidate.epoch() == record.epoch()).orElse(null));
    }
  }

  private void checkPartitions() {
    joiners.update();
    planPlacement();
    applyRules(partitionsByStartSlot.values());
    if (clock.getMonotonicMillis() >= nextHealthMillis) {
      nextHealthMillis =
          clock.getMonotonicMillis() + (isClusterLarge() ? LARGE_HEALTH_PERIOD_MILLIS : 0);
      term.reportHealth("join", JoinHealth.compute(partitionsByStartSlot.values(), joiners));
    }
  }

  private boolean isClusterLarge() {
    return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).isLarge();
  }

  private void applyRules(Collection<PartitionState> partitions) {
    List<PartitionRecord> changed = new ArrayList<>();
    for (PartitionState partition : partitions) {
      PartitionRecord next =
          partition.writing ? partition.record : rules.decideRecord(partition, ownedSlotCounts);
      if (!next.ownerId().equals(partition.record.ownerId())) {
        LOGGER.info(
            "moving {} from node {} to node {}",
            partition.formatName(),
            partition.record.ownerId(),
            next.ownerId());
        ownerChangeCount.accept(1);
        ownedSlotCounts.merge(next.ownerId(), next.range().getSlotCount(), Integer::sum);
      }
      if (!next.equals(partition.record)) {
        changed.add(next);
      }
    }
    commitRecords(changed);
  }

  /**
   * A plan is committed whole; if it touches a partition that is being written, the next check
   * plans again.
   */
  private void planPlacement() {
    if (clock.getMonotonicMillis() < nextPlanMillis) {
      return;
    }
    List<PartitionRecord> current =
        partitionsByStartSlot.values().stream().map(partition -> partition.record).toList();
    List<PartitionRecord> changed =
        PartitionPlanner.plan(
                current,
                joiners.listNodes(),
                joiners.computeSpareBytes(partitionsByStartSlot.values()))
            .stream()
            .filter(record -> !record.equals(findPartition(record).record))
            .toList();
    if (changed.stream().noneMatch(record -> findPartition(record).writing)) {
      nextPlanMillis = clock.getMonotonicMillis() + PLAN_PERIOD_MILLIS;
      commitRecords(changed);
    }
  }

  /** Commits the successors, or the parts, of partitions that are not being written. */
  private void commitRecords(List<PartitionRecord> records) {
    if (!records.isEmpty()) {
      term.getLoop().onComplete(writeRecords(records), _ -> {}, _ -> {});
    }
  }

  private CompletableFuture<?> writeRecords(List<PartitionRecord> records) {
    return writeRecords(records, Map.of(), () -> {});
  }

  /** Also commits {@code otherValues}. {@code onCommitted} runs before the records take effect. */
  private CompletableFuture<?> writeRecords(
      List<PartitionRecord> records, Map<String, byte[]> otherValues, Runnable onCommitted) {
    records.forEach(record -> findPartition(record).writing = true);
    Map<String, byte[]> values = JoinMetadata.encodeRecords(records);
    values.putAll(otherValues);
    return writeValues(values)
        .thenRun(
            () -> {
              onCommitted.run();
              boolean routesChanged =
                  records.stream()
                      .anyMatch(record -> record.epoch() != findPartition(record).record.epoch());
              List<PartitionState> successors =
                  records.stream()
                      .map(
                          record ->
                              findPartition(record)
                                  .createSuccessor(record, clock.getMonotonicMillis()))
                      .toList();
              successors.forEach(this::putPartition);
              if (routesChanged) {
                publishTable();
              }
              progress.update();
            });
  }

  /** Commits {@code values}, and with cold storage this term's next {@link UploadOrigin}. */
  private CompletableFuture<?> writeValues(Map<String, byte[]> values) {
    if (coldStorage == null && JoinMetadata.findColdStorage(values) == null) {
      return term.write(values, Set.of());
    }
    UploadOrigin origin =
        writtenOrigin == null
            ? new UploadOrigin(term.getContext().createRandom().nextLong(), 0)
            : new UploadOrigin(writtenOrigin.termId(), writtenOrigin.sequence() + 1);
    writtenOrigin = origin;
    origin.addTo(values);
    return term.write(values, Set.of()).thenRun(() -> originsByTerm.put(origin.termId(), origin));
  }

  /** Returns the current partition that contains the range of {@code record}. */
  private PartitionState findPartition(PartitionRecord record) {
    return partitionsByStartSlot.floorEntry(record.range().startSlot()).getValue();
  }

  private void publishTable() {
    List<PartitionTable.Route> routes =
        partitionsByStartSlot.values().stream()
            .map(
                partition ->
                    new PartitionTable.Route(
                        partition.record.range(),
                        partition.record.ownerId(),
                        partition.record.epoch()))
            .toList();
    ownedSlotCounts.clear();
    routes.forEach(
        route ->
            ownedSlotCounts.merge(route.ownerId(), route.range().getSlotCount(), Integer::sum));
    term.publish(PartitionTable.STATE_KEY, new PartitionTable(routes));
  }

  CompletableFuture<List<String>> declareDataLost() {
    if (!joiners.hasReportTimeoutElapsed()) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable(
              "the controller has just started and does not yet know which joiners hold checkpoints"));
    }
    List<String> losses = new ArrayList<>();
    List<PartitionRecord> emptied = new ArrayList<>();
    for (PartitionState partition : partitionsByStartSlot.values()) {
      CheckpointPointer checkpoint = partition.record.checkpoint();
      if (!partition.writing && checkpoint.catalog() != null && isLost(partition)) {
        losses.add(partition.formatName() + " up to cut " + checkpoint.cut());
        emptied.add(
            partition
                .record
                .withOwner(partition.record.ownerId())
                .withCheckpoint(
                    CheckpointPointer.createEmpty(checkpoint.cut(), checkpoint.cutHash())));
      }
    }
    CompletableFuture<?> written =
        emptied.isEmpty() ? CompletableFuture.allOf() : writeRecords(emptied);
    return written
        .thenCompose(_ -> findLostObjects())
        .thenCompose(lostKeys -> dropLostObjects(lostKeys, losses));
  }

  /**
   * An owner that does not answer contributes nothing, so only what is known to be absent is given
   * up.
   */
  private CompletableFuture<Set<String>> findLostObjects() {
    Set<String> lostKeys = new TreeSet<>();
    return CompletableFuture.allOf(
            partitionsByStartSlot.values().stream()
                .map(partition -> partition.record)
                .filter(record -> record.checkpoint().coldByteCount() > 0)
                .map(PartitionRecord::ownerId)
                .distinct()
                .filter(joiners::isResponsive)
                .map(
                    ownerId ->
                        term.getContext()
                            .getNetwork()
                            .call(
                                ownerId,
                                ColdStorageProtocol.FIND_LOST_OBJECTS,
                                Endpoint.Empty.INSTANCE,
                                LOST_OBJECTS_TIMEOUT_MILLIS,
                                term.getLoop())
                            .thenAccept(
                                reply -> reply.keysByStartSlot().values().forEach(lostKeys::addAll))
                            .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> lostKeys, term.getLoop());
  }

  /**
   * Commits the keys with a new epoch, so that every replay from the checkpoint lacks the same
   * rows.
   */
  private CompletableFuture<List<String>> dropLostObjects(
      Set<String> lostKeys, List<String> losses) {
    Map<Integer, List<String>> keysByStartSlot = new TreeMap<>();
    for (String key : lostKeys) {
      // The halves of a split share their parent's objects.
      HashRange range = Objects.requireNonNull(ColdFileId.parseKey(key)).range();
      for (int startSlot :
          partitionsByStartSlot.subMap(range.startSlot(), range.endSlot()).keySet()) {
        keysByStartSlot.computeIfAbsent(startSlot, _ -> new ArrayList<>()).add(key);
      }
    }
    if (keysByStartSlot.keySet().stream()
        .map(partitionsByStartSlot::get)
        .anyMatch(partition -> partition != null && partition.writing)) {
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      term.getLoop().scheduleMillis(WRITE_WAIT_MILLIS, () -> delay.complete(true));
      return delay.thenCompose(_ -> dropLostObjects(lostKeys, losses));
    }
    List<PartitionRecord> records = new ArrayList<>();
    for (PartitionState partition : partitionsByStartSlot.values()) {
      PartitionRecord record = partition.record;
      List<String> keys =
          keysByStartSlot.getOrDefault(record.range().startSlot(), List.of()).stream()
              .filter(key -> !record.checkpoint().listLostKeys().contains(key))
              .toList();
      if (!keys.isEmpty() && losses.size() < MAX_LOST_KEY_COUNT) {
        keys.forEach(
            key ->
                losses.add(
                    "the predictions of " + partition.formatName() + " in the cold object " + key));
        records.add(
            record
                .withOwner(record.ownerId())
                .withCheckpoint(record.checkpoint().addLostKeys(keys)));
      }
    }
    return records.isEmpty()
        ? CompletableFuture.completedFuture(losses)
        : writeRecords(records).thenApply(_ -> losses);
  }

  /** A responsive joiner that is still checking its disk may turn out to hold the checkpoint. */
  private boolean isLost(PartitionState partition) {
    return JoinHealth.isUnreachable(partition, joiners)
        && partition.record.listNodeIds().stream()
            .filter(joiners::isResponsive)
            .allMatch(partition.committed.lackingIds::contains);
  }
}
