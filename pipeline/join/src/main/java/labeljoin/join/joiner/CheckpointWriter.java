package labeljoin.join.joiner;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.checkpoint.CheckpointReplica;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/** Writes the checkpoints and backup snapshots of one store. Used on its store loop. */
final class CheckpointWriter {
  private final NodeContext context;
  private final StoreOptions options;
  private final LongConsumer checkpointCount;
  private CheckpointPointer newestCheckpoint;
  private @Nullable String parentCatalogName;
  private List<String> proposedNames = List.of();

  CheckpointWriter(NodeContext context, StoreOptions options, CheckpointPointer openedCheckpoint) {
    this.context = context;
    this.options = options;
    newestCheckpoint = openedCheckpoint;
    checkpointCount =
        context
            .getMetrics()
            .addCounter("join_checkpoints_total", "Checkpoints written by this node's partitions.");
  }

  /** Returns the last checkpoint that the store wrote or opened. */
  CheckpointPointer getNewestCheckpoint() {
    return newestCheckpoint;
  }

  /** Returns the catalog of the checkpoint before the newest, or null. */
  @Nullable String getParentCatalogName() {
    return parentCatalogName;
  }

  /** Returns the files of the last checkpoint that was written. */
  List<String> getProposedNames() {
    return proposedNames;
  }

  private FileRef writeCatalog(CheckpointCatalog catalog, long cut) {
    byte[] content = catalog.encode();
    FileRef file = FileRef.of(options.filePrefix() + "-" + cut + ".catalog", content);
    context.getDisk().writeAtomically(CheckpointReplica.DIRECTORY + "/" + file.name(), content);
    return file;
  }

  /**
   * Writes a checkpoint that is never proposed, so it need not wait for the previous one's commit.
   */
  PartitionSnapshot writeSnapshot(PartitionStore openStore, long cutHash) {
    long cut = openStore.getAppliedCut();
    CheckpointCatalog catalog = CheckpointCatalog.of(openStore.writeCheckpoint());
    List<PartitionSnapshot.ColdObjects> coldFiles =
        catalog.listColdFiles().stream()
            .map(
                file ->
                    new PartitionSnapshot.ColdObjects(
                        file.id().getKeyPrefix(),
                        file.partCount(),
                        new FileRef(
                            file.source().name(), file.source().size(), file.source().checksum())))
            .toList();
    return new PartitionSnapshot(
        options.range().startSlot(),
        options.range().endSlot(),
        context.getSelf().id(),
        cut,
        cutHash,
        writeCatalog(catalog, cut),
        catalog.files(),
        coldFiles,
        openStore.getHeldLabelCount(),
        openStore.getPredictionCount());
  }

  /** Writes the checkpoint that the next report proposes. */
  void writeCheckpoint(PartitionStore openStore, long cutHash) {
    Checkpoint checkpoint = openStore.writeCheckpoint();
    CheckpointCatalog catalog = CheckpointCatalog.of(checkpoint);
    FileRef catalogFile = writeCatalog(catalog, checkpoint.cut());
    proposedNames =
        Stream.concat(catalog.files().stream(), Stream.of(catalogFile)).map(FileRef::name).toList();
    parentCatalogName = newestCheckpoint.getCatalogName();
    newestCheckpoint =
        new CheckpointPointer(
                checkpoint.cut(),
                cutHash,
                catalogFile,
                catalog.files().stream().mapToLong(FileRef::size).sum(),
                checkpoint.coldFiles().stream().mapToLong(file -> file.source().size()).sum())
            .withLastLegacyCut(newestCheckpoint.lastLegacyCut());
    checkpointCount.accept(1);
  }
}
