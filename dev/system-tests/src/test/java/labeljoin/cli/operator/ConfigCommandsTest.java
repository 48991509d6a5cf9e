package labeljoin.cli.operator;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sources, windows and the retention change on three processes. An hour lasts a second. */
class ConfigCommandsTest {
  private static final String CONFIG_YAML =
      """
      clock: {speed: 3600}
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer}, {name: issuer}]
      windows: [2h]
      retention: 300d
      """;

  private TestCluster cluster;
  private ApiCaller api;

  @Test
  void theChangesApplyToLaterCutsAndSurviveARestore(@TempDir Path backups) throws Exception {
    try (TestCluster started = TestCluster.start(CONFIG_YAML, 3)) {
      cluster = started;
      api = new ApiCaller(cluster.get());
      Instant earlierTime = readClock().minus(Duration.ofDays(1));
      api.score("earlier", earlierTime, Map.of());
      api.sendLabels("customer", List.of(createLabel("earlier", earlierTime, "legit", 0)));
      JsonNode earlierCut = closeWindows(earlierTime, "customer", "issuer");

      runCommand("sources", "add", "review", "--min-delay=1m", "--before=issuer");
      runCommand("windows", "add", "1h");
      runCommand("retention", "set", "400d");
      assertThatThrownBy(() -> runCommand("windows", "add", "3h"))
          .hasMessageContaining("shorter than the longest window, 2h");
      assertThatThrownBy(() -> runCommand("retention", "set", "400"))
          .hasMessageContaining("retention must be a whole number");
      assertThat(
              api.send("/v1/admin/sources", Map.of("name", "other", "partition", 2)).statusCode())
          .isEqualTo(400);

      Instant laterTime =
          Instant.parse(
                  api.get("/v1/cuts/" + api.flush().get("cut"))
                      .at("/windows/1h/start_time")
                      .asText())
              .plusMillis(1);
      api.score("later", laterTime, Map.of());
      api.sendLabels(
          "review",
          List.of(
              createLabel("earlier", earlierTime, "fraud", 0),
              createLabel("later", laterTime, "fraud", 0)));
      api.sendLabels(
          "issuer",
          List.of(createLabel("later", laterTime.plus(Duration.ofMinutes(90)), "legit", 0)));
      closeWindows(laterTime, "customer", "review", "issuer");
      assertChangesApplied(earlierCut);
      waitUntil(
          "the metrics have the new window",
          () -> api.getText("/metrics").contains("window=\"1h\""));

      runCommand("backup", "--to=" + backups);
      cluster.replaceByRestore("--from=" + backups);
      api = new ApiCaller(cluster.get());
      api.flush();
      assertChangesApplied(earlierCut);
      assertThat(api.get("/v1/status").at("/source_states/review/awaits_resend").asBoolean())
          .isTrue();
    }
  }

  private void assertChangesApplied(JsonNode earlierCut) {
    JsonNode status = api.get("/v1/status");
    assertThat(status.get("sources").fieldNames())
        .toIterable()
        .containsExactly("customer", "review", "issuer");
    assertThat(status.get("windows").fieldNames()).toIterable().containsExactly("1h", "2h");
    assertThat(status.get("retention_ms").asLong()).isEqualTo(Duration.ofDays(400).toMillis());
    assertThat(listLabelSources("window=1h")).containsExactly("later review");
    assertThat(listLabelSources("window=2h"))
        .containsExactlyInAnyOrder("earlier review", "later issuer");

    JsonNode cut = earlierCut.get("cut");
    assertThat(api.get("/v1/cuts/" + cut)).isEqualTo(earlierCut);
    assertThat(listLabelSources("window=1h&cut=" + cut)).isEmpty();
    assertThat(listLabelSources("window=2h&cut=" + cut)).containsExactly("earlier customer");
  }

  /** Returns a cut in which every window of a payment at {@code eventTime} is closed. */
  private JsonNode closeWindows(Instant eventTime, String... sources) {
    waitUntil(
        "every frontier passes " + eventTime,
        () -> {
          Instant now = readClock();
          Stream.of(sources).forEach(source -> api.sendWatermark(source, now));
          return api.get("/v1/cuts/" + api.flush().get("cut"))
              .get("windows")
              .valueStream()
              .allMatch(
                  window ->
                      window.hasNonNull("frontier")
                          && Instant.parse(window.get("frontier").asText()).isAfter(eventTime));
        });
    return api.get("/v1/cuts/" + api.flush().get("cut"));
  }

  private List<String> listLabelSources(String query) {
    return api.getLines("/v1/examples?" + query).stream()
        .map(
            example ->
                example.get("request_id").asText() + " " + example.get("label_source").asText())
        .toList();
  }

  private Instant readClock() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  private void runCommand(String... arguments) {
    String url = "--url=" + String.join(",", cluster.get().getScorerUrls());
    CommandRunner.runCommand(Stream.concat(Stream.of(arguments), Stream.of(url)).toList());
  }
}
