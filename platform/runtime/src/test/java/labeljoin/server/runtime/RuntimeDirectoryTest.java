package labeljoin.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import labeljoin.core.runtime.RuntimeStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class RuntimeDirectoryTest {
  @TempDir Path root;
  private Path identity;
  private RuntimeStore store;

  @BeforeEach
  void writeValue() throws IOException {
    identity = Files.createDirectory(root.resolve("identity"));
    store = RuntimeDirectory.open(identity, "owner");
    store.writeValue("name", "a long first value");
  }

  @AfterEach
  void deleteStores() {
    RuntimeDirectory.delete(identity);
    RuntimeDirectory.delete(root);
  }

  @Test
  void theNextProcessReadsTheLastValueByAnyPathOfTheIdentity() throws IOException {
    Thread.currentThread().interrupt();
    store.writeValue("name", "short");
    assertThat(Thread.interrupted()).isTrue();

    Path link = Files.createSymbolicLink(root.resolve("link"), identity);
    assertThat(readValue(link, "owner")).isEqualTo("short");
  }

  @Test
  void anotherIdentityDirectoryOrOwnerGetsNoValue() {
    assertThat(readValue(root, "owner")).isNull();
    assertThat(readValue(identity, "owner")).isNotNull();

    assertThat(readValue(identity, "other owner")).isNull();
    assertThat(readValue(identity, "owner")).isNull();
  }

  @Test
  void aStopKeepsTheValuesUnlessTheIdentityDirectoryGoesBackToBeforeIt() throws IOException {
    RuntimeDirectory.markStopped(identity);
    byte[] earlierStopId = Files.readAllBytes(identity.resolve("stop-id"));
    RuntimeDirectory.markStopped(identity);
    assertThat(readValue(identity, "owner")).isNotNull();

    Files.write(identity.resolve("stop-id"), earlierStopId);
    RuntimeDirectory.markStopped(identity);

    assertThat(readValue(identity, "owner")).isNull();
    RuntimeDirectory.open(identity, "owner").writeValue("name", "later");
    assertThat(readValue(identity, "owner")).isEqualTo("later");
  }

  @Test
  void aDeletedStoreStaysAbsentWhileItsProcessWrites() {
    RuntimeDirectory.delete(identity);

    store.writeValue("name", "later");
    store.writeValue("other name", "later");

    assertThat(readValue(identity, "owner")).isNull();
  }

  @Test
  void anyStartDeletesTheStoreOfADeletedIdentityDirectory() throws IOException {
    Files.delete(identity);

    RuntimeDirectory.open(root, "owner");

    Files.createDirectory(identity);
    assertThat(readValue(identity, "owner")).isNull();
  }

  private static String readValue(Path identityDirectory, String owner) {
    return RuntimeDirectory.open(identityDirectory, owner).readValue("name", String.class);
  }
}
