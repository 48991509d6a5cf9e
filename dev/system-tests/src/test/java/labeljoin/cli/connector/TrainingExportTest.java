package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.connectors.parquet.ParquetTable;
import labeljoin.connectors.table.RowReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrainingExportTest {
  private static final Instant ORIGIN = Instant.parse("2026-03-01T00:00:00Z");
  private static final String CONFIG =
      """
      clock: {origin: 2026-03-01T00:00:00Z}
      features: [{name: amount, type: float32}, {name: risk, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      """;
  private static final String MODEL =
      """
      tree
      objective=binary sigmoid:1
      feature_names=risk
      Tree=0
      num_leaves=2
      split_feature=0
      threshold=0.5
      decision_type=2
      left_child=-1
      right_child=-2
      leaf_value=-4 -2
      end of trees
      """;

  @Test
  void omitsAFeatureThatAPinnedModelKeepsFromRetiring(@TempDir Path directory) throws Exception {
    Path model = Files.writeString(directory.resolve("model.txt"), MODEL);
    Path output = directory.resolve("examples.parquet");
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      api.score("p", ORIGIN.minus(Duration.ofDays(1)), Map.of("amount", 1, "risk", 1));
      api.sendWatermark("issuer", ORIGIN);
      api.flush();
      runCommand(cluster, "models", "import", model.toString(), "--stage=own");
      runCommand(cluster, "models", "promote", "own", "--force");
      runCommand(cluster, "features", "retire", "risk");
      ApiCaller.waitUntil(
          "the feature is retiring",
          () -> runCommand(cluster, "features", "list").contains("retiring"));

      runCommand(
          cluster, "examples", "export", "--window=1h", "--for-training", "--output=" + output);
    }

    try (ParquetTable table = new ParquetTable(output);
        RowReader rows = table.openRows(List.of())) {
      assertThat(rows.getColumnNames()).contains("feature_amount").doesNotContain("feature_risk");
    }
  }

  @ParameterizedTest
  @CsvSource({"1h, --for-training, 0", "newest, --for-training, 0", "1h, --shard-count=1, 1"})
  void aDeclinedPaymentThatAnotherSourceConfirmsHasWeightZeroForTraining(
      String window, String option, String expectedWeight, @TempDir Path directory)
      throws Exception {
    Path output = directory.resolve("examples.parquet");
    Instant eventTime = ORIGIN.minus(Duration.ofDays(1));
    String config = CONFIG.replace("{name: issuer}", "{name: decision}, {name: issuer}");
    try (TestCluster cluster = TestCluster.start(config, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      api.score("p", eventTime, Map.of("amount", 1, "risk", 1));
      api.sendLabels("decision", List.of(ApiCaller.createLabel("p", eventTime, "declined", 0)));
      api.sendLabels(
          "issuer", List.of(ApiCaller.createLabel("p", eventTime.plusSeconds(60), "legit", 0)));
      api.sendWatermark("decision", ORIGIN);
      api.sendWatermark("issuer", ORIGIN);
      api.flush();
      runCommand(cluster, "examples", "export", "--window=" + window, option, "--output=" + output);
    }

    try (ParquetTable table = new ParquetTable(output);
        RowReader rows = table.openRows(List.of())) {
      assertThat(Objects.requireNonNull(rows.readRow()).getCell("weight").text())
          .isEqualTo(expectedWeight);
    }
  }

  private static String runCommand(TestCluster cluster, String... arguments) {
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--url=" + cluster.get().getScorerUrls().getFirst()))
            .toList());
  }
}
