package labeljoin.client;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import labeljoin.api.v1.DiscoverRequest;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.LabeljoinGrpc;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls other than scoring, retrying each on successive scorers. They have a thread and
 * connections of their own, so that a large message never delays a score. Thread-safe.
 */
final class UnaryCalls {
  /** Starts one attempt of a call. */
  interface Method<R> {
    void call(LabeljoinGrpc.LabeljoinStub stub, StreamObserver<R> observer);
  }

  /** What the earlier attempts of a call have stored. A read has {@link #NONE}. */
  private enum Effect {
    NONE,
    NOT_STORED,
    UNKNOWN
  }

  private static final long RETRY_DELAY_MILLIS = 50;

  /** How long an address that failed is used only if all others have failed too. */
  private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Target {
    final String address;
    @Nullable ManagedChannel channel;

    /** Orders the targets: the time of the last use, moved into the future by a failure. */
    long nextUseNanos = System.nanoTime();

    /** Whether its last attempt has failed. */
    volatile boolean hasFailed;

    Target(String address) {
      this.address = address;
    }
  }

  private final EventLoopGroup thread = ChannelFactory.createThread("labeljoin-client-call");
  private final ChannelFactory channels;
  private final Map<String, Target> targets = new LinkedHashMap<>();
  private final IdentityHashMap<CompletableFuture<?>, Boolean> openCalls = new IdentityHashMap<>();
  private List<String> seedAddresses = List.of();
  private boolean closed;

  UnaryCalls(ChannelFactory channels) {
    this.channels = channels;
  }

  /** The first addresses are the seeds, which are used again if all later ones fail. */
  synchronized void setAddresses(Collection<String> addresses) {
    if (seedAddresses.isEmpty()) {
      seedAddresses = List.copyOf(addresses);
    }
    addresses.forEach(address -> targets.computeIfAbsent(address, Target::new));
    for (Target target : List.copyOf(targets.values())) {
      if (!addresses.contains(target.address)) {
        targets.remove(target.address);
        if (target.channel != null) {
          target.channel.shutdown();
        }
      }
    }
  }

  /** Runs {@code task} periodically until the client closes. */
  void repeatTask(Duration period, Runnable task) {
    thread.scheduleWithFixedDelay(task, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Calls until an attempt succeeds, one fails permanently, or {@code timeout} has passed. */
  <R> CompletableFuture<R> callWithRetries(
      Method<R> method, Duration attemptTimeout, Duration timeout) {
    return startCall(method, attemptTimeout, timeout, Effect.NONE);
  }

  /** Is {@link #callWithRetries}, but a refusal after a failed attempt is {@code UNAVAILABLE}. */
  <R> CompletableFuture<R> writeWithRetries(
      Method<R> method, Duration attemptTimeout, Duration timeout) {
    return startCall(method, attemptTimeout, timeout, Effect.NOT_STORED);
  }

  private <R> CompletableFuture<R> startCall(
      Method<R> method, Duration attemptTimeout, Duration timeout, Effect effect) {
    CompletableFuture<R> result = new CompletableFuture<>();
    synchronized (this) {
      openCalls.put(result, true);
    }
    result.whenComplete((reply, failure) -> removeOpenCall(result));
    startAttempt(
        method, attemptTimeout.toNanos(), System.nanoTime() + timeout.toNanos(), effect, result);
    return result;
  }

  /**
   * Opens a streamed read on a scorer that answers a discovery within the timeouts. The stream has
   * no deadline, and keepalive detects a paused scorer only on an established connection. It is not
   * retried, since it may have begun.
   */
  synchronized <R> Iterator<R> openStream(
      Function<LabeljoinGrpc.LabeljoinBlockingStub, Iterator<R>> method,
      Duration attemptTimeout,
      Duration timeout) {
    if (closed) {
      throw LabeljoinException.createClosed();
    }
    CompletableFuture<Iterator<R>> stream =
        callWithRetries(UnaryCalls::probeChannel, attemptTimeout, timeout)
            .thenApplyAsync(
                channel -> method.apply(LabeljoinGrpc.newBlockingStub(channel)),
                Context.current().fixedContextExecutor(Runnable::run));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return awaitStream(stream).hasNext();
      }

      @Override
      public R next() {
        return awaitStream(stream).next();
      }
    };
  }

  private static void probeChannel(
      LabeljoinGrpc.LabeljoinStub stub, StreamObserver<Channel> observer) {
    stub.discover(
        DiscoverRequest.getDefaultInstance(),
        new StreamObserver<>() {
          @Override
          public void onNext(Discovery discovery) {
            observer.onNext(stub.getChannel());
          }

          @Override
          public void onError(Throwable cause) {
            observer.onError(cause);
          }

          @Override
          public void onCompleted() {}
        });
  }

  /** Throws a failure of the discovery as the stream would have. */
  private static <R> Iterator<R> awaitStream(CompletableFuture<Iterator<R>> stream) {
    try {
      return stream.join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof LabeljoinException failure)) {
        throw e;
      }
      Status status = failure.isRetryable() ? Status.UNAVAILABLE : failure.getCode().toStatus();
      throw status.withDescription(failure.getMessage()).withCause(e).asRuntimeException();
    }
  }

  private synchronized void removeOpenCall(CompletableFuture<?> call) {
    openCalls.remove(call);
  }

  void close() {
    List<CompletableFuture<?>> interrupted;
    synchronized (this) {
      closed = true;
      interrupted = List.copyOf(openCalls.keySet());
    }
    interrupted.forEach(call -> call.completeExceptionally(LabeljoinException.createClosed()));
    channels.stopThread(thread);
  }

  private synchronized <R> void startAttempt(
      Method<R> method,
      long attemptNanos,
      long deadlineNanos,
      Effect effect,
      CompletableFuture<R> result) {
    if (closed) {
      result.completeExceptionally(LabeljoinException.createClosed());
      return;
    }
    Target target = selectTarget();
    long timeoutNanos = Math.min(attemptNanos, deadlineNanos - System.nanoTime());
    method.call(
        LabeljoinGrpc.newStub(getChannel(target))
            .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS),
        new StreamObserver<>() {
          @Override
          public void onNext(R reply) {
            target.hasFailed = false;
            result.complete(reply);
          }

          @Override
          public void onError(Throwable cause) {
            LabeljoinException failure = LabeljoinException.fromFailure(target.address, cause);
            if (!failure.isRetryable()) {
              result.completeExceptionally(
                  effect == Effect.UNKNOWN ? failure.toUnknownOutcome() : failure);
              return;
            }
            excludeTarget(target);
            if (deadlineNanos - System.nanoTime() < 2 * RETRY_DELAY_MILLIS * 1_000_000) {
              result.completeExceptionally(createTimeout(failure));
              return;
            }
            // A timeout may mean a large message on a slow link, so the next attempt gets longer.
            long nextNanos =
                attemptNanos * (failure.getCode() == Status.Code.DEADLINE_EXCEEDED ? 2 : 1);
            thread.schedule(
                () ->
                    startAttempt(
                        method,
                        nextNanos,
                        deadlineNanos,
                        effect == Effect.NONE ? effect : Effect.UNKNOWN,
                        result),
                RETRY_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
          }

          @Override
          public void onCompleted() {}
        });
  }

  private static LabeljoinException createTimeout(LabeljoinException lastFailure) {
    return new LabeljoinException(
        Status.Code.DEADLINE_EXCEEDED,
        "no scorer answered within the timeout; the last failure was " + lastFailure.getMessage());
  }

  private synchronized void excludeTarget(Target target) {
    target.nextUseNanos = System.nanoTime() + EXCLUSION_NANOS;
    target.hasFailed = true;
    if (targets.values().stream().allMatch(other -> other.hasFailed)) {
      // The cluster may have moved behind the seeds' names, as by a restore.
      seedAddresses.forEach(address -> targets.computeIfAbsent(address, Target::new));
    }
  }

  private Target selectTarget() {
    long nowNanos = System.nanoTime();
    Target target =
        Collections.min(
            targets.values(), Comparator.comparingLong(other -> other.nextUseNanos - nowNanos));
    target.nextUseNanos = nowNanos;
    return target;
  }

  private ManagedChannel getChannel(Target target) {
    if (target.channel == null) {
      target.channel = channels.openChannel(target.address, thread);
    }
    target.channel.resetConnectBackoff();
    return target.channel;
  }
}
