package labeljoin.cli.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.runtime.RuntimeDirectory;

/**
 * Three nodes with TLS, installed as docs/deployment.md says, each in a directory for its machine.
 */
final class Deployment implements AutoCloseable {
  static final List<String> NODE_IDS = List.of("n1", "n2", "n3");

  final ClusterDirectory directory;
  private final Path root;

  /** Has the ports of one more node, which a test adds. */
  private final int basePort = LoopbackPorts.reserveBasePort(NODE_IDS.size() + 1);

  private final Map<String, Integer> replacedPortsByNodeId = new TreeMap<>();
  private final Map<String, Process> processes = new TreeMap<>();

  /**
   * Runs {@code init} with {@code options}, and copies the identities. Node n1 gets {@code
   * firstHost}.
   */
  Deployment(Path root, String firstHost, String... options) throws Exception {
    this.root = Files.createDirectories(root);
    directory = new ClusterDirectory(root.resolve("cluster"));
    StringBuilder topology = new StringBuilder("nodes:\n");
    for (String id : NODE_IDS) {
      topology.append(
          "  - {id: %s, zone: z%s, host: %s, base_port: %d}\n"
              .formatted(id, id, id.equals("n1") ? firstHost : "127.0.0.1", getBasePort(id)));
    }
    Files.writeString(root.resolve("topology.yaml"), topology);
    Files.writeString(root.resolve("config.yaml"), Launcher.CONFIG_YAML);
    Stream<String> arguments =
        Stream.of("init", "--config=config.yaml", "--topology=topology.yaml", "--output=cluster");
    Launcher.runCommand(root, Stream.concat(arguments, Stream.of(options)).toArray())
        .assertSuccess();
    for (String id : NODE_IDS) {
      copyIdentity(id);
    }
  }

  int getBasePort(String nodeId) {
    return replacedPortsByNodeId.getOrDefault(nodeId, basePort + 10 * NODE_IDS.indexOf(nodeId));
  }

  /** Runs {@code nodes replace}, and moves the old machine's files to the returned directory. */
  Path replaceMachine(String nodeId, String host, int newBasePort) throws Exception {
    runReplaceCommand(nodeId, host, newBasePort, directory.path()).assertSuccess();
    processes.get(nodeId).onExit().join();
    rebootMachine(nodeId);
    Path oldMachine =
        Files.move(root.resolve(nodeId), root.resolve(nodeId + "-" + getBasePort(nodeId)));
    replacedPortsByNodeId.put(nodeId, newBasePort);
    copyIdentity(nodeId);
    return oldMachine;
  }

  Launcher.Result runReplaceCommand(
      String nodeId, String host, int newBasePort, Path outputDirectory, String... options)
      throws Exception {
    Stream<Object> arguments =
        Stream.of(
            "nodes",
            "replace",
            nodeId,
            "--host",
            host,
            "--base-port",
            newBasePort,
            "--output",
            outputDirectory,
            "--url",
            String.join(",", NODE_IDS.stream().map(this::getUrl).toList()),
            "--ca-file",
            directory.getAuthorityCertificate(),
            "--token-file",
            directory.getTokenFile("admin"),
            "--wait=120");
    return Launcher.runCommand(root, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  String getUrl(String nodeId) {
    return "https://127.0.0.1:" + getBasePort(nodeId);
  }

  Path getIdentityDirectory(String nodeId) {
    return root.resolve(nodeId).resolve("identity");
  }

  Path getDataDirectory(String nodeId) {
    return root.resolve(nodeId).resolve("data");
  }

  String readLog(String nodeId) throws IOException {
    return Files.readString(root.resolve(nodeId + ".log"));
  }

  String readToken(String name) throws IOException {
    return Files.readString(directory.getTokenFile(name)).strip();
  }

  ApiCaller createCaller(String token, List<String> nodeIds) throws IOException {
    return new ApiCaller(nodeIds.stream().map(this::getUrl).toList(), directory, token);
  }

  void copyIdentity(String nodeId) throws IOException {
    Path target = Files.createDirectories(getIdentityDirectory(nodeId));
    try (Stream<Path> files = Files.list(directory.getIdentityDirectory(nodeId).path())) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  void startNode(String nodeId, String... options) throws IOException {
    Stream<Object> arguments =
        Stream.of(
            "node",
            "--identity",
            getIdentityDirectory(nodeId),
            "--data-dir",
            getDataDirectory(nodeId));
    processes.put(
        nodeId,
        Launcher.startCommand(
            root.resolve(nodeId + ".log"), Stream.concat(arguments, Stream.of(options)).toArray()));
  }

  /** Runs a node that is expected to exit. */
  Launcher.Result runNode(String nodeId, Path dataDirectory, String... options) throws Exception {
    Stream<Object> arguments =
        Stream.of("node", "--identity", getIdentityDirectory(nodeId), "--data-dir", dataDirectory);
    return Launcher.runCommand(root, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  /** Sends SIGTERM, and returns the exit code. */
  int stopNode(String nodeId) throws InterruptedException {
    processes.get(nodeId).destroy();
    return processes.get(nodeId).waitFor();
  }

  /** Makes the next start of a stopped node one after a reboot. */
  void rebootMachine(String nodeId) {
    RuntimeDirectory.delete(getIdentityDirectory(nodeId));
  }

  boolean isRunning(String nodeId) {
    return processes.get(nodeId).isAlive();
  }

  @Override
  public void close() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    processes.keySet().forEach(this::rebootMachine);
  }
}
