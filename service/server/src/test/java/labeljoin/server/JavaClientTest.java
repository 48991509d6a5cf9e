package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelValue;
import labeljoin.client.FeatureSchema;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import labeljoin.client.ScoreResult;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Java client against three real servers. */
class JavaClientTest {
  private final List<FakeScorer> scorers =
      new ArrayList<>(List.of(new FakeScorer(), new FakeScorer(), new FakeScorer()));
  private LabeljoinClient client;

  @BeforeEach
  void joinScorers() {
    scorers.forEach(
        scorer -> scorer.setMembers(scorers.stream().map(member -> member.self).toList()));
  }

  @AfterEach
  void stopAll() {
    if (client != null) {
      client.close();
    }
    scorers.forEach(FakeScorer::close);
  }

  @Test
  void keepsAnAddressThatTheClusterDoesNotAdvertise() {
    FakeScorer proxied = scorers.getFirst();
    proxied.setMembers(List.of(scorers.get(1).self, scorers.get(2).self));
    client =
        LabeljoinClient.builder(List.of(proxied.getGrpcAddress()))
            .setProxyDetectionEnabled(true)
            .connect();
    IntStream.range(0, 20).forEach(index -> client.score(createRequest("id" + index, 1)).join());
    assertThat(scorers.subList(1, 3)).allMatch(scorer -> scorer.log.records.isEmpty());
  }

  @Test
  void returnsToItsSeedOnceEveryDiscoveredScorerIsGone() {
    FakeScorer seed = scorers.getFirst();
    List<FakeScorer> former = List.of(scorers.remove(1), scorers.remove(1));
    var formerMembers = former.stream().map(scorer -> scorer.self).toList();
    Stream.concat(Stream.of(seed), former.stream())
        .forEach(scorer -> scorer.setMembers(formerMembers));
    client = LabeljoinClient.builder(List.of(seed.getGrpcAddress())).connect();

    former.forEach(FakeScorer::close);
    seed.setMembers(List.of(seed.self));
    client.fetchSchema().join();
    client.score(createRequest("id", 1)).join();

    assertThat(seed.log.records).isNotEmpty();
  }

  @Test
  void discoveryGivesTheTimeFromWhichPredictionsAreKept() {
    FakeScorer scorer = scorers.getFirst();
    client =
        LabeljoinClient.builder(List.of(scorer.getGrpcAddress()))
            .setDiscoveryEnabled(false)
            .connect();
    Discovery first = client.getDiscovery().join();
    assertThat(first.getExpiryTimeMs()).isBetween(1L, first.getNowMs() - first.getRetentionMs());

    scorer.state.setValue(
        StateKeys.NEWEST_CUT,
        new CutSummary(1, first.getNowMs(), new long[2], new double[2], new long[3])
            .withExpiry(new Expiry(1000, 2000)));
    assertThat(client.getDiscovery().join().getExpiryTimeMs()).isEqualTo(1000);
  }

  @Test
  void aBatchRefusesAnIdWithALoneSurrogate() {
    PaymentBatchWriter batch = new PaymentBatchWriter(1);

    assertThatThrownBy(() -> batch.addRow("a\ud800", 0, "m")).hasMessageContaining("request_id");
    assertThatThrownBy(() -> batch.addRow("a", 0, "\udc00m")).hasMessageContaining("merchant_id");
    batch.addRow("\ud83d\ude00", 0, "m");
    assertThat(batch.build().getRequestIds().getLengthsList()).containsExactly(4);
  }

  @Test
  void usesEveryScorerIfItsAddressResolvesToAnAdvertisedOne() {
    String address = "localhost:" + scorers.getFirst().self.getGrpcPort();
    connect(LabeljoinClient.builder(List.of(address)).setProxyDetectionEnabled(true));
    assertThat(scorers).allMatch(scorer -> scorer.log.appendCount.get() > 0);
  }

  @Test
  void matchesEachAnswerToItsRequest() {
    connect(createBuilder().setThreadCount(2).setMaxPendingCount(2000));
    List<CompletableFuture<ScoreResult>> results =
        IntStream.range(0, 20_000)
            .mapToObj(
                index ->
                    client.scoreWhenReady(
                        createRequest(index % 1000 == 1 ? "" : "id" + index, index)))
            .toList();
    for (int index = 0; index < results.size(); index++) {
      if (index % 1000 == 1) {
        assertThatThrownBy(results.get(index)::join)
            .hasMessageContaining("INVALID_ARGUMENT: request_id");
      } else {
        assertThat(results.get(index).join().score()).isEqualTo((float) index);
      }
    }
    assertThat(client.getStatistics().failedCount()).isEqualTo(20);
  }

  @Test
  void anExpiredEventTimeHasAReasonAndOtherBadInputHasNone() {
    connect(createBuilder());
    assertThatThrownBy(client.scoreWhenReady(client.createRequest("old", 1000, "m"))::join)
        .cause()
        .hasFieldOrPropertyWithValue("code", Status.Code.INVALID_ARGUMENT)
        .hasFieldOrPropertyWithValue("reason", "event_time_expired");
    assertThatThrownBy(client.scoreWhenReady(createRequest("", 1))::join)
        .cause()
        .hasFieldOrPropertyWithValue("reason", "");
    String body = FakeScorer.createBody("old", "1970-01-02T00:00:00Z", "");
    assertThat(scorers.getFirst().post("/v1/score", body).body())
        .contains("\"code\":\"invalid_argument\",\"reason\":\"event_time_expired\"");
  }

  @Test
  void sendsEveryTypeAndMissingValues() {
    client = createBuilder().setDiscoveryEnabled(false).connect();
    ScoreRequest request = client.createRequest("é", System.currentTimeMillis(), "m").setAttempt(2);
    client
        .score(
            request
                .setFloat64("ratio", 0.1)
                .setInt64("count", Long.MIN_VALUE)
                .setBool("online", true)
                .setString("country", "😀"))
        .join();
    assertThat(scorers.getFirst().get("/v1/predictions/%C3%A9").body())
        .contains(
            "\"attempt\":2",
            "{\"ratio\":0.1,\"count\":-9223372036854775808,\"online\":true,\"country\":\"😀\"}");
    assertThatThrownBy(() -> request.setInt64("amount", 1)).hasMessageContaining("amount");
    assertThatThrownBy(() -> request.setString("country", "\ud800"))
        .hasMessageContaining("surrogate");
  }

  @Test
  void hedgesAroundASilentScorerAndUsesItAgain() {
    connect(createBuilder());
    FakeScorer silent = scorers.get(1);
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    silent.log.outcome = resumed;
    scoreSequentially(100);
    assertThat(client.getStatistics().hedgedCount()).isPositive();
    assertThat(silent.log.records.size()).as("requests before it was excluded").isBetween(1, 10);
    resumed.complete(true);
    waitUntilUsed(silent);
  }

  @Test
  void retriesAroundAFailingScorerAndUsesItAgain() {
    connect(createBuilder().setHedgeDelay(Duration.ofMinutes(1)));
    FakeScorer failing = scorers.get(1);
    failing.log.outcome = FakeComponents.createUnavailable();
    scoreSequentially(30);
    assertThat(client.getStatistics().retriedCount()).isEqualTo(1);
    failing.log.outcome = CompletableFuture.completedFuture(true);
    waitUntilUsed(failing);
  }

  @Test
  void anOldPaymentSharesNoPipelineWithCurrentOnes() {
    connect(createBuilder().setTimeout(Duration.ofMinutes(1)));
    CompletableFuture<Boolean> logged = new CompletableFuture<>();
    scorers.forEach(scorer -> scorer.log.outcome = logged);
    List<CompletableFuture<Thread>> threads =
        IntStream.of(0, 120, 50)
            .mapToObj(
                ageMinutes ->
                    client
                        .score(
                            client
                                .createRequest(
                                    "id" + ageMinutes,
                                    System.currentTimeMillis() - ageMinutes * 60_000L,
                                    "m")
                                .setFloat32("amount", 1))
                        .thenApply(_ -> Thread.currentThread()))
            .toList();
    logged.complete(true);

    assertThat(threads.get(0).join())
        .isSameAs(threads.get(2).join())
        .isNotSameAs(threads.get(1).join());
  }

  @Test
  void waitsForTheReplyToALargeLabelBatchWhileScoring() {
    client = createBuilder().setDiscoveryEnabled(false).connect();
    scoreSequentially(1);
    Label label =
        Label.newBuilder()
            .setRequestId("id0")
            .setLabelTimeMs(System.currentTimeMillis())
            .setValue(LabelValue.LABEL_VALUE_FRAUD)
            .build();
    LabelBatch batch =
        LabelBatch.newBuilder()
            .setSource("issuer")
            .addAllLabels(Collections.nCopies(40_000, label))
            .build();
    long startNanos = System.nanoTime();
    assertThat(client.sendLabels(batch).join()).isEqualTo(40_000);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the throttle delays the reply by 900 ms, and a stall can only add to that")
        .isGreaterThan(Duration.ofMillis(850));
  }

  @Test
  void survivesTheRestartOfItsSeed() {
    connect(createBuilder());
    FakeScorer stopped = scorers.removeFirst();
    stopped.close();
    scoreSequentially(30);
    for (int index = 0; index < 3; index++) {
      assertThat(
              client
                  .sendLabels(LabelBatch.newBuilder().setSource("issuer").setWatermarkMs(0).build())
                  .join())
          .isZero();
    }
    scorers.add(new FakeScorer(stopped.self, Authorizer.DISABLED, Duration.ofSeconds(30)));
    joinScorers();
    waitUntilUsed(scorers.getLast());
  }

  @Test
  void boundsPendingRequestsInCountAndTime() {
    connect(createBuilder().setMaxPendingCount(1).setTimeout(Duration.ofSeconds(3)));
    scorers.forEach(scorer -> scorer.log.outcome = new CompletableFuture<>());
    CompletableFuture<ScoreResult> first = client.score(createRequest("a", 0));
    assertThatThrownBy(client.score(createRequest("b", 0))::join)
        .hasMessageContaining("RESOURCE_EXHAUSTED");
    assertThatThrownBy(first::join).hasMessageContaining("DEADLINE_EXCEEDED");
    CompletableFuture<ScoreResult> interrupted = client.score(createRequest("c", 0));
    client.close();
    assertThatThrownBy(interrupted::join).hasMessageContaining("closed");
    assertThatThrownBy(client.score(createRequest("d", 0))::join).hasMessageContaining("closed");
    assertThatThrownBy(client.flush()::join).hasMessageContaining("closed");
  }

  @Test
  void readsTheClusterTimeBesideASilentScorer() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      List<String> addresses =
          List.of(scorers.getFirst().getGrpcAddress(), "127.0.0.1:" + silent.getLocalPort());
      client = LabeljoinClient.builder(addresses).setDiscoveryEnabled(false).connect();

      assertThat(client.getClusterTime().join()).isPositive();
    }
  }

  @Test
  void refusesANullRequestAndKeepsScoring() {
    connect(createBuilder());

    assertThatThrownBy(() -> client.score(null)).isInstanceOf(NullPointerException.class);

    scoreSequentially(1);
  }

  @Test
  void followsASchemaThatARestoreHasShortened() {
    connect(createBuilder());
    ScoreRequest earlier = createRequest("earlier", 1).setString("country", "DE");
    Schema shorter = new Schema(FakeScorer.SCHEMA.features().subList(0, 2));
    scorers.forEach(scorer -> scorer.state.setValue(StateKeys.SCHEMA, shorter));

    FakeScorer.waitUntil(
        "the client has the schema", () -> client.getSchema().getFeatures().size() == 2);

    List<CompletableFuture<ScoreResult>> results =
        IntStream.range(0, 200)
            .mapToObj(
                index -> client.score(index == 100 ? earlier : createRequest("id" + index, 1)))
            .toList();
    assertThat(
            results.stream()
                .filter(result -> result.handle((_, failure) -> failure != null).join()))
        .containsExactly(results.get(100));
  }

  @Test
  void aCachedIndexNamesTheSameFeatureAfterARestore() {
    Schema.Feature first = new Schema.Feature("first", FeatureType.FLOAT32, false);
    Schema.Feature second = new Schema.Feature("second", FeatureType.FLOAT32, false);
    Schema.Feature third = new Schema.Feature("third", FeatureType.FLOAT32, false);
    setAddedFeatures(first, second);
    connect(createBuilder());
    int firstIndex = client.getSchema().getIndex("first");
    int secondIndex = client.getSchema().getIndex("second");

    Schema restored = setAddedFeatures(second, third);
    FeatureSchema schema = client.fetchSchema().join();

    assertThat(schema.getIndex("second")).isEqualTo(secondIndex);
    assertThat(schema.getFeatures().get(schema.getIndex("third")).getName()).isEqualTo("third");
    assertThatThrownBy(() -> createRequest("a", 1).setFloat32(firstIndex, 1))
        .hasMessageContaining("first is no longer");
    client.score(createRequest("a", 1).setFloat32(secondIndex, 2)).join();
    PredictionRecord record =
        new PredictionRecord(restored)
            .decode(
                scorers.stream()
                    .flatMap(scorer -> scorer.log.records.stream())
                    .findAny()
                    .orElseThrow());
    int addedFrom = FakeScorer.SCHEMA.features().size();
    assertThat(record.getNumber(addedFrom)).isEqualTo(2);
    assertThat(record.isPresent(addedFrom + 1)).isFalse();
  }

  private Schema setAddedFeatures(Schema.Feature... added) {
    Schema schema =
        new Schema(Stream.concat(FakeScorer.SCHEMA.features().stream(), Stream.of(added)).toList());
    scorers.forEach(scorer -> scorer.state.setValue(StateKeys.SCHEMA, schema));
    return schema;
  }

  @Test
  void onlyAnOldRequestMayNameAVersion() {
    connect(createBuilder());
    scorers.forEach(scorer -> scorer.models.newestVersion = 3);
    long oldTime = System.currentTimeMillis() - 7_200_000;
    var named = client.score(client.createRequest("named", oldTime, "m").setModelVersion(2));
    var unnamed = client.score(client.createRequest("unnamed", oldTime, "m"));
    var unknown = client.score(client.createRequest("unknown", oldTime, "m").setModelVersion(4));
    var current = client.score(createRequest("current", 1).setModelVersion(2));

    assertThat(named.join().modelVersion()).isEqualTo(2);
    assertThat(unnamed.join().modelVersion()).isZero();
    assertThatThrownBy(unknown::join).hasMessageContaining("NOT_FOUND");
    assertThatThrownBy(current::join).hasMessageContaining("INVALID_ARGUMENT: model_version");
  }

  @Test
  void takesTheFeaturesOfACurrentScorer() {
    FakeScorer stale = scorers.getFirst();
    stale.state.setValue(StateKeys.SCHEMA, new Schema(FakeScorer.SCHEMA.features().subList(0, 2)));
    stale.state.setCurrent(false);
    client = createBuilder().connect();
    for (int count = 0; count < 6; count++) {
      assertThat(client.fetchSchema().join().getFeatures())
          .hasSameSizeAs(FakeScorer.SCHEMA.features());
    }
  }

  @Test
  void scoreWhenReadyWaitsForABusyThread() throws InterruptedException {
    connect(createBuilder().setTimeout(Duration.ofMinutes(5)));
    CompletableFuture<Boolean> logged = new CompletableFuture<>();
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    scorers.forEach(scorer -> scorer.log.outcome = logged);
    var _ =
        client
            .score(createRequest("first", 1))
            .thenApply(_ -> blocked.complete(true) && released.join());
    logged.complete(true);
    blocked.join();
    long startCount = client.getStatistics().requestCount();

    Thread caller =
        Thread.ofPlatform()
            .start(
                () ->
                    IntStream.range(0, 4000)
                        .forEach(
                            index -> {
                              var _ = client.scoreWhenReady(createRequest("id" + index, 1));
                            }));
    try {
      FakeScorer.waitUntil(
          "the caller waits or ends",
          () -> caller.getState() == Thread.State.TIMED_WAITING || !caller.isAlive());
      assertThat(client.getStatistics().requestCount() - startCount).isLessThan(4000);
    } finally {
      released.complete(true);
      caller.join();
    }
  }

  @Test
  void reportsAMissingScopeWithoutRetrying() {
    Authorizer authorizer =
        new Authorizer(Map.of(Authorizer.hashToken("l"), List.of("label:issuer")));
    scorers.addFirst(new FakeScorer(FakeScorer.createSpec(), authorizer, Duration.ofSeconds(30)));
    assertThatThrownBy(createBuilder().setToken("wrong")::connect)
        .hasMessageContaining("UNAUTHENTICATED");
    client = createBuilder().setToken("l").connect();
    assertThat(client.sendLabels(LabelBatch.newBuilder().setSource("issuer").build()).join())
        .isZero();
    assertThatThrownBy(client.score(createRequest("a", 0))::join)
        .hasMessageContaining("PERMISSION_DENIED")
        .hasMessageNotContaining("DEADLINE");
    assertThatThrownBy(
            client.sendLabels(LabelBatch.newBuilder().setSource("customer").build())::join)
        .hasMessageContaining("PERMISSION_DENIED");
    assertThatThrownBy(client.getStatus()::join).hasMessageContaining("PERMISSION_DENIED");
    assertThatThrownBy(
            client.readExamples(ExamplesRequest.newBuilder().setWindow("1h").build())::next)
        .hasMessageContaining("PERMISSION_DENIED");
  }

  private LabeljoinClient.Builder createBuilder() {
    return LabeljoinClient.builder(List.of(scorers.getFirst().getGrpcAddress()));
  }

  private void connect(LabeljoinClient.Builder builder) {
    client = builder.connect();
    scorers.forEach(this::waitUntilUsed);
  }

  private ScoreRequest createRequest(String requestId, float amount) {
    return client
        .createRequest(requestId, System.currentTimeMillis(), "m")
        .setFloat32("amount", amount);
  }

  private void scoreSequentially(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(client.score(createRequest("id" + index, index)).join().score())
          .isEqualTo((float) index);
    }
  }

  /** Scores until {@code scorer} gets a request, and then clears every log. */
  private void waitUntilUsed(FakeScorer scorer) {
    scorer.log.records.clear();
    FakeScorer.waitUntil(
        scorer.self.id() + " gets a request",
        () -> {
          scoreSequentially(1);
          return !scorer.log.records.isEmpty();
        });
    scorers.forEach(other -> other.log.records.clear());
  }
}
