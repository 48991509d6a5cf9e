package labeljoin.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.BlobStore;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.node.backup.ClusterSnapshot;
import labeljoin.storage.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a mock cluster to a mock location. Each snapshot has one join file of its own. */
class BackupWriterTest {
  private static final long DAY = 86_400_000;
  private static final long KEEP_MILLIS = 7 * DAY;
  private static final long RETENTION_MILLIS = 180 * DAY;
  private static final int FILE_BYTES = 100_000;
  private static final String CONFIG =
      "features: [{name: amount, type: float32}]\nlabel_sources: [{name: issuer}]";
  private static final List<NodeSpec> MEMBERS =
      List.of(
          new NodeSpec("n1", "a", List.of(Role.JOINER), "127.0.0.1", 1),
          new NodeSpec("n2", "b", List.of(Role.JOINER), "127.0.0.1", 2));

  private final long nowMillis = System.currentTimeMillis();
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final Set<String> damagedNodeIds = new HashSet<>();
  private Predicate<String> isUnlisted = _ -> false;
  private long clockLagMillis;
  private long capacityBytes = Long.MAX_VALUE;
  private BackupLocation location = BackupLocation.parse("s3://test/backups", null, null);

  /** Returns how a read of a key fails, or null. */
  private Function<String, ErrorCode> findReadError = _ -> null;

  private BooleanSupplier hasLease = () -> true;

  @ParameterizedTest
  @ValueSource(longs = {8 * DAY, RETENTION_MILLIS + DAY})
  void aBackupUnderAHeldClockIsKeptForAsLongAsAnyOther(long outageMillis) {
    backUp(1, -outageMillis - DAY);
    clockLagMillis = outageMillis;
    assertThat(backUp(2, -outageMillis).deletedBackupCount()).isZero();
    clockLagMillis = 0;
    assertThat(backUp(3, 0).deletedBackupCount()).isOne();
    assertThat(listIntactCuts()).containsExactly(2L, 3L);
  }

  @Test
  void aManifestThatTheListingOmitsKeepsItsFiles() {
    backUp(1, -8 * DAY);
    backUp(2, -2 * DAY);
    isUnlisted = key -> key.endsWith("-cut-2");
    assertThat(backUp(3, 0).deletedBackupCount()).isOne();
    isUnlisted = _ -> false;
    assertThat(listIntactCuts()).containsExactly(2L, 3L);
  }

  @Test
  void aManifestThatTheListingOmitsKeepsItsFilesInALocationWithoutAnIndex() {
    backUp(1, -9 * DAY);
    objects.remove("indexes/test");
    isUnlisted = key -> key.endsWith("-cut-1");
    backUp(2, -8 * DAY);
    backUp(3, -5 * DAY);
    isUnlisted = _ -> false;
    assertThat(listIntactCuts()).containsExactly(1L, 2L, 3L);

    backUp(4, 0);
    assertThat(listIntactCuts()).containsExactly(3L, 4L);
    assertThat(objects.keySet()).filteredOn(key -> key.contains("file-")).hasSize(2);
  }

  @Test
  void aStoredFileThatTheListingOmitsIsNotCopiedAgain() {
    backUp(1, -DAY);
    isUnlisted = key -> key.contains("file-1");
    assertThat(backUp(1, 0).copiedBytes()).isZero();
  }

  @Test
  void aPruneWithoutAClusterKeepsTheNewestIntactBackupUnlessToldOtherwise() {
    backUp(1, -12 * DAY);
    backUp(2, -11 * DAY);
    backUp(3, -10 * DAY);
    objects.replaceAll(
        (key, content) -> key.contains("file-3") ? new byte[content.length] : content);
    assertThat(BackupPruner.pruneLocation(openLocation(), null, 20 * DAY, true)).isZero();
    assertThat(BackupPruner.pruneLocation(openLocation(), null, KEEP_MILLIS, false)).isOne();
    assertThat(listIntactCuts()).containsExactly(2L);
    assertThat(objects.keySet()).noneMatch(key -> key.contains("file-1"));

    assertThat(BackupPruner.pruneLocation(openLocation(), null, KEEP_MILLIS, true)).isEqualTo(2);
    assertThat(objects.keySet()).isEmpty();
  }

  @Test
  void aPruneDeletesNoFileOfABackupThatHasNotExpired() {
    backUp(1, -8 * DAY);
    backUp(1, -2 * DAY);
    assertThat(BackupPruner.pruneLocation(openLocation(), null, KEEP_MILLIS, true)).isOne();
    assertThat(listIntactCuts()).containsExactly(1L);
  }

  @Test
  void aClusterClockThatIsAheadDeletesNoBackup() {
    backUp(1, -8 * DAY);
    backUp(2, -2 * DAY);
    backUp(3, 30 * DAY);
    assertThat(listIntactCuts()).containsExactly(2L, 3L);
  }

  @Test
  void aDamagedFileIsReadFromAnotherReplica() {
    damagedNodeIds.add("n1");
    backUp(1, -DAY);
    assertThat(listIntactCuts()).containsExactly(1L);

    damagedNodeIds.add("n2");
    assertThatThrownBy(() -> backUp(2, 0)).hasMessageContaining("fails its checksum");
  }

  @Test
  void aFullLocationIsPrunedExceptForItsNewestIntactBackup() {
    backUp(1, -12 * DAY);
    backUp(2, -11 * DAY);
    backUp(3, -10 * DAY);
    objects.replaceAll(
        (key, content) -> key.contains("file-3") ? new byte[content.length] : content);
    capacityBytes = 0;
    assertThatThrownBy(() -> backUp(4, -DAY)).hasMessageContaining("no space");
    assertThat(listIntactCuts()).containsExactly(2L);

    capacityBytes = 5 * FILE_BYTES / 2;
    objects.replaceAll((key, content) -> key.contains("file-3") ? createContent(3) : content);
    assertThat(backUp(5, 0).deletedBackupCount()).isEqualTo(2);
    assertThat(listIntactCuts()).containsExactly(5L);
  }

  @Test
  void aDeletedManifestThatIsStillListedFailsNoBackup() {
    backUp(1, -9 * DAY);
    findReadError = key -> key.endsWith("-cut-1") ? ErrorCode.NOT_FOUND : null;
    backUp(2, 0);
    assertThat(listIntactCuts()).containsExactly(2L);
  }

  @Test
  void aBackupThatLosesItsLeaseBeforeItsManifestLeavesNone() {
    hasLease = () -> objects.keySet().stream().noneMatch(key -> key.startsWith("manifests/"));
    assertThatThrownBy(() -> backUp(1, 0)).hasMessageContaining("has ended");
    assertThat(BackupCatalog.listCatalogs(openLocation())).isEmpty();
  }

  @Test
  void anUnreadableFileOfADirectoryIsReplaced(@TempDir Path directory) {
    location = BackupLocation.parse(directory.toString(), null, null);
    backUp(1, -DAY);
    findReadError = key -> key.contains("file-1") ? ErrorCode.TOO_LARGE : null;
    assertThat(backUp(1, 0).copiedBytes()).isEqualTo(FILE_BYTES);
  }

  @Test
  void aRestoreWaitsForAnOutageOfTheBucket() {
    backUp(1, 0);
    try (BackupReader reader = BackupReader.open(openLocation(), null, null, nowMillis)) {
      AtomicInteger attemptCount = new AtomicInteger();
      findReadError = _ -> attemptCount.incrementAndGet() <= 6 ? ErrorCode.UNAVAILABLE : null;
      reader.verifyFiles();
      assertThat(attemptCount).hasValue(7);
    }
  }

  @Test
  void anIndexFromAClockThatWasAheadDoesNotStopThePruning() {
    backUp(1, 30 * DAY);
    backUp(2, 0);
    assertThat(new BackupCatalog(openLocation(), "test").prepareIndex(nowMillis + 30 * DAY))
        .isLessThan(nowMillis + DAY);
  }

  @Test
  void aBackupFromAClockThatWasAheadIsNotTheNewestAndExpires() {
    backUp(1, -10 * DAY);
    backUp(2, 30 * DAY);
    backUp(3, -8 * DAY);
    assertThat(findDefaultCut()).isEqualTo(3);
    backUp(4, 0);
    assertThat(listIntactCuts()).containsExactly(4L);
  }

  @Test
  void aSourcesClockThatWasAheadHidesNoBackupOfTheRestoredCluster() {
    backUp(1, DAY);
    backUp(2, -2 * DAY);
    backUp(100, 0, new RestorePoint(2, 0, nowMillis - DAY));
    assertThat(findCut("restored", null)).isEqualTo(100);
    assertThat(findCut("test", null)).isEqualTo(2);
  }

  @Test
  void theLastWrittenBackupIsTheNewestWhateverItsCutAndTime() {
    // A recovered copy has the original's cluster id, and higher cut numbers.
    backUp(100, -3 * DAY);
    backUp(1, -DAY);
    assertThat(findDefaultCut()).isEqualTo(1);
    objects.remove("indexes/test");
    assertThat(findDefaultCut()).isEqualTo(1);
    backUp(2, -2 * DAY);
    assertThat(findDefaultCut()).isEqualTo(2);
  }

  @Test
  void anUnfinishedBackupDoesNotChangeTheNewest() {
    backUp(1, -DAY);
    backUp(2, -2 * DAY);
    backUp(3, 0);
    objects.keySet().removeIf(key -> key.endsWith("-cut-3"));
    assertThat(findDefaultCut()).isEqualTo(2);
  }

  @Test
  void aRehearsalsBackupIsNeverTheNewestOfItsSource() {
    backUp(1, -2 * DAY);
    backUp(100, -DAY, new RestorePoint(1, 0, nowMillis - DAY));

    assertThatThrownBy(this::findDefaultCut)
        .hasMessageContainingAll(
            "--cluster",
            "cluster test has the cuts [1]",
            "cluster restored, restored from cut 1, has the cuts [100]");
    assertThat(findCut("test", null)).isOne();
    assertThat(findCut(null, 1L)).isOne();
    assertThatThrownBy(() -> findCut("test", 100L))
        .hasMessageContaining("no backup of cut 100 of cluster test");
  }

  @Test
  void aRehearsalDeletesNothingOfItsSource() {
    backUp(1, -14 * DAY);
    backUp(2, -12 * DAY);
    objects.put(StoredFile.getKeyPrefix("test") + "join/pending/0", createContent(4));
    Set<String> sourceKeys = Set.copyOf(objects.keySet());
    RestorePoint restorePoint = new RestorePoint(2, 0, nowMillis - 11 * DAY);

    backUp(100, -10 * DAY, restorePoint);
    backUp(101, 0, restorePoint);

    assertThat(listIntactCuts()).containsExactly(1L, 2L, 101L);
    assertThat(objects.keySet()).containsAll(sourceKeys);
  }

  @Test
  void aPruneOfTheSourceLeavesTheBackupsOfTheRestoredClusterAlone() {
    backUp(1, -12 * DAY);
    backUp(100, -9 * DAY, new RestorePoint(1, 0, nowMillis - 10 * DAY));
    assertThat(BackupPruner.pruneLocation(openLocation(), null, KEEP_MILLIS, false)).isZero();

    assertThat(BackupPruner.pruneLocation(openLocation(), "test", KEEP_MILLIS, true)).isOne();

    assertThat(findDefaultCut()).isEqualTo(100);
    assertThat(objects.keySet()).noneMatch(key -> key.contains("/test"));
  }

  @Test
  void anotherClustersBackupsAreDeletedOnceNoneCanBeRestored() {
    backUp(1, -90 * DAY - RETENTION_MILLIS);

    backUp(100, 0, new RestorePoint(1, 0, nowMillis - 90 * DAY));

    assertThat(objects.keySet()).noneMatch(key -> key.contains("/test"));
  }

  @Test
  void theBackupsOfAnEarlierReleaseRestoreByTheirClusterAndExpire() {
    backUp(1, -9 * DAY);
    backUp(2, -3 * DAY);
    backUp(100, -2 * DAY, new RestorePoint(2, 0, nowMillis - 2 * DAY));
    convertToSharedLayout();
    isUnlisted = key -> key.endsWith("-cut-2");
    assertThatThrownBy(this::findDefaultCut).hasMessageContaining("--cluster");
    assertThat(findCut("test", null)).isEqualTo(2);
    assertThat(findCut("restored", null)).isEqualTo(100);

    assertThat(backUp(3, 0).deletedBackupCount()).isOne();

    assertThat(listIntactCuts()).containsExactly(2L, 3L, 100L);
    assertThat(findCut("test", null)).isEqualTo(3);
  }

  /** Gives the manifests the keys and the one index of release 0.3.1. */
  private void convertToSharedLayout() {
    List<Map<String, Long>> entries = new ArrayList<>();
    for (BackupCatalog catalog : BackupCatalog.listCatalogs(openLocation()).reversed()) {
      for (BackupCatalog.Entry entry : catalog.listManifests()) {
        objects.put(
            "manifests/%015d-cut-%d".formatted(entry.wallMillis(), entry.cut()),
            objects.remove(entry.getKey()));
        entries.add(
            Map.of("wallMillis", entry.wallMillis(), "cut", entry.cut(), "size", entry.size()));
      }
      catalog.deleteIndex();
    }
    byte[] index =
        new Envelope("LJBX", 1)
            .encode(Map.of("entries", entries, "startWallMillis", nowMillis - 9 * DAY));
    int size = Integer.BYTES + index.length;
    objects.put("manifest-index", ByteBuffer.allocate(size).putInt(size).put(index).array());
  }

  @Test
  void aFailedReplacementLeavesTheStoredFile(@TempDir Path directory) {
    location = BackupLocation.parse(directory.toString(), null, null);
    backUp(1, -DAY);
    findReadError = key -> key.contains("file-1") ? ErrorCode.TOO_LARGE : null;
    damagedNodeIds.addAll(List.of("n1", "n2"));
    assertThatThrownBy(() -> backUp(1, 0)).hasMessageContaining("fails its checksum");
    findReadError = _ -> null;
    assertThat(listIntactCuts()).containsExactly(1L);
  }

  private long findDefaultCut() {
    return findCut(null, null);
  }

  private long findCut(String clusterId, Long cut) {
    try (BackupReader reader = BackupReader.open(openLocation(), clusterId, cut, nowMillis)) {
      return reader.getCut();
    }
  }

  private BackupWriter.Result backUp(int cut, long offsetMillis) {
    return backUp(cut, offsetMillis, null);
  }

  private BackupWriter.Result backUp(int cut, long offsetMillis, RestorePoint restorePoint) {
    FileRef file = FileRef.of("file-" + cut, createContent(cut));
    List<PartitionSnapshot> partitions =
        List.of(new PartitionSnapshot(0, 65_536, "n1", cut, 0, file, List.of(), List.of(), 0, 0));
    Map<String, byte[]> metadata = new TreeMap<>();
    JoinBackup.restorePartitions(metadata, partitions, MEMBERS);
    byte[] snapshot =
        new ClusterSnapshot(
                cut,
                0,
                nowMillis + offsetMillis,
                clockLagMillis,
                0,
                MEMBERS,
                metadata,
                List.of(),
                partitions)
            .encode();
    return BackupWriter.writeBackup(
        (path, body) ->
            Codec.encode(
                switch (path.substring(path.lastIndexOf('/') + 1)) {
                  case "constants" ->
                      new BackupProtocol.Constants(
                          restorePoint == null ? "test" : "restored",
                          1,
                          nowMillis - 100 * DAY,
                          CONFIG,
                          restorePoint,
                          null);
                  case "update" -> {
                    if (!hasLease.getAsBoolean()) {
                      throw new ServiceException(ErrorCode.NOT_FOUND, "the backup has ended");
                    }
                    yield new BackupProtocol.Status(snapshot.length);
                  }
                  case "snapshot" -> new BackupProtocol.Piece(snapshot);
                  default ->
                      new BackupProtocol.Piece(
                          createContent(
                              damagedNodeIds.contains(
                                      Codec.decode(body, BackupProtocol.FileRead.class)
                                          .nodeIds()
                                          .getFirst())
                                  ? 0
                                  : cut));
                }),
        openLocation(),
        KEEP_MILLIS);
  }

  private static byte[] createContent(int value) {
    byte[] content = new byte[FILE_BYTES];
    Arrays.fill(content, (byte) value);
    return content;
  }

  private List<Long> listIntactCuts() {
    BlockingBlobStore store = openLocation();
    return BackupCatalog.listCatalogs(store).stream()
        .flatMap(
            catalog ->
                catalog.listManifests().stream()
                    .filter(
                        entry ->
                            catalog.readManifest(entry).listFiles().stream()
                                .allMatch(file -> file.isIntact(store))))
        .map(BackupCatalog.Entry::cut)
        .sorted()
        .toList();
  }

  private BlockingBlobStore openLocation() {
    return new BlockingBlobStore(location, new MockLocation());
  }

  private final class MockLocation implements BlobStore {
    @Override
    public CompletableFuture<?> put(String key, byte[] content) {
      if (objects.values().stream().mapToLong(stored -> stored.length).sum() + content.length
          > capacityBytes) {
        // UNAVAILABLE would be repeated for 8 s, with the same result.
        return CompletableFuture.failedFuture(
            new ServiceException(ErrorCode.TOO_LARGE, "no space for " + key));
      }
      objects.put(key, content);
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<byte[]> readRange(String key, long position, int length) {
      ErrorCode error = findReadError.apply(key);
      if (error != null) {
        return CompletableFuture.failedFuture(new ServiceException(error, "cannot read " + key));
      }
      byte[] content = objects.get(key);
      return content == null
          ? CompletableFuture.failedFuture(
              new ServiceException(ErrorCode.NOT_FOUND, key + " does not exist"))
          : CompletableFuture.completedFuture(
              Arrays.copyOfRange(content, (int) position, (int) position + length));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String token) {
      return CompletableFuture.completedFuture(
          new Page(
              objects.entrySet().stream()
                  .filter(
                      object ->
                          object.getKey().startsWith(prefix) && !isUnlisted.test(object.getKey()))
                  .map(object -> new Entry(object.getKey(), object.getValue().length))
                  .toList(),
              null));
    }

    @Override
    public CompletableFuture<?> delete(String key) {
      objects.remove(key);
      return CompletableFuture.allOf();
    }
  }
}
