package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.core.config.BucketLocation;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.s3.S3BlobStore;
import labeljoin.testkit.SeaweedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cold storage on three processes and a real S3 server. A day lasts a second. */
class ColdStorageClusterTest {
  private static final String CONFIG =
      """
      clock: {speed: 86400}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      retention: 480d
      training: {interval: 30d}
      """;
  private static final String PATH = "/v1/admin/cold-storage";
  private static final List<String> IDS =
      IntStream.range(0, 100).mapToObj(index -> "p" + index).toList();

  private final AtomicInteger fillerCount = new AtomicInteger();
  private ApiCaller api;

  @Test
  void oldPredictionsMoveToTheBucketAndStillTakeLabels(@TempDir Path directory) throws Exception {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS (weed) is not on the PATH");
    FutureTask<SeaweedServer> startingServer =
        new FutureTask<>(() -> new SeaweedServer(directory, LoopbackPorts.reserveBasePort(1)));
    Thread.startVirtualThread(startingServer);
    try (TestCluster cluster = startCluster()) {
      api = new ApiCaller(cluster.get());
      Instant time = readClock();
      IDS.parallelStream()
          .forEach(id -> api.score(id, time, Map.of("amount", id.hashCode() % 100)));
      api.sendWatermark("issuer", time.plusSeconds(7200));
      List<JsonNode> expectedRecords = readRecords();
      assertThat(api.get(PATH).get("enabled").asBoolean()).isFalse();
      assertThat(api.send(PATH + "/enable", Map.of("url", "bucket")).statusCode()).isEqualTo(400);

      BucketLocation location = startingServer.get().getLocation("cluster");
      assertThat(
              CommandRunner.runCommand(
                  List.of(
                      "cold-storage",
                      "enable",
                      location.url(),
                      "--endpoint=" + location.endpoint(),
                      "--hot-period=1h",
                      "--url=" + cluster.get().getScorerUrls().getFirst())))
          .contains("enabled: true");
      waitUntil("a checkpoint names cold files", this::scoreAndCheckColdBytes);
      double readCount = countBucketReads(cluster);

      api.sendLabels("issuer", IDS.stream().map(id -> createLabel(id, time, "fraud", 0)).toList());

      assertThat(readRecords()).isEqualTo(expectedRecords);
      assertThat(countBucketReads(cluster)).isGreaterThan(readCount);
      assertThat(api.getLines("/v1/examples?window=1h"))
          .filteredOn(example -> example.path("label").asInt() == 1)
          .extracting(example -> example.get("request_id").asText())
          .containsExactlyInAnyOrderElementsOf(IDS);
      assertThat(
              api.send(
                      PATH + "/enable",
                      Map.of("url", location.url() + "2", "endpoint", location.endpoint()))
                  .statusCode())
          .isEqualTo(409);

      checkBackupAndRestore(cluster, startingServer.get(), expectedRecords);
    } finally {
      startingServer.get().close();
    }
  }

  /** The restored cluster needs none of its source's objects. */
  private void checkBackupAndRestore(
      TestCluster cluster, SeaweedServer server, List<JsonNode> expectedRecords) throws Exception {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty(
        "aws.accessKeyId", SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_ACCESS_KEY_ID"));
    System.setProperty(
        "aws.secretAccessKey", SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_SECRET_ACCESS_KEY"));
    BucketLocation backups = server.getLocation("backups");
    String endpointOption = "--endpoint=" + backups.endpoint();
    CommandRunner.runCommand(
        List.of(
            "backup",
            "--to=" + backups.url(),
            endpointOption,
            "--url=" + cluster.get().getScorerUrls().getFirst()));
    cluster.get().stop();
    try (S3BlobStore bucket = new S3BlobStore(server.getLocation("cluster"))) {
      bucket.list("", null).join().entries().forEach(entry -> bucket.delete(entry.key()).join());
    }

    cluster.replaceByRestore("--from=" + backups.url(), endpointOption, "--insecure");

    assertThat(api.get(PATH).get("cold_bytes").asLong()).isPositive();
    assertThat(readRecords()).isEqualTo(expectedRecords);
    assertThat(countBucketReads(cluster)).isPositive();
  }

  private static TestCluster startCluster() throws Exception {
    return TestCluster.start(
        CONFIG,
        3,
        "-Daws.disableEc2Metadata=true",
        "-Daws.accessKeyId=" + SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_ACCESS_KEY_ID"),
        "-Daws.secretAccessKey=" + SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_SECRET_ACCESS_KEY"));
  }

  /** A partition without entries writes checkpoints rarely. */
  private boolean scoreAndCheckColdBytes() {
    api.score("filler" + fillerCount.incrementAndGet(), readClock(), Map.of());
    return api.get(PATH).get("cold_bytes").asLong() > 0;
  }

  private Instant readClock() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  private List<JsonNode> readRecords() {
    api.flush();
    return IDS.stream().map(id -> api.get("/v1/predictions/" + id).required("records")).toList();
  }

  private static double countBucketReads(TestCluster cluster) throws Exception {
    double count = 0;
    for (String url : cluster.get().getScorerUrls()) {
      count +=
          new ApiCaller(List.of(url), cluster.get().getDirectory(), "")
              .getText("/metrics")
              .lines()
              .filter(
                  line -> line.startsWith("labeljoin_bucket_requests_total{operation=\"read\"}"))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
              .sum();
    }
    return count;
  }
}
