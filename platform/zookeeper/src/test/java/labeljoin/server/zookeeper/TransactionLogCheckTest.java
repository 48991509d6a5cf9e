package labeljoin.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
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
    assertThat(writeDatabase(true, 4, 1, 5, 6).verifyDatabase().zxid()).isEqualTo(6);
    assertThatThrownBy(writeDatabase(true, 3, 1, 5, 6)::verifyDatabase)
        .isInstanceOf(DamagedDatabaseException.class)
        .hasMessageContaining("are missing");
  }

  /** Without trailers, one fsync may have covered the newest log and the end of the previous. */
  @Test
  void truncatesLogsWithoutTrailersOnlyAtAGapBeforeTheNewest() throws IOException {
    assertThat(writeDatabase(false, 4, 1, 5, 6).verifyDatabase().zxid()).isEqualTo(6);
    assertThat(writeDatabase(false, 3, 1, 5, 6).verifyDatabase().zxid()).isEqualTo(3);
    assertThatThrownBy(writeDatabase(false, 3, 1, 5, 6, 8)::verifyDatabase)
        .isInstanceOf(DamagedDatabaseException.class)
        .hasMessageContaining("are missing");
  }

  /** Writes a snapshot, and one log file for each consecutive range of {@code zxids}. */
  private DatabaseDirectory writeDatabase(boolean hasTrailers, long snapshotZxid, long... zxids)
      throws IOException {
    Path root = Files.createTempDirectory(directory, "database");
    DatabaseDirectory database = new DatabaseDirectory(root);
    database.createDirectory(true);
    FileTxnSnapLog files =
        hasTrailers
            ? new FailStopFiles(database, _ -> {}, () -> {})
            : new FileTxnSnapLog(root.toFile(), root.toFile());
    DataTree tree = new DataTree();
    tree.lastProcessedZxid = snapshotZxid;
    files.save(tree, new ConcurrentHashMap<>(), true);
    for (int index = 0; index < zxids.length; index++) {
      if (index > 0 && zxids[index] != zxids[index - 1] + 1) {
        files.rollLog();
      }
      files.append(createRequest(zxids[index]));
      files.commit();
    }
    files.close();
    return database;
  }

  private static Request createRequest(long zxid) {
    TxnHeader header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData);
    return new Request(1, 1, header.getType(), header, new SetDataTxn("/a", new byte[3], 1), zxid);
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
        log.append(createRequest(zxid));
      }
      log.commit();
    }
    Path path = directory.resolve(Util.makeLogName(zxids[0]));
    byte[] content = Files.readAllBytes(path);
    int length = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf('B') + 1;
    return Files.write(path, Arrays.copyOf(content, length));
  }
}
