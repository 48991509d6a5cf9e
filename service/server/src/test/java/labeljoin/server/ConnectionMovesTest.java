package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.PaymentScore;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.server.connection.ConnectionBalancer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connections lose, repeat and reorder nothing while they move between event loops. */
@Timeout(120)
class ConnectionMovesTest {
  private static final int THREAD_COUNT = 3;
  private static final int CONNECTION_COUNT = 4;
  private static final int PIPELINE_DEPTH = 5;
  private static final int MIN_MOVE_COUNT = 100;

  private final FakeScorer scorer = new FakeScorer(THREAD_COUNT);
  private final ConnectionBalancer balancer = scorer.resources.balancer();
  private volatile boolean isMoving = true;

  /** Sends requests whose ids start with {@code prefix}, and returns the ids. */
  private interface Caller {
    List<String> sendRequests(String prefix) throws Exception;
  }

  @BeforeEach
  void stopTheBalancersOwnThread() {
    balancer.close();
  }

  @AfterEach
  void stopScorer() {
    scorer.close();
  }

  @Test
  void movesConnectionsWithPipelinedRequests() throws Exception {
    runWhileMoving(
        prefix -> {
          List<String> ids = new ArrayList<>();
          try (RawConnection connection = new RawConnection(scorer)) {
            while (isMoving) {
              List<String> pipelined = addIds(ids, prefix);
              for (String id : pipelined) {
                connection.write(RawConnection.formatScore(id));
              }
              connection.write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n");
              for (String id : pipelined) {
                assertThat(connection.readResponse().getJson().at("/request_id").asText())
                    .isEqualTo(id);
              }
              assertThat(connection.readResponse().status()).isEqualTo(200);
            }
          }
          return ids;
        });
  }

  @Test
  void movesConnectionsWithCallsAndOpenStreams() throws Exception {
    runWhileMoving(
        prefix -> {
          ManagedChannel channel =
              Grpc.newChannelBuilder(scorer.getGrpcAddress(), InsecureChannelCredentials.create())
                  .disableRetry()
                  .build();
          try {
            return sendCalls(channel, prefix);
          } finally {
            channel.shutdownNow();
          }
        });
  }

  @Test
  void leavesAConnectionWhoseRequestsWaitForTheLog() throws Exception {
    CompletableFuture<Boolean> commit = new CompletableFuture<>();
    scorer.log.outcome = commit;
    List<RawConnection> connections = new ArrayList<>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      connections.add(new RawConnection(scorer).write(RawConnection.formatScore("a" + index)));
    }
    FakeScorer.waitUntil("all are appended", () -> scorer.log.records.size() == THREAD_COUNT);

    assertThat(balancer.spreadConnections(1, /* isUrgent= */ true)).isZero();

    commit.complete(true);
    for (RawConnection connection : connections) {
      assertThat(connection.readResponse().status()).isEqualTo(200);
      assertThat(connection.write(RawConnection.formatScore("b")).readResponse().status())
          .isEqualTo(200);
    }
    assertThat(balancer.spreadConnections(1, /* isUrgent= */ true)).isPositive();
    for (RawConnection connection : connections) {
      connection.close();
    }
  }

  /** A move stops reading, so it must not wait for a call whose request has yet to be read. */
  @Test
  void movesAConnectionBetweenACallsHeadersAndItsRequest() throws Exception {
    List<RawGrpcConnection> connections = new ArrayList<>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      RawGrpcConnection connection = new RawGrpcConnection(scorer, new Http2Settings());
      connections.add(connection);
      connection.addHeaders(1, "Score").addFrame(Http2FrameTypes.PING, 0, 0, new byte[8]);
      connection.flush().readFrame(Http2FrameTypes.PING);
    }

    assertThat(balancer.spreadConnections(1, /* isUrgent= */ true)).isPositive();

    for (int index = 0; index < THREAD_COUNT; index++) {
      try (RawGrpcConnection connection = connections.get(index)) {
        byte[] request = RawGrpcConnection.frameMessage(createPayment("a" + index).toByteArray());
        byte[] reply = connection.addData(1, request, true).flush().readResponse(1, 1024).data();
        assertThat(PaymentScore.parser().parseFrom(reply, 5, reply.length - 5).getRequestId())
            .isEqualTo("a" + index);
      }
    }
  }

  private List<String> sendCalls(ManagedChannel channel, String prefix) throws Exception {
    var health =
        HealthGrpc.newBlockingV2Stub(channel).watch(HealthCheckRequest.getDefaultInstance());
    while (health.read().getStatus() != ServingStatus.SERVING) {
      // The service polls the scorer's readiness, so its first status may be outdated.
    }
    var stub = LabeljoinGrpc.newFutureStub(channel);
    var batches = LabeljoinGrpc.newBlockingV2Stub(channel).scoreBatches();
    List<String> ids = new ArrayList<>();
    while (isMoving) {
      List<String> callIds = addIds(ids, prefix);
      var replies = callIds.stream().map(id -> stub.score(createPayment(id))).toList();
      var discovery = stub.discover(DiscoverRequest.getDefaultInstance());
      Set<Long> batchIds = new HashSet<>();
      for (String id : addIds(ids, prefix)) {
        long batchId = (long) ids.size() + batchIds.size();
        batchIds.add(batchId);
        batches.write(createBatch(id).toBuilder().setBatchId(batchId).build());
      }
      for (int index = 0; index < PIPELINE_DEPTH; index++) {
        assertThat(replies.get(index).get().getRequestId()).isEqualTo(callIds.get(index));
        assertThat(batchIds.remove(batches.read().getBatchId())).isTrue();
      }
      discovery.get();
    }
    return ids;
  }

  private void runWhileMoving(Caller caller) throws Exception {
    List<String> sentIds = new ArrayList<>();
    try (ExecutorService callers = Executors.newCachedThreadPool()) {
      List<Future<List<String>>> results =
          IntStream.range(0, CONNECTION_COUNT)
              .mapToObj(index -> (Callable<List<String>>) () -> caller.sendRequests(index + "-"))
              .map(callers::submit)
              .toList();
      try {
        moveConnections(results);
      } finally {
        isMoving = false;
      }
      for (Future<List<String>> result : results) {
        sentIds.addAll(result.get());
      }
    }
    PredictionRecord record = new PredictionRecord(FakeScorer.SCHEMA);
    assertThat(
            scorer.log.records.stream().map(bytes -> record.decode(bytes).getRequestId()).sorted())
        .isEqualTo(sentIds.stream().sorted().toList());
  }

  /** It also confirms the log's appends, so that requests are in progress when a move starts. */
  private void moveConnections(List<Future<List<String>>> results) {
    int movedCount = 0;
    for (int round = 0; movedCount < MIN_MOVE_COUNT; round++) {
      CompletableFuture<Boolean> commit = new CompletableFuture<>();
      int recordCount = scorer.log.records.size();
      scorer.log.outcome = commit;
      FakeScorer.waitUntil(
          "a request arrives",
          () ->
              scorer.log.records.size() > recordCount || results.stream().anyMatch(Future::isDone));
      commit.completeAsync(() -> true);
      if (results.stream().anyMatch(Future::isDone)) {
        return;
      }
      movedCount += balancer.spreadConnections(round % 2 == 0 ? 1 : THREAD_COUNT, round % 3 > 0);
    }
  }

  private static List<String> addIds(List<String> ids, String prefix) {
    List<String> added =
        IntStream.range(ids.size(), ids.size() + PIPELINE_DEPTH)
            .mapToObj(index -> prefix + index)
            .toList();
    ids.addAll(added);
    return added;
  }

  private static Payment createPayment(String requestId) {
    return Payment.newBuilder()
        .setRequestId(requestId)
        .setMerchantId("m")
        .setEventTimeMs(System.currentTimeMillis())
        .build();
  }

  private static PaymentBatch createBatch(String requestId) {
    PaymentBatchWriter writer = new PaymentBatchWriter(1);
    writer.addRow(requestId, System.currentTimeMillis(), "m");
    return writer.build();
  }
}
