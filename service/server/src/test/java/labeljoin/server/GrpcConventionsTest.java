package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1alpha.ServerReflectionGrpc;
import io.grpc.reflection.v1alpha.ServerReflectionRequest;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.core.cluster.Tokens;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What probes, proxies and stock clients expect of any gRPC server. */
@Timeout(120)
class GrpcConventionsTest {
  private static final int MAX_FRAME_BYTES = 16_384;

  private FakeScorer scorer = new FakeScorer();
  private ManagedChannel channel = openChannel();

  @AfterEach
  void stopScorer() throws InterruptedException {
    // A blocking call would never release a last status that the stopping scorer sends to it.
    assertThat(channel.shutdownNow().awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    scorer.close();
  }

  @ParameterizedTest
  @CsvSource({
    "POST, application/json, 415",
    "POST, application/grpc-web, 415",
    "GET, text/plain, 415",
    "GET, application/grpc, 405",
    "POST, application/grpc+proto, 200",
    "POST, Application/GRPC;charset=utf-8, 200"
  })
  void answersHttpStatus200OnlyToAGrpcCall(String method, String contentType, String expectedStatus)
      throws Exception {
    try (var connection = new RawGrpcConnection(scorer, new Http2Settings())) {
      connection
          .addHeaders(1, "Unknown", ":method", method, "content-type", contentType)
          .addData(1, new byte[0], true)
          .flush();
      assertThat(connection.readResponse(1, MAX_FRAME_BYTES).trailers().status())
          .hasToString(expectedStatus);
    }
  }

  @Test
  void reportsItsReadinessWithoutAToken() throws Exception {
    stopScorer();
    Tokens tokens =
        Tokens.createInitial(Map.of(Authorizer.hashToken("secret"), List.of(Authorizer.ADMIN)));
    scorer =
        new FakeScorer(
            FakeScorer.createSpec(),
            new Authorizer(() -> tokens, null, () -> true),
            Duration.ofSeconds(30));
    channel = openChannel();
    var stub = HealthGrpc.newBlockingV2Stub(channel);
    FakeScorer.waitUntil(
        "the scorer is ready",
        () ->
            HealthGrpc.newBlockingStub(channel)
                    .check(HealthCheckRequest.getDefaultInstance())
                    .getStatus()
                == ServingStatus.SERVING);
    var watch =
        stub.watch(HealthCheckRequest.newBuilder().setService(LabeljoinGrpc.SERVICE_NAME).build());
    assertThat(watch.read().getStatus()).isEqualTo(ServingStatus.SERVING);

    scorer.log.outcome = CompletableFuture.failedFuture(new IOException("no replica answers"));
    assertThat(watch.read().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
    scorer.log.outcome = CompletableFuture.completedFuture(true);
    assertThat(watch.read().getStatus()).isEqualTo(ServingStatus.SERVING);
  }

  @Test
  @SuppressWarnings("deprecation") // The subject is the deprecated version.
  void supportsTheAlphaVersionOfReflection() throws Exception {
    var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
    call.write(ServerReflectionRequest.newBuilder().setListServices("").build());
    assertThat(call.read().toString())
        .contains(LabeljoinGrpc.SERVICE_NAME, HealthGrpc.SERVICE_NAME);
  }

  @Test
  void servesTheCallsThatCrossedItsGoAwayAndRefusesLaterOnes() throws Exception {
    byte[] request =
        RawGrpcConnection.frameMessage(
            Payment.newBuilder()
                .setRequestId("crossed")
                .setMerchantId("m")
                .setEventTimeMs(System.currentTimeMillis())
                .build()
                .toByteArray());
    try (var connection = new RawGrpcConnection(scorer, new Http2Settings())) {
      connection.flush().readFrame(Http2FrameTypes.SETTINGS);
      scorer.server.getGrpcApi().beginShutdown();
      assertThat(readLastStreamId(connection)).isEqualTo(Integer.MAX_VALUE);
      byte[] ping = connection.readFrame(Http2FrameTypes.PING).payload();

      connection.addHeaders(1, "Score").addFrame(Http2FrameTypes.PING, Http2Flags.ACK, 0, ping);
      assertThat(readLastStreamId(connection.flush())).isEqualTo(1);
      assertThat(scorer.server.getGrpcApi().hasReadAllRequests()).isFalse();

      connection.addHeaders(3, "Score").addData(3, request, true).flush();
      assertThat(Ints.fromByteArray(connection.readFrame(Http2FrameTypes.RST_STREAM).payload()))
          .isEqualTo(Http2Error.REFUSED_STREAM.code());
      connection.addData(1, request, true).flush();
      assertThat(connection.readResponse(1, MAX_FRAME_BYTES).getCode()).isEqualTo(Status.Code.OK);
      assertThat(scorer.server.getGrpcApi().hasReadAllRequests()).isTrue();
      assertThat(scorer.log.records).hasSize(1);
    }
  }

  private static int readLastStreamId(RawGrpcConnection connection) throws IOException {
    return Ints.fromByteArray(connection.readFrame(Http2FrameTypes.GO_AWAY).payload());
  }

  private ManagedChannel openChannel() {
    return Grpc.newChannelBuilder(scorer.getGrpcAddress(), InsecureChannelCredentials.create())
        .build();
  }
}
