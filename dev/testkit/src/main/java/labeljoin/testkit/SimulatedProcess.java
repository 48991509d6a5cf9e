package labeljoin.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.Limits;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.IsolatedLoop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a simulated node. Once it has ended, its loops, disk and network do nothing.
 */
public final class SimulatedProcess implements NodeContext {
  private final Simulator simulator;
  private final SimulatedMachine machine;
  private final boolean firstStart;
  private final Disk disk;
  private final Disk identityDisk;
  private final DiskBudget diskBudget;
  private final RuntimeStore runtimeStore;
  private final SimulatedNetwork.Host host;
  private final Clock clock;
  private final ClusterClock clusterClock;
  private final InMemoryMetrics metrics = new InMemoryMetrics();
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;
  private boolean diskSlow;
  private int processorCount = 2;

  SimulatedProcess(
      Simulator simulator,
      SimulatedMachine machine,
      boolean firstStart,
      long monotonicOriginNanos) {
    this.simulator = simulator;
    this.machine = machine;
    this.firstStart = firstStart;
    clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return monotonicOriginNanos + simulator.getNowNanos() - machine.getSuspendedNanos();
          }

          @Override
          public long getWallMillis() {
            return machine.getWallMillis();
          }

          @Override
          public long getSuspendedMillis() {
            return machine.getCountedSuspendMillis();
          }
        };
    clusterClock = new ClusterClock(clock, simulator.getCluster());
    disk = machine.getDisk().mount(this::isAlive);
    identityDisk = machine.getIdentityDisk().mount(this::isAlive);
    diskBudget = new DiskBudget(SimulatedLimits.LIMITS, machine.getSpec().hasRole(Role.JOINER));
    runtimeStore = machine.getRuntimeStore();
    host = simulator.getNetwork().connect(machine, this::isAlive);
  }

  public boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void terminate() {
    alive = false;
    host.disconnect();
  }

  void setPaused(boolean newValue) {
    paused = newValue;
    loops.forEach(SimulatedLoop::wake);
  }

  public MetadataStore createMetadataStore() {
    return simulator.getMetadata().connect(machine, createLoop("metadata"));
  }

  @Override
  public ClusterSpec getCluster() {
    return simulator.getCluster();
  }

  @Override
  public NodeSpec getSelf() {
    return machine.getSpec();
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public Disk getIdentityDisk() {
    return identityDisk;
  }

  @Override
  public RuntimeStore getRuntimeStore() {
    return runtimeStore;
  }

  @Override
  public Network getNetwork() {
    return host;
  }

  @Override
  public BlobStore getBlobStore(BucketLocation location) {
    return simulator.getBucket().connect(machine.getId(), location);
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public ClusterClock getClusterClock() {
    return clusterClock;
  }

  @Override
  public InMemoryMetrics getMetrics() {
    return metrics;
  }

  @Override
  public EventLoop createLoop(String name) {
    return addLoop(name, false, null);
  }

  @Override
  public EventLoop createBackgroundLoop(String name) {
    return addLoop(name, true, null);
  }

  @Override
  public IsolatedLoop createIsolatedLoop(
      String name, boolean background, Consumer<Throwable> onFailure) {
    return addLoop(name, background, onFailure);
  }

  @Override
  public boolean isDiskStalled() {
    return diskSlow || hasHungDiskCall();
  }

  @Override
  public boolean hasHungDiskCall() {
    return loops.stream().anyMatch(SimulatedLoop::isStalled);
  }

  @Override
  public void setDiskSlow(boolean isSlow) {
    diskSlow = isSlow;
  }

  /** Returns the names of the isolated loops that are running. */
  public List<String> listRoleLoops() {
    return loops.stream().filter(SimulatedLoop::isRunningRole).map(SimulatedLoop::getName).toList();
  }

  /** Queues a task that throws on each isolated loop with this name. */
  public void throwOnLoop(String name) {
    for (SimulatedLoop loop : loops) {
      if (loop.isRunningRole() && loop.getName().equals(name)) {
        loop.execute(
            () -> {
              throw InjectedFailure.create("injected on loop " + name);
            });
      }
    }
  }

  private SimulatedLoop addLoop(
      String name, boolean background, @Nullable Consumer<Throwable> onFailure) {
    SimulatedLoop loop =
        new SimulatedLoop(simulator, this, name, background ? 500_000 : 100_000, onFailure);
    loops.add(loop);
    return loop;
  }

  @Override
  public RandomGenerator createRandom() {
    return simulator.getRandom().split();
  }

  @Override
  public int getProcessorCount() {
    return processorCount;
  }

  public void setProcessorCount(int processorCount) {
    this.processorCount = processorCount;
  }

  @Override
  public long getMemoryBytes() {
    return 64 << 20;
  }

  @Override
  public boolean isFirstStart() {
    return firstStart;
  }

  @Override
  public Limits getLimits() {
    return SimulatedLimits.LIMITS;
  }

  @Override
  public DiskBudget getDiskBudget() {
    return diskBudget;
  }
}
