package labeljoin.workload.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Writes the HTTP/2 frames of one gRPC client connection. A call's headers and message share one
 * buffer and one write. Messages leave in order, so one that lacks a flow-control window holds back
 * the later ones. Used on the channel's event loop.
 */
final class CallFrameWriter {
  static final int PREFIX_BYTES = 5;

  private static final int FRAME_HEADER_BYTES = Http2CodecUtil.FRAME_HEADER_LENGTH;
  private static final int RECEIVE_WINDOW_BYTES = 1 << 20;

  /** The sending half of a call. */
  static final class Stream {
    final int id;

    /** The granted less the sent bytes, without the initial window. */
    private long windowDelta;

    private Stream(int id) {
      this.id = id;
    }
  }

  private record BlockedMessage(Stream stream, ByteBuf bytes, boolean endsStream) {}

  private final Channel channel;
  private final CallHeaderEncoder headers;
  private final ArrayDeque<BlockedMessage> blocked = new ArrayDeque<>();
  private @Nullable ByteBuf output;
  private int lastStreamId = -1;
  private long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int receivedByteCount;

  CallFrameWriter(Channel channel, CallHeaderEncoder headers) {
    this.channel = channel;
    this.headers = headers;
  }

  void writePreface() {
    getOutput().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    writeFrameHeader(6, Http2FrameTypes.SETTINGS, 0, 0)
        .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
        .writeInt(RECEIVE_WINDOW_BYTES);
    writeWindowUpdate(0, RECEIVE_WINDOW_BYTES);
  }

  Stream openStream(CallHeaderEncoder.Field path, long timeoutMicros) {
    lastStreamId += 2;
    int frameIndex = getOutput().writerIndex();
    ByteBuf frame =
        writeFrameHeader(0, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, lastStreamId);
    headers.writeHeaders(frame, path, timeoutMicros);
    frame.setMedium(frameIndex, frame.writerIndex() - frameIndex - FRAME_HEADER_BYTES);
    return new Stream(lastStreamId);
  }

  /** Writes one message, which consists of {@code head} and {@code tail}. */
  void writeMessage(Stream stream, byte[] head, byte[] tail, boolean endsStream) {
    int length = head.length + tail.length;
    ByteBuf target;
    if (blocked.isEmpty() && PREFIX_BYTES + length <= getMaxDataBytes(stream)) {
      target = beginData(stream, PREFIX_BYTES + length, endsStream);
    } else {
      target = Unpooled.buffer(PREFIX_BYTES + length);
      blocked.add(new BlockedMessage(stream, target, endsStream));
    }
    target.writeByte(0).writeInt(length).writeBytes(head).writeBytes(tail);
    writeBlockedMessages();
  }

  /** Drops what is unsent of a call that the server has ended. */
  void dropMessages(Stream stream) {
    if (!blocked.isEmpty() && blocked.removeIf(message -> message.stream.equals(stream))) {
      writeBlockedMessages();
    }
  }

  /** {@code stream} is null for the connection's window. */
  void addSendWindow(@Nullable Stream stream, int byteCount) {
    if (stream == null) {
      connectionWindow += byteCount;
    } else {
      stream.windowDelta += byteCount;
    }
    writeBlockedMessages();
  }

  void acknowledgeSettings(@Nullable Integer initialWindowBytes) {
    if (initialWindowBytes != null) {
      initialStreamWindow = initialWindowBytes;
    }
    writeFrameHeader(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    writeBlockedMessages();
  }

  void acknowledgePing(long data) {
    writeFrameHeader(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(data);
  }

  /** Returns received bytes to the windows of the connection and of its long-lived stream. */
  void consumeBytes(int byteCount, @Nullable Stream longLivedStream) {
    receivedByteCount += byteCount;
    if (receivedByteCount > RECEIVE_WINDOW_BYTES / 2) {
      writeWindowUpdate(0, receivedByteCount);
      if (longLivedStream != null) {
        writeWindowUpdate(longLivedStream.id, receivedByteCount);
      }
      receivedByteCount = 0;
    }
  }

  void flush() {
    ByteBuf frames = output;
    output = null;
    if (frames != null) {
      channel.writeAndFlush(frames, channel.voidPromise());
    }
  }

  private void writeBlockedMessages() {
    while (!blocked.isEmpty() && getMaxDataBytes(blocked.element().stream) > 0) {
      BlockedMessage message = blocked.element();
      int byteCount = Math.min(message.bytes.readableBytes(), getMaxDataBytes(message.stream));
      boolean isLast = byteCount == message.bytes.readableBytes();
      beginData(message.stream, byteCount, isLast && message.endsStream)
          .writeBytes(message.bytes, byteCount);
      if (isLast) {
        blocked.remove();
      }
    }
  }

  private int getMaxDataBytes(Stream stream) {
    long windowBytes = Math.min(connectionWindow, initialStreamWindow + stream.windowDelta);
    return (int) Math.min(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE, windowBytes);
  }

  private ByteBuf beginData(Stream stream, int byteCount, boolean endsStream) {
    connectionWindow -= byteCount;
    stream.windowDelta -= byteCount;
    return writeFrameHeader(
        byteCount, Http2FrameTypes.DATA, endsStream ? Http2Flags.END_STREAM : 0, stream.id);
  }

  private void writeWindowUpdate(int streamId, int byteCount) {
    writeFrameHeader(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, streamId).writeInt(byteCount);
  }

  private ByteBuf writeFrameHeader(int length, byte type, int flags, int streamId) {
    return getOutput().writeInt(length << 8 | type).writeByte(flags).writeInt(streamId);
  }

  private ByteBuf getOutput() {
    if (output == null) {
      output = channel.alloc().ioBuffer(2048);
    }
    return output;
  }
}
