package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.warmup.WarmUp;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Version choice, readiness and overload. */
class ScoringRulesTest {
  private final String oldTime = Instant.now().minus(Duration.ofDays(2)).toString();

  private final FakeScorer scorer = new FakeScorer();

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void scoresAnOldRequestByTheVersionOfItsEventTimeWithoutTheJoin() {
    scorer.models.oldVersion = 1;
    scorer.models.newestVersion = 1;
    assertThat(scoreOld("a", 0.5, 0)).isEqualTo(1);
    scorer.models.newestVersion = 2;
    assertThat(scoreOld("a", 0.5, 0)).isEqualTo(1);
    assertThat(scorer.log.records.getLast()).isEqualTo(scorer.log.records.getFirst());

    assertThat(scoreOld("a", 0.25, 3)).isEqualTo(1);
    assertThat(scorer.getLastRecord().attempt).isEqualTo(3);
    assertThat(scorer.getLastRecord().score).isEqualTo(1.25f);
    assertThat(scorer.getLastRecord().derivedFeatures[0]).isEqualTo(1);
    assertThat(scorer.cuts.flushCount).hasValue(0);
  }

  @Test
  void anOldRequestWaitsForItsVersionAndDelaysNoCurrentOne() {
    CompletableFuture<Boolean> load = new CompletableFuture<>();
    scorer.models.versionLoad = load;
    scorer.models.oldVersion = 1;
    scorer.models.newestVersion = 2;
    CompletableFuture<Integer> old = CompletableFuture.supplyAsync(() -> scoreOld("a", 0.5, 0));
    FakeScorer.waitUntil("the load starts", () -> load.getNumberOfDependents() > 0);

    assertThat(scorer.score("b", "").getJson().get("model_version").asInt()).isEqualTo(2);
    assertThat(old).isNotDone();
    load.complete(true);
    assertThat(old.join()).isEqualTo(1);
  }

  @Test
  void oldRequestsThatWaitForAVersionLeaveCapacityForCurrentOnes() throws IOException {
    scorer.models.versionLoad = new CompletableFuture<>();
    String body = FakeScorer.createBody("a", oldTime, "\"country\":\"" + "x".repeat(1024) + "\"");
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(
          ("POST /v1/score HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
              .repeat(1000));
      FakeScorer.waitUntil(
          "old requests fill their share",
          () -> readCounter("labeljoin_score_pending_bytes") > 700_000);
      FakeScorer.waitUntil(
          "an old request is shed", () -> readCounter("labeljoin_score_shed_total") > 0);

      scorer.post("/v1/score", body).assertError(503, "overloaded");
      assertThat(scorer.score("b", "").status()).isEqualTo(200);
      scorer.models.versionLoad.complete(null);
    }
  }

  @Test
  void anOldRequestWhoseVersionIsUnavailableGetsNoOther() {
    scorer.models.versionLoad = FakeComponents.createUnavailable();
    scorer.post("/v1/score", FakeScorer.createBody("a", oldTime, "")).assertError(503, "injected");
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void anOldRequestMayNameItsVersion() {
    scorer.models.oldVersion = 1;
    scorer.models.newestVersion = 3;
    for (int version : new int[] {0, 3}) {
      assertThat(scoreNamed(oldTime, version).getJson().get("model_version").asInt())
          .isEqualTo(version);
      assertThat(scorer.getLastRecord().derivedFeatures[0]).isEqualTo(version);
    }
    assertThat(scoreNamed(oldTime, null).getJson().get("model_version").asInt()).isEqualTo(1);

    scorer.models.trainedUntil = Instant.parse(oldTime).toEpochMilli() + 1;
    assertThat(scoreNamed(oldTime, 3).status()).isEqualTo(200);
    assertThat(scorer.getLastRecord().derivedFeatures[0]).isNaN();
  }

  @Test
  void refusesABadVersionAndLogsNothing() {
    scorer.models.newestVersion = 3;
    scoreNamed(Instant.now().minusSeconds(3540).toString(), 3).assertError(400, "model_version");
    scoreNamed(oldTime, 4).assertError(404, "version");
    for (Object invalid : List.of(-1, 1.5, "\"1\"", 1L << 31)) {
      scoreNamed(oldTime, invalid).assertError(400, "model_version");
    }
    assertThat(scorer.log.records).isEmpty();
  }

  private FakeScorer.Response scoreNamed(String eventTime, Object version) {
    String body = FakeScorer.createBody("a", eventTime, "");
    return scorer.post("/v1/score", "{\"model_version\":" + version + "," + body.substring(1));
  }

  @Test
  void refreshesAStaleScheduleBeforeScoring() {
    CompletableFuture<Boolean> refresh = new CompletableFuture<>();
    scorer.models.refresh = refresh;
    scorer.models.fresh = false;
    scorer.get("/readyz").assertError(503, "model versions");
    CompletableFuture<FakeScorer.Response> response =
        CompletableFuture.supplyAsync(() -> scorer.score("a", ""));
    FakeScorer.waitUntil("a refresh starts", () -> scorer.models.refreshCount.get() == 1);
    scorer.models.newestVersion = 4;
    refresh.complete(true);
    assertThat(response.join().getJson().get("model_version").asInt()).isEqualTo(4);

    scorer.models.refresh = FakeComponents.createUnavailable();
    scorer.score("b", "").assertError(503, "injected");
    assertThat(scorer.log.records).hasSize(1);
  }

  @Test
  void reportsAnUnconfirmedWriteAsUnavailable() {
    scorer.log.outcome = FakeComponents.createUnavailable();
    scorer.score("a", "").assertError(503, "two zones");
    scorer
        .post("/v1/labels", "{\"source\":\"issuer\",\"watermark\":\"" + oldTime + "\"}")
        .assertError(503, "two zones");
    scorer.get("/readyz").assertError(503, "zone");
    assertThat(scorer.get("/healthz").status()).isEqualTo(200);
  }

  @Test
  void countsEachRowOfAShedBatch() throws Exception {
    scorer.log.outcome = new CompletableFuture<>();
    int rowCount = 1000;
    try (var connection = new RawGrpcConnection(scorer, new Http2Settings())) {
      connection.addHeaders(1, "ScoreBatches");
      for (int count = 0; count < 100; count++) {
        connection.addData(1, GrpcRequests.frameBatch(rowCount), false);
      }
      connection.flush().readFrame(Http2FrameTypes.DATA);

      assertThat(readCounter("labeljoin_score_shed_total")).isGreaterThanOrEqualTo(rowCount);
    }
  }

  private double readCounter(String name) {
    return scorer
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void shedsLoadWhileTheLogStallsAndThenRecovers() throws IOException {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    scorer.log.outcome = durable;
    assertThat(scorer.get("/metrics").body()).contains("labeljoin_score_shed_total 0.0");
    String body =
        FakeScorer.createBody(
            "a", Instant.now().toString(), "\"country\":\"" + "x".repeat(1024) + "\"");
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(
          ("POST /v1/score HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
              .repeat(1000));
      FakeScorer.waitUntil(
          "a request is shed",
          () -> !scorer.get("/metrics").body().contains("labeljoin_score_shed_total 0.0"));
      scorer.score("b", "").assertError(503, "overloaded");
      durable.complete(true);
      assertThat(connection.readResponse().status()).isEqualTo(200);
    }
    FakeScorer.waitUntil("scoring resumes", () -> scorer.score("b", "").status() == 200);
  }

  @Test
  void appliesSchemaChangesToNewRecords() {
    List<Schema.Feature> features = new ArrayList<>(FakeScorer.SCHEMA.features());
    features.set(0, new Schema.Feature("amount", FeatureType.FLOAT32, true));
    features.add(new Schema.Feature("added", FeatureType.INT64, false));
    Schema changed = new Schema(features);
    scorer.score("a", "\"added\":1").assertError(400, "added");
    scorer.state.setValue(StateKeys.SCHEMA, changed);
    assertThat(scorer.score("a", "\"added\":1,\"amount\":2").status()).isEqualTo(200);
    PredictionRecord record = new PredictionRecord(changed).decode(scorer.log.records.getLast());
    assertThat(record.isPresent(0)).isFalse();
    assertThat(record.getBits(5)).isEqualTo(1);
  }

  @Test
  void anOutdatedSchemaProvesNoFeatureUnknown() {
    scorer.state.setCurrent(false);
    scorer.score("a", "\"added\":1").assertError(503, "added");
    scorer
        .post("/v1/models/0/score", "{\"merchant_id\":\"m\",\"features\":{\"added\":1}}")
        .assertError(503, "added");
    assertThat(scorer.score("a", "\"amount\":1").status()).isEqualTo(200);
  }

  @Test
  void anOutdatedRetentionRefusesOnlyWhatACutHasExpired() {
    Instant cutTime = Instant.now().minus(Duration.ofDays(2));
    Instant retainedTime = cutTime.minusMillis(FakeScorer.CONFIG.retentionMillis());
    String beforeCut = FakeScorer.createBody("a", retainedTime.minusSeconds(1).toString(), "");
    String afterCut = FakeScorer.createBody("a", retainedTime.plusSeconds(1).toString(), "");
    scorer.post("/v1/score", afterCut).assertError(400, "retention");

    scorer.state.setCurrent(false);
    scorer.post("/v1/score", beforeCut).assertError(503, "no controller confirms");
    scorer.state.setValue(
        StateKeys.NEWEST_CUT,
        new CutSummary(1, cutTime.toEpochMilli(), new long[2], new double[2], new long[3]));

    scorer.post("/v1/score", beforeCut).assertError(400, "retention");
    scorer.post("/v1/score", afterCut).assertError(503, "no controller confirms");
  }

  @Test
  void anOutdatedConfigurationProvesNoSourceOrWindowUnknown() {
    scorer.state.setCurrent(false);

    scorer.post("/v1/labels", "{\"source\":\"added\",\"labels\":[]}").assertError(503, "added");
    scorer.get("/v1/examples?window=2h").assertError(503, "2h");
  }

  @Test
  void acceptsAnInvalidValueOfARetiredFeature() {
    scorer.state.setValue(
        StateKeys.SCHEMA,
        new Schema(List.of(new Schema.Feature("amount", FeatureType.FLOAT32, true))));
    assertThat(scorer.score("a", "\"amount\":{\"x\":[]}").status()).isEqualTo(200);
  }

  @Test
  void warmsUpWithoutLoggingOrAPeer() throws InterruptedException {
    scorer.models.fresh = false;
    // One connection carries about 700 requests, so this many need a second one.
    assertThat(WarmUp.run(new ScorerApi(scorer.services, false))).isGreaterThan(800);
    assertThat(scorer.log.appendCount).hasValue(0);
  }

  /** Returns the version that answered. */
  private int scoreOld(String requestId, double amount, int attempt) {
    String body = FakeScorer.createBody(requestId, oldTime, "\"amount\":" + amount);
    FakeScorer.Response response =
        scorer.post("/v1/score", "{\"attempt\":" + attempt + "," + body.substring(1));
    assertThat(response.status()).isEqualTo(200);
    return response.getJson().get("model_version").asInt();
  }
}
