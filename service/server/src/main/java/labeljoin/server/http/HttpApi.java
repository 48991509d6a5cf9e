package labeljoin.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import labeljoin.core.runtime.NodeContext;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.api.AccessCheck.Kind;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ConnectionLimit;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.connection.ConnectionBalancer;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.connection.TlsHandlers;
import labeljoin.server.security.Credentials;
import org.jspecify.annotations.Nullable;

/** Installs the HTTP API on each accepted channel. */
public final class HttpApi extends ChannelInitializer<Channel> {
  /** How long a request may take to arrive. */
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** The connections may take half of the process's file descriptors. */
  private static final int DESCRIPTOR_DIVISOR = 2;

  private static final String ADMIN_PREFIX = "/v1/admin/";

  /** The POST calls below {@link #ADMIN_PREFIX} that only read. */
  private static final Set<String> ADMIN_READS =
      Set.of(ADMIN_PREFIX + "backup/{call}", ADMIN_PREFIX + "models/{version}/reproduce");

  private static final Set<String> DATA_WRITES = Set.of("/v1/labels", "/v1/aliases");

  private final List<Route> routes;
  private final Router router;
  private final HttpLimits limits;
  private final int maxConnectionCount;
  private final Executor workers;
  private final @Nullable Supplier<SslContext> tls;
  private final @Nullable BatchScorers batchScorers;
  private final Map<BatchScorer, ScoreHandler> scoreHandlers = new ConcurrentHashMap<>();
  private final ConnectionBalancer balancer;

  private HttpApi(
      NodeContext context,
      MemoryPool memory,
      List<Route> routes,
      @Nullable BatchScorers batchScorers,
      ServerResources resources,
      Duration requestTimeout,
      Executor workers) {
    this.routes = routes;
    this.batchScorers = batchScorers;
    this.workers = workers;
    balancer = resources.balancer();
    tls = resources.tls() == null ? null : resources.tls().deriveValue(HttpApi::createTlsContext);
    limits = new HttpLimits(memory, requestTimeout);
    maxConnectionCount = Math.clamp(context.getMemoryBytes() / (128 << 10), 1024, 32_768);
    router = new Router(routes, resources.authorizer(), context.getSelf());
  }

  /** Serves every call. {@code workers} runs each one other than scoring; its tasks block. */
  public static HttpApi createForScorer(
      ScorerApi api,
      BatchScorers batchScorers,
      ServerResources resources,
      Duration requestTimeout,
      Executor workers) {
    List<Route> routes = new ArrayList<>(List.of(ScoreHandler.ROUTE));
    routes.addAll(new DataRoutes(api).getRoutes());
    routes.addAll(new ModelRoutes(api).getRoutes());
    routes.add(QualityRoute.createRoute(api.quality));
    routes.addAll(new AdminRoutes(api).getRoutes());

    routes.add(new TrafficRoute(api.services, resources.registry()).getRoute());
    routes.addAll(
        NodeRoutes.createRoutes(
            resources.registry(),
            () -> {
              resources.authorizer().checkReady();
              api.checkReady();
            }));
    routes.addAll(PageRoutes.createRoutes());
    routes.replaceAll(route -> route.handler() == null ? route : addChecks(api, route));
    return new HttpApi(
        api.services.context(),
        api.scoring.memory,
        routes,
        batchScorers,
        resources,
        requestTimeout,
        workers);
  }

  private static Kind getKind(Route route) {
    String path = route.path();
    if (route.scope().equals(Route.PUBLIC)
        || route.scope().equals(Route.OPTIONAL_TOKEN)
        || path.equals("/v1/status")) {
      return Kind.STATUS;
    }
    boolean isCommand =
        route.method().equals(HttpMethod.POST)
            && path.startsWith(ADMIN_PREFIX)
            && !ADMIN_READS.contains(path);
    return isCommand || DATA_WRITES.contains(path) ? Kind.WRITE : Kind.READ;
  }

  private static Route addChecks(ScorerApi api, Route route) {
    Kind kind = getKind(route);
    return new Route(
        route.method(),
        route.path(),
        route.scope(),
        request -> runCheckedCall(api, route, kind, request));
  }

  private static Reply runCheckedCall(ScorerApi api, Route route, Kind kind, Request request) {
    AtomicReference<@Nullable Reply> opened = new AtomicReference<>();
    try {
      Reply reply =
          api.access.runCall(
              request.grant,
              kind,
              () -> {
                if (route.path().startsWith(ADMIN_PREFIX)) {
                  // An outdated scorer would check a command against an earlier schema.
                  Blocking.await(api.services.state().syncWithPeers());
                  request
                      .createGuard()
                      .checkDeadline(api.services.context().getClusterClock().getEventTime());
                }
                Reply result = Objects.requireNonNull(route.handler()).apply(request);
                opened.set(result);
                return result;
              });
      return reply instanceof Reply.Streamed streamed
          ? streamed.withCheck(() -> api.access.confirmGrant(request.grant))
          : reply;
    } catch (RuntimeException failure) {
      if (opened.get() instanceof Reply.Streamed streamed) {
        streamed.chunks().close();
      }
      throw failure;
    }
  }

  /** Serves {@code /healthz}, {@code /readyz} and {@code /metrics}. */
  public static HttpApi createWithoutScoring(
      NodeContext context, ServerResources resources, Executor workers) {
    List<Route> routes = NodeRoutes.createRoutes(resources.registry(), () -> {});
    return new HttpApi(
        context,
        new MemoryPool(context.getMemoryBytes()),
        routes,
        null,
        resources,
        DEFAULT_REQUEST_TIMEOUT,
        workers);
  }

  /** Serves {@code /v1/score} alone, for an in-process channel. */
  public static HttpApi createForWarmUp(
      NodeContext context, BatchScorers batchScorers, ServerResources resources) {
    return new HttpApi(
        context,
        new MemoryPool(context.getMemoryBytes()),
        List.of(ScoreHandler.ROUTE),
        batchScorers,
        resources,
        DEFAULT_REQUEST_TIMEOUT,
        Runnable::run);
  }

  /** Returns the handler of the listening channel. */
  public ConnectionLimit createConnectionLimit() {
    return new ConnectionLimit(maxConnectionCount, DESCRIPTOR_DIVISOR);
  }

  /** Returns the method and path of every call, such as {@code GET /v1/cuts/{cut}}. */
  public List<String> listCalls() {
    return routes.stream().map(route -> route.method() + " " + route.path()).toList();
  }

  @Override
  protected void initChannel(Channel channel) {
    if (tls != null) {
      channel
          .pipeline()
          .addLast(new CloseNotifyDelay(), TlsHandlers.createHandler(tls.get(), channel.alloc()));
    }
    HttpConnection connection =
        new HttpConnection(
            channel, balancer, router, limits, workers, this::findCurrentScoreHandler);
    channel.pipeline().addLast(connection.getReader(), connection);
  }

  private @Nullable ScoreHandler findCurrentScoreHandler() {
    return batchScorers == null
        ? null
        : scoreHandlers.computeIfAbsent(batchScorers.getCurrentScorer(), ScoreHandler::new);
  }

  private static SslContext createTlsContext(Credentials credentials) throws IOException {
    return SslContextBuilder.forServer(credentials.key(), credentials.chain()).build();
  }
}
