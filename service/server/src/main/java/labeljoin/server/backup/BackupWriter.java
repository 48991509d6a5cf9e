package labeljoin.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.node.backup.ClusterSnapshot;
import labeljoin.server.runtime.Posix;
import labeljoin.storage.ArchiveListing;
import labeljoin.storage.FileRef;

/**
 * Copies a running cluster's state at one cut. A backup has its own copy of the cold objects, so it
 * depends on nothing that any cluster deletes. Files that an earlier run has stored are verified,
 * and copied again only if they are damaged.
 */
public final class BackupWriter {
  private static final int PART_BYTES = 8 << 20;

  /** What a backup holds, and what this run changed. */
  public record Result(
      String clusterId,
      long cut,
      long cutTime,
      long totalBytes,
      long copiedBytes,
      int deletedBackupCount) {}

  private final BackupSession session;
  private final BlockingBlobStore store;
  private final BackupProtocol.Constants constants;
  private final BackupCatalog catalog;
  private Map<String, Long> storedSizes;
  private final AtomicLong copiedBytes = new AtomicLong();

  private BackupWriter(BackupSession session, BlockingBlobStore store) {
    this.session = session;
    this.store = store;
    constants = session.readConstants();
    catalog = new BackupCatalog(store, constants.clusterId());
    storedSizes = store.listSizes(StoredFile.getKeyPrefix(constants.clusterId()));
  }

  /**
   * Writes a backup, and then deletes those that are older than {@code keepMillis} of wall time or
   * the cluster's retention. Another cluster's backups are deleted only once none of them can be
   * restored.
   *
   * @param transport posts a body to a path of any scorer, and returns the reply's
   */
  public static Result writeBackup(
      BiFunction<String, byte[], byte[]> transport, BackupLocation location, long keepMillis)
      throws IOException {
    Posix.restrictFileCreation();
    if (location.directory() != null) {
      Files.createDirectories(Path.of(location.directory()));
    }
    try (BlockingBlobStore store = new BlockingBlobStore(location)) {
      return writeBackup(transport, store, keepMillis);
    }
  }

  static Result writeBackup(
      BiFunction<String, byte[], byte[]> transport, BlockingBlobStore store, long keepMillis) {
    try (BackupSession session = new BackupSession(transport)) {
      return new BackupWriter(session, store).copyAndPrune(keepMillis);
    }
  }

  private Result copyAndPrune(long keepMillis) {
    BackupPruner pruner = new BackupPruner(store, catalog, session::checkLease);
    store.deleteAbandonedFiles(constants.clusterId());
    byte[] encodedSnapshot = session.readSnapshot();
    ClusterSnapshot snapshot = ClusterSnapshot.decode(encodedSnapshot);
    long indexStartMillis = catalog.prepareIndex(snapshot.wallMillis());
    // A backup has expired only if the clocks of the cluster and of this machine agree.
    long nowMillis = Math.min(snapshot.wallMillis(), System.currentTimeMillis());
    long expiryMillis =
        nowMillis - Math.min(keepMillis, BackupManifest.getRetentionWallMillis(constants));
    // Until then, any object may belong to a kept backup that both the index and the listing omit.
    boolean canPrune = indexStartMillis <= expiryMillis;
    int deletedCount = 0;
    BackupManifest manifest;
    try {
      manifest = copySnapshot(snapshot, encodedSnapshot);
    } catch (ServiceException failure) {
      if (!canPrune || !store.hasWriteFailed()) {
        throw failure;
      }
      // The location may be full, and then no backup succeeds until the expired ones are deleted.
      store.deleteAbandonedFiles(constants.clusterId());
      deletedCount =
          pruner.deleteBackupsBefore(
              Math.min(expiryMillis, pruner.findNewestIntactWallMillis()),
              listUnusedKeys(snapshot));
      pruner = new BackupPruner(store, catalog, session::checkLease);
      storedSizes = store.listSizes(StoredFile.getKeyPrefix(constants.clusterId()));
      manifest = copySnapshot(snapshot, encodedSnapshot);
    }
    if (canPrune) {
      deletedCount += pruner.deleteBackupsBefore(expiryMillis, listUnusedKeys(snapshot));
    }
    for (BackupCatalog other : BackupCatalog.listCatalogs(store)) {
      if (!other.getClusterId().equals(constants.clusterId())) {
        deletedCount += new BackupPruner(store, other, () -> {}).deleteIfUnrestorable(nowMillis);
      }
    }
    return new Result(
        constants.clusterId(),
        snapshot.cut(),
        snapshot.cutTime(),
        manifest.listFiles().stream().mapToLong(file -> file.content().size()).sum(),
        copiedBytes.get(),
        deletedCount);
  }

  /** Returns the keys of {@code storedSizes} that belong to no file of {@code snapshot}. */
  private Set<String> listUnusedKeys(ClusterSnapshot snapshot) {
    Set<String> paths = new HashSet<>();
    snapshot
        .archiveFiles()
        .forEach(file -> paths.add(ArchiveListing.DIRECTORY + "/" + file.name() + "/"));
    for (PartitionSnapshot partition : snapshot.partitions()) {
      partition
          .listLocalFiles()
          .forEach(file -> paths.add(JoinBackup.DIRECTORY + "/" + file.name() + "/"));
      partition.coldFiles().forEach(file -> paths.add(file.keyPrefix()));
    }
    int pathStart = StoredFile.getKeyPrefix(constants.clusterId()).length();
    return storedSizes.keySet().stream()
        .filter(key -> !paths.contains(key.substring(pathStart, key.lastIndexOf('/') + 1)))
        .collect(Collectors.toSet());
  }

  private BackupManifest copySnapshot(ClusterSnapshot snapshot, byte[] encodedSnapshot) {
    List<String> coordinatorIds =
        snapshot.members().stream()
            .filter(node -> node.hasRole(Role.COORDINATOR))
            .map(NodeSpec::id)
            .toList();
    List<StoredFile> localFiles =
        new ArrayList<>(
            ParallelTasks.mapItems(
                snapshot.archiveFiles(),
                file ->
                    copyIntactFile(
                        coordinatorIds, coordinatorIds, ArchiveListing.DIRECTORY, file)));
    session.sendUpdate(BackupProtocol.Step.RELEASE_ARCHIVE);
    // The halves of a split share files.
    Map<FileRef, PartitionSnapshot> partitionsByFile = new HashMap<>();
    snapshot
        .partitions()
        .forEach(
            partition ->
                partition.listLocalFiles().forEach(file -> partitionsByFile.put(file, partition)));
    Map<Integer, List<String>> replicaIdsBySlot =
        JoinBackup.listReplicaIds(snapshot.metadata(), snapshot.partitions());
    localFiles.addAll(
        ParallelTasks.mapItems(
            List.copyOf(partitionsByFile.entrySet()),
            entry ->
                copyIntactFile(
                    List.of(entry.getValue().nodeId()),
                    replicaIdsBySlot.getOrDefault(entry.getValue().startSlot(), List.of()),
                    JoinBackup.DIRECTORY,
                    entry.getKey())));
    BackupManifest manifest =
        new BackupManifest(constants, encodedSnapshot, localFiles, copyColdFiles(snapshot));
    // With the lease, no other backup has pruned the files that this one reuses.
    session.sendUpdate(BackupProtocol.Step.RENEW);
    String key = catalog.writeManifest(manifest, snapshot.getLatestWallMillis(), snapshot.cut());
    try {
      session.sendUpdate(BackupProtocol.Step.RENEW);
    } catch (RuntimeException failure) {
      // The lease may have ended before the write, so another backup may have pruned these files.
      store.delete(key);
      throw failure;
    }
    return manifest;
  }

  private StoredFile copyLocalFile(List<String> nodeIds, String directory, FileRef file) {
    List<Integer> partSizes =
        LongStream.iterate(
                file.size(), remaining -> remaining > 0, remaining -> remaining - PART_BYTES)
            .mapToObj(remaining -> (int) Math.min(remaining, PART_BYTES))
            .toList();
    return copyFile(
        new StoredFile(constants.clusterId(), directory + "/" + file.name(), file, partSizes),
        index ->
            session.readRange(
                nodeIds, directory, file, (long) index * PART_BYTES, partSizes.get(index)));
  }

  /** Reads from {@code nodeIds}, and after a mismatch from each of {@code replicaIds} in turn. */
  private StoredFile copyIntactFile(
      List<String> nodeIds, List<String> replicaIds, String directory, FileRef file) {
    try {
      return copyLocalFile(nodeIds, directory, file);
    } catch (ServiceException failure) {
      if (failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
        // The copy that was read fails its checksum, and another may be intact.
        for (String nodeId : replicaIds) {
          try {
            return copyLocalFile(List.of(nodeId), directory, file);
          } catch (RuntimeException e) {
            failure.addSuppressed(e);
          }
        }
      }
      throw failure;
    }
  }

  private List<StoredFile> copyColdFiles(ClusterSnapshot snapshot) {
    List<PartitionSnapshot.ColdObjects> files =
        snapshot.partitions().stream()
            .flatMap(partition -> partition.coldFiles().stream())
            .distinct()
            .toList();
    if (files.isEmpty()) {
      return List.of();
    }
    try (BlockingBlobStore bucket =
        BlockingBlobStore.openColdStorage(snapshot, constants.clusterId())) {
      Map<String, Long> sizesByKey = bucket.listSizes("");
      return ParallelTasks.mapItems(
          files,
          file -> {
            List<Integer> partSizes = new ArrayList<>();
            // An earlier backup may have an object that the bucket has lost or truncated.
            String storedPrefix = StoredFile.getKeyPrefix(constants.clusterId()) + file.keyPrefix();
            boolean stored =
                IntStream.range(0, file.partCount())
                        .mapToLong(index -> storedSizes.getOrDefault(storedPrefix + index, 0L))
                        .sum()
                    == file.content().size();
            for (int index = 0; index < file.partCount(); index++) {
              String key = file.keyPrefix() + index;
              Long size = stored ? storedSizes.get(storedPrefix + index) : sizesByKey.get(key);
              if (size == null) {
                throw ServiceException.unavailable(
                    "the listing of " + bucket.getLocation() + " lacks the cold object " + key);
              }
              partSizes.add(Math.toIntExact(size));
            }
            return copyFile(
                new StoredFile(constants.clusterId(), file.keyPrefix(), file.content(), partSizes),
                index -> bucket.read(file.keyPrefix() + index, partSizes.get(index)));
          });
    }
  }

  private StoredFile copyFile(StoredFile file, IntFunction<byte[]> readPart) {
    // Earlier backups share the parts, so only a read may decide that one is missing.
    if (file.hasWrongSize(storedSizes) || !file.isIntact(store)) {
      String mismatchMessage = "the cluster's copy of " + file.path() + " fails its checksum";
      // A stored part may be the only intact copy, so only a verified one replaces it.
      file.copyParts(
          file.streamKeys().anyMatch(storedSizes::containsKey)
              ? file.verifySource(readPart, mismatchMessage)
              : readPart,
          (index, part) -> {
            session.checkLease();
            store.put(file.getKey(index), part);
            copiedBytes.addAndGet(part.length);
          },
          mismatchMessage);
    }
    return file;
  }
}
