package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.grpc.Status;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.core.cluster.Tokens;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A token is revoked while its calls are in progress. */
@Timeout(120)
class RevocationTest {
  private static final int MAX_FRAME_BYTES = 16_384;

  private volatile Tokens tokens =
      Tokens.createInitial(Map.of(Authorizer.hashToken("secret"), List.of(Authorizer.ADMIN)));
  private final FakeScorer scorer =
      new FakeScorer(
          FakeScorer.createSpec(),
          new Authorizer(() -> tokens, null, () -> this.scorer.state.isCurrent()),
          Duration.ofSeconds(30));

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/score", "/v1/flush", "/v1/admin/tokens/successor/add"})
  void refusesAnHttpBodyThatFollowsTheRevocation(String path) throws IOException {
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(
          "POST "
              + path
              + " HTTP/1.1\r\nAuthorization: Bearer secret\r\nExpect: 100-continue\r\nContent-Length: "
              + body.length()
              + "\r\n\r\n");
      assertThat(connection.readHead()).contains(" 100 ");
      revokeToken();
      connection.write(body).readResponse().assertError(401, "revoked");
    }
    assertThat(scorer.log.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Score", "Discover"})
  void refusesAGrpcMessageThatFollowsTheRevocation(String method) throws Exception {
    try (var connection = startCall(method)) {
      connection
          .addFrame(Http2FrameTypes.PING, 0, 0, new byte[8])
          .flush()
          .readFrame(Http2FrameTypes.PING);
      revokeToken();
      connection.addData(1, GrpcRequests.framePayment("a"), true).flush();
      assertThat(connection.readResponse(1, MAX_FRAME_BYTES).getCode())
          .isEqualTo(Status.Code.UNAUTHENTICATED);
    }
    assertThat(scorer.log.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answersStoredBatchesBeforeTheStreamFails(boolean revokesToken) throws Exception {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    scorer.log.outcome = durable;
    try (var connection = startCall("ScoreBatches")) {
      connection.addData(1, GrpcRequests.frameBatch(3), false).flush();
      FakeScorer.waitUntil("the batch is appended", () -> scorer.log.records.size() == 3);
      if (revokesToken) {
        revokeToken();
      } else {
        connection.addData(1, RawGrpcConnection.frameMessage(new byte[] {-1}), false);
      }
      connection
          .addData(1, GrpcRequests.frameBatch(1), false)
          .addFrame(Http2FrameTypes.PING, 0, 0, new byte[8])
          .flush();
      for (var frame = connection.readFrame();
          frame.type() != Http2FrameTypes.PING;
          frame = connection.readFrame()) {
        assertThat(frame.streamId())
            .as("the stream of a frame before the append is durable")
            .isZero();
      }
      durable.complete(true);
      var response = connection.readResponse(1, MAX_FRAME_BYTES);
      assertThat(response.getCode())
          .isEqualTo(revokesToken ? Status.Code.UNAUTHENTICATED : Status.Code.INVALID_ARGUMENT);
      assertThat(
              ScoreBatch.parser()
                  .parseFrom(response.data(), 5, response.data().length - 5)
                  .getModelVersionsList())
          .containsExactly(0, 0, 0);
    }
    assertThat(scorer.log.records).hasSize(3);
  }

  @Test
  void anOutdatedScorerJudgesNoUnknownTokenAndPassesOnNoAdminCall() {
    scorer.get("/v1/cuts/2", "Authorization", "Bearer new").assertError(401, "unknown");
    scorer.state.setCurrent(false);
    scorer.get("/v1/cuts/2", "Authorization", "Bearer new").assertError(503, "outdated");
    scorer
        .post("/v1/admin/tokens/other/revoke", "{}", "Authorization", "Bearer secret")
        .assertError(503, "no peer answers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/cuts/2", "/v1/predictions/a", "/v1/models/0/artifact"})
  void aPartitionedScorerServesNoDataToATokenThatMayBeRevoked(String path) {
    scorer.state.setCurrent(false);
    scorer.get(path, "Authorization", "Bearer secret").assertError(503, "no peer answers");
  }

  @Test
  void aPartitionedScorerStartsNoGrpcExport() throws Exception {
    scorer.state.setCurrent(false);
    try (var connection = startCall("ReadExampleChanges")) {
      connection.addData(1, new byte[5], true).flush();
      assertThat(connection.readResponse(1, MAX_FRAME_BYTES).getCode())
          .isEqualTo(Status.Code.UNAVAILABLE);
    }
  }

  @Test
  @ExpectedToFail(
      value = "K41: scoring does not wait for news of a revocation, since promise 5 forbids it",
      withExceptions = AssertionError.class)
  void aScorerThatMayHaveMissedARevocationDoesNotScore() {
    scorer.state.setCurrent(false);
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");
    assertThat(scorer.post("/v1/score", body, "Authorization", "Bearer secret").status())
        .isEqualTo(503);
  }

  @Test
  void aScorerThatIsCutOffRefusesATokenFromItsExpiry() {
    scorer.state.setCurrent(false);
    long nowMillis = System.currentTimeMillis();
    List<String> scopes = List.of(Authorizer.SCORE);
    tokens =
        new Tokens(
            Map.of(
                Authorizer.hashToken("expired"),
                new Tokens.Token("expired", scopes, nowMillis),
                Authorizer.hashToken("valid"),
                new Tokens.Token("valid", scopes, nowMillis + 3_600_000)));
    String body = FakeScorer.createBody("a", Instant.now().toString(), "");

    scorer.post("/v1/score", body, "Authorization", "Bearer expired").assertError(401, "expired");
    assertThat(scorer.post("/v1/score", body, "Authorization", "Bearer valid").status())
        .isEqualTo(200);
  }

  @Test
  void endsAGrpcExport() throws Exception {
    prepareLongExport();
    try (var connection = startCall("ReadExampleChanges")) {
      connection
          .addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Ints.toByteArray(1 << 30))
          .addData(1, new byte[5], true)
          .flush()
          .readFrame(Http2FrameTypes.DATA);
      revokeToken();
      assertThat(connection.readResponse(1, MAX_FRAME_BYTES).getCode())
          .isEqualTo(Status.Code.UNAUTHENTICATED);
    }
  }

  @Test
  void abortsAnHttpExport() throws IOException {
    prepareLongExport();
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write("GET /v1/example-changes HTTP/1.0\r\nAuthorization: Bearer secret\r\n\r\n");
      assertThat(connection.readHead()).contains(" 200 ");
      revokeToken();
      assertThatThrownBy(connection::readToEnd).isInstanceOf(java.net.SocketException.class);
    }
  }

  /** The export has 50 MB, which is more than the sockets buffer. */
  private void prepareLongExport() {
    scorer.post(
        "/v1/score",
        FakeScorer.createBody(
            "a", Instant.now().toString(), "\"country\":\"" + "x".repeat(1000) + "\""),
        "Authorization",
        "Bearer secret");
    scorer.join.pageRepeatCount = 50_000;
  }

  private RawGrpcConnection startCall(String method) throws Exception {
    return new RawGrpcConnection(scorer, new Http2Settings())
        .addHeaders(1, method, "authorization", "Bearer secret");
  }

  private void revokeToken() {
    tokens = new Tokens(Map.of());
  }
}
