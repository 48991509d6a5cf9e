package labeljoin.join.joiner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.coordinator.JoinCoordinator;
import labeljoin.join.query.QueryProtocol;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;

/**
 * The control module's guarantees and no more: state entries arrive late, membership notices a
 * failure after 1.5 s, and a deposed controller keeps answering, but commits nothing. Each term
 * runs on a machine of its own.
 */
final class FakeControlPlane {
  private static final long FAILURE_DETECTION_MILLIS = 1500;

  final NavigableMap<String, byte[]> metadata = new TreeMap<>();
  final Map<String, List<String>> nodeReasons = new TreeMap<>();
  final Set<String> drainingIds = new TreeSet<>();
  final Map<String, NodeSpec> nodes = new TreeMap<>();
  Health health = new Health(1, List.of(), List.of());

  private final List<JoinProgress> publishedProgress = new ArrayList<>();
  private final Simulator simulator;
  private final Map<String, Object> stateEntries = new LinkedHashMap<>();
  private final Map<String, NodeView> views = new TreeMap<>();
  private final Map<String, Long> lastSeenMillis = new HashMap<>();
  private final List<Term> terms = new ArrayList<>();

  FakeControlPlane(Simulator simulator) {
    this.simulator = simulator;
    simulator.getCluster().initialNodes().forEach(node -> nodes.put(node.id(), node));
    publish(StateKeys.SCHEMA, simulator.getCluster().config().initialSchema());
    updateMembership();
  }

  /** Starts a new term. The previous controller runs on, unaware. */
  void startTerm() {
    Term term = new Term(terms.size() + 1);
    terms.add(term);
    term.loop.execute(
        () -> term.loop.onComplete(term.coordinator.start(term), _ -> {}, simulator::fail));
  }

  CompletableFuture<List<String>> declareDataLost() {
    Term term = terms.getLast();
    return term.loop.submit(term.coordinator::declareDataLost).thenCompose(losses -> losses);
  }

  ClusterState createView(SimulatedProcess process) {
    NodeView view = new NodeView(process);
    views.put(process.getSelf().id(), view);
    return view;
  }

  <T> T get(StateKey<T> stateKey) {
    return stateKey.type().cast(stateEntries.get(stateKey.name()));
  }

  /** Returns every progress that was published since the last call. */
  List<JoinProgress> takePublishedProgress() {
    List<JoinProgress> taken = List.copyOf(publishedProgress);
    publishedProgress.clear();
    return taken;
  }

  <T> void publish(StateKey<T> stateKey, T value) {
    if (value instanceof JoinProgress progress) {
      publishedProgress.add(progress);
    }
    if (!value.equals(stateEntries.put(stateKey.name(), value))) {
      views
          .values()
          .forEach(
              view ->
                  simulator.scheduleMillis(
                      simulator.getRandom().nextInt(20), () -> view.refresh(stateKey.name())));
      if (!terms.isEmpty()) {
        terms
            .getLast()
            .listeners
            .getOrDefault(stateKey.name(), List.of())
            .forEach(terms.getLast().loop::execute);
      }
    }
  }

  private void updateMembership() {
    List<Membership.Member> members = new ArrayList<>();
    for (NodeSpec node : nodes.values()) {
      if (simulator.getMachine(node.id()).isResponsive()
          && !simulator.getNetwork().isBlocked(node.id(), "controller-" + terms.size())) {
        lastSeenMillis.put(node.id(), simulator.getNowMillis());
      }
      boolean up =
          simulator.getNowMillis() - lastSeenMillis.getOrDefault(node.id(), 0L)
              < FAILURE_DETECTION_MILLIS;
      members.add(new Membership.Member(node, up, drainingIds.contains(node.id()), 1));
    }
    publish(StateKeys.MEMBERSHIP, new Membership(members));
    simulator.scheduleMillis(100, this::updateMembership);
  }

  private final class NodeView implements ClusterState {
    private final SimulatedProcess process;
    private final Map<String, Object> values = new HashMap<>(stateEntries);
    private final Map<String, List<Runnable>> listeners = new HashMap<>();

    NodeView(SimulatedProcess process) {
      this.process = process;
    }

    void refresh(String name) {
      values.put(name, stateEntries.get(name));
      listeners.getOrDefault(name, List.of()).forEach(Runnable::run);
    }

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public CompletableFuture<?> confirmCurrent() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean isSyncedWithPeers() {
      return true;
    }

    @Override
    public CompletableFuture<?> syncWithPeers() {
      return confirmCurrent();
    }

    @Override
    public boolean isControllerDown() {
      return false;
    }

    @Override
    public <T> T get(StateKey<T> stateKey) {
      return stateKey.type().cast(values.get(stateKey.name()));
    }

    @Override
    public <T> void subscribe(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener) {
      Runnable notifyListener =
          () -> loop.execute(() -> Optional.ofNullable(get(stateKey)).ifPresent(listener));
      listeners.computeIfAbsent(stateKey.name(), _ -> new ArrayList<>()).add(notifyListener);
      notifyListener.run();
    }

    @Override
    public <Q, R> CompletableFuture<R> callController(
        Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
      boolean misdirected =
          terms.size() > 1
              && simulator.getNowMillis() - terms.getLast().startMillis < 3000
              && simulator.getRandom().nextInt(3) == 0;
      return process
          .getNetwork()
          .call(
              "controller-" + (terms.size() - (misdirected ? 1 : 0)),
              endpoint,
              request,
              timeoutMillis,
              replyLoop);
    }

    @Override
    public void reportHealth(String component, Health nodeHealth) {
      nodeReasons.put(process.getSelf().id() + "/" + component, nodeHealth.formatReasons());
    }
  }

  private final class Term implements ControllerTerm {
    private final int epoch;
    private final SimulatedProcess process;
    private final EventLoop loop;
    private final long startMillis = simulator.getNowMillis();
    private final JoinCoordinator coordinator = new JoinCoordinator();
    private final Map<String, List<Runnable>> listeners = new HashMap<>();

    Term(int epoch) {
      this.epoch = epoch;
      process =
          simulator
              .addMachine(
                  new NodeSpec(
                      "controller-" + epoch, "a", List.of(Role.COORDINATOR), "127.0.0.1", 0))
              .start();
      loop = process.createLoop("controller");
      serve(QueryProtocol.READ_ERASURE_CUT, (_, _) -> CompletableFuture.completedFuture(0L));
    }

    @Override
    public NodeContext getContext() {
      return process;
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public CompletableFuture<NavigableMap<String, byte[]>> read(String prefix) {
      return loop.submit(() -> new TreeMap<>(metadata));
    }

    @Override
    public CompletableFuture<?> write(Map<String, byte[]> puts, Set<String> deletes) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      loop.scheduleMillis(
          15,
          () -> {
            if (epoch == terms.size()) {
              metadata.putAll(puts);
              metadata.keySet().removeAll(deletes);
              loop.scheduleMillis(15, () -> result.complete(true));
            }
          });
      return result;
    }

    @Override
    public CompletableFuture<?> confirmLeadership() {
      return write(Map.of(), Set.of());
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Endpoint.Handler<Q, R> handler) {
      process.getNetwork().serve(endpoint, loop, handler);
    }

    @Override
    public <T> void publish(StateKey<T> stateKey, T value) {
      if (epoch == terms.size()) {
        FakeControlPlane.this.publish(stateKey, value);
      }
    }

    @Override
    public <T> T get(StateKey<T> stateKey) {
      return FakeControlPlane.this.get(stateKey);
    }

    @Override
    public <T> void subscribe(StateKey<T> stateKey, Consumer<T> listener) {
      listeners
          .computeIfAbsent(stateKey.name(), _ -> new ArrayList<>())
          .add(() -> listener.accept(get(stateKey)));
    }

    @Override
    public boolean isTimeKnown() {
      return true;
    }

    @Override
    public long getEventTime() {
      return simulator.getEventTime();
    }

    @Override
    public void reportHealth(String component, Health termHealth) {
      if (epoch == terms.size()) {
        health = termHealth;
      }
    }
  }
}
