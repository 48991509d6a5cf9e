package labeljoin.server.zookeeper;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.server.peer.PeerNetwork;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.runtime.ThreadLoop;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.InMemoryMetrics;
import labeljoin.testkit.Polling;
import labeljoin.testkit.TestClusters;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;

/**
 * Three real ZooKeeper servers on loopback, and a fourth node, the observer, that stays up and
 * remembers the highest zxid that a test has committed.
 */
final class TestEnsemble implements AutoCloseable {
  static final long TIMEOUT_MILLIS = 60_000;
  private static final int SERVER_COUNT = 3;
  private static final int PORTS_PER_NODE = 10;

  private record Server(PeerNetwork network, ZooKeeperService service) {}

  private final Path directory;
  private final ClusterSpec cluster;
  private final ThreadLoop loop = new ThreadLoop("probes", false, ProcessContext::halt);
  private final Map<Integer, Server> servers = new TreeMap<>();
  private final Map<Integer, FakeClusterState> statesByIndex = new ConcurrentHashMap<>();
  private final Map<Integer, MetadataHistory> historiesByIndex = new TreeMap<>();
  private final Map<Integer, RuntimeStore> runtimeStoresByIndex = new TreeMap<>();
  private final Set<Integer> startedIndexes = new HashSet<>();
  private final Set<Integer> congestedIndexes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> stalledIndexes = ConcurrentHashMap.newKeySet();
  private final AtomicLong rememberedZxid = new AtomicLong();
  private final PeerNetwork observer;
  private ClusterSpec serverCluster;

  TestEnsemble(Path directory) throws IOException {
    this.directory = directory;
    int basePort = LoopbackPorts.reserveBasePort(SERVER_COUNT + 1);
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index <= SERVER_COUNT; index++) {
      Role role = index < SERVER_COUNT ? Role.COORDINATOR : Role.SCORER;
      nodes.add(
          new NodeSpec(
              "n" + index,
              "z" + index,
              List.of(role),
              "127.0.0.1",
              basePort + index * PORTS_PER_NODE));
    }
    cluster = new ClusterSpec("test", 1, 0, TestClusters.createSpec(3).config(), nodes);
    serverCluster = cluster;
    observer = startNetwork(nodes.getLast(), rememberedZxid::get);
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Polling.waitUntil(description, Duration.ofMillis(TIMEOUT_MILLIS), condition::call);
  }

  Path getDataDirectory(int index) {
    return directory.resolve("n" + index);
  }

  void startServers(int... indexes) throws IOException {
    for (int index : indexes) {
      NodeSpec node = cluster.initialNodes().get(index);
      Path dataDirectory = Files.createDirectories(getDataDirectory(index));
      PeerNetwork network = startNetwork(node, () -> 0);
      NodeContext context =
          new ProcessContext(
              serverCluster,
              node,
              dataDirectory,
              dataDirectory,
              null,
              runtimeStoresByIndex.computeIfAbsent(index, _ -> RuntimeStore.createInMemory()),
              network,
              new InMemoryMetrics(),
              startedIndexes.add(index));
      FakeClusterState state = FakeClusterState.withMembers(cluster.initialNodes());
      state.setValue(
          StateKeys.METADATA_HISTORY, historiesByIndex.getOrDefault(index, MetadataHistory.NONE));
      statesByIndex.put(index, state);
      servers.put(
          index,
          new Server(
              network,
              ZooKeeperService.start(
                  wrapContext(context, index),
                  dataDirectory,
                  state,
                  new ZooKeeperService.Ensemble(
                      node.host(),
                      null,
                      () -> context.getCluster().getInitialNodes(Role.COORDINATOR),
                      _ -> false,
                      () -> congestedIndexes.contains(index)))));
    }
  }

  /** Reports a hung disk call to server {@code index}, and blocks its supervisor thread. */
  void markLinkCongested(int index) {
    congestedIndexes.add(index);
  }

  void stallDisk(int index) {
    stalledIndexes.add(index);
  }

  void resumeDisk(int index) {
    stalledIndexes.remove(index);
  }

  private NodeContext wrapContext(NodeContext context, int index) {
    return (NodeContext)
        Proxy.newProxyInstance(
            NodeContext.class.getClassLoader(),
            new Class<?>[] {NodeContext.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("hasHungDiskCall")) {
                return method.invoke(context, arguments);
              }
              while (stalledIndexes.contains(index)
                  && Thread.currentThread().getName().equals("zookeeper-supervisor")) {
                Thread.sleep(20);
              }
              return stalledIndexes.contains(index) || context.hasHungDiskCall();
            });
  }

  void stopServers(int... indexes) {
    for (int index : indexes) {
      stalledIndexes.remove(index);
      Server server = servers.remove(index);
      server.service().close();
      server.network().close();
    }
  }

  void waitUntilVoting(int index) throws Exception {
    retryOperation(
        () -> observer.call("n" + index, VoteGate.STATUS, Endpoint.Empty.INSTANCE, 1000, loop));
  }

  /**
   * Gives the servers that start from now on unused ZooKeeper ports for server {@code index}. It
   * can then connect to them, but they cannot connect to it.
   */
  void misdirectQuorumConnections(int index) throws IOException {
    List<NodeSpec> nodes = new ArrayList<>(cluster.initialNodes());
    NodeSpec node = nodes.get(index);
    nodes.set(
        index,
        new NodeSpec(
            node.id(), node.zone(), node.roles(), node.host(), LoopbackPorts.reserveBasePort(1)));
    serverCluster = new ClusterSpec("test", 1, 0, cluster.config(), nodes);
  }

  /** Makes the running servers' address of server {@code index} one that did not resolve. */
  void unresolveElectionAddress(int index) {
    NodeSpec node = cluster.initialNodes().get(index);
    int port = node.getZooKeeperElectionPort();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread instanceof GatedQuorumPeer peer) {
        QuorumServer server = peer.getView().get(index + 1L);
        if (server.electionAddr.getAllPorts().contains(port)) {
          server.electionAddr =
              new MultipleAddresses(InetSocketAddress.createUnresolved(node.host(), port));
        }
      }
    }
  }

  /** Stands in for the stopped server {@code index} with an objection, and no vote. */
  void objectUntil(int index, int leaderIndex, Callable<Boolean> condition) throws Exception {
    NodeSpec node = cluster.initialNodes().get(index);
    try (PeerNetwork network = startNetwork(node, () -> 0)) {
      Path path = getDataDirectory(index);
      LeaderObjections objections =
          new LeaderObjections(
              new ProcessContext(
                  cluster,
                  node,
                  path,
                  path,
                  null,
                  RuntimeStore.createInMemory(),
                  network,
                  new InMemoryMetrics(),
                  false),
              loop);
      objections.startServing();
      waitUntil(
          "the objections take effect",
          () -> {
            objections.setObjection(
                new LeaderObjections.Objection(
                    "n" + leaderIndex, LeaderObjections.Reason.UNREACHABLE));
            return condition.call();
          });
    }
  }

  /** Stands in for the stopped server {@code index} with a node that answers no call. */
  PeerNetwork startSilentNode(int index) throws IOException {
    PeerNetwork network =
        new PeerNetwork(cluster, cluster.initialNodes().get(index), null, 1, new InMemoryMetrics());
    network.serve(AgentProtocol.PROBE, loop, (_, _) -> new CompletableFuture<>());
    network.serve(VoteGate.STATUS, loop, (_, _) -> new CompletableFuture<>());
    return network;
  }

  /** Stands in for the stopped server {@code index} with a status that has {@code zxid}. */
  PeerNetwork startNodeWithoutVote(int index, long zxid) throws IOException {
    PeerNetwork network = startNetwork(cluster.initialNodes().get(index), () -> 0);
    network.serve(
        VoteGate.STATUS,
        loop,
        (_, _) ->
            CompletableFuture.completedFuture(
                new VoteGate.ServerStatus(zxid, false, false, MetadataHistory.NONE, true, false)));
    return network;
  }

  /** Sets what the node of server {@code index} has acted on, from its next start. */
  void setKnownHistory(int index, MetadataHistory history) {
    historiesByIndex.put(index, history);
  }

  /** Makes the next start of each of these stopped servers one after a reboot. */
  void rebootMachines(int... indexes) {
    IntStream.of(indexes).forEach(runtimeStoresByIndex::remove);
  }

  /** Applies {@code nodes confirm} to the running server {@code index}. */
  void confirmDisk(int index) {
    statesByIndex.get(index).setValue(StateKeys.DISK_CONFIRMED, true);
  }

  void restoreFirstStartMarkers() {
    startedIndexes.clear();
  }

  void forgetObservedZxid() {
    rememberedZxid.set(0);
  }

  MetadataStore getStore(int index) {
    return servers.get(index).service().getMetadataStore();
  }

  Health getHealth(int index) {
    return statesByIndex.get(index).getHealth();
  }

  /** Returns all values as text, through the given server, once it is part of a quorum. */
  Map<String, String> readValues(int index) throws Exception {
    Map<String, String> values = new TreeMap<>();
    retryOperation(() -> getStore(index).read(""))
        .forEach(
            (key, entry) -> values.put(key, new String(entry.value(), StandardCharsets.UTF_8)));
    return values;
  }

  /** Commits a value through the given server, once it is part of a quorum. */
  void writeValue(int index, String key, String value) throws Exception {
    writeValues(index, Map.of(key, value.getBytes(StandardCharsets.UTF_8)));
  }

  void writeValues(int index, Map<String, byte[]> puts) throws Exception {
    rememberedZxid.set(
        retryOperation(
            () -> getStore(index).commit("absent", MetadataStore.ABSENT_VERSION, puts, Set.of())));
  }

  @Override
  public void close() {
    stopServers(servers.keySet().stream().mapToInt(Integer::intValue).toArray());
    observer.close();
    loop.close();
  }

  private static <T> T retryOperation(Supplier<CompletableFuture<T>> operation) throws Exception {
    AtomicReference<T> result = new AtomicReference<>();
    waitUntil(
        "a metadata operation succeeds",
        () -> {
          try {
            result.set(operation.get().get());
            return true;
          } catch (ExecutionException e) {
            if (e.getCause() instanceof ServiceException failure
                && failure.getCode() == ErrorCode.UNAVAILABLE) {
              return false;
            }
            throw e;
          }
        });
    return result.get();
  }

  private PeerNetwork startNetwork(NodeSpec node, LongSupplier position) throws IOException {
    PeerNetwork network = new PeerNetwork(cluster, node, null, 1, new InMemoryMetrics());
    network.serve(
        AgentProtocol.PROBE,
        loop,
        (sender, request) ->
            CompletableFuture.completedFuture(new AgentProtocol.Probe(0, position.getAsLong())));
    return network;
  }
}
