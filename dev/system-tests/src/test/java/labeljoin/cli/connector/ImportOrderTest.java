package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import labeljoin.api.v1.Cut;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.FlushRequest;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.NodeInfo;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.SourceInfo;
import labeljoin.cli.CommandRunner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the order of an import's calls, against a scorer that refuses flushes and payments. */
class ImportOrderTest {
  private static final Instant START_TIME = Instant.parse("2026-02-01T00:00:00Z");
  private static final Duration RETENTION = Duration.ofDays(180);

  private Server server;

  @Test
  void flushesTheLabelsBeforeItSendsTheirPayments(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("history.csv"),
            """
            request_id,event_time,merchant_id,amount,label,label_time,label_source
            p,2026-01-05 10:00,m,1,fraud,2026-01-06 10:00,issuer
            """);
    assertThatThrownBy(() -> importPayments(file)).hasMessageContaining("flush after 1 labels");
  }

  /** While deletion lags, as after a restore, a scorer refuses such a payment as unavailable. */
  @Test
  void skipsAPaymentThatExpiresAfterItsCheck(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("history.csv"),
            """
            request_id,event_time,merchant_id,amount,label,label_time,label_source
            p,%s,m,1,,,
            """
                .formatted(START_TIME.minus(RETENTION)));
    assertThat(importPayments(file, "--skip-expired")).contains("Imported 0 payments");
  }

  private String importPayments(Path file, String... options) throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new FakeScorer())
            .build()
            .start();
    String url = "http://127.0.0.1:" + (server.getPort() - 1);
    try {
      return CommandRunner.runCommand(
          Stream.concat(
                  Stream.of("payments", "import", file.toString(), "--url", url),
                  Stream.of(options))
              .toList());
    } finally {
      server.shutdownNow();
    }
  }

  private final class FakeScorer extends LabeljoinGrpc.LabeljoinImplBase {
    private final AtomicInteger labelCount = new AtomicInteger();
    private volatile Instant time = START_TIME;

    @Override
    public void importPayments(PaymentBatch batch, StreamObserver<ImportReceipt> reply) {
      time = START_TIME.plusSeconds(1);
      reply.onError(Status.UNAVAILABLE.asException());
    }

    @Override
    public void discover(DiscoverRequest request, StreamObserver<Discovery> reply) {
      reply.onNext(
          Discovery.newBuilder()
              .addScorers(NodeInfo.newBuilder().setGrpcAddress("127.0.0.1:" + server.getPort()))
              .addFeatures(
                  FeatureInfo.newBuilder()
                      .setName("amount")
                      .setKind(FeatureKind.FEATURE_KIND_FLOAT32))
              .addSources(SourceInfo.newBuilder().setName("issuer").setPartitionCount(1))
              .setNowMs(time.toEpochMilli())
              .setRetentionMs(RETENTION.toMillis())
              .setSpeed(1)
              .build());
      reply.onCompleted();
    }

    @Override
    public void sendLabels(LabelBatch batch, StreamObserver<LabelReceipt> reply) {
      labelCount.accumulateAndGet(batch.getLabelsCount(), Math::max);
      reply.onNext(LabelReceipt.newBuilder().setAcceptedCount(batch.getLabelsCount()).build());
      reply.onCompleted();
    }

    @Override
    public void readExamples(ExamplesRequest request, StreamObserver<ExampleBatch> reply) {
      reply.onCompleted();
    }

    /** A flush before any label precedes the search for the rows' predictions. */
    @Override
    public void flush(FlushRequest request, StreamObserver<Cut> reply) {
      if (labelCount.get() == 0) {
        reply.onNext(Cut.newBuilder().setNumber(1).build());
        reply.onCompleted();
        return;
      }
      reply.onError(
          Status.PERMISSION_DENIED
              .withDescription("flush after " + labelCount + " labels")
              .asException());
    }
  }
}
