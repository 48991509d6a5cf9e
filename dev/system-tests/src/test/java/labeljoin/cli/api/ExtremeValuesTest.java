package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.cli.TestCluster;
import org.junit.jupiter.api.Test;

/**
 * Valid requests at the limits of the API, through scoring, the join and training on three
 * processes with 512 MiB of heap each. Closing a cluster fails the test if a node has stopped.
 */
class ExtremeValuesTest {
  private static final Instant YEAR_ZERO = Instant.parse("0000-01-01T00:00:00Z");
  private static final String SMALL_PIPELINE =
      """
      label_sources: [{name: issuer}]
      windows: [1h]
      """;

  @Test
  void trainsOnNumericExtremesAtTheEndOfYear9999() throws Exception {
    String config =
        """
        clock: {origin: 9999-10-01T00:00:00Z, speed: 720}
        features:
          - {name: single, type: float32}
          - {name: double, type: float64}
          - {name: integer, type: int64}
          - {name: text, type: string}
        retention: 36500d
        dedupe_window: 36500d
        """;
    List<Float> floats = List.of(Float.MAX_VALUE, -Float.MAX_VALUE, Float.MIN_VALUE, -0f, 1f);
    List<Double> doubles = List.of(Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE, -0d);
    List<Long> integers = List.of(Long.MAX_VALUE, Long.MIN_VALUE, 0L);
    List<String> strings = List.of("", "\0", "9".repeat(19), "-0", "f".repeat(1024), "😀", "00");
    List<Map<String, Object>> features =
        IntStream.range(0, 840)
            .mapToObj(
                index ->
                    Map.<String, Object>of(
                        "single", floats.get(index % floats.size()),
                        "double", doubles.get(index % doubles.size()),
                        "integer", integers.get(index % integers.size()),
                        "text", strings.get(index % strings.size())))
            .toList();
    try (TestCluster cluster = TestCluster.start(config + SMALL_PIPELINE, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      Instant oldestTime = readNow(api).minus(Duration.ofDays(36_499));
      api.score("oldest", oldestTime, Map.of());
      // Without the event time, a label that is dated so long before its payment is held.
      Map<String, Object> label =
          new HashMap<>(createLabel("oldest", YEAR_ZERO, "fraud", Integer.MAX_VALUE));
      label.put("event_time", oldestTime.toString());
      api.sendLabels("issuer", List.of(label));
      runPipeline(api, features, "1h", 1);
      assertThat(api.get("/v1/predictions/oldest").at("/examples/0/label").asInt()).isEqualTo(1);
    }
  }

  @Test
  void trainsWithoutFeaturesInYearZero() throws Exception {
    String config = "clock: {origin: 0000-01-02T00:00:00Z, speed: 720}\nfeatures: []\n";
    try (TestCluster cluster = TestCluster.start(config + SMALL_PIPELINE, 3)) {
      runPipeline(new ApiCaller(cluster.get()), Collections.nCopies(600, Map.of()), "1h", 1);
    }
  }

  @Test
  void trainsWithTheMostWindowsSourcesAndPartitions() throws Exception {
    String config =
        """
        clock: {speed: 720}
        features: [{name: amount, type: float32}]
        label_sources: [%s, {name: issuer, partitions: 1024}]
        windows: [%s]
        """
            .formatted(
                joinFormatted("{name: s%d, partitions: 33, min_delay: 1d}", 31),
                joinFormatted("%dm", 16));
    try (TestCluster cluster = TestCluster.start(config, 3)) {
      runPipeline(
          new ApiCaller(cluster.get()),
          Collections.nCopies(600, Map.of("amount", 1f)),
          "16m",
          1024);
    }
  }

  @Test
  void keepsRecordsOfTheLargestSize() throws Exception {
    String config =
        "clock: {speed: 720}\nfeatures: [%s]\n"
            .formatted(joinFormatted("{name: f%d, type: string}", 2000));
    Random random = new Random(1);
    try (TestCluster cluster = TestCluster.start(config + SMALL_PIPELINE, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      Instant time = readNow(api);
      for (int attempt = 0; attempt < 150; attempt++) {
        api.score("retried", time, createLargestFeatures(random));
      }
      for (int attempt = 0; attempt < 12; attempt++) {
        api.score("readable", time, createLargestFeatures(random));
      }
      api.flush();
      try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
        List<Callable<Integer>> reads =
            Collections.nCopies(24, () -> api.send("/v1/predictions/readable", null).statusCode());
        for (Future<Integer> status : readers.invokeAll(reads)) {
          assertThat(status.get()).isEqualTo(200);
        }
      }
      assertThat(api.get("/v1/predictions/readable").get("records")).hasSize(12);
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        assertThat(api.send("/v1/predictions/retried", null).statusCode()).isEqualTo(413);
      }
      runPipeline(
          api,
          IntStream.range(0, 100).mapToObj(_ -> createLargestFeatures(random)).toList(),
          "1h",
          1);
    }
  }

  @Test
  void joinsOneIdWithManyRecordsAndLabels() throws Exception {
    String config = "features: [{name: index, type: int64}]\n";
    try (TestCluster cluster = TestCluster.start(config + SMALL_PIPELINE, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      Instant time = readNow(api).minusSeconds(60);
      IntStream.range(0, 5000)
          .parallel()
          .forEach(index -> api.score("hot", time, Map.of("index", index)));
      for (String id : List.of("hot", "held")) {
        api.sendLabels(
            "issuer",
            IntStream.range(0, 50_000)
                .mapToObj(revision -> createLabel(id, time, "fraud", revision))
                .toList());
      }
      api.flush();
      assertThat(api.get("/v1/predictions/hot").get("records")).hasSize(5000);
      assertThat(api.get("/v1/predictions/hot").get("labels")).hasSize(50_000);
      api.score("held", time, Map.of());
      api.flush();
      assertThat(api.get("/v1/predictions/held").get("labels")).hasSize(50_000);
      assertThat(api.get("/v1/status").get("held_label_count").asInt()).isZero();
    }
  }

  /** Scores and labels one payment per element of {@code features}, and awaits a model of them. */
  private static void runPipeline(
      ApiCaller api, List<Map<String, Object>> features, String window, int partitionCount) {
    Instant time = readNow(api).minus(Duration.ofHours(2));
    List<Map<String, Object>> labels = new ArrayList<>();
    for (int index = 0; index < features.size(); index += 5) {
      labels.add(createLabel("p" + index, time, "fraud", 0));
    }
    IntStream.range(0, features.size())
        .parallel()
        .forEach(index -> api.score("p" + index, time, features.get(index)));
    api.sendLabels("issuer", labels);
    String watermark = readNow(api).toString();
    IntStream.range(0, partitionCount)
        .parallel()
        .forEach(
            partition ->
                api.post(
                    "/v1/labels",
                    Map.of("source", "issuer", "partition", partition, "watermark", watermark)));
    api.flush();
    List<JsonNode> examples =
        api.getLines(
            "/v1/examples?window="
                + window
                + "&from_time="
                + time
                + "&to_time="
                + time.plusMillis(1));
    assertThat(examples).hasSize(features.size());
    for (JsonNode example : examples) {
      int index = Integer.parseInt(example.get("request_id").asText().substring(1));
      assertThat(example.get("label").asInt()).isEqualTo(index % 5 == 0 ? 1 : 0);
      features
          .get(index)
          .forEach((name, value) -> checkValue(example.get("features").get(name), value));
    }
    ApiCaller.waitUntil(
        "a model is in effect", () -> api.get("/v1/status").get("model_version").asInt() > 0);
    for (int index = 0; index < 12; index++) {
      assertThat(
              api.score("later" + index, readNow(api), features.get(index))
                  .get("score")
                  .floatValue())
          .isBetween(0f, 1f);
    }
  }

  private static void checkValue(JsonNode actual, Object expected) {
    Object converted =
        switch (expected) {
          case Float _ -> Float.valueOf(actual.floatValue());
          case Double _ -> Double.valueOf(actual.doubleValue());
          case Long _ -> Long.valueOf(actual.longValue());
          default -> actual.textValue();
        };
    assertThat(converted).isEqualTo(expected);
  }

  private static Map<String, Object> createLargestFeatures(Random random) {
    Map<String, Object> features = new HashMap<>();
    byte[] bytes = new byte[768];
    for (int number = 1; number <= 2000; number++) {
      random.nextBytes(bytes);
      features.put("f" + number, Base64.getEncoder().encodeToString(bytes));
    }
    return features;
  }

  private static Instant readNow(ApiCaller api) {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  private static String joinFormatted(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
