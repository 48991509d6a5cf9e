package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import labeljoin.cli.CommandRunner;
import org.junit.jupiter.api.Test;

class SourcesCommandTest {
  /** A scorer of release 0.4.0 ignores the query parameter, and ends the hold. */
  @Test
  void aRejectedCountIsNotSentBeforeTheUpgradeIsFinalized() throws IOException {
    AtomicInteger postCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          postCount.addAndGet(exchange.getRequestMethod().equals("POST") ? 1 : 0);
          byte[] body =
              "{\"now\":\"2026-01-01T00:00:00Z\",\"speed\":1,\"protocol_version\":5}"
                  .getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    try {
      assertThatThrownBy(
              () ->
                  CommandRunner.runCommand(
                      List.of("sources", "resume", "issuer", "--rejected-count=1", "--url", url)))
          .hasMessageContaining("upgrade finalize");
    } finally {
      server.stop(0);
    }

    assertThat(postCount).hasValue(0);
  }
}
