package labeljoin.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.connection.ConnectionBalancer;
import labeljoin.server.connection.LoopBinding;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The server side of one HTTP/2 connection, on its event loop. The stream table and flow control
 * are here, since Netty's and grpc-java's general ones cost a small call several times as much as
 * scoring it; see journal/decisions/grpc-on-frames.md.
 *
 * <p>The connection's receive window is refilled at once, so a stream that is not being read never
 * blocks another. Memory is bounded by the {@link MemoryPool} instead.
 */
final class GrpcConnection extends ChannelInboundHandlerAdapter implements LoopBinding.Handler {
  static final int RECEIVE_WINDOW_BYTES = 2 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(GrpcConnection.class);
  private static final int MAX_STREAM_COUNT = 1024;
  private static final int CHECKS_PER_TIMEOUT = 10;

  /** One client that does not read must leave room for the replies of others. */
  private static final int REPLY_BUDGET_DIVISOR = 4;

  /** The payload of the ping that follows the first GOAWAY of a shutdown. */
  private static final long SHUTDOWN_PING = 1;

  /** Python's h2 reports a protocol error instead of a GOAWAY that it reads with a later frame. */
  private static final long SHUTDOWN_PING_DELAY_MILLIS = 20;

  private static final long PING_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long SILENCE_TIMEOUT_NANOS = PING_NANOS + TimeUnit.SECONDS.toNanos(20);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  final Channel channel;
  final LoopBinding binding;
  final FrameWriter writer;
  int sendWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  private final CallRouter router;
  private final long messageTimeoutNanos;
  private final long writeTimeoutNanos;
  private final MemoryPool.Account unreadReplies;
  private final FrameListener reader = new FrameListener();
  private final Int2ObjectMap<GrpcStream> streams = new Int2ObjectOpenHashMap<>();
  private int initialSendWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int unacknowledgedBytes;
  private long unreadReplyBytes;
  private int lastStreamId;
  private int sendRoundCount;
  private boolean refusesStreams;
  private boolean outputClosed;
  private boolean hasBlockedStream;
  private boolean readSinceCheck;
  private int checkedStreamId;
  private long lastReadNanos = System.nanoTime();
  private long lastCallNanos = lastReadNanos;

  /**
   * {@code messageTimeout} bounds the arrival of each message. A reply may stay unread for a third
   * longer.
   */
  GrpcConnection(
      Channel channel,
      ConnectionBalancer balancer,
      CallRouter router,
      Duration messageTimeout,
      MemoryPool.Account unreadReplies) {
    this.unreadReplies = unreadReplies;
    this.channel = channel;
    this.router = router;
    binding = new LoopBinding(channel, this, balancer, FrameWriter.MAX_UNSENT_BYTES);
    writer = new FrameWriter(channel, binding.output);
    messageTimeoutNanos = messageTimeout.toNanos();
    writeTimeoutNanos = messageTimeoutNanos / 3 * 4;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer.writeSettings(
        Http2Settings.defaultSettings()
            .maxHeaderListSize(FrameReader.MAX_HEADER_BLOCK_BYTES)
            .maxConcurrentStreams(MAX_STREAM_COUNT)
            .initialWindowSize(RECEIVE_WINDOW_BYTES));
    writer.writeWindowUpdate(0, RECEIVE_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    binding.start(messageTimeoutNanos / CHECKS_PER_TIMEOUT);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    binding.stop();
    listStreams().forEach(GrpcStream::cancel);
    reader.close();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      channel.eventLoop().execute(this::sendBlockedData);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    OutOfMemoryGuard.haltIfOutOfMemory(cause);
    LOGGER
        .atLevel(
            cause instanceof IOException || cause.getCause() instanceof IOException
                ? Level.DEBUG
                : Level.ERROR)
        .setCause(cause)
        .log("the gRPC connection from {} failed", channel.remoteAddress());
    reader.close();
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    readSinceCheck = true;
    binding.countInput(input.readableBytes());
    try {
      if (channel.isActive()) {
        reader.readInput(context, input);
      }
    } catch (Http2Exception e) {
      LOGGER.debug("the gRPC connection from {} is malformed", channel.remoteAddress(), e);
      reader.close();
      writer.goAway(lastStreamId, e.error());
    } finally {
      input.release();
    }
  }

  /**
   * Tells the client to start its calls elsewhere, as in section 6.8 of RFC 9113. Those that it has
   * sent before it acknowledges the ping are still served.
   */
  void beginShutdown() {
    writer.writeGoAway(Integer.MAX_VALUE, Http2Error.NO_ERROR);
    Future<?> _ =
        channel
            .eventLoop()
            .schedule(
                () -> writer.writePing(SHUTDOWN_PING, false),
                SHUTDOWN_PING_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  /** Returns whether, after {@link #beginShutdown}, no further single request can arrive. */
  boolean hasReadAllRequests() {
    return !channel.isActive()
        || (refusesStreams && streams.values().stream().noneMatch(GrpcStream::awaitsOnlyRequest));
  }

  @Override
  public void drain() {
    refuseNewStreams();
    listStreams().forEach(GrpcStream::drain);
    if (streams.isEmpty() && !outputClosed) {
      outputClosed = true;
      reader.close();
      binding.output.closeOutput();
    }
  }

  private void refuseNewStreams() {
    if (!refusesStreams) {
      refusesStreams = true;
      writer.writeGoAway(lastStreamId, Http2Error.NO_ERROR);
    }
  }

  /** Notes that a stream has data that waits for a window or for the socket. */
  void markBlocked() {
    hasBlockedStream = true;
  }

  /** Returns false, and charges nothing, if the scorer is at its limit. */
  boolean tryChargeReply(long byteCount) {
    if (!unreadReplies.tryAcquire(byteCount)) {
      return false;
    }
    unreadReplyBytes += byteCount;
    return true;
  }

  void releaseReply(long byteCount) {
    unreadReplyBytes -= byteCount;
    unreadReplies.release(byteCount);
  }

  boolean isOverReplyLimit() {
    return unreadReplyBytes > unreadReplies.getMaxBytes() / REPLY_BUDGET_DIVISOR;
  }

  boolean isNearReplyLimit() {
    return unreadReplyBytes > unreadReplies.getMaxBytes() / REPLY_BUDGET_DIVISOR / 2;
  }

  void removeStream(int streamId) {
    streams.remove(streamId);
  }

  private void resetStream(int streamId, Http2Error error) {
    lastStreamId = Math.max(lastStreamId, streamId);
    writer.writeReset(streamId, error);
    cancelStream(streamId);
  }

  private void cancelStream(int streamId) {
    GrpcStream stream = streams.get(streamId);
    if (stream != null) {
      stream.cancel();
    }
  }

  /** Each stream sends one frame at a time, so that a large reply does not delay small ones. */
  private void sendBlockedData() {
    if (!hasBlockedStream) {
      return;
    }
    hasBlockedStream = false;
    List<GrpcStream> senders = listStreams();
    // A small window must not always go to the same stream.
    Collections.rotate(senders, ++sendRoundCount % MAX_STREAM_COUNT);
    while (!senders.isEmpty()) {
      senders.removeIf(stream -> !stream.sendQueuedFrame());
    }
  }

  private List<GrpcStream> listStreams() {
    return new ArrayList<>(streams.values());
  }

  @Override
  public boolean isQuiescent() {
    return streams.values().stream().allMatch(GrpcStream::isQuiescent);
  }

  @Override
  public void onMoved() {
    ScoringCalls scoring = router.bindToLoop();
    streams.values().forEach(stream -> stream.onMoved(scoring));
  }

  @Override
  public void resumeReading() {
    channel.config().setAutoRead(true);
  }

  @Override
  public void checkTimeouts() {
    long now = System.nanoTime();
    lastReadNanos = readSinceCheck ? now : lastReadNanos;
    lastCallNanos = streams.isEmpty() && checkedStreamId == lastStreamId ? lastCallNanos : now;
    readSinceCheck = false;
    checkedStreamId = lastStreamId;
    if (now - lastReadNanos > SILENCE_TIMEOUT_NANOS || now - lastCallNanos > IDLE_TIMEOUT_NANOS) {
      writer.goAway(lastStreamId, Http2Error.NO_ERROR);
    } else if (now - lastReadNanos > PING_NANOS) {
      writer.writePing(0, false);
    }
    listStreams().forEach(stream -> stream.checkTimeout(now, messageTimeoutNanos));
    listStreams().forEach(stream -> stream.checkWriteTimeout(now, writeTimeoutNanos));
  }

  private static int addWindow(int windowBytes, long increment) throws Http2Exception {
    if (windowBytes + increment > Integer.MAX_VALUE) {
      throw Http2Exception.connectionError(Http2Error.FLOW_CONTROL_ERROR, "a window overflows");
    }
    return (int) (windowBytes + increment);
  }

  /** Frames of an unknown stream are ignored, since they may have crossed its reset. */
  private final class FrameListener extends FrameReader {
    @Override
    void onHeaders(int streamId, CallHeaders headers, boolean endsStream) throws Http2Exception {
      if (streamId % 2 == 0) {
        throw Http2Exception.connectionError(
            Http2Error.PROTOCOL_ERROR, "a client's stream id must be odd");
      }
      if (streamId > lastStreamId && refusesStreams) {
        writer.writeReset(streamId, Http2Error.REFUSED_STREAM);
      } else if (streamId > lastStreamId && streams.size() >= MAX_STREAM_COUNT) {
        resetStream(streamId, Http2Error.REFUSED_STREAM);
      } else if (streamId > lastStreamId) {
        lastStreamId = streamId;
        GrpcStream stream = new GrpcStream(GrpcConnection.this, streamId, initialSendWindowBytes);
        streams.put(streamId, stream);
        router.startCall(stream, headers);
      }
      if (endsStream) {
        onData(streamId, GrpcStream.NO_BYTES, 0, 0, 0, true);
      }
    }

    @Override
    void onData(int streamId, byte[] data, int offset, int length, int padding, boolean endsStream)
        throws Http2Exception {
      int byteCount = length + padding;
      unacknowledgedBytes += byteCount;
      if (unacknowledgedBytes >= RECEIVE_WINDOW_BYTES / 2) {
        writer.writeWindowUpdate(0, unacknowledgedBytes);
        unacknowledgedBytes = 0;
      }
      GrpcStream stream = streams.get(streamId);
      if (stream != null) {
        stream.readData(data, offset, length, byteCount, endsStream);
      }
    }

    @Override
    void onStreamError(int streamId, Http2Error error) {
      resetStream(streamId, error);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
      cancelStream(streamId);
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      if (settings.headerTableSize() != null) {
        writer.acknowledgeTableSize();
      }
      writer.writeSettingsAck();
      Integer windowBytes = settings.initialWindowSize();
      if (windowBytes != null) {
        for (GrpcStream stream : streams.values()) {
          stream.sendWindowBytes =
              addWindow(stream.sendWindowBytes, (long) windowBytes - initialSendWindowBytes);
        }
        initialSendWindowBytes = windowBytes;
        sendBlockedData();
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) {
      writer.writePing(data, true);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) {
      if (data == SHUTDOWN_PING) {
        refuseNewStreams();
      }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment)
        throws Http2Exception {
      GrpcStream stream = streams.get(streamId);
      if (streamId == 0) {
        sendWindowBytes = addWindow(sendWindowBytes, increment);
      } else if (stream != null) {
        stream.sendWindowBytes = addWindow(stream.sendWindowBytes, increment);
      }
      sendBlockedData();
    }
  }
}
