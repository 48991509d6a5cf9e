package labeljoin.server.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes one cluster's expired backups, and the objects that none of its others names. */
public final class BackupPruner {
  private static final Logger LOG = LoggerFactory.getLogger(BackupPruner.class);

  private final BlockingBlobStore store;
  private final BackupCatalog catalog;
  private final Runnable checkLease;
  private final List<BackupCatalog.Entry> earlierBackups;

  /** {@code checkLease} throws if another backup may have begun. */
  BackupPruner(BlockingBlobStore store, BackupCatalog catalog, Runnable checkLease) {
    this.store = store;
    this.catalog = catalog;
    this.checkLease = checkLease;
    earlierBackups = catalog.listManifests();
  }

  /**
   * Deletes, without a cluster, the backups that this machine's clock shows to be older than {@code
   * keepMillis} or the retention, and returns their number.
   *
   * @param clusterId null for every cluster
   * @param includesNewest whether a cluster's newest intact backup may go too. While it stays, a
   *     wrong clock cannot delete the only copy of a cluster, and a running backup loses no file
   *     that it reuses
   */
  public static int pruneLocation(
      BackupLocation location,
      @Nullable String clusterId,
      long keepMillis,
      boolean includesNewest) {
    try (BlockingBlobStore store = new BlockingBlobStore(location)) {
      return pruneLocation(store, clusterId, keepMillis, includesNewest);
    }
  }

  static int pruneLocation(
      BlockingBlobStore store,
      @Nullable String clusterId,
      long keepMillis,
      boolean includesNewest) {
    List<BackupPruner> pruners =
        BackupCatalog.listCatalogs(store).stream()
            .filter(catalog -> clusterId == null || clusterId.equals(catalog.getClusterId()))
            .map(catalog -> new BackupPruner(store, catalog, () -> {}))
            .toList();
    if (pruners.isEmpty()) {
      throw ServiceException.invalid(
          store.getLocation()
              + " holds no backup"
              + (clusterId == null ? "" : " of cluster " + clusterId));
    }
    return pruners.stream()
        .mapToInt(pruner -> pruner.pruneWithoutCluster(keepMillis, includesNewest))
        .sum();
  }

  /**
   * Returns the wall time of the newest backup that passes its checksums, or {@link
   * Long#MIN_VALUE}.
   */
  long findNewestIntactWallMillis() {
    for (BackupCatalog.Entry entry : earlierBackups.reversed()) {
      BackupManifest manifest = catalog.readIfIntact(entry);
      if (manifest != null
          && entry.wallMillis() <= System.currentTimeMillis()
          && !ParallelTasks.mapItems(manifest.listFiles(), file -> file.isIntact(store))
              .contains(false)) {
        return entry.wallMillis();
      }
    }
    return Long.MIN_VALUE;
  }

  /**
   * Returns the number of deleted backups.
   *
   * @param unusedKeys the cluster's objects that no running backup needs
   */
  int deleteBackupsBefore(long wallMillis, Set<String> unusedKeys) {
    Set<String> garbageKeys = new HashSet<>(unusedKeys);
    List<BackupCatalog.Entry> expired =
        earlierBackups.stream().filter(entry -> isBefore(entry, wallMillis)).toList();
    for (BackupCatalog.Entry entry : earlierBackups) {
      if (expired.contains(entry)) {
        continue;
      }
      BackupManifest kept = catalog.readIfIntact(entry);
      if (kept == null) {
        LOG.warn(
            "no backup is deleted until {} has expired or is removed, since it may name any object",
            entry.getKey());
        return 0;
      }
      streamKeys(kept).forEach(garbageKeys::remove);
    }
    ParallelTasks.runForEach(
        List.copyOf(garbageKeys),
        key -> {
          checkLease.run();
          store.delete(key);
        });
    // The manifests go last, so that the next run completes an interrupted deletion.
    expired.forEach(entry -> store.delete(entry.getKey()));
    return expired.size();
  }

  /** Deletes every backup if all are older than their cluster's retention. Returns their number. */
  int deleteIfUnrestorable(long nowWallMillis) {
    List<BackupManifest> manifests = readManifests();
    return !manifests.isEmpty()
            && earlierBackups.getLast().wallMillis() < nowWallMillis - getRetentionMillis(manifests)
        ? deleteStoppedBackupsBefore(nowWallMillis)
        : 0;
  }

  private int pruneWithoutCluster(long keepMillis, boolean includesNewest) {
    List<BackupManifest> manifests = readManifests();
    long nowMillis = System.currentTimeMillis();
    long expiryMillis = nowMillis - Math.min(keepMillis, getRetentionMillis(manifests));
    if (manifests.isEmpty() || catalog.prepareIndex(nowMillis) > expiryMillis) {
      LOG.warn(
          "no backup of cluster {} is deleted until one is readable and their index is as old as --keep",
          catalog.getClusterId());
      return 0;
    }
    return includesNewest
        ? deleteStoppedBackupsBefore(expiryMillis)
        : deleteBackupsBefore(
            Math.min(expiryMillis, findNewestIntactWallMillis()),
            manifests.stream().flatMap(BackupPruner::streamKeys).collect(Collectors.toSet()));
  }

  /** Also deletes what no manifest names, so no backup of the cluster may be running. */
  private int deleteStoppedBackupsBefore(long wallMillis) {
    String keyPrefix = StoredFile.getKeyPrefix(catalog.getClusterId());
    store.deleteAbandonedFiles(catalog.getClusterId());
    int deletedCount = deleteBackupsBefore(wallMillis, store.listSizes(keyPrefix).keySet());
    if (deletedCount == earlierBackups.size()) {
      catalog.deleteIndex();
    }
    return deletedCount;
  }

  private List<BackupManifest> readManifests() {
    return earlierBackups.stream()
        .flatMap(entry -> Stream.ofNullable(catalog.readIfIntact(entry)))
        .toList();
  }

  private static long getRetentionMillis(List<BackupManifest> manifests) {
    return manifests.isEmpty()
        ? 0
        : BackupManifest.getRetentionWallMillis(manifests.getLast().constants());
  }

  private static Stream<String> streamKeys(BackupManifest manifest) {
    return manifest.listFiles().stream().flatMap(StoredFile::streamKeys);
  }

  /** A backup that is dated after this machine's time counts as no newer than the later cuts. */
  private boolean isBefore(BackupCatalog.Entry entry, long wallMillis) {
    return entry.wallMillis() < wallMillis
        || (entry.wallMillis() > System.currentTimeMillis()
            && earlierBackups.stream()
                .anyMatch(
                    other ->
                        other.isMisorderedSuccessorOf(entry) && other.wallMillis() < wallMillis));
  }
}
