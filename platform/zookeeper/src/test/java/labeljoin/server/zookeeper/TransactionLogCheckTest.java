package labeljoin.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The logs are written, and read back, by ZooKeeper's own classes. */
class TransactionLogCheckTest {
  private static final long EPOCH = 1L << 32;

  @TempDir Path directory;

  @BeforeAll
  static void setProperties() {
    ZooKeeperSettings.setSystemProperties();
  }

  @Test
  void keepsTheWholeRecordsOfANewestLogThatIsCutShortAnywhere() throws IOException {
    Path log = writeLog(EPOCH + 1, EPOCH + 2);
    byte[] content = Files.readAllBytes(log);
    int recordBytes = (content.length - 16) / 2;
    for (int length = 0; length <= content.length; length++) {
      Files.write(log, Arrays.copyOf(content, length));

      checkLogs(List.of(log)).checkContinuity(0);

      int recordCount = Math.max(0, length - 16) / recordBytes;
      try (FileTxnLog reader = new FileTxnLog(directory.toFile())) {
        assertThat(reader.getLastLoggedZxid())
            .as("length %d", length)
            .isIn(recordCount == 0 ? List.of(-1L, EPOCH + 1) : List.of(EPOCH + recordCount));
      }
    }
  }

  @Test
  void refusesDamageToAnyRecordOfAnOlderLog() throws IOException {
    List<Path> logs = List.of(writeLog(EPOCH + 1, EPOCH + 2), writeLog(2 * EPOCH + 1));
    checkLogs(logs).checkContinuity(0);
    byte[] content = Files.readAllBytes(logs.getFirst());
    for (int offset = 16; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 4;
      Files.write(logs.getFirst(), damaged);

      assertThatThrownBy(() -> checkLogs(logs)).hasMessageContaining("is damaged");
    }
  }

  @Test
  void refusesAGapUnlessTheSnapshotCoversIt() throws IOException {
    TransactionLogCheck check =
        checkLogs(List.of(writeLog(EPOCH + 1), writeLog(EPOCH + 5, EPOCH + 6)));

    check.checkContinuity(EPOCH + 4);
    assertThatThrownBy(() -> check.checkContinuity(EPOCH + 3)).hasMessageContaining("are missing");
  }

  private TransactionLogCheck checkLogs(List<Path> logs) throws IOException {
    DatabaseDirectory database = new DatabaseDirectory(directory.resolve("database"));
    database.createDirectory(false);
    return new TransactionLogCheck(logs, database::truncateLog);
  }

  /** Writes one log file, without its preallocated zeros. */
  private Path writeLog(long... zxids) throws IOException {
    try (FileTxnLog log = new FileTxnLog(directory.toFile())) {
      for (long zxid : zxids) {
        TxnHeader header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData);
        log.append(
            new Request(
                1, 1, header.getType(), header, new SetDataTxn("/a", new byte[3], 1), zxid));
      }
      log.commit();
    }
    Path path = directory.resolve(Util.makeLogName(zxids[0]));
    byte[] content = Files.readAllBytes(path);
    int length = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf('B') + 1;
    return Files.write(path, Arrays.copyOf(content, length));
  }
}
