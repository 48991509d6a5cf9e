package labeljoin.join.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.join.partition.PartitionRecord;

/**
 * The disk space of each joiner while the {@link PartitionPlanner} changes the records. A joiner
 * gives up replicas when its spare space is below a tenth of them, and takes one only if a fifth
 * remains, so no replica moves back.
 */
final class SpacePlan {
  private static final double MIN_SPARE_RATIO = 0.1;
  private static final double RECEIVER_SPARE_RATIO = 0.2;

  private final Map<String, Long> spareBytes;
  private final Map<String, Long> replicaBytes = new HashMap<>();

  /**
   * A joiner that {@code spareBytes} lacks neither gives up replicas nor takes any without need.
   */
  SpacePlan(List<PartitionRecord> records, Map<String, Long> spareBytes) {
    this.spareBytes = new HashMap<>(spareBytes);
    for (PartitionRecord record : records) {
      record
          .replicaIds()
          .forEach(id -> replicaBytes.merge(id, record.checkpoint().byteCount(), Long::sum));
    }
  }

  boolean isNearlyFull(String nodeId) {
    return spareBytes.containsKey(nodeId)
        && getSpareBytes(nodeId) < MIN_SPARE_RATIO * replicaBytes.getOrDefault(nodeId, 0L);
  }

  boolean canReceive(String nodeId, long byteCount) {
    return spareBytes.containsKey(nodeId)
        && getSpareBytes(nodeId) - (double) byteCount
            >= RECEIVER_SPARE_RATIO * (replicaBytes.getOrDefault(nodeId, 0L) + byteCount);
  }

  long getSpareBytes(String nodeId) {
    return spareBytes.getOrDefault(nodeId, 0L);
  }

  /** Accounts for a change of the replicas of {@code record} to {@code replicaIds}. */
  void moveReplicas(PartitionRecord record, List<String> replicaIds) {
    long byteCount = record.checkpoint().byteCount();
    record.replicaIds().forEach(nodeId -> addBytes(nodeId, -byteCount));
    replicaIds.forEach(nodeId -> addBytes(nodeId, byteCount));
  }

  private void addBytes(String nodeId, long byteCount) {
    replicaBytes.merge(nodeId, byteCount, Long::sum);
    spareBytes.computeIfPresent(nodeId, (_, bytes) -> bytes - byteCount);
  }
}
