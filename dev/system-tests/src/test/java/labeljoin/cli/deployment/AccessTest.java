package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.server.identity.JsonFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the tokens, identities and members of one cluster with TLS, step by step. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(240)
class AccessTest {
  private TestCluster running;
  private LocalCluster cluster;
  private String revokedToken;
  private String addedToken;
  private Path directory;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    running = TestCluster.startWithTls("{features: [], label_sources: [{name: issuer}]}");
    cluster = running.get();
    revokedToken = readToken("score");
  }

  @AfterAll
  void stopCluster() throws Exception {
    running.close();
  }

  @Test
  @Order(0)
  void reportsWhenItsCertificateExpires() throws Exception {
    String line =
        new ApiCaller(cluster)
            .getText("/metrics")
            .lines()
            .filter(text -> text.startsWith("labeljoin_certificate_remaining_seconds"))
            .findFirst()
            .orElseThrow();
    assertThat(Double.parseDouble(line.substring(line.indexOf(' ') + 1)) / 86_400)
        .isBetween(3600.0, 3651.0);
  }

  @Test
  @Order(1)
  void fraudRatesNeedTheReadScope() throws Exception {
    for (String token : List.of("", readToken("score"))) {
      assertThat(createCaller("n1", token).getText("/metrics"))
          .contains("labeljoin_scores_total")
          .doesNotContain("fraud_rate", "labeljoin_served_score", "labeljoin_labels_accepted");
    }
    assertThat(createCaller("n1", readToken("read")).getText("/metrics"))
        .contains(
            "labeljoin_observed_fraud_rate", "labeljoin_served_score", "labeljoin_labels_accepted");
  }

  @Test
  @Order(2)
  void tokensChangeOnEveryNodeAndOnOpenConnections() throws Exception {
    addedToken = runCommand("tokens", "add", "gateway", "--scope", "score").strip();
    assertThat(runCommand("tokens", "list"))
        .containsPattern("gateway +score +never")
        .contains("label-issuer")
        .doesNotContain(addedToken);
    ApiCaller keptAlive = createCaller("n2", revokedToken);
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.getNode("n2").grpcAddress()))
            .setToken(revokedToken)
            .setTrustedCertificates(cluster.getDirectory().getAuthorityCertificate())
            .connect()) {
      for (int count = 0; count < 3; count++) {
        assertThat(sendScore(keptAlive)).isEqualTo(200);
      }
      client.score(client.createRequest("before", System.currentTimeMillis(), "m")).join();
      runCommand("tokens", "revoke", "score");
      assertThat(sendScore(keptAlive)).isEqualTo(401);
      assertThatThrownBy(
              () ->
                  client
                      .score(client.createRequest("after", System.currentTimeMillis(), "m"))
                      .join())
          .hasCauseInstanceOf(LabeljoinException.class)
          .hasMessageContaining("revoked");
    }
    cluster.getNodes().forEach(node -> assertOnlyAddedTokenScores(node.id()));
    // A caller repeats the command after a lost reply.
    runCommand("tokens", "revoke", "score");
    assertThatThrownBy(() -> runCommand("tokens", "revoke", "scor"))
        .hasMessageContaining("no token has the name");
    assertThatThrownBy(
            () ->
                runCommand(
                    "tokens", "add", "past", "--scope=read", "--expires-at=2020-01-01T00:00:00Z"))
        .hasMessageContaining("expires_at must be in the future");
    runCommand("tokens", "add", "temporary", "--scope=admin", "--expires-at=2100-01-01T00:00:00Z");
    assertThat(runCommand("tokens", "list")).containsPattern("temporary +admin +2100-01-01");
    assertThatThrownBy(() -> runCommand("tokens", "revoke", "admin"))
        .hasMessageContaining("is the last");
    assertThatThrownBy(() -> runCommand("tokens", "add", "gateway", "--scope", "read"))
        .hasMessageContaining("exists");
    assertThatThrownBy(() -> runCommand("tokens", "add", "x", "--scope", "label:isuer"))
        .hasMessageContaining("label:issuer");
  }

  @Test
  @Order(3)
  void editedConstantsAreRefusedByTheDataAndByThePeers() throws Exception {
    cluster.stop("n3");
    Consumer<ObjectNode> changeKey =
        identity ->
            identity.put(
                "id_hash_key", Long.parseLong(identity.get("id_hash_key").textValue()) ^ 1);
    runWithEditedIdentity("n3", changeKey).assertRefusal("id_hash_key in ", "the data in");
    cluster.wipe("n3");
    runWithEditedIdentity(
            "n3",
            identity ->
                identity.put(
                    "config_yaml",
                    identity
                        .get("config_yaml")
                        .asText()
                        .replace("{features", "{retention: 90d, features")))
        .assertRefusal("retention differs between the identity.json of node n3 and that of node");
  }

  @Test
  @Order(4)
  void neitherAnEmptyDiskNorANewNodeRevivesARevokedToken() throws Exception {
    String recoveryToken = "r".repeat(32);
    Files.writeString(getIdentityPath("n3").resolve("recovery.token"), recoveryToken + "\n");
    cluster.grow(5);
    cluster.startAll();
    assertOnlyAddedTokenScores("n3");
    assertOnlyAddedTokenScores("n4");
    assertThat(createCaller("n3", recoveryToken).send("/v1/admin/tokens", null).statusCode())
        .isEqualTo(200);
    assertThat(createCaller("n4", recoveryToken).send("/v1/admin/tokens", null).statusCode())
        .isEqualTo(401);
  }

  @Test
  @Order(5)
  void nodeCannotRunWithTheCertificateOfAnother() throws Exception {
    cluster.stop("n5");
    for (String name : List.of("certificate.pem", "key.pem")) {
      Files.move(getIdentityPath("n5").resolve(name), directory.resolve(name));
      Files.copy(getIdentityPath("n4").resolve(name), getIdentityPath("n5").resolve(name));
    }
    cluster.start("n5");
    waitUntil(
        "n1 refuses n5",
        () -> readLog("n1").contains("node n5 has a certificate whose common name is n4"));
    cluster.stop("n5");
    for (String name : List.of("certificate.pem", "key.pem")) {
      Files.move(
          directory.resolve(name),
          getIdentityPath("n5").resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Node n4 runs when it is removed, and n5 is down. */
  @Test
  @Order(6)
  void removedNodesExitAndAreNotStartedAgain() throws Exception {
    for (String nodeId : List.of("n4", "n5")) {
      runCommand("nodes", "drain", nodeId);
    }
    for (String nodeId : List.of("n4", "n5")) {
      runCommand("nodes", "remove", nodeId, "--wait", "120");
    }
    waitUntil("n4 exits", () -> cluster.findProcess("n4").isEmpty());
    cluster.startAll();
    waitUntil("n5 exits", () -> cluster.findProcess("n5").isEmpty());
    assertThat(cluster.getNodes()).extracting(LocalNode::id).containsExactly("n1", "n2", "n3");
    assertThat(cluster.getDirectory().path().resolve("cluster.json"))
        .content()
        .doesNotContain("\"n4\"", "\"n5\"");

    // The peers refuse it too, if it has lost its own record of the removal.
    Files.delete(getIdentityPath("n4").resolve("removed"));
    cluster.wipe("n4");
    Launcher.Result result = runNode("n4");
    result.assertRefusal("node n4 was removed");
    assertThat(result.exitCode()).isEqualTo(78);
  }

  private void assertOnlyAddedTokenScores(String nodeId) {
    assertThat(sendScore(createCaller(nodeId, revokedToken))).as(nodeId).isEqualTo(401);
    assertThat(sendScore(createCaller(nodeId, addedToken))).as(nodeId).isEqualTo(200);
  }

  private static int sendScore(ApiCaller caller) {
    return caller
        .send(
            "/v1/score",
            Map.of("request_id", "r", "event_time", Instant.now().toString(), "merchant_id", "m"))
        .statusCode();
  }

  private Launcher.Result runWithEditedIdentity(String nodeId, Consumer<ObjectNode> edit)
      throws Exception {
    Path file = getIdentityPath(nodeId).resolve("identity.json");
    byte[] original = Files.readAllBytes(file);
    ObjectNode identity = JsonFiles.read(file, ObjectNode.class);
    edit.accept(identity);
    JsonFiles.write(file, identity);
    try {
      return runNode(nodeId);
    } finally {
      Files.write(file, original);
    }
  }

  private Launcher.Result runNode(String nodeId) throws Exception {
    return Launcher.runCommand(
        directory,
        "node",
        "--identity",
        getIdentityPath(nodeId),
        "--data-dir",
        cluster.getNode(nodeId).dataDir());
  }

  private Path getIdentityPath(String nodeId) {
    return cluster.getDirectory().getIdentityDirectory(nodeId).path();
  }

  private String readToken(String name) throws IOException {
    return Files.readString(cluster.getDirectory().getTokenFile(name)).strip();
  }

  private String readLog(String nodeId) {
    try {
      return Files.readString(cluster.getLogFile(nodeId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ApiCaller createCaller(String nodeId, String token) {
    try {
      return new ApiCaller(
          List.of(cluster.getNode(nodeId).httpUrl()), cluster.getDirectory(), token);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String runCommand(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--url=" + cluster.getScorerUrls().getFirst());
    allArguments.add("--ca-file=" + cluster.getDirectory().getAuthorityCertificate());
    allArguments.add("--token-file=" + cluster.getDirectory().getTokenFile("admin"));
    return CommandRunner.runCommand(allArguments);
  }
}
