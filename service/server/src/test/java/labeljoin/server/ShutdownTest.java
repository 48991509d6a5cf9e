package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import labeljoin.api.v1.ScoreBatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client keeps sending while its scorer stops, and gets the reply to each stored request. */
@Timeout(120)
class ShutdownTest {
  private static final int MAX_FRAME_BYTES = 16_384;
  private static final int MIN_STORED_COUNT = 20;

  private final FakeScorer scorer = new FakeScorer();
  private final CompletableFuture<Boolean> commit = new CompletableFuture<>();

  @AfterEach
  void closeScorer() {
    scorer.close();
  }

  @Test
  void aPipeliningClientGetsEachStoredScoreAndThenTheEndOfItsConnection() throws Exception {
    CompletableFuture<?> stopped;
    String replies;
    try (RawConnection connection = new RawConnection(scorer)) {
      stopped =
          stopWhileSending(
              connection.socket,
              () -> RawConnection.formatScore("a").getBytes(StandardCharsets.ISO_8859_1));

      replies = connection.readToEnd();
    }

    stopped.join();
    assertThat(replies.split("HTTP/1.1 ", -1))
        .filteredOn(reply -> reply.startsWith("200"))
        .hasSize(scorer.log.records.size());
  }

  @Test
  void aStreamGetsEachStoredScoreAndThenItsStatus() throws Exception {
    CompletableFuture<?> stopped;
    RawGrpcConnection.Response response;
    try (var connection = new RawGrpcConnection(scorer, new Http2Settings())) {
      connection.addHeaders(1, "ScoreBatches").flush();
      byte[] frame = connection.addData(1, GrpcRequests.frameBatch(1), false).takeOutput();
      stopped = stopWhileSending(connection.socket, () -> frame);

      response = connection.readResponse(1, MAX_FRAME_BYTES);
    }

    stopped.join();
    assertThat(response.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(countScoredBatches(response.data())).isEqualTo(scorer.log.records.size());
  }

  @Test
  void aLabelBatchInProgressGetsItsReply() throws Exception {
    scorer.log.outcome = commit;
    String body =
        """
        {"source": "issuer", "labels": [{"request_id": "a", "label_time": "2020-01-01T00:00:00Z", "label": "fraud"}]}""";
    CompletableFuture<?> stopped;
    try (RawConnection connection = new RawConnection(scorer)) {
      connection.write(
          "POST /v1/labels HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
      FakeScorer.waitUntil("the batch is appended", () -> !scorer.log.labelAppends.isEmpty());
      stopped = stopAndCommit();

      assertThat(connection.readResponse().status()).isEqualTo(200);
      assertThat(connection.readToEnd()).isEmpty();
    }
    stopped.join();
  }

  private CompletableFuture<?> stopWhileSending(Socket socket, Supplier<byte[]> requests) {
    scorer.log.outcome = commit;
    Thread.ofPlatform().daemon().start(() -> sendUntilClosed(socket, requests));
    FakeScorer.waitUntil(
        "scores are appended", () -> scorer.log.records.size() >= MIN_STORED_COUNT);
    return stopAndCommit();
  }

  /** The log's commit completes only once the server has stopped listening. */
  private CompletableFuture<?> stopAndCommit() {
    CompletableFuture<?> stopped =
        CompletableFuture.runAsync(scorer.server::close, Thread::startVirtualThread);
    FakeScorer.waitUntil("the server has stopped listening", this::refusesConnections);
    commit.complete(true);
    return stopped;
  }

  private boolean refusesConnections() {
    try (var _ = new RawConnection(scorer)) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  private static void sendUntilClosed(Socket socket, Supplier<byte[]> requests) {
    try {
      while (true) {
        socket.getOutputStream().write(requests.get());
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    } catch (IOException e) {
      // The test has closed the socket, or its read fails too.
    }
  }

  private static int countScoredBatches(byte[] framedMessages) throws IOException {
    int count = 0;
    for (ByteBuffer input = ByteBuffer.wrap(framedMessages); input.hasRemaining(); ) {
      input.get();
      byte[] message = new byte[input.getInt()];
      input.get(message);
      count += ScoreBatch.parseFrom(message).hasBatchError() ? 0 : 1;
    }
    return count;
  }
}
