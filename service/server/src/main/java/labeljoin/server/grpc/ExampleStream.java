package labeljoin.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.core.ServiceException;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.record.Schema;
import labeljoin.node.api.ReadService;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ConcurrencyLimit;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;

/**
 * Sends the examples of one call, as fast as the client reads them. It blocks a virtual thread
 * other than the call's own, which must stay free to deliver the readiness and cancellation events.
 */
final class ExampleStream {
  /** Keeps a batch under the 4 MiB that gRPC clients accept by default. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  private final ScorerApi api;
  private final Authorizer.Grant grant;
  private final ServerCallStreamObserver<ExampleBatch> replies;
  private final Semaphore events = new Semaphore(0);
  private final CompletableFuture<Boolean> callEnd = new CompletableFuture<>();

  ExampleStream(
      ScorerApi api, Authorizer.Grant grant, ServerCallStreamObserver<ExampleBatch> replies) {
    this.api = api;
    this.grant = grant;
    this.replies = replies;

    replies.setOnReadyHandler(events::release);
    replies.setOnCancelHandler(
        () -> {
          events.release();
          callEnd.complete(true);
        });
    replies.setOnCloseHandler(() -> callEnd.complete(true));
  }

  void sendExamples(
      CompletableFuture<ReadService.Snapshot<ExampleColumns>> opened, boolean omitFeatures) {
    Runnable permitRelease = () -> {};
    try {
      ReadService.Snapshot<ExampleColumns> snapshot = Blocking.await(opened);
      try {
        ConcurrencyLimit.Permit permit = api.acquireStreamPermit();
        // The last batches stay in the heap until the client has read them.
        permitRelease = permit::close;
        sendPages(snapshot, omitFeatures);
      } finally {
        snapshot.pages().close();
      }
      replies.onCompleted();
    } catch (RuntimeException failure) {
      replies.onError(GrpcErrors.toStatus(failure).asRuntimeException());
    } finally {
      callEnd.thenRun(permitRelease);
    }
  }

  private void sendPages(ReadService.Snapshot<ExampleColumns> snapshot, boolean omitFeatures) {
    Schema schema = api.services.state().getSchema();
    ExampleBatchWriter writer =
        new ExampleBatchWriter(
            api.getConfig(), schema, snapshot.cut(), snapshot.exposures(), omitFeatures);
    List<ExampleColumns> page = Blocking.await(snapshot.pages().readNext(), Blocking.PAGE_TIMEOUT);
    if (page.isEmpty()) {
      api.access.confirmGrant(grant);
      replies.onNext(writer.encodeBatch(page));
    }
    while (!page.isEmpty()) {
      CompletableFuture<List<ExampleColumns>> nextPage = snapshot.pages().readNext();
      for (int start = 0, end = 0; start < page.size(); start = end) {
        long byteCount = page.get(end++).estimateDenseBytes();
        while (end < page.size()
            && (byteCount += page.get(end).estimateDenseBytes()) <= MAX_BATCH_BYTES) {
          end++;
        }
        ExampleBatch batch = writer.encodeBatch(page.subList(start, end));
        awaitReady();
        api.access.confirmGrant(grant);
        replies.onNext(batch);
      }
      page = Blocking.await(nextPage, Blocking.PAGE_TIMEOUT);
    }
  }

  private void awaitReady() {
    try {
      while (!replies.isReady()) {
        if (replies.isCancelled()
            || !events.tryAcquire(WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
          throw ServiceException.unavailable(
              "the client has cancelled the call or stopped reading");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ServiceException.unavailable("the node is stopping");
    }
  }
}
