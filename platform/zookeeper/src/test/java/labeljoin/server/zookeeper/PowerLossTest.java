package labeljoin.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Power fails during a commit, under the log's disk model: each block that is being written ends up
 * old, new or destroyed. ZooKeeper's own classes load what is left.
 */
class PowerLossTest {
  private static final int DIGEST_VERSION = 2;

  @TempDir Path root;
  private final List<Request> requests = new ArrayList<>();
  private DatabaseDirectory directory;
  private SplittableRandom random;

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @BeforeEach
  void createDatabase() throws IOException {
    ZooKeeperSettings.setSystemProperties();
    directory = new DatabaseDirectory(root);
    directory.createDirectory(true);
    directory.verifyDatabase();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryCommittedTransaction(long seed) throws IOException {
    random = new SplittableRandom(seed);
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      FailStopFiles files = new FailStopFiles(directory, _ -> {}, () -> {});
      for (int count = random.nextInt(5); count > 0; count--) {
        appendBatch(files);
        if (random.nextInt(4) == 0) {
          files.rollLog();
        } else {
          files.commit();
        }
      }
      int committedCount = requests.size();
      Map<Path, byte[]> durable = readLogs();
      appendBatch(files);
      files.commit();
      files.close();

      tearLogs(durable, random.nextBoolean() ? 512 : 4096, /* destroysBlocks= */ true);

      checkRecovery(committedCount);
    }
  }

  /** Such a server's synced blocks are not protected, so no block is destroyed here. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversFromATornCommitOfAnEarlierRelease(long seed) throws IOException {
    random = new SplittableRandom(seed);
    FileTxnSnapLog files = new FileTxnSnapLog(root.toFile(), root.toFile());
    appendBatch(files);
    files.commit();
    int committedCount = requests.size();
    Map<Path, byte[]> durable = readLogs();
    appendBatch(files);
    if (random.nextBoolean()) {
      files.rollLog();
      appendBatch(files);
    }
    files.commit();
    files.close();

    tearLogs(durable, random.nextBoolean() ? 512 : 4096, /* destroysBlocks= */ false);

    checkRecovery(committedCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void takesNoDamageBeforeTheLastCommitForATear(long seed) throws IOException {
    random = new SplittableRandom(seed);
    FailStopFiles files = new FailStopFiles(directory, _ -> {}, () -> {});
    appendBatch(files);
    files.commit();
    Path log = root.resolve("version-2/log.1");
    byte[] firstCommit = Files.readAllBytes(log);
    if (random.nextBoolean()) {
      files.rollLog();
    }
    appendBatch(files);
    files.commit();
    files.close();
    int endOffset = firstCommit.length;
    while (firstCommit[endOffset - 1] == 0) {
      endOffset--;
    }
    byte[] content = Files.readAllBytes(log);
    content[random.nextInt(TransactionLogCheck.FILE_HEADER_BYTES, endOffset)] ^= 4;
    Files.write(log, content);

    assertThatThrownBy(directory::verifyDatabase).isInstanceOf(DamagedDatabaseException.class);
    assertThat(log).hasBinaryContent(content);
  }

  /** A transaction that has failed has no digest. */
  private void appendBatch(FileTxnSnapLog files) throws IOException {
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      long zxid = requests.size() + 1L;
      byte[] value = new byte[random.nextInt(1 << random.nextInt(14))];
      random.nextBytes(value);
      requests.add(
          new Request(
              new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData),
              new SetDataTxn("/absent", value, 1),
              random.nextBoolean() ? new TxnDigest(DIGEST_VERSION, zxid) : null));
      files.append(requests.getLast());
    }
  }

  private void tearLogs(Map<Path, byte[]> durable, int blockBytes, boolean destroysBlocks)
      throws IOException {
    for (Map.Entry<Path, byte[]> log : readLogs().entrySet()) {
      byte[] content = log.getValue();
      byte[] old = Arrays.copyOf(durable.getOrDefault(log.getKey(), new byte[0]), content.length);
      for (int start = 0; start < content.length; start += blockBytes) {
        int end = Math.min(content.length, start + blockBytes);
        if (!Arrays.equals(content, start, end, old, start, end)) {
          switch (random.nextInt(destroysBlocks ? 5 : 3)) {
            case 0 -> System.arraycopy(old, start, content, start, end - start);
            case 3 -> Arrays.fill(content, start, end, (byte) 0);
            case 4 -> Arrays.fill(content, start, end, (byte) random.nextInt());
            default -> {}
          }
        }
      }
      Files.write(log.getKey(), content);
    }
  }

  /** Requires a prefix of the requests that has the committed ones, and forgets the others. */
  private void checkRecovery(int committedCount) throws IOException {
    int loadedCount = Math.toIntExact(directory.verifyDatabase().zxid());
    assertThat(loadedCount).isBetween(committedCount, requests.size());
    requests.subList(loadedCount, requests.size()).clear();
    try (FileTxnLog log = new FileTxnLog(root.resolve("version-2").toFile());
        TxnLog.TxnIterator records = log.read(1)) {
      for (Request request : requests) {
        assertThat(records.getHeader()).isEqualTo(request.getHdr());
        assertThat(records.getTxn()).isEqualTo(request.getTxn());
        TxnDigest digest = records.getDigest();
        assertThat(digest == null || digest.getVersion() == 0 ? null : digest)
            .isEqualTo(request.getTxnDigest());
        records.next();
      }
    }
  }

  private Map<Path, byte[]> readLogs() throws IOException {
    Map<Path, byte[]> contents = new TreeMap<>();
    try (Stream<Path> files = Files.list(root.resolve("version-2"))) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith("log.")) {
          contents.put(file, Files.readAllBytes(file));
        }
      }
    }
    return contents;
  }
}
