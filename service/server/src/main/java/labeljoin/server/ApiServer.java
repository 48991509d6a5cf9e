package labeljoin.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.NodeContext;
import labeljoin.node.NodeServices;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.grpc.GrpcApi;
import labeljoin.server.http.HttpApi;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.warmup.WarmUp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's public listeners: HTTP on every node, and gRPC on a scorer. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);

  /**
   * If this property is false, a scorer reports ready without a warm-up. That saves a few CPU
   * seconds per start, for tests and for hundreds of nodes on one machine; see
   * journal/decisions/api-warm-up.md.
   */
  private static final String WARM_UP_PROPERTY = "labeljoin.warmup";

  /** Bounds the wait for the calls that crossed a GOAWAY, and that for the workers. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(1);

  /** Bounds the wait for the last replies, and for the clients to close their connections. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final ExecutorService workers =
      Executors.newThreadPerTaskExecutor(
          task ->
              Thread.ofVirtual().name("api-worker").unstarted(OutOfMemoryGuard.guardTask(task)));

  /** Run in reverse order of registration. */
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

  private final NodeSpec self;
  private final ServerResources resources;
  private @Nullable GrpcApi grpcApi;

  private ApiServer(NodeSpec self, ServerResources resources) {
    this.self = self;
    this.resources = resources;
    CounterWithCallback.builder()
        .name("process_cpu_seconds_total")
        .help("User and system CPU time of this process.")
        .callback(callback -> callback.call(getProcessCpuSeconds()))
        .register(resources.registry());
  }

  /** Serves the whole API of a scorer. It reports ready once its scoring path is warm. */
  public static ApiServer start(NodeServices services, ServerResources resources) {
    boolean warmsUp = Boolean.parseBoolean(System.getProperty(WARM_UP_PROPERTY, "true"));
    return start(services, resources, HttpApi.DEFAULT_REQUEST_TIMEOUT, warmsUp);
  }

  static ApiServer start(
      NodeServices services, ServerResources resources, Duration requestTimeout, boolean warmsUp) {
    ApiServer server = new ApiServer(services.context().getSelf(), resources);
    ScorerApi api = new ScorerApi(services, resources.tls() != null);
    BatchScorers batchScorers = new BatchScorers(api.scoring, resources.clientThreads());
    server.bindGrpc(api, batchScorers, requestTimeout);
    if (!warmsUp) {
      api.markWarm();
    }
    server.closeActions.push(server::drainConnections);
    server.bindHttp(
        HttpApi.createForScorer(api, batchScorers, resources, requestTimeout, server.workers));
    server.closeActions.push(resources.balancer()::close);
    resources.balancer().start();
    if (warmsUp) {
      Thread.ofPlatform().name("warm-up-driver").daemon().start(() -> runWarmUp(api));
    }
    return server;
  }

  /**
   * Serves {@code /healthz}, {@code /readyz} and {@code /metrics} on a node that does not score.
   */
  public static ApiServer startWithoutScoring(NodeContext context, ServerResources resources) {
    ApiServer server = new ApiServer(context.getSelf(), resources);
    server.bindHttp(HttpApi.createWithoutScoring(context, resources, server.workers));
    return server;
  }

  /** Answers the open requests, for a bounded time, and stops listening. */
  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
    workers.shutdown();
    try {
      workers.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    workers.shutdownNow();
  }

  private void bindHttp(HttpApi api) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(resources.clientThreads())
            .channel(NettyThreads.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .handler(api.createConnectionLimit())
            .childHandler(api)
            .bind(resources.bindHost(), self.getHttpPort())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen for HTTP on " + resources.bindHost() + ":" + self.getHttpPort(),
          new IOException(bound.cause()));
    }
    closeActions.push(() -> bound.channel().close().awaitUninterruptibly());
  }

  private void bindGrpc(ScorerApi api, BatchScorers batchScorers, Duration requestTimeout) {
    InetSocketAddress address = new InetSocketAddress(resources.bindHost(), self.getGrpcPort());
    GrpcApi server =
        GrpcApi.start(
            api,
            batchScorers,
            resources,
            NettyThreads.getServerChannelType(),
            address,
            requestTimeout,
            workers);
    closeActions.push(server::close);
    grpcApi = server;
  }

  GrpcApi getGrpcApi() {
    return Objects.requireNonNull(grpcApi, "only a scorer serves gRPC");
  }

  /** A failed warm-up costs latency at first, which is better than a scorer that is never ready. */
  private static void runWarmUp(ScorerApi api) {
    FutureTask<Integer> scoringWarmUp = new FutureTask<>(() -> WarmUp.run(api));
    Thread.ofPlatform().name("warm-up-client").daemon().start(scoringWarmUp);
    try {
      WarmUp.exerciseLog(api.services.log());
      scoringWarmUp.get();
    } catch (InterruptedException | ExecutionException | RuntimeException failure) {
      LOGGER.error("the warm-up failed", failure);
    }
    api.markWarm();
  }

  /** Each request that was stored gets its reply before its connection ends. */
  private void drainConnections() {
    GrpcApi grpc = getGrpcApi();
    grpc.beginShutdown();
    waitUntil(grpc::hasReadAllRequests, SHUTDOWN_TIMEOUT);
    waitUntil(resources.balancer()::drainConnections, DRAIN_TIMEOUT);
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL.toNanos());
    }
  }

  private static double getProcessCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }
}
