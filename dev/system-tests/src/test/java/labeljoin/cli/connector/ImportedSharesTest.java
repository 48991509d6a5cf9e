package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that a running cluster does not take an import for its partitions' shares of the labels.
 */
class ImportedSharesTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-01T20:00:00Z}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer, partitions: 2}]
      windows: [1h]
      """;
  private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");
  private static final Instant PAUSE_TIME = START_TIME.plus(Duration.ofHours(12));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedPartitionHoldsTheFrontierAfterALaterImport(
      boolean hasLabelFile, @TempDir Path directory) throws Exception {
    List<String> lines =
        new ArrayList<>(List.of("request_id,event_time,merchant_id,amount,label,label_time"));
    List<String> labelLines = new ArrayList<>(List.of("request_id,label_time,label"));
    for (int index = 0; index < 1000; index++) {
      Instant time = START_TIME.plusSeconds(30L * index);
      lines.add(
          "p%d,%s,m,1,%s"
              .formatted(index, time, hasLabelFile ? "," : "fraud," + time.plusSeconds(60)));
      labelLines.add("p" + index + ",2026-01-01T00:00:00Z,fraud");
    }
    Path file = Files.write(directory.resolve("history.csv"), lines);
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      sendWatermark(api, 0, START_TIME);
      sendWatermark(api, 1, START_TIME);
      // A label on each partition shows that both have begun to deliver.
      for (int partition = 0; partition < 2; partition++) {
        api.score("live" + partition, START_TIME, Map.of());
        api.post(
            "/v1/labels",
            Map.of(
                "source",
                "issuer",
                "partition",
                partition,
                "labels",
                List.of(
                    ApiCaller.createLabel(
                        "live" + partition, START_TIME.plusSeconds(60), "fraud", 0))));
      }
      if (hasLabelFile) {
        Path labelFile = Files.write(directory.resolve("labels.csv"), labelLines);
        CommandRunner.runCommand(
            List.of(
                "labels",
                "import",
                labelFile.toString(),
                "--source=issuer",
                "--url=" + cluster.get().getScorerUrls().getFirst()));
      }
      CommandRunner.runCommand(
          List.of(
              "payments",
              "import",
              file.toString(),
              "--source=issuer",
              "--watermark=" + PAUSE_TIME,
              "--url=" + cluster.get().getScorerUrls().getFirst()));
      sendWatermark(api, 0, START_TIME.plus(Duration.ofHours(20)));

      ApiCaller.waitUntil(
          "the frontier is estimated",
          () -> readFrontier(api).isAfter(PAUSE_TIME.minus(Duration.ofHours(1))));
      assertThat(readFrontier(api)).isBefore(PAUSE_TIME);
    }
  }

  @Test
  void aPausedPartitionWithoutLabelsHoldsNothingAfterTheImportOfOneLabel(@TempDir Path directory)
      throws Exception {
    List<String> lines =
        new ArrayList<>(List.of("request_id,event_time,merchant_id,amount,label,label_time"));
    List<Object> labels = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      Instant time = START_TIME.plusSeconds(30L * index);
      lines.add("p%d,%s,m,1,,".formatted(index, time));
      labels.add(ApiCaller.createLabel("p" + index, time.plusSeconds(60), "fraud", 0));
    }
    Path file = Files.write(directory.resolve("payments.csv"), lines);
    Path labelFile =
        Files.write(
            directory.resolve("labels.csv"),
            List.of("request_id,label_time,label", "p0,2026-01-01T00:01:00Z,fraud"));
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      String url = "--url=" + cluster.get().getScorerUrls().getFirst();
      api.post("/v1/labels", Map.of("source", "issuer", "labels", labels.subList(1, 1000)));
      CommandRunner.runCommand(
          List.of("payments", "import", file.toString(), "--source=issuer", url));
      CommandRunner.runCommand(
          List.of("labels", "import", labelFile.toString(), "--source=issuer", url));
      sendWatermark(api, 1, PAUSE_TIME);
      sendWatermark(api, 0, START_TIME.plus(Duration.ofHours(20)));

      ApiCaller.waitUntil(
          "the frontier passes the pause", () -> readFrontier(api).isAfter(PAUSE_TIME));
    }
  }

  private static void sendWatermark(ApiCaller api, int partition, Instant time) {
    api.post(
        "/v1/labels",
        Map.of(
            "source",
            "issuer",
            "partition",
            partition,
            "labels",
            List.of(),
            "watermark",
            time.toString()));
  }

  private static Instant readFrontier(ApiCaller api) {
    return Instant.parse(
        api.get("/v1/cuts/" + api.flush().get("cut")).at("/windows/1h/frontier").asText());
  }
}
