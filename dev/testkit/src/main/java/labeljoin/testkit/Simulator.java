package labeljoin.testkit;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event scheduler for simulated nodes. Everything runs on the caller's thread, and every
 * random choice comes from the seed, so one seed gives one trace.
 *
 * <pre>
 * Simulator simulator = new Simulator(seed, TestClusters.createSpec(3));
 * SimulatedProcess process = simulator.getMachine("n1").start();  // a NodeContext
 * simulator.await(component.doSomething(), 1000);
 * </pre>
 */
public final class Simulator {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final ClusterSpec cluster;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedMachine> machines = new TreeMap<>();
  private final SimulatedNetwork network;
  private final SimulatedMetadata metadata;
  private final SimulatedBucket bucket;
  private long nowNanos;
  private long blockedNanos;
  private long nextSequence;
  private long traceHash;

  /** Collects the effects of the current task once it has hung; null while it has not. */
  private @Nullable List<Runnable> deferredEffects;

  private @Nullable Throwable failure;

  public Simulator(long seed, ClusterSpec cluster) {
    this.seed = seed;
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this);
    metadata = new SimulatedMetadata(this);
    bucket = new SimulatedBucket(this, seed);
    cluster.initialNodes().forEach(this::addMachine);
  }

  public ClusterSpec getCluster() {
    return cluster;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedMetadata getMetadata() {
    return metadata;
  }

  public SimulatedBucket getBucket() {
    return bucket;
  }

  public SimulatedMachine addMachine(NodeSpec spec) {
    SimulatedMachine machine = new SimulatedMachine(this, spec);
    machines.put(spec.id(), machine);
    return machine;
  }

  /**
   * Gives a node's id to a new machine, which has not started. The previous one goes on running
   * under another {@link SimulatedMachine#getAddress address}, to which the blocked links move.
   */
  public SimulatedMachine replaceMachine(NodeSpec spec) {
    SimulatedMachine previous = getMachine(spec.id());
    SimulatedMachine replacement = addMachine(spec);
    machines
        .values()
        .forEach(other -> replacement.addGeneration(other.getId(), other.getSpec().generation()));
    network.moveBlocks(spec.id(), previous.getAddress());
    return replacement;
  }

  String getAddress(String nodeId, int generation) {
    SimulatedMachine current = machines.get(nodeId);
    return current == null || generation >= current.getSpec().generation()
        ? nodeId
        : nodeId + "#" + generation;
  }

  public void removeMachine(String nodeId) {
    getMachine(nodeId).kill();
    machines.remove(nodeId);
  }

  public SimulatedMachine getMachine(String nodeId) {
    return Objects.requireNonNull(machines.get(nodeId), nodeId);
  }

  public List<SimulatedMachine> getMachines() {
    return List.copyOf(machines.values());
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMillis() {
    return nowNanos / NANOS_PER_MILLI;
  }

  /** Returns the cluster clock as a machine without skew reads it. */
  public long getEventTime() {
    Long origin = cluster.config().clockOrigin();
    return (origin == null ? cluster.clockAnchorWallMillis() : origin)
        + (long) (getNowMillis() * cluster.config().clockSpeed());
  }

  /** Returns a hash of every event's time and every message so far. */
  public long getTraceHash() {
    return traceHash;
  }

  void recordTrace(long value) {
    traceHash = (traceHash ^ value) * 0x9E3779B97F4A7C15L + 1;
  }

  /** Schedules an action of the test itself, which no fault affects. */
  public void scheduleMillis(long delayMillis, Runnable action) {
    scheduleNanos(delayMillis * NANOS_PER_MILLI, action);
  }

  /** The delay starts after the time that the current task has spent blocked. */
  void scheduleNanos(long delayNanos, Runnable action) {
    if (deferredEffects != null) {
      deferredEffects.add(() -> scheduleNanos(delayNanos, action));
      return;
    }
    events.add(
        new Event(nowNanos + blockedNanos + Math.max(0, delayNanos), nextSequence++, action));
  }

  /** Delays the later effects of the current task, as a blocking call would. */
  void block(long nanos) {
    blockedNanos += nanos;
  }

  /** Adds the later effects of the current loop task to {@code effects}, whose owner runs them. */
  void deferEffects(List<Runnable> effects) {
    if (deferredEffects == null) {
      deferredEffects = effects;
    }
  }

  boolean isHung() {
    return deferredEffects != null;
  }

  boolean isBlocked() {
    return blockedNanos > 0 || isHung();
  }

  /** Fails the run from a callback whose exceptions a future would swallow. */
  public void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  public void runForMillis(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs until {@code condition} holds, and returns false if the timeout passes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineNanos = nowNanos + timeoutMillis * NANOS_PER_MILLI;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      run(event);
    }
    return true;
  }

  /** Runs until {@code condition} holds, and fails if the timeout passes first. */
  public void waitUntil(String description, BooleanSupplier condition, long timeoutMillis) {
    if (!runUntil(condition, timeoutMillis)) {
      throw new AssertionError(
          "seed "
              + seed
              + ": timed out after "
              + timeoutMillis
              + " ms waiting until "
              + description);
    }
  }

  /**
   * Runs until {@code future} completes, and returns its value or throws its {@link
   * ServiceException}.
   */
  public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
    waitUntil("a future completes", future::isDone, timeoutMillis);
    if (future.isCompletedExceptionally()
        && ServiceException.unwrap(future.exceptionNow()) instanceof ServiceException expected) {
      throw expected;
    }
    return future.join();
  }

  private void run(Event event) {
    nowNanos = event.timeNanos;
    recordTrace(nowNanos);
    blockedNanos = 0;
    event.action.run();
    blockedNanos = 0;
    deferredEffects = null;
    if (failure != null) {
      throw new AssertionError(
          "seed " + seed + " failed at " + getNowMillis() + " ms: " + failure, failure);
    }
  }
}
