package labeljoin.join.coordinator;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.ColdStorage;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionRecord;

/** Serves the controller's endpoints of {@link ColdStorageProtocol}. Used on the term's loop. */
final class ColdStorageHandler {
  private final ControllerTerm term;
  private final PartitionLedger ledger;

  ColdStorageHandler(ControllerTerm term, PartitionLedger ledger) {
    this.term = term;
    this.ledger = ledger;
  }

  void serveRequests() {
    term.serve(
        ColdStorageProtocol.GET_STATUS,
        (_, _) -> term.confirmLeadership().thenApply(_ -> getStatus()));
    TimedCommand.serveBothForms(term, ColdStorageProtocol.UPDATE, this::updateSettings);
    term.serve(
        ColdStorageProtocol.LIST_PARTITIONS,
        (_, range) ->
            CompletableFuture.completedFuture(
                new ColdStorageProtocol.Partitions(
                    ledger.getPartitionsIn(range).stream()
                        .map(partition -> partition.record)
                        .toList(),
                    ledger.listOrigins(),
                    Objects.requireNonNullElse(term.get(JoinBackup.BACKUP_CUT), 0L),
                    ledger.listFormerColdStorage())));
    ColdStorage initial = term.getContext().getCluster().config().initialColdStorage();
    if (ledger.getColdStorage() == null && initial != null) {
      term.getLoop().onComplete(updateSettings(CommandGuard.NONE, initial), _ -> {}, _ -> {});
    }
  }

  private ColdStorageProtocol.Status getStatus() {
    List<CheckpointPointer> checkpoints =
        ledger.getPartitions().stream().map(partition -> partition.record.checkpoint()).toList();
    return new ColdStorageProtocol.Status(
        ledger.getColdStorage(),
        checkpoints.stream().mapToLong(CheckpointPointer::byteCount).sum(),
        checkpoints.stream().mapToLong(CheckpointPointer::coldByteCount).sum());
  }

  /**
   * Commits the settings with a new epoch of every partition. So each store reopens with them, and
   * no upload to the former location is ever committed. The collectors delete those uploads.
   */
  private CompletableFuture<ColdStorageProtocol.Status> updateSettings(
      CommandGuard guard, ColdStorage settings) {
    if (ledger.getPartitions().stream().anyMatch(partition -> partition.writing)) {
      return ledger.waitForWrites().thenCompose(_ -> updateSettings(guard, settings));
    }
    guard.checkConditions(term);
    ColdStorage coldStorage = ledger.getColdStorage();
    if (settings.equals(coldStorage)) {
      return term.confirmLeadership().thenApply(_ -> getStatus());
    }
    if (coldStorage != null
        && !settings.location().equals(coldStorage.location())
        && getStatus().coldByteCount() > 0) {
      return CompletableFuture.failedFuture(
          new ServiceException(
              ErrorCode.CONFLICT,
              "url, endpoint and region cannot change, since "
                  + coldStorage.location().url()
                  + " holds "
                  + getStatus().coldByteCount()
                  + " bytes of the join"));
    }
    List<PartitionRecord> records =
        ledger.getPartitions().stream()
            .map(partition -> partition.record.withOwner(partition.record.ownerId()))
            .toList();
    return ledger.writeColdStorage(settings, records).thenApply(_ -> getStatus());
  }
}
