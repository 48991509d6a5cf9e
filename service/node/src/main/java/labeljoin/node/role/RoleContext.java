package labeljoin.node.role;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.Limits;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.IsolatedLoop;
import labeljoin.core.runtime.Metrics;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;

/**
 * The context of one run of a role. It records the loops, endpoints, subscriptions, gauges and
 * files of that run, so that {@link #stop} leaves nothing of it running or reachable. Thread-safe.
 */
final class RoleContext implements NodeContext {
  private final NodeContext node;
  private final boolean firstStart;
  private final BiConsumer<RoleContext, Throwable> onFailure;
  private final RoleDisk disk;
  private final RoleDisk logDisk;
  private final AtomicBoolean failed = new AtomicBoolean();
  private final List<IsolatedLoop> loops = new ArrayList<>();

  /** Each action undoes one registration. It gets a loop that outlives the role. */
  private final Map<Object, Consumer<EventLoop>> releasesByKey = new LinkedHashMap<>();

  private boolean stopped;

  /** {@code onFailure} gets the first failure, on any thread. */
  RoleContext(NodeContext node, boolean firstStart, BiConsumer<RoleContext, Throwable> onFailure) {
    this.node = node;
    this.firstStart = firstStart;
    this.onFailure = onFailure;
    disk = new RoleDisk(node.getDisk());
    logDisk = new RoleDisk(node.getLogDisk());
  }

  /** Runs {@code onStopped} on {@code supervisorLoop} once no task of the role is running. */
  synchronized void stop(EventLoop supervisorLoop, Runnable onStopped) {
    stopped = true;
    releasesByKey.values().forEach(release -> release.accept(supervisorLoop));
    releasesByKey.clear();
    AtomicInteger runningCount = new AtomicInteger(loops.size());
    for (IsolatedLoop loop : loops) {
      loop.stop(
          () -> {
            if (runningCount.decrementAndGet() == 0) {
              supervisorLoop.execute(
                  () -> {
                    disk.closeFiles();
                    logDisk.closeFiles();
                    onStopped.run();
                  });
            }
          });
    }
    loops.clear();
  }

  ClusterState wrapState(ClusterState state) {
    return new ClusterState() {
      @Override
      public <T> @Nullable T get(StateKey<T> stateKey) {
        return state.get(stateKey);
      }

      @Override
      public <T> void subscribe(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener) {
        AtomicReference<Consumer<T>> target = new AtomicReference<>(listener);
        register(
            target,
            () ->
                state.subscribe(
                    stateKey, loop, value -> Objects.requireNonNull(target.get()).accept(value)),
            _ -> target.set(_ -> {}));
      }

      @Override
      public <Q, R> CompletableFuture<R> callController(
          Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
        return state.callController(endpoint, request, timeoutMillis, replyLoop);
      }

      @Override
      public boolean isCurrent() {
        return state.isCurrent();
      }

      @Override
      public CompletableFuture<?> confirmCurrent() {
        return state.confirmCurrent();
      }

      @Override
      public boolean isSyncedWithPeers() {
        return state.isSyncedWithPeers();
      }

      @Override
      public CompletableFuture<?> syncWithPeers() {
        return state.syncWithPeers();
      }

      @Override
      public boolean isControllerDown() {
        return state.isControllerDown();
      }

      @Override
      public void reportHealth(String component, Health health) {
        register(
            component,
            () -> state.reportHealth(component, health),
            _ ->
                state.reportHealth(
                    component,
                    new Health(
                        health.underReplicatedCount(), List.of(), health.requiredNodeIds())));
      }
    };
  }

  @Override
  public Network getNetwork() {
    Network network = node.getNetwork();
    return new Network() {
      @Override
      public <Q, R> void serve(
          Endpoint<Q, R> endpoint, EventLoop loop, Endpoint.Handler<Q, R> handler) {
        register(
            endpoint,
            () -> network.serve(endpoint, loop, handler),
            supervisorLoop ->
                network.serve(
                    endpoint,
                    supervisorLoop,
                    (_, _) -> {
                      throw ServiceException.unavailable(
                          "the role that serves " + endpoint.name() + " has failed");
                    }));
      }

      @Override
      public <Q, R> CompletableFuture<R> call(
          String nodeId,
          Endpoint<Q, R> endpoint,
          Q request,
          long timeoutMillis,
          EventLoop replyLoop) {
        return network.call(nodeId, endpoint, request, timeoutMillis, replyLoop);
      }

      @Override
      public void addNode(NodeSpec added) {
        network.addNode(added);
      }

      @Override
      public int getGeneration(String nodeId) {
        return network.getGeneration(nodeId);
      }
    };
  }

  @Override
  public Metrics getMetrics() {
    Metrics metrics = node.getMetrics();
    return new Metrics() {
      @Override
      public void addSampledHistogram(
          String name, String help, Supplier<HistogramSnapshot> snapshot) {
        metrics.addSampledHistogram(name, help, snapshot);
      }

      @Override
      public LongConsumer addCounter(String name, String help, String... labels) {
        return metrics.addCounter(name, help, labels);
      }

      @Override
      public void addGauge(String name, String help, DoubleSupplier value, String... labels) {
        register(
            List.of(name, List.of(labels)),
            () -> metrics.addGauge(name, help, value, labels),
            _ -> metrics.addGauge(name, help, () -> 0, labels));
      }

      @Override
      public DoubleConsumer addHistogram(String name, String help, String... labels) {
        return metrics.addHistogram(name, help, labels);
      }
    };
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public Disk getLogDisk() {
    return logDisk;
  }

  @Override
  public EventLoop createLoop(String name) {
    return createIsolatedLoop(name, false, this::reportFailure);
  }

  @Override
  public EventLoop createBackgroundLoop(String name) {
    return createIsolatedLoop(name, true, this::reportFailure);
  }

  @Override
  public synchronized IsolatedLoop createIsolatedLoop(
      String name, boolean background, Consumer<Throwable> onLoopFailure) {
    IsolatedLoop loop = node.createIsolatedLoop(name, background, onLoopFailure);
    if (stopped) {
      loop.stop(() -> {});
    } else {
      loops.add(loop);
    }
    return loop;
  }

  @Override
  public boolean isFirstStart() {
    return firstStart;
  }

  @Override
  public ClusterSpec getCluster() {
    return node.getCluster();
  }

  @Override
  public NodeSpec getSelf() {
    return node.getSelf();
  }

  @Override
  public Disk getIdentityDisk() {
    return node.getIdentityDisk();
  }

  @Override
  public RuntimeStore getRuntimeStore() {
    return node.getRuntimeStore();
  }

  @Override
  public BlobStore getBlobStore(BucketLocation location) {
    return node.getBlobStore(location);
  }

  @Override
  public Clock getClock() {
    return node.getClock();
  }

  @Override
  public ClusterClock getClusterClock() {
    return node.getClusterClock();
  }

  @Override
  public boolean isDiskStalled() {
    return node.isDiskStalled();
  }

  @Override
  public boolean hasHungDiskCall() {
    return node.hasHungDiskCall();
  }

  @Override
  public void setDiskSlow(boolean isSlow) {
    node.setDiskSlow(isSlow);
  }

  @Override
  public RandomGenerator createRandom() {
    return node.createRandom();
  }

  @Override
  public int getProcessorCount() {
    return node.getProcessorCount();
  }

  @Override
  public long getMemoryBytes() {
    return node.getMemoryBytes();
  }

  @Override
  public Limits getLimits() {
    return node.getLimits();
  }

  @Override
  public DiskBudget getDiskBudget() {
    return node.getDiskBudget();
  }

  /** Runs {@code action} as a task of the supervisor's loop once the role is stopped. */
  void addStopAction(Runnable action) {
    register(action, () -> {}, supervisorLoop -> supervisorLoop.execute(action));
  }

  /** Fails the role, as an exception on one of its loops does. */
  void reportFailure(Throwable failure) {
    if (!failed.getAndSet(true)) {
      onFailure.accept(this, failure);
    }
  }

  /** Does nothing once the role has stopped, since its last tasks may still be running. */
  private synchronized void register(
      Object key, Runnable registration, Consumer<EventLoop> release) {
    if (!stopped) {
      registration.run();
      releasesByKey.put(key, release);
    }
  }
}
