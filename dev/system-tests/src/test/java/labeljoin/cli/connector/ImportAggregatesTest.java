package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imported rows carry their point-in-time aggregates. */
@Timeout(240)
class ImportAggregatesTest {
  private static final String CONFIG =
      """
      features: [{name: amount, type: float32}, {name: card, type: string, log_only: true}]
      aggregates:
        - {name: count_1h, key: card, function: count, window: 1h}
        - {name: sum_1d, key: card, function: sum, feature: amount, window: 1d}
        - {name: frauds_1d, key: card, function: fraud_count, window: 1d}
      label_sources: [{name: issuer}]
      """;

  private static Instant startTime;

  private static TestCluster cluster;
  private static ApiCaller api;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    cluster = TestCluster.startWithTls(CONFIG);
    api = new ApiCaller(cluster.get());
    ApiCaller.waitUntil(
        "every copy is in sync",
        () -> api.get("/v1/status").get("under_replicated_count").asInt() == 0);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void logsPointInTimeValuesThatCountForLaterPayments() throws IOException {
    // The frontiers are unset, so this prediction has no example.
    api.score("other", getTime(250), Map.of("card", "other"));
    Path file = directory.resolve("payments.csv");
    Files.write(
        file,
        List.of(
            "request_id,event_time,merchant_id,amount,card,label,label_time",
            "recent," + getTime(5) + ",m,16,c,,",
            "third," + getTime(400) + ",m,4,c,,",
            "first," + getTime(450) + ",m,1,c,fraud," + getTime(410),
            "overlapping," + getTime(240) + ",m,8,c,,",
            "second," + getTime(420) + ",m,2,c,,",
            "second," + getTime(419) + ",m,200,c,,"));
    for (int run = 0; run < 2; run++) {
      importFile(file);
      JsonNode live =
          api.post(
              "/v1/score",
              Map.of(
                  "request_id",
                  "live",
                  "event_time",
                  startTime.toString(),
                  "merchant_id",
                  "m",
                  "features",
                  Map.of("card", "c"),
                  "return_derived_features",
                  true));
      assertThat(formatValues(live)).containsExactly("1", "31.0", "1");
      api.flush();
      assertThat(readValues("first")).containsExactly("0", "0.0", "0");
      assertThat(readValues("second")).containsExactly("1", "1.0", "0");
      assertThat(readValues("third")).containsExactly("2", "3.0", "1");
      assertThat(readValues("overlapping")).containsExactly("", "", "");
      assertThat(readValues("recent")).containsExactly("0", "", "");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"4.11111E+15", "500000199.0", "'0042"})
  void refusesAKeyThatWasFormattedAsANumber(String card) throws IOException {
    Path file =
        Files.write(
            directory.resolve("reformatted.csv"),
            List.of(
                "request_id,event_time,merchant_id,amount,Card,label,label_time",
                "without-card," + getTime(5000) + ",m,1.0,,,",
                "namibian," + getTime(5000) + ",m,1.0,NA,,",
                "reformatted," + getTime(5000) + ",m,1.0," + card + ",,"));

    assertThatThrownBy(() -> importFile(file)).hasMessageContainingAll("line 4", "Card", "as text");

    api.flush();
    assertThat(api.send("/v1/predictions/without-card", null).statusCode()).isEqualTo(404);
  }

  @Test
  void acceptsValuesOnlyFromAnAdministratorAndForAnAggregate() throws IOException {
    assertThatThrownBy(() -> importValue("score", "count_1h", 1L))
        .hasMessageContaining("lacks the scope admin");
    assertThatThrownBy(() -> importValue("admin", "amount", 1f))
        .hasMessageContaining("unknown aggregate");
    assertThatThrownBy(() -> importValue("admin", "count_1h", 1f))
        .hasMessageContaining("int64_values");
    assertThatThrownBy(() -> importValue("admin", "sum_1d", Float.NaN))
        .hasMessageContaining("sum_1d");
  }

  private static void importValue(String tokenName, String name, Number value) throws IOException {
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress()))
            .setToken(
                Files.readString(cluster.get().getDirectory().getTokenFile(tokenName)).strip())
            .setTrustedCertificates(cluster.get().getDirectory().getAuthorityCertificate())
            .setTimeout(Duration.ofMinutes(1))
            .connect()) {
      client
          .score(
              client
                  .createRequest("refused", startTime.toEpochMilli(), "m")
                  .markImported(Map.of(name, value)))
          .join();
    }
  }

  private static void importFile(Path file) {
    CommandRunner.runCommand(
        List.of(
            "payments",
            "import",
            file.toString(),
            "--source",
            "issuer",
            "--url",
            cluster.get().getScorerUrls().getFirst(),
            "--ca-file",
            cluster.get().getDirectory().getAuthorityCertificate().toString(),
            "--token-file",
            cluster.get().getDirectory().getTokenFile("admin").toString()));
  }

  private static List<String> readValues(String requestId) {
    JsonNode records = api.get("/v1/predictions/" + requestId).get("records");
    assertThat(records.size()).as("the record count of %s", requestId).isEqualTo(1);
    return formatValues(records.get(0));
  }

  private static List<String> formatValues(JsonNode record) {
    return Stream.of("count_1h", "sum_1d", "frauds_1d")
        .map(name -> record.get("derived_features").path(name).asText())
        .toList();
  }

  private static Instant getTime(int ageMinutes) {
    return startTime.minus(Duration.ofMinutes(ageMinutes));
  }
}
