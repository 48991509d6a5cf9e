package labeljoin.workload.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Scores over HTTP/1.1. Requests that overlap are pipelined. */
final class HttpScorerConnection extends SimpleChannelInboundHandler<FullHttpResponse>
    implements ScorerConnection {
  private static final int MAX_RESPONSE_BYTES = 1 << 16;

  private final URI url;
  private final byte[] scoreHead;
  private final byte[] readinessHead;
  private final ArrayDeque<ResponseHandler> handlers = new ArrayDeque<>();
  private @Nullable Channel channel;
  private boolean probed;
  private String closeReason = "the connection was closed";

  HttpScorerConnection(URI url, @Nullable String authorization) {
    this.url = url;
    scoreHead = encodeHead("POST /v1/score", url, authorization);
    readinessHead = encodeHead("GET /readyz", url, authorization);
  }

  @Override
  public void attach(ChannelPipeline pipeline, ResponseHandler onReadiness) {
    channel = pipeline.channel();
    handlers.add(onReadiness);
    pipeline.addLast(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), this);
  }

  @Override
  public void send(byte[] request, ResponseHandler handler) {
    handlers.add(handler);
    writeRequest(scoreHead, request);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeRequest(readinessHead, new byte[0]);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    byte[] body = ByteBufUtil.getBytes(response.content());
    int status = response.status().code();
    boolean isScore = probed && status == 200;
    probed = true;
    handlers
        .remove()
        .handle(
            status,
            isScore ? RecordJson.decodeBody(body, RecordJson::decodeReply) : null,
            isScore ? "" : new String(body, StandardCharsets.UTF_8).strip());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (!handlers.isEmpty()) {
      handlers.remove().handle(0, null, url + ": " + closeReason);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeReason = cause.toString();
    context.close();
  }

  /** Returns a request's head, up to the value of its content length. */
  private static byte[] encodeHead(String target, URI url, @Nullable String authorization) {
    String head =
        target
            + " HTTP/1.1\r\nhost: "
            + url.getAuthority()
            + "\r\ncontent-type: application/json"
            + (authorization == null ? "" : "\r\nauthorization: " + authorization)
            + "\r\ncontent-length: ";
    return head.getBytes(StandardCharsets.US_ASCII);
  }

  private void writeRequest(byte[] head, byte[] body) {
    Channel open = Objects.requireNonNull(channel);
    String headEnd = body.length + "\r\n\r\n";
    ByteBuf request = open.alloc().ioBuffer(head.length + headEnd.length() + body.length);
    request.writeBytes(head).writeCharSequence(headEnd, StandardCharsets.US_ASCII);
    open.writeAndFlush(request.writeBytes(body), open.voidPromise());
  }
}
