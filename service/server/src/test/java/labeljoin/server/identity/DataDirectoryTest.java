package labeljoin.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.format.Envelope;
import labeljoin.core.storage.PositionFile;
import labeljoin.node.backup.CopyRecovery;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final Envelope OWNER_ENVELOPE = new Envelope("LJDD", 1);

  private record Owner(String clusterId, String nodeId) {}

  @TempDir Path root;
  private Path dataPath;
  private Path logPath;

  @BeforeEach
  void createDirectories() throws IOException {
    dataPath = root.resolve("data");
    Files.createDirectory(root.resolve("identity"));
    logPath = Files.createDirectory(root.resolve("device"));
  }

  @Test
  void refusesAMissingMountUntilTheLogIsDeclaredLost() throws IOException {
    claimAndRelease(dataPath, logPath);
    Path movedPath = Files.move(logPath, root.resolve("moved"));
    assertRefusal(dataPath, logPath, "is not a directory");
    Files.createDirectory(logPath);
    assertRefusal(dataPath, logPath, "lacks the node's log");
    assertThat(logPath).isEmptyDirectory();

    claimAndRelease(dataPath, movedPath);
    Files.delete(dataPath.resolve("separate-log"));
    claimAndRelease(dataPath, logPath);
    assertRefusal(dataPath, null, "last ran with --log-dir");
  }

  @Test
  void refusesAMissingMountOrOptionBesideAnEmptyDataDirectory() throws IOException {
    claimAndRelease(dataPath, logPath);
    Path emptyPath = root.resolve("empty");
    Path mountPoint = Files.createDirectory(root.resolve("unmounted"));

    assertRefusal(emptyPath, mountPoint, "lacks the node's log");
    assertRefusal(emptyPath, mountPoint, "lacks the node's log");
    assertThat(mountPoint).isEmptyDirectory();
    assertRefusal(root.resolve("other"), null, "last ran with --log-dir");

    Files.delete(emptyPath.resolve("separate-log"));
    claimAndRelease(emptyPath, null);
    claimAndRelease(root.resolve("third"), null);
  }

  /**
   * Earlier releases compare both fields of the owner file with their own, and refuse any other.
   */
  @Test
  void marksItsDirectoriesSoThatNoEarlierReleaseOpensThem() throws IOException {
    claimAndRelease(dataPath, logPath);
    List<Path> files = List.of(dataPath.resolve("owner"), logPath.resolve("log-owner"));
    for (Path file : files) {
      assertThat(readOwner(file)).isEqualTo(new Owner("cluster", "n1"));
    }

    try (DataDirectory directory =
        DataDirectory.claim(dataPath, logPath, root.resolve("identity"), "cluster", "n1")) {
      directory.markRelease();
    }
    claimAndRelease(dataPath, logPath);

    for (Path file : files) {
      assertThat(readOwner(file).nodeId()).isEqualTo("n1 (release 0.4 or later)");
    }
  }

  @Test
  void onlyTheFirstStartOnAnEarlierReleasesDirectoryIsAnUpgrade() throws IOException {
    assertThat(claimAndMarkRelease()).as("an empty directory").isFalse();
    Files.write(
        dataPath.resolve("owner"),
        OWNER_ENVELOPE.encode(new Owner("cluster", "n1 (release 0.3.1 or later)")));
    assertThat(claimAndMarkRelease()).isTrue();
    assertThat(claimAndMarkRelease()).as("the second start").isFalse();
  }

  /** Returns {@link DataDirectory#isUpgrade}. */
  private boolean claimAndMarkRelease() throws IOException {
    try (DataDirectory directory =
        DataDirectory.claim(dataPath, null, root.resolve("identity"), "cluster", "n1")) {
      directory.markRelease();
      return directory.isUpgrade();
    }
  }

  @Test
  void refusesTheDirectoryOfALaterRelease() throws IOException {
    claimAndRelease(dataPath, null);
    Path file = dataPath.resolve("owner");

    Files.write(file, OWNER_ENVELOPE.encode(new Owner("cluster", "n1 (release 9.0.0 or later)")));
    assertRefusal(dataPath, null, "release 9.0.0");
    Files.write(file, new Envelope("LJDD", 2).encode(new Owner("cluster", "n1")));
    assertRefusal(dataPath, null, "later release");
  }

  private static Owner readOwner(Path file) throws IOException {
    return OWNER_ENVELOPE.decode(Files.readAllBytes(file), Owner.class);
  }

  @Test
  void followsALogThatIsMovedOutAndBack() throws IOException {
    claimAndRelease(dataPath, null);
    Files.createFile(Files.createDirectory(dataPath.resolve("log")).resolve("state"));
    assertRefusal(dataPath, logPath, "move that directory into --log-dir");

    Files.move(dataPath.resolve("log"), logPath.resolve("log"));
    claimAndRelease(dataPath, logPath);
    assertRefusal(dataPath, null, "last ran with --log-dir");

    Files.move(logPath.resolve("log"), dataPath.resolve("log"));
    claimAndRelease(dataPath, null);
    assertThat(dataPath.resolve("separate-log")).doesNotExist();
  }

  @Test
  void refusesSwappedNestedAndForeignDirectories() throws IOException {
    claimAndRelease(dataPath, logPath);
    assertRefusal(logPath, dataPath, "is a node's --log-dir");
    assertRefusal(root.resolve("empty"), dataPath, "is a node's --data-dir");
    assertRefusal(dataPath, dataPath, "must not contain each other");
    assertRefusal(dataPath, root, "must not contain each other");
    Path linkPath = Files.createSymbolicLink(root.resolve("link"), dataPath);
    assertRefusal(dataPath, linkPath, "must not contain each other");
    assertThatThrownBy(
            () ->
                DataDirectory.claim(
                    root.resolve("other"), logPath, root.resolve("identity-n2"), "cluster", "n2"))
        .hasMessageContaining("log directory " + logPath + " belongs to node n1 of this cluster");
  }

  @Test
  void acceptsAnEmptyDataDirectoryBesideItsLog() throws IOException {
    claimAndRelease(dataPath, logPath);
    Path replacedPath = root.resolve("replaced");
    claimAndRelease(replacedPath, logPath);
    assertRefusal(replacedPath, null, "last ran with --log-dir");
  }

  @Test
  void setsALogAsideThatIsNewerThanARecoveredCopy() throws IOException {
    claimAndRelease(dataPath, logPath);
    MetadataHistory copied = MetadataHistory.NONE.addCommit(7);
    Files.createDirectory(dataPath.resolve("cluster"));
    saveHistory(dataPath, "cluster/history", copied);
    saveHistory(logPath, "log-history", copied.addCommit(8));
    Path state = Files.createDirectory(logPath.resolve("log")).resolve("state");
    Files.writeString(state, "newer");
    CopyRecovery.markCopy(openDisk(dataPath), openDisk(root.resolve("identity")), "copy");

    claimAndRelease(dataPath, logPath);

    assertThat(state).doesNotExist();
    assertThat(logPath).isDirectoryRecursivelyContaining("glob:**/newer-than-copy-*/state");
    assertThat(AgentStorage.loadHistory(openDisk(dataPath), openDisk(logPath))).isEqualTo(copied);
  }

  private static void saveHistory(Path directory, String path, MetadataHistory history) {
    new PositionFile<>(
            openDisk(directory),
            path,
            new Envelope("LJHN", 1),
            MetadataHistory.class,
            Comparator.comparingLong(MetadataHistory::commitCount))
        .save(history);
  }

  private static FileDisk openDisk(Path directory) {
    return new FileDisk(directory, ProcessContext::halt);
  }

  @Test
  void refusesAFileSystemWithoutHardLinks() throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(root.resolve("data.zip"), Map.of("create", "true"))) {
      Path directory = Files.createFile(zip.getPath("/lock")).getParent();

      assertThatThrownBy(() -> DataDirectory.checkHardLinks(directory))
          .isInstanceOf(ServiceException.class)
          .hasMessageStartingWith("--data-dir / must be on a file system with hard links");
    }
  }

  @Test
  void deletesTheLinkOfAnInterruptedCheck() throws IOException {
    claimAndRelease(dataPath, null);
    Path probe = Files.createLink(dataPath.resolve("link-probe"), dataPath.resolve("lock"));

    claimAndRelease(dataPath, null);

    assertThat(probe).doesNotExist();
  }

  private void claimAndRelease(Path dataPath, @Nullable Path logPath) throws IOException {
    DataDirectory.claim(dataPath, logPath, root.resolve("identity"), "cluster", "n1").close();
  }

  private void assertRefusal(Path dataPath, @Nullable Path logPath, String reason) {
    assertThatThrownBy(() -> claimAndRelease(dataPath, logPath))
        .isInstanceOf(ServiceException.class)
        .hasMessageContaining(reason);
  }
}
