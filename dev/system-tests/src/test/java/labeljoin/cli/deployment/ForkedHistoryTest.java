package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static labeljoin.cli.deployment.Deployment.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.cluster.MetadataHistory;
import org.junit.jupiter.api.Test;

/** An operator confirms a snapshot of one zone, which forks the metadata history. */
class ForkedHistoryTest extends RollbackFixture {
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
}
