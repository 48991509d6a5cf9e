package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static labeljoin.cli.deployment.Deployment.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.format.Envelope;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Disk;
import labeljoin.server.runtime.FileDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Directories that go back to an older copy, on more nodes than the cluster can refill. */
@Timeout(420)
class RollbackTest {
  @TempDir Path root;
  private Deployment deployment;
  private ApiCaller admin;

  @BeforeEach
  void deployCluster() throws Exception {
    deployment = new Deployment(root, "127.0.0.1");
    admin = deployment.createCaller(deployment.readToken("admin"), List.of("n1"));
    startNodes(NODE_IDS);
    commitPayment("copied");
    for (String nodeId : NODE_IDS) {
      waitUntilHistoryIsStored(nodeId, MetadataHistory.NONE);
    }
  }

  @AfterEach
  void stopCluster() {
    deployment.close();
  }

  @Test
  void dataDirectoriesThatArePutBackReviveNoTokenAndAreRefusedWithoutTheirPositions()
      throws Exception {
    revokeTokenAfterCopy();

    restoreCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    ApiCaller revoked = deployment.createCaller(deployment.readToken("read"), List.of("n1"));
    assertThat(revoked.send("/v1/status?allow_stale=true", null).statusCode()).isEqualTo(401);
    stopNodes(NODE_IDS);

    restoreCopies(NODE_IDS, "data");
    for (String nodeId : NODE_IDS) {
      Path dataDirectory = deployment.getDataDirectory(nodeId);
      Map<Path, Integer> expectedHashes = hashFiles(dataDirectory);
      Files.delete(deployment.getIdentityDirectory(nodeId).resolve("metadata-position"));
      Files.deleteIfExists(deployment.getIdentityDirectory(nodeId).resolve("log-position"));
      deployment.runNode(nodeId, dataDirectory).assertRefusal("lacks metadata-position");
      assertThat(hashFiles(dataDirectory)).isEqualTo(expectedHashes);
    }
  }

  @Test
  void aNodeThatWasAddedAfterASnapshotOfEveryMachineIsRefusedAndNamed() throws Exception {
    List<String> requestIds = new ArrayList<>(scorePayments("copied"));
    stopNodes(NODE_IDS);
    saveCopies(NODE_IDS, "");
    startNodes(NODE_IDS);
    Files.writeString(
        root.resolve("added.yaml"),
        "nodes: [{id: n4, zone: zn1, host: 127.0.0.1, base_port: %d, roles: [scorer]}]"
            .formatted(deployment.getBasePort("n3") + 10));
    Launcher.runCommand(root, "init", "--add", "--topology=added.yaml", "--output=cluster")
        .assertSuccess();
    deployment.copyIdentity("n4");
    String logOption = "--log-dir=" + Files.createDirectory(root.resolve("log-n4"));
    deployment.startNode("n4", logOption);
    waitUntilHistoryIsStored("n4", MetadataHistory.NONE);
    commitPayment("later");
    Disk logDisk = new FileDisk(root.resolve("log-n4"), _ -> {});
    waitUntil("n4 has a log history", () -> AgentStorage.loadHistory(logDisk).commitCount() > 0);
    waitUntil("n4 has a log state", () -> logDisk.exists("log/state"));
    // A scorer that adopted the groups of n4 would delete the log of the copy.
    stopNodes(List.of("n1"));
    waitUntil(
        "group 0 is replaced",
        () ->
            listGroups(logDisk).stream()
                .noneMatch(group -> group.id() == 0 && group.acceptsStreams()));
    startNodes(List.of("n1"));
    waitUntil(
        "n4 has stored the deletion of group 0",
        () -> listGroups(logDisk).stream().noneMatch(group -> group.id() == 0));
    stopNodes(List.of("n1", "n2", "n3", "n4"));

    restoreCopies(NODE_IDS, "");
    deployment.startNode("n4", logOption);
    new ApiCaller(
            List.of("https://127.0.0.1:" + (deployment.getBasePort("n3") + 10)),
            deployment.directory,
            "")
        .get("/healthz");
    startNodes(NODE_IDS);

    requestIds.addAll(scorePayments("new"));
    waitUntil(
        "n4 is refused or admitted",
        () ->
            isForkNamed("n4") || admin.get("/v1/status?allow_stale=true").get("nodes").size() == 4);
    if (admin.get("/v1/status?allow_stale=true").get("nodes").size() == NODE_IDS.size()) {
      commitPayment("beside");
      for (String requestId : requestIds) {
        assertThat(admin.get("/v1/predictions/" + requestId).get("records")).hasSize(1);
      }
    }
    // A starting node fetches the groups from every member.
    stopNodes(NODE_IDS);
    startNodes(NODE_IDS);
    waitUntil(
        "n4 is refused or believed",
        () -> isForkNamed("n4") || !NODE_IDS.stream().allMatch(this::keepsFirstGroup));
    assertThat(NODE_IDS).as("every node keeps the log of group 0").allMatch(this::keepsFirstGroup);
    commitPayment("new");
    requestIds.addAll(List.of("copied", "new"));
    for (String requestId : requestIds) {
      assertThat(admin.get("/v1/predictions/" + requestId).get("records")).hasSize(1);
    }
    waitUntilForkIsNamed("n4");

    // Its log directory alone still belongs to the other branch.
    stopNodes(List.of("n4", "n1", "n2", "n3"));
    LocalCluster.deleteRecursively(root.resolve("n4"));
    deployment.copyIdentity("n4");
    startNodes(NODE_IDS);
    deployment.startNode("n4", logOption);
    waitUntilForkIsNamed("n4");
  }

  @Test
  void theBranchThatAWronglyConfirmedSnapshotLostIsKeptAndNamed() throws Exception {
    stopNodes(List.of("n3", "n1"));
    saveCopies(List.of("n1"), "");
    MetadataHistory copiedHistory = loadHistory("n1");
    startNodes(List.of("n1"));
    commitPayment("lost");
    waitUntilHistoryIsStored("n2", copiedHistory);
    stopNodes(List.of("n1", "n2"));
    restoreCopies(List.of("n1"), "");
    startNodes(List.of("n1", "n3"));
    confirmDisk("n1");
    commitPayment("forked");
    MetadataHistory lostHistory = loadHistory("n2");
    Path database = deployment.getDataDirectory("n2").resolve("zookeeper/version-2");
    Map<Path, Integer> epochHashes = hashFiles(database);
    epochHashes.keySet().removeIf(file -> !file.toString().endsWith("Epoch"));

    startNodes(List.of("n2"));

    waitUntilForkIsNamed("n2");
    commitPayment("after");
    assertThat(admin.get("/v1/status").get("under_replicated_count").asInt()).isPositive();
    stopNodes(List.of("n2"));
    assertThat(loadHistory("n2")).isEqualTo(lostHistory);
    assertThat(hashFiles(database)).containsAllEntriesOf(epochHashes);

    // The runbook's return to that branch.
    stopNodes(List.of("n1", "n3"));
    for (String nodeId : List.of("n1", "n3")) {
      deployment.rebootMachine(nodeId);
      LocalCluster.deleteRecursively(root.resolve(nodeId));
      deployment.copyIdentity(nodeId);
      Files.delete(deployment.getIdentityDirectory(nodeId).resolve("first-start"));
    }
    Path zooKeeper =
        Files.createDirectories(deployment.getDataDirectory("n1")).resolve("zookeeper");
    copyDirectory(database.getParent(), zooKeeper);
    startNodes(NODE_IDS);
    declareDataLost();
    assertThat(admin.get("/v1/predictions/lost").get("records")).hasSize(1);
  }

  @Test
  void aRefusedCoordinatorWithTheHighestZxidDoesNotBlockAnElection() throws Exception {
    stopNodes(List.of("n3", "n1"));
    saveCopies(List.of("n1"), "");
    // Each start adds a ZooKeeper epoch to the branch of n2.
    for (int round = 0; round < 2; round++) {
      MetadataHistory previous = loadHistory("n2");
      startNodes(List.of("n1"));
      commitPayment("lost-" + round);
      waitUntilHistoryIsStored("n2", previous);
      stopNodes(List.of("n1"));
    }
    stopNodes(List.of("n2"));
    // With a data directory that is behind its identity directory, n2 votes and refuses to lead.
    saveCopies(List.of("n2"), "data");
    MetadataHistory copiedHistory = loadHistory("n2");
    startNodes(List.of("n1", "n2"));
    commitPayment("lost");
    waitUntilHistoryIsStored("n2", copiedHistory);
    stopNodes(List.of("n1", "n2"));
    restoreCopies(List.of("n2"), "data");
    restoreCopies(List.of("n1"), "");
    startNodes(List.of("n1", "n3"));
    confirmDisk("n1");
    commitPayment("forked");
    Files.delete(root.resolve("n2.log"));
    startNodes(List.of("n2"));
    waitUntil(
        "n2 has ended its start",
        () ->
            readLog("n2")
                .matches(
                    "(?s).*waits: (the elected coordinator|a majority of the coordinators).*"));

    stopNodes(List.of("n3"));
    startNodes(List.of("n3"));

    commitPayment("after");
    waitUntilForkIsNamed("n2");
  }

  @Test
  void aCopyThatWasStartedWithItsPositionsIsRecoveredAfterADeclaredLoss() throws Exception {
    List<String> requestIds = new ArrayList<>(scorePayments("copied"));
    stopNodes(NODE_IDS);
    saveCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    commitPayment("lost");
    stopNodes(NODE_IDS);
    restoreCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    requestIds.addAll(scorePayments("waiting"));
    stopNodes(NODE_IDS);

    recoverCopies();
    startNodes(NODE_IDS);
    declareDataLost();

    for (String requestId : requestIds) {
      assertThat(admin.get("/v1/predictions/" + requestId).get("records")).hasSize(1);
    }
  }

  @Test
  void aCopyRefusesARevokedTokenThroughRestarts() throws Exception {
    revokeTokenAfterCopy();
    restoreCopies(NODE_IDS, "data");
    recoverCopies();
    ApiCaller revoked = deployment.createCaller(deployment.readToken("read"), List.of("n1"));
    // The copy's epoch must pass that of the revocation.
    for (int round = 0; round < 8; round++) {
      startNodes(NODE_IDS);
      commitPayment("new-" + round);
      assertThat(revoked.send("/v1/status?allow_stale=true", null).statusCode()).isEqualTo(401);
      stopNodes(NODE_IDS);
    }
  }

  private void revokeTokenAfterCopy() throws Exception {
    stopNodes(NODE_IDS);
    saveCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    admin.flush();
    runAdminCommand("tokens", "revoke", "read");
    // A node stores its tokens before the history of a later round of writes.
    for (int round = 0; round < 2; round++) {
      MetadataHistory previous = loadHistory("n1");
      commitPayment("later-" + round);
      waitUntil("n1 stores", () -> loadHistory("n1").commitCount() > previous.commitCount());
    }
    stopNodes(NODE_IDS);
  }

  /** Waits until the status names the command, and runs it. No controller runs before that. */
  private void confirmDisk(String nodeId) throws Exception {
    waitUntil(
        "the status names the command",
        () ->
            admin
                .get("/v1/status?allow_stale=true")
                .get("wait_reasons")
                .toString()
                .contains("`labeljoin nodes confirm " + nodeId + " --yes`"));
    runAdminCommand("nodes", "confirm", nodeId, "--yes");
  }

  private void runAdminCommand(String... arguments) throws Exception {
    Stream<String> options =
        Stream.of(
            "--url=" + deployment.getUrl("n1"),
            "--ca-file=" + deployment.directory.getAuthorityCertificate(),
            "--token-file=" + deployment.directory.getTokenFile("admin"));
    Launcher.runCommand(root, Stream.concat(Stream.of(arguments), options).toArray())
        .assertSuccess();
  }

  private void recoverCopies() {
    for (String nodeId : NODE_IDS) {
      CommandRunner.runCommand(
          List.of(
              "recover-copy",
              "--identity=" + deployment.getIdentityDirectory(nodeId),
              "--data-dir=" + deployment.getDataDirectory(nodeId)));
    }
  }

  /** The part of a log replica's state file that a test reads. */
  record LogState(ReplicaGroups groups) {}

  private static List<ReplicaGroups.Group> listGroups(Disk logDisk) {
    return new Envelope("LJRS", 1)
        .decode(logDisk.readAll("log/state"), LogState.class)
        .groups()
        .groups();
  }

  private List<String> scorePayments(String prefix) {
    List<String> requestIds =
        IntStream.range(0, 20).mapToObj(index -> prefix + "-" + index).toList();
    requestIds.forEach(requestId -> admin.score(requestId, Launcher.ORIGIN, Map.of()));
    return requestIds;
  }

  private void declareDataLost() {
    waitUntil(
        "every node is up",
        () ->
            admin.get("/v1/status").get("nodes").findValuesAsText("state").stream()
                .allMatch("up"::equals));
    admin.post("/v1/admin/data-loss", Map.of());
    admin.flush();
  }

  private String readLog(String nodeId) {
    try {
      return deployment.readLog(nodeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void commitPayment(String requestId) {
    admin.score(requestId, Launcher.ORIGIN, Map.of());
    admin.flush();
  }

  /** Waits until the node has stored a later term than that of {@code previous}. */
  private void waitUntilHistoryIsStored(String nodeId, MetadataHistory previous) {
    waitUntil(
        nodeId + " has stored a new term",
        () -> {
          MetadataHistory history = loadHistory(nodeId);
          return history.commitCount() > previous.commitCount()
              && history.getLastTermId() != previous.getLastTermId();
        });
  }

  private MetadataHistory loadHistory(String nodeId) {
    return AgentStorage.loadHistory(new FileDisk(deployment.getDataDirectory(nodeId), _ -> {}));
  }

  private void waitUntilForkIsNamed(String nodeId) {
    waitUntil("the status names the fork of " + nodeId, () -> isForkNamed(nodeId));
  }

  private boolean isForkNamed(String nodeId) {
    JsonNode status = admin.get("/v1/status?allow_stale=true");
    return status.get("wait_reasons").toString().contains(nodeId + " has the other branch");
  }

  private boolean keepsFirstGroup(String nodeId) {
    return listGroups(new FileDisk(deployment.getDataDirectory(nodeId), _ -> {})).stream()
        .anyMatch(group -> group.id() == 0);
  }

  private void startNodes(List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      deployment.startNode(nodeId);
    }
  }

  private void stopNodes(List<String> nodeIds) throws InterruptedException {
    for (String nodeId : nodeIds) {
      deployment.stopNode(nodeId);
    }
  }

  /** Copies {@code path} of each node's machine; the empty string is all of it. */
  private void saveCopies(List<String> nodeIds, String path) throws IOException {
    for (String nodeId : nodeIds) {
      copyDirectory(root.resolve(nodeId).resolve(path), root.resolve("copy-" + nodeId));
    }
  }

  /** The restore of a whole machine reboots it. */
  private void restoreCopies(List<String> nodeIds, String path) throws IOException {
    for (String nodeId : nodeIds) {
      if (path.isEmpty()) {
        deployment.rebootMachine(nodeId);
      }
      LocalCluster.deleteRecursively(root.resolve(nodeId).resolve(path));
      copyDirectory(root.resolve("copy-" + nodeId), root.resolve(nodeId).resolve(path));
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private static Map<Path, Integer> hashFiles(Path directory) throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
