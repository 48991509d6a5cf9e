package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import labeljoin.api.v1.ClusterStatus;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.FlushRequest;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelValue;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.api.v1.StatusRequest;
import labeljoin.api.v1.StringColumn;
import labeljoin.api.v1.WindowState;
import labeljoin.core.record.LabelEvent;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gRPC API, through the generated stubs. */
class GrpcApiTest {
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
  void logsTheSameRecordAsHttp() throws Exception {
    String features = "\"amount\":0.1,\"ratio\":0.2,\"count\":-3,\"online\":true,\"country\":\"é\"";
    scorer.post(
        "/v1/score", FakeScorer.createBody("a", Instant.ofEpochMilli(now).toString(), features));
    PaymentScore score =
        stub.score(
            createPayment()
                .putFeatures("amount", FeatureValue.newBuilder().setFloat32Value(0.1f).build())
                .putFeatures("ratio", FeatureValue.newBuilder().setFloat64Value(0.2).build())
                .putFeatures("count", FeatureValue.newBuilder().setInt64Value(-3).build())
                .putFeatures("online", FeatureValue.newBuilder().setBoolValue(true).build())
                .putFeatures("country", FeatureValue.newBuilder().setStringValue("é").build())
                .build());
    assertThat(score.getScore()).isEqualTo(0.1f);
    ExampleBatch examples =
        Iterators.getOnlyElement(
            stub.readExamples(ExamplesRequest.newBuilder().setWindow("1h").build()));
    assertThat(scoreBatch(examples.getPayments()).getScoresList()).containsExactly(0.1f, 0.1f);
    assertThat(scorer.log.records)
        .hasSize(4)
        .allSatisfy(record -> assertThat(record).isEqualTo(scorer.log.records.getFirst()));
  }

  @Test
  void anOldPaymentMayNameItsVersion() throws Exception {
    scorer.models.oldVersion = 1;
    scorer.models.newestVersion = 3;
    long oldTime = now - 7_200_000;
    Payment.Builder old = createPayment().setEventTimeMs(oldTime);
    assertThat(stub.score(old.build()).getModelVersion()).isEqualTo(1);
    assertThat(stub.score(old.setModelVersion(0).build()).getModelVersion()).isZero();
    assertRefused(
        () -> stub.score(old.setModelVersion(4).build()), Status.Code.NOT_FOUND, "version");
    assertPaymentRefused(old.setModelVersion(-1), "model_version");
    assertPaymentRefused(createPayment().setModelVersion(3), "model_version");

    var reply =
        scoreBatch(
            createBatch("a", "b", "c", "d", "e", "f")
                .clearEventTimesMs()
                .addAllEventTimesMs(List.of(oldTime, oldTime, oldTime, oldTime, now, now))
                .addAllModelVersions(List.of(2, -1, 4, -2, 2, -1))
                .build());

    assertThat(reply.getModelVersionsList()).containsExactly(2, 1, -1, -1, -1, 3);
    assertThat(scorer.log.records).hasSize(5);
  }

  @Test
  void refusesAnInvalidPayment() {
    assertPaymentRefused(createPayment().clearEventTimeMs(), "event_time_ms");
    assertPaymentRefused(createPayment().setEventTimeMs(Long.MAX_VALUE), "event_time");
    assertPaymentRefused(createPayment().setEventTimeMs(Long.MIN_VALUE), "event_time");
    assertPaymentRefused(createPayment().setRequestId("a".repeat(129)), "request_id");
    assertPaymentRefused(createPayment().setAttempt(-1), "attempt");
    assertPaymentRefused(
        createPayment().putFeatures("other", FeatureValue.getDefaultInstance()), "other");
    assertPaymentRefused(
        createPayment().putFeatures("amount", FeatureValue.newBuilder().setInt64Value(1).build()),
        "amount");
    assertPaymentRefused(
        createPayment()
            .putFeatures("amount", FeatureValue.newBuilder().setFloat32Value(Float.NaN).build()),
        "amount");
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void refusesRowsIndividually() throws Exception {
    FeatureColumn amounts =
        FeatureColumn.newBuilder()
            .setName("amount")
            .addAllFloat32Values(List.of(1f, Float.NaN, Float.NaN, 4f, 5f))
            .setMissing(ByteString.copyFrom(new byte[] {0b100}))
            .build();
    ScoreBatch reply =
        scoreBatch(createBatch("a", "b", "c", "", "\u00ff").addFeatures(amounts).build());
    assertThat(reply.getBatchId()).isEqualTo(9);
    assertThat(reply.getModelVersionsList()).containsExactly(0, -1, 0, -1, -1);
    assertThat(reply.getScores(0)).isEqualTo(1f);
    assertThat(reply.getScores(2)).isZero();
    assertThat(reply.getRowErrorsList())
        .extracting(error -> error.getRows(0))
        .containsExactly(1, 3, 4);
    assertThat(reply.getRowErrors(2).getError().getMessage()).contains("request_id", "UTF-8");
    assertThat(scorer.log.records).hasSize(2);
  }

  @Test
  void anUnknownFeatureRefusesOnlyTheRowsThatHaveIt() throws Exception {
    for (int missingBits = 0; missingBits < 8; missingBits++) {
      FeatureColumn.Builder column =
          FeatureColumn.newBuilder()
              .setName("lost")
              .addAllFloat32Values(Collections.nCopies(3, 1f))
              .setMissing(ByteString.copyFrom(new byte[] {(byte) missingBits}));
      ScoreBatch reply = scoreBatch(createBatch("a", "b", "c").addFeatures(column).build());
      if (missingBits == 0 || missingBits == 7) {
        assertThat(reply.getBatchError().getMessage()).contains("unknown feature");
        continue;
      }
      assertThat(reply.getModelVersionsList())
          .containsExactly(
              (missingBits & 1) - 1, (missingBits >> 1 & 1) - 1, (missingBits >> 2) - 1);
      assertThat(reply.getRowErrors(0).getError().getMessage()).contains("unknown feature");
    }
    assertThat(scorer.log.records).hasSize(9);
  }

  @Test
  void refusesABatchWithMalformedColumns() throws Exception {
    FeatureColumn.Builder amounts =
        FeatureColumn.newBuilder().setName("amount").addFloat32Values(1);
    Map<PaymentBatch.Builder, String> messageByBatch =
        Map.of(
            createBatch("a", "b").addFeatures(amounts), "amount",
            createBatch("a").addFeatures(amounts).addFeatures(amounts), "twice",
            createBatch("a", "b").addAttempts(1), "attempts",
            createBatch("a", "b").addModelVersions(1), "model_versions",
            createBatch("a").setMerchantIds(StringColumn.newBuilder().addLengths(-1)),
                "merchant_id",
            createBatch("a").addAllEventTimesMs(Collections.nCopies(10_000, now)), "10000 rows");
    for (Map.Entry<PaymentBatch.Builder, String> entry : messageByBatch.entrySet()) {
      assertThat(scoreBatch(entry.getKey().build()).getBatchError().getMessage())
          .contains(entry.getValue());
    }
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void endsTheStreamAtABatchThatIsNotAMessage() {
    UnknownFieldSet truncatedColumn =
        UnknownFieldSet.newBuilder()
            .mergeLengthDelimitedField(
                PaymentBatch.FEATURES_FIELD_NUMBER, ByteString.copyFrom(new byte[] {10, 5}))
            .build();
    assertRefused(
        () -> scoreBatch(createBatch("a").setUnknownFields(truncatedColumn).build()),
        Status.Code.INVALID_ARGUMENT,
        "not a valid message");
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void makesABulkLoadWaitWhileOtherCallsAreRefused() throws Exception {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    scorer.log.outcome = durable;
    var filling = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    filling.write(createBatch(Collections.nCopies(10_000, "a").toArray(String[]::new)).build());
    FakeScorer.waitUntil("the first batch is logged", () -> scorer.log.records.size() == 10_000);
    var waiting = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    waiting.write(createBatch("b").setWaitOnOverload(true).build());
    waiting.halfClose();
    assertThat(scoreBatch(createBatch("c").build()).getBatchError().getMessage())
        .contains("overloaded");
    durable.complete(true);
    assertThat(waiting.read().getModelVersionsList()).containsExactly(0);
    assertThat(waiting.read()).as("the end of the stream").isNull();
    assertThat(filling.read().getScoresCount()).isEqualTo(10_000);
    assertThat(scorer.log.records).hasSize(10_001);
  }

  @Test
  void manyBulkLoadsLeaveCapacityForOtherCalls() throws Exception {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    scorer.log.outcome = durable;
    int rowCount = 500;
    String[] requestIds = Collections.nCopies(rowCount, "a".repeat(128)).toArray(String[]::new);
    var loads =
        Stream.generate(() -> LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches())
            .limit(12)
            .toList();
    for (var load : loads) {
      load.write(createBatch(requestIds).setWaitOnOverload(true).build());
      load.halfClose();
    }
    FakeScorer.waitUntil("a batch is logged", () -> !scorer.log.records.isEmpty());
    // Lets the other batches arrive. The test passes in any order.
    Thread.sleep(500);

    var current = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    current.write(createBatch("c").build());
    current.halfClose();
    Thread.sleep(200);
    durable.complete(true);

    assertThat(current.read().getModelVersionsList()).containsExactly(0);
    assertThat(current.read()).isNull();
    for (var load : loads) {
      assertThat(load.read().getModelVersionsList()).hasSize(rowCount).containsOnly(0);
      assertThat(load.read()).isNull();
    }
  }

  @Test
  void smallBulkLoadsDoNotStarveALargeOne() throws Exception {
    CompletableFuture<Boolean> backlogDurable = new CompletableFuture<>();
    scorer.log.outcome = backlogDurable;
    // It occupies between half and three quarters of the limit, where only small batches fit.
    var backlog = startBulkLoad(2200);
    FakeScorer.waitUntil("the backlog is logged", () -> scorer.log.records.size() == 2200);
    scorer.log.outcome = CompletableFuture.completedFuture(true);
    var large = startBulkLoad(2500);

    // Small batches that were always admitted could keep up such a backlog forever.
    long startNanos = System.nanoTime();
    BlockingClientCall<?, ScoreBatch> small;
    while (true) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the time until a small batch waits")
          .isLessThan(Duration.ofSeconds(30));
      small = startBulkLoad(1);
      try {
        assertThat(small.read(500, TimeUnit.MILLISECONDS).getModelVersionsList())
            .containsExactly(0);
      } catch (TimeoutException waits) {
        break;
      }
      assertThat(small.read()).isNull();
    }
    backlogDurable.complete(true);

    for (var load : List.of(backlog, large, small)) {
      assertThat(load.read().getModelVersionsList()).containsOnly(0);
      assertThat(load.read()).isNull();
    }
  }

  private BlockingClientCall<?, ScoreBatch> startBulkLoad(int rowCount) throws Exception {
    String[] requestIds = Collections.nCopies(rowCount, "a".repeat(128)).toArray(String[]::new);
    var load = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    load.write(createBatch(requestIds).setWaitOnOverload(true).build());
    load.halfClose();
    return load;
  }

  /** That import sent every label to partition 0, and had no {@code covers_other_partitions}. */
  @Test
  void anImportOfRelease030LooksLikeLiveLabelsOfPartitionZero() {
    Label label =
        Label.newBuilder()
            .setRequestId("a")
            .setLabelTimeMs(now)
            .setValue(LabelValue.LABEL_VALUE_FRAUD)
            .build();
    LabelBatch live =
        LabelBatch.newBuilder().setSource("customer").setPartition(0).addLabels(label).build();
    LabelBatch imported = live.toBuilder().setCoversOtherPartitions(true).build();
    LabelBatch importedByOldRelease = imported.toBuilder().clearCoversOtherPartitions().build();

    assertThat(importedByOldRelease.toByteArray()).isEqualTo(live.toByteArray());
    for (LabelBatch batch : List.of(live, importedByOldRelease, imported)) {
      assertThat(stub.sendLabels(batch).getAcceptedCount()).isEqualTo(1);
    }
    assertThat(scorer.log.labelAppends)
        .extracting(append -> append.events().getFirst().attributed())
        .containsExactly(true, true, false);
  }

  @Test
  void storesOrRefusesLabelsWhole() {
    Label label =
        Label.newBuilder()
            .setRequestId("a")
            .setLabelTimeMs(now)
            .setValue(LabelValue.LABEL_VALUE_LEGIT)
            .build();
    LabelBatch batch =
        LabelBatch.newBuilder().setSource("issuer").addLabels(label).setWatermarkMs(0).build();
    assertRefused(
        () -> stub.sendLabels(batch.toBuilder().addLabels(label.toBuilder().clearValue()).build()),
        Status.Code.INVALID_ARGUMENT,
        "labels[1].value");
    assertRefused(
        () ->
            stub.sendLabels(
                batch.toBuilder()
                    .addAllLabels(Collections.nCopies(2_000_000, Label.getDefaultInstance()))
                    .build()),
        Status.Code.RESOURCE_EXHAUSTED,
        "fields");
    assertThat(stub.sendLabels(batch).getAcceptedCount()).isEqualTo(1);
    assertThat(scorer.log.labelAppends)
        .containsExactly(
            new FakeComponents.FakeLog.LabelAppend(
                List.of(new LabelEvent("a", now, 0, labeljoin.core.record.LabelValue.LEGIT, 1, 0)),
                2,
                0));
  }

  @Test
  void streamsExamplesAsFastAsTheClientReads() throws Exception {
    scorer.score("a", "\"country\":\"" + "x".repeat(1000) + "\"");
    scorer.join.pageRepeatCount = Integer.MAX_VALUE;
    BlockingClientCall<?, ExampleBatch> call =
        LabeljoinGrpc.newBlockingV2Stub(channel)
            .readExamples(ExamplesRequest.newBuilder().setWindow("1h").build());
    ExampleBatch batch = call.read();
    assertThat(batch.getAsOfCut()).isEqualTo(5);
    assertThat(batch.getSourceNames(batch.getLabelSources(0))).isEqualTo("issuer");
    assertThat(FakeScorer.waitUntilStable(scorer.join.pageCount)).isLessThan(50_000);
    call.cancel("the test is over", null);
    // A blocking call releases the messages that it has received only when they are read.
    assertThatThrownBy(
            () -> {
              while (call.hasNext()) {
                call.read();
              }
            })
        .hasMessageContaining("CANCELLED");
    FakeScorer.waitUntil("the stream is closed", () -> scorer.join.closedStreamCount.get() == 1);
  }

  @Test
  void refusesAnUnknownWindowOfTheChangeFeed() {
    assertRefused(
        () ->
            stub.readExampleChanges(ExampleChangesRequest.newBuilder().setWindow("5h").build())
                .next(),
        Status.Code.INVALID_ARGUMENT,
        "window \"5h\" is unknown");
  }

  @Test
  void endsAFailedStreamWithAnError() {
    scorer.score("a", "\"amount\":1");
    scorer.join.streamFails = true;
    Iterator<ExampleBatch> batches =
        stub.readExampleChanges(ExampleChangesRequest.newBuilder().setOmitFeatures(true).build());
    assertThat(batches.next().getPayments().getFeaturesList()).isEmpty();
    assertRefused(batches::next, Status.Code.UNAVAILABLE, "injected");
    assertRefused(
        () ->
            stub.readExamples(ExamplesRequest.newBuilder().setWindow("1h").setCut(1).build())
                .next(),
        Status.Code.OUT_OF_RANGE,
        "expired");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void boundsTheBytesOfConcurrentRequests(String compression) throws Exception {
    LabelBatch batch = createPaddedLabelBatch(12 << 20);
    scorer.log.outcome = new CompletableFuture<>();
    var futureStub = LabeljoinGrpc.newFutureStub(channel).withCompression(compression);
    Future<?> first = futureStub.sendLabels(batch);
    FakeScorer.waitUntil(
        "the first batch awaits the log", () -> scorer.log.outcome.getNumberOfDependents() > 0);
    assertRefused(
        () ->
            stub.withCompression(compression)
                .withDeadlineAfter(Duration.ofSeconds(30))
                .sendLabels(batch),
        Status.Code.UNAVAILABLE,
        "messages in progress");
    scorer.log.outcome.complete(null);
    first.get();
    for (int count = 0; count < 3; count++) {
      assertThat(stub.sendLabels(createPaddedLabelBatch(5 << 20)).getAcceptedCount()).isEqualTo(1);
    }
  }

  @Test
  void refusesAMessageThatDecompressesBeyondTheLimit() {
    assertRefused(
        () ->
            stub.withCompression("gzip")
                .score(createPayment().setRequestId("a".repeat(17 << 20)).build()),
        Status.Code.RESOURCE_EXHAUSTED,
        "exceeds");
  }

  @Test
  void chargesAScoreStreamForOneBatchAtATime() throws Exception {
    BlockingClientCall<PaymentBatch, ScoreBatch> call =
        LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    for (int count = 0; count < 5; count++) {
      call.write(createBatch("a").setUnknownFields(createPadding(10 << 20)).build());
      assertThat(call.read().getScoresList()).hasSize(1);
    }
  }

  @Test
  void reportsTheStatus() {
    ClusterStatus status = stub.getStatus(StatusRequest.getDefaultInstance());
    assertThat(status.getCut()).isEqualTo(stub.flush(FlushRequest.getDefaultInstance()));
    assertThat(status.getCut().getWindowsList())
        .extracting(WindowState::hasFrontierMs)
        .containsExactly(true, false);
    assertThat(status.getNodes(0).getGrpcAddress()).isEqualTo(scorer.getGrpcAddress());
  }

  private LabelBatch createPaddedLabelBatch(int paddingBytes) {
    return LabelBatch.newBuilder()
        .setSource("issuer")
        .addLabels(
            Label.newBuilder()
                .setRequestId("a")
                .setLabelTimeMs(now)
                .setValue(LabelValue.LABEL_VALUE_FRAUD))
        .setUnknownFields(createPadding(paddingBytes))
        .build();
  }

  private static UnknownFieldSet createPadding(int byteCount) {
    return UnknownFieldSet.newBuilder()
        .addField(
            99,
            UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[byteCount]))
                .build())
        .build();
  }

  private Payment.Builder createPayment() {
    return Payment.newBuilder().setRequestId("a").setMerchantId("m").setEventTimeMs(now);
  }

  /** Each character of an id is one byte. */
  private PaymentBatch.Builder createBatch(String... requestIds) {
    PaymentBatch.Builder batch = PaymentBatch.newBuilder().setBatchId(9);
    batch
        .getRequestIdsBuilder()
        .setData(ByteString.copyFrom(String.join("", requestIds), StandardCharsets.ISO_8859_1));
    batch.getMerchantIdsBuilder().setData(ByteString.copyFromUtf8("m".repeat(requestIds.length)));
    for (String requestId : requestIds) {
      batch.addEventTimesMs(now).getRequestIdsBuilder().addLengths(requestId.length());
      batch.getMerchantIdsBuilder().addLengths(1);
    }
    return batch;
  }

  private ScoreBatch scoreBatch(PaymentBatch batch) throws Exception {
    BlockingClientCall<PaymentBatch, ScoreBatch> call =
        LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    call.write(batch);
    call.halfClose();
    ScoreBatch reply = call.read();
    assertThat(call.read()).as("the end of the stream").isNull();
    return reply;
  }

  @Test
  void aUnaryRefusalHasItsReasonInATrailer() {
    var key = io.grpc.Metadata.Key.of("labeljoin-reason", io.grpc.Metadata.ASCII_STRING_MARSHALLER);
    assertThatThrownBy(() -> stub.score(createPayment().setEventTimeMs(0).build()))
        .extracting(failure -> Status.trailersFromThrowable(failure).get(key))
        .isEqualTo("event_time_expired");
  }

  private void assertPaymentRefused(Payment.Builder payment, String messagePart) {
    assertRefused(() -> stub.score(payment.build()), Status.Code.INVALID_ARGUMENT, messagePart);
  }

  private static void assertRefused(ThrowingCallable call, Status.Code code, String messagePart) {
    assertThatThrownBy(call).hasMessageStartingWith(code.name()).hasMessageContaining(messagePart);
  }
}
