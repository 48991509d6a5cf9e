package labeljoin.join.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.PartitionRecord;

/**
 * The changes that one partition's state calls for: a new owner, a new checkpoint, or the release
 * of a former replica.
 */
final class PartitionRules {
  /**
   * How long a checkpoint that two zones hold waits for the third, so that it rarely counts as
   * under-replicated.
   */
  private static final long THIRD_COPY_WAIT_MILLIS = 1500;

  private static final long FRESH_CHECKPOINT_MILLIS = 1000;

  private final Clock clock;
  private final JoinerTracker joiners;
  private final long maxHandoverWaitMillis;

  PartitionRules(NodeContext context, JoinerTracker joiners) {
    this.joiners = joiners;
    clock = context.getClock();
    maxHandoverWaitMillis = context.getLimits().join().handoverMillis();
  }

  /**
   * Returns the next record, which may be the current one. {@code ownedSlotCounts} is the load by
   * node id.
   */
  PartitionRecord decideRecord(PartitionState partition, Map<String, Integer> ownedSlotCounts) {
    PartitionRecord record = partition.record;
    String ownerId = chooseOwner(partition, ownedSlotCounts);
    if (!ownerId.equals(record.ownerId())) {
      return record.withOwner(ownerId);
    }
    PartitionState.Holdings proposed = partition.proposed;
    if (proposed != null && canCommit(partition, proposed)) {
      return record.withCheckpoint(proposed.pointer);
    }
    return record.formerReplicaIds().isEmpty()
        ? record
        : record.withFormerReplicas(
            record.formerReplicaIds().stream().filter(id -> isStillNeeded(partition, id)).toList());
  }

  private String chooseOwner(PartitionState partition, Map<String, Integer> ownedSlotCounts) {
    PartitionRecord record = partition.record;
    Set<String> holderIds = partition.committed.holderIds;
    boolean failed = joiners.hasFailed(record.ownerId());
    if (!failed
        && (partition.ownerReport != null
            || !partition.committed.lackingIds.contains(record.ownerId()))) {
      return isHandoverDue(partition) ? record.preferredOwnerId() : record.ownerId();
    }
    // A node that lacks files is chosen only if no holder is available: it has to copy them first.
    return record.listNodeIds().stream()
        .filter(
            id ->
                joiners.isAvailable(id)
                    && (holderIds.contains(id) || (failed && joiners.hasReportTimeoutElapsed())))
        .min(
            Comparator.comparing((String id) -> !holderIds.contains(id))
                .thenComparing(joiners::isDraining)
                .thenComparing(id -> !id.equals(record.preferredOwnerId()))
                .thenComparing(id -> ownedSlotCounts.getOrDefault(id, 0)))
        .orElse(record.ownerId());
  }

  /**
   * A planned change of owner waits for a fresh checkpoint, so that the new owner has little to
   * replay.
   */
  private boolean isHandoverDue(PartitionState partition) {
    String preferredId = partition.record.preferredOwnerId();
    if (preferredId.equals(partition.record.ownerId())
        || !joiners.isStable(preferredId)
        || !partition.committed.holderIds.contains(preferredId)) {
      partition.handoverReadyMillis = Long.MAX_VALUE;
      return false;
    }
    long nowMillis = clock.getMonotonicMillis();
    partition.handoverReadyMillis = Math.min(partition.handoverReadyMillis, nowMillis);
    return partition.record.checkpoint().catalog() == null
        || nowMillis - partition.checkpointMillis <= FRESH_CHECKPOINT_MILLIS
        || nowMillis - partition.handoverReadyMillis >= maxHandoverWaitMillis;
  }

  private boolean canCommit(PartitionState partition, PartitionState.Holdings proposed) {
    if (joiners.countZones(proposed.holderIds) < 2) {
      return false;
    }
    long nowMillis = clock.getMonotonicMillis();
    proposed.quorumMillis = Math.min(proposed.quorumMillis, nowMillis);
    return nowMillis - proposed.quorumMillis >= THIRD_COPY_WAIT_MILLIS
        || partition.committed.holderIds.stream()
            .filter(joiners::isResponsive)
            .allMatch(proposed.holderIds::contains);
  }

  private boolean isStillNeeded(PartitionState partition, String formerId) {
    List<String> replicaIds = partition.record.replicaIds();
    List<String> holdingIds =
        replicaIds.stream()
            .filter(id -> joiners.isResponsive(id) && partition.committed.holderIds.contains(id))
            .toList();
    boolean replaced =
        holdingIds.size() == replicaIds.size()
            || holdingIds.stream()
                .anyMatch(id -> joiners.getZone(id).equals(joiners.getZone(formerId)));
    // A cancelled replacement has no complete copy, and must stop fetching one.
    boolean lacking = partition.committed.lackingIds.contains(formerId);
    return formerId.equals(partition.record.ownerId())
        || holdingIds.size() < 2
        || !(replaced || lacking);
  }
}
