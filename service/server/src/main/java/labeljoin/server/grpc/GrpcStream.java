package labeljoin.server.grpc;

import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.scoring.MemoryPool;
import org.jspecify.annotations.Nullable;

/** The HTTP/2 stream of one {@link GrpcCall}. Use it on its connection's event loop. */
final class GrpcStream {
  static final byte[] NO_BYTES = {};

  private static final String STOPPING_MESSAGE = "the scorer is stopping; retry on another scorer";

  int sendWindowBytes;

  private final GrpcConnection connection;
  private final int id;
  private @Nullable GrpcCall call;
  private @Nullable MessageReader requests;
  private int unacknowledgedBytes;
  private boolean inputEnded;
  private boolean inputFailed;
  private boolean halfClosed;
  private boolean reading;

  /** When the message after {@code timedMessageCount} was first seen incomplete. */
  private long messageStartNanos;

  private long timedMessageCount = -1;

  /** Null until a reply has had to wait. */
  private @Nullable ArrayDeque<byte[]> replies;

  private int replyOffset;
  private long queuedBytes;

  /** The part of the connection's unread replies that this stream holds. */
  private long chargedBytes;

  private boolean sentSinceCheck = true;
  private long lastSendNanos;
  private byte[] responseHeaders = FrameWriter.RESPONSE_HEADERS;
  private boolean headersSent;
  private @Nullable Status status;
  private boolean ended;

  GrpcStream(GrpcConnection connection, int id, int sendWindowBytes) {
    this.connection = connection;
    this.id = id;
    this.sendWindowBytes = sendWindowBytes;
  }

  /** Returns {@code message} with gRPC's prefix. */
  static byte[] frameMessage(MessageLite message) {
    int length = message.getSerializedSize();
    byte[] framed =
        ByteBuffer.allocate(MessageReader.PREFIX_BYTES + length).putInt(1, length).array();
    try {
      message.writeTo(CodedOutputStream.newInstance(framed, MessageReader.PREFIX_BYTES, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return framed;
  }

  void setCall(GrpcCall newCall, MemoryPool.Account memory) {
    call = newCall;
    requests = new MessageReader(newCall, memory);
  }

  /** Returns the current loop, which may change once the call {@link GrpcCall#isQuiescent}. */
  ScheduledExecutorService getLoop() {
    return connection.channel.eventLoop();
  }

  /** Returns what runs the tasks of other threads on this stream's loop. Thread-safe. */
  Executor getExecutor() {
    return connection.binding;
  }

  boolean isQuiescent() {
    return call == null || call.isQuiescent();
  }

  void onMoved(ScoringCalls scoring) {
    if (call != null) {
      call.onMoved(scoring);
    }
  }

  /** Returns the size of the replies that wait for the client. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns whether further requests should wait until {@link GrpcCall#onRepliesSent}. */
  boolean isNearReplyLimit() {
    return queuedBytes > 0 && connection.isNearReplyLimit();
  }

  boolean isOpen() {
    return status == null && !ended;
  }

  /** Sends the result of {@link #frameMessage}, unless the stream is closed. */
  void sendMessage(byte[] framed) {
    sendMessage(framed, framed.length, /* isReused= */ false);
  }

  /** Does the same for a message with its prefix, in a buffer that the caller reuses. */
  void sendMessage(ByteWriter framed) {
    sendMessage(framed.getArray(), framed.getSize(), /* isReused= */ true);
  }

  private void sendMessage(byte[] array, int length, boolean isReused) {
    if (!isOpen()) {
      return;
    }
    if (!headersSent) {
      headersSent = true;
      connection.writer.writeHeaders(id, responseHeaders, false);
    }
    if (queuedBytes == 0 && length <= getSendableBytes()) {
      writeData(array, 0, length);
    } else {
      queueMessage(isReused ? Arrays.copyOf(array, length) : array);
    }
  }

  private void queueMessage(byte[] framed) {
    replies = replies == null ? new ArrayDeque<>() : replies;
    sentSinceCheck |= queuedBytes == 0;
    replies.add(framed);
    queuedBytes += framed.length;
    boolean sent = true;
    while (sent) {
      sent = writeQueuedFrame();
    }
    if (queuedBytes > 0 && !Objects.requireNonNull(call).isStreamedRead()) {
      if (connection.tryChargeReply(framed.length)) {
        chargedBytes += framed.length;
      } else {
        discardReplies("this scorer is at its limit of unread replies; retry on any scorer");
      }
    }
  }

  /** Ends the call once its replies have been sent. */
  void close(Status finalStatus) {
    if (isOpen()) {
      status = finalStatus;
      if (requests != null) {
        requests.release();
      }
      finishIfSent();
    }
  }

  /** Ends a request that is no gRPC call, whose sender would take HTTP status 200 for success. */
  void refuseRequest(HttpResponseStatus httpStatus, String reason) {
    responseHeaders = FrameWriter.encodeHeader(":status", httpStatus.codeAsText().toString());
    close(Status.INVALID_ARGUMENT.withDescription(reason));
  }

  /** Returns whether the call has one request, and a part of that has yet to arrive. */
  boolean awaitsOnlyRequest() {
    return call != null && call.hasOneRequest() && !inputEnded;
  }

  /** Discards all further requests, and ends the call with the status of {@code failure}. */
  void failInput(RuntimeException failure) {
    Status finalStatus = GrpcErrors.toStatus(failure);
    inputFailed = true;
    Objects.requireNonNull(requests).release();
    Objects.requireNonNull(call).onInputFailure(() -> close(finalStatus));
  }

  /** Ends a call with many requests once those it has taken are answered, and a read at once. */
  void drain() {
    if (call == null || !isOpen()) {
      return;
    }
    if (call.isStreamedRead()) {
      discardReplies(STOPPING_MESSAGE);
    } else if (!call.hasOneRequest() && !inputFailed && !halfClosed) {
      failInput(ServiceException.unavailable(STOPPING_MESSAGE));
    }
  }

  /** Passes on the requests that have waited for {@link GrpcCall#acceptsMessage}. */
  void resume() {
    readRequests(NO_BYTES, 0, 0);
  }

  /** {@code byteCount} includes the padding. */
  void readData(byte[] data, int offset, int length, int byteCount, boolean endsStream)
      throws Http2Exception {
    unacknowledgedBytes += byteCount;
    if (inputEnded || unacknowledgedBytes > GrpcConnection.RECEIVE_WINDOW_BYTES) {
      throw Http2Exception.streamError(
          id,
          inputEnded ? Http2Error.STREAM_CLOSED : Http2Error.FLOW_CONTROL_ERROR,
          "unexpected data");
    }
    inputEnded = endsStream;
    readRequests(data, offset, length);
  }

  /** Returns whether it has sent one. */
  boolean sendQueuedFrame() {
    if (!writeQueuedFrame()) {
      return false;
    }
    Objects.requireNonNull(call).onRepliesSent();
    finishIfSent();
    return true;
  }

  /** Ends the stream without a further frame. */
  void cancel() {
    end(/* completed= */ false);
  }

  /** Refuses a message that arrives too slowly. The time that the call did not read is excluded. */
  void checkTimeout(long nowNanos, long timeoutNanos) {
    if (call == null
        || requests == null
        || (call.hasOneRequest() ? inputEnded : requests.isEmpty())
        || !call.acceptsMessage()) {
      timedMessageCount = -1;
    } else if (timedMessageCount != requests.getMessageCount()) {
      timedMessageCount = requests.getMessageCount();
      messageStartNanos = nowNanos;
    } else if (nowNanos - messageStartNanos > timeoutNanos) {
      close(
          Status.DEADLINE_EXCEEDED.withDescription(
              "the message did not arrive within " + timeoutNanos / 1_000_000 + " ms"));
    }
  }

  /**
   * Ends a call whose client has read nothing of its replies for {@code timeoutNanos}, or since the
   * last check while its connection is over its limit.
   */
  void checkWriteTimeout(long nowNanos, long timeoutNanos) {
    if (sentSinceCheck || queuedBytes == 0) {
      sentSinceCheck = false;
      lastSendNanos = nowNanos;
    } else if (chargedBytes > 0 && connection.isOverReplyLimit()) {
      discardReplies("this connection is over its limit of unread replies");
    } else if (nowNanos - lastSendNanos > timeoutNanos) {
      discardReplies("the client has not read its replies for " + timeoutNanos / 1_000_000 + " ms");
    }
  }

  /** Trailers need no window. Their code says that the requests may have been stored. */
  private void discardReplies(String reason) {
    if (!ended) {
      writeTrailers(Status.UNAVAILABLE.withDescription(reason));
      end(/* completed= */ false);
    }
  }

  private void readRequests(byte[] data, int offset, int length) {
    // A call that replies while it takes a request resumes the stream from within this method.
    if (!isOpen() || inputFailed || reading || call == null || requests == null) {
      return;
    }
    reading = true;
    try {
      requests.readData(data, offset, length, inputEnded);
      if (!isOpen()) {
        requests.release();
      } else if (inputEnded) {
        finishInput(call, requests);
      } else if (unacknowledgedBytes >= GrpcConnection.RECEIVE_WINDOW_BYTES / 2
          && call.acceptsMessage()) {
        connection.writer.writeWindowUpdate(id, unacknowledgedBytes);
        unacknowledgedBytes = 0;
      }
    } catch (RuntimeException failure) {
      failInput(failure);
    } finally {
      reading = false;
    }
  }

  private void finishInput(GrpcCall target, MessageReader reader) {
    if (halfClosed || reader.hasBufferedMessage()) {
      return;
    }
    if (!reader.isEmpty() || (target.hasOneRequest() && reader.getMessageCount() == 0)) {
      throw ServiceException.invalid(
          "the request is not a valid message: the call ends before it does");
    }
    halfClosed = true;
    target.onHalfClose();
  }

  private int getSendableBytes() {
    return connection.channel.isWritable()
        ? Math.min(
            FrameWriter.MAX_FRAME_BYTES, Math.min(sendWindowBytes, connection.sendWindowBytes))
        : 0;
  }

  private boolean writeQueuedFrame() {
    if (replies == null || queuedBytes == 0 || ended) {
      return false;
    }
    byte[] reply = replies.element();
    int length = Math.min(reply.length - replyOffset, getSendableBytes());
    if (length <= 0) {
      connection.markBlocked();
      return false;
    }
    writeData(reply, replyOffset, length);
    queuedBytes -= length;
    replyOffset += length;
    sentSinceCheck = true;
    if (replyOffset == reply.length) {
      // A reply that is sent as it is queued was never charged, and is the only one.
      releaseCharge(Math.min(chargedBytes, reply.length));
      replies.remove();
      replyOffset = 0;
    }
    return true;
  }

  private void writeData(byte[] array, int offset, int length) {
    sendWindowBytes -= length;
    connection.sendWindowBytes -= length;
    connection.writer.writeData(id, array, offset, length);
  }

  private void finishIfSent() {
    if (status == null || queuedBytes > 0 || ended) {
      return;
    }
    writeTrailers(status);
    end(/* completed= */ true);
  }

  private void releaseCharge(long byteCount) {
    if (byteCount > 0) {
      chargedBytes -= byteCount;
      connection.releaseReply(byteCount);
    }
  }

  private void writeTrailers(Status finalStatus) {
    byte[] trailers = FrameWriter.encodeTrailers(finalStatus);
    connection.writer.writeHeaders(
        id, headersSent ? trailers : Bytes.concat(responseHeaders, trailers), true);
    if (!inputEnded) {
      connection.writer.writeReset(id, Http2Error.NO_ERROR);
    }
  }

  private void end(boolean completed) {
    if (ended) {
      return;
    }
    ended = true;
    replies = null;
    releaseCharge(chargedBytes);
    connection.removeStream(id);
    if (call != null && requests != null) {
      requests.release();
      call.onEnd(completed);
    }
  }
}
