package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.ClusterDirectory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes disputes that name aliases through a cluster with TLS, using the narrowest token for each
 * call.
 */
class DisputesTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-02T00:00:00Z}
      features: []
      label_sources: [{name: issuer, partitions: 1}, {name: chargeback, partitions: 1}]
      windows: [1h]
      """;
  private static final String EXAMPLES = "../../examples/disputes/";
  private static final Instant TIME = Instant.parse("2026-01-01T00:00:00Z");

  private static TestCluster cluster;
  private static ApiCaller api;
  private static ApiCaller aliasCaller;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithTls(CONFIG);
    api = new ApiCaller(cluster.get());
    String aliasToken =
        runCommand("admin", "tokens", "add", "clearing", "--scope", "alias").strip();
    aliasCaller = createCaller(aliasToken);
    // A new token reaches each scorer with its next heartbeat.
    for (String url : cluster.get().getScorerUrls()) {
      var caller = new ApiCaller(List.of(url), cluster.get().getDirectory(), aliasToken);
      ApiCaller.waitUntil(
          "the token is known",
          () -> caller.send("/v1/aliases", Map.of("aliases", List.of())).statusCode() == 200);
    }
    api.sendWatermark("issuer", TIME.plusSeconds(7200));
    api.sendWatermark("chargeback", TIME.plusSeconds(7200));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void aLabelIsHeldUntilItsAliasArrivesAndTheFirstAliasWins() throws Exception {
    api.score("pay", TIME, Map.of());
    Map<String, Object> label =
        Map.of("alias", "arn", "label_time", TIME.toString(), "label", "fraud");
    api.sendLabels("issuer", List.of(label));
    api.flush();
    assertThat(api.getLines("/v1/held-labels?source=issuer"))
        .extracting(held -> held.path("alias").asText())
        .contains("arn");
    assertThat(readOutcome("pay")).isEqualTo("0 null");

    sendAlias("arn", "pay");
    api.flush();
    assertThat(readOutcome("pay")).isEqualTo("1 issuer");

    sendAlias("arn", "other");
    api.sendLabels("issuer", List.of(label, ApiCaller.createLabel("pay", TIME, "fraud", 0)));
    api.flush();
    assertThat(api.get("/v1/predictions/pay").get("labels")).hasSize(1);
    assertThat(api.send("/v1/predictions/other", null).statusCode()).isEqualTo(404);
    assertThat(api.getLines("/v1/alias-conflicts"))
        .extracting(
            conflict ->
                conflict.get("request_id").asText()
                    + " "
                    + conflict.get("rejected_request_id").asText())
        .containsExactly("pay other");
  }

  @Test
  void importsStripeEventsAndFallsBackAfterAWonDispute() {
    for (int index = 1; index <= 3; index++) {
      api.score("stripe-" + index, TIME, Map.of());
    }
    api.sendLabels("issuer", List.of(ApiCaller.createLabel("stripe-2", TIME, "fraud", 0)));
    sendAlias("ch_2", "stripe-2");
    sendAlias("ch_3", "stripe-3");
    String[] command = {
      "labels",
      "import",
      EXAMPLES + "stripe.ndjson",
      "--source=chargeback",
      "--mapping=" + EXAMPLES + "stripe.yaml"
    };

    assertThat(runCommand("label-chargeback", command))
        .contains(
            "Imported 3 labels",
            "Skipped 2 events",
            "2 of 3 name a known alias",
            "\"ch_1\", on line 1");
    sendAlias("ch_1", "stripe-1");
    assertThat(runCommand("label-chargeback", command)).contains("3 of 3 name a known alias");
    assertThat(Stream.of("stripe-1", "stripe-2", "stripe-3").map(DisputesTest::readOutcome))
        .containsExactly("1 chargeback", "1 issuer", "0 null");
  }

  @Test
  void importsATableOfAliases(@TempDir Path directory) throws IOException {
    api.score("cleared", TIME, Map.of());
    sendAlias("0042", "cleared");
    Path file =
        Files.writeString(
            directory.resolve("reports.csv"), "ARN,label_time,label\n0042," + TIME + ",fraud\n");

    assertThat(
            runCommand(
                "label-issuer",
                "labels",
                "import",
                file.toString(),
                "--source=issuer",
                "--alias-column=ARN"))
        .contains("1 of 1 name a known alias");
    assertThat(readOutcome("cleared")).isEqualTo("1 issuer");
    assertThatThrownBy(
            () ->
                runCommand(
                    "label-issuer",
                    "labels",
                    "import",
                    file.toString(),
                    "--source=issuer",
                    "--label=fraud",
                    "--mapping=" + EXAMPLES + "stripe.yaml"))
        .hasMessageContaining("--label cannot be used with --mapping");
  }

  @Test
  void aLabelTokenCannotSendAliases() throws Exception {
    ApiCaller caller =
        createCaller(
            Files.readString(cluster.get().getDirectory().getTokenFile("label-issuer")).strip());

    assertThat(caller.send("/v1/aliases", Map.of("aliases", List.of())).statusCode())
        .isEqualTo(403);
  }

  private static void sendAlias(String alias, String requestId) {
    aliasCaller.post(
        "/v1/aliases", Map.of("aliases", List.of(Map.of("alias", alias, "request_id", requestId))));
  }

  private static String readOutcome(String requestId) {
    JsonNode example = api.get("/v1/predictions/" + requestId).at("/examples/0");
    return example.get("label").asText() + " " + example.get("label_source").asText();
  }

  private static ApiCaller createCaller(String token) throws IOException {
    return new ApiCaller(cluster.get().getScorerUrls(), cluster.get().getDirectory(), token);
  }

  private static String runCommand(String tokenName, String... arguments) {
    ClusterDirectory files = cluster.get().getDirectory();
    Stream<String> connection =
        Stream.of(
            "--url=" + cluster.get().getScorerUrls().getFirst(),
            "--ca-file=" + files.getAuthorityCertificate(),
            "--token-file=" + files.getTokenFile(tokenName));
    return CommandRunner.runCommand(Stream.concat(Stream.of(arguments), connection).toList());
  }
}
