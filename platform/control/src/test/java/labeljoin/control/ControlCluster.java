package labeljoin.control;

import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.control.agent.MemberCheck;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.Endpoint;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;

/**
 * Production agents, controllers and cut clients in the simulator, with a fake log, join and
 * archive.
 */
final class ControlCluster {
  static final long TIMEOUT_MILLIS = 30_000;

  /** The components of one running node. */
  record Node(ClusterAgent agent, CutClient cuts, AdminClient admin, Controller controller) {}

  final Simulator simulator;
  final FakeLog log;
  final FakeJoin join = new FakeJoin();
  Function<ControllerTerm, CompletableFuture<?>> prepareMetadata =
      _ -> CompletableFuture.completedFuture(true);
  final InMemoryArchive archive = new InMemoryArchive();
  private final Map<String, Node> nodes = new TreeMap<>();

  ControlCluster(long seed, int nodeCount) {
    this(seed, TestClusters.createSpec(nodeCount));
  }

  /** Starts every node, and waits until the cluster is healthy. */
  ControlCluster(long seed, ClusterSpec spec) {
    simulator = new Simulator(seed, spec);
    log = new FakeLog(spec.config().getFeedCount());
    simulator.getMachines().forEach(machine -> startNode(machine.getId()));
    waitUntilHealthy();
  }

  Node getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  List<String> getNodeIds(Role role) {
    return simulator.getCluster().getInitialNodes(role).stream().map(NodeSpec::id).toList();
  }

  Node startNode(String nodeId) {
    Node node = startNodeWithoutReports(nodeId);
    List.of("log", "join", "archive")
        .forEach(component -> node.agent().reportHealth(component, Health.GOOD));
    return node;
  }

  Node startNodeWithoutReports(String nodeId) {
    SimulatedProcess process = simulator.getMachine(nodeId).start();
    ClusterAgent agent = ClusterAgent.start(process);
    MemberCheck.serveEndpoints(process);
    process
        .getNetwork()
        .serve(
            DeliveryPoll.NOTIFY_SCHEMA_CHANGE,
            process.createLoop("schema-notices"),
            (_, _) -> CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE));
    Controller controller =
        process.getSelf().hasRole(Role.COORDINATOR)
            ? Controller.start(
                process,
                agent,
                process.createMetadataStore(),
                archive,
                createUnavailable(JoinReader.class),
                log::createCollector,
                List.of(join::createModule),
                term -> prepareMetadata.apply(term))
            : null;
    Node node =
        new Node(
            agent,
            new CutClient(process, agent, archive),
            new AdminClient(process, agent),
            controller);
    nodes.put(nodeId, node);
    return node;
  }

  /** Returns the responsive node with the highest active epoch, or null. */
  String findControllerId() {
    return nodes.keySet().stream()
        .filter(id -> getEpoch(id) > 0)
        .max(Comparator.comparingLong(this::getEpoch))
        .orElse(null);
  }

  /** Returns a coordinator that is not the controller. */
  String findStandbyId() {
    return getNodeIds(Role.COORDINATOR).stream()
        .filter(id -> !id.equals(findControllerId()))
        .findFirst()
        .orElseThrow();
  }

  long getEpoch(String nodeId) {
    Controller controller = nodes.get(nodeId).controller();
    return controller != null && simulator.getMachine(nodeId).isResponsive()
        ? controller.getActiveEpoch()
        : 0;
  }

  CutSummary getNewestCut(String nodeId) {
    return getNode(nodeId).agent().get(StateKeys.NEWEST_CUT);
  }

  Health getHealth(String nodeId) {
    return getNode(nodeId).agent().get(StateKeys.HEALTH);
  }

  boolean isUp(String observerId, String nodeId) {
    return getNode(observerId)
        .agent()
        .getMembership()
        .findMember(nodeId)
        .filter(Membership.Member::up)
        .isPresent();
  }

  CutSummary flush(String nodeId) {
    return await(getNode(nodeId).cuts().flush(TIMEOUT_MILLIS - 1000));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulator.await(future, TIMEOUT_MILLIS);
  }

  /** Returns the code with which {@code future} fails, or null if it succeeds. */
  ErrorCode awaitErrorCode(CompletableFuture<?> future) {
    try {
      await(future);
      return null;
    } catch (ServiceException e) {
      return e.getCode();
    }
  }

  void waitUntilHealthy() {
    for (String nodeId : nodes.keySet()) {
      simulator.waitUntil(
          nodeId + " sees a healthy cluster",
          () -> getHealth(nodeId) != null && getHealth(nodeId).underReplicatedCount() == 0,
          TIMEOUT_MILLIS);
    }
  }

  /** Appends to the log and raises every watermark to the true time, every 100 ms from now on. */
  void startTraffic() {
    log.length += 100;
    Arrays.fill(log.watermarks, simulator.getEventTime());
    simulator.scheduleMillis(100, this::startTraffic);
  }

  /** Creates an implementation of {@code type} whose futures all fail. */
  private static <T> T createUnavailable(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getReturnType() == CompletableFuture.class) {
                return CompletableFuture.failedFuture(
                    ServiceException.unavailable("there is no join"));
              }
              return method.getReturnType().isInterface()
                  ? createUnavailable(method.getReturnType())
                  : null;
            }));
  }
}
