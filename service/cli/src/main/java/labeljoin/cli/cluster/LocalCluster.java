package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.cli.common.UsageException;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.DefaultLayout;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.runtime.RuntimeDirectory;

/**
 * A cluster of node processes on this machine's loopback address, kept in one directory. The
 * processes outlive this object.
 *
 * <pre>
 * cluster.json   java.options   data/NODE/   logs/NODE.log   and the files of {@link ClusterDirectory}
 * </pre>
 */
public final class LocalCluster {
  private static final int PORTS_PER_NODE = 10;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration FORMATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration AGGREGATES_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STOP_GRACE = Duration.ofSeconds(3);
  private static final long POLL_MILLIS = 50;

  /**
   * How to create a cluster.
   *
   * @param javaOptions added to each node's command
   */
  public record Settings(
      String configYaml, int nodeCount, int basePort, boolean useTls, List<String> javaOptions) {}

  private record Description(int formatVersion, List<LocalNode> nodes) {}

  private final ClusterDirectory directory;
  private final Map<String, LocalNode> nodes = new LinkedHashMap<>();

  /** The user's JVM options for every node. */
  private List<String> javaOptions;

  private LocalCluster(Path path) throws IOException {
    directory = new ClusterDirectory(path.toRealPath());
    javaOptions =
        Files.exists(getOptionsFile())
            ? Files.readAllLines(getOptionsFile())
            : readEnvironmentOptions();
    if (Files.exists(getDescriptionFile())) {
      JsonFiles.read(getDescriptionFile(), Description.class)
          .nodes()
          .forEach(node -> nodes.put(node.id(), node));
    }
  }

  public static boolean exists(Path path) {
    return new ClusterDirectory(path).exists();
  }

  public static LocalCluster open(Path path) throws IOException {
    if (!exists(path)) {
      throw new UsageException(path + " holds no cluster; `labeljoin cluster start` creates one");
    }
    LocalCluster cluster = new LocalCluster(path);
    List<NodeIdentity> identities = cluster.directory.readIdentities();
    for (NodeIdentity identity : identities) {
      // A description names absolute paths, so a directory that was moved or copied needs new ones.
      LocalNode node = cluster.nodes.get(identity.self().id());
      if (node == null || !Path.of(node.dataDir()).startsWith(cluster.directory.path())) {
        cluster.describe(identity.self(), identities.size(), identity.usesTls());
      }
    }
    return cluster;
  }

  /** Creates a cluster in {@code path} and returns once all its nodes are ready. */
  public static LocalCluster create(Path path, Settings settings)
      throws IOException, InterruptedException {
    List<NodeSpec> specs =
        DefaultLayout.createNodes(
            settings.nodeCount,
            index -> "127.0.0.1",
            index -> settings.basePort + PORTS_PER_NODE * index);
    ConfigParser.parse(settings.configYaml);
    Topology.validate(specs);
    Ports.checkFree(specs);
    new ClusterDirectory(path).create(settings.configYaml, specs, settings.useTls);
    LocalCluster cluster = new LocalCluster(path);
    cluster.setJavaOptions(
        Stream.concat(readEnvironmentOptions().stream(), settings.javaOptions.stream()).toList());
    specs.forEach(spec -> cluster.describe(spec, specs.size(), settings.useTls));
    try {
      cluster.startAll();
    } catch (IOException | RuntimeException e) {
      cluster.stop();
      throw e;
    }
    return cluster;
  }

  /**
   * Describes further nodes up to {@code nodeCount}, in rows of scorers and of joiners; {@link
   * #startAll} starts them.
   */
  public synchronized void grow(int nodeCount) throws IOException {
    NodeIdentity first = readIdentity();
    List<NodeSpec> layout =
        DefaultLayout.createNodes(
            nodeCount,
            index -> first.self().host(),
            index -> first.self().basePort() + PORTS_PER_NODE * index);
    List<NodeSpec> added =
        IntStream.range(nodes.size(), nodeCount)
            .mapToObj(
                index -> {
                  NodeSpec spec = layout.get(index);
                  return new NodeSpec(
                      spec.id(),
                      spec.zone(),
                      List.of(index / 3 % 2 == 1 ? Role.SCORER : Role.JOINER),
                      spec.host(),
                      spec.basePort());
                })
            .toList();
    Ports.checkFree(added);
    directory.addNodes(added);
    added.forEach(spec -> describe(spec, nodeCount, first.usesTls()));
  }

  /**
   * Builds each node's command again, so that its next start uses this installation. Options in
   * {@code LABELJOIN_JAVA_OPTIONS} replace the stored ones.
   */
  public synchronized void refreshCommands() throws IOException {
    if (!readEnvironmentOptions().isEmpty()) {
      setJavaOptions(readEnvironmentOptions());
    }
    List<NodeIdentity> identities = directory.readIdentities();
    identities.forEach(
        identity -> describe(identity.self(), identities.size(), identity.usesTls()));
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public NodeIdentity readIdentity() throws IOException {
    return directory.getIdentityDirectory("n1").read();
  }

  /** Returns the nodes that were not removed from the cluster. */
  public synchronized List<LocalNode> getNodes() {
    return nodes.values().stream().filter(node -> !isRemoved(node.id())).toList();
  }

  private boolean isRemoved(String nodeId) {
    return locateState(nodeId).isRemoved();
  }

  /** A node whose identity cannot be read reports that itself, when it starts. */
  private IdentityDirectory locateState(String nodeId) {
    IdentityDirectory identity = directory.getIdentityDirectory(nodeId);
    try {
      return identity.locateState(null);
    } catch (IOException | ServiceException e) {
      return identity;
    }
  }

  public synchronized LocalNode getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId), nodeId);
  }

  public List<String> getScorerUrls() {
    return getNodes().stream()
        .filter(node -> node.hasRole("scorer"))
        .map(LocalNode::httpUrl)
        .toList();
  }

  public Path getLogFile(String nodeId) {
    return directory.path().resolve("logs").resolve(nodeId + ".log");
  }

  /** Starts the nodes that are not running, and returns once all are ready. */
  public void startAll() throws IOException, InterruptedException {
    boolean isNew = !Files.exists(getDescriptionFile());
    Map<String, ProcessHandle> running = findProcesses();
    getNodes().stream()
        .filter(node -> !running.containsKey(node.id()))
        .forEach(Ports::checkNoListener);
    for (LocalNode node : getNodes()) {
      ProcessHandle process = running.get(node.id());
      setPid(node, process == null ? launch(node) : process.pid());
    }
    writeDescription();
    for (LocalNode node : getNodes()) {
      waitUntilReady(node.id());
    }
    waitUntilFormed(isNew);
    waitForAggregates();
    writeDescription();
  }

  /** Waits until a node that was started is ready, and no copy is missing. */
  public void waitUntilRestored(String nodeId) throws IOException, InterruptedException {
    waitUntilReady(nodeId);
    waitUntilFormed(true);
  }

  /** A scorer that was ready before the election has not waited for its aggregates. */
  private void waitForAggregates() throws IOException, InterruptedException {
    ReadinessProbe probe = new ReadinessProbe(getScorerUrls().getFirst(), directory);
    Instant deadline = Instant.now().plus(AGGREGATES_TIMEOUT);
    while (Instant.now().isBefore(deadline)
        && !probe
            .listWaitReasons(WaitReason.Code.AGGREGATES_UNSYNCED, WaitReason.Code.NODE_NOT_REPORTED)
            .isEmpty()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void waitUntilFormed(boolean requiresAllCopies) throws IOException, InterruptedException {
    ReadinessProbe probe = new ReadinessProbe(getScorerUrls().getFirst(), directory);
    Instant deadline = Instant.now().plus(FORMATION_TIMEOUT);
    while (!probe.isClusterFormed(requiresAllCopies)) {
      if (Instant.now().isAfter(deadline)) {
        System.err.println(
            "labeljoin: the nodes are ready, but the cluster has not formed; `labeljoin status` says what it waits for");
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
    probe
        .listWaitReasons(WaitReason.Code.CLOCK_STEP_UNCONFIRMED)
        .forEach(reason -> System.err.println("labeljoin: " + reason));
  }

  /** Starts the node unless it is running, without waiting for it. */
  public void start(String nodeId) throws IOException {
    if (findProcess(nodeId).isEmpty()) {
      Ports.checkNoListener(getNode(nodeId));
      setPid(getNode(nodeId), launch(getNode(nodeId)));
      writeDescription();
    }
  }

  public void waitUntilReady(String nodeId) throws IOException, InterruptedException {
    LocalNode node = getNode(nodeId);
    ReadinessProbe probe = new ReadinessProbe(node.httpUrl(), directory);
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    // A node that was removed while it was down learns that now.
    while (!probe.isReady() && !isRemoved(nodeId)) {
      boolean isAlive = ProcessHandle.of(node.pid()).filter(ProcessHandle::isAlive).isPresent();
      if ((!isAlive && !isRemoved(nodeId)) || Instant.now().isAfter(deadline)) {
        List<String> lines = Files.readAllLines(getLogFile(nodeId));
        throw new UsageException(
            "node "
                + nodeId
                + (isAlive ? " is not ready in time" : " exited")
                + "; the end of "
                + getLogFile(nodeId)
                + ":\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size())));
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Finds the node's process by its arguments, whoever started it. */
  public Optional<ProcessHandle> findProcess(String nodeId) {
    return Optional.ofNullable(findProcesses().get(nodeId));
  }

  /** Sends SIGKILL, and waits until the process has gone. */
  public void kill(String nodeId) throws InterruptedException {
    NodeProcesses.terminate(findProcess(nodeId).stream().toList(), Duration.ZERO);
  }

  /**
   * Sends SIGTERM, on which the node answers its open requests, and waits until the process has
   * gone.
   */
  public void stop(String nodeId) throws InterruptedException {
    NodeProcesses.terminate(findProcess(nodeId).stream().toList(), STOP_GRACE);
  }

  /** Stops every node. Any two zones can start again without {@code nodes confirm}. */
  public void stop() throws InterruptedException {
    NodeProcesses.terminate(findProcesses().values(), STOP_GRACE);
    nodes.keySet().forEach(id -> RuntimeDirectory.markStopped(locateState(id).statePath()));
  }

  /** Sends SIGSTOP or SIGCONT. */
  public void setPaused(String nodeId, boolean paused) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess(nodeId);
    if (process.isPresent()) {
      NodeProcesses.setPaused(process.get(), paused);
    }
  }

  /** Empties the data directory of a node that is not running. */
  public void wipe(String nodeId) throws IOException {
    Path dataDirectory = Path.of(getNode(nodeId).dataDir());
    deleteRecursively(dataDirectory);
    Files.createDirectories(dataDirectory);
  }

  public static void deleteRecursively(Path path) throws IOException {
    try (Stream<Path> paths = Files.walk(path)) {
      for (Path file : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private synchronized void describe(NodeSpec spec, int nodeCount, boolean useTls) {
    String suffix = spec.generation() == 0 ? "" : ".generation-" + spec.generation();
    Path dataDirectory = directory.path().resolve("data").resolve(spec.id() + suffix);
    Path identityDirectory = directory.getIdentityDirectory(spec.id()).path();
    List<String> command =
        new ArrayList<>(
            NodeCommandLine.create(spec, nodeCount, identityDirectory, dataDirectory, javaOptions));
    command.add(1, NodeProcesses.createMarker(identityDirectory));
    nodes.put(
        spec.id(),
        new LocalNode(
            spec.id(),
            spec.zone(),
            spec.roles().stream().map(Role::getPublicName).toList(),
            spec.getHttpUrl(useTls),
            spec.getGrpcAddress(),
            0,
            dataDirectory.toString(),
            command));
  }

  private synchronized void setPid(LocalNode node, long pid) {
    nodes.put(
        node.id(),
        new LocalNode(
            node.id(),
            node.zone(),
            node.roles(),
            node.httpUrl(),
            node.grpcAddress(),
            pid,
            node.dataDir(),
            node.command()));
  }

  private synchronized void writeDescription() throws IOException {
    JsonFiles.write(getDescriptionFile(), new Description(1, getNodes()));
  }

  private static List<String> readEnvironmentOptions() {
    return Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault("LABELJOIN_JAVA_OPTIONS", ""))
        .filter(option -> !option.isEmpty())
        .toList();
  }

  private void setJavaOptions(List<String> options) throws IOException {
    Files.write(getOptionsFile(), options);
    javaOptions = options;
  }

  private Path getOptionsFile() {
    return directory.path().resolve("java.options");
  }

  private Path getDescriptionFile() {
    return directory.path().resolve("cluster.json");
  }

  private long launch(LocalNode node) throws IOException {
    Files.createDirectories(directory.path().resolve("logs"));
    Process process =
        new ProcessBuilder(node.command())
            .directory(directory.path().toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node.id()).toFile()))
            .start();
    process.getOutputStream().close();
    return process.pid();
  }

  private Map<String, ProcessHandle> findProcesses() {
    return NodeProcesses.find(directory.getIdentitiesPath());
  }
}
