package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static labeljoin.cli.deployment.Deployment.NODE_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.Credentials;
import labeljoin.server.security.TlsFiles;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that {@code init} and {@code node} set up, with its default security. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(240)
class DeploymentTest {
  private static final List<String> TOKEN_NAMES =
      List.of("score", "label-customer", "label-issuer", "read", "admin");
  private static final String SECRET_NOTE = "cardholder-Quimby";
  private static final long SECRET_ACCOUNT = 4000_1234_5678_9017L;

  private Path root;
  private Deployment deployment;
  private ApiCaller admin;

  @BeforeAll
  void deployCluster(@TempDir Path directory) throws Exception {
    root = directory;
    deployment = new Deployment(root.resolve("first"), "127.0.0.1");
    for (String id : NODE_IDS) {
      deployment.startNode(id);
    }
    admin = deployment.createCaller(deployment.readToken("admin"), NODE_IDS);
    admin.score("secret", Launcher.ORIGIN, Map.of("note", SECRET_NOTE, "account", SECRET_ACCOUNT));
    admin.flush();
    waitUntilReplicated();
  }

  @AfterAll
  void stopCluster() {
    deployment.close();
  }

  @Test
  void statusCommandWorksWithTheReadToken() throws Exception {
    Launcher.Result result =
        Launcher.runCommand(
            root,
            "status",
            "--url",
            deployment.getUrl("n1"),
            "--ca-file",
            deployment.directory.getAuthorityCertificate(),
            "--token-file",
            deployment.directory.getTokenFile("read"));
    result.assertSuccess();
    assertThat(result.output()).containsPattern("Nodes up +3 of 3");
  }

  @Test
  void eachTokenAllowsItsOwnCallsAlone() throws Exception {
    for (String name : TOKEN_NAMES) {
      try (ScopedCalls calls = new ScopedCalls(deployment, deployment.readToken(name))) {
        calls.assertOutcomes(
            scope ->
                name.equals("admin") || name.equals(scope) || scope.equals("any")
                    ? ScopedCalls.Outcome.ALLOWED
                    : ScopedCalls.Outcome.FORBIDDEN);
      }
    }
    for (String token :
        List.of("", "0".repeat(64), Authorizer.hashToken(deployment.readToken("admin")))) {
      try (ScopedCalls calls = new ScopedCalls(deployment, token)) {
        calls.assertOutcomes(_ -> ScopedCalls.Outcome.UNAUTHENTICATED);
      }
    }
  }

  @Test
  void internalPortsNeedACertificateOfThisCluster() throws Exception {
    TlsFiles own = deployment.directory.getIdentityDirectory("n1").getTlsFiles();
    TlsFiles foreign =
        new Deployment(root.resolve("second"), "127.0.0.1")
            .directory
            .getIdentityDirectory("n1")
            .getTlsFiles();
    NodeSpec node = deployment.directory.getIdentityDirectory("n1").read().self();
    for (int port :
        List.of(
            node.getPeerPort(),
            node.getZooKeeperClientPort(),
            node.getZooKeeperElectionPort(),
            findLeaderQuorumPort())) {
      assertThatThrownBy(() -> readOverTls(port, own, 200))
          .as("own certificate on %d", port)
          .isInstanceOf(SocketTimeoutException.class);
      for (TlsFiles refused : Arrays.asList(null, foreign)) {
        assertThatThrownBy(() -> readOverTls(port, refused, 30_000))
            .as("%s on %d", refused, port)
            .isInstanceOf(IOException.class)
            .isNotInstanceOfAny(SocketTimeoutException.class, ConnectException.class);
      }
    }
  }

  @Test
  void zooKeeperPortsAcceptCoordinatorsAlone() throws Exception {
    Path topology =
        Files.writeString(
            root.resolve("added.yaml"),
            "nodes: [{id: n4, zone: zn1, host: 127.0.0.1, base_port: %d, roles: [scorer]}]"
                .formatted(deployment.getBasePort("n3") + 10));
    Launcher.runCommand(
            root, "init", "--add", "--topology", topology, "--output", deployment.directory.path())
        .assertSuccess();
    IdentityDirectory added = deployment.directory.getIdentityDirectory("n4");
    assertThat(added.read().scopesByTokenHash()).isEmpty();
    NodeSpec node = deployment.directory.getIdentityDirectory("n1").read().self();
    for (int port :
        List.of(
            node.getZooKeeperClientPort(),
            node.getZooKeeperElectionPort(),
            findLeaderQuorumPort())) {
      assertThatThrownBy(() -> readOverTls(port, added.getTlsFiles(), 30_000))
          .as("a scorer's certificate on %d", port)
          .isInstanceOf(IOException.class)
          .isNotInstanceOfAny(SocketTimeoutException.class, ConnectException.class);
    }
  }

  @Test
  void clientPortRefusesPlainText() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), deployment.getBasePort("n1"))) {
      socket
          .getOutputStream()
          .write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .doesNotContain("HTTP");
    }
  }

  @Test
  void filesAreAccessibleToTheirOwnerAlone() throws IOException {
    for (Path directory : List.of(deployment.directory.path(), deployment.getDataDirectory("n1"))) {
      Map<Path, Set<PosixFilePermission>> modes = new TreeMap<>();
      waitUntil("no file vanishes during the walk", () -> readModes(directory, modes));
      assertThat(modes)
          .hasSizeGreaterThan(10)
          .allSatisfy(
              (path, mode) ->
                  assertThat(PosixFilePermissions.toString(mode))
                      .as("%s", path)
                      .endsWith("------"));
    }
  }

  @Test
  void survivesOversizedNestedAndConcurrentLargeRequests() throws Exception {
    ApiCaller caller = deployment.createCaller(deployment.readToken("admin"), List.of("n1"));
    byte[] nested = ("{\"other\":" + "[".repeat(1 << 20)).getBytes(StandardCharsets.UTF_8);
    assertThat(caller.send("/v1/score", nested).statusCode()).isEqualTo(400);
    assertThat(caller.send("/v1/labels", new byte[(16 << 20) + 1]).statusCode()).isEqualTo(413);

    // Together these bodies are larger than the node's heap.
    byte[] large =
        ("{\"source\":\"issuer\"}" + " ".repeat(10 << 20)).getBytes(StandardCharsets.UTF_8);
    try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Integer> send = () -> caller.sendOnce("/v1/labels", large).statusCode();
      assertThat(
              senders.invokeAll(Collections.nCopies(48, send)).stream()
                  .filter(reply -> reply.state() == Future.State.SUCCESS)
                  .map(Future::resultNow))
          .contains(200)
          .isSubsetOf(200, 503);
    }
    assertThat(deployment.isRunning("n1")).isTrue();
    caller.score("after-large", Launcher.ORIGIN, Map.of());
  }

  @Test
  void statusPageAsksForAReadToken() throws IOException {
    try (Browser browser = new Browser()) {
      browser.driver.get(deployment.getUrl("n2"));
      browser.waitForText("token-form", "needs a read token");
      assertThat(browser.findElement("dashboard").isDisplayed()).isFalse();
      browser.submitText("token", deployment.readToken("score"));
      browser.waitForText("token-error", "lacks the scope read");
      browser.submitText("token", deployment.readToken("read"));
      browser.waitForText("zones", "n3");
      browser.submitText("request-id", "secret");
      browser.waitForText("search-result", SECRET_NOTE);
      assertThat(browser.driver.getCurrentUrl()).isEqualTo(deployment.getUrl("n2") + "/");
    }
  }

  /** The test holds the node's ports, so a node that passes the check fails at its first bind. */
  @Test
  void refusesANonLoopbackHostWithoutTlsBeforeItBinds() throws Exception {
    Deployment insecure = new Deployment(root.resolve("insecure"), "0.0.0.0", "--insecure");
    int peerPort = insecure.directory.getIdentityDirectory("n1").read().self().getPeerPort();
    try (ServerSocket _ = new ServerSocket(peerPort, 1, InetAddress.getLoopbackAddress())) {
      insecure
          .runNode("n1", insecure.getDataDirectory("n1"))
          .assertRefusal("0.0.0.0 is not a loopback address", "--insecure");
      assertThat(insecure.getDataDirectory("n1")).doesNotExist();
      insecure
          .runNode("n1", insecure.getDataDirectory("n1"), "--insecure")
          .assertRefusal("cannot listen", ":" + peerPort);
    }
    assertThat(insecure.getIdentityDirectory("n1").resolve("first-start")).exists();
  }

  @Test
  @Order(Integer.MAX_VALUE - 4)
  void logMovesToADirectoryOfItsOwn() throws Exception {
    Path dataDirectory = deployment.getDataDirectory("n2");
    Path logDirectory = Files.createDirectory(dataDirectory.resolveSibling("log-device"));
    String option = "--log-dir=" + logDirectory;
    deployment.stopNode("n2");
    deployment.runNode("n2", dataDirectory, option).assertRefusal("move that directory");

    Path statePath =
        Files.move(dataDirectory.resolve("log"), logDirectory.resolve("log")).resolve("state");
    byte[] movedState = Files.readAllBytes(statePath);
    deployment.startNode("n2", option);

    ApiCaller caller = deployment.createCaller(deployment.readToken("read"), List.of("n2"));
    assertThat(caller.get("/v1/predictions/secret").at("/records/0/features/note").asText())
        .isEqualTo(SECRET_NOTE);
    waitUntilReplicated();
    assertThat(Files.readAllBytes(statePath)).isNotEqualTo(movedState);
    assertThat(dataDirectory.resolve("log")).doesNotExist();
    assertThat(deployment.readLog("n2")).doesNotContain("suspect");
  }

  @Test
  @Order(Integer.MAX_VALUE - 3)
  void replacedMachineIgnoresItsCopiedMarkerAndOtherNodesData() throws Exception {
    deployment
        .runNode("n1", deployment.getDataDirectory("n1"))
        .assertRefusal("in use by another process");
    assertThat(deployment.stopNode("n3"))
        .as("SuccessExitStatus of the systemd unit")
        .isEqualTo(143);
    deployment
        .runNode("n2", deployment.getDataDirectory("n3"))
        .assertRefusal("belongs to node n3 of this cluster");

    LocalCluster.deleteRecursively(deployment.getDataDirectory("n3"));
    deployment.copyIdentity("n3");
    deployment.startNode("n3");

    ApiCaller replaced = deployment.createCaller(deployment.readToken("read"), List.of("n3"));
    assertThat(replaced.get("/v1/predictions/secret").at("/records/0/features/note").asText())
        .isEqualTo(SECRET_NOTE);
    assertThat(deployment.readLog("n3")).containsOnlyOnce("ignoring the first-start marker");
    assertThat(deployment.getIdentityDirectory("n3").resolve("first-start")).doesNotExist();
    waitUntilReplicated();
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void runningNodesLoadRenewedCertificatesOnceTheyAreWhole() throws Exception {
    Launcher.runCommand(
            root,
            "certificates",
            "renew",
            "--certificate-name=localhost",
            "--output",
            deployment.directory.path())
        .assertSuccess();
    copyFile("n1", "certificate.pem");
    waitUntil(
        "n1 refuses the certificate without its key",
        () -> hasLogged("n1", "keeping the previous certificate"));
    deployment
        .createCaller(deployment.readToken("admin"), List.of("n1"))
        .score("during-renewal", Launcher.ORIGIN, Map.of());

    for (String id : NODE_IDS) {
      for (String name :
          List.of("ca.pem", "certificate.pem", "key.pem", "key-and-certificate.pem")) {
        copyFile(id, name);
      }
      TlsFiles files = deployment.directory.getIdentityDirectory(id).getTlsFiles();
      X509Certificate renewed = Credentials.read(files).chain().getFirst();
      assertThat(renewed.getSubjectAlternativeNames())
          .extracting(name -> (Object) name.get(1))
          .containsExactly("127.0.0.1", "localhost");
      // The ports of HTTP, gRPC, the peers, and ZooKeeper's clients and election.
      for (int offset : List.of(0, 1, 2, 3, 5)) {
        int port = deployment.getBasePort(id) + offset;
        waitUntil(
            "port " + port + " has the new certificate",
            () -> renewed.equals(fetchCertificate(port, files)));
      }
    }
  }

  /** The new machine runs as a container does: at a bind address, and with a read-only identity. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aLiveCoordinatorIsReplacedAtANewAddress() throws Exception {
    int port = LoopbackPorts.reserveBasePort(1);
    waitUntilReplicated();
    Path output = root.resolve("new-identity");
    deployment
        .runReplaceCommand("n3", "127.0.0.1", port, deployment.getIdentityDirectory("n1"))
        .assertRefusal("or the identity of node n3");
    deployment
        .runReplaceCommand("n3", "host:7400", port, output)
        .assertRefusal("host must be a DNS name");
    deployment
        .runReplaceCommand("n3", "127.0.0.1", deployment.getBasePort("n1"), output)
        .assertRefusal("from that of node n1");
    assertThat(output).doesNotExist();
    Path oldMachine = deployment.replaceMachine("n3", "127.0.0.1", port);
    assertThat(deployment.readLog("n3")).contains("node n3 was replaced");
    Path identity = deployment.getIdentityDirectory("n3");
    List<Path> identityFiles = listFiles(identity);
    deployment.startNode("n3", "--bind=0.0.0.0", "--state-dir=" + identity.resolveSibling("state"));
    admin = deployment.createCaller(deployment.readToken("admin"), NODE_IDS);
    waitUntilReplicated();
    assertThat(listFiles(identity)).isEqualTo(identityFiles);

    deployment.runReplaceCommand("n3", "127.0.0.1", port, output).assertRefusal("--generation 1");
    deployment.runReplaceCommand("n3", "127.0.0.1", port, output, "--generation=0").assertSuccess();
    for (String name : List.of("identity.json", "certificate.pem", "key.pem")) {
      assertThat(output.resolve(name)).hasSameBinaryContentAs(identity.resolve(name));
    }

    IdentityDirectory oldIdentity = new IdentityDirectory(oldMachine.resolve("identity"));
    for (int offset : List.of(3, 5)) {
      assertThatThrownBy(
              () ->
                  readOverTls(
                      deployment.getBasePort("n1") + offset, oldIdentity.getTlsFiles(), 30_000))
          .as("the old certificate at ZooKeeper's port %d", offset)
          .isInstanceOf(IOException.class)
          .isNotInstanceOfAny(SocketTimeoutException.class, ConnectException.class);
    }
    Launcher.Result returned =
        Launcher.runCommand(
            root,
            "node",
            "--identity",
            oldIdentity.path(),
            "--state-dir",
            oldMachine.resolve("state"),
            "--data-dir",
            oldMachine.resolve("empty"));
    assertThat(returned.output()).contains("node n3 was replaced");
    assertThat(returned.exitCode()).isEqualTo(78);

    deployment.stopNode("n1");
    ApiCaller remaining = deployment.createCaller(deployment.readToken("admin"), List.of("n3"));
    remaining.score("after-replacement", Launcher.ORIGIN, Map.of());
    remaining.flush();
    assertThat(remaining.get("/v1/predictions/secret").at("/records/0/features/note").asText())
        .isEqualTo(SECRET_NOTE);
    deployment.startNode("n1");
    waitUntilReplicated();

    Launcher.runCommand(
            root,
            "backup",
            "--to=backups",
            "--url",
            String.join(",", NODE_IDS.stream().map(deployment::getUrl).toList()),
            "--ca-file",
            deployment.directory.getAuthorityCertificate(),
            "--token-file",
            deployment.directory.getTokenFile("admin"))
        .assertSuccess();
    Launcher.runCommand(root, "restore", "--from=backups", "--output=restored").assertSuccess();
    assertThat(
            new ClusterDirectory(root.resolve("restored")).getIdentityDirectory("n3").read().self())
        .extracting(NodeSpec::basePort, NodeSpec::generation)
        .containsExactly(port, 0);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void logsAndMetricsHoldNoFeatureValuesOrTokens() throws IOException {
    Map<String, Object> wrongType =
        Map.of(
            "request_id",
            "r",
            "event_time",
            Launcher.ORIGIN.toString(),
            "merchant_id",
            "m",
            "features",
            Map.of("amount", SECRET_NOTE));
    assertThat(admin.send("/v1/score", wrongType).statusCode()).isEqualTo(400);
    assertThat(
            admin
                .send(
                    "/v1/score",
                    ("{\"features\":{\"note\":" + SECRET_NOTE).getBytes(StandardCharsets.UTF_8))
                .statusCode())
        .isEqualTo(400);
    List<String> secrets = new ArrayList<>(List.of(SECRET_NOTE, Long.toString(SECRET_ACCOUNT)));
    for (String name : TOKEN_NAMES) {
      secrets.add(deployment.readToken(name));
    }
    for (String id : NODE_IDS) {
      assertThat(deployment.readLog(id))
          .contains("starting node")
          .doesNotContain(secrets)
          .doesNotContain("stopping the node");
      assertThat(deployment.createCaller("", List.of(id)).getText("/metrics"))
          .contains("labeljoin_scores_total")
          .doesNotContain(secrets);
      assertThat(deployment.getIdentityDirectory(id).resolve("identity.json"))
          .content()
          .doesNotContain(secrets);
    }
  }

  private void copyFile(String nodeId, String name) throws IOException {
    Files.copy(
        deployment.directory.getIdentityDirectory(nodeId).path().resolve(name),
        deployment.getIdentityDirectory(nodeId).resolve(name),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private boolean hasLogged(String nodeId, String text) {
    try {
      return deployment.readLog(nodeId).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable Certificate fetchCertificate(int port, TlsFiles identity) {
    try (SSLSocket socket = connectOverTls(port, identity)) {
      return socket.getSession().getPeerCertificates()[0];
    } catch (IOException e) {
      return null;
    }
  }

  private void waitUntilReplicated() {
    waitUntil(
        "every node is up and holds its copies",
        () -> {
          JsonNode status = admin.get("/v1/status");
          return status.get("under_replicated_count").asInt() == 0
              && Set.copyOf(status.get("nodes").findValuesAsText("state")).equals(Set.of("up"));
        });
  }

  /** Only ZooKeeper's leader listens on its quorum port. */
  private int findLeaderQuorumPort() throws IOException {
    for (String id : NODE_IDS) {
      try (Socket socket =
          new Socket(
              InetAddress.getLoopbackAddress(),
              deployment
                  .directory
                  .getIdentityDirectory(id)
                  .read()
                  .self()
                  .getZooKeeperQuorumPort())) {
        return socket.getPort();
      } catch (ConnectException follower) {
        // Try the next node.
      }
    }
    throw new AssertionError("no node listens on its quorum port");
  }

  /** In TLS 1.3 a client learns that its certificate was refused only when it reads. */
  private void readOverTls(int port, @Nullable TlsFiles identity, int timeoutMillis)
      throws IOException {
    try (SSLSocket socket = connectOverTls(port, identity)) {
      socket.startHandshake();
      socket.setSoTimeout(timeoutMillis);
      socket.getInputStream().read();
    }
  }

  private SSLSocket connectOverTls(int port, @Nullable TlsFiles identity) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(deployment.directory.getAuthorityCertificate().toFile());
    if (identity != null) {
      builder.keyManager(identity.certificate().toFile(), identity.privateKey().toFile());
    }
    return (SSLSocket)
        ((JdkSslContext) builder.build())
            .context()
            .getSocketFactory()
            .createSocket("127.0.0.1", port);
  }

  private static boolean readModes(Path directory, Map<Path, Set<PosixFilePermission>> modes) {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        modes.put(path, Files.getPosixFilePermissions(path));
      }
      return true;
    } catch (IOException | UncheckedIOException deleted) {
      return false;
    }
  }
}
