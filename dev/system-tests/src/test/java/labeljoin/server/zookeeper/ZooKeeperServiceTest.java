package labeljoin.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import labeljoin.control.agent.StoredHistory;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.server.peer.PeerNetwork;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZooKeeperServiceTest {
  private static final int ABSENT = MetadataStore.ABSENT_VERSION;
  private static final byte[] VALUE = {'v'};

  @TempDir Path directory;
  private TestEnsemble ensemble;

  @BeforeEach
  void startEnsemble() throws Exception {
    ensemble = new TestEnsemble(directory);
    ensemble.startServers(0, 1, 2);
    ensemble.writeValue(0, "first", "1");
    for (int index = 0; index < 3; index++) {
      assertThat(ensemble.readValues(index)).containsEntry("first", "1");
    }
  }

  @AfterEach
  void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void namesTheSizeOfACommitThatZooKeeperWouldDrop() throws Exception {
    MetadataStore store = ensemble.getStore(0);
    store.commit("guard", ABSENT, Map.of("large", new byte[999_000]), Set.of()).get();
    assertThatThrownBy(
            () -> store.commit("guard", ABSENT, Map.of("large", new byte[1 << 20]), Set.of()).get())
        .hasMessageContaining("[large] exceeds ZooKeeper's limit");
  }

  @Test
  void commitsAtomicallyUnderTheGuardWhicheverServerChangedTheKeys() throws Exception {
    MetadataStore store = ensemble.getStore(0);
    MetadataStore other = ensemble.getStore(1);
    long first =
        store
            .commit("guard", ABSENT, Map.of("guard", VALUE, "a", VALUE, "b", VALUE), Set.of())
            .get();
    long second =
        other.commit("guard", 0, Map.of("guard", VALUE, "a", VALUE), Set.of("never")).get();
    other.commit("guard", 1, Map.of(), Set.of("first")).get();
    ensemble.getStore(2).commit("guard", 1, Map.of(), Set.of("b")).get();
    store
        .commit("guard", 1, Map.of("b", VALUE, "large", new byte[500 << 10]), Set.of("first"))
        .get();

    assertThat(second).isGreaterThan(first);
    for (int staleVersion : new int[] {ABSENT, 0, 2}) {
      assertFails(
          store.commit("guard", staleVersion, Map.of("c", VALUE), Set.of("a")), ErrorCode.CONFLICT);
    }
    assertFails(store.commit("missing", 0, Map.of("c", VALUE), Set.of()), ErrorCode.CONFLICT);
    assertThat(ensemble.readValues(2)).containsOnlyKeys("guard", "a", "b", "large");
    assertThat(other.read("a").get())
        .hasSize(1)
        .hasEntrySatisfying("a", entry -> assertThat(entry.version()).isOne());
  }

  /** The servers with higher ids close its connections, and call it back. */
  @Test
  void admitsAServerWhoseHostDidNotResolveWhenTheOthersStarted() throws Exception {
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");
    ensemble.unresolveElectionAddress(0);

    ensemble.startServers(0);

    assertThat(ensemble.readValues(0)).containsEntry("second", "2");
  }

  /** The restarted server wins the election, and its calls to the silent node time out. */
  @Test
  void formsAQuorumWithARestartedServerWhileTheThirdNodeIsSilent() throws Exception {
    ensemble.stopServers(0);
    try (PeerNetwork _ = ensemble.startSilentNode(0)) {
      ensemble.writeValue(2, "second", "2");
      ensemble.stopServers(2);
      ensemble.startServers(2);

      assertThat(ensemble.readValues(1)).containsEntry("second", "2");
    }
  }

  @Test
  void formsNoQuorumFromAConfirmedDiskThatAnotherNodeExposesAsOlder() throws Exception {
    loseCommitOnServer1();
    ensemble.rebootMachines(1);

    ensemble.startServers(1, 2);
    ensemble.confirmDisk(1);

    TestEnsemble.waitUntil(
        "server 1 names the missing zxid", () -> hasWaitReason(1, "a coordinator with zxid"));
    assertNoQuorumUntilServer0Returns();
  }

  /** Servers 0 and 1 commit "second" without server 2. All stop, and the disk of 1 goes back. */
  private void loseCommitOnServer1() throws Exception {
    ensemble.stopServers(2, 1);
    Path backup = directory.resolve("backup");
    copyTree(ensemble.getDataDirectory(1), backup);
    ensemble.startServers(1);
    ensemble.writeValue(0, "second", "2");
    ensemble.stopServers(0, 1);
    deleteTree(ensemble.getDataDirectory(1));
    copyTree(backup, ensemble.getDataDirectory(1));
  }

  private void assertNoQuorumUntilServer0Returns() throws Exception {
    assertNoQuorum(1, 2);
    ensemble.startServers(0);
    for (int index = 0; index < 3; index++) {
      assertThat(ensemble.readValues(index)).containsEntry("second", "2");
    }
  }

  /** A leader accepts its next epoch before any follower does, and may then fail to lead. */
  @Test
  void followsALeaderAfterAcceptingALaterEpoch() throws Exception {
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");
    long epoch = readEpoch(1) + 5;
    Path root = ensemble.getDataDirectory(0).resolve("zookeeper");
    new DatabaseDirectory(root).writeEpochBound(epoch);
    Files.writeString(root.resolve("version-2/acceptedEpoch"), String.valueOf(epoch));

    ensemble.startServers(0);

    assertThat(ensemble.readValues(0)).containsEntry("second", "2");
    assertThat(root.resolve("damaged")).doesNotExist();
  }

  @Test
  void formsAQuorumBesideAServerThatAnswersButCannotVote() throws Exception {
    ensemble.stopServers(0, 1, 2);
    try (PeerNetwork _ = ensemble.startNodeWithoutVote(2, Long.MAX_VALUE)) {
      ensemble.startServers(0, 1);

      TestEnsemble.waitUntil(
          "server 1 serves or refuses",
          () -> ensemble.getHealth(1).equals(Health.GOOD) || hasWaitReason(1, "must come back"));
      assertThat(ensemble.getHealth(1)).isEqualTo(Health.GOOD);
    }
  }

  @Test
  void stopsForTheObjectionsOfAMajorityWhoseVotesItLacks() throws Exception {
    ensemble.stopServers(0, 1, 2);
    ensemble.startServers(2);
    ensemble.waitUntilVoting(2);
    ensemble.objectUntil(
        0,
        2,
        () -> {
          AtomicInteger roundCount = new AtomicInteger();
          // Each objection is repeated, since it may expire on a slow machine.
          ensemble.objectUntil(
              1,
              2,
              () -> roundCount.incrementAndGet() > 50 || hasWaitReason(2, "cannot follow it"));
          return hasWaitReason(2, "cannot follow it");
        });
  }

  @Test
  void aRebootedMajorityNamesTheCommandBesideANewerServerThatCannotVote() throws Exception {
    ensemble.stopServers(0, 1, 2);
    ensemble.rebootMachines(0, 1);
    try (PeerNetwork _ = ensemble.startNodeWithoutVote(2, Long.MAX_VALUE)) {
      ensemble.startServers(0, 1);
      TestEnsemble.waitUntil("server 1 names the command", () -> hasWaitReason(1, "confirm n1"));
      ensemble.confirmDisk(0);
      ensemble.confirmDisk(1);
      ensemble.writeValue(1, "after-confirmation", "1");
    }
  }

  /** No node has acted on the write long enough to save its position. */
  @Test
  void formsNoQuorumFromADiskThatLacksOnlyWhatItHasJustAcknowledged() throws Exception {
    loseCommitOnServer1();
    ensemble.forgetObservedZxid();

    ensemble.startServers(1, 2);
    ensemble.confirmDisk(1);

    TestEnsemble.waitUntil(
        "server 1 names the missing zxid", () -> hasWaitReason(1, "a coordinator with zxid"));
    assertNoQuorumUntilServer0Returns();
  }

  @Test
  void formsNoQuorumFromASnapshotThatNoReachableNodeExposes() throws Exception {
    loseCommitOnServer1();
    ensemble.forgetObservedZxid();
    ensemble.rebootMachines(1);

    // The second start is a restart of the process, which verifies nothing.
    ensemble.startServers(1);
    ensemble.waitUntilVoting(1);
    ensemble.stopServers(1);
    ensemble.startServers(1, 2);

    TestEnsemble.waitUntil("server 1 names the command", () -> hasWaitReason(1, "confirm n1"));
    assertThat(hasWaitReason(1, "cuts wait for n0")).isTrue();
    assertNoQuorumUntilServer0Returns();
  }

  @Test
  void formsNoQuorumFromFirstStartsWhileAnotherNodeHasActedOnACommit() throws Exception {
    ensemble.stopServers(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      deleteTree(ensemble.getDataDirectory(index));
    }
    ensemble.restoreFirstStartMarkers();

    ensemble.startServers(0, 1, 2);

    for (int index : List.of(0, 1, 2)) {
      TestEnsemble.waitUntil(
          "each server names the missing zxid",
          () -> hasWaitReason(index, "a coordinator with zxid"));
    }
  }

  @Test
  void formsAQuorumWithARebootedServerOnceItsDiskIsConfirmed() throws Exception {
    ensemble.stopServers(0, 1);
    ensemble.rebootMachines(1);
    ensemble.startServers(1);
    TestEnsemble.waitUntil("server 1 names the command", () -> hasWaitReason(1, "confirm n1"));

    ensemble.confirmDisk(1);

    ensemble.writeValue(1, "second", "2");
    ensemble.stopServers(1);
    ensemble.startServers(1);
    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second");
  }

  @Test
  void recoversFromARebootOfEveryMachineThatHasDamagedOneDatabase() throws Exception {
    ensemble.writeValue(1, "second", "2");
    ensemble.stopServers(0, 1, 2);
    ensemble.rebootMachines(0, 1, 2);
    overwriteBytes(findNewestLog(1), 27, new byte[] {1});

    ensemble.startServers(0, 1, 2);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second");
  }

  /** The quorum has formed from older disks, and has no controller yet. */
  @Test
  void followsNoLeaderThatLacksCommitsWhichItsNodeHasActedOn() throws Exception {
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");

    ensemble.setKnownHistory(0, MetadataHistory.NONE.addCommit(1));
    ensemble.startServers(0);

    TestEnsemble.waitUntil("server 0 refuses", () -> hasWaitReason(0, "has 0 metadata commits"));
    assertFails(ensemble.getStore(0).read(""), ErrorCode.UNAVAILABLE);
  }

  /** The node of server 2 has not acted on its branch, so no connection is refused. */
  @Test
  void electsAnotherLeaderIfTheWinnerLacksCommitsThatAMajorityHasActedOn() throws Exception {
    ensemble.stopServers(2, 1);
    Path backup = directory.resolve("backup");
    copyTree(ensemble.getDataDirectory(1), backup);
    ensemble.startServers(1);
    MetadataHistory history = MetadataHistory.NONE.addCommit(1);
    Map<String, byte[]> puts = new HashMap<>(Map.of("second", VALUE));
    StoredHistory.putChanges(puts, MetadataHistory.NONE, history);
    ensemble.writeValues(0, puts);
    ensemble.stopServers(0, 1);
    Path current = Files.move(ensemble.getDataDirectory(1), directory.resolve("current"));
    Files.move(backup, ensemble.getDataDirectory(1));
    ensemble.forgetObservedZxid();
    ensemble.rebootMachines(1);
    while (readEpoch(2) <= readEpoch(0)) {
      ensemble.startServers(1, 2);
      ensemble.confirmDisk(1);
      ensemble.readValues(2);
      ensemble.stopServers(1, 2);
    }
    deleteTree(ensemble.getDataDirectory(1));
    Files.move(current, ensemble.getDataDirectory(1));
    ensemble.rebootMachines(1);
    ensemble.setKnownHistory(0, history);
    ensemble.setKnownHistory(1, history);

    ensemble.startServers(2);
    ensemble.waitUntilVoting(2);
    ensemble.startServers(0, 1);
    ensemble.confirmDisk(1);

    assertThat(ensemble.readValues(0)).containsKey("second");
  }

  private long readEpoch(int index) throws IOException {
    return Long.parseLong(
        Files.readString(
            ensemble.getDataDirectory(index).resolve("zookeeper/version-2/currentEpoch")));
  }

  private boolean hasWaitReason(int index, String text) {
    return ensemble.getHealth(index).formatReasons().toString().contains(text);
  }

  @Test
  void refillsAWipedServerButDoesNotCountItsVote() throws Exception {
    ensemble.stopServers(0, 1, 2);
    deleteTree(ensemble.getDataDirectory(1));
    ensemble.startServers(1, 2);
    assertNoQuorum(1, 2);

    ensemble.startServers(0);

    assertThat(ensemble.readValues(1)).containsEntry("first", "1");
    ensemble.stopServers(1);
    ensemble.startServers(1);
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");
    assertThat(ensemble.readValues(2)).containsOnlyKeys("first", "second");
  }

  /** With equal databases, the server with the highest index wins the first election. */
  @Test
  void electsAnotherLeaderIfTheLeadersLinkIsCongested() throws Exception {
    ensemble.stopServers(0, 1, 2);
    for (int index = 0; index < 2; index++) {
      deleteTree(ensemble.getDataDirectory(index));
      copyTree(ensemble.getDataDirectory(2), ensemble.getDataDirectory(index));
    }
    ensemble.startServers(0, 2);
    ensemble.writeValue(0, "second", "2");
    ensemble.startServers(1);
    ensemble.writeValue(1, "third", "3");
    long epoch = readEpoch(0);

    ensemble.markLinkCongested(2);

    TestEnsemble.waitUntil("another server leads", () -> readEpoch(0) > epoch);
    ensemble.writeValue(0, "fourth", "4");
    assertThat(ensemble.readValues(2)).containsOnlyKeys("first", "second", "third", "fourth");
  }

  @Test
  void stopsAServerWhileItsDiskIsStalled() throws Exception {
    ensemble.stallDisk(1);
    TestEnsemble.waitUntil("server 1 names its disk", () -> hasWaitReason(1, "disk is stalled"));
    ensemble.writeValue(0, "second", "2");

    ensemble.resumeDisk(1);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second");
  }

  @Test
  void refillsAServerWithADamagedLog() throws Exception {
    ensemble.writeValue(1, "second", "2");
    ensemble.writeValue(1, "third", "3");
    ensemble.stopServers(1);
    // The byte is in the first record's length.
    overwriteBytes(findNewestLog(1), 27, new byte[] {1});

    ensemble.startServers(1);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second", "third");
    assertThat(ensemble.getDataDirectory(1).resolve("zookeeper/damaged")).isNotEmptyDirectory();
    TestEnsemble.waitUntil("the health is good", () -> ensemble.getHealth(1).equals(Health.GOOD));
  }

  @Test
  void keepsTheFirstDatabaseThatWasSetAside() throws IOException {
    DatabaseDirectory files = new DatabaseDirectory(directory.resolve("repeated"));
    files.createDirectory(false);

    for (String name : List.of("first", "second", "third")) {
      Files.createFile(files.getRoot().resolve("version-2").resolve(name));
      files.quarantineDatabase();
    }

    assertThat(files.getRoot().resolve("damaged-first/first")).exists();
    assertThat(files.getRoot().resolve("damaged").toFile().list()).containsExactly("third");
  }

  @Test
  void refillsAServerWhoseEpochWasRaisedByDamage() throws Exception {
    ensemble.stopServers(1);
    ensemble.writeValue(0, "second", "2");
    Files.writeString(
        ensemble.getDataDirectory(1).resolve("zookeeper/version-2/acceptedEpoch"), "99");

    ensemble.startServers(1);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second");
  }

  /** A directory in place of the temporary file fails the same writes as a full disk. */
  @Test
  void waitsAfterAFailedSnapshotAndKeepsItsDatabase() throws Exception {
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");
    ensemble.stopServers(2);
    Path temporary = ensemble.getDataDirectory(1).resolve("zookeeper/temporary");
    Files.createDirectories(temporary.resolve("obstacle"));

    // Server 1 has the longer history, and takes a snapshot as it begins to lead.
    ensemble.startServers(0);
    TestEnsemble.waitUntil(
        "server 1 names its disk",
        () -> ensemble.getHealth(1).toString().contains("cannot write to its disk"));
    deleteTree(temporary);

    assertThat(ensemble.readValues(0)).containsOnlyKeys("first", "second");
    TestEnsemble.waitUntil("the health is good", () -> ensemble.getHealth(1).equals(Health.GOOD));
    assertThat(temporary.resolveSibling("damaged")).doesNotExist();
  }

  /**
   * A directory in place of a file fails its open, as a lack of descriptors or permissions does.
   */
  @Test
  void keepsTheDatabasesOfAMajorityWhileAFileCannotBeOpened() throws Exception {
    ensemble.stopServers(0, 1, 2);
    List<Path> logs = List.of(findNewestLog(0), findNewestLog(1));
    for (int index = 0; index < 2; index++) {
      Files.move(logs.get(index), directory.resolve("log-" + index));
      Files.createDirectory(logs.get(index));
    }
    ensemble.startServers(0, 1, 2);
    assertNoQuorum(0, 1, 2);

    for (int index = 0; index < 2; index++) {
      assertThat(ensemble.getDataDirectory(index).resolve("zookeeper/damaged")).doesNotExist();
      Files.move(
          directory.resolve("log-" + index), logs.get(index), StandardCopyOption.REPLACE_EXISTING);
    }
    assertThat(ensemble.readValues(0)).containsOnlyKeys("first");
  }

  /** A directory can be opened and synced, and every read of it fails, as with a bad sector. */
  @Test
  void refillsAServerWhoseLogStaysUnreadable() throws Exception {
    ensemble.stopServers(1);
    Path log = findNewestLog(1);
    Files.delete(log);
    Files.createDirectory(log);

    ensemble.startServers(1);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first");
    assertThat(log.getParent().resolveSibling("damaged").resolve(log.getFileName())).exists();
  }

  @Test
  void keepsADamagedDatabaseWhileNoQuorumCanRefillIt() throws Exception {
    ensemble.stopServers(0, 1);
    overwriteBytes(findNewestLog(1), 27, new byte[] {1});
    ensemble.startServers(1);
    assertNoQuorum(1, 2);
    assertThat(ensemble.getHealth(1).toString()).contains("its database is damaged, and is kept");
    assertThat(ensemble.getDataDirectory(1).resolve("zookeeper/damaged")).doesNotExist();

    ensemble.startServers(0);
    assertThat(ensemble.readValues(1)).containsOnlyKeys("first");
  }

  /** The server's snapshot has a valid checksum and the right zxid, and one value that is wrong. */
  @Test
  void refillsAServerWhoseContentHasForked() throws Exception {
    ensemble.stopServers(1);
    forkContent(1, 0);

    ensemble.startServers(1);

    TestEnsemble.waitUntil(
        "server 1 has the right value", () -> "1".equals(ensemble.readValues(1).get("first")));
    assertThat(ensemble.getDataDirectory(1).resolve("zookeeper/damaged")).isNotEmptyDirectory();
  }

  /** With equal histories, the server with the highest id wins the election. */
  @Test
  void keepsBothFollowersOfALeaderWhoseContentHasForked() throws Exception {
    ensemble.writeValue(2, "second", "2");
    ensemble.writeValue(2, "third", "3");
    ensemble.stopServers(2, 1, 0);
    for (int index = 0; index < 2; index++) {
      deleteTree(ensemble.getDataDirectory(index));
      copyTree(ensemble.getDataDirectory(2), ensemble.getDataDirectory(index));
    }
    // With a transaction in its memory, the leader sends a late follower no snapshot.
    forkContent(2, 1);

    ensemble.startServers(2);
    ensemble.waitUntilVoting(2);
    ensemble.startServers(0, 1);

    TestEnsemble.waitUntil(
        "server 2 has the right value", () -> "1".equals(ensemble.readValues(2).get("first")));
    for (int index = 0; index < 2; index++) {
      assertThat(ensemble.getDataDirectory(index).resolve("zookeeper/damaged")).doesNotExist();
    }
  }

  @Test
  void electsAnotherLeaderIfTheWinnerAcceptsNoFollowers() throws Exception {
    ensemble.stopServers(0, 1, 2);
    for (int index = 0; index < 2; index++) {
      deleteTree(ensemble.getDataDirectory(index));
      copyTree(ensemble.getDataDirectory(2), ensemble.getDataDirectory(index));
    }

    ensemble.startServers(2);
    ensemble.waitUntilVoting(2);
    ensemble.misdirectQuorumConnections(2);
    ensemble.startServers(0);
    assertNoQuorum(0, 2);
    // A real server 1 could form a quorum with server 0 between two attempts of server 2.
    ensemble.objectUntil(
        1, 2, () -> hasWaitReason(2, "a majority of the coordinators cannot follow"));
    ensemble.startServers(1);

    ensemble.writeValue(0, "second", "2");
    assertThat(ensemble.readValues(2)).containsOnlyKeys("first", "second");
  }

  @Test
  void refillsAServerWhoseLogWasDamagedWhileItRan() throws Exception {
    ensemble.writeValue(1, "second", "2");
    // The byte is in the first record's body.
    overwriteBytes(findNewestLog(1), 36, new byte[] {0x55});

    ensemble.stopServers(0, 2);
    TestEnsemble.waitUntil(
        "server 1 has no quorum", () -> !ensemble.getHealth(1).equals(Health.GOOD));
    ensemble.startServers(0, 2);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first", "second");
  }

  private void forkContent(int index, int replayedCount) throws Exception {
    File root = ensemble.getDataDirectory(index).resolve("zookeeper").toFile();
    FileTxnSnapLog files = new FileTxnSnapLog(root, root);
    ZKDatabase database = new ZKDatabase(files);
    long zxid = database.loadDataBase();
    database.getDataTree().setData("/labeljoin/first", new byte[] {'9'}, 0, zxid, 0);
    DataTree forked = database.getDataTree();
    forked.processTxn(new TxnHeader(0, 0, zxid, 0, ZooDefs.OpCode.error), new ErrorTxn(0));
    forked.lastProcessedZxid = zxid - replayedCount;
    files.save(forked, database.getSessionWithTimeOuts(), true);
    files.close();
  }

  @Test
  void keepsADatabaseWhoseHistoryWasStoredButNotItsEpoch() throws Exception {
    ensemble.stopServers(1, 2);
    Path database = ensemble.getDataDirectory(1).resolve("zookeeper/version-2");
    Files.writeString(database.resolve("currentEpoch"), "0");

    ensemble.startServers(1);

    assertThat(ensemble.readValues(1)).containsOnlyKeys("first");
    assertThat(database.resolveSibling("damaged")).doesNotExist();
  }

  @Test
  void recoversFromTornLogsOnBothServersThatAreLeft() throws Exception {
    ensemble.stopServers(0);
    ensemble.writeValue(1, "second", "2");
    ensemble.stopServers(1, 2);
    for (int index = 1; index <= 2; index++) {
      byte[] content = Files.readAllBytes(findNewestLog(index));
      int end = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf('B') + 1;
      ByteBuffer torn = ByteBuffer.allocate(53).putLong(7).putInt(40).put(52, (byte) 'B');
      overwriteBytes(findNewestLog(index), end, torn.array());
    }

    ensemble.startServers(1, 2);

    assertThat(ensemble.readValues(2)).containsOnlyKeys("first", "second");
  }

  /** Release 0.4.0 took such a log for a damaged one, and waited for a quorum without it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromTornGroupCommitsOfAnEarlierRelease(boolean losesDisk) throws Exception {
    ensemble.writeValue(1, "second", "2");
    ensemble.stopServers(0, 1, 2);
    ensemble.rebootMachines(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      appendTornCommit(findNewestLog(index));
    }
    if (losesDisk) {
      deleteTree(ensemble.getDataDirectory(0));
    }

    ensemble.startServers(0, 1, 2);

    for (int index = 0; index < 3; index++) {
      assertThat(ensemble.readValues(index)).containsOnlyKeys("first", "second");
    }
  }

  /** Appends two records without trailers, of which only the second is stored. */
  private void appendTornCommit(Path log) throws IOException {
    Path scratch = Files.createTempDirectory(directory, "log");
    try (FileTxnLog writer = new FileTxnLog(scratch.toFile())) {
      writer.append(
          new Request(new TxnHeader(0, 0, 1, 0, ZooDefs.OpCode.error), new ErrorTxn(0), null));
    }
    byte[] written = readWithoutPreallocation(scratch.resolve("log.1"));
    byte[] record = Arrays.copyOfRange(written, 16, written.length);
    overwriteBytes(log, readWithoutPreallocation(log).length + record.length, record);
  }

  private static byte[] readWithoutPreallocation(Path log) throws IOException {
    byte[] content = Files.readAllBytes(log);
    return Arrays.copyOf(
        content, new String(content, StandardCharsets.ISO_8859_1).lastIndexOf('B') + 1);
  }

  /** Asserts that the servers refuse every read for longer than a start and an election take. */
  private void assertNoQuorum(int... indexes) throws InterruptedException {
    for (int attempt = 0; attempt < 45; attempt++) {
      for (int index : indexes) {
        assertFails(ensemble.getStore(index).read(""), ErrorCode.UNAVAILABLE);
      }
      Thread.sleep(100);
    }
  }

  private static void assertFails(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            ServiceException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private Path findNewestLog(int index) throws IOException {
    try (Stream<Path> files =
        Files.list(ensemble.getDataDirectory(index).resolve("zookeeper/version-2"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith("log."))
          .max(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  private static void overwriteBytes(Path file, long position, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(bytes), position);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root).reversed()) {
      Files.delete(path);
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
