package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.join.JoinProgress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code ImportPayments}, through the generated stub and the Java client. */
class ImportPaymentsApiTest {
  private final FakeScorer scorer = new FakeScorer();
  private final ManagedChannel channel =
      Grpc.newChannelBuilder(scorer.getGrpcAddress(), InsecureChannelCredentials.create()).build();
  private final LabeljoinGrpc.LabeljoinBlockingStub stub = LabeljoinGrpc.newBlockingStub(channel);
  private final long now = System.currentTimeMillis();

  @AfterEach
  void stopScorer() {
    channel.shutdownNow();
    scorer.close();
  }

  @Test
  void logsTheRecordsOfAScoredBatchAndNamesTheRefusedRows() throws Exception {
    PaymentBatchWriter writer = new PaymentBatchWriter(3);
    FeatureColumnWriter amounts = writer.addFeature("amount", FeatureKind.FEATURE_KIND_FLOAT32);
    for (long eventTime : new long[] {now - 7_200_000, 0, now}) {
      writer.addRow("a", eventTime, "m");
      amounts.addBits(Float.floatToRawIntBits(0.5f));
    }
    PaymentBatch batch = writer.build();

    ImportReceipt receipt = stub.withCompression("gzip").importPayments(batch);

    assertThat(receipt.getRowErrorsList())
        .singleElement()
        .satisfies(
            error -> {
              assertThat(error.getRowsList()).containsExactly(1);
              assertThat(error.getError().getReason()).isEqualTo("event_time_expired");
            });
    var scoreStream = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    scoreStream.write(batch);
    assertThat(scoreStream.read().getRowErrors(0).getRowsList()).containsExactly(1);
    assertThat(scorer.log.records).hasSize(4);
    assertThat(scorer.log.records.subList(0, 2))
        .containsExactlyElementsOf(scorer.log.records.subList(2, 4));
  }

  @Test
  void refusesABatchWithAnUnknownFeature() {
    PaymentBatchWriter writer = new PaymentBatchWriter(1);
    writer.addRow("a", now, "m");
    writer.addFeature("colour", FeatureKind.FEATURE_KIND_BOOL).addBits(1);

    assertThatThrownBy(() -> stub.importPayments(writer.build()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "colour");
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void defersBatchesWhileTheJoinIsBehindAndTheClientSendsThemAgain() {
    scorer.state.setValue(StateKeys.JOIN_PROGRESS, new JoinProgress(0, 0, 0, 0, 0));
    PaymentBatch batch = createBatchOfOneMebibyte();
    for (int count = 0; count < 8; count++) {
      stub.importPayments(batch);
    }
    int loggedCount = scorer.log.records.size();

    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(scorer.getGrpcAddress())).connect()) {
      CompletableFuture<ImportReceipt> deferred = client.importPayments(batch);
      for (int count = 0; count < 2; count++) {
        assertThatThrownBy(() -> stub.importPayments(batch))
            .isInstanceOfSatisfying(
                StatusRuntimeException.class, ImportPaymentsApiTest::assertJoinBehind);
      }
      assertThat(deferred).isNotDone();
      assertThat(scorer.log.records).hasSize(loggedCount);

      scorer.state.setValue(StateKeys.JOIN_PROGRESS, new JoinProgress(100, 0, 0, 0, 0));

      assertThat(deferred.join().getRowErrorsList()).isEmpty();
    }
    assertThat(scorer.log.records).hasSize(loggedCount + batch.getEventTimesMsCount());
  }

  private static void assertJoinBehind(StatusRuntimeException failure) {
    assertThat(failure.getStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(
            failure
                .getTrailers()
                .get(Metadata.Key.of("labeljoin-reason", Metadata.ASCII_STRING_MARSHALLER)))
        .isEqualTo("join_behind");
  }

  private PaymentBatch createBatchOfOneMebibyte() {
    PaymentBatchWriter writer = new PaymentBatchWriter(1024);
    FeatureColumnWriter countries = writer.addFeature("country", FeatureKind.FEATURE_KIND_STRING);
    for (int row = 0; row < 1024; row++) {
      writer.addRow("p" + row, now, "m");
      countries.addString(new byte[1024], 0, 1024);
    }
    return writer.build();
  }
}
