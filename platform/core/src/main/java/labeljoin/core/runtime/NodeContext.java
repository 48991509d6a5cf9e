package labeljoin.core.runtime;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.Limits;

/**
 * All that a component may use of its process. The simulator and the server each implement it.
 * Thread-safe.
 */
public interface NodeContext {
  /** A file in the identity directory. */
  String COPY_MARKER = "copy";

  ClusterSpec getCluster();

  NodeSpec getSelf();

  Disk getDisk();

  /** Returns the directory that holds {@code log/}, which may be on a device of its own. */
  default Disk getLogDisk() {
    return getDisk();
  }

  /** Returns whether {@link #getLogDisk} and {@link #getDisk} share their free space. */
  default boolean isLogDiskShared() {
    return getLogDisk().equals(getDisk());
  }

  /**
   * Returns the identity directory, which outlasts the loss or rollback of {@link #getDisk}. It
   * holds only the small positions that expose an older data directory.
   */
  Disk getIdentityDisk();

  RuntimeStore getRuntimeStore();

  Network getNetwork();

  /** Returns the process's client of {@code location}. It makes no request until it is used. */
  BlobStore getBlobStore(BucketLocation location);

  Clock getClock();

  ClusterClock getClusterClock();

  Metrics getMetrics();

  /** Creates a component's loop. The other methods that create loops are for {@link Loop}. */
  default EventLoop createLoop(Loop loop) {
    return loop.createInstance(this, "");
  }

  /**
   * Creates a loop for work that scoring or failure detection waits for. An idle loop uses no CPU.
   */
  EventLoop createLoop(String name);

  /**
   * Creates a loop on the thread that does the I/O of {@link Endpoint.TrafficClass#SCORING}, so
   * that a message on that traffic class costs no hand-over between threads. Its tasks must not
   * block, on the disk either.
   */
  default EventLoop createScoringLoop(String name) {
    return createLoop(name);
  }

  /** Creates a loop that yields the CPU to the loops of {@link #createLoop}. */
  EventLoop createBackgroundLoop(String name);

  /**
   * Creates a loop whose failure leaves the node running. If a task throws, or allocates while the
   * heap is nearly full, the loop runs no further task, and calls {@code onFailure}, on any thread
   * and maybe twice.
   */
  IsolatedLoop createIsolatedLoop(String name, boolean background, Consumer<Throwable> onFailure);

  /**
   * Returns whether a disk call has been outstanding for {@link Disk#STALL_MILLIS}, or the disk is
   * marked as slow.
   */
  boolean isDiskStalled();

  /** Like {@link #isDiskStalled}, but false for a disk that is only slow. */
  boolean hasHungDiskCall();

  /**
   * Marks the disk as so much slower than the other zones' that they should do this node's work.
   */
  void setDiskSlow(boolean isSlow);

  /**
   * Creates a generator for use by one loop. Its values differ in every incarnation of the node.
   */
  RandomGenerator createRandom();

  /** Returns how many cores this node should plan for. */
  int getProcessorCount();

  /** Returns the heap size, which {@link labeljoin.core.limits.MemoryBudget} divides. */
  long getMemoryBytes();

  /**
   * Returns whether the cluster was just created and this node has never run: its empty disk lost
   * nothing.
   */
  boolean isFirstStart();

  /** Returns whether {@code recover-copy} has marked the node's data as a copy of a cluster's. */
  default boolean isCopy() {
    return getIdentityDisk().exists(COPY_MARKER);
  }

  Limits getLimits();

  /** Returns the budget of {@link #getDisk}, which all roles of the node share. */
  DiskBudget getDiskBudget();
}
