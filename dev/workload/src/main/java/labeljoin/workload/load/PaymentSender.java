package labeljoin.workload.load;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * Sends each payment when the cluster clock reaches its event time, whether or not earlier ones
 * have been answered. Payments whose time has passed go out as fast as the limit on outstanding
 * requests allows. A failed request is sent again until it is acknowledged; a refused one ends the
 * run.
 */
final class PaymentSender {
  private static final long TICK_NANOS = 200_000;
  private static final long RESEND_DELAY_MILLIS = 100;

  /** Receives a payment's results, on a client's thread. */
  interface Listener {
    void onReply(Payment payment, ScoreReply reply, long sendNanos, boolean hadFailed);

    /** Called for a payment's first failure only. */
    void onFailure(Payment payment, long sendNanos);
  }

  private final TrafficGenerator generator;
  private final ClusterClock clock;
  private final ClientShare share;
  private final Listener listener;
  private final Consumer<Throwable> abort;
  private final Semaphore permits;
  private final int maxOutstandingCount;
  private final AtomicLongArray nextSequences;
  private final ScoreClient client;
  private volatile long paymentCount = Long.MAX_VALUE;
  private volatile String lastFailure = "none";

  PaymentSender(
      TrafficRun.Settings settings,
      ScoreClient client,
      Listener listener,
      Consumer<Throwable> abort) {
    generator = settings.generator();
    clock = settings.clock();
    share = settings.share();
    this.client = client;
    this.listener = listener;
    this.abort = abort;
    maxOutstandingCount = settings.maxOutstandingCount();
    permits = new Semaphore(maxOutstandingCount);
    nextSequences =
        new AtomicLongArray(
            LongStream.range(0, settings.threadCount())
                .map(thread -> settings.firstSequence() + share.index() + thread * share.count())
                .toArray());
  }

  /** Leaves out {@code sequenceCount} payments of all clients. No thread may be sending yet. */
  void skipPayments(long sequenceCount) {
    for (int thread = 0; thread < nextSequences.length(); thread++) {
      nextSequences.addAndGet(thread, sequenceCount);
    }
  }

  void limitPaymentCount(long paymentCount) {
    this.paymentCount = paymentCount;
  }

  /** Returns the lowest of this client's sequence numbers that has not been sent. */
  long getNextSequence() {
    return IntStream.range(0, nextSequences.length())
        .mapToLong(nextSequences::get)
        .min()
        .orElseThrow();
  }

  boolean isFinished() {
    return getNextSequence() >= paymentCount && permits.availablePermits() == maxOutstandingCount;
  }

  String describeOutstanding() {
    return (maxOutstandingCount - permits.availablePermits())
        + " requests are outstanding; last failure: "
        + lastFailure;
  }

  /** Sends the payments of one thread, and returns after the last. */
  void runThread(int threadIndex) throws InterruptedException {
    long stride = (long) share.count() * nextSequences.length();
    long nowNanos = System.nanoTime();
    for (long sequence = nextSequences.get(threadIndex); sequence < paymentCount; ) {
      Payment payment = generator.getPayment(sequence);
      long dueNanos = clock.getDueNanos(payment);
      while (dueNanos - nowNanos > 0 && dueNanos - (nowNanos = System.nanoTime()) > 0) {
        LockSupport.parkNanos(Math.max(TICK_NANOS, dueNanos - nowNanos));
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
      if (sequence < paymentCount) {
        permits.acquire();
        send(payment, System.nanoTime(), 0);
        sequence += stride;
        nextSequences.setRelease(threadIndex, sequence);
      }
    }
  }

  /** A resend outranks every transmission of the failed calls, which may span two steps. */
  private void send(Payment payment, long sendNanos, int failureCount) {
    ScoreRequest request = generator.toScoreRequest(payment);
    client
        .score(
            failureCount == 0
                ? request
                : request.withAttempt(2 * ScoreClient.ATTEMPT_STEP * failureCount))
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                listener.onReply(payment, reply, sendNanos, failureCount > 0);
                permits.release();
              } else {
                handleFailure(payment, sendNanos, failureCount, failure);
              }
            });
  }

  private void handleFailure(Payment payment, long sendNanos, int failureCount, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof ClusterException exception) || exception.isRefusal()) {
      abort.accept(Objects.requireNonNullElse(cause, failure));
      return;
    }
    lastFailure = String.valueOf(exception.getMessage());
    if (failureCount == 0) {
      listener.onFailure(payment, sendNanos);
    }
    CompletableFuture.delayedExecutor(RESEND_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .execute(() -> send(payment, sendNanos, failureCount + 1));
  }
}
