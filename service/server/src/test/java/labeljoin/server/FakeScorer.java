package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RuntimeStore;
import labeljoin.node.NodeServices;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.runtime.PrometheusMetrics;
import labeljoin.server.security.Authorizer;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.Polling;
import labeljoin.testkit.Simulator;

/** A real {@link ApiServer} on free loopback ports, in front of {@link FakeComponents}. */
final class FakeScorer implements AutoCloseable {
  static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features:
            - {name: amount, type: float32}
            - {name: ratio, type: float64}
            - {name: count, type: int64}
            - {name: online, type: bool}
            - {name: country, type: string}
          label_sources:
            - {name: customer, partitions: 2}
            - {name: issuer, partitions: 1}
          windows: [1h, 1d]
          retention: 30d
          dedupe_window: 24h
          training: {interval: 15m, completeness_threshold: 0.98}
          """);
  static final Schema SCHEMA = CONFIG.initialSchema();
  static final ObjectMapper JSON = new ObjectMapper();

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Small, so that a test can reach the limits that depend on the heap. */
  private static final long TEST_MEMORY_BYTES = 32 << 20;

  record Response(int status, String body, java.net.http.HttpHeaders headers) {
    JsonNode getJson() {
      try {
        return JSON.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void assertError(int expectedStatus, String messagePart) {
      assertThat(status).as(body).isEqualTo(expectedStatus);
      assertThat(getJson().at("/error/code").asText()).isNotEmpty();
      assertThat(getJson().at("/error/message").asText()).contains(messagePart);
    }
  }

  final FakeComponents.FakeLog log = new FakeComponents.FakeLog();
  final FakeClusterState state = FakeClusterState.withUnavailableController();
  final FakeComponents.FakeCuts cuts = new FakeComponents.FakeCuts();
  final FakeComponents.FakeJoin join = new FakeComponents.FakeJoin(log);
  final FakeComponents.FakeModels models = new FakeComponents.FakeModels(join);
  final EventLoopGroup thread;
  final NodeSpec self;
  final NodeServices services;
  final ServerResources resources;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  final ApiServer server;

  FakeScorer() {
    this(createSpec(), Authorizer.DISABLED, Duration.ofSeconds(30));
  }

  FakeScorer(NodeSpec self, Authorizer authorizer, Duration requestTimeout) {
    this(self, authorizer, requestTimeout, TEST_MEMORY_BYTES);
  }

  FakeScorer(NodeSpec self, Authorizer authorizer, Duration requestTimeout, long memoryBytes) {
    this(self, authorizer, requestTimeout, memoryBytes, null, 1, UnaryOperator.identity());
  }

  /** Calls the other nodes through {@code network}. */
  FakeScorer(Network network) {
    this(
        createSpec(),
        Authorizer.DISABLED,
        Duration.ofSeconds(30),
        TEST_MEMORY_BYTES,
        network,
        1,
        UnaryOperator.identity());
  }

  FakeScorer(int threadCount) {
    this(
        createSpec(),
        Authorizer.DISABLED,
        Duration.ofSeconds(30),
        TEST_MEMORY_BYTES,
        null,
        threadCount,
        UnaryOperator.identity());
  }

  /** The server uses the components that {@code decorator} returns. */
  FakeScorer(Authorizer authorizer, UnaryOperator<NodeServices> decorator) {
    this(createSpec(), authorizer, Duration.ofSeconds(30), TEST_MEMORY_BYTES, null, 1, decorator);
  }

  private FakeScorer(
      NodeSpec self,
      Authorizer authorizer,
      Duration requestTimeout,
      long memoryBytes,
      Network network,
      int threadCount,
      UnaryOperator<NodeServices> decorator) {
    this.self = self;
    thread = NettyThreads.createGroup("test-client", threadCount);
    setMembers(List.of(self));
    state.setValue(StateKeys.SCHEMA, SCHEMA);
    state.setValue(StateKeys.HEALTH, Health.GOOD);
    state.setValue(StateKeys.JOIN_PROGRESS, new JoinProgress(5, 3, 7, 11, 13));
    services =
        decorator.apply(
            new NodeServices(
                createContext(self, memoryBytes, network),
                state,
                log,
                cuts,
                join,
                models,
                null,
                null));
    resources = new ServerResources(thread, registry, null, authorizer, "127.0.0.1");
    server = ApiServer.start(services, resources, requestTimeout, false);
  }

  static NodeSpec createSpec() {
    int port = LoopbackPorts.reserveBasePort(1);
    return new NodeSpec("n" + port, "a", List.of(Role.SCORER), "127.0.0.1", port);
  }

  void setMembers(List<NodeSpec> specs) {
    state.setValue(
        StateKeys.MEMBERSHIP,
        new Membership(
            specs.stream().map(spec -> new Membership.Member(spec, true, false, 1)).toList()));
  }

  String getGrpcAddress() {
    return "127.0.0.1:" + self.getGrpcPort();
  }

  PredictionRecord getLastRecord() {
    return new PredictionRecord(SCHEMA).decode(log.records.getLast());
  }

  static String createBody(String requestId, String eventTime, String features) {
    return "{\"request_id\":\"%s\",\"event_time\":\"%s\",\"merchant_id\":\"m\",\"features\":{%s}}"
        .formatted(requestId, eventTime, features);
  }

  Response score(String requestId, String features) {
    return post("/v1/score", createBody(requestId, Instant.now().toString(), features));
  }

  Response get(String path, String... headers) {
    return send(createRequest(path, headers).GET());
  }

  Response post(String path, String body, String... headers) {
    return send(createRequest(path, headers).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  HttpRequest.Builder createRequest(String path, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + self.getHttpPort() + path))
            .timeout(Duration.ofSeconds(60));
    return headers.length == 0 ? request : request.headers(headers);
  }

  static Response send(HttpRequest.Builder request) {
    try {
      HttpResponse<String> response =
          HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Response(response.statusCode(), response.body(), response.headers());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    Polling.waitUntil(description, Duration.ofSeconds(30), condition::getAsBoolean);
  }

  /**
   * Waits until {@code counter} has stopped rising, and returns its value. A stall ends the wait
   * early, so assert only an upper bound after it.
   */
  static int waitUntilStable(AtomicInteger counter) {
    int previous;
    do {
      previous = counter.get();
      LockSupport.parkNanos(400_000_000);
    } while (previous == 0 || counter.get() != previous);
    return previous;
  }

  @Override
  public void close() {
    server.close();
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private NodeContext createContext(NodeSpec self, long memoryBytes, Network network) {
    ClusterSpec cluster =
        new ClusterSpec("test", 1, System.currentTimeMillis(), CONFIG, List.of(self));
    NodeContext real =
        new ProcessContext(
            cluster,
            self,
            Path.of("target"),
            Path.of("target"),
            null,
            RuntimeStore.createInMemory(),
            network != null
                ? network
                : new Simulator(0, cluster).getMachine(self.id()).start().getNetwork(),
            new PrometheusMetrics(registry),
            true);
    long offsetMillis = real.getClock().getWallMillis() - real.getClock().getMonotonicMillis();
    real.getClusterClock().getStepVerifier().addEvidence(offsetMillis, /* isContinuous= */ true);
    real.getClusterClock().setReference(offsetMillis, true);
    return (NodeContext)
        java.lang.reflect.Proxy.newProxyInstance(
            NodeContext.class.getClassLoader(),
            new Class<?>[] {NodeContext.class},
            (_, method, arguments) ->
                method.getName().equals("getMemoryBytes")
                    ? memoryBytes
                    : method.invoke(real, arguments));
  }
}
