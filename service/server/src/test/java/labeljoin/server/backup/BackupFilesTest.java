package labeljoin.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.BlobStore;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.storage.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFilesTest {
  @TempDir private Path backups;
  @TempDir private Path identityPath;
  @TempDir private Path dataDirectory;

  @Test
  void aDeletedObjectLeavesNoFile() {
    try (BlockingBlobStore store = new BlockingBlobStore(getLocation())) {
      store.put("large", new byte[8 << 20]);
      store.delete("large");
    }
    assertThat(backups).isEmptyDirectory();
  }

  @Test
  void readingChangesNoFile() throws IOException {
    Path object = Files.write(backups.resolve("a.blob"), new byte[] {7});
    Path spareFile = Files.write(backups.resolve(".spare-1"), new byte[8 << 20]);
    try (BlockingBlobStore store = new BlockingBlobStore(getLocation())) {
      assertThat(store.listSizes("")).containsOnlyKeys("a");
      assertThat(store.read("a", 1)).containsExactly(7);
    }
    assertThat(List.of(object, spareFile)).allMatch(Files::exists);
  }

  @Test
  void onlyAFirstStartNeedsTheBackup() {
    IdentityDirectory identity = createIdentityWithDeletedBackup();
    RestoreDownload.downloadFiles(identity, dataDirectory, () -> false);

    identity.createFirstStartMarker();
    assertThatThrownBy(() -> RestoreDownload.downloadFiles(identity, dataDirectory, () -> false))
        .hasMessageContaining("cannot copy");
  }

  @Test
  void aNodeWithoutItsBackupStartsAsAnEmptiedOneIfItsPeersCanRefillIt() {
    IdentityDirectory identity = createIdentityWithDeletedBackup();
    identity.createFirstStartMarker();

    RestoreDownload.downloadFiles(identity, dataDirectory, () -> true);

    assertThat(identityPath.resolve("first-start")).doesNotExist();
  }

  @Test
  void aRepeatedFirstStartDownloadsWhatItsDataDirectoryLacks() throws IOException {
    IdentityDirectory identity = createIdentityWithDeletedBackup();
    identity.createFirstStartMarker();
    Path downloaded =
        Files.createFile(Files.createDirectory(dataDirectory.resolve("join")).resolve("a"));
    RestoreDownload.downloadFiles(identity, dataDirectory, () -> false);

    Files.delete(downloaded);

    assertThatThrownBy(() -> RestoreDownload.downloadFiles(identity, dataDirectory, () -> false))
        .hasMessageContaining("cannot copy");
  }

  @Test
  void aRestoredNodeRefusesThePositionOfTheOldCluster() throws IOException {
    IdentityDirectory identity = createIdentityWithDeletedBackup();
    identity.createFirstStartMarker();
    Files.createFile(identityPath.resolve("metadata-position"));
    assertThatThrownBy(() -> RestoreDownload.downloadFiles(identity, dataDirectory, () -> false))
        .hasMessageContaining("[metadata-position] of an earlier run");
  }

  @Test
  void aBucketUrlThatLacksASlashIsNoDirectory() {
    assertThatThrownBy(() -> BackupLocation.parse("s3:/bucket/prefix", null, null))
        .hasMessageContaining("s3://");
  }

  @Test
  void anEmptyBucketThatDeniesReadsOfAbsentKeysHasNoManifests() {
    BlobStore bucket =
        (BlobStore)
            Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, _) ->
                    method.getName().equals("list")
                        ? CompletableFuture.completedFuture(new BlobStore.Page(List.of(), null))
                        : CompletableFuture.failedFuture(
                            new ServiceException(
                                ErrorCode.UNAVAILABLE,
                                ServiceException.BUCKET_ACCESS_DENIED,
                                "AccessDenied")));

    try (BlockingBlobStore store = new BlockingBlobStore(getLocation(), bucket)) {
      assertThatCode(() -> new BackupCatalog(store, "cluster").listManifests())
          .doesNotThrowAnyException();
    }
  }

  private IdentityDirectory createIdentityWithDeletedBackup() {
    IdentityDirectory identity = new IdentityDirectory(identityPath);
    RestoreDownload.writeFileList(
        identity,
        getLocation(),
        List.of(new StoredFile("source", "join/a", new FileRef("a", 1, 0), List.of(1))));
    return identity;
  }

  private BackupLocation getLocation() {
    return BackupLocation.parse(backups.toString(), null, null);
  }
}
