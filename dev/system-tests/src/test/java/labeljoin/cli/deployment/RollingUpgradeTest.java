package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.cluster.ProtocolVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts three processes one by one, as a release with the next protocol version. */
class RollingUpgradeTest {
  private static final int OLD_VERSION = ProtocolVersions.SUPPORTED.max();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      """;

  private final Instant eventTime = Instant.now().minus(Duration.ofHours(2));
  private final List<String> requestIds = new ArrayList<>();

  /** The JVM reads this argument file at each start of a node. */
  private Path optionsFile;

  private LocalCluster cluster;
  private ApiCaller api;

  @Test
  void rollsForwardAndBackUntilItIsFinalized(@TempDir Path directory) throws Exception {
    optionsFile = Files.createFile(directory.resolve("release.options"));
    try (TestCluster started = TestCluster.start(CONFIG_YAML, 3, "@" + optionsFile)) {
      cluster = started.get();
      api = new ApiCaller(cluster);

      restartNode("n1", NEW_VERSION);
      waitUntil(
          "mixed releases are refused",
          () -> api.send("/v1/admin/upgrade/finalize", Map.of()).statusCode() == 409);
      // Each of these stops leaves a quorum of one node of each release.
      restartNode("n2", NEW_VERSION);
      restartNode("n1", OLD_VERSION);
      restartNode("n3", NEW_VERSION);
      assertThat(api.get("/v1/status").get("protocol_version").asInt()).isEqualTo(OLD_VERSION);
      restartNode("n1", NEW_VERSION);

      waitUntil(
          "every node answers",
          () ->
              api.send("/v1/admin/upgrade/finalize", Map.of()).statusCode() == 200
                  && api.get("/v1/status").get("protocol_version").asInt() == NEW_VERSION);
      assertThat(finalizeUpgrade()).contains("protocol version " + NEW_VERSION);

      cluster.stop("n1");
      startNode("n1", OLD_VERSION);
      waitUntil("the earlier release exits", () -> cluster.findProcess("n1").isEmpty());
      assertThat(cluster.getLogFile("n1")).content().contains("`labeljoin upgrade finalize`");

      api.sendWatermark("issuer", eventTime.plus(Duration.ofMinutes(90)));
      api.flush();
      assertThat(api.getLines("/v1/examples?window=1h"))
          .allMatch(example -> example.get("label").asInt() == 1)
          .map(example -> example.get("request_id").asText())
          .containsExactlyInAnyOrderElementsOf(requestIds);
    }
  }

  /** Logs a labeled payment while the node is down, and another once it is back. */
  private void restartNode(String nodeId, int maxVersion) throws Exception {
    cluster.stop(nodeId);
    sendLabeledPayment();
    startNode(nodeId, maxVersion);
    cluster.waitUntilRestored(nodeId);
    sendLabeledPayment();
  }

  private void startNode(String nodeId, int maxVersion) throws Exception {
    Files.writeString(optionsFile, "-Dlabeljoin.protocol.maxVersion=" + maxVersion);
    cluster.start(nodeId);
  }

  private void sendLabeledPayment() {
    requestIds.add("p" + requestIds.size());
    api.score(requestIds.getLast(), eventTime, Map.of());
    api.sendLabels("issuer", List.of(createLabel(requestIds.getLast(), eventTime, "fraud", 0)));
  }

  private String finalizeUpgrade() {
    return CommandRunner.runCommand(
        List.of("upgrade", "finalize", "--url=" + String.join(",", cluster.getScorerUrls())));
  }
}
