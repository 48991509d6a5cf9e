package labeljoin.server.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.config.RestorePoint;
import labeljoin.node.backup.BackupProtocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes expired backups, and the objects that no other backup names. */
public final class BackupPruner {
  private static final Logger LOG = LoggerFactory.getLogger(BackupPruner.class);

  private final BlockingBlobStore store;
  private final String clusterId;
  private final @Nullable RestorePoint restorePoint;
  private final List<BackupManifest.Entry> earlierBackups;

  /**
   * Refuses a location that holds the backups of an unrelated cluster, whose retention may differ.
   */
  BackupPruner(BlockingBlobStore store, BackupProtocol.Constants constants) {
    this.store = store;
    clusterId = constants.clusterId();
    restorePoint = constants.restorePoint();
    earlierBackups = BackupManifest.listManifests(store);
    earlierBackups.reversed().stream()
        .flatMap(entry -> Stream.ofNullable(findManifest(entry)))
        .findFirst()
        .ifPresent(
            newest -> {
              if (newest.constants().idHashKey() != constants.idHashKey()) {
                throw ServiceException.invalid(
                    store.getLocation()
                        + " holds the backups of another cluster, "
                        + newest.constants().clusterId()
                        + "; give each cluster its own location");
              }
            });
  }

  /**
   * Deletes, without a cluster, the backups that this machine's clock shows to be older than {@code
   * keepMillis} or the retention, and returns their number.
   *
   * @param includesNewest whether the newest intact backup may go too. While it stays, a wrong
   *     clock cannot delete the only copy of a cluster, and a running backup loses no file that it
   *     reuses
   */
  public static int pruneLocation(
      BackupLocation location, long keepMillis, boolean includesNewest) {
    try (BlockingBlobStore store = new BlockingBlobStore(location)) {
      return pruneLocation(store, keepMillis, includesNewest);
    }
  }

  static int pruneLocation(BlockingBlobStore store, long keepMillis, boolean includesNewest) {
    List<BackupManifest> manifests =
        BackupManifest.listManifests(store).stream()
            .flatMap(entry -> Stream.ofNullable(BackupManifest.readIfIntact(store, entry)))
            .toList();
    if (manifests.isEmpty()) {
      throw ServiceException.invalid(store.getLocation() + " holds no readable backup");
    }
    BackupProtocol.Constants constants = manifests.getLast().constants();
    long nowMillis = System.currentTimeMillis();
    long expiryMillis =
        nowMillis - Math.min(keepMillis, BackupManifest.getRetentionWallMillis(constants));
    if (BackupManifest.prepareIndex(store, nowMillis) > expiryMillis) {
      LOG.warn("no backup is deleted until manifest-index is as old as --keep");
      return 0;
    }
    BackupPruner pruner = new BackupPruner(store, constants);
    Set<String> unusedKeys = new HashSet<>();
    manifests.forEach(manifest -> streamKeys(manifest).forEach(unusedKeys::add));
    if (includesNewest) {
      unusedKeys.addAll(store.listSizes(StoredFile.getKeyPrefix(constants.clusterId())).keySet());
    }
    return pruner.deleteBackupsBefore(
        includesNewest ? expiryMillis : Math.min(expiryMillis, pruner.findNewestIntactWallMillis()),
        unusedKeys,
        () -> {});
  }

  /**
   * Refuses the backup of {@code cut} if this cluster was restored, and an older cluster has
   * written a backup since. A rehearsal's backup would otherwise become that cluster's newest. An
   * older cluster has lower cut numbers.
   */
  void checkSourceHasStopped(long cut) {
    for (BackupManifest.Entry entry : earlierBackups) {
      if (restorePoint == null
          || entry.wallMillis() <= restorePoint.wallMillis()
          || entry.cut() <= restorePoint.cut()
          || entry.cut() >= cut) {
        continue;
      }
      BackupManifest manifest = findManifest(entry);
      if (manifest != null && !manifest.constants().clusterId().equals(clusterId)) {
        throw ServiceException.invalid(
            "cluster %s has backed up cut %d to %s since this cluster was restored; give each cluster its own location"
                .formatted(manifest.constants().clusterId(), entry.cut(), store.getLocation()));
      }
    }
  }

  /**
   * Returns the wall time of the newest backup that passes its checksums, or {@link
   * Long#MIN_VALUE}.
   */
  long findNewestIntactWallMillis() {
    for (BackupManifest.Entry entry : earlierBackups.reversed()) {
      BackupManifest manifest = findManifest(entry);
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
   * @param unusedKeys this cluster's objects that the running backup does not need. Those of a
   *     cluster that it was restored from go only with a manifest that names them
   * @param checkLease throws if another backup may have begun
   */
  int deleteBackupsBefore(long wallMillis, Set<String> unusedKeys, Runnable checkLease) {
    Set<String> garbageKeys = new HashSet<>(unusedKeys);
    List<BackupManifest.Entry> expired =
        earlierBackups.stream().filter(entry -> isBefore(entry, wallMillis)).toList();
    Set<String> formerClusterIds = new HashSet<>();
    for (BackupManifest.Entry entry : expired) {
      BackupManifest manifest = findManifest(entry);
      if (manifest != null && !manifest.constants().clusterId().equals(clusterId)) {
        formerClusterIds.add(manifest.constants().clusterId());
        streamKeys(manifest).forEach(garbageKeys::add);
      }
    }
    List<BackupManifest.Entry> keptEntries = new ArrayList<>(earlierBackups);
    keptEntries.removeAll(Set.copyOf(expired));
    for (BackupManifest.Entry entry : keptEntries) {
      BackupManifest kept = findManifest(entry);
      if (kept == null) {
        LOG.warn(
            "no backup is deleted until {} has expired or is removed, since it may name any object",
            entry.getKey());
        return 0;
      }
      streamKeys(kept).forEach(garbageKeys::remove);
      // That cluster may still run, and be writing objects that no manifest names yet.
      formerClusterIds.remove(kept.constants().clusterId());
    }
    formerClusterIds.forEach(
        formerId ->
            garbageKeys.addAll(store.listSizes(StoredFile.getKeyPrefix(formerId)).keySet()));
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

  /**
   * A backup that is dated after this machine's time counts as no newer than the later cuts of its
   * cluster.
   */
  private boolean isBefore(BackupManifest.Entry entry, long wallMillis) {
    return entry.wallMillis() < wallMillis
        || (entry.wallMillis() > System.currentTimeMillis()
            && BackupManifest.listMisorderedSuccessors(store, earlierBackups, entry).stream()
                .anyMatch(successor -> successor.wallMillis() < wallMillis));
  }

  private static Stream<String> streamKeys(BackupManifest manifest) {
    return manifest.listFiles().stream().flatMap(StoredFile::streamKeys);
  }

  private @Nullable BackupManifest findManifest(BackupManifest.Entry entry) {
    return BackupManifest.readIfIntact(store, entry);
  }
}
