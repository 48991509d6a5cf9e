package labeljoin.join.coordinator;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.join.partition.PartitionRecord;

/** Describes what the join lacks and waits for. */
final class JoinHealth {
  private static final int MAX_REASON_COUNT = 10;

  private JoinHealth() {}

  static Health compute(Collection<PartitionState> partitions, JoinerTracker joiners) {
    Set<WaitReason> reasons = new LinkedHashSet<>();
    Set<String> requiredNodeIds = new TreeSet<>();
    joiners
        .getReports()
        .forEach(
            (nodeId, report) -> {
              if (report.blockedStreamId() != null) {
                reasons.add(
                    WaitReason.Code.JOIN_STREAM_UNREACHABLE.createReason(report.blockedStreamId()));
              }
              if (report.problem() != null) {
                reasons.add(
                    WaitReason.Code.JOINER_UNAVAILABLE.createReason(nodeId, report.problem()));
              }
            });
    long underReplicatedCount = 0;
    for (PartitionState partition : partitions) {
      PartitionRecord record = partition.record;
      underReplicatedCount +=
          joiners.countZones(partition.committed.holderIds)
                  < Math.max(2, record.replicaIds().size())
              ? 1
              : 0;
      if (joiners.hasReportTimeoutElapsed()) {
        findWaitReason(partition, joiners).ifPresent(reasons::add);
      }
      for (String nodeId : record.listNodeIds()) {
        if (joiners.isDraining(nodeId)) {
          requiredNodeIds.add(nodeId);
          if (record.replicaIds().contains(nodeId)) {
            reasons.add(
                WaitReason.Code.JOINER_DRAINING.createReason(nodeId, joiners.getZone(nodeId)));
          }
        }
      }
    }
    return new Health(
        underReplicatedCount,
        reasons.stream().limit(MAX_REASON_COUNT).toList(),
        List.copyOf(requiredNodeIds));
  }

  /** Returns whether the partition's state is on no responsive node. */
  static boolean isUnreachable(PartitionState partition, JoinerTracker joiners) {
    boolean open =
        partition.ownerReport != null && joiners.isResponsive(partition.record.ownerId());
    return !open && joiners.countZones(partition.committed.holderIds) == 0;
  }

  private static Optional<WaitReason> findWaitReason(
      PartitionState partition, JoinerTracker joiners) {
    String nodeIds = String.join(", ", partition.record.listNodeIds());
    if (isUnreachable(partition, joiners)) {
      return Optional.of(
          WaitReason.Code.CHECKPOINT_UNREACHABLE.createReason(partition.formatName(), nodeIds));
    }
    if (joiners.countZones(partition.record.listNodeIds()) < 2) {
      return Optional.of(WaitReason.Code.CHECKPOINT_ZONE_MISSING.createReason());
    }
    return Optional.empty();
  }
}
