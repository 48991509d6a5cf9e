package labeljoin.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.api.v1.AggregateInfo;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import labeljoin.client.ScoreResult;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Aggregates are derived features in every interface. Each test has its own cards. */
class AggregateInterfacesTest {
  private static final String CONFIG =
      """
      features: [{name: amount, type: float32}, {name: rate, type: float64}, {name: card, type: string, log_only: true}]
      aggregates:
        - {name: card_count, key: card, function: count, window: 1h}
        - {name: card_sum, key: card, function: sum, feature: amount, window: 1h}
        - {name: card_max, key: card, function: max, feature: rate, window: 1d}
      label_sources: [{name: issuer}]
      windows: [1m]
      """;
  private static final String AGGREGATE_ERROR = "features.card_count is an aggregate";

  /** Its logit is -2 if card_count is at most 1.5, and otherwise 2. */
  private static final String LIGHTGBM_MODEL =
      """
      tree
      version=v4
      num_class=1
      num_tree_per_iteration=1
      max_feature_idx=0
      objective=binary sigmoid:1
      feature_names=card_count

      Tree=0
      num_leaves=2
      num_cat=0
      split_feature=0
      threshold=1.5
      decision_type=10
      left_child=-1
      right_child=-2
      leaf_value=-2 2

      end of trees
      """;

  private static TestCluster cluster;
  private static ApiCaller api;
  private static LabeljoinClient client;
  private static ManagedChannel channel;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(CONFIG, 3, "-Dlabeljoin.warmup=true");
    api = new ApiCaller(cluster.get());
    String address = cluster.get().getNode("n1").grpcAddress();
    client = LabeljoinClient.builder(List.of(address)).setTimeout(Duration.ofMinutes(1)).connect();
    channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    ApiCaller.waitUntil(
        "every copy is in sync",
        () -> api.get("/v1/status").get("under_replicated_count").asInt() == 0);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    channel.shutdownNow();
    client.close();
    cluster.close();
  }

  @Test
  void warmsUpWithoutCountingItsSamples() throws Exception {
    assertThat(Files.readString(cluster.get().getLogFile("n1")))
        .contains("warmed up on")
        .doesNotContain("was not answered with scores");
    // Half of the warm-up's samples have this card, and lead the clock by 30 s.
    JsonNode reply = scoreCard("after-warm-up", Instant.now().plusSeconds(40), "frequent");
    assertThat(reply.at("/derived_features/card_count").asText()).isEqualTo("0");
  }

  @Test
  void returnsThemOnlyOnRequest() {
    Instant time = Instant.now();
    assertThat(scoreCard("reply-0", time, "reply").get("derived_features").toString())
        .endsWith("\"card_count\":0,\"card_sum\":0.0}");
    assertThat(api.score("reply-other", time, Map.of("card", "other")).has("derived_features"))
        .isFalse();
    // An unknown member selects the general parser.
    JsonNode reply =
        api.post(
            "/v1/score",
            Map.of(
                "request_id",
                "reply-1",
                "event_time",
                time.toString(),
                "merchant_id",
                "m",
                "features",
                Map.of("card", "reply"),
                "return_derived_features",
                true,
                "comment",
                ""));
    assertThat(reply.get("derived_features").toString())
        .endsWith("\"card_count\":1,\"card_sum\":2.5,\"card_max\":0.1}");

    Payment payment =
        createPayment("reply-1", time)
            .putFeatures("card", FeatureValue.newBuilder().setStringValue("reply").build())
            .build();
    var stub = LabeljoinGrpc.newBlockingStub(channel);
    assertThat(stub.score(payment).getDerivedFeaturesMap()).isEmpty();
    PaymentScore score = stub.score(payment.toBuilder().setReturnDerivedFeatures(true).build());
    assertThat(score.getDerivedFeaturesMap())
        .containsEntry("card_count", FeatureValue.newBuilder().setInt64Value(1).build())
        .containsEntry("card_sum", FeatureValue.newBuilder().setFloat32Value(2.5f).build())
        .containsEntry("card_max", FeatureValue.newBuilder().setFloat64Value(0.1).build());

    ScoreRequest request =
        client.createRequest("reply-1", time.toEpochMilli(), "m").setString("card", "reply");
    CompletableFuture<ScoreResult> withValues =
        client.score(request.setReturnDerivedFeatures(true));
    CompletableFuture<ScoreResult> withoutKey =
        client.score(
            client
                .createRequest("no-key", time.toEpochMilli(), "m")
                .setReturnDerivedFeatures(true));
    CompletableFuture<ScoreResult> withoutValues =
        client.score(client.createRequest("plain", time.toEpochMilli(), "m"));
    assertThat(withValues.join().derivedFeatures())
        .containsEntry("card_count", 1L)
        .containsEntry("card_sum", 2.5f)
        .containsEntry("card_max", 0.1);
    assertThat(withoutKey.join().derivedFeatures())
        .doesNotContainKeys("card_count", "card_sum", "card_max");
    assertThat(withoutValues.join().derivedFeatures()).isEmpty();
  }

  @Test
  void refusesOneThatTheCallerSends() {
    Instant time = Instant.now();
    Map<String, Object> request =
        Map.of(
            "request_id",
            "sent",
            "event_time",
            time.toString(),
            "merchant_id",
            "m",
            "features",
            Map.of("card_count", 1));
    expectError("/v1/score", request, 400, AGGREGATE_ERROR);
    expectError("/v1/models/0/score", request, 400, AGGREGATE_ERROR);
    Payment payment =
        createPayment("sent", time)
            .putFeatures("card_count", FeatureValue.newBuilder().setInt64Value(1).build())
            .build();
    assertThatThrownBy(() -> LabeljoinGrpc.newBlockingStub(channel).score(payment))
        .hasMessageContaining("INVALID_ARGUMENT: " + AGGREGATE_ERROR);
    StringColumn ids =
        StringColumn.newBuilder().setData(ByteString.copyFromUtf8("sent")).addLengths(4).build();
    ScoreBatch reply =
        scoreBatch(
            PaymentBatch.newBuilder()
                .setRequestIds(ids)
                .setMerchantIds(ids)
                .addEventTimesMs(time.toEpochMilli())
                .addFeatures(FeatureColumn.newBuilder().setName("card_count").addInt64Values(1))
                .build());
    assertThat(reply.getBatchError().getMessage()).startsWith(AGGREGATE_ERROR);
    assertThatThrownBy(() -> client.createRequest("sent", 0, "m").setInt64("card_count", 1))
        .isInstanceOf(IllegalArgumentException.class);
    api.flush();
    assertThat(api.send("/v1/predictions/sent", null).statusCode()).isEqualTo(404);
  }

  @Test
  void listsThemApartFromTheFeatures() {
    expectError(
        "/v1/admin/features",
        Map.of("name", "card_count", "type", "int64"),
        409,
        "belongs to an aggregate");
    expectError("/v1/admin/features/card_count/retire", Map.of(), 409, "belongs to an aggregate");
    expectError(
        "/v1/admin/features/rate/retire", Map.of(), 409, "is read by the aggregate card_max");
    runCommand("features", "add", "added", "int64");
    assertThat(runCommand("features", "list")).contains("added").doesNotContain("card_");
    assertThat(
            runCommand("aggregates", "list")
                .lines()
                .map(line -> line.strip().replaceAll(" +", " ")))
        .containsExactly(
            "NAME TYPE KEY FUNCTION FEATURE WINDOW STATE",
            "card_count int64 card count - 1h active",
            "card_sum float32 card sum amount 1h active",
            "card_max float64 card max rate 1d active");
    assertThat(client.fetchSchema().join().getFeatures())
        .extracting(FeatureInfo::getName)
        .containsExactly("amount", "rate", "card", "added");
    assertThat(client.getDiscovery().join().getAggregatesList())
        .extracting(AggregateInfo::getFunction)
        .containsExactly("count", "sum", "max");

    // In the cluster's schema, this feature follows the aggregates.
    client
        .score(client.createRequest("added", System.currentTimeMillis(), "m").setInt64(3, 7))
        .join();
    api.flush();
    assertThat(api.get("/v1/predictions/added").at("/records/0/features").toString())
        .isEqualTo("{\"added\":7}");
  }

  @Test
  void exportsThemAsDerivedFeatures() throws Exception {
    Instant time = Instant.now().minus(Duration.ofMinutes(10));
    scoreCard("export-0", time, "export");
    JsonNode served = scoreCard("export-1", time, "export").get("derived_features");
    assertThat(served.get("card_count").asInt()).isEqualTo(1);
    api.sendWatermark("issuer", time.plusSeconds(120));
    api.flush();

    JsonNode prediction = api.get("/v1/predictions/export-1");
    List<JsonNode> copies =
        Stream.of(
                List.of(prediction.at("/records/0"), prediction.at("/examples/0")),
                api.getLines("/v1/examples?window=1m"),
                api.getLines("/v1/example-changes"))
            .flatMap(List::stream)
            .filter(record -> record.get("request_id").asText().equals("export-1"))
            .toList();
    assertThat(copies)
        .hasSize(4)
        .allSatisfy(
            record -> {
              assertThat(record.get("derived_features")).isEqualTo(served);
              assertThat(record.get("features").fieldNames())
                  .toIterable()
                  .containsExactly("amount", "rate", "card");
            });

    ExampleBatch batch =
        client.readExampleChanges(ExampleChangesRequest.getDefaultInstance()).next();
    assertThat(batch.getPayments().getFeaturesList())
        .extracting(FeatureColumn::getName)
        .startsWith("amount", "rate", "card")
        .doesNotContain("card_count");
    assertThat(batch.getDerivedFeaturesList())
        .extracting(FeatureColumn::getName)
        .containsExactly(
            "merchant_volume", "merchant_fraud_rate", "card_count", "card_sum", "card_max");
    assertThat(batch.getDerivedFeatures(2).getKind()).isEqualTo(FeatureKind.FEATURE_KIND_INT64);

    Path file = directory.resolve("examples.parquet");
    runCommand("examples", "export", "--window", "1m", "--output", file.toString());
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT derived_card_count, derived_card_sum, derived_card_max FROM '"
                    + file
                    + "' WHERE feature_card = 'export' ORDER BY request_id")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getObject(3)).isNull();
      assertThat(rows.next()).isTrue();
      assertThat(List.of(rows.getObject(1), rows.getObject(2), rows.getObject(3)))
          .containsExactly(1L, 2.5f, 0.1);
    }
  }

  @Test
  void anImportedModelReadsThemAndRescoringRepeatsItsScore() throws Exception {
    runCommand(
        "models",
        "import",
        Files.writeString(directory.resolve("model.txt"), LIGHTGBM_MODEL).toString());
    ApiCaller.waitUntil(
        "the model serves",
        () ->
            api.score("probe-" + System.nanoTime(), Instant.now(), Map.of())
                    .get("model_version")
                    .asInt()
                > 0);
    for (int index = 0; index < 3; index++) {
      JsonNode reply = scoreCard("model-" + index, Instant.now(), "model");
      assertThat(reply.get("score").asDouble() > 0.5).as("%s", reply).isEqualTo(index == 2);
      JsonNode rescored =
          api.post(
              "/v1/models/" + reply.get("model_version") + "/score",
              Map.of("merchant_id", "m", "derived_features", reply.get("derived_features")));
      assertThat(rescored.get("score")).isEqualTo(reply.get("score"));
    }
    expectError(
        "/v1/models/0/score",
        Map.of("merchant_id", "m", "derived_features", Map.of("amount", 1)),
        400,
        "derived_features has the unknown feature");
  }

  private static JsonNode scoreCard(String requestId, Instant time, String card) {
    return api.post(
        "/v1/score",
        Map.of(
            "request_id",
            requestId,
            "event_time",
            time.toString(),
            "merchant_id",
            "m",
            "features",
            Map.of("card", card, "amount", 2.5, "rate", 0.1),
            "return_derived_features",
            true));
  }

  private static Payment.Builder createPayment(String requestId, Instant time) {
    return Payment.newBuilder()
        .setRequestId(requestId)
        .setEventTimeMs(time.toEpochMilli())
        .setMerchantId("m");
  }

  private static ScoreBatch scoreBatch(PaymentBatch batch) {
    CompletableFuture<ScoreBatch> reply = new CompletableFuture<>();
    StreamObserver<PaymentBatch> requests =
        LabeljoinGrpc.newStub(channel)
            .scoreBatches(
                new StreamObserver<>() {
                  @Override
                  public void onNext(ScoreBatch value) {
                    reply.complete(value);
                  }

                  @Override
                  public void onError(Throwable failure) {
                    reply.completeExceptionally(failure);
                  }

                  @Override
                  public void onCompleted() {}
                });
    requests.onNext(batch);
    requests.onCompleted();
    return reply.join();
  }

  private static void expectError(String path, Object body, int status, String message) {
    HttpResponse<byte[]> response = api.send(path, body);
    assertThat(new String(response.body(), StandardCharsets.UTF_8)).contains(message);
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private static String runCommand(String... arguments) {
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--url", cluster.get().getScorerUrls().getFirst()))
            .toList());
  }
}
