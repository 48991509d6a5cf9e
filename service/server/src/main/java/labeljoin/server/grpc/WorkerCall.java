package labeljoin.server.grpc;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.format.ByteWriter;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.api.OutOfMemoryGuard;

/**
 * Connects a stream to a grpc-java handler, whose listener runs on {@code workers}. A request is
 * charged to the memory until the handler has taken it, which covers the time that it waits.
 */
final class WorkerCall extends ServerCall<Message, Message> implements GrpcCall {
  /** What a call costs besides its messages. It bounds the calls that clients have cancelled. */
  private static final int CALL_BYTES = 4096;

  private static final int MAX_UNREAD_REPLY_BYTES = 1 << 20;

  private final GrpcStream stream;
  private final MethodDescriptor<Message, Message> method;
  private final MemoryPool.Account memory;
  private final Context.CancellableContext context;
  private final Executor executor;

  /** The size of the replies that have not been sent, on their way to the event loop or on it. */
  private final AtomicLong unsentBytes = new AtomicLong();

  private volatile boolean closed;
  private volatile boolean cancelled;

  /** Used on the executor alone. */
  private Listener<Message> listener = new Listener<>() {};

  private long retainedBytes = CALL_BYTES;

  /** Used on the event loop alone. */
  private long requestedCount;

  private long countedQueuedBytes;

  WorkerCall(
      GrpcStream stream,
      ServerMethodDefinition<Message, Message> definition,
      MemoryPool.Account memory,
      Context.CancellableContext context,
      Executor workers) {
    this.stream = stream;
    this.memory = memory;
    this.context = context;
    executor = context.fixedContextExecutor(MoreExecutors.newSequentialExecutor(workers));
    method = definition.getMethodDescriptor();
    memory.acquire(CALL_BYTES);
    runOnWorker(() -> listener = definition.getServerCallHandler().startCall(this, new Metadata()));
  }

  @Override
  public boolean hasOneRequest() {
    return method.getType().clientSendsOneMessage();
  }

  @Override
  public boolean isStreamedRead() {
    return method.getType() == MethodDescriptor.MethodType.SERVER_STREAMING;
  }

  @Override
  public boolean acceptsMessage() {
    return hasOneRequest() || (requestedCount > 0 && isReady());
  }

  @Override
  public void onMessage(byte[] array, int offset, int length, boolean compressed) {
    requestedCount--;
    memory.acquire(length);
    byte[] message = Arrays.copyOfRange(array, offset, offset + length);
    runOnWorker(() -> deliverMessage(message, compressed));
  }

  /** The handler of a single request runs when the input ends, so that is charged to the end. */
  private void deliverMessage(byte[] bytes, boolean compressed) {
    retainedBytes += bytes.length;
    ByteWriter expanded =
        compressed ? Decompression.decompress(memory, bytes, 0, bytes.length) : null;
    retainedBytes += expanded == null ? 0 : expanded.getSize();
    Message prototype =
        Objects.requireNonNull(
            ((MethodDescriptor.PrototypeMarshaller<Message>) method.getRequestMarshaller())
                .getMessagePrototype());
    listener.onMessage(
        expanded == null
            ? BoundedParsing.parseMessage(prototype, bytes, bytes.length)
            : BoundedParsing.parseMessage(prototype, expanded.getArray(), expanded.getSize()));
    if (!hasOneRequest()) {
      releaseBytes(CALL_BYTES);
    }
  }

  @Override
  public void onHalfClose() {
    runOnWorker(
        () -> {
          listener.onHalfClose();
          releaseBytes(CALL_BYTES);
        });
  }

  @Override
  public void onRepliesSent() {
    updateUnsentBytes(0);
  }

  @Override
  public void onEnd(boolean completed) {
    cancelled = !completed || !closed;
    runOnWorker(
        () -> {
          releaseBytes(0);
          context.close();
          if (cancelled) {
            listener.onCancel();
          } else {
            listener.onComplete();
          }
        });
  }

  @Override
  public void request(int messageCount) {
    runOnLoop(
        () -> {
          requestedCount += messageCount;
          stream.resume();
        });
  }

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public void sendMessage(Message message) {
    byte[] framed = GrpcStream.frameMessage(message);
    unsentBytes.addAndGet(framed.length);
    runOnLoop(
        () -> {
          stream.sendMessage(framed);
          updateUnsentBytes(framed.length);
        });
  }

  @Override
  public boolean isReady() {
    return !cancelled && unsentBytes.get() < MAX_UNREAD_REPLY_BYTES;
  }

  @Override
  public void close(Status status, Metadata trailers) {
    closed = true;
    runOnLoop(() -> stream.close(status));
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public MethodDescriptor<Message, Message> getMethodDescriptor() {
    return method;
  }

  /** {@code passedBytes} have just reached the stream. */
  private void updateUnsentBytes(long passedBytes) {
    long sentBytes = countedQueuedBytes + passedBytes - stream.getQueuedBytes();
    countedQueuedBytes = stream.getQueuedBytes();
    long remainingBytes = unsentBytes.addAndGet(-sentBytes);
    if (remainingBytes < MAX_UNREAD_REPLY_BYTES
        && remainingBytes + sentBytes >= MAX_UNREAD_REPLY_BYTES) {
      runOnWorker(() -> listener.onReady());
      stream.resume();
    }
  }

  private void releaseBytes(long keptBytes) {
    long releasedBytes = Math.max(0, retainedBytes - keptBytes);
    memory.release(releasedBytes);
    retainedBytes -= releasedBytes;
  }

  /** After a failure the handler gets no further event. */
  private void runOnWorker(Runnable event) {
    executor.execute(
        () -> {
          try {
            event.run();
          } catch (RuntimeException failure) {
            listener = new Listener<>() {};
            if (!cancelled) {
              close(GrpcErrors.toStatus(failure), new Metadata());
            }
          }
        });
  }

  private void runOnLoop(Runnable task) {
    stream.getExecutor().execute(OutOfMemoryGuard.guardTask(task));
  }
}
