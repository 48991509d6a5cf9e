package labeljoin.workload.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import labeljoin.adminclient.Endpoints;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.History;
import org.jspecify.annotations.Nullable;

/**
 * Scores one payment a message, over many connections. Each thread is one {@link ScoreDispatcher}.
 */
public final class SingleCallClient implements ScoreClient {
  /**
   * The client's limits.
   *
   * @param connectionCount of all threads, to all scorers
   * @param independent whether each request takes a random connection and a write of its own, as
   *     those of separate callers do
   * @param pipelineDepth the requests that one connection carries at once; 1 is what most HTTP
   *     clients do
   * @param hedgeDelay the least time without a reply after which a request also goes to a second
   *     scorer
   * @param timeout after this long, a request fails
   * @param duplicateShare the share of requests that also go, at once, to the scorer whose URL
   *     follows that of their own
   */
  public record Settings(
      Protocol protocol,
      int threadCount,
      int connectionCount,
      boolean independent,
      int pipelineDepth,
      Duration hedgeDelay,
      Duration timeout,
      double duplicateShare) {
    private static final int MIN_CONNECTION_COUNT = 300;
    private static final int GATEWAY_DEPTH = 256;
    private static final Duration LIVE_TIMEOUT = Duration.ofSeconds(5);

    /** Returns settings for open-loop load of {@code rate} requests a second. */
    public static Settings forRate(double rate, Duration hedgeDelay) {
      int threadCount = (int) Math.ceil(rate / 15_000);
      // Little's law: enough connections for a latency of 20 ms with one scorer in three down.
      double connectionCount = rate * 0.02 * 1.5;
      return new Settings(
          Protocol.HTTP,
          threadCount,
          Math.max(MIN_CONNECTION_COUNT * threadCount, (int) connectionCount),
          false,
          1,
          hedgeDelay,
          LIVE_TIMEOUT,
          0);
    }

    /**
     * Returns settings for {@code connectionCount} gateways. Evenly spaced requests that take
     * random connections are close to a Poisson process on each.
     */
    public static Settings forGateways(
        Protocol protocol,
        double rate,
        int connectionCount,
        Duration hedgeDelay,
        double duplicateShare) {
      int threadCount =
          Math.clamp(
              (int) Math.ceil(Math.min(rate / 20_000, 2 + rate / 40_000)),
              1,
              Math.max(1, connectionCount / 3));
      return new Settings(
          protocol,
          threadCount,
          connectionCount,
          true,
          GATEWAY_DEPTH,
          hedgeDelay,
          LIVE_TIMEOUT,
          duplicateShare);
    }

    /** Returns settings for closed-loop load, where latency does not matter. */
    public static Settings forThroughput(int threadCount) {
      return new Settings(
          Protocol.HTTP,
          threadCount,
          12 * threadCount,
          false,
          512,
          Duration.ofSeconds(10),
          Duration.ofMinutes(2),
          0);
    }
  }

  private final EventLoopGroup group;
  private final List<ScoreDispatcher> dispatchers = new ArrayList<>();

  /** Records every transmission in {@code history}, unless that is null. */
  public SingleCallClient(Endpoints endpoints, Settings settings, @Nullable History history) {
    group =
        new MultiThreadIoEventLoopGroup(
            settings.threadCount(),
            new DefaultThreadFactory("score-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    group.forEach(
        loop ->
            dispatchers.add(
                new ScoreDispatcher(
                    (EventLoop) loop, dispatchers.size(), endpoints, settings, history)));
    dispatchers.forEach(ScoreDispatcher::start);
  }

  @Override
  public CompletableFuture<ScoreReply> score(ScoreRequest request) {
    return score(request, null);
  }

  /** Names {@code modelVersion} in the request, unless it is null. */
  public CompletableFuture<ScoreReply> score(ScoreRequest request, @Nullable Integer modelVersion) {
    return dispatchers
        .get(ThreadLocalRandom.current().nextInt(dispatchers.size()))
        .submit(request, modelVersion);
  }

  @Override
  public Statistics getStatistics() {
    return new Statistics(
        dispatchers.stream().mapToLong(dispatcher -> dispatcher.requestCount.sum()).sum(),
        dispatchers.stream().mapToLong(dispatcher -> dispatcher.hedgedCount.sum()).sum(),
        dispatchers.stream().mapToLong(dispatcher -> dispatcher.retriedCount.sum()).sum());
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
