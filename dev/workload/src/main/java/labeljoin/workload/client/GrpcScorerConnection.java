package labeljoin.workload.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import labeljoin.adminclient.ClusterException;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.Refusal;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.workload.api.ScoreReply;
import org.jspecify.annotations.Nullable;

/**
 * Scores over gRPC, by unary calls or on one stream of one-row batches. It sends the frames that a
 * stock client sends, without the cost of that client's call objects or of a general HTTP/2 codec.
 */
final class GrpcScorerConnection extends Http2FrameAdapter implements ScorerConnection {
  private static final int PREFIX_BYTES = CallFrameWriter.PREFIX_BYTES;
  private static final AsciiString STATUS = AsciiString.of("grpc-status");
  private static final AsciiString MESSAGE = AsciiString.of("grpc-message");
  private static final byte[] NO_BYTES = {};

  private record UnaryCall(CallFrameWriter.Stream stream, ResponseHandler handler, ByteBuf reply) {}

  /** Keeps only the fields of a status, in one reused object. */
  private static final class StatusDecoder extends DefaultHttp2HeadersDecoder {
    private final StatusFields fields = new StatusFields();

    StatusDecoder() {
      super(/* validateHeaders= */ false);
    }

    @Override
    protected Http2Headers newHeaders() {
      fields.code = Status.Code.UNKNOWN.value();
      fields.message = "";
      return fields;
    }
  }

  private static final class StatusFields extends DefaultHttp2Headers {
    int code;
    String message = "";

    StatusFields() {
      super(/* validate= */ false, /* arraySizeHint= */ 2);
    }

    @Override
    public Http2Headers add(CharSequence name, CharSequence value) {
      if (STATUS.contentEquals(name)) {
        code = AsciiString.of(value).parseInt();
      } else if (MESSAGE.contentEquals(name)) {
        message = value.toString();
      }
      return this;
    }
  }

  private final URI url;
  private final boolean unary;
  private final long timeoutMicros;
  private final CallHeaderEncoder headers = new CallHeaderEncoder();
  private final CallHeaderEncoder.Field scorePath = createPath(LabeljoinGrpc.getScoreMethod());
  private final Int2ObjectMap<UnaryCall> callsByStream = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectMap<ResponseHandler> handlersByBatch = new Long2ObjectOpenHashMap<>();
  private final ByteBuf batchReplies = Unpooled.buffer();
  private @Nullable CallFrameWriter writer;
  private CallFrameWriter.@Nullable Stream batchStream;
  private long lastBatchId;

  GrpcScorerConnection(URI url, @Nullable String authorization, boolean unary, Duration timeout) {
    this.url = url;
    this.unary = unary;
    timeoutMicros = timeout.toNanos() / 1000;
    headers.addField(":method", "POST");
    headers.addField(":scheme", url.getScheme());
    headers.addField(":authority", url.getAuthority());
    headers.addField("content-type", "application/grpc");
    headers.addField("te", "trailers");
    headers.addField("user-agent", "labeljoin-bench");
    headers.addField("grpc-accept-encoding", "gzip");
    if (authorization != null) {
      headers.addField("authorization", authorization);
    }
  }

  @Override
  public void attach(ChannelPipeline pipeline, ResponseHandler onReadiness) {
    writer = new CallFrameWriter(pipeline.channel(), headers);
    pipeline.addLast(
        new ByteToMessageDecoder() {
          private final DefaultHttp2FrameReader reader =
              new DefaultHttp2FrameReader(new StatusDecoder());

          @Override
          public void channelActive(ChannelHandlerContext ignored) {
            getWriter().writePreface();
            batchStream =
                getWriter().openStream(createPath(LabeljoinGrpc.getScoreBatchesMethod()), 0);
            sendBatch(NO_BYTES, onReadiness);
          }

          @Override
          protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> ignored)
              throws Http2Exception {
            reader.readFrame(context, input, GrpcScorerConnection.this);
            getWriter().flush();
          }

          @Override
          protected void handlerRemoved0(ChannelHandlerContext ignored) {
            reader.close();
            List<ResponseHandler> handlers = new ArrayList<>(handlersByBatch.values());
            callsByStream.values().forEach(call -> handlers.add(call.handler));
            handlersByBatch.clear();
            callsByStream.clear();
            handlers.forEach(
                handler -> handler.handle(0, null, url + ": the connection was closed"));
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext failed, Throwable cause) {
            failed.close();
          }
        });
  }

  @Override
  public void send(byte[] request, ResponseHandler handler) {
    if (!unary) {
      sendBatch(request, handler);
      return;
    }
    // A stock client sends the time that remains, which differs from call to call.
    CallFrameWriter.Stream stream =
        getWriter().openStream(scorePath, timeoutMicros - ThreadLocalRandom.current().nextInt(200));
    callsByStream.put(stream.id, new UnaryCall(stream, handler, Unpooled.buffer(64)));
    getWriter().writeMessage(stream, NO_BYTES, request, true);
    getWriter().flush();
  }

  private void sendBatch(byte[] request, ResponseHandler handler) {
    handlersByBatch.put(++lastBatchId, handler);
    byte[] id = PaymentBatch.newBuilder().setBatchId(lastBatchId).build().toByteArray();
    getWriter().writeMessage(getBatchStream(), id, request, false);
    getWriter().flush();
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext ignored, int streamId, ByteBuf data, int padding, boolean endsStream) {
    int byteCount = data.readableBytes() + padding;
    getWriter().consumeBytes(byteCount, unary ? null : batchStream);
    UnaryCall call = callsByStream.get(streamId);
    if (call != null) {
      call.reply.writeBytes(data);
    } else if (streamId == getBatchStream().id) {
      batchReplies.writeBytes(data);
      while (batchReplies.readableBytes() >= PREFIX_BYTES
          && batchReplies.readableBytes()
              >= PREFIX_BYTES + batchReplies.getInt(batchReplies.readerIndex() + 1)) {
        completeBatch(readMessage(batchReplies, ScoreBatch.parser()));
      }
      batchReplies.discardReadBytes();
    }
    return byteCount;
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers fields,
      int padding,
      boolean endsStream) {
    if (!endsStream) {
      return;
    }
    UnaryCall call = callsByStream.get(streamId);
    if (call == null) {
      context.close();
      return;
    }
    int code = ((StatusFields) fields).code;
    PaymentScore reply =
        code == Status.Code.OK.value() ? readMessage(call.reply, PaymentScore.parser()) : null;
    callsByStream.remove(streamId);
    getWriter().dropMessages(call.stream);
    if (reply == null) {
      call.handler.handle(toHttpStatus(code), null, ((StatusFields) fields).message);
    } else {
      call.handler.handle(200, new ScoreReply(reply.getScore(), reply.getModelVersion()), "");
    }
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
    context.close();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext ignored, Http2Settings settings) {
    getWriter().acknowledgeSettings(settings.initialWindowSize());
  }

  @Override
  public void onPingRead(ChannelHandlerContext ignored, long data) {
    getWriter().acknowledgePing(data);
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext ignored, int streamId, int byteCount) {
    UnaryCall call = callsByStream.get(streamId);
    if (streamId == 0) {
      getWriter().addSendWindow(null, byteCount);
    } else if (streamId == getBatchStream().id) {
      getWriter().addSendWindow(batchStream, byteCount);
    } else if (call != null) {
      getWriter().addSendWindow(call.stream, byteCount);
    }
  }

  @Override
  public void onGoAwayRead(
      ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
    context.close();
  }

  private void completeBatch(ScoreBatch reply) {
    ResponseHandler handler = handlersByBatch.remove(reply.getBatchId());
    if (reply.hasBatchError() || reply.getRowErrorsCount() > 0) {
      Refusal refusal =
          reply.hasBatchError() ? reply.getBatchError() : reply.getRowErrors(0).getError();
      handler.handle(toHttpStatus(refusal.getCode()), null, refusal.getMessage());
    } else {
      handler.handle(
          200,
          reply.getScoresCount() == 0
              ? null
              : new ScoreReply(reply.getScores(0), reply.getModelVersions(0)),
          "");
    }
  }

  private static <T> T readMessage(ByteBuf input, Parser<T> parser) {
    try {
      int length = input.skipBytes(1).readInt();
      int offset = input.arrayOffset() + input.readerIndex();
      return parser.parseFrom(input.skipBytes(length).array(), offset, length);
    } catch (InvalidProtocolBufferException e) {
      throw new ClusterException("a gRPC reply is malformed", e);
    }
  }

  private static int toHttpStatus(int code) {
    return GrpcScoreClient.isRefusal(Status.fromCodeValue(code).getCode()) ? 400 : 503;
  }

  private static CallHeaderEncoder.Field createPath(MethodDescriptor<?, ?> method) {
    return new CallHeaderEncoder.Field(":path", "/" + method.getFullMethodName());
  }

  private CallFrameWriter getWriter() {
    return Objects.requireNonNull(writer);
  }

  private CallFrameWriter.Stream getBatchStream() {
    return Objects.requireNonNull(batchStream);
  }
}
