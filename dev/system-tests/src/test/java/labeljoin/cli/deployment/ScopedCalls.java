package labeljoin.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FlushRequest;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.StatusRequest;
import labeljoin.cli.api.ApiCaller;
import org.jspecify.annotations.Nullable;

/** Makes the calls of each scope with one token, over HTTP and over gRPC. */
final class ScopedCalls implements AutoCloseable {
  enum Outcome {
    ALLOWED(200, Status.Code.OK),
    UNAUTHENTICATED(401, Status.Code.UNAUTHENTICATED),
    FORBIDDEN(403, Status.Code.PERMISSION_DENIED);

    final int httpStatus;
    final Status.Code grpcCode;

    Outcome(int httpStatus, Status.Code grpcCode) {
      this.httpStatus = httpStatus;
      this.grpcCode = grpcCode;
    }
  }

  private static final List<String> READ_PATHS =
      List.of(
          "/v1/status",
          "/v1/traffic",
          "/v1/cuts/1",
          "/v1/predictions/secret",
          "/v1/examples?window=10m",
          "/v1/example-changes",
          "/v1/unmatched-labels",
          "/v1/models");

  private final ApiCaller http;
  private final ManagedChannel channel;
  private final LabeljoinGrpc.LabeljoinBlockingV2Stub stub;

  /** An empty {@code token} sends none. */
  ScopedCalls(Deployment deployment, String token) throws IOException {
    http = deployment.createCaller(token, List.of("n1"));
    int port = deployment.directory.getIdentityDirectory("n1").read().self().getGrpcPort();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                port,
                TlsChannelCredentials.newBuilder()
                    .trustManager(deployment.directory.getAuthorityCertificate().toFile())
                    .build())
            .build();
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    stub =
        LabeljoinGrpc.newBlockingV2Stub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  /** {@code getExpected} takes the name of the token that a call needs, or "any". */
  void assertOutcomes(Function<String, Outcome> getExpected) {
    assertScoreCalls(getExpected.apply("score"));
    assertReadCalls(getExpected.apply("read"));
    for (String source : List.of("customer", "issuer")) {
      Outcome expected = getExpected.apply("label-" + source);
      assertHttp(
          expected,
          "/v1/labels",
          Map.of("source", source, "watermark", Launcher.ORIGIN.toString()));
      assertGrpc(
          expected,
          "SendLabels",
          () -> stub.sendLabels(LabelBatch.newBuilder().setSource(source).build()));
    }
    assertHttp(getExpected.apply("admin"), "/v1/admin/training/pause", Map.of());
    assertHttp(getExpected.apply("admin"), "/v1/admin/training/resume", Map.of());
    assertHttp(
        getExpected.apply("admin"), "/v1/admin/features", Map.of("name", "added", "type", "bool"));
    assertGrpc(
        getExpected.apply("any"),
        "Discover",
        () -> stub.discover(DiscoverRequest.getDefaultInstance()));
  }

  private void assertScoreCalls(Outcome expected) {
    assertHttp(
        expected,
        "/v1/score",
        Map.of(
            "request_id",
            "http",
            "event_time",
            Launcher.ORIGIN.toString(),
            "merchant_id",
            "m",
            "features",
            Map.of()));
    Payment payment =
        Payment.newBuilder()
            .setRequestId("grpc")
            .setMerchantId("m")
            .setEventTimeMs(Launcher.ORIGIN.toEpochMilli())
            .build();
    assertGrpc(expected, "Score", () -> stub.score(payment));
    assertGrpc(
        expected,
        "ScoreBatches",
        () -> {
          var call = stub.scoreBatches();
          call.halfClose();
          return call.read();
        });
  }

  private void assertReadCalls(Outcome expected) {
    READ_PATHS.forEach(path -> assertHttp(expected, path, null));
    assertHttp(expected, "/v1/flush", Map.of());
    assertHttp(
        expected,
        "/v1/models/0/score",
        Map.of("merchant_id", "m", "features", Map.of(), "derived_features", Map.of()));
    assertGrpc(expected, "Flush", () -> stub.flush(FlushRequest.getDefaultInstance()));
    assertGrpc(expected, "GetStatus", () -> stub.getStatus(StatusRequest.getDefaultInstance()));
    assertGrpc(
        expected,
        "ReadExamples",
        () -> stub.readExamples(ExamplesRequest.newBuilder().setWindow("10m").build()).read());
    assertGrpc(
        expected,
        "ReadExampleChanges",
        () -> stub.readExampleChanges(ExampleChangesRequest.getDefaultInstance()).read());
  }

  private void assertHttp(Outcome expected, String path, @Nullable Object body) {
    assertThat(http.send(path, body).statusCode()).as(path).isEqualTo(expected.httpStatus);
  }

  private static void assertGrpc(Outcome expected, String method, Callable<?> call) {
    ApiCaller.waitUntil(
        method + " is answered",
        () -> {
          Status.Code code = getStatusCode(call);
          assertThat(code).as(method).isIn(expected.grpcCode, Status.Code.UNAVAILABLE);
          return code == expected.grpcCode;
        });
  }

  private static Status.Code getStatusCode(Callable<?> call) {
    try {
      call.call();
      return Status.Code.OK;
    } catch (Exception failure) {
      return Status.fromThrowable(failure).getCode();
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
