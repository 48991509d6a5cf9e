package labeljoin.log.writer;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Passes append calls from any thread to the log's loop, in batches. It bounds the bytes from a
 * call's arrival until its batch is {@linkplain #finishBatch finished}. Thread-safe.
 */
final class BatchQueue {
  private final Clock clock;
  private final int chunkBytes;
  private final long maxPendingBytes;
  private final Runnable wakeConsumer;
  private final ServiceException overloadFailure;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** While true the consumer will poll again by itself, so a call costs no wake-up. */
  private boolean consumerActive;

  BatchQueue(Clock clock, LogLimits limits, Runnable wakeConsumer) {
    this.clock = clock;
    this.chunkBytes = limits.chunkBytes();
    this.maxPendingBytes = limits.bufferBytes();
    this.wakeConsumer = wakeConsumer;
    this.overloadFailure =
        ServiceException.unavailable(
            "the log is overloaded: " + maxPendingBytes + " bytes are waiting for replication");
  }

  CompletableFuture<Endpoint.Empty> addCall(byte[] entries, int callCount) {
    if (pendingBytes.get() >= maxPendingBytes) {
      return CompletableFuture.failedFuture(overloadFailure);
    }
    Batch batch =
        entries.length > chunkBytes
            ? Batch.splitCall(entries, chunkBytes, clock.getMonotonicMillis())
            : null;
    pendingBytes.addAndGet(entries.length);
    boolean needsWakeUp;
    synchronized (this) {
      if (batch != null) {
        batches.add(batch);
      } else {
        batch = batches.peekLast();
        if (batch == null || !batch.hasCapacityFor(entries, chunkBytes)) {
          batch = new Batch(clock.getMonotonicMillis());
          batches.add(batch);
        }
        batch.addEntries(ByteBuffer.wrap(entries));
      }
      batch.addCallCount(callCount);
      needsWakeUp = !consumerActive;
      consumerActive = true;
    }
    if (needsWakeUp) {
      wakeConsumer.run();
    }
    return batch.getFuture();
  }

  synchronized boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Returns whether the queue is empty, in which case the next call wakes the consumer. */
  synchronized boolean suspendIfEmpty() {
    consumerActive = !batches.isEmpty();
    return !consumerActive;
  }

  /** Removes the batches that were created at or before {@code maxCreatedMillis}. */
  synchronized List<Batch> takeBatches(long maxCreatedMillis) {
    List<Batch> taken = new ArrayList<>(batches.size());
    while (!batches.isEmpty() && batches.getFirst().getCreatedMillis() <= maxCreatedMillis) {
      taken.add(batches.removeFirst());
    }
    return taken;
  }

  /** Completes a batch's future: normally if {@code failure} is null. */
  void finishBatch(Batch batch, @Nullable ServiceException failure) {
    pendingBytes.addAndGet(-batch.getByteCount());
    if (failure == null) {
      batch.getFuture().complete(Endpoint.Empty.INSTANCE);
    } else {
      batch.getFuture().completeExceptionally(failure);
    }
  }
}
