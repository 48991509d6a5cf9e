package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.HttpCalls;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DelayedCommandTest {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void theDeadlineAllowsForAnUploadAtOneMegabitPerSecond() throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String reply =
                "{\"now\": \"%s\", \"speed\": 1, \"query\": \"%s\"}"
                    .formatted(Instant.EPOCH, exchange.getRequestURI().getQuery());
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (OperatorClient client = new OperatorClient(new Endpoints(List.of(url), null, null))) {
      String query =
          client
              .postBytes("/v1/admin/models/import", new byte[10_000_000], Duration.ofMinutes(2))
              .path("query")
              .asText();

      assertThat(Instant.parse(query.replace("deadline=", "")))
          .isAfter(Instant.EPOCH.plusSeconds(80));
    } finally {
      server.stop(0);
    }
  }

  /** The proxy delays the command as the socket buffer of a paused scorer does. */
  @Test
  @Timeout(180)
  void aCommandIsNotRunAfterItsTimeout() throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Endpoints endpoints =
        new Endpoints(
            List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort())), null, null);
    try (TestCluster cluster =
            TestCluster.start("{features: [], label_sources: [{name: issuer}]}", 3);
        HttpCalls calls = new HttpCalls(endpoints);
        OperatorClient client = new OperatorClient(endpoints)) {
      URI scorerUrl = URI.create(cluster.get().getScorerUrls().getFirst());
      CompletableFuture<String> delayedPath = new CompletableFuture<>();
      proxy.createContext(
          "/",
          exchange -> {
            try (exchange) {
              String path = exchange.getRequestURI().toString();
              if (exchange.getRequestMethod().equals("POST")) {
                delayedPath.complete(path);
              } else {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(calls.fetch(scorerUrl, path, null, CALL_TIMEOUT));
              }
            }
          });
      proxy.start();

      assertThatThrownBy(
              () -> client.postBytes("/v1/admin/training/pause", new byte[0], COMMAND_TIMEOUT))
          .isInstanceOf(ClusterException.class);
      Thread.sleep(COMMAND_TIMEOUT);

      assertThat(delayedPath).isDone();
      assertThatThrownBy(
              () -> calls.fetch(scorerUrl, delayedPath.join(), new byte[0], CALL_TIMEOUT))
          .hasMessageContaining("the command was not run");
    } finally {
      proxy.stop(0);
    }
  }
}
