package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.cli.TestCluster;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import labeljoin.client.ScoreResult;
import labeljoin.core.config.ClusterSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Scoring while models are published, through gRPC and HTTP on three processes with TLS and tokens.
 * Each round of traffic closes its own windows, which last milliseconds of wall time.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ServingScenariosTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 8640}
      features:
        - {name: amount, type: float32}
      label_sources:
        - {name: issuer, partitions: 1}
      windows: [10m, 30m]
      retention: 180d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;
  private static final int PAYMENTS_PER_ROUND = 200;

  private record Payment(String id, Instant time, int amount, ScoreResult result) {
    boolean isFraud() {
      return amount < 5;
    }
  }

  private final List<Payment> payments = new ArrayList<>();
  private TestCluster cluster;
  private ApiCaller api;
  private LabeljoinClient client;
  private ClusterSpec spec;

  @BeforeAll
  void startCluster() throws Exception {
    cluster = TestCluster.startWithTls(CONFIG);
    api = new ApiCaller(cluster.get());
    spec = cluster.get().readIdentity().toClusterSpec();
    ClusterDirectory directory = cluster.get().getDirectory();
    client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress()))
            .setTrustedCertificates(directory.getAuthorityCertificate())
            .setToken(Files.readString(directory.getTokenFile("admin")).strip())
            .setTimeout(Duration.ofMinutes(1))
            .connect();
    trainUntil(
        "three versions have scored",
        () ->
            payments.stream().map(payment -> payment.result().modelVersion()).distinct().count()
                >= 3);
  }

  @AfterAll
  void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void eachRecordIsReproducedByItsVersion() {
    Map<Integer, Instant> effectiveTimes = new TreeMap<>(Map.of(0, Instant.MIN));
    api.get("/v1/models")
        .get("models")
        .forEach(
            manifest ->
                effectiveTimes.put(
                    manifest.get("version").asInt(),
                    Instant.parse(manifest.get("effective_from").asText())));
    api.flush();
    for (Payment payment : samplePayments()) {
      int version = payment.result().modelVersion();
      assertThat(payment.time())
          .isAfterOrEqualTo(effectiveTimes.get(version))
          .isBefore(effectiveTimes.getOrDefault(version + 1, Instant.MAX));
      JsonNode record = api.get("/v1/predictions/" + payment.id()).at("/records/0");
      assertThat(record.get("model_version").asInt()).isEqualTo(version);
      assertThat(record.get("score").floatValue()).isEqualTo(payment.result().score());
      assertThat(api.post("/v1/models/" + version + "/score", record).get("score"))
          .isEqualTo(record.get("score"));
    }
  }

  @Test
  void retryOverHttpRepeatsTheAnswerOfGrpc() {
    for (Payment payment : samplePayments()) {
      JsonNode reply = api.score(payment.id(), payment.time(), Map.of("amount", payment.amount()));
      assertThat(
              new ScoreResult(reply.get("score").floatValue(), reply.get("model_version").asInt()))
          .isEqualTo(payment.result());
    }
  }

  @Test
  void oldRetryKeepsItsAnswerUnderALaterModel() {
    Instant time = readClock().minus(Duration.ofDays(30));
    JsonNode answer = api.score("old", time, Map.of("amount", 1));
    trainUntil(
        "a later version serves",
        () -> payments.getLast().result().modelVersion() > answer.get("model_version").asInt());
    for (int scorer = 0; scorer < 3; scorer++) {
      assertThat(api.score("old", time, Map.of("amount", 1))).isEqualTo(answer);
    }
    assertThat(api.score("old", time, Map.of("amount", 2)).get("model_version").asInt())
        .isEqualTo(answer.get("model_version").asInt());

    int newestVersion = payments.getLast().result().modelVersion();
    ScoreRequest backtest = client.createRequest("backtest", time.toEpochMilli(), "m");
    assertThat(client.score(backtest.setModelVersion(newestVersion)).join().modelVersion())
        .isEqualTo(newestVersion);
    ScoreRequest unknown = client.createRequest("unknown", time.toEpochMilli(), "m");
    assertThatThrownBy(client.score(unknown.setModelVersion(1_000_000))::join)
        .hasMessageContaining("NOT_FOUND");
  }

  @Test
  void examplesKeepTheMerchantStatisticsThatWereServed() {
    JsonNode served = readRecord(payments.getFirst()).get("derived_features");
    trainUntil(
        "the statistics change",
        () -> !readRecord(payments.getLast()).get("derived_features").equals(served));
    assertThat(
            api.get("/v1/predictions/" + payments.getFirst().id())
                .get("examples")
                .findValues("derived_features"))
        .containsExactly(served, served);
  }

  @Test
  void manifestsCountTheCurrentLabelOfAReversedChargeback() {
    Instant time = readClock();
    api.score("reversed", time, Map.of("amount", 50));
    trainUntil(
        "the payment's window closes",
        () -> !Instant.parse(api.flush().at("/windows/10m/frontier").asText()).isBefore(time));
    List<String> labels = List.of("fraud", "legit", "fraud");
    for (int revision = 0; revision < labels.size(); revision++) {
      api.sendLabels(
          "issuer",
          List.of(createLabel("reversed", time.plusSeconds(60), labels.get(revision), revision)));
      sendRound();
      long cut = api.flush().get("cut").asLong();
      trainUntil("a model covers the label", () -> readNewestManifest().get("cut").asLong() >= cut);
      JsonNode manifest = readNewestManifest();
      List<JsonNode> examples = api.getLines("/v1/examples?window=10m&cut=" + manifest.get("cut"));
      assertThat(examples).hasSize(manifest.at("/windows/10m/example_count").asInt());
      assertThat(examples)
          .filteredOn(example -> example.get("label").asInt() == 1)
          .hasSize(manifest.at("/windows/10m/positive_count").asInt());
      assertThat(examples)
          .filteredOn(example -> example.get("request_id").asText().equals("reversed"))
          .extracting(example -> example.get("label").asInt())
          .containsExactly(revision == 1 ? 0 : 1);
    }
  }

  @Test
  void artifactMatchesItsManifest() throws Exception {
    JsonNode manifest = readNewestManifest();
    byte[] artifact = api.send("/v1/models/" + manifest.get("version") + "/artifact", null).body();
    assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(artifact)))
        .isEqualTo(manifest.get("sha256").asText());
    assertThat(api.send("/v1/models/0/artifact", null).statusCode()).isEqualTo(200);
    assertThat(api.send("/v1/models/99999/artifact", null).statusCode()).isEqualTo(404);
    assertThat(api.get("/v1/models?after_version=99999999999").get("models")).isEmpty();
  }

  @Test
  void clientScoresWhileANodeIsPausedAndNoRecordIsLost() throws Exception {
    int firstIndex = payments.size();
    cluster.get().setPaused("n2", true);
    try {
      for (int round = 0; round < 10; round++) {
        scorePayments();
      }
    } finally {
      cluster.get().setPaused("n2", false);
    }
    labelPayments(payments.subList(firstIndex, payments.size()));
    assertThat(client.getStatistics().hedgedCount()).isPositive();
    assertThat(client.getStatistics().failedCount()).isZero();
    ApiCaller.waitUntil(
        "the window closes",
        () -> {
          api.sendWatermark("issuer", readClock());
          return client.flush().join().getWindows(0).getFrontierMs()
              >= payments.getLast().time().toEpochMilli();
        });
    assertThat(readExampleIds())
        .doesNotHaveDuplicates()
        .containsAll(payments.stream().map(Payment::id).toList());
  }

  private List<String> readExampleIds() {
    List<String> ids = new ArrayList<>();
    for (Iterator<ExampleBatch> batches =
            client.readExamples(ExamplesRequest.newBuilder().setWindow("10m").build());
        batches.hasNext(); ) {
      var column = batches.next().getPayments().getRequestIds();
      int offset = 0;
      for (int length : column.getLengthsList()) {
        ids.add(column.getData().substring(offset, offset + length).toStringUtf8());
        offset += length;
      }
    }
    return ids;
  }

  private void trainUntil(String description, BooleanSupplier condition) {
    ApiCaller.waitUntil(
        description,
        () -> {
          sendRound();
          return condition.getAsBoolean();
        });
  }

  private void sendRound() {
    labelPayments(scorePayments());
    api.sendWatermark("issuer", readClock());
  }

  private List<Payment> scorePayments() {
    Instant time = readClock();
    List<CompletableFuture<Payment>> pending = new ArrayList<>();
    for (int index = 0; index < PAYMENTS_PER_ROUND; index++) {
      String id = "p" + (payments.size() + index);
      int amount = index % 100;
      pending.add(
          client
              .score(
                  client.createRequest(id, time.toEpochMilli(), "m").setFloat32("amount", amount))
              .thenApply(result -> new Payment(id, time, amount, result)));
    }
    List<Payment> scored = pending.stream().map(CompletableFuture::join).toList();
    payments.addAll(scored);
    return scored;
  }

  private void labelPayments(List<Payment> scored) {
    api.sendLabels(
        "issuer",
        scored.stream()
            .filter(Payment::isFraud)
            .map(payment -> createLabel(payment.id(), payment.time().plusSeconds(60), "fraud", 0))
            .toList());
  }

  /** Returns about 30 payments, spread over all rounds. */
  private List<Payment> samplePayments() {
    return IntStream.range(0, 30)
        .mapToObj(index -> payments.get(index * (payments.size() - 1) / 29))
        .toList();
  }

  /** Computes the cluster clock locally, since a paused controller would delay the status. */
  private Instant readClock() {
    long elapsedMillis = System.currentTimeMillis() - spec.clockAnchorWallMillis();
    return Instant.ofEpochMilli(
        spec.config().clockOrigin() + elapsedMillis * (long) spec.config().clockSpeed());
  }

  private JsonNode readRecord(Payment payment) {
    api.flush();
    return api.get("/v1/predictions/" + payment.id()).at("/records/0");
  }

  private JsonNode readNewestManifest() {
    JsonNode manifests = api.get("/v1/models").get("models");
    return manifests.get(manifests.size() - 1);
  }
}
