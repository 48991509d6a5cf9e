package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.HttpCalls;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.format.Codec;
import labeljoin.node.backup.BackupProtocol;
import labeljoin.server.backup.BackupLocation;
import labeljoin.server.backup.BackupReader;
import labeljoin.server.identity.IdentityDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of three processes with TLS to a directory. A day lasts 10 s. */
class BackupRestoreTest {
  private static final String CONFIG =
      """
      clock: {speed: 8640}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      training: {interval: 2h}
      """;

  private final AtomicInteger paymentCount = new AtomicInteger();
  @TempDir private Path backups;
  private ApiCaller api;

  @Test
  void aClusterThatLostEveryMachineContinuesFromTheCutOfItsBackup() throws Exception {
    try (TestCluster cluster = TestCluster.startWithTls(CONFIG)) {
      api = new ApiCaller(cluster.get());
      sendTrafficUntilVersionAbove(0);
      long cut = backUpUnderTraffic(cluster);
      String examplesPath = "/v1/examples?window=1h&cut=" + cut;
      List<JsonNode> expectedExamples = api.getLines(examplesPath);
      assertThat(expectedExamples).anyMatch(example -> example.path("label").asInt() == 1);
      JsonNode firstManifest = listManifests().getFirst();

      String sourceId = cluster.get().readIdentity().clusterId();

      // All of this is lost.
      sendTrafficUntilVersionAbove(listManifests().getLast().get("version").asInt());
      int lostVersion = readVersion();
      long lostCut = api.flush().get("cut").asLong();
      String revokedToken =
          Files.readString(cluster.get().getDirectory().getTokenFile("read")).strip();
      runAdminCommand(cluster, "tokens", "revoke", "read");

      assertThat(cluster.replaceByRestore("--from=" + backups))
          .contains("Restored cut " + cut + " ");

      api = new ApiCaller(cluster.get());
      assertThat(api.score("first", readClock(), Map.of()).get("model_version").asInt())
          .isPositive();
      assertThat(api.getLines(examplesPath)).containsExactlyInAnyOrderElementsOf(expectedExamples);
      assertThat(listManifests()).startsWith(firstManifest);
      assertThat(api.flush().get("cut").asLong()).isGreaterThan(lostCut);
      for (long skippedCut : List.of(cut + 1, lostCut)) {
        assertThat(api.send("/v1/examples?window=1h&cut=" + skippedCut, null).statusCode())
            .isEqualTo(410);
      }
      assertThat(api.send("/v1/models/" + lostVersion + "/artifact", null).statusCode())
          .isEqualTo(404);
      assertThat(
              new ApiCaller(
                      cluster.get().getScorerUrls(), cluster.get().getDirectory(), revokedToken)
                  .send("/v1/status", null)
                  .statusCode())
          .isEqualTo(401);

      String oldId =
          expectedExamples.stream()
              .filter(example -> example.path("label").asInt() == 0)
              .findFirst()
              .orElseThrow()
              .get("request_id")
              .asText();
      Instant oldTime =
          Instant.parse(api.get("/v1/predictions/" + oldId).at("/records/0/event_time").asText());
      assertThat(
              api.send(
                      "/v1/labels", Map.of("source", "issuer", "watermark", readClock().toString()))
                  .statusCode())
          .isEqualTo(409);
      waitUntil(
          "the status names the source",
          () -> api.getText("/v1/status").contains("sources resume issuer"));
      api.sendLabels("issuer", List.of(createLabel(oldId, oldTime, "fraud", 0)));
      runAdminCommand(cluster, "sources", "resume", "issuer");

      sendTrafficUntilVersionAbove(lostVersion);
      waitUntil(
          "a new payment has an example",
          () -> {
            sendTraffic();
            return !api.get("/v1/predictions/first").path("examples").isEmpty();
          });
      assertThat(api.send("/v1/models/" + lostVersion + "/artifact", null).statusCode())
          .isEqualTo(404);
      assertThat(api.getLines("/v1/example-changes?after_cut=" + cut))
          .anyMatch(
              change ->
                  change.get("request_id").asText().equals(oldId)
                      && change.get("label").asInt() == 1)
          .anyMatch(change -> change.get("request_id").asText().equals("first"));
      assertThat(runAdminCommand(cluster, "models", "list", "--count=100"))
          .containsPattern("(?m)^1 ");
      runAdminCommand(cluster, "backup", "--to=" + backups);
      assertThat(verifyBackup("--cut=" + cut)).contains("intact");
      assertThatThrownBy(this::verifyBackup).hasMessageContainingAll("--cluster", sourceId);
      assertThat(verifyBackup("--cluster=" + sourceId)).contains("cut " + cut + " ");
      CommandRunner.runCommand(
          List.of(
              "backup",
              "prune",
              "--to=" + backups,
              "--keep=0s",
              "--include-newest",
              "--cluster=" + sourceId));
      assertThat(listObjects(sourceId)).isEmpty();
      assertThat(verifyBackup()).contains("intact");

      assertFirstStartNeedsNoBackup(cluster.get(), cut);
    }
  }

  /** Starts n3 as {@code restore} has left it, after the deletion of that backup. */
  private void assertFirstStartNeedsNoBackup(LocalCluster cluster, long restoredCut)
      throws Exception {
    waitUntil(
        "the restored cluster has a checkpoint",
        () -> api.get("/v1/status").get("checkpointed_cut").asLong() > restoredCut);
    cluster.kill("n3");
    cluster.wipe("n3");
    IdentityDirectory identity = cluster.getDirectory().getIdentityDirectory("n3");
    for (String name :
        List.of(
            "metadata-position",
            "log-position",
            "log-peer-positions",
            "highest-version",
            "first-start-honored")) {
      Files.deleteIfExists(identity.path().resolve(name));
    }
    identity.createFirstStartMarker();

    cluster.start("n3");
    cluster.waitUntilRestored("n3");

    assertThat(cluster.getLogFile("n3")).content().contains("the peers refill this node");
    assertThat(api.get("/v1/status").get("under_replicated_count").asInt()).isZero();
  }

  @Test
  void aCopyOfTheDataDirectoriesIsRecoveredThroughABackup(@TempDir Path copy) throws Exception {
    try (TestCluster cluster = TestCluster.startWithTls(CONFIG)) {
      api = new ApiCaller(cluster.get());
      api.flush();
      api.score("copied", readClock(), Map.of());
      cluster.backUp(copy);
      api.score("lost", readClock(), Map.of());
      long lostCut = api.flush().get("cut").asLong();

      cluster.restore(copy);
      waitUntil("the copy is past that cut", () -> api.flush().get("cut").asLong() > lostCut);
      // The original may have published versions that no identity directory records.
      sendTrafficUntilVersionAbove(0);
      assertThat(listManifests().getFirst().get("version").asInt()).isGreaterThan(100);
      backUp(cluster);
      cluster.replaceByRestore("--from=" + backups);

      api = new ApiCaller(cluster.get());
      assertThat(api.flush().get("cut").asLong()).isGreaterThan(lostCut);
      assertThat(api.get("/v1/predictions/copied").get("records")).hasSize(1);
      assertThat(api.send("/v1/example-changes?after_cut=" + lostCut, null).statusCode())
          .isEqualTo(410);
    }
  }

  @Test
  void aBackupFromBeforeTheUpgradeStartsAtTheVersionOfANewCluster(@TempDir Path directory)
      throws Exception {
    String earlierRelease = "-Dlabeljoin.protocol.maxVersion=" + ProtocolVersions.RELEASE_0_4;
    Path optionsFile = Files.writeString(directory.resolve("release.options"), earlierRelease);
    try (TestCluster cluster = TestCluster.start(CONFIG, 3, "@" + optionsFile)) {
      api = new ApiCaller(cluster.get());
      api.score("kept", readClock(), Map.of());
      CommandRunner.runCommand(
          List.of(
              "backup",
              "--to=" + backups,
              "--url=" + String.join(",", cluster.get().getScorerUrls())));

      Files.writeString(optionsFile, "");
      assertRestoredVersion(cluster, ProtocolVersions.SUPPORTED.max());
      cluster.get().stop("n1");
      Files.writeString(optionsFile, earlierRelease);
      cluster.get().start("n1");
      waitUntil("the earlier release exits", () -> cluster.get().findProcess("n1").isEmpty());
      assertThat(cluster.get().getLogFile("n1")).content().contains("uses protocol version");

      assertRestoredVersion(cluster, ProtocolVersions.RELEASE_0_4);
    }
  }

  private void assertRestoredVersion(TestCluster cluster, int expectedVersion) throws Exception {
    cluster.replaceByRestore("--from=" + backups);
    api = new ApiCaller(cluster.get());
    api.flush();
    assertThat(api.get("/v1/status").get("protocol_version").asInt()).isEqualTo(expectedVersion);
    assertThat(api.get("/v1/predictions/kept").get("records")).hasSize(1);
  }

  @Test
  void aDelayedFirstStepDoesNotBeginAFinishedBackupAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG, 3);
        HttpCalls calls =
            new HttpCalls(
                new Endpoints(
                    List.of(URI.create(cluster.get().getScorerUrls().getFirst())), null, null))) {
      new ApiCaller(cluster.get()).flush();
      Consumer<BackupProtocol.Step> sendStep =
          step ->
              calls.fetch(
                  URI.create(cluster.get().getScorerUrls().getFirst()),
                  "/v1/admin/backup/update",
                  Codec.encode(new BackupProtocol.Update("finished", step)),
                  Duration.ofSeconds(30));
      sendStep.accept(BackupProtocol.Step.BEGIN);
      sendStep.accept(BackupProtocol.Step.END);

      assertThatThrownBy(() -> sendStep.accept(BackupProtocol.Step.BEGIN))
          .hasMessageContaining("the backup has ended");
    }
  }

  @Test
  void aDefectiveBackupIsRefusedByCauseAndExpiredOnesAreDeleted() throws Exception {
    assertThatThrownBy(this::verifyBackup).hasMessageContaining("holds no complete backup");
    try (TestCluster cluster = TestCluster.startWithTls(CONFIG)) {
      api = new ApiCaller(cluster.get());
      sendTraffic();
      long firstCut = backUp(cluster);
      List<Path> firstCatalogs = listObjects(".catalog");
      Path catalog = firstCatalogs.getFirst();
      byte[] content = Files.readAllBytes(catalog);

      Files.write(catalog, new byte[content.length]);
      assertThatThrownBy(this::verifyBackup).hasMessageContaining("fail their checksum");
      Path output = backups.resolve("cluster");
      assertThatThrownBy(
              () ->
                  CommandRunner.runCommand(
                      List.of("restore", "--from=" + backups, "--output=" + output)))
          .hasMessageContaining("fail their checksum");
      assertThat(output).doesNotExist();
      Files.write(catalog, new byte[1]);
      assertThatThrownBy(this::verifyBackup)
          .hasMessageContaining("has 1 bytes; expected " + content.length);
      Files.delete(catalog);
      assertThatThrownBy(this::verifyBackup).hasMessageContainingAll("is incomplete", "is missing");
      Files.write(catalog, content);
      assertThatThrownBy(() -> verifyBackup("--cut=0"))
          .hasMessageContaining("has the cuts [" + firstCut + "]");
      BackupLocation location = BackupLocation.parse(backups.toString(), null, null);
      assertThatThrownBy(
              () ->
                  BackupReader.open(
                      location,
                      null,
                      null,
                      System.currentTimeMillis() + Duration.ofHours(1).toMillis()))
          .hasMessageContaining("has expired");
      assertThatThrownBy(() -> BackupReader.open(location, null, null, 0))
          .hasMessageContaining("correct its clock");

      // A backup needs no particular node.
      cluster.get().kill("n3");
      api =
          new ApiCaller(
              cluster.get().getScorerUrls().subList(0, 2),
              cluster.get().getDirectory(),
              Files.readString(cluster.get().getDirectory().getTokenFile("admin")).strip());
      sendTraffic();
      api.flush();
      backUp(cluster);
      assertThat(verifyBackup("--cut=" + firstCut)).contains("intact");
      assertThat(runAdminCommand(cluster, "backup", "--to=" + backups, "--keep=0s"))
          .containsPattern("deleted [1-9] expired backups");
      assertThat(listObjects(".catalog")).doesNotContainAnyElementsOf(firstCatalogs);
      assertThat(verifyBackup()).contains("intact");

      assertThat(listObjects("manifests+")).hasSize(1);
      Files.writeString(listObjects("manifests+").getFirst(), "truncated");
      assertThatThrownBy(this::verifyBackup).hasMessageContainingAll("manifest", "is unreadable");
    }
  }

  @Test
  void aBackupReplacesDamagedObjectsAndDeletesAbandonedFiles() throws Exception {
    try (TestCluster cluster = TestCluster.startWithTls(CONFIG)) {
      api = new ApiCaller(cluster.get());
      sendTrafficUntilVersionAbove(0);
      backUp(cluster);
      for (Path object : listObjects("files+")) {
        Files.write(object, new byte[(int) Files.size(object)]);
      }
      Path temporaryFile =
          Files.createFile(
              backups.resolve(
                  "files+" + cluster.get().readIdentity().clusterId() + "+killed.blob.tmp"));
      Path spareFile = Files.createFile(backups.resolve(".spare-1"));

      backUp(cluster);

      assertThat(verifyBackup()).contains("intact");
      assertThat(temporaryFile).doesNotExist();
      assertThat(spareFile).doesNotExist();
      assertThat(listObjects(".spare-")).isEmpty();
    }
  }

  private long backUpUnderTraffic(TestCluster cluster) {
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> traffic =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                sendTraffic();
              }
            },
            Thread::startVirtualThread);
    try {
      return backUp(cluster);
    } finally {
      stopped.set(true);
      traffic.join();
    }
  }

  private long backUp(TestCluster cluster) {
    return Long.parseLong(
        runAdminCommand(cluster, "backup", "--to=" + backups)
            .replaceFirst("(?s).*Backed up cut (\\d+).*", "$1"));
  }

  private String verifyBackup(String... options) {
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of("restore", "--from=" + backups, "--verify-only"), Stream.of(options))
            .toList());
  }

  private List<Path> listObjects(String namePart) throws IOException {
    try (Stream<Path> files = Files.list(backups)) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .sorted()
          .toList();
    }
  }

  private static String runAdminCommand(TestCluster cluster, String... arguments) {
    ClusterDirectory directory = cluster.get().getDirectory();
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of(
                    "--url=" + String.join(",", cluster.get().getScorerUrls()),
                    "--ca-file=" + directory.getAuthorityCertificate(),
                    "--token-file=" + directory.getTokenFile("admin")))
            .toList());
  }

  private void sendTrafficUntilVersionAbove(int version) {
    waitUntil(
        "a version above " + version + " is serving",
        () -> {
          sendTraffic();
          // The gate may take the downtime of the restore for a change of the feed.
          api.post("/v1/admin/training/resume", Map.of());
          return readVersion() > version;
        });
  }

  private void sendTraffic() {
    Instant now = readClock();
    for (int amount = 0; amount < 10; amount++) {
      api.score("p" + paymentCount.incrementAndGet(), now, Map.of("amount", amount));
    }
    api.sendLabels("issuer", List.of(createLabel("p" + paymentCount.get(), now, "fraud", 0)));
    api.sendWatermark("issuer", now);
  }

  private List<JsonNode> listManifests() {
    return api.get("/v1/models").get("models").valueStream().toList();
  }

  private int readVersion() {
    return api.get("/v1/status").get("model_version").asInt();
  }

  private Instant readClock() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }
}
