package labeljoin.server.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.ScoreBatch;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC connection of {@link WarmUp}. It writes frames directly, since a stock client would take
 * most of the warm-up's time, and of the compiler's. It ignores the server's flow-control windows,
 * so its caller keeps few messages outstanding. Used on its channel's event loop.
 */
final class WarmUpGrpcClient extends ByteToMessageDecoder {
  private static final int PREFIX_BYTES = 5;
  private static final int BATCH_STREAM_ID = 1;
  private static final int RECEIVE_WINDOW_BYTES = 1 << 30;

  private final Runnable onScored;
  private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(false);
  private final ReplyListener listener = new ReplyListener();
  private final ByteBuf batchReplies = Unpooled.buffer();
  private @Nullable ChannelHandlerContext context;
  private int lastStreamId = BATCH_STREAM_ID;

  /** {@code onScored} runs for each call or batch that was scored in full. */
  WarmUpGrpcClient(Runnable onScored) {
    this.onScored = onScored;
  }

  /** Returns {@code message} with its gRPC prefix. */
  static byte[] encodeMessage(MessageLite message) {
    byte[] body = message.toByteArray();
    return ByteBuffer.allocate(PREFIX_BYTES + body.length)
        .put((byte) 0)
        .putInt(body.length)
        .put(body)
        .array();
  }

  @Override
  public void channelActive(ChannelHandlerContext active) {
    context = active;
    active.write(Http2CodecUtil.connectionPrefaceBuf());
    writer.writeSettings(
        active, new Http2Settings().initialWindowSize(RECEIVE_WINDOW_BYTES), active.newPromise());
    writer.writeWindowUpdate(active, 0, RECEIVE_WINDOW_BYTES, active.newPromise());
    writeHeaders(BATCH_STREAM_ID, createHeaders(LabeljoinGrpc.getScoreBatchesMethod()));
    active.flush();
  }

  void writeBatch(byte[] message) {
    writeData(BATCH_STREAM_ID, message, false);
  }

  void writeCall(byte[] message) {
    lastStreamId += 2;
    Http2Headers headers = createHeaders(LabeljoinGrpc.getScoreMethod());
    writeHeaders(lastStreamId, headers.add("grpc-timeout", (9_000_000 + lastStreamId % 194) + "u"));
    writeData(lastStreamId, message, true);
  }

  @Override
  protected void decode(ChannelHandlerContext reading, ByteBuf input, List<Object> ignored)
      throws Http2Exception {
    reader.readFrame(reading, input, listener);
  }

  private static Http2Headers createHeaders(MethodDescriptor<?, ?> method) {
    return new DefaultHttp2Headers(false)
        .method("POST")
        .scheme("http")
        .authority("warm-up")
        .path("/" + method.getFullMethodName())
        .add("content-type", "application/grpc")
        .add("te", "trailers")
        .add("user-agent", "labeljoin")
        .add("grpc-accept-encoding", "gzip");
  }

  private void writeHeaders(int streamId, Http2Headers headers) {
    ChannelHandlerContext open = Objects.requireNonNull(context);
    writer.writeHeaders(open, streamId, headers, 0, false, open.newPromise());
  }

  private void writeData(int streamId, byte[] message, boolean endsStream) {
    ChannelHandlerContext open = Objects.requireNonNull(context);
    ByteBuf data = open.alloc().directBuffer(message.length).writeBytes(message);
    writer.writeData(open, streamId, data, 0, endsStream, open.newPromise());
  }

  private void readBatchReplies() {
    while (batchReplies.readableBytes() >= PREFIX_BYTES
        && batchReplies.readableBytes()
            >= PREFIX_BYTES + batchReplies.getInt(batchReplies.readerIndex() + 1)) {
      ByteBuf message = batchReplies.readSlice(batchReplies.skipBytes(1).readInt());
      try {
        ScoreBatch reply = ScoreBatch.parseFrom(ByteBufUtil.getBytes(message));
        if (!reply.hasBatchError() && reply.getRowErrorsCount() == 0) {
          onScored.run();
        }
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException("a reply to the warm-up is malformed", e);
      }
    }
    batchReplies.discardReadBytes();
  }

  private final class ReplyListener extends Http2FrameAdapter {
    @Override
    public int onDataRead(
        ChannelHandlerContext ignored,
        int streamId,
        ByteBuf data,
        int padding,
        boolean endsStream) {
      if (streamId == BATCH_STREAM_ID) {
        batchReplies.writeBytes(data);
        readBatchReplies();
      }
      return 0;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext ignored,
        int streamId,
        Http2Headers headers,
        int padding,
        boolean endsStream) {
      if (headers.contains("grpc-status", "0")) {
        onScored.run();
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext reading, Http2Settings settings) {
      writer.writeSettingsAck(reading, reading.newPromise());
    }
  }
}
