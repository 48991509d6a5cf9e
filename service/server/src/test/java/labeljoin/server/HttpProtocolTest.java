package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** HTTP framing, limits and guards. */
class HttpProtocolTest {
  private static final int MAX_BODY_BYTES = 16 << 20;

  private final FakeScorer scorer = new FakeScorer();

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void answersADeepPipelineInOrder() throws Exception {
    int requestCount = 5000;
    StringBuilder requests = new StringBuilder();
    for (int index = 0; index < requestCount; index++) {
      requests.append(RawConnection.formatScore(index % 100 == 7 ? "" : "id" + index));
      requests.append(
          index % 2000 == 0 ? "GET /v1/predictions/id" + index + " HTTP/1.1\r\n\r\n" : "");
    }
    try (RawConnection connection = new RawConnection(scorer);
        ExecutorService writer = Executors.newSingleThreadExecutor()) {
      writer.submit(() -> connection.write(requests.toString()));
      for (int index = 0; index < requestCount; index++) {
        FakeScorer.Response response = connection.readResponse();
        if (index % 100 == 7) {
          response.assertError(400, "request_id");
        } else {
          assertThat(response.getJson().get("request_id").asText()).isEqualTo("id" + index);
        }
        if (index % 2000 == 0) {
          assertThat(connection.readResponse().getJson().at("/records/0/request_id").asText())
              .isEqualTo("id" + index);
        }
      }
    }
    assertThat(scorer.log.appendCount.get()).isLessThan(scorer.log.records.size() / 2);
  }

  @Test
  void repliesOnlyAfterTheLogAndLimitsThePipelineDepth() throws Exception {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    scorer.log.outcome = durable;
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(RawConnection.formatScore("a").repeat(1100));
      FakeScorer.waitUntil("the pipeline is full", () -> scorer.log.records.size() >= 1024);
      FakeScorer.waitUntilStable(scorer.log.appendCount);
      assertThat(scorer.log.records).hasSize(1024);
      assertThat(connection.socket.getInputStream().available()).isZero();
      durable.complete(true);
      for (int index = 0; index < 1100; index++) {
        assertThat(connection.readResponse().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void answersAfterTheClientClosesItsOutput() throws IOException {
    // The end of the input may arrive with the request or after it.
    for (int count = 0; count < 300; count++) {
      try (RawConnection connection = new RawConnection(scorer)) {
        connection
            .write(RawConnection.formatScore("a") + "GET /healthz HTTP/1.1\r\n\r\n")
            .socket
            .shutdownOutput();
        assertThat(connection.readToEnd()).contains("\"request_id\":\"a\"", "\"status\":\"ok\"");
      }
    }
  }

  @Test
  void checksAHeadThatDiffersFromTheConnectionsLastOne() throws IOException {
    String request = RawConnection.formatScore("a");
    try (RawConnection connection = new RawConnection(scorer)) {
      for (String id : List.of("a", "b".repeat(128), "c")) {
        assertThat(
                connection
                    .write(RawConnection.formatScore(id))
                    .readResponse()
                    .getJson()
                    .get("request_id")
                    .asText())
            .isEqualTo(id);
      }
      connection
          .write(request.replace("\r\n\r\n", "\r\nOrigin: http://other.example\r\n\r\n"))
          .readResponse()
          .assertError(403, "Origin");
      connection
          .write(request.replace("/v1/score", "/v1/scorf"))
          .readResponse()
          .assertError(404, "/v1/scorf");
      for (int split = 1; split < request.length(); split++) {
        connection.write(request + request.substring(0, split));
        assertThat(connection.readResponse().status()).isEqualTo(200);
        assertThat(connection.write(request.substring(split)).readResponse().status())
            .isEqualTo(200);
      }
      connection
          .write(request.replaceFirst("(?i)(content-length: )", "$1+"))
          .readResponse()
          .assertError(400, "HTTP");
    }
  }

  @Test
  void readsAChunkedBodyAfterContinue() throws IOException {
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(
          "POST /v1/score HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
      assertThat(connection.readResponse().status()).isEqualTo(100);
      for (int index = 0; index < body.length(); index++) {
        connection.write("1\r\n" + body.charAt(index) + "\r\n");
      }
      assertThat(connection.write("0\r\n\r\n").readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void closesWhenTheRequestAsksForIt() throws IOException {
    for (String request :
        List.of(
            "GET /healthz HTTP/1.0\r\n\r\n",
            "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n")) {
      try (RawConnection connection = new RawConnection(scorer)) {
        assertThat(connection.write(request).readToEnd())
            .startsWith("HTTP/1.1 200")
            .contains("connection: close");
      }
    }
  }

  @Test
  void keepsTheConnectionAfterErrorsAndHead() throws IOException {
    try (RawConnection connection = new RawConnection(scorer)) {
      connection
          .write("POST /v2/score HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}")
          .readResponse()
          .assertError(404, "/v2/score");
      connection.write("GET /v1/score HTTP/1.1\r\n\r\n").readResponse().assertError(405, "POST");
      connection
          .write("GET /v1/predictions/%ff HTTP/1.1\r\n\r\n")
          .readResponse()
          .assertError(400, "request_id");
      connection
          .write("GET /v1/predictions/%4 HTTP/1.1\r\n\r\n")
          .readResponse()
          .assertError(400, "request_id");
      assertThat(connection.write("HEAD /healthz HTTP/1.1\r\n\r\n").readHead())
          .startsWith("HTTP/1.1 200");
      assertThat(
              connection
                  .write("GET http://localhost/readyz HTTP/1.1\r\n\r\n")
                  .readResponse()
                  .status())
          .isEqualTo(200);
    }
  }

  @Test
  void refusesMalformedHttp() throws IOException {
    Map<String, Integer> statusByRequest =
        Map.of(
            "nonsense\r\n\r\n",
            400,
            "POST /v1/score HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
            400,
            "POST /v1/score HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
            400,
            "POST /v1/score HTTP/1.1\r\nContent-Encoding: gzip\r\n\r\n",
            400,
            "GET / HTTP/1.1\r\nX: " + "a".repeat(20_000) + "\r\n\r\n",
            413);
    for (Map.Entry<String, Integer> entry : statusByRequest.entrySet()) {
      try (RawConnection connection = new RawConnection(scorer)) {
        connection.write(entry.getKey()).readResponse().assertError(entry.getValue(), "");
        assertThat(connection.readToEnd()).isEmpty();
      }
    }
  }

  @Test
  void refusesAnOversizedBodyBeforeReadingIt() throws IOException {
    String head = "POST /v1/labels HTTP/1.1\r\nContent-Length: " + (MAX_BODY_BYTES + 1) + "\r\n";
    try (RawConnection connection = new RawConnection(scorer)) {
      connection
          .write(head + "Expect: 100-continue\r\n\r\n")
          .readResponse()
          .assertError(413, "body");
    }
    try (RawConnection connection = new RawConnection(scorer)) {
      connection
          .write(head + "\r\n" + " ".repeat(MAX_BODY_BYTES + 1))
          .readResponse()
          .assertError(413, "body");
    }
  }

  @Test
  void limitsAChunkedBodyToTheByte() {
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    for (int excess : List.of(1, 0, 0)) {
      byte[] padded =
          (body + " ".repeat(MAX_BODY_BYTES + excess - body.length()))
              .getBytes(StandardCharsets.UTF_8);
      FakeScorer.Response response =
          FakeScorer.send(
              scorer
                  .createRequest("/v1/score")
                  .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(padded))));
      assertThat(response.status()).isEqualTo(excess == 0 ? 200 : 413);
    }
  }

  @Test
  void boundsTheMemoryOfUnfinishedBodies() throws IOException {
    String padded = "{\"source\":\"issuer\"}" + " ".repeat(15 << 20);
    String unfinished =
        "POST /v1/labels HTTP/1.1\r\nContent-Length: "
            + MAX_BODY_BYTES
            + "\r\n\r\n"
            + " ".repeat(11 << 20);
    try (RawConnection first = new RawConnection(scorer);
        RawConnection second = new RawConnection(scorer)) {
      first.write(unfinished);
      second.write(unfinished);
      // The server reads both at once, so either may be the one that exceeds the limit.
      FakeScorer.waitUntil("one body is refused", () -> first.hasInput() || second.hasInput());
      (first.hasInput() ? first : second).readResponse().assertError(503, "large bodies");
      assertThat(scorer.score("a", "").status()).isEqualTo(200);
    }
    FakeScorer.waitUntil(
        "the memory is released", () -> scorer.post("/v1/labels", padded).status() == 200);
  }

  @Test
  void refusesASlowRequestAndKeepsAnIdleConnection() throws IOException {
    try (FakeScorer strict =
            new FakeScorer(FakeScorer.createSpec(), Authorizer.DISABLED, Duration.ofMillis(700));
        RawConnection idle = new RawConnection(strict);
        RawConnection slowHead = new RawConnection(strict);
        RawConnection slowBody = new RawConnection(strict)) {
      assertThat(idle.write(RawConnection.formatScore("a")).readResponse().status()).isEqualTo(200);
      slowHead.write("POST /v1/score HTTP/1.1\r\nHost: localhost\r\n");
      slowBody.write("POST /v1/score HTTP/1.1\r\nContent-Length: 10\r\n\r\n{");
      slowHead.readResponse().assertError(408, "did not arrive");
      slowBody.readResponse().assertError(408, "did not arrive");
      assertThat(idle.write(RawConnection.formatScore("b")).readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void refusesWebPagesOfOtherOrigins() throws IOException {
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    scorer.post("/v1/score", body, "Origin", "http://page.example").assertError(403, "Origin");
    scorer.post("/v1/score", body, "Origin", "null").assertError(403, "Origin");
    scorer.post("/v1/score", body, "Origin", "http://127.0.0.1:1").assertError(403, "Origin");
    scorer.get("/v1/status", "Sec-Fetch-Site", "same-site").assertError(403, "Sec-Fetch-Site");
    try (RawConnection connection = new RawConnection(scorer)) {
      connection
          .write("GET /v1/status HTTP/1.1\r\nHost: rebound.example:80\r\n\r\n")
          .readResponse()
          .assertError(403, "Host");
    }
    assertThat(scorer.log.records).isEmpty();
    String ownOrigin = "http://127.0.0.1:" + scorer.self.getHttpPort();
    assertThat(
            scorer
                .post("/v1/score", body, "Origin", ownOrigin, "Sec-Fetch-Site", "same-origin")
                .status())
        .isEqualTo(200);
    assertThat(
            scorer
                .post("/v1/score", body, "Content-Type", "application/x-www-form-urlencoded")
                .status())
        .isEqualTo(200);
  }

  @Test
  void refusesACoverageWhoseMerchantIdIsInvalid() {
    String path = "/v1/admin/sources/issuer/coverage";
    scorer.post(path, "{\"only\":[\"\\ud800\"]}").assertError(400, "lone surrogate");
    scorer.post(path, "{\"except\":[\"\"]}").assertError(400, "1 to 128 bytes");
  }

  @Test
  void checksTheScopeOfEachCall() {
    Authorizer authorizer =
        new Authorizer(
            Map.of(
                Authorizer.hashToken("s"),
                List.of("score"),
                Authorizer.hashToken("m"),
                List.of("model"),
                Authorizer.hashToken("l"),
                List.of("label:issuer")));
    try (FakeScorer secured =
        new FakeScorer(FakeScorer.createSpec(), authorizer, Duration.ofSeconds(30))) {
      String body = FakeScorer.createBody("a", Instant.now().toString(), "");
      secured.post("/v1/score", body).assertError(401, "Authorization");
      secured.post("/v1/score", body, "Authorization", "Bearer x").assertError(401, "unknown");
      secured.post("/v1/score", body, "Authorization", "Bearer l").assertError(403, "score");
      secured.get("/v1/predictions/a", "Authorization", "Bearer s").assertError(403, "read");
      secured
          .post("/v1/admin/training/pause", "", "Authorization", "Bearer s")
          .assertError(403, "admin");
      secured
          .post("/v1/labels", "{\"source\":\"customer\"}", "Authorization", "Bearer l")
          .assertError(403, "label:customer");
      secured
          .post("/v1/admin/models/import", "", "Authorization", "Bearer s")
          .assertError(403, "model");
      secured
          .post("/v1/admin/models/import", "", "Authorization", "Bearer m")
          .assertError(400, "neither XGBoost");
      secured.get("/v1/predictions/a", "Authorization", "Bearer m").assertError(404, "request_id");
      secured
          .post("/v1/admin/models/unpin", "", "Authorization", "Bearer m")
          .assertError(403, "admin");
      secured.post("/v1/score", body, "Authorization", "Bearer m").assertError(403, "score");
      assertThat(secured.log.records).isEmpty();
      assertThat(
              secured
                  .post("/v1/labels", "{\"source\":\"issuer\"}", "Authorization", "Bearer l")
                  .status())
          .isEqualTo(200);
      assertThat(secured.post("/v1/score", body, "Authorization", "Bearer s").status())
          .isEqualTo(200);
      assertThat(secured.get("/metrics").body()).contains("process_cpu_seconds_total ");
    }
  }
}
