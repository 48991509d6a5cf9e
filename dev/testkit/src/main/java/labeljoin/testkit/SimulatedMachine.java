package labeljoin.testkit;

import java.util.HashMap;
import java.util.Map;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a node's process: its disks, its runtime store and its clocks. Process faults are
 * injected here. After {@link #kill} the next start is a process restart, and after {@link
 * #losePower} or {@link #restoreSnapshot} a reboot.
 */
public final class SimulatedMachine {
  /** The files of the data directory and of the identity directory. */
  public record Snapshot(Map<String, byte[]> dataFiles, Map<String, byte[]> identityFiles) {}

  private final Simulator simulator;
  private final NodeSpec spec;
  private final SimulatedDisk disk;
  private final SimulatedDisk identityDisk;
  private RuntimeStore runtimeStore = RuntimeStore.createInMemory();
  private boolean rebooted;
  private @Nullable SimulatedProcess process;
  private boolean firstStart;

  /** By node id, the latest generation that this machine knows. It is durable. */
  private final Map<String, Integer> generations = new HashMap<>();

  private long wallOffsetMillis;
  private long suspendedNanos;
  private long uncountedMillis;

  /** Null until the first start after a boot. */
  private @Nullable Long monotonicOriginNanos;

  SimulatedMachine(Simulator simulator, NodeSpec spec) {
    this.simulator = simulator;
    this.spec = spec;
    firstStart = spec.generation() == 0;
    rebooted = !firstStart;
    generations.put(spec.id(), spec.generation());
    disk = new SimulatedDisk(simulator, this::kill);
    identityDisk = new SimulatedDisk(simulator, this::kill);
  }

  public NodeSpec getSpec() {
    return spec;
  }

  public String getId() {
    return spec.id();
  }

  /**
   * Returns the machine's name in {@link SimulatedNetwork}'s links: its id, until it is replaced.
   */
  public String getAddress() {
    return simulator.getAddress(spec.id(), spec.generation());
  }

  int getGeneration(String nodeId) {
    return generations.getOrDefault(nodeId, 0);
  }

  /** Ends the process if {@code generation} shows that this machine was replaced. */
  void addGeneration(String nodeId, int generation) {
    generations.merge(nodeId, generation, Math::max);
    if (knowsOfOwnReplacement()) {
      simulator.scheduleNanos(0, this::kill);
    }
  }

  /** Forgets the later generations of other nodes, as an earlier identity directory has. */
  public void forgetReplacements() {
    generations.keySet().removeIf(nodeId -> !nodeId.equals(spec.id()));
  }

  /** Returns whether the node refuses to start on this machine. */
  public boolean knowsOfOwnReplacement() {
    return getGeneration(spec.id()) > spec.generation();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedDisk getIdentityDisk() {
    return identityDisk;
  }

  RuntimeStore getRuntimeStore() {
    return runtimeStore;
  }

  /** Returns whether the machine has lost power since its first start. */
  public boolean hasRebooted() {
    return rebooted;
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(disk.takeSnapshot(), identityDisk.takeSnapshot());
  }

  /**
   * Stops the machine and takes both directories back, as the restore of a virtual machine does.
   */
  public void restoreSnapshot(Snapshot snapshot) {
    losePower();
    disk.restoreSnapshot(snapshot.dataFiles());
    identityDisk.restoreSnapshot(snapshot.identityFiles());
  }

  /**
   * Starts a process with no components; the caller starts those on it. Kills any earlier process.
   */
  public SimulatedProcess start() {
    kill();
    if (monotonicOriginNanos == null) {
      monotonicOriginNanos = simulator.getRandom().nextLong(1L << 50);
    }
    process = new SimulatedProcess(simulator, this, firstStart, monotonicOriginNanos);
    firstStart = false;
    return process;
  }

  /** Returns the running process, paused or not, or null. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  public boolean isRunning() {
    return process != null;
  }

  public boolean isResponsive() {
    return process != null && !process.isPaused();
  }

  /** Returns whether the machine is responsive, and its process has not found its disk stalled. */
  boolean runsMetadataServer() {
    return process != null && !process.isPaused() && !process.hasHungDiskCall();
  }

  /** Ends the process, as {@code kill -9} does: unsynced writes stay in the page cache. */
  public void kill() {
    if (process != null) {
      process.terminate();
      process = null;
    }
  }

  /**
   * Ends the process, drops or tears unsynced writes, and resets the monotonic clock and the
   * runtime store.
   */
  public void losePower() {
    kill();
    monotonicOriginNanos = null;
    runtimeStore = RuntimeStore.createInMemory();
    rebooted = !firstStart;
    disk.dropUnsyncedWrites();
    identityDisk.dropUnsyncedWrites();
  }

  /**
   * Loses power in the middle of a task, just before the given number of further disk mutations
   * have happened.
   */
  public void losePowerAfterDiskOperations(int operationCount) {
    disk.interruptAfter(operationCount, this::losePower);
  }

  public void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
    }
  }

  /** Ends a pause of {@code durationMillis} as a suspend, which monotonic time does not count. */
  public void resumeFromSuspend(long durationMillis) {
    suspendedNanos += durationMillis * 1_000_000;
    setPaused(false);
  }

  /** Ends a pause of a virtual machine, which neither monotonic time nor the boot clock counts. */
  public void resumeFromPause(long durationMillis) {
    uncountedMillis += durationMillis;
    resumeFromSuspend(durationMillis);
  }

  /** Returns how far the boot clock is ahead of monotonic time. */
  long getCountedSuspendMillis() {
    return suspendedNanos / 1_000_000 - uncountedMillis;
  }

  long getSuspendedNanos() {
    return suspendedNanos;
  }

  /** Steps the wall clock to {@code offsetMillis} from the true time. */
  public void setWallOffsetMillis(long offsetMillis) {
    wallOffsetMillis = offsetMillis;
  }

  long getWallMillis() {
    return simulator.getCluster().clockAnchorWallMillis()
        + simulator.getNowMillis()
        + wallOffsetMillis;
  }
}
