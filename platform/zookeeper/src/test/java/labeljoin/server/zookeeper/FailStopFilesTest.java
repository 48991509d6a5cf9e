package labeljoin.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailStopFilesTest {
  @TempDir Path root;
  private final AtomicInteger failureCount = new AtomicInteger();
  private DatabaseDirectory directory;
  private FailStopFiles files;

  @BeforeEach
  void openFiles() throws IOException {
    ZooKeeperSettings.setSystemProperties();
    directory = new DatabaseDirectory(root);
    directory.createDirectory(true);
    files = new FailStopFiles(directory, _ -> {}, failureCount::incrementAndGet);
  }

  @Test
  void writesNothingAfterAFailedWriteNotEvenItsBuffer() throws IOException {
    files.append(createRequest(1));
    files.commit();
    files.append(createRequest(2));
    Path log = root.resolve("version-2/log.1");
    byte[] content = Files.readAllBytes(log);
    Files.createDirectory(directory.getTemporaryFile());

    assertThatThrownBy(this::saveSnapshot).isInstanceOf(UncheckedIOException.class);

    assertThatThrownBy(() -> files.append(createRequest(3))).isInstanceOf(IOException.class);
    assertThatThrownBy(files::commit).isInstanceOf(IOException.class);
    assertThatThrownBy(files::rollLog).isInstanceOf(IOException.class);
    files.close();
    assertThat(Files.mismatch(log, Files.write(root.resolve("expected"), content))).isEqualTo(-1);
    assertThat(failureCount).hasValue(1);
  }

  @Test
  void reportsAFailedAppendAndRefusesItsCommit() throws IOException {
    Files.createDirectory(root.resolve("version-2/log.1"));

    // A record is written by the next append or commit.
    files.append(createRequest(1));
    assertThatThrownBy(() -> files.append(createRequest(2))).isInstanceOf(IOException.class);

    assertThatThrownBy(files::commit).hasRootCause(files.getFailure());
    assertThat(failureCount).hasValue(1);
  }

  private void saveSnapshot() {
    files.save(new DataTree(), new ConcurrentHashMap<>(), false);
  }

  private static Request createRequest(long zxid) {
    int type = ZooDefs.OpCode.error;
    return new Request(1, 1, type, new TxnHeader(1, 1, zxid, 0, type), new ErrorTxn(0), zxid);
  }
}
