package labeljoin.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityDirectoryTest {
  private final ClusterSpec cluster = TestClusters.createSpec(3);
  private final NodeSpec self = cluster.initialNodes().getFirst();
  @TempDir private Path identityPath;
  @TempDir private Path statePath;

  @BeforeEach
  void writeIdentity() throws IOException {
    new IdentityDirectory(identityPath).write(NodeIdentity.create(cluster, self, false));
    new IdentityDirectory(identityPath).createFirstStartMarker();
  }

  @Test
  void aStateDirectoryGetsTheFirstStartMarkerOnce() throws IOException {
    Path marker = prepareState().statePath().resolve("first-start");
    Files.move(marker, statePath.resolve(FirstStartCheck.HONORED_FILE));
    prepareState();
    assertThat(marker).doesNotExist();
    assertThat(identityPath.resolve("first-start")).exists();
  }

  @Test
  void aUsedStateDirectoryGetsTheFilesOfARestoreOnce() throws IOException {
    Files.createFile(statePath.resolve("metadata-position"));
    Files.writeString(identityPath.resolve("restore-files"), "list");
    prepareState();
    assertThat(statePath.resolve("restore-files")).hasContent("list");
    Files.delete(statePath.resolve("first-start"));
    prepareState();
    assertThat(statePath.resolve("first-start")).doesNotExist();
  }

  @Test
  void aReplacementInheritsNoStateOfItsPredecessor() throws IOException {
    IdentityDirectory old = prepareState();
    old.write(NodeIdentity.create(cluster, self.createReplacement("new-host", 9000), false));
    IdentityDirectory replacement = prepareState();
    old.markRemoved();
    assertThat(old.isRemoved()).isTrue();
    assertThat(replacement.statePath()).isEmptyDirectory();
  }

  private IdentityDirectory prepareState() throws IOException {
    IdentityDirectory identity = new IdentityDirectory(identityPath).locateState(statePath);
    identity.prepareState();
    return identity;
  }
}
