package labeljoin.join.coordinator;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A partition as the controller sees it: its committed record, and what joiners have reported in
 * this term.
 */
final class PartitionState {
  /** A checkpoint, and the nodes whose newest report says that they hold it. */
  static final class Holdings {
    final CheckpointPointer pointer;
    final Set<String> holderIds = new TreeSet<>();
    final Set<String> lackingIds = new TreeSet<>();

    /** When two zones first held it. */
    long quorumMillis = Long.MAX_VALUE;

    Holdings(CheckpointPointer pointer) {
      this.pointer = pointer;
    }

    void update(String nodeId, Set<String> heldCatalogs, Set<String> incompleteCatalogs) {
      FileRef catalog = pointer.catalog();
      holderIds.remove(nodeId);
      lackingIds.remove(nodeId);
      if (catalog == null || heldCatalogs.contains(catalog.name())) {
        holderIds.add(nodeId);
      } else if (incompleteCatalogs.contains(catalog.name())) {
        lackingIds.add(nodeId);
      }
    }
  }

  PartitionRecord record;
  Holdings committed;
  @Nullable Holdings proposed;
  JoinerProtocol.@Nullable OwnerReport ownerReport;

  /** Whether a change of the record is being committed; the proposal stays fixed meanwhile. */
  boolean writing;

  long checkpointMillis;

  /** Since when the preferred owner has been ready to take over. */
  long handoverReadyMillis = Long.MAX_VALUE;

  PartitionState(PartitionRecord record, long nowMillis) {
    this.record = record;
    committed = new Holdings(record.checkpoint());
    checkpointMillis = nowMillis;
  }

  /** Returns the state of {@code updated}, a committed successor of this record or a part of it. */
  PartitionState createSuccessor(PartitionRecord updated, long nowMillis) {
    PartitionState next = new PartitionState(updated, nowMillis);
    for (Holdings known : proposed == null ? List.of(committed) : List.of(committed, proposed)) {
      if (known.pointer.equals(updated.checkpoint())) {
        known.holderIds.stream().filter(updated::hasNode).forEach(next.committed.holderIds::add);
        known.lackingIds.stream().filter(updated::hasNode).forEach(next.committed.lackingIds::add);
      }
    }
    if (updated.checkpoint().equals(record.checkpoint())) {
      next.checkpointMillis = checkpointMillis;
    }
    if (updated.epoch() == record.epoch()) {
      next.ownerReport = ownerReport;
      next.handoverReadyMillis = handoverReadyMillis;
      if (proposed != null && proposed.pointer.cut() > updated.checkpoint().cut()) {
        next.proposed = proposed;
        proposed.holderIds.removeIf(id -> !updated.hasNode(id));
      }
    }
    return next;
  }

  /** Takes the owner's report, or null if its store is not open. */
  void setOwnerReport(JoinerProtocol.@Nullable OwnerReport report) {
    ownerReport = report;
    if (writing) {
      return;
    }
    if (report == null || !report.isSuccessorOf(record.checkpoint())) {
      proposed = null;
    } else if (proposed == null || !proposed.pointer.equals(report.newestCheckpoint())) {
      proposed = new Holdings(report.newestCheckpoint());
    }
  }

  JoinerProtocol.Assignment toAssignment() {
    return new JoinerProtocol.Assignment(
        record.range(),
        record.epoch(),
        record.listNodeIds(),
        record.checkpoint(),
        proposed == null ? null : proposed.pointer);
  }

  String formatName() {
    return "join partition " + PartitionTable.formatRange(record.range());
  }
}
