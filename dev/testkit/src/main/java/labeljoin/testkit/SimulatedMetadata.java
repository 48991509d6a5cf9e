package labeljoin.testkit;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.MetadataStore;

/**
 * Stands in for ZooKeeper: a linearizable store that answers a node only while it reaches a
 * majority of the coordinators. As in production, a server stops while its disk is stalled, and
 * after a reboot it counts only once it has joined a quorum, reached every coordinator, or been
 * confirmed. A replaced machine has no quorum.
 */
public final class SimulatedMetadata {
  private static final long TIMEOUT_MILLIS = 1000;
  private static final int MAX_COMMIT_BYTES = 1_000_000;
  private static final long OVERHEAD_BYTES_PER_KEY = 128;
  private static final String VERIFIED_NAME = "metadata-verified";
  private static final Pattern KEY = Pattern.compile("[a-z0-9.-]+");

  private final Simulator simulator;
  private final TreeMap<String, MetadataStore.Entry> entries = new TreeMap<>();
  private long position;
  private double failureProbability;

  SimulatedMetadata(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Sets the chance that an operation fails with an unknown outcome. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  public NavigableMap<String, MetadataStore.Entry> getEntries() {
    return Collections.unmodifiableNavigableMap(entries);
  }

  /** Sets a value behind the controller's back, so call it only while none runs. */
  public void putEntry(String key, byte[] value) {
    entries.put(key, new MetadataStore.Entry(value, getVersion(key) + 1));
  }

  MetadataStore connect(SimulatedMachine machine, EventLoop loop) {
    return new Session(machine, loop);
  }

  /** Lets the server of {@code machine} vote until its next reboot. */
  public void markVerified(SimulatedMachine machine) {
    machine.getRuntimeStore().writeValue(VERIFIED_NAME, true);
  }

  private boolean isVerified(SimulatedMachine machine) {
    return !machine.hasRebooted()
        || machine.getRuntimeStore().readValue(VERIFIED_NAME, Boolean.class) != null;
  }

  private boolean hasQuorum(SimulatedMachine machine) {
    String nodeId = machine.getId();
    if (!machine.equals(simulator.getMachine(nodeId))) {
      return false;
    }
    List<NodeSpec> coordinators = simulator.getCluster().getInitialNodes(Role.COORDINATOR);
    SimulatedNetwork network = simulator.getNetwork();
    List<SimulatedMachine> reachable =
        coordinators.stream()
            .map(NodeSpec::id)
            .filter(id -> !network.isBlocked(nodeId, id) && !network.isBlocked(id, nodeId))
            .map(simulator::getMachine)
            .filter(SimulatedMachine::runsMetadataServer)
            .toList();
    boolean hasQuorum =
        machine.runsMetadataServer()
            && (reachable.size() == coordinators.size()
                || 2 * reachable.stream().filter(this::isVerified).count() > coordinators.size());
    if (hasQuorum) {
      reachable.forEach(this::markVerified);
    }
    return hasQuorum;
  }

  private Long applyCommit(
      String guardKey, int guardVersion, Map<String, byte[]> puts, Set<String> deletes) {
    if (getVersion(guardKey) != guardVersion) {
      throw new ServiceException(
          ErrorCode.CONFLICT, guardKey + " does not have version " + guardVersion);
    }
    deletes.forEach(entries::remove);
    puts.forEach(
        (key, value) -> entries.put(key, new MetadataStore.Entry(value, getVersion(key) + 1)));
    return ++position;
  }

  private int getVersion(String key) {
    MetadataStore.Entry entry = entries.get(key);
    return entry == null ? MetadataStore.ABSENT_VERSION : entry.version();
  }

  private final class Session implements MetadataStore {
    private final SimulatedMachine machine;
    private final EventLoop loop;

    Session(SimulatedMachine machine, EventLoop loop) {
      this.machine = machine;
      this.loop = loop;
    }

    @Override
    public CompletableFuture<NavigableMap<String, Entry>> read(String prefix) {
      return run(() -> new TreeMap<>(entries.subMap(prefix, prefix + Character.MAX_VALUE)));
    }

    @Override
    public CompletableFuture<Long> commit(
        String guardKey, int guardVersion, Map<String, byte[]> puts, Set<String> deletes) {
      long byteCount =
          OVERHEAD_BYTES_PER_KEY * (puts.size() + deletes.size())
              + puts.values().stream().mapToLong(value -> value.length).sum();
      if (byteCount > MAX_COMMIT_BYTES
          || !puts.keySet().stream().allMatch(KEY.asMatchPredicate())) {
        simulator.fail(
            new AssertionError("invalid commit of " + byteCount + " bytes to " + puts.keySet()));
      }
      Map<String, byte[]> putsCopy = new TreeMap<>(puts);
      Set<String> deletesCopy = new TreeSet<>(deletes);
      return run(() -> applyCommit(guardKey, guardVersion, putsCopy, deletesCopy));
    }

    /** An operation that fails may still take effect, even after its caller was told. */
    private <T> CompletableFuture<T> run(Supplier<T> operation) {
      CompletableFuture<T> result = new CompletableFuture<>();
      SplittableRandom random = simulator.getRandom();
      boolean fails = !hasQuorum(machine) || random.nextDouble() < failureProbability;
      if (fails) {
        loop.scheduleMillis(
            random.nextLong(TIMEOUT_MILLIS),
            () ->
                result.completeExceptionally(
                    ServiceException.unavailable("metadata connection lost")));
      }
      if (!fails || (hasQuorum(machine) && random.nextBoolean())) {
        long latencyMicros = 500 + random.nextLong(fails ? TIMEOUT_MILLIS * 1000 : 2000);
        simulator.scheduleNanos(
            latencyMicros * 1000,
            () -> execute(operation, fails ? new CompletableFuture<>() : result));
      }
      return result;
    }

    private <T> void execute(Supplier<T> operation, CompletableFuture<T> result) {
      try {
        T value = operation.get();
        loop.scheduleMicros(500, () -> result.complete(value));
      } catch (ServiceException conflict) {
        loop.scheduleMicros(500, () -> result.completeExceptionally(conflict));
      }
    }
  }
}
