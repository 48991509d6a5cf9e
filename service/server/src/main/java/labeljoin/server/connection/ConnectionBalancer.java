package labeljoin.server.connection;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.connection.MovePlanner.Placement;
import labeljoin.server.runtime.ThreadPriorities;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the busy client connections on as many event loops as their load needs; see {@link
 * ActiveLoopCount}. A new connection starts on any loop, and an idle one stays there. Thread-safe.
 */
public final class ConnectionBalancer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionBalancer.class);
  private static final long SAMPLE_MILLIS = 100;
  private static final int SAMPLES_PER_PLAN = 10;

  /** Bounds the time that one round of moves takes from the loops. */
  private static final int MAX_MOVE_COUNT = 256;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final List<EventLoop> loops = new ArrayList<>();

  /** The value is the connection's count of input bytes at the last plan. */
  private final Map<LoopBinding, Integer> connections = new ConcurrentHashMap<>();

  private final CountDownLatch closing = new CountDownLatch(1);
  private volatile @Nullable Thread thread;

  /** It moves nothing by itself before {@link #start}. */
  public ConnectionBalancer(EventLoopGroup group) {
    group.forEach(loop -> loops.add((EventLoop) loop));
  }

  public void start() {
    if (loops.size() > 1) {
      thread =
          Thread.ofPlatform()
              .name("balancer")
              .daemon()
              .start(OutOfMemoryGuard.guardTask(this::runUntilClosed));
    }
  }

  /** Waits for the moves in progress, so that any thread may then use the channels. */
  @Override
  public void close() {
    closing.countDown();
    Thread running = thread;
    try {
      if (running != null) {
        running.join(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Spreads the connections that had input since the last call over the first {@code activeCount}
   * loops. Returns the number that have moved. Only one thread may call it.
   *
   * @param isUrgent see {@link LoopBinding#moveTo}
   */
  public int spreadConnections(int activeCount, boolean isUrgent) {
    List<Placement<LoopBinding>> placements = new ArrayList<>();
    connections.forEach(
        (connection, earlierByteCount) -> {
          int byteCount = connection.getInputByteCount();
          int loopIndex = loops.indexOf(connection.getLoop());
          if (byteCount != earlierByteCount && loopIndex >= 0) {
            connections.replace(connection, byteCount);
            long weight = Integer.toUnsignedLong(byteCount - earlierByteCount);
            placements.add(new Placement<>(connection, loopIndex, weight));
          }
        });
    List<CompletableFuture<Boolean>> moves =
        MovePlanner.planMoves(placements, loops.size(), activeCount).stream()
            .limit(MAX_MOVE_COUNT)
            .map(move -> move.connection().moveTo(loops.get(move.loopIndex()), isUrgent))
            .toList();
    return (int) moves.stream().filter(CompletableFuture::join).count();
  }

  /** Calls {@link LoopBinding.Handler#drain} of each connection; returns whether none is open. */
  public boolean drainConnections() {
    connections.keySet().forEach(LoopBinding::drain);
    return connections.isEmpty();
  }

  void addConnection(LoopBinding connection) {
    connections.put(connection, 0);
  }

  void removeConnection(LoopBinding connection) {
    connections.remove(connection);
  }

  private void runUntilClosed() {
    ThreadPriorities.markInteractive();
    try {
      long[] threadIds = new long[loops.size()];
      for (int index = 0; index < threadIds.length; index++) {
        threadIds[index] = loops.get(index).submit(() -> Thread.currentThread().threadId()).get();
      }
      balanceUntilClosed(threadIds);
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("the balancer of the client connections has stopped", e);
    }
  }

  private void balanceUntilClosed(long[] threadIds) throws InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    ActiveLoopCount policy = new ActiveLoopCount(loops.size());
    long[] cpuNanos = new long[threadIds.length];
    long sampleNanos = System.nanoTime();
    int activeCount = loops.size();
    int unplannedCount = 0;
    while (!closing.await(SAMPLE_MILLIS, TimeUnit.MILLISECONDS)) {
      long intervalNanos = System.nanoTime() - sampleNanos;
      sampleNanos += intervalNanos;
      double totalLoad = 0;
      double maxLoad = 0;
      for (int index = 0; index < threadIds.length; index++) {
        long usedNanos = threads.getThreadCpuTime(threadIds[index]) - cpuNanos[index];
        cpuNanos[index] += usedNanos;
        totalLoad += (double) usedNanos / intervalNanos;
        maxLoad = Math.max(maxLoad, (double) usedNanos / intervalNanos);
      }
      int earlierCount = activeCount;
      activeCount = policy.addSample(totalLoad);
      boolean isUrgent = maxLoad > ActiveLoopCount.MAX_LOAD;
      if (totalLoad >= ActiveLoopCount.MIN_LOAD
          && (isUrgent || activeCount != earlierCount || ++unplannedCount >= SAMPLES_PER_PLAN)) {
        int movedCount = spreadConnections(activeCount, isUrgent || activeCount > earlierCount);
        if (activeCount != earlierCount) {
          LOGGER.info(
              "{} of {} client threads serve a load of {}% of a core; {} connections have moved",
              activeCount, loops.size(), Math.round(100 * totalLoad), movedCount);
        }
        unplannedCount = movedCount > MAX_MOVE_COUNT / 2 ? SAMPLES_PER_PLAN : 0;
      }
    }
  }
}
