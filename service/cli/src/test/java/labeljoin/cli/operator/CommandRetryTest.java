package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.OperatorClient;
import org.junit.jupiter.api.Test;

class CommandRetryTest {
  private record Attempt(long arrivalMillis, long deadlineMillis) {}

  /** A proxy may close the client's connection, and still deliver its request. */
  @Test
  void aCommandWithoutAReplyIsRepeatedOnlyAfterItsDeadline() throws IOException {
    List<Attempt> attempts = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          long nowMillis = Math.floorDiv(System.nanoTime(), 1_000_000);
          boolean isCommand = exchange.getRequestMethod().equals("POST");
          if (isCommand) {
            String deadline = exchange.getRequestURI().getQuery().replace("deadline=", "");
            attempts.add(new Attempt(nowMillis, Instant.parse(deadline).toEpochMilli()));
          }
          if (!isCommand || attempts.size() > 1) {
            byte[] body =
                "{\"now\":\"%s\",\"speed\":1}"
                    .formatted(Instant.ofEpochMilli(nowMillis))
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
          exchange.close();
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (OperatorClient client = new OperatorClient(new Endpoints(List.of(url, url), null, null))) {
      client.postJson("/v1/admin/erasures", Map.of(), Duration.ofSeconds(9));
    } finally {
      server.stop(0);
    }

    assertThat(attempts).hasSize(2);
    assertThat(attempts.getLast().arrivalMillis())
        .isGreaterThanOrEqualTo(attempts.getFirst().deadlineMillis());
  }
}
