package labeljoin.join.partition;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.join.store.HashRange;

/**
 * What the metadata store holds of one partition: a few hundred bytes.
 *
 * @param epoch rises whenever the owner has to open the checkpoint anew
 * @param preferredOwnerId the replica that should own the partition once it is up and has the files
 * @param replicaIds the nodes that should hold the checkpoint, each in another zone
 * @param formerReplicaIds replaced nodes, which keep their copy until their replacement has one
 */
public record PartitionRecord(
    HashRange range,
    String ownerId,
    long epoch,
    String preferredOwnerId,
    List<String> replicaIds,
    List<String> formerReplicaIds,
    CheckpointPointer checkpoint) {
  /** Returns the nodes that keep a copy, the owner first. */
  public List<String> listNodeIds() {
    return Stream.of(List.of(ownerId), replicaIds, formerReplicaIds)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  public boolean hasNode(String nodeId) {
    return ownerId.equals(nodeId)
        || replicaIds.contains(nodeId)
        || formerReplicaIds.contains(nodeId);
  }

  public PartitionRecord withOwner(String newOwnerId) {
    return new PartitionRecord(
        range, newOwnerId, epoch + 1, preferredOwnerId, replicaIds, formerReplicaIds, checkpoint);
  }

  public PartitionRecord withPreferredOwner(String nodeId) {
    return new PartitionRecord(
        range, ownerId, epoch, nodeId, replicaIds, formerReplicaIds, checkpoint);
  }

  public PartitionRecord withCheckpoint(CheckpointPointer pointer) {
    return new PartitionRecord(
        range, ownerId, epoch, preferredOwnerId, replicaIds, formerReplicaIds, pointer);
  }

  public PartitionRecord withFormerReplicas(List<String> nodeIds) {
    return new PartitionRecord(
        range, ownerId, epoch, preferredOwnerId, replicaIds, nodeIds, checkpoint);
  }

  /** Sets the replicas; those that leave become former replicas. */
  public PartitionRecord withReplicas(List<String> nodeIds) {
    List<String> former =
        Stream.concat(formerReplicaIds.stream(), replicaIds.stream())
            .filter(id -> !nodeIds.contains(id))
            .toList();
    return new PartitionRecord(
        range, ownerId, epoch, preferredOwnerId, nodeIds, former, checkpoint);
  }

  /** Returns the two halves, which both start from this partition's checkpoint. */
  public List<PartitionRecord> split() {
    int middle = range.startSlot() + range.getSlotCount() / 2;
    return Stream.of(
            new HashRange(range.startSlot(), middle), new HashRange(middle, range.endSlot()))
        .map(
            half ->
                new PartitionRecord(
                    half,
                    ownerId,
                    epoch + 1,
                    preferredOwnerId,
                    replicaIds,
                    formerReplicaIds,
                    checkpoint))
        .toList();
  }
}
