package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static labeljoin.cli.deployment.Deployment.NODE_IDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.server.runtime.FileDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes whose directories go back to an older copy, on more nodes than the cluster can
 * refill.
 */
@Timeout(420)
abstract class RollbackFixture {
  @TempDir Path root;
  Deployment deployment;
  ApiCaller admin;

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

  void revokeTokenAfterCopy() throws Exception {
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

  void runAdminCommand(String... arguments) throws Exception {
    Stream<String> options =
        Stream.of(
            "--url=" + deployment.getUrl("n1"),
            "--ca-file=" + deployment.directory.getAuthorityCertificate(),
            "--token-file=" + deployment.directory.getTokenFile("admin"));
    Launcher.runCommand(root, Stream.concat(Stream.of(arguments), options).toArray())
        .assertSuccess();
  }

  List<String> scorePayments(String prefix) {
    List<String> requestIds =
        IntStream.range(0, 20).mapToObj(index -> prefix + "-" + index).toList();
    requestIds.forEach(requestId -> admin.score(requestId, Launcher.ORIGIN, Map.of()));
    return requestIds;
  }

  void declareDataLost() {
    waitUntil(
        "every node is up",
        () ->
            admin.get("/v1/status").get("nodes").findValuesAsText("state").stream()
                .allMatch("up"::equals));
    admin.post("/v1/admin/data-loss", Map.of());
    admin.flush();
  }

  void commitPayment(String requestId) {
    admin.score(requestId, Launcher.ORIGIN, Map.of());
    admin.flush();
  }

  /** Waits until the node has stored a later term than that of {@code previous}. */
  void waitUntilHistoryIsStored(String nodeId, MetadataHistory previous) {
    waitUntil(
        nodeId + " has stored a new term",
        () -> {
          MetadataHistory history = loadHistory(nodeId);
          return history.commitCount() > previous.commitCount()
              && history.getLastTermId() != previous.getLastTermId();
        });
  }

  MetadataHistory loadHistory(String nodeId) {
    return AgentStorage.loadHistory(new FileDisk(deployment.getDataDirectory(nodeId), _ -> {}));
  }

  void waitUntilForkIsNamed(String nodeId) {
    waitUntil("the status names the fork of " + nodeId, () -> isForkNamed(nodeId));
  }

  boolean isForkNamed(String nodeId) {
    JsonNode status = admin.get("/v1/status?allow_stale=true");
    return status.get("wait_reasons").toString().contains(nodeId + " has the other branch");
  }

  String readLog(String nodeId) {
    try {
      return deployment.readLog(nodeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void startNodes(List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      deployment.startNode(nodeId);
    }
  }

  void stopNodes(List<String> nodeIds) throws InterruptedException {
    for (String nodeId : nodeIds) {
      deployment.stopNode(nodeId);
    }
  }

  /** Copies {@code path} of each node's machine; the empty string is all of it. */
  void saveCopies(List<String> nodeIds, String path) throws IOException {
    for (String nodeId : nodeIds) {
      copyDirectory(root.resolve(nodeId).resolve(path), root.resolve("copy-" + nodeId));
    }
  }

  /** The restore of a whole machine reboots it. */
  void restoreCopies(List<String> nodeIds, String path) throws IOException {
    for (String nodeId : nodeIds) {
      if (path.isEmpty()) {
        deployment.rebootMachine(nodeId);
      }
      LocalCluster.deleteRecursively(root.resolve(nodeId).resolve(path));
      copyDirectory(root.resolve("copy-" + nodeId), root.resolve(nodeId).resolve(path));
    }
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  static Map<Path, Integer> hashFiles(Path directory) throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
