package labeljoin.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.server.runtime.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} and {@code cluster stop}, on a relative path with spaces. */
class ClusterCommandTest {
  private static final String DATA_DIRECTORY = "my data/cluster (1)";

  private final int basePort = LoopbackPorts.reserveBasePort(9);
  @TempDir private Path root;

  @BeforeEach
  void writeConfig() throws IOException {
    Files.writeString(root.resolve("my config.yaml"), Launcher.CONFIG_YAML);
  }

  @AfterEach
  void stopRemainingNodes() throws Exception {
    if (LocalCluster.exists(root.resolve(DATA_DIRECTORY))) {
      openCluster().stop();
    }
  }

  @Test
  void restartsAndStopsNodesWhoeverStartedThem() throws Exception {
    startCluster().assertSuccess();
    LocalCluster cluster = openCluster();
    List<LocalNode> nodes = cluster.getNodes();
    assertThat(nodes).hasSize(3).allSatisfy(node -> assertThat(node.roles()).hasSize(4));
    ApiCaller api = new ApiCaller(cluster);
    api.score("kept", Launcher.ORIGIN, Map.of("account", 7));

    cluster.kill("n2");
    cluster.wipe("n2");
    Process restarted =
        Launcher.startProcess(
            Files.createDirectory(root.resolve("elsewhere")).resolve("n2.log"),
            nodes.get(1).command());
    new ApiCaller(List.of(nodes.get(1).httpUrl()), cluster.getDirectory(), "").get("/readyz");
    cluster.kill("n3");
    Path description = root.resolve(DATA_DIRECTORY).resolve("cluster.json");
    Files.writeString(
        description,
        Files.readString(description).replace("node.options", "removed-installation/node.options"));
    startCluster().assertSuccess();
    assertThat(openCluster().getNode("n3").command()).isEqualTo(nodes.get(2).command());
    assertThat(openCluster().getNodes())
        .extracting(LocalNode::pid)
        .startsWith(nodes.get(0).pid(), restarted.pid())
        .doesNotContain(nodes.get(2).pid());
    api.flush();
    assertThat(api.get("/v1/predictions/kept").at("/records/0/features/account").asInt())
        .isEqualTo(7);

    Files.writeString(root.resolve("my config.yaml"), Launcher.CONFIG_YAML.replace("300d", "200d"));
    startCluster().assertRefusal("differs from the configuration");
    stopClusterAndAssertNoNodeRuns();
    assertThat(restarted.waitFor(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void twoZonesRunAfterAStopWithoutConfirmation() throws Exception {
    startCluster().assertSuccess();
    LocalCluster cluster = openCluster();
    new ApiCaller(cluster).score("kept", Launcher.ORIGIN, Map.of());
    stopClusterAndAssertNoNodeRuns();

    cluster.start("n1");
    cluster.start("n2");

    ApiCaller api = new ApiCaller(cluster);
    api.flush();
    assertThat(api.get("/v1/predictions/kept").get("records")).hasSize(1);
  }

  @Test
  void refusesToStartANodeWhosePortIsInUse() throws Exception {
    startCluster().assertSuccess();
    LocalCluster cluster = openCluster();
    cluster.kill("n1");
    try (ServerSocket _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.start("n1"))
          .hasMessageContaining("in use by another process");
    }
  }

  @Test
  void refusesAnInvisibleCharacterInAName() throws Exception {
    Files.writeString(
        root.resolve("my config.yaml"), Launcher.CONFIG_YAML.replace("account", "account\u200b"));
    startCluster().assertRefusal("U+200B");
  }

  @Test
  void spreadsNineNodesOverRolesAndZones() throws Exception {
    startCluster("--nodes=9").assertSuccess();
    JsonNode nodes =
        new ObjectMapper()
            .readTree(root.resolve(DATA_DIRECTORY).resolve("cluster.json").toFile())
            .get("nodes");
    assertThat(nodes.get(0).fieldNames())
        .toIterable()
        .contains("id", "zone", "roles", "http_url", "grpc_address", "pid", "data_dir", "command");
    assertThat(
            openCluster().getNodes().stream()
                .collect(Collectors.groupingBy(LocalNode::zone))
                .values())
        .hasSize(3)
        .allSatisfy(
            zone ->
                assertThat(zone)
                    .extracting(node -> Set.copyOf(node.roles()))
                    .containsExactlyInAnyOrder(
                        Set.of("scorer"), Set.of("joiner"), Set.of("trainer", "coordinator")));
    ApiCaller api = new ApiCaller(openCluster());
    api.score("a", Launcher.ORIGIN, Map.of());
    api.flush();
    assertThat(api.get("/v1/predictions/a").get("records")).hasSize(1);
    stopClusterAndAssertNoNodeRuns();
  }

  @Test
  void refusesBadInputAndCreatesNothing() throws Exception {
    try (ServerSocket _ = new ServerSocket(basePort + 12, 1, InetAddress.getLoopbackAddress())) {
      startCluster().assertRefusal("port " + (basePort + 12) + " is in use", "--base-port");
    }
    startCluster("--nodes=2").assertRefusal("nodes", "3");
    Files.writeString(
        root.resolve("my config.yaml"), Launcher.CONFIG_YAML.replace("int64", "long"));
    startCluster().assertRefusal("features[1].type", "int64");
    Files.writeString(
        root.resolve("my config.yaml"), Launcher.CONFIG_YAML, StandardCharsets.UTF_16);
    startCluster().assertRefusal("my config.yaml is not UTF-8");
    Files.delete(root.resolve("my config.yaml"));
    startCluster().assertRefusal("my config.yaml", "does not exist");
    Launcher.runCommand(root, "cluster", "stop", "--data-dir", DATA_DIRECTORY)
        .assertRefusal("holds no cluster");
    assertThat(root.resolve(DATA_DIRECTORY)).doesNotExist();
  }

  private Launcher.Result startCluster(String... options) throws Exception {
    Stream<String> arguments =
        Stream.of(
            "cluster",
            "start",
            "--config",
            "my config.yaml",
            "--data-dir",
            DATA_DIRECTORY,
            "--base-port=" + basePort);
    return Launcher.runCommand(root, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private void stopClusterAndAssertNoNodeRuns() throws Exception {
    List<ProcessHandle> processes =
        openCluster().getNodes().stream()
            .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
            .toList();
    Launcher.runCommand(root, "cluster", "stop", "--data-dir", DATA_DIRECTORY).assertSuccess();
    // A process that has exited has no command, even before its parent reaps it.
    assertThat(processes).allSatisfy(process -> assertThat(process.info().command()).isEmpty());
  }

  private LocalCluster openCluster() throws IOException {
    return LocalCluster.open(root.resolve(DATA_DIRECTORY));
  }
}
