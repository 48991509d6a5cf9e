package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.cli.TestCluster;
import labeljoin.cli.cluster.LocalNode;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * The join's contract, through HTTP on three processes. The payments are 100 days old, so
 * watermarks alone close their windows. The tests share the cluster, and each has ids of its own.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class JoinScenariosTest {
  private static final String CONFIG =
      """
      features:
        - {name: amount, type: float32}
        - {name: ratio, type: float64}
        - {name: count, type: int64}
        - {name: online, type: bool}
        - {name: country, type: string}
      label_sources:
        - {name: customer, partitions: 1}
        - {name: issuer, partitions: 1}
        - {name: chargeback, partitions: 1}
      windows: [1h, 1d, 7d, 30d, 60d]
      retention: 180d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;
  private static final List<String> WINDOWS = List.of("1h", "1d", "7d", "30d", "60d");
  private static final Map<String, Object> FEATURES = Map.of("amount", 12.5);
  private static final int ORDERING_COUNT = 24;

  private final Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
  private final Instant start = now.minus(Duration.ofDays(100));
  private TestCluster cluster;
  private ApiCaller api;
  private JsonNode cutWithSilentSource;
  private JsonNode closingCut;

  @BeforeAll
  void sendInputsAndCloseWindows() throws Exception {
    cluster = TestCluster.start(CONFIG, 3);
    api = new ApiCaller(cluster.get());
    sendInputs();
    api.sendWatermark("customer", now);
    api.sendWatermark("issuer", now);
    restartCluster();
    cutWithSilentSource = api.flush();
    api.sendWatermark("chargeback", now);
    closingCut = api.flush();
  }

  @AfterAll
  void stopCluster() throws Exception {
    cluster.close();
  }

  private void sendInputs() {
    IntStream.range(0, 100)
        .parallel()
        .forEach(index -> api.score("quiet-" + index, start.plusSeconds(index), FEATURES));
    for (String id : List.of("day-59", "minute-1", "twin-fraud", "twin-legit")) {
      api.score(id, start, FEATURES);
    }
    api.sendLabels("chargeback", List.of(createLabel("day-59", getTimeAfterDays(59), "fraud", 0)));
    api.sendLabels(
        "customer",
        List.of(
            createLabel("minute-1", start.plusSeconds(60), "fraud", 0),
            createLabel("twin-fraud", start, "fraud", 0)));
    sendBoundaryLabels();
    IntStream.range(0, ORDERING_COUNT).parallel().forEach(this::sendDispute);
  }

  private void sendBoundaryLabels() {
    for (String batching : List.of("single", "together", "with-watermark")) {
      List<Map<String, Object>> labels = new ArrayList<>();
      for (int offset = -1; offset <= 1; offset++) {
        api.score(batching + offset, start, FEATURES);
        labels.add(
            createLabel(batching + offset, getTimeAfterDays(1).plusMillis(offset), "fraud", 0));
      }
      switch (batching) {
        case "single" ->
            labels.reversed().forEach(label -> api.sendLabels("issuer", List.of(label)));
        case "together" -> api.sendLabels("issuer", labels);
        default ->
            api.post(
                "/v1/labels",
                Map.of(
                    "source",
                    "issuer",
                    "labels",
                    labels,
                    "watermark",
                    getTimeAfterDays(2).toString()));
      }
    }
  }

  /** Sends one permutation of a payment and three events, each twice. */
  private void sendDispute(int ordering) {
    String id = "dispute-" + ordering;
    List<Runnable> steps =
        new ArrayList<>(
            List.of(
                () -> api.score(id, start, FEATURES),
                () ->
                    api.sendLabels(
                        "chargeback", List.of(createLabel(id, getTimeAfterDays(5), "fraud", 0))),
                () ->
                    api.sendLabels(
                        "chargeback", List.of(createLabel(id, getTimeAfterDays(40), "fraud", 1))),
                () ->
                    api.sendLabels(
                        "chargeback",
                        List.of(
                            createLabel(id, getTimeAfterDays(40).plusMillis(500), "legit", 1)))));
    for (int code = ordering; !steps.isEmpty(); code /= steps.size() + 1) {
      Runnable step = steps.remove(code % steps.size());
      step.run();
      step.run();
    }
  }

  @Test
  void silentSourceHoldsEveryFrontierAcrossARestart() {
    assertThat(cutWithSilentSource.at("/sources/issuer/watermarks/0").asText())
        .isEqualTo(now.toString());
    assertThat(cutWithSilentSource.at("/sources/chargeback/watermarks/0").isNull()).isTrue();
    assertThat(cutWithSilentSource.findValues("frontier")).hasSize(5).allMatch(JsonNode::isNull);
    assertThat(api.getLines("/v1/examples?window=1h&cut=" + cutWithSilentSource.get("cut")))
        .isEmpty();
  }

  @Test
  void heartbeatsAloneEmitEachExampleOnce() {
    for (String window : WINDOWS) {
      assertThat(readIds("/v1/examples?window=" + window, "quiet-"))
          .hasSize(100)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void shardsAndTimeRangesPartitionTheExamples() {
    List<String> sharded = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      sharded.addAll(readIds("/v1/examples?window=1d&shard_count=3&shard=" + shard, "quiet-"));
    }
    assertThat(sharded).hasSize(100).doesNotHaveDuplicates();
    assertThat(
            readIds(
                "/v1/examples?window=1d&from_time="
                    + start.plusSeconds(7)
                    + "&to_time="
                    + start.plusSeconds(9),
                ""))
        .containsExactlyInAnyOrder("quiet-7", "quiet-8");
  }

  @Test
  void windowIncludesItsLastMillisecond() {
    for (String batching : List.of("single", "together", "with-watermark")) {
      assertThat(readLabels(batching + -1)).isEqualTo("01111");
      assertThat(readLabels(batching + 0)).isEqualTo("01111");
      assertThat(readLabels(batching + 1)).isEqualTo("00111");
    }
  }

  @Test
  void lateChargebackGivesOnePositiveAndNoNegative() {
    assertThat(readLabels("day-59")).isEqualTo("00001");
    assertThat(readChanges("day-59", "60d")).containsExactly("1:1");
  }

  @Test
  void earlyLabelSurvivesARestart() {
    assertThat(readLabels("minute-1")).isEqualTo("11111");
  }

  @Test
  void identicalPaymentsStaySeparate() {
    assertThat(readLabels("twin-fraud")).isEqualTo("11111");
    assertThat(readLabels("twin-legit")).isEqualTo("00000");
  }

  @Test
  void everyOrderingOfADisputeGivesOneLabel() {
    for (int ordering = 0; ordering < ORDERING_COUNT; ordering++) {
      JsonNode history = api.get("/v1/predictions/dispute-" + ordering);
      assertThat(history.get("labels")).hasSize(3);
      assertThat(history.get("examples").findValuesAsText("label"))
          .containsExactly("0", "0", "0", "0", "0");
      assertThat(history.get("examples").findValuesAsText("label_source"))
          .containsExactlyInAnyOrder("null", "null", "chargeback", "chargeback", "chargeback");
    }
  }

  @Test
  void resendingEverythingAfterACrashChangesNothing() throws Exception {
    String changesPath = "/v1/example-changes?cut=" + closingCut.get("cut");
    List<JsonNode> changes = api.getLines(changesPath);
    long cutBefore = api.flush().get("cut").asLong();
    restartCluster();
    sendInputs();
    JsonNode cut = api.flush();
    assertThat(cut.get("sources")).isEqualTo(closingCut.get("sources"));
    assertThat(api.get("/v1/cuts/" + closingCut.get("cut"))).isEqualTo(closingCut);
    assertThat(api.getLines(changesPath)).isNotEmpty().containsExactlyInAnyOrderElementsOf(changes);
    assertThat(api.getLines("/v1/example-changes?after_cut=" + cutBefore)).isEmpty();
  }

  @Test
  void timesInTheFutureCloseNoWindow() {
    Instant nextYear = now.plus(Duration.ofDays(365));
    Object label = createLabel("future", nextYear, "fraud", 0);
    assertThat(
            api.send("/v1/labels", Map.of("source", "issuer", "labels", List.of(label)))
                .statusCode())
        .isEqualTo(400);
    assertThat(
            api.send("/v1/labels", Map.of("source", "issuer", "watermark", nextYear.toString()))
                .statusCode())
        .isEqualTo(400);
    assertThat(api.flush().get("sources")).isEqualTo(closingCut.get("sources"));
    assertThat(api.send("/v1/predictions/future", null).statusCode()).isEqualTo(404);
    assertThat(api.send("/v1/cuts/999999", null).statusCode()).isEqualTo(404);
  }

  @Test
  void reimportedFileFillsGapsAndDoublesNothing() {
    List<Map<String, Object>> file = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      api.score("file-" + index, start, FEATURES);
      file.add(createLabel("file-" + index, getTimeAfterDays(2), "fraud", 0));
    }
    api.sendLabels("issuer", file.subList(2, 40));
    api.flush();
    api.sendLabels("issuer", file);
    api.flush();
    api.sendLabels("issuer", file);
    api.flush();
    assertThat(api.getLines("/v1/examples?window=7d"))
        .filteredOn(example -> example.get("request_id").asText().startsWith("file-"))
        .hasSize(40)
        .allMatch(example -> example.get("label").asInt() == 1);
    assertThat(readChanges("file-0", "7d")).containsExactly("1:0", "2:1");
    assertThat(api.get("/v1/predictions/file-5").get("labels")).hasSize(1);
  }

  @Test
  void holdsALabelUntilItsPredictionArrives() {
    api.sendLabels("customer", List.of(createLabel("early", start, "declined", 0)));
    api.flush();
    assertThat(api.get("/v1/status").get("held_label_count").asInt()).isEqualTo(1);
    assertThat(api.get("/v1/predictions/early").at("/labels/0/source").asText())
        .isEqualTo("customer");
    api.score("early", start, FEATURES);
    api.flush();
    assertThat(api.get("/v1/status").get("held_label_count").asInt()).isZero();
    assertThat(api.get("/v1/predictions/early").get("examples").findValuesAsText("weight"))
        .hasSize(5)
        .containsOnly("0");
  }

  @Test
  void reportsALabelOlderThanTheRetentionAsUnmatched() {
    api.sendLabels(
        "issuer", List.of(createLabel("orphan", now.minus(Duration.ofDays(181)), "fraud", 0)));
    api.flush();
    assertThat(readIds("/v1/unmatched-labels", "")).containsExactly("orphan");
  }

  @Test
  void exampleCarriesTheHighestAttemptAndTheFirstEventTime() {
    api.score("retried", start, FEATURES);
    api.flush();
    api.post(
        "/v1/score",
        Map.of(
            "request_id",
            "retried",
            "event_time",
            getTimeAfterDays(1).toString(),
            "merchant_id",
            "m",
            "attempt",
            1,
            "features",
            Map.of("amount", 7)));
    api.flush();
    JsonNode history = api.get("/v1/predictions/retried");
    assertThat(history.get("records")).hasSize(2);
    assertThat(history.get("examples").findValuesAsText("amount")).hasSize(5).containsOnly("7.0");
    assertThat(history.get("examples").findValuesAsText("event_time"))
        .containsOnly(start.toString());
    api.score("retried", getTimeAfterDays(1).plusMillis(1), FEATURES);
    api.flush();
    assertThat(api.get("/v1/predictions/retried").get("examples")).hasSize(10);
  }

  @Test
  void extremeValuesReachTheExampleUnchanged() {
    String id = "a/b+c ?#%é😀";
    Map<String, Object> features =
        Map.of(
            "amount",
            -0.0f,
            "ratio",
            Double.MIN_VALUE,
            "count",
            Long.MIN_VALUE,
            "online",
            false,
            "country",
            "\0\"" + "é".repeat(511));
    api.score(id, start, features);
    api.flush();
    JsonNode stored =
        api.get(
                "/v1/predictions/"
                    + java.net.URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20"))
            .at("/examples/0/features");
    assertThat(stored.get("amount").asText()).isEqualTo("-0.0");
    assertThat(stored.get("ratio").asDouble()).isEqualTo(Double.MIN_VALUE);
    assertThat(stored.get("count").asLong()).isEqualTo(Long.MIN_VALUE);
    assertThat(stored.get("online").asText()).isEqualTo("false");
    assertThat(stored.get("country").asText()).isEqualTo(features.get("country"));
  }

  private void restartCluster() throws Exception {
    for (LocalNode node : cluster.get().getNodes()) {
      cluster.get().kill(node.id());
    }
    cluster.get().startAll();
  }

  private Instant getTimeAfterDays(int dayCount) {
    return start.plus(Duration.ofDays(dayCount));
  }

  private List<String> readIds(String path, String prefix) {
    return api.getLines(path).stream()
        .map(line -> line.get("request_id").asText())
        .filter(id -> id.startsWith(prefix))
        .toList();
  }

  /** Returns the labels of an id's examples, in the order of the windows. */
  private String readLabels(String requestId) {
    return api.get("/v1/predictions/" + requestId)
        .get("examples")
        .valueStream()
        .sorted(Comparator.comparingInt(example -> WINDOWS.indexOf(example.get("window").asText())))
        .map(example -> example.get("label").asText())
        .collect(Collectors.joining());
  }

  /** Returns {@code revision:label} for each emission of one example. */
  private List<String> readChanges(String requestId, String window) {
    List<JsonNode> changes = api.getLines("/v1/example-changes?window=" + window);
    assertThat(changes)
        .containsExactlyInAnyOrderElementsOf(
            api.getLines("/v1/example-changes").stream()
                .filter(line -> line.get("window").asText().equals(window))
                .toList());
    return changes.stream()
        .filter(line -> line.get("request_id").asText().equals(requestId))
        .map(line -> line.get("revision") + ":" + line.get("label"))
        .toList();
  }
}
