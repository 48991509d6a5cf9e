package labeljoin.server.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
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
import labeljoin.core.runtime.Metrics;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.server.peer.PeerNetwork;
import labeljoin.server.runtime.DiskWatchdog;
import labeljoin.server.runtime.FileDisk;
import labeljoin.server.runtime.NettyLoop;
import labeljoin.server.runtime.ThreadLoop;
import labeljoin.server.s3.S3BlobStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link NodeContext} of a real process. */
public final class ProcessContext implements NodeContext {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessContext.class);
  private static final int BROKEN_INVARIANT_EXIT_CODE = 70;
  private static final Clock SYSTEM_CLOCK =
      new Clock() {
        // The highest reading, since a delay between the two clocks lowers one.
        private final AtomicLong suspendedMillis = new AtomicLong();

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long getWallMicros() {
          return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        }

        // /proc/uptime has CLOCK_BOOTTIME, in seconds.
        @Override
        public long getSuspendedMillis() {
          try {
            String uptime = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
            long millis = (long) (Double.parseDouble(uptime) * 1000) - getMonotonicMillis();
            return suspendedMillis.accumulateAndGet(millis, Math::max);
          } catch (IOException | NumberFormatException e) {
            return suspendedMillis.get();
          }
        }
      };

  private final ClusterSpec cluster;
  private final NodeSpec self;
  private final Disk disk;
  private final Disk logDisk;
  private final boolean logDiskShared;
  private final Disk identityDisk;
  private final RuntimeStore runtimeStore;
  private final Network network;
  private final Metrics metrics;
  private final ClusterClock clusterClock;
  private final boolean firstStart;
  private final Limits limits = Limits.createDefault(Runtime.getRuntime().maxMemory());
  private final DiskBudget diskBudget;
  private final SecureRandom seeds = new SecureRandom();
  private final Map<BucketLocation, BlobStore> blobStores = new ConcurrentHashMap<>();
  private volatile boolean diskSlow;

  public ProcessContext(
      ClusterSpec cluster,
      NodeSpec self,
      Path identityDirectory,
      Path dataDirectory,
      @Nullable Path logDirectory,
      RuntimeStore runtimeStore,
      Network network,
      Metrics metrics,
      boolean firstStart) {
    this.cluster = cluster;
    this.self = self;
    this.runtimeStore = runtimeStore;
    this.network = network;
    this.metrics = metrics;
    this.firstStart = firstStart;
    diskBudget = new DiskBudget(limits, self.hasRole(Role.JOINER));
    disk = new FileDisk(dataDirectory, ProcessContext::halt);
    logDisk = logDirectory == null ? disk : new FileDisk(logDirectory, ProcessContext::halt);
    logDiskShared = logDirectory == null || isSameDevice(dataDirectory, logDirectory);
    identityDisk = new FileDisk(identityDirectory, ProcessContext::halt);
    clusterClock = new ClusterClock(SYSTEM_CLOCK, cluster);
  }

  /**
   * Makes an {@link OutOfMemoryError} that ends any thread, such as a library's, stop the process.
   */
  public static void haltOnUncaughtOutOfMemory() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof OutOfMemoryError) {
            halt(failure);
          }
          LOG.error("thread {} has ended", thread.getName(), failure);
        });
  }

  /** Stops the process at once, since after a broken invariant no further step can be trusted. */
  public static void halt(Throwable cause) {
    try {
      LOG.error("stopping the node", cause);
    } finally {
      Runtime.getRuntime().halt(BROKEN_INVARIANT_EXIT_CODE);
    }
  }

  @Override
  public ClusterSpec getCluster() {
    return cluster;
  }

  @Override
  public NodeSpec getSelf() {
    return self;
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
  public boolean isLogDiskShared() {
    return logDiskShared;
  }

  private static boolean isSameDevice(Path first, Path second) {
    try {
      return Files.getAttribute(first, "unix:dev").equals(Files.getAttribute(second, "unix:dev"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    return network;
  }

  @Override
  public BlobStore getBlobStore(BucketLocation location) {
    return blobStores.computeIfAbsent(location, _ -> new S3BlobStore(location));
  }

  @Override
  public Clock getClock() {
    return SYSTEM_CLOCK;
  }

  @Override
  public ClusterClock getClusterClock() {
    return clusterClock;
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public EventLoop createLoop(String name) {
    return new ThreadLoop(name, false, ProcessContext::halt);
  }

  @Override
  public EventLoop createScoringLoop(String name) {
    return network instanceof PeerNetwork peers
        ? new NettyLoop(peers.getScoringThread(), ProcessContext::halt)
        : createLoop(name);
  }

  @Override
  public EventLoop createBackgroundLoop(String name) {
    return new ThreadLoop(name, true, ProcessContext::halt);
  }

  @Override
  public IsolatedLoop createIsolatedLoop(
      String name, boolean background, Consumer<Throwable> onFailure) {
    return new ThreadLoop(name, background, /* limitsHeap= */ true, onFailure);
  }

  @Override
  public boolean isDiskStalled() {
    return diskSlow || hasHungDiskCall();
  }

  @Override
  public boolean hasHungDiskCall() {
    return DiskWatchdog.isAnyThreadStalled();
  }

  @Override
  public void setDiskSlow(boolean isSlow) {
    diskSlow = isSlow;
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom(seeds.nextLong());
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public Limits getLimits() {
    return limits;
  }

  @Override
  public DiskBudget getDiskBudget() {
    return diskBudget;
  }

  @Override
  public long getMemoryBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public boolean isFirstStart() {
    return firstStart;
  }
}
