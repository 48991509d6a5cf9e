package labeljoin.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static labeljoin.cli.deployment.Deployment.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.format.Envelope;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Disk;
import labeljoin.server.runtime.FileDisk;
import org.junit.jupiter.api.Test;

/** Every node goes back to an older copy, and no operator marks it as one. */
class RollbackTest extends RollbackFixture {
  @Test
  void dataDirectoriesThatArePutBackReviveNoTokenAndAreRefusedWithoutTheirPositions()
      throws Exception {
    revokeTokenAfterCopy();

    restoreCopies(NODE_IDS, "data");
    startNodes(NODE_IDS);
    ApiCaller revoked = deployment.createCaller(deployment.readToken("read"), List.of("n1"));
    admin.get("/v1/status?allow_stale=true");
    // These disks elect no controller, and without one an unknown token may be a new one.
    HttpResponse<byte[]> refusal = revoked.sendOnce("/v1/status?allow_stale=true", null);
    assertThat(refusal.statusCode()).isEqualTo(503);
    assertThat(refusal.body()).asString(UTF_8).contains("Authorization header is unknown");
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

  /** The part of a log replica's state file that a test reads. */
  record LogState(ReplicaGroups groups) {}

  private static List<ReplicaGroups.Group> listGroups(Disk logDisk) {
    return new Envelope("LJRS", 1)
        .decode(logDisk.readAll("log/state"), LogState.class)
        .groups()
        .groups();
  }

  private boolean keepsFirstGroup(String nodeId) {
    return listGroups(new FileDisk(deployment.getDataDirectory(nodeId), _ -> {})).stream()
        .anyMatch(group -> group.id() == 0);
  }
}
