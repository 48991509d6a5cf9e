package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.api.v1.FeatureStatisticsRequest;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import org.junit.jupiter.api.Test;

class FeatureStatisticsTest {
  /** The fast clock shortens the monitor's period. No watermark is sent, so no window closes. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 60}
      features: [{name: amount, type: float32}, {name: risk, type: float32}]
      label_sources: [{name: issuer}]
      """;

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
    try (TestCluster cluster = TestCluster.start(CONFIG_YAML, 3);
        LabeljoinClient client =
            LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
      ApiCaller api = new ApiCaller(cluster.get());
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
  }
}
