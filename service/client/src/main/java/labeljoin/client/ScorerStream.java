package labeljoin.client;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.ScoreBatch;
import org.jspecify.annotations.Nullable;

/**
 * The batch stream to one scorer. Used by one event loop.
 *
 * <p>It takes batches only while the scorer is known to be ready. A new stream, and one that has
 * reported a retryable failure, first sends empty batches until one succeeds.
 *
 * <p>The unanswered bytes are limited to a window, since a sent batch cannot be withdrawn: under
 * overload, new batches would otherwise expire behind expired ones. A reply after its batch's
 * deadline halves the window, and one in time widens it.
 */
final class ScorerStream {
  /** Learns the outcome of each send, exactly once. */
  interface Listener {
    /** The reply is final for at least one row. */
    void onFinalReply(
        ScorerStream stream, PendingBatch.Send send, ScoreBatch reply, long latencyNanos);

    void onSendFailed(PendingBatch.Send send, LabeljoinException failure);

    void onReady();
  }

  private static final PaymentBatch PROBE = PaymentBatch.getDefaultInstance();
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A connection that owes a reply and is silent for this long is replaced. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_WINDOW_BYTES = 4 << 20;

  /** A window grows by a quarter in each round trip. */
  private static final int WINDOW_GROWTH_DIVISOR = 4;

  final ColdStartTracker coldStart = new ColdStartTracker();
  final ScorerLatency latency = new ScorerLatency();

  private final String address;
  private final ManagedChannel channel;
  private final Listener listener;
  private final LongSupplier nanoClock;
  private final LinkedHashMap<Long, PendingBatch.Send> outstanding = new LinkedHashMap<>();

  private @Nullable Call call;
  private boolean ready;
  private boolean probing;
  private long outstandingBytes;
  private long windowBytes = MAX_WINDOW_BYTES;
  private long nextAttemptNanos;
  private long silenceStartNanos;
  private @Nullable LabeljoinException lastFailure;

  ScorerStream(String address, ManagedChannel channel, Listener listener, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextAttemptNanos = nanoClock.getAsLong();
    this.address = address;
    this.channel = channel;
    this.listener = listener;
  }

  String getAddress() {
    return address;
  }

  boolean isReady() {
    return ready;
  }

  /** Returns why the stream is not ready, if it has failed. */
  @Nullable LabeljoinException getLastFailure() {
    return lastFailure;
  }

  boolean canSend(PendingBatch batch) {
    return ready
        && outstandingBytes <= windowBytes
        && !outstanding.containsKey(batch.message.getBatchId());
  }

  /** Returns the age of the oldest unanswered batch, or 0. */
  long getDelayNanos(long nowNanos) {
    return outstanding.isEmpty() ? 0 : nowNanos - outstanding.values().iterator().next().startNanos;
  }

  void send(PendingBatch batch, long nowNanos) {
    if (outstanding.isEmpty()) {
      silenceStartNanos = nowNanos;
    }
    PendingBatch.Send send = batch.startSend(nowNanos);
    outstanding.put(batch.message.getBatchId(), send);
    outstandingBytes += batch.message.getSerializedSize();
    Objects.requireNonNull(call).getRequests().onNext(send.createMessage());
  }

  /** Connects, probes or replaces the connection, as its state and the time require. */
  void maintainConnection(long nowNanos) {
    if ((probing || !outstanding.isEmpty())
        && nowNanos - silenceStartNanos > SILENCE_TIMEOUT_NANOS) {
      disconnect(new LabeljoinException(Status.Code.UNAVAILABLE, address + " does not answer"));
      channel.enterIdle();
    }
    if (ready || probing || nowNanos - nextAttemptNanos < 0) {
      return;
    }
    if (call == null) {
      // gRPC's own backoff grows to minutes, which would keep a restarted scorer unused.
      channel.resetConnectBackoff();
      call = new Call();
      LabeljoinGrpc.newStub(channel).scoreBatches(call);
    }
    probing = true;
    silenceStartNanos = nowNanos;
    nextAttemptNanos = nowNanos + PROBE_INTERVAL_NANOS;
    call.getRequests().onNext(PROBE);
  }

  void close(LabeljoinException reason) {
    disconnect(reason);
    channel.shutdownNow();
  }

  private void handleReply(ScoreBatch reply) {
    long nowNanos = nanoClock.getAsLong();
    silenceStartNanos = nowNanos;
    LabeljoinException failure = PendingBatch.findRetryableFailure(reply);
    PendingBatch.Send send = outstanding.remove(reply.getBatchId());
    if (send == null) {
      probing = false;
      ready = failure == null;
      lastFailure = failure;
      if (ready) {
        listener.onReady();
      }
      return;
    }
    PendingBatch batch = send.batch;
    updateWindow(batch, nowNanos);
    if (failure == null
        || (!reply.hasBatchError()
            && batch.listRetryableRows(reply).size() < batch.getRowCount())) {
      listener.onFinalReply(this, send, reply, nowNanos - send.startNanos);
      return;
    }
    // Rows that were refused before say nothing about this scorer: every scorer may refuse them.
    if (reply.hasBatchError() || batch.rowRefusalCount == 0) {
      ready = false;
      lastFailure = failure;
    }
    if (!reply.hasBatchError()) {
      batch.rowRefusalCount++;
      batch.lastRowRefusalNanos = nowNanos;
    }
    listener.onSendFailed(send, failure);
  }

  private void updateWindow(PendingBatch answered, long nowNanos) {
    int byteCount = answered.message.getSerializedSize();
    outstandingBytes -= byteCount;
    windowBytes =
        nowNanos - answered.deadlineNanos >= 0
            ? windowBytes / 2
            : Math.min(MAX_WINDOW_BYTES, windowBytes + byteCount / WINDOW_GROWTH_DIVISOR);
  }

  private void disconnect(LabeljoinException failure) {
    Call closed = call;
    call = null;
    if (closed != null) {
      closed.getRequests().cancel(failure.getMessage(), null);
    }
    ready = false;
    probing = false;
    coldStart.markCold();
    lastFailure = failure;
    nextAttemptNanos = nanoClock.getAsLong() + RECONNECT_INTERVAL_NANOS;
    List<PendingBatch.Send> lost = List.copyOf(outstanding.values());
    outstanding.clear();
    outstandingBytes = 0;
    lost.forEach(send -> listener.onSendFailed(send, failure));
  }

  /** One RPC. The events of a replaced one are ignored. */
  private final class Call implements ClientResponseObserver<PaymentBatch, ScoreBatch> {
    private @Nullable ClientCallStreamObserver<PaymentBatch> requests;

    ClientCallStreamObserver<PaymentBatch> getRequests() {
      return Objects.requireNonNull(requests);
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<PaymentBatch> requestStream) {
      requests = requestStream;
    }

    @Override
    public void onNext(ScoreBatch reply) {
      if (equals(call)) {
        handleReply(reply);
      }
    }

    @Override
    public void onError(Throwable failure) {
      if (equals(call)) {
        disconnect(LabeljoinException.fromFailure(address, failure));
      }
    }

    @Override
    public void onCompleted() {
      onError(Status.UNAVAILABLE.withDescription("the scorer ended the stream").asException());
    }
  }
}
