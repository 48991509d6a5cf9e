package labeljoin.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import labeljoin.cli.CommandRunner;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.identity.JsonFiles;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scorer of release 0.4.0 skips {@code generation}, and takes the command for a repetition. */
class IgnoredGenerationTest {
  @TempDir Path directory;

  @Test
  void theCommandFailsUnlessThatGenerationIsRetired() throws IOException {
    ClusterSpec cluster = TestClusters.createSpec(3);
    NodeSpec current = cluster.initialNodes().getLast().createReplacement("127.0.0.1", 9000);
    String identity = JsonFiles.format(NodeIdentity.create(cluster, current, false));
    byte[] reply =
        JsonFiles.format(Map.of("identity", identity, "now", Instant.EPOCH.toString(), "speed", 1))
            .getBytes(StandardCharsets.UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    try {
      assertThatThrownBy(() -> replaceNode(server, current, current.generation()))
          .hasMessageContaining("runs an earlier release");
      assertThat(directory).isEmptyDirectory();
      assertThat(replaceNode(server, current, current.generation() - 1)).contains("is replaced");
    } finally {
      server.stop(0);
    }
  }

  private String replaceNode(HttpServer server, NodeSpec node, int generation) {
    return CommandRunner.runCommand(
        List.of(
            "nodes",
            "replace",
            node.id(),
            "--host=" + node.host(),
            "--generation=" + generation,
            "--output=" + directory,
            "--url=http://127.0.0.1:" + server.getAddress().getPort()));
  }
}
