package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.api.v1.FeatureStatisticsRequest;
import labeljoin.api.v1.QualityReply;
import labeljoin.api.v1.QualityRequest;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The feature statistics and the quality report, through each interface. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReportsTest {
  /** The fast clock shortens the monitor's period. No watermark is sent, so no window closes. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 60}
      features: [{name: amount, type: float32}, {name: risk, type: float32}]
      label_sources: [{name: issuer}]
      """;

  private TestCluster cluster;
  private LabeljoinClient client;
  private ApiCaller api;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = TestCluster.start(CONFIG_YAML, 3);
    client = LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect();
    api = new ApiCaller(cluster.get());
  }

  @AfterAll
  void stopCluster() throws Exception {
    try (TestCluster _ = cluster;
        LabeljoinClient _ = client) {
      // Either is null if the setup did not get that far.
    }
  }

  private static void scorePayments(LabeljoinClient client, Instant time, int riskPeriod) {
    IntStream.range(0, 1000)
        .mapToObj(
            index -> {
              ScoreRequest request =
                  client.createRequest(time + "-" + index, time.toEpochMilli() + index, "m");
              request.setFloat32(0, index % 100);
              if (index % riskPeriod == 0) {
                request.setFloat32(1, 1);
              }
              return client.scoreWhenReady(request);
            })
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void everyInterfaceNamesAFeatureThatHasBecomeNull() throws Exception {
    Instant time = Instant.parse("2026-01-01T00:00:00Z");
    scorePayments(client, time.minus(Duration.ofDays(3)), 1);
    scorePayments(client, time, 4);
    api.flush();

    JsonNode reply = api.get("/v1/feature-statistics?from_time=" + time);
    assertThat(reply.path("payment_count").asInt()).isEqualTo(1000);
    assertThat(reply.at("/features/risk/missing_share").asDouble()).isEqualTo(0.75);
    assertThat(reply.at("/features/risk/drift").asDouble()).isGreaterThan(1);
    assertThat(reply.at("/features/amount/drift").asDouble(1)).isLessThan(1e-9);
    assertThat(
            api.get("/v1/feature-statistics?to_time=" + time)
                .at("/features/risk/missing_share")
                .isNull())
        .isTrue();
    assertThat(
            api.send(
                    "/v1/feature-statistics?from_time=" + time + "&to_time=2025-01-01T00:00:00Z",
                    null)
                .statusCode())
        .isEqualTo(400);

    assertThat(
            client
                .getFeatureStatistics(FeatureStatisticsRequest.getDefaultInstance())
                .join()
                .getFeaturesOrThrow("risk")
                .getMissingShare())
        .isEqualTo(0.75);
    String url = "--url=" + cluster.get().getScorerUrls().getFirst();
    assertThat(
            CommandRunner.runCommand(
                List.of("features", "stats", "--from=2026-01-01T01:00:00+01:00", url)))
        .containsPattern("risk +0\\.7500 ");

    ApiCaller.waitUntil(
        "the status names the feature",
        () ->
            api.get("/v1/status")
                .path("training_warnings")
                .toString()
                .contains("feature_missing: risk is missing in 75%"));
    String trainerUrl =
        cluster.get().getNode(api.get("/v1/status").path("trainer_node").asText()).httpUrl();
    try (var metrics = URI.create(trainerUrl + "/metrics").toURL().openStream()) {
      assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
          .contains(
              "labeljoin_feature_changed{feature=\"risk\"} 1",
              "labeljoin_feature_changed{feature=\"amount\"} 0",
              "labeljoin_feature_missing_share{feature=\"risk\"} 0.75");
    }
  }

  @Test
  void everyInterfaceReportsTheQualityOfMaturePayments() {
    // Far from the payments of the statistics, and older than the longest window.
    Instant time = Instant.parse("2025-09-01T00:00:00Z");
    Instant endTime = time.plus(Duration.ofDays(1));
    scorePayments(client, time, 4);
    api.sendLabels(
        "issuer",
        IntStream.range(0, 60)
            .mapToObj(
                index ->
                    ApiCaller.createLabel(
                        time + "-" + (index < 40 ? 4 * index : 4 * index + 1),
                        endTime,
                        index < 50 ? "fraud" : "declined",
                        0))
            .toList());
    api.flush();
    String path = "/v1/quality?from_time=" + time + "&to_time=" + endTime;

    JsonNode reply =
        api.get(path + "&model=served&model=0&decline_rate=1&by=risk&amount_feature=amount");
    assertThat(reply.path("payment_count").asInt()).isEqualTo(1000);
    assertThat(reply.path("unmeasured_share").asDouble()).isEqualTo(0.01);
    assertThat(reply.at("/fraud_rate/estimate").asDouble()).isCloseTo(50.0 / 990, within(1e-9));
    assertThat(reply.at("/models/1/model").asText()).isEqualTo("0");
    assertThat(reply.at("/models/1/thresholds/0/recall/estimate").asDouble()).isOne();
    assertThat(reply.at("/models/0/thresholds/0/fraud_amount/estimate").asDouble())
        .isCloseTo(1620 + 790, within(1e-6));
    assertThat(reply.at("/segments/0/value").isNull()).isTrue();
    assertThat(reply.at("/segments/1/value").asDouble()).isOne();
    assertThat(reply.at("/segments/1/fraud_rate/estimate").asDouble())
        .isCloseTo(0.16, within(1e-9));
    Map.of(
            "&decline_rate=0", 400,
            "&decline_rate=NaN", 400,
            "&decline_rates=0.1", 400,
            "&by=unknown", 400,
            "&by=risk&by=amount", 400,
            "&model=99999999999", 404,
            "&model=unknown", 404)
        .forEach(
            (query, status) ->
                assertThat(api.send(path + query, null).statusCode()).as(query).isEqualTo(status));

    QualityReply message =
        client
            .getQuality(
                QualityRequest.newBuilder()
                    .setFromTimeMs(time.toEpochMilli())
                    .setToTimeMs(endTime.toEpochMilli())
                    .setBy("merchant_id")
                    .build())
            .join();
    assertThat(message.getTotal().getFraudRate().getEstimate()).isCloseTo(50.0 / 990, within(1e-9));
    assertThat(message.getTotal().getModels(0).getThresholds(0).hasFraudAmount()).isFalse();
    assertThat(message.getSegments(0).getValue()).isEqualTo("m");

    String url = "--url=" + cluster.get().getScorerUrls().getFirst();
    assertThat(
            CommandRunner.runCommand(
                List.of("quality", "--from=" + time, "--to=" + endTime, "--by=risk", url)))
        .contains("Fraud rate 0.0505 [", "unmeasured_payments: 1% of the payments")
        .containsPattern("1\\.0 +250 +0\\.16 \\[");
    assertThat(CommandRunner.runCommand(List.of("quality", "--to=2025-08-01T00:00:00Z", url)))
        .contains("no_payments: ");
  }
}
