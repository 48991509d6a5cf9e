package labeljoin.server.backup;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.CorruptDataException;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.node.backup.ClusterSnapshot;
import labeljoin.node.backup.MetadataImport;
import labeljoin.node.erasure.ErasureCoordinator;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.storage.ArchiveListing;
import org.jspecify.annotations.Nullable;

/**
 * One backup, from which {@code labeljoin restore} creates a cluster. A failure is a {@link
 * ServiceException} that names its cause.
 */
public final class BackupReader implements AutoCloseable {
  private static final long MAX_CLOCK_LAG_MILLIS = 60_000;

  private final BlockingBlobStore store;
  private final BackupManifest manifest;
  private final ClusterSnapshot snapshot;

  private BackupReader(BlockingBlobStore store, BackupManifest manifest) {
    this.store = store;
    this.manifest = manifest;
    snapshot = ClusterSnapshot.decode(manifest.encodedSnapshot());
  }

  /**
   * Opens the backup of {@code cut}, or the newest if that is null, unless it has expired or lacks
   * an object.
   *
   * @param clusterId may be null if only one cluster has such a backup
   */
  public static BackupReader open(
      BackupLocation location, @Nullable String clusterId, @Nullable Long cut, long nowWallMillis) {
    return open(new BlockingBlobStore(location), clusterId, cut, nowWallMillis);
  }

  static BackupReader open(
      BlockingBlobStore store, @Nullable String clusterId, @Nullable Long cut, long nowWallMillis) {
    try {
      BackupCatalog catalog = selectCatalog(store, clusterId, cut);
      BackupReader reader = new BackupReader(store, readManifest(catalog, cut, nowWallMillis));
      reader.checkAge(nowWallMillis);
      reader.checkObjectSizes();
      store.waitForOutages();
      return reader;
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private static BackupCatalog selectCatalog(
      BlockingBlobStore store, @Nullable String clusterId, @Nullable Long cut) {
    List<BackupCatalog> catalogs = BackupCatalog.listCatalogs(store);
    if (catalogs.isEmpty()) {
      throw ServiceException.invalid(store.getLocation() + " holds no complete backup");
    }
    List<BackupCatalog> matching =
        catalogs.stream()
            .filter(catalog -> clusterId == null || clusterId.equals(catalog.getClusterId()))
            .filter(catalog -> cut == null || listCuts(catalog.listManifests()).contains(cut))
            .toList();
    if (matching.size() == 1) {
      return matching.getFirst();
    }
    String problem =
        matching.isEmpty()
            ? " has no backup"
                + (cut == null ? "" : " of cut " + cut)
                + (clusterId == null ? "" : " of cluster " + clusterId)
            : " has the backups of several clusters; select one with --cluster";
    throw ServiceException.invalid(
        store.getLocation()
            + problem
            + catalogs.stream().map(BackupReader::describeCatalog).collect(Collectors.joining()));
  }

  private static String describeCatalog(BackupCatalog catalog) {
    List<BackupCatalog.Entry> entries = catalog.listManifests();
    BackupManifest manifest = catalog.readIfIntact(entries.getLast());
    RestorePoint origin = manifest == null ? null : manifest.constants().restorePoint();
    return "\n  cluster %s%s has the cuts %s, the last from %s"
        .formatted(
            catalog.getClusterId(),
            origin == null ? "" : ", restored from cut " + origin.cut() + ",",
            listCuts(entries),
            Times.formatTime(entries.getLast().wallMillis()));
  }

  private static List<Long> listCuts(List<BackupCatalog.Entry> entries) {
    return entries.stream().map(BackupCatalog.Entry::cut).toList();
  }

  private static BackupManifest readManifest(
      BackupCatalog catalog, @Nullable Long cut, long nowWallMillis) {
    List<BackupCatalog.Entry> entries = catalog.listManifests();
    BackupCatalog.Entry entry =
        cut == null
            ? findNewestEntry(catalog, entries, nowWallMillis)
            : entries.get(listCuts(entries).lastIndexOf(cut));
    try {
      return catalog.readManifest(entry);
    } catch (CorruptDataException e) {
      throw ServiceException.invalid(
          "the backup's manifest %s is unreadable: %s. Its cluster has the cuts %s"
              .formatted(entry.getKey(), e.getMessage(), listCuts(entries)));
    }
  }

  private static BackupCatalog.Entry findNewestEntry(
      BackupCatalog catalog, List<BackupCatalog.Entry> entries, long nowWallMillis) {
    List<BackupCatalog.Entry> written = catalog.sortByWriteOrder(entries);
    if (written != null) {
      return written.getLast();
    }
    return entries.reversed().stream()
        .filter(
            entry ->
                entry.wallMillis() <= nowWallMillis + MAX_CLOCK_LAG_MILLIS
                    || entries.stream().noneMatch(other -> other.isMisorderedSuccessorOf(entry)))
        .findFirst()
        .orElseThrow();
  }

  private void checkAge(long nowWallMillis) {
    long ageMillis = nowWallMillis - snapshot.wallMillis();
    if (ageMillis < -MAX_CLOCK_LAG_MILLIS) {
      throw ServiceException.invalid(
          "the backup was made at "
              + Times.formatTime(snapshot.wallMillis())
              + ", which is after this machine's time; correct its clock");
    } else if (ageMillis - snapshot.clockLagMillis()
        > BackupManifest.getRetentionWallMillis(manifest.constants())) {
      throw ServiceException.invalid(
          "the backup of cut "
              + snapshot.cut()
              + " has expired: it was made at "
              + Times.formatTime(snapshot.getLatestWallMillis())
              + ", more than the cluster's retention ago");
    } else if (nowWallMillis - manifest.constants().clockAnchorWallMillis()
        > MetadataImport.MAX_CLUSTER_AGE.toMillis()) {
      throw ServiceException.invalid(
          "the cluster was created more than "
              + MetadataImport.MAX_CLUSTER_AGE.toDays()
              + " days ago, so no unused version numbers can be chosen");
    }
  }

  private void checkObjectSizes() {
    Map<String, Long> sizesByKey =
        store.listSizes(StoredFile.getKeyPrefix(manifest.constants().clusterId()));
    for (StoredFile file : manifest.listFiles()) {
      String defect = file.findDefect(sizesByKey);
      if (defect != null) {
        throw ServiceException.invalid(
            "the backup of cut " + snapshot.cut() + " is incomplete: " + defect);
      }
    }
  }

  public String getClusterId() {
    return manifest.constants().clusterId();
  }

  /** Returns the time of the first {@code init}, which every restore keeps, as an id. */
  public String getLineageId() {
    return Long.toString(manifest.constants().clockAnchorWallMillis());
  }

  public long getCut() {
    return snapshot.cut();
  }

  public long getCutTime() {
    return snapshot.cutTime();
  }

  /** Returns the source cluster's members at the cut. */
  public List<NodeSpec> getMembers() {
    // They start a new cluster, in which none was replaced.
    return snapshot.members().stream()
        .map(
            node ->
                new NodeSpec(node.id(), node.zone(), node.roles(), node.host(), node.basePort()))
        .toList();
  }

  /** Reads every object, and verifies the files' checksums. */
  public void verifyFiles() {
    ParallelTasks.runForEach(manifest.listFiles(), file -> file.readParts(store, (_, _) -> {}));
  }

  /**
   * Returns the identity of the first of {@code nodes} in a new cluster, without tokens. The new
   * cluster id keeps its peers and its cold objects apart from the source's.
   */
  public NodeIdentity createIdentity(List<NodeSpec> nodes, long nowWallMillis) {
    BackupProtocol.Constants constants = manifest.constants();
    return new NodeIdentity(
        NodeIdentity.FORMAT_VERSION,
        UUID.randomUUID().toString(),
        constants.idHashKey(),
        constants.clockAnchorWallMillis(),
        constants.configYaml(),
        nodes,
        nodes.getFirst(),
        null,
        new RestorePoint(snapshot.cut(), snapshot.modelVersion(), nowWallMillis));
  }

  /**
   * Copies the cold objects to the part of the cold storage bucket that belongs to cluster {@code
   * clusterId}.
   */
  public void copyColdFiles(String clusterId) {
    if (!manifest.coldFiles().isEmpty()) {
      try (BlockingBlobStore bucket = BlockingBlobStore.openColdStorage(snapshot, clusterId)) {
        ParallelTasks.runForEach(
            manifest.coldFiles(),
            file ->
                file.readParts(
                    store,
                    (index, part) -> {
                      bucket.put(file.path() + index, part);
                      bucket.waitForOutages();
                    }));
      }
    }
  }

  /**
   * Writes what a node needs for its first start into its identity directory. The new cluster
   * expires the predictions before {@code expiryTime}.
   */
  public void prepareNode(
      IdentityDirectory directory,
      NodeIdentity identity,
      Collection<String> erasedIds,
      long expiryTime) {
    NodeSpec self = identity.self();
    Set<String> paths = new HashSet<>();
    if (self.hasRole(Role.COORDINATOR)) {
      Map<String, byte[]> metadata = new TreeMap<>(snapshot.metadata());
      SchemaRegistry.addRestoreTimes(
          metadata, Objects.requireNonNull(identity.restorePoint()).wallMillis(), expiryTime);
      if (!erasedIds.isEmpty()) {
        ErasureCoordinator.addRestoreJob(metadata, erasedIds);
      }
      JsonFiles.writeBytes(
          directory.path().resolve(MetadataImport.SNAPSHOT_FILE),
          snapshot.withMetadata(metadata).encode());
      snapshot
          .archiveFiles()
          .forEach(file -> paths.add(ArchiveListing.DIRECTORY + "/" + file.name()));
    }
    for (int index = 0; index < snapshot.partitions().size(); index++) {
      if (JoinBackup.chooseReplicas(identity.initialNodes(), index).contains(self.id())) {
        snapshot
            .partitions()
            .get(index)
            .listLocalFiles()
            .forEach(file -> paths.add(JoinBackup.DIRECTORY + "/" + file.name()));
      }
    }
    RestoreDownload.writeFileList(
        directory,
        store.getLocation(),
        manifest.localFiles().stream().filter(file -> paths.contains(file.path())).toList());
  }

  @Override
  public void close() {
    store.close();
  }
}
