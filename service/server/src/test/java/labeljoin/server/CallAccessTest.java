package labeljoin.server;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.handler.codec.http2.Http2Settings;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.ExplanationRequest;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.ScoreTotals;
import labeljoin.core.model.ServedModels;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.NodeServices;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.HttpApi;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Takes the calls of HTTP and gRPC from the servers, so that a new one gets the same checks. */
@Timeout(120)
class CallAccessTest {
  private static final String TOKEN_HASH = Authorizer.hashToken("secret");
  private static final Tokens TOKENS =
      Tokens.createInitial(Map.of(TOKEN_HASH, List.of(Authorizer.ADMIN)));
  private static final String ADMIN = "POST /v1/admin/";

  /** Scoring must not wait for a peer, and an operator needs the status in an outage. */
  private static final Set<String> UNCONFIRMED_CALLS =
      Set.of("POST /v1/score", "GET /v1/status", "Score", "ScoreBatches", "GetStatus", "Discover");

  private static final Set<String> DATA_WRITES =
      Set.of("POST /v1/labels", "POST /v1/aliases", "SendLabels", "SendAliases", "ImportPayments");

  private static final Set<String> ADMIN_READS =
      Set.of(ADMIN + "backup/{call}", ADMIN + "models/{version}/reproduce");

  /** What a command may ask the controller without its guard. */
  private static final Set<String> READ_ENDPOINTS =
      Set.of("training.read-candidates", "training.read-versions");

  /** The default is an empty object. */
  private static final Map<String, String> BODIES =
      Map.ofEntries(
          entry("POST /v1/labels", "{\"source\":\"issuer\",\"labels\":[]}"),
          entry("POST /v1/aliases", "{\"aliases\":[{\"alias\":\"b\",\"request_id\":\"a\"}]}"),
          entry(ADMIN + "features", "{\"name\":\"age\",\"type\":\"int64\"}"),
          entry(ADMIN + "policy", "{\"decline_rate\":0.1}"),
          entry(ADMIN + "sources", "{\"name\":\"other\"}"),
          entry(ADMIN + "windows", "{\"window\":\"2h\"}"),
          entry(ADMIN + "retention", "{\"retention\":\"40d\"}"),
          entry(ADMIN + "sources/{name}/resize", "{\"partitions\":3}"),
          entry(ADMIN + "nodes/{id}/replace", "{\"host\":\"other\"}"),
          entry(
              ADMIN + "tokens/{name}/add",
              "{\"sha256\":\"" + "a".repeat(64) + "\",\"scopes\":[\"read\"]}"),
          entry(ADMIN + "cold-storage/enable", "{\"url\":\"s3://bucket/cold\"}"),
          entry(ADMIN + "erasures", "{\"request_ids\":[\"a\"]}"),
          entry(
              ADMIN + "models/import",
              "tree\nobjective=binary sigmoid:1\nfeature_names=amount\nTree=0\nnum_leaves=1\nleaf_value=0\nend of trees\n"));

  private record Call(String endpointName, Object request) {}

  private final List<Call> controllerCalls = new CopyOnWriteArrayList<>();

  /** The scorer learns of a revocation only by asking its peers. */
  private volatile Tokens knownTokens = TOKENS;

  private volatile boolean isRevoked;
  private volatile boolean revokesOnAccess;
  private volatile boolean revokesAfterSync;

  private final FakeScorer scorer =
      new FakeScorer(new Authorizer(() -> knownTokens, null), this::observeServices);

  @BeforeEach
  void scorePayment() {
    scorer.state.setValue(StateKeys.PROTOCOL_VERSION, ProtocolVersions.RELEASE_0_4_1);
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    assertThat(scorer.post("/v1/score", body, "Authorization", "Bearer secret").status())
        .isEqualTo(200);
  }

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void aScorerThatMissedTheRevocationRefusesEveryCall() throws Exception {
    for (String call : listCalls()) {
      knownTokens = TOKENS;
      isRevoked = true;

      assertThat(isUnauthenticated(call)).as(call).isEqualTo(!UNCONFIRMED_CALLS.contains(call));
    }
    assertThat(controllerCalls).isEmpty();
    assertThat(scorer.log.labelAppends).isEmpty();
    assertThat(scorer.log.aliases).isEmpty();
  }

  @Test
  void noReadThatWaitedAcrossTheRevocationIsAnswered() throws Exception {
    revokesOnAccess = true;
    int checkedCount = 0;
    for (String call : listCalls()) {
      if (UNCONFIRMED_CALLS.contains(call) || DATA_WRITES.contains(call) || isCommand(call)) {
        continue;
      }
      knownTokens = TOKENS;
      isRevoked = false;

      boolean isRefused = isUnauthenticated(call);

      assertThat(isRefused).as(call).isEqualTo(isRevoked);
      checkedCount += isRefused ? 1 : 0;
    }
    assertThat(checkedCount).isGreaterThan(20);
  }

  @Test
  void aBatchThatWaitedAcrossTheRevocationIsNotLogged() throws Exception {
    revokesAfterSync = true;
    for (String call :
        List.of("POST /v1/labels", "POST /v1/aliases", "SendLabels", "SendAliases")) {
      knownTokens = TOKENS;
      isRevoked = false;

      assertThat(isUnauthenticated(call)).as(call).isTrue();
    }
    assertThat(scorer.log.labelAppends).isEmpty();
    assertThat(scorer.log.aliases).isEmpty();
  }

  @Test
  void noCallBelowAdminStartsAfterItsDeadline() {
    for (String call : listCalls()) {
      if (call.contains(" /v1/admin/")) {
        sendHttpCall(call, "&deadline=" + Instant.now().minusSeconds(1))
            .assertError(503, "deadline");
      }
    }
    assertThat(controllerCalls).isEmpty();
  }

  /** {@code nodes confirm} calls the node itself. */
  @Test
  void everyCommandPassesItsDeadlineAndTokenToTheController() {
    long deadline = System.currentTimeMillis() + 600_000;
    for (String call : listCalls()) {
      if (!isCommand(call) || call.equals(ADMIN + "nodes/{id}/confirm")) {
        continue;
      }
      controllerCalls.clear();

      FakeScorer.Response response =
          sendHttpCall(call, "&deadline=" + Instant.ofEpochMilli(deadline));

      assertThat(controllerCalls)
          .as("%s: %s", call, response.body())
          .isNotEmpty()
          .filteredOn(sent -> !READ_ENDPOINTS.contains(sent.endpointName()))
          .allMatch(
              sent ->
                  sent.request() instanceof TimedCommand command
                      && command.getGuard().equals(new CommandGuard(deadline, TOKEN_HASH)));
    }
  }

  private static boolean isCommand(String call) {
    return call.startsWith(ADMIN) && !ADMIN_READS.contains(call);
  }

  /** Omits the pages, the health checks and the metrics, which are not below {@code /v1}. */
  private List<String> listCalls() {
    ScorerApi api = new ScorerApi(scorer.services, false);
    HttpApi http =
        HttpApi.createForScorer(
            api,
            new BatchScorers(api.scoring, scorer.thread),
            scorer.resources,
            Duration.ofSeconds(1),
            Runnable::run);
    return Stream.concat(
            http.listCalls().stream().filter(call -> call.contains(" /v1/")),
            LabeljoinGrpc.getServiceDescriptor().getMethods().stream()
                .map(method -> method.getBareMethodName()))
        .toList();
  }

  private boolean isUnauthenticated(String call) throws Exception {
    if (call.contains(" ")) {
      return sendHttpCall(call, "").status() == 401;
    }
    byte[] message =
        switch (call) {
          case "SendLabels" -> LabelBatch.newBuilder().setSource("issuer").build().toByteArray();
          case "ReadExamples" -> ExamplesRequest.newBuilder().setWindow("1h").build().toByteArray();
          case "ExplainPrediction" ->
              ExplanationRequest.newBuilder().setRequestId("a").build().toByteArray();
          default -> new byte[0];
        };
    try (var connection = new RawGrpcConnection(scorer, new Http2Settings())) {
      connection
          .addHeaders(1, call, "authorization", "Bearer secret")
          .addData(1, RawGrpcConnection.frameMessage(message), true)
          .flush();
      RawGrpcConnection.Response response = connection.readResponse(1, 16_384);
      return response.getCode() == Status.Code.UNAUTHENTICATED && response.data().length == 0;
    }
  }

  private FakeScorer.Response sendHttpCall(String call, String query) {
    String path =
        call.substring(call.indexOf(' ') + 1)
                .replace("{request_id}", "a")
                .replace("{name}", "issuer")
                .replace("{call}", "constants")
                .replace("{entry}", "1-" + "0".repeat(16))
                .replaceAll("\\{\\w+}", "2")
            + (call.contains("/examples")
                ? "?window=1h"
                : call.contains("/import") ? "?force=true" : query.isEmpty() ? "" : "?")
            + query;
    return call.startsWith("GET")
        ? scorer.get(path, "Authorization", "Bearer secret")
        : scorer.post(path, BODIES.getOrDefault(call, "{}"), "Authorization", "Bearer secret");
  }

  private NodeServices observeServices(NodeServices services) {
    return new NodeServices(
        services.context(),
        observeCalls(ClusterState.class, services.state()),
        services.log(),
        observeCalls(Cuts.class, services.cuts()),
        observeCalls(JoinReader.class, services.join()),
        observeCalls(ServedModels.class, services.models()),
        services.aggregates(),
        services.archive());
  }

  private <T> T observeCalls(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              // The scorer sends it periodically.
              boolean isScoreReport = arguments != null && ScoreTotals.REPORT.equals(arguments[0]);
              if (method.getName().equals("syncWithPeers")) {
                knownTokens = isRevoked ? new Tokens(Map.of()) : TOKENS;
                isRevoked |= revokesAfterSync;
              } else if (!isScoreReport
                  && (method.getReturnType() == CompletableFuture.class
                      || type == JoinReader.class)) {
                isRevoked |= revokesOnAccess;
              }
              if (method.getName().equals("callController") && !isScoreReport) {
                controllerCalls.add(new Call(((Endpoint<?, ?>) arguments[0]).name(), arguments[1]));
                return CompletableFuture.failedFuture(
                    new ServiceException(ErrorCode.CONFLICT, "injected refusal"));
              }
              return method.invoke(target, arguments);
            }));
  }
}
