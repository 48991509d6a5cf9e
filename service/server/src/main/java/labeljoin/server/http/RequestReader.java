package labeljoin.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.limits.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the requests of one connection, within the limits on size, memory and time. After it
 * has refused a request before its end, it discards all further input.
 */
final class RequestReader extends HttpRequestDecoder {
  private final Router router;
  private final HttpLimits limits;
  private final HttpConnection connection;
  private @Nullable KnownHead knownHead;

  private @Nullable Exchange current;
  private boolean insideRequest;
  private long requestStartNanos;
  private boolean discarding;

  RequestReader(Router router, HttpLimits limits, HttpConnection connection) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(8192)
            .setMaxHeaderSize(16_384)
            .setMaxChunkSize(64 << 10));
    this.router = router;
    this.limits = limits;
    this.connection = connection;
  }

  /** Consumes the decoded parts itself, so no message reaches the next handler. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts)
      throws Exception {
    if (discarding) {
      input.skipBytes(input.readableBytes());
      return;
    }
    boolean startsRequest = !insideRequest;
    int start = input.readerIndex();
    if (startsRequest
        && knownHead != null
        && !knownHead.decision.grant().isRevoked()
        && readKnownScores(knownHead, input)) {
      return;
    }
    if (startsRequest) {
      insideRequest = true;
      requestStartNanos = System.nanoTime();
    }
    super.decode(context, input, parts);
    for (int index = 0; index < parts.size(); index++) {
      Object part = parts.get(index);
      if (part instanceof HttpRequest head && !discarding) {
        readHead(head);
        if (startsRequest) {
          rememberHead(head, input, start);
        }
      }
      if (part instanceof HttpContent content) {
        readContent(content);
        content.release();
      }
    }
    parts.clear();
  }

  /** A request that the end of the input truncates is dropped. */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> parts) {
    input.skipBytes(input.readableBytes());
    discard();
  }

  /** Netty's decoder would read again for lack of a message, which defeats backpressure. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    context.fireChannelReadComplete();
  }

  /** Reads the whole requests at the start of {@code input} that have {@code head}, if any. */
  private boolean readKnownScores(KnownHead head, ByteBuf input) {
    int start = input.readerIndex();
    for (int length; !discarding && (length = head.readHead(input)) != KnownHead.NO_MATCH; ) {
      connection.addScore(head.decision, input, length);
    }
    return input.readerIndex() > start;
  }

  /** Netty's decoder has consumed exactly {@code head}, from {@code start}, if a body follows. */
  private void rememberHead(HttpRequest head, ByteBuf input, int start) {
    Exchange exchange = current;
    if (exchange != null
        && exchange.decision instanceof Router.Accepted accepted
        && !exchange.isExclusive()
        && exchange.keepAlive
        && !exchange.http10
        && !exchange.continueExpected
        && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
        && HttpUtil.getContentLength(head, 0L) > 0) {
      knownHead = KnownHead.create(input, start, input.readerIndex(), accepted);
    }
  }

  private void readHead(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      refuseMalformed(head.decoderResult().cause());
      return;
    }
    Exchange exchange = new Exchange(head, router.route(head));
    current = exchange;
    long contentLength = HttpUtil.getContentLength(head, 0L);
    String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
    exchange.continueExpected = HttpUtil.is100ContinueExpected(head);
    if (contentLength > Limits.MAX_BODY_BYTES) {
      refuseTooLarge();
    } else if (exchange.decision instanceof Router.Refused refused && exchange.continueExpected) {
      refuseUnread(refused.reply());
    } else if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      refuseUnread(
          Reply.createError(ServiceException.invalid("Content-Encoding is not supported")));
    } else {
      exchange.body = new ByteWriter(HttpLimits.getInitialCapacity(contentLength));
    }
  }

  private void readContent(HttpContent content) {
    Exchange exchange = current;
    if (exchange == null) {
      return;
    }
    int length = content.content().readableBytes();
    int newSize = exchange.body.getSize() + length;
    if (content.decoderResult().isFailure()) {
      refuseMalformed(content.decoderResult().cause());
    } else if (newSize > Limits.MAX_BODY_BYTES) {
      refuseTooLarge();
    } else if (exchange.decision instanceof Router.Refused refused
        && !HttpLimits.isSmall(newSize)) {
      refuseUnread(refused.reply());
    } else if (!exchange.tryChargeBody(limits, newSize)) {
      refuseUnread(
          Reply.createError(
              ServiceException.unavailable("too many large bodies are in progress; retry")));
    } else {
      int offset = exchange.body.reserve(length);
      content.content().readBytes(exchange.body.getArray(), offset, length);
      if (content instanceof LastHttpContent) {
        finishRequest(exchange);
      }
    }
  }

  private void finishRequest(Exchange exchange) {
    current = null;
    insideRequest = false;
    discarding = !exchange.keepAlive;
    connection.addRequest(exchange);
  }

  /** Returns true, once, if the request in progress waits for a 100. */
  boolean takeContinueExpected() {
    if (current == null || !current.continueExpected) {
      return false;
    }
    current.continueExpected = false;
    return true;
  }

  /**
   * Refuses a request that arrives too slowly. The time that the server did not read is excluded.
   */
  void checkTimeout(long nowNanos, boolean serverBusy) {
    if (serverBusy) {
      requestStartNanos = nowNanos;
    }
    long receivedMebibytes = current == null ? 0 : current.body.getSize() >> 20;
    long timeoutNanos = limits.requestTimeoutNanos * (10 + receivedMebibytes) / 10;
    if (insideRequest && !discarding && nowNanos - requestStartNanos > timeoutNanos) {
      refuseUnread(
          Reply.createError(
              408,
              "request_timeout",
              "the request did not arrive within " + timeoutNanos / 1_000_000 + " ms",
              ""));
    }
  }

  /** Drops the request in progress and all further input. */
  void discard() {
    discarding = true;
    if (current != null) {
      current.releaseBody();
      current = null;
    }
  }

  private void refuseMalformed(Throwable cause) {
    ErrorCode code =
        cause instanceof io.netty.handler.codec.TooLongFrameException
            ? ErrorCode.TOO_LARGE
            : ErrorCode.INVALID_ARGUMENT;
    refuseUnread(
        Reply.createError(
            new ServiceException(
                code, "the request is not acceptable HTTP: " + cause.getMessage())));
  }

  private void refuseTooLarge() {
    refuseUnread(
        Reply.createError(
            new ServiceException(
                ErrorCode.TOO_LARGE,
                "the body has more than " + Limits.MAX_BODY_BYTES + " bytes")));
  }

  private void refuseUnread(Reply.Complete reply) {
    Router.Refused refused = new Router.Refused(reply);
    Exchange exchange = current == null ? new Exchange(null, refused) : current;
    discard();
    exchange.decision = refused;
    exchange.keepAlive = false;
    exchange.unread = true;
    finishRequest(exchange);
  }
}
