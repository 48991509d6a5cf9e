package labeljoin.client;

import com.google.common.primitives.Ints;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.PaymentBatch;

/**
 * Sends the batches of an import, on a thread and connections of their own. A batch that a scorer
 * defers for the join is sent again until its future is cancelled. Thread-safe.
 */
final class ImportPipeline {
  /** Twice what a scorer logs at a time, so that it always has a batch waiting. */
  private static final int WINDOW_BYTES_PER_SCORER = 4 << 20;

  /** A small batch counts as this, which bounds the number of calls in progress. */
  private static final int MIN_BATCH_BYTES = 64 << 10;

  private static final int MAX_WINDOW_SCORER_COUNT = 16;

  /** A scorer lets a batch wait 2 s for the join, and 2 s for the log. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(6);

  private static final Metadata.Key<String> REASON_KEY =
      Metadata.Key.of("labeljoin-reason", Metadata.ASCII_STRING_MARSHALLER);

  private final UnaryCalls calls;
  private final Duration timeout;
  private final Semaphore window = new Semaphore(WINDOW_BYTES_PER_SCORER, /* fair= */ true);

  /** The highest number of scorers so far, by which the window is sized. */
  private int windowScorerCount = 1;

  /** Starts no thread and opens no connection before the first batch. */
  ImportPipeline(ChannelFactory channels, Duration timeout) {
    // An attempt on a paused scorer must leave the whole timeout to the others.
    this.timeout = timeout.plus(ATTEMPT_TIMEOUT);
    calls = new UnaryCalls(channels);
  }

  synchronized void setAddresses(List<String> addresses) {
    calls.setAddresses(addresses);
    int scorerCount =
        Ints.constrainToRange(addresses.size(), windowScorerCount, MAX_WINDOW_SCORER_COUNT);
    window.release((scorerCount - windowScorerCount) * WINDOW_BYTES_PER_SCORER);
    windowScorerCount = scorerCount;
  }

  CompletableFuture<ImportReceipt> importPayments(PaymentBatch batch) {
    int byteCount =
        Ints.constrainToRange(batch.getSerializedSize(), MIN_BATCH_BYTES, WINDOW_BYTES_PER_SCORER);
    window.acquireUninterruptibly(byteCount);
    CompletableFuture<ImportReceipt> result = new CompletableFuture<>();
    result.whenComplete((receipt, failure) -> window.release(byteCount));
    sendBatch(batch, result);
    return result;
  }

  void close() {
    calls.close();
  }

  private void sendBatch(PaymentBatch batch, CompletableFuture<ImportReceipt> result) {
    calls
        .<Optional<ImportReceipt>>writeWithRetries(
            (stub, observer) -> stub.importPayments(batch, new DeferralObserver(observer)),
            ATTEMPT_TIMEOUT,
            timeout)
        .whenComplete(
            (receipt, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (!result.isDone()) {
                receipt.ifPresentOrElse(result::complete, () -> sendBatch(batch, result));
              }
            });
  }

  /** Reports a deferral as an empty reply, since it is no failure of its scorer. */
  private record DeferralObserver(StreamObserver<Optional<ImportReceipt>> target)
      implements StreamObserver<ImportReceipt> {
    @Override
    public void onNext(ImportReceipt receipt) {
      target.onNext(Optional.of(receipt));
    }

    @Override
    public void onError(Throwable failure) {
      Metadata trailers = Status.trailersFromThrowable(failure);
      if (trailers != null && "join_behind".equals(trailers.get(REASON_KEY))) {
        target.onNext(Optional.empty());
      } else {
        target.onError(failure);
      }
    }

    @Override
    public void onCompleted() {}
  }
}
