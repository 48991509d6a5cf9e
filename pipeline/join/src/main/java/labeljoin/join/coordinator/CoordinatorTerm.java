package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.runtime.Clock;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The placement of the {@link JoinCoordinator} during one term: it applies the joiners' reports,
 * and commits what the rules and the planner decide. Used on the term's loop.
 */
final class CoordinatorTerm {
  private static final long CHECK_PERIOD_MILLIS = 250;
  private static final long PLAN_PERIOD_MILLIS = 1000;
  private static final long LARGE_HEALTH_PERIOD_MILLIS = 1000;
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinCoordinator.class);

  private final ControllerTerm term;
  private final Clock clock;
  private final JoinerTracker joiners;
  private final PartitionRules rules;
  private final PartitionLedger ledger;
  private final LongConsumer ownerChangeCount;
  private long nextPlanMillis = Long.MIN_VALUE;
  private long nextHealthMillis = Long.MIN_VALUE;

  CoordinatorTerm(ControllerTerm term) {
    this.term = term;
    clock = term.getContext().getClock();
    joiners =
        new JoinerTracker(
            term.getContext(), () -> Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)));
    rules = new PartitionRules(term.getContext(), joiners);
    ledger = new PartitionLedger(term);
    ownerChangeCount =
        term.getContext()
            .getMetrics()
            .addCounter(
                "join_owner_changes_total", "Changes of a partition's owner by this controller.");
  }

  CompletableFuture<?> start() {
    return ledger
        .loadState(() -> PartitionPlanner.createPartitions(joiners.listNodes()))
        .thenRun(this::startServing);
  }

  private void startServing() {
    term.serve(
        JoinerProtocol.REPORT,
        (nodeId, report) ->
            report.controllerEpoch() == term.getEpoch()
                ? CompletableFuture.completedFuture(handleReport(nodeId, report))
                : term.confirmLeadership().thenApply(_ -> handleReport(nodeId, report)));
    ledger.publishTable();
    ledger.getProgress().publishCommitted();
    term.subscribe(
        StateKeys.MEMBERSHIP,
        _ -> {
          nextHealthMillis = Long.MIN_VALUE;
          checkPartitions();
        });
    term.getLoop().repeatMillis(CHECK_PERIOD_MILLIS, this::checkPartitions);
    new ColdStorageHandler(term, ledger).serveRequests();
  }

  private JoinerProtocol.Instructions handleReport(String nodeId, JoinerProtocol.Report report) {
    List<PartitionState> assigned = ledger.getAssigned(nodeId);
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
      ledger.getProgress().updateIfJoined();
    }
    return new JoinerProtocol.Instructions(
        term.getEpoch(),
        joiners.getSessionId(nodeId),
        assigned.stream().map(PartitionState::toAssignment).toList(),
        ledger.getColdStorage(),
        ledger.findCurrentOrigin());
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
    applyRules(ledger.getPartitions());
    if (clock.getMonotonicMillis() >= nextHealthMillis) {
      nextHealthMillis =
          clock.getMonotonicMillis() + (isClusterLarge() ? LARGE_HEALTH_PERIOD_MILLIS : 0);
      term.reportHealth("join", JoinHealth.compute(ledger.getPartitions(), joiners));
    }
  }

  private boolean isClusterLarge() {
    return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).isLarge();
  }

  private void applyRules(Collection<PartitionState> partitions) {
    List<PartitionRecord> changed = new ArrayList<>();
    for (PartitionState partition : partitions) {
      PartitionRecord next =
          partition.writing
              ? partition.record
              : rules.decideRecord(partition, ledger.getOwnedSlotCounts());
      if (!next.ownerId().equals(partition.record.ownerId())) {
        LOGGER.info(
            "moving {} from node {} to node {}",
            partition.formatName(),
            partition.record.ownerId(),
            next.ownerId());
        ownerChangeCount.accept(1);
        ledger.countOwnerChange(next);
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
        ledger.getPartitions().stream().map(partition -> partition.record).toList();
    List<PartitionRecord> changed =
        PartitionPlanner.plan(
                current, joiners.listNodes(), joiners.computeSpareBytes(ledger.getPartitions()))
            .stream()
            .filter(record -> !record.equals(ledger.findPartition(record).record))
            .toList();
    if (changed.stream().noneMatch(record -> ledger.findPartition(record).writing)) {
      nextPlanMillis = clock.getMonotonicMillis() + PLAN_PERIOD_MILLIS;
      commitRecords(changed);
    }
  }

  private void commitRecords(List<PartitionRecord> records) {
    if (!records.isEmpty()) {
      term.getLoop().onComplete(ledger.writeRecords(records), _ -> {}, _ -> {});
    }
  }

  CompletableFuture<List<String>> declareDataLost() {
    return new DataLossHandler(term, ledger, joiners).declareDataLost();
  }
}
