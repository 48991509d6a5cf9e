package labeljoin.join.joiner;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.checkpoint.CheckpointPolicy;
import labeljoin.join.checkpoint.CheckpointReplica;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.join.cold.ColdBucket;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.partition.Quarantine;
import labeljoin.join.query.QueryProtocol;
import labeljoin.join.shuffle.CutFeed;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.ColdOptions;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.ReadPendingException;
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
    return
        new PartitionSnapshot(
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
