package labeljoin.cli.compatibility;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.server.identity.JsonFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the fixture of {@link CompatibilityTest}: a killed three-node cluster, a backup of it, and
 * its answers. When a release changes a format, run {@code bin/test system -Dtest=StoredCluster},
 * and keep the earlier fixtures. This class's name excludes it from every other run.
 */
final class StoredCluster {
  static final String ANSWERS_FILE = "answers.json";
  static final String BACKUP_ANSWERS_FILE = "backup-answers.json";
  static final String BACKUP_DIRECTORY = "backup";
  static final Instant START = Instant.parse("2025-01-01T00:00:00Z");

  /** The members' addresses are stored data too, so the fixture always uses these ports. */
  private static final int BASE_PORT = 15_470;

  private static final Duration CHECKPOINT_DELAY = Duration.ofSeconds(15);
  private static final String CONFIG =
      """
      features: [{name: amount, type: float32}, {name: rate, type: float64}, {name: count, type: int64}, {name: online, type: bool}, {name: country, type: string}, {name: card, type: string, log_only: true}]
      aggregates: [{name: card_count, key: card, function: count, window: 36500d}]
      label_sources: [{name: issuer}]
      windows: [1h, 7d]
      retention: 36500d
      training: {interval: 1s}
      """;

  static Path getFixtureFile(String release) {
    return Path.of("src/test/fixtures/cluster-" + release + ".zip");
  }

  /** Writes or replaces the fixture of the release that {@code --version} prints. */
  @Test
  void writeFixture(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.create(
            directory, new LocalCluster.Settings(CONFIG, 3, BASE_PORT, false, List.of()));
    try {
      ApiCaller api = new ApiCaller(cluster);
      sendPayments(api, 0, 300);
      api.sendLabels(
          "issuer",
          List.of(
              ApiCaller.createLabel("held", START, "fraud", 0),
              ApiCaller.createLabel("r0", START.plus(Duration.ofDays(2)), "legit", 1)));
      // The events of an id with so many are stored apart.
      api.sendLabels(
          "issuer",
          IntStream.range(1, 100)
              .mapToObj(
                  revision ->
                      ApiCaller.createLabel(
                          "r10", START.plus(Duration.ofDays(3)), "fraud", revision))
              .toList());
      sendAlias(api, "used", "r1");
      sendAlias(api, "unused", "r2");
      sendLabelByAlias(api, "used");
      sendLabelByAlias(api, "late");
      api.flush();
      sendAlias(api, "used", "r4");
      changeConfigAndSendCardPayments(cluster, api);
      JsonFiles.write(directory.resolve(BACKUP_ANSWERS_FILE), readAnswers(api, "r299"));
      runAdminCommand(cluster, "backup", "--to=" + directory.resolve(BACKUP_DIRECTORY));
      Thread.sleep(CHECKPOINT_DELAY);
      // These are in the log alone.
      sendPayments(api, 300, 330);
      JsonFiles.write(directory.resolve(ANSWERS_FILE), readAnswers(api, "r329"));
    } finally {
      for (LocalNode node : cluster.getNodes()) {
        cluster.kill(node.id());
      }
    }
    Files.delete(directory.resolve("cluster.json"));
    LocalCluster.deleteRecursively(directory.resolve("logs"));
    // It has this machine's LABELJOIN_JAVA_OPTIONS.
    Files.writeString(directory.resolve("java.options"), "");
    String release =
        CommandRunner.runCommand(List.of("--version")).strip().replace("labeljoin ", "");
    Files.deleteIfExists(getFixtureFile(release));
    try (FileSystem zip =
        FileSystems.newFileSystem(getFixtureFile(release), Map.of("create", true))) {
      copyFiles(directory, zip.getPath("/"));
    }
  }

  /**
   * Stores a policy, an added source, window and aggregate, a declaration, and three current
   * payments of one card, of which one is erased.
   */
  private static void changeConfigAndSendCardPayments(LocalCluster cluster, ApiCaller api) {
    runAdminCommand(
        cluster, "policy", "set", "--threshold=0", "--explore=1", "--explore-limit=amount=100");
    runAdminCommand(cluster, "sources", "add", "disputes", "--before=issuer");
    runAdminCommand(cluster, "windows", "add", "2h");
    runAdminCommand(
        cluster,
        "aggregates",
        "add",
        "card_sum",
        "--key=card",
        "--function=sum",
        "--feature=amount",
        "--window=36500d");
    api.post("/v1/admin/sources/disputes/calendar", Map.of("weekdays", List.of("mon", "thu")));
    Instant time = readClock(api);
    api.score("small", time, Map.of("card", "k", "amount", 50));
    api.score("large", time, Map.of("card", "k", "amount", 200));
    api.score("erased", time, Map.of("card", "k", "amount", 1000, "country", "erased"));
    api.sendLabels(
        "disputes",
        List.of(
            Map.of(
                "request_id",
                "small",
                "label_id",
                "dispute-1",
                "event_time",
                time.toString(),
                "label_time",
                time.toString(),
                "label",
                "fraud")));
    runAdminCommand(cluster, "erase", "--feature=country=erased");
  }

  static Instant readClock(ApiCaller api) {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  private static void runAdminCommand(LocalCluster cluster, String... arguments) {
    CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--url=" + cluster.getScorerUrls().getFirst()))
            .toList());
  }

  /**
   * Scores and labels one payment an hour, and returns once a model has been trained on them. The
   * payments precede every trained version, so each names the newest one.
   */
  static void sendPayments(ApiCaller api, int firstIndex, int endIndex) {
    int modelVersion = api.get("/v1/status").get("model_version").asInt();
    for (int index = firstIndex; index < endIndex; index++) {
      Instant time = START.plus(Duration.ofHours(index));
      Map<String, Object> features =
          index % 7 == 6
              ? Map.of()
              : Map.of(
                  "amount",
                  index % 10 + 0.25,
                  "rate",
                  1.0 / (index + 1),
                  "count",
                  Long.MAX_VALUE - index,
                  "online",
                  index % 2 == 0,
                  "country",
                  "c" + index % 3);
      api.post(
          "/v1/score",
          Map.of(
              "request_id",
              "r" + index,
              "event_time",
              time.toString(),
              "merchant_id",
              "m",
              "features",
              features,
              "model_version",
              modelVersion));
      if (index % 10 == 0) {
        api.sendLabels(
            "issuer",
            List.of(
                ApiCaller.createLabel(
                    "r" + index,
                    time.plus(Duration.ofMinutes(index)),
                    index % 50 == 40 ? "declined" : "fraud",
                    0)));
      }
    }
    api.get("/v1/cuts/" + api.flush().get("cut"))
        .get("sources")
        .fieldNames()
        .forEachRemaining(
            source -> api.sendWatermark(source, START.plus(Duration.ofHours(endIndex))));
    long cut = api.flush().get("cut").asLong();
    ApiCaller.waitUntil(
        "a model covers cut " + cut,
        () ->
            api.get("/v1/status").get("trained_cut").asLong() >= cut
                && api.get("/v1/status").get("model_version").asInt() > 0);
  }

  static void sendAlias(ApiCaller api, String alias, String requestId) {
    api.post(
        "/v1/aliases", Map.of("aliases", List.of(Map.of("alias", alias, "request_id", requestId))));
  }

  static void sendLabelByAlias(ApiCaller api, String alias) {
    String labelTime = START.plus(Duration.ofDays(1)).toString();
    api.sendLabels(
        "issuer", List.of(Map.of("alias", alias, "label_time", labelTime, "label", "fraud")));
  }

  /** Returns the sorted reply lines by path, for calls whose answer never changes. */
  private static Map<String, List<String>> readAnswers(ApiCaller api, String lastRequestId) {
    long cut = api.flush().get("cut").asLong();
    return Stream.of(
            "/v1/cuts/1",
            "/v1/cuts/" + cut,
            "/v1/example-changes?cut=" + cut,
            "/v1/examples?window=1h&cut=" + cut,
            "/v1/examples?window=7d&cut=" + cut,
            "/v1/predictions/r0",
            "/v1/predictions/r10",
            "/v1/predictions/" + lastRequestId,
            "/v1/predictions/r1",
            "/v1/alias-conflicts",
            "/v1/predictions/held",
            "/v1/predictions/small",
            "/v1/predictions/large",
            "/v1/admin/declarations",
            "/v1/models?limit=1")
        .collect(Collectors.toMap(path -> path, path -> readLines(api, path)));
  }

  static List<String> readLines(ApiCaller api, String path) {
    return api.getLines(path).stream().map(JsonNode::toString).sorted().toList();
  }

  static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
