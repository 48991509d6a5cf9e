package labeljoin.workload.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.Endpoints;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SingleCallClientTest {
  private static final ScoreRequest REQUEST =
      new ScoreRequest("id", 0, "merchant", Map.of("x", 0.1f), 0);
  private static final ScoreReply REPLY = new ScoreReply(0.1f, 7);
  private static final Duration LONG = Duration.ofSeconds(20);

  /** A status that stands for a scorer that reads requests and never answers. */
  private static final int SILENT = 0;

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<URI> urls = new ArrayList<>();
  private volatile String lastRequest = "";

  /**
   * Starts a scorer that is ready, and answers each score with {@code status}. Returns its request
   * count.
   */
  private AtomicInteger startScorer(int status) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    server.createContext("/readyz", exchange -> respond(exchange, 200));
    server.createContext(
        "/v1/score",
        exchange -> {
          requestCount.incrementAndGet();
          if (status != SILENT) {
            respond(exchange, status);
          }
        });
    server.start();
    servers.add(server);
    urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    return requestCount;
  }

  private void respond(HttpExchange exchange, int status) throws IOException {
    byte[] body =
        "{\"request_id\":\"id\",\"score\":0.1,\"model_version\":7}"
            .getBytes(StandardCharsets.UTF_8);
    byte[] request = exchange.getRequestBody().readAllBytes();
    if (request.length > 0) {
      lastRequest = new String(request, StandardCharsets.UTF_8);
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private ScoreClient connect(Duration hedgeDelay, Duration timeout) {
    return new SingleCallClient(
        new Endpoints(urls, null, null),
        new SingleCallClient.Settings(Protocol.HTTP, 1, 16, false, 1, hedgeDelay, timeout, 0),
        null);
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void hedgesAroundSilentScorerAndThenExcludesIt() throws IOException {
    AtomicInteger silentCount = startScorer(SILENT);
    startScorer(200);
    try (ScoreClient client = connect(Duration.ofMillis(20), LONG)) {
      for (int count = 0; count < 10; count += silentCount.get() > 0 ? 1 : 0) {
        assertThat(client.score(REQUEST).join()).isEqualTo(REPLY);
      }
      assertThat(silentCount).hasValue(1);
      assertThat(client.getStatistics().hedgedCount()).isPositive();
    }
  }

  /** A zone has several scorers, and their silence shows only once each has had a request. */
  @Test
  void hedgesAgainIfTheHedgeAlsoMeetsASilentScorer() throws IOException {
    List<AtomicInteger> silentCounts =
        List.of(startScorer(SILENT), startScorer(SILENT), startScorer(SILENT));
    startScorer(200);
    try (ScoreClient client = connect(Duration.ofMillis(20), LONG)) {
      while (silentCounts.stream().anyMatch(count -> count.get() == 0)) {
        assertThat(client.score(REQUEST).join()).isEqualTo(REPLY);
      }
    }
  }

  @Test
  void retriesOnAnotherScorerAfter503() throws IOException {
    AtomicInteger overloadedCount = startScorer(503);
    startScorer(200);
    try (ScoreClient client = connect(LONG, LONG)) {
      while (overloadedCount.get() < 3) {
        assertThat(client.score(REQUEST).join()).isEqualTo(REPLY);
      }
      assertThat(client.getStatistics().retriedCount()).isEqualTo(overloadedCount.get());
      assertThat(lastRequest).contains("\"attempt\":1");
    }
  }

  @Test
  void sendsADuplicateToTheNextScorerWithoutHedging() throws IOException {
    AtomicInteger firstCount = startScorer(200);
    AtomicInteger secondCount = startScorer(200);
    var settings = new SingleCallClient.Settings(Protocol.HTTP, 1, 16, false, 8, LONG, LONG, 1);
    try (ScoreClient client =
        new SingleCallClient(new Endpoints(urls, null, null), settings, null)) {
      for (int count = 0; firstCount.get() + secondCount.get() <= count; count++) {
        assertThat(client.score(REQUEST).join()).isEqualTo(REPLY);
      }
      assertThat(List.of(firstCount.get(), secondCount.get())).doesNotContain(0);
      assertThat(client.getStatistics().hedgedCount()).isZero();
    }
  }

  @Test
  void doesNotRetryRefusal() throws IOException {
    AtomicInteger requestCount = startScorer(400);
    try (ScoreClient client = connect(LONG, LONG)) {
      assertThatThrownBy(client.score(REQUEST)::join)
          .cause()
          .isInstanceOfSatisfying(ClusterException.class, e -> assertThat(e.isRefusal()).isTrue());
      assertThat(requestCount).hasValue(1);
    }
  }

  @Test
  void failsAfterTheTimeout() throws IOException {
    startScorer(SILENT);
    try (ScoreClient client = connect(LONG, Duration.ofMillis(200))) {
      assertThatThrownBy(client.score(REQUEST)::join).hasMessageContaining("timed out");
    }
  }
}
