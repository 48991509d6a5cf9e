package labeljoin.join.coordinator;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.join.JoinProgress;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.storage.FileRef;

/**
 * Commits and then publishes the {@link JoinProgress}, with one write in flight. Used on the term's
 * loop.
 */
final class ProgressPublisher {
  private final ControllerTerm term;
  private final Collection<PartitionState> partitions;
  private JoinProgress committed = new JoinProgress(0, 0, 0, 0, 0);
  private boolean writing;

  /** {@code partitions} is a live view. */
  ProgressPublisher(ControllerTerm term, Collection<PartitionState> partitions) {
    this.term = term;
    this.partitions = partitions;
  }

  void load(Map<String, byte[]> values) {
    committed = Objects.requireNonNullElse(JoinMetadata.findProgress(values), committed);
  }

  long getJoinedCut() {
    return committed.joinedCut();
  }

  void publishCommitted() {
    term.publish(StateKeys.JOIN_PROGRESS, committed);
  }

  /** Does the same as {@link #update} after a report, and usually stops at the first partitions. */
  void updateIfJoined() {
    for (PartitionState partition : partitions) {
      if (partition.ownerReport == null
          || partition.ownerReport.appliedCut() <= committed.joinedCut()) {
        return;
      }
    }
    update();
  }

  /** Writes the progress if one of its cuts has changed. */
  void update() {
    if (writing) {
      return;
    }
    long appliedCut = Long.MAX_VALUE;
    long checkpointedCut = Long.MAX_VALUE;
    for (PartitionState partition : partitions) {
      appliedCut =
          Math.min(
              appliedCut, partition.ownerReport == null ? 0 : partition.ownerReport.appliedCut());
      checkpointedCut = Math.min(checkpointedCut, partition.record.checkpoint().cut());
    }
    long joinedCut = Math.max(appliedCut, committed.joinedCut());
    checkpointedCut = Math.min(checkpointedCut, joinedCut);
    if (joinedCut == committed.joinedCut() && checkpointedCut == committed.checkpointedCut()) {
      return;
    }
    JoinProgress next = createProgress(joinedCut, checkpointedCut);
    writing = true;
    term.getLoop()
        .onComplete(
            term.write(JoinMetadata.encodeProgress(next), Set.of()),
            _ -> {
              writing = false;
              committed = next;
              publishCommitted();
              update();
            },
            _ -> {});
  }

  private JoinProgress createProgress(long joinedCut, long checkpointedCut) {
    Set<FileRef> catalogs = new HashSet<>();
    long diskBytes = 0;
    for (PartitionState partition : partitions) {
      CheckpointPointer checkpoint = partition.record.checkpoint();
      diskBytes +=
          checkpoint.catalog() != null && catalogs.add(checkpoint.catalog())
              ? checkpoint.byteCount()
              : 0;
    }
    if (joinedCut == committed.joinedCut()) {
      return new JoinProgress(
          joinedCut,
          checkpointedCut,
          committed.heldLabelCount(),
          committed.predictionCount(),
          diskBytes);
    }
    List<JoinerProtocol.OwnerReport> reports =
        partitions.stream()
            .map(partition -> Objects.requireNonNull(partition.ownerReport))
            .toList();
    return new JoinProgress(
        joinedCut,
        checkpointedCut,
        reports.stream().mapToLong(report -> report.getHeldLabelCount(joinedCut)).sum(),
        reports.stream().mapToLong(JoinerProtocol.OwnerReport::predictionCount).sum(),
        diskBytes);
  }
}
