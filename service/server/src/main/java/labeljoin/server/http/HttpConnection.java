package labeljoin.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import labeljoin.core.format.ByteWriter;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.connection.ChannelOutput;
import labeljoin.server.connection.ConnectionBalancer;
import labeljoin.server.connection.LoopBinding;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the requests and replies of one HTTP/1.1 connection. It runs on the channel's event loop.
 *
 * <p>Pipelined scores run concurrently, on this loop, so that they share log appends; their replies
 * are written in request order. Any other call has the connection to itself: it starts once the
 * earlier replies are written, runs on a virtual thread, and may write a stream of its own. A
 * client thus sees the effects of sequential execution.
 *
 * <p>Reading stops while a request cannot start, because of such a call, the pipeline depth or
 * unread replies. TCP then applies the backpressure, and a connection buffers at most one socket
 * read.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements LoopBinding.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINE_DEPTH = 1024;
  private static final int CHECKS_PER_TIMEOUT = 10;

  private final Channel channel;
  private final HttpLimits limits;
  private final Executor workers;
  private final Supplier<@Nullable ScoreHandler> scoreHandlerOfLoop;
  private final LoopBinding binding;
  private final RequestReader reader;
  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
  private final ArrayDeque<Exchange> started = new ArrayDeque<>();
  private final @Nullable CloseNotifyDelay closeNotifyDelay;
  private final ChannelOutput output;

  private @Nullable ScoreHandler scoreHandler;
  private boolean exclusiveCallRunning;
  private boolean inputClosed;
  private boolean closing;
  private boolean repliedSinceCheck;
  private long releaseAttemptCount;
  private long unsentByteCount;
  private int unsentBufferHash;
  private long lastSendNanos;
  private long lastReplyNanos = System.nanoTime();

  HttpConnection(
      Channel channel,
      ConnectionBalancer balancer,
      Router router,
      HttpLimits limits,
      Executor workers,
      Supplier<@Nullable ScoreHandler> scoreHandlerOfLoop) {
    this.channel = channel;
    this.limits = limits;
    this.workers = workers;
    this.scoreHandlerOfLoop = scoreHandlerOfLoop;
    scoreHandler = scoreHandlerOfLoop.get();
    binding = new LoopBinding(channel, this, balancer, Long.MAX_VALUE);
    output = binding.output;
    closeNotifyDelay = channel.pipeline().get(CloseNotifyDelay.class);
    reader = new RequestReader(router, limits, this);
  }

  RequestReader getReader() {
    return reader;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    binding.start(limits.requestTimeoutNanos / CHECKS_PER_TIMEOUT);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopReading();
    binding.stop();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      channel.eventLoop().execute(this::advance);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent
        || (event instanceof SslCloseCompletionEvent closure && closure.isSuccess())) {
      inputClosed = true;
      advance();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    OutOfMemoryGuard.haltIfOutOfMemory(cause);
    if (cause instanceof IOException
        || cause.getCause() instanceof IOException
        || cause.getCause() instanceof RejectedExecutionException) {
      LOGGER.debug("the connection from {} failed", channel.remoteAddress(), cause);
    } else {
      LOGGER.error("the connection from {} failed", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  @Override
  public boolean isQuiescent() {
    return started.isEmpty()
        && waiting.isEmpty()
        && !closing
        && !inputClosed
        && !(closeNotifyDelay != null && closeNotifyDelay.hasHeldInput());
  }

  @Override
  public void onMoved() {
    scoreHandler = scoreHandlerOfLoop.get();
  }

  @Override
  public void resumeReading() {
    advance();
  }

  void addRequest(Exchange exchange) {
    binding.countInput(exchange.isExclusive() ? 0 : exchange.body.getSize());
    waiting.add(exchange);
    startRequests();
  }

  /** Adds a score whose small body is the next {@code length} bytes of {@code input}. */
  void addScore(Router.Accepted decision, ByteBuf input, int length) {
    Exchange exchange = Exchange.createPersistent(decision);
    if (waiting.isEmpty() && canStart(exchange)) {
      binding.countInput(length);
      started.add(exchange);
      exchange.reply = Objects.requireNonNull(scoreHandler).submit(this, exchange, input, length);
      return;
    }
    exchange.body = new ByteWriter(length);
    exchange.body.reserve(length);
    input.readBytes(exchange.body.getArray(), 0, length);
    addRequest(exchange);
  }

  /** Sets the reply of a started exchange, and writes the replies that are now in order. */
  void completeExchange(Exchange exchange, Reply.Complete reply) {
    exchange.reply = reply;
    advance();
  }

  private void advance() {
    do {
      startRequests();
      writeReplies();
    } while (canStartRequest());
    boolean idle = started.isEmpty() && waiting.isEmpty();
    if (idle && reader.takeContinueExpected()) {
      output.getBuffer().writeBytes(ReplyEncoder.CONTINUE);
    }
    if (idle && closeNotifyDelay != null && closeNotifyDelay.hasHeldInput()) {
      releaseInputOnceSent();
    } else if (idle && inputClosed) {
      flushOutput().addListener(ChannelFutureListener.CLOSE);
    }
    // At the end of the input Netty removes the socket from epoll, and a further read closes it.
    if (waiting.isEmpty()
        && !inputClosed
        && !binding.isPaused()
        && !channel.config().isAutoRead()
        && !(closeNotifyDelay != null && closeNotifyDelay.hasHeldShutdown())) {
      channel.config().setAutoRead(true);
    }
  }

  /** The engine's close would discard the output that the kernel has not taken yet. */
  private void releaseInputOnceSent() {
    long attempt = ++releaseAttemptCount;
    // The listener may run inside the decoder, which is not reentrant.
    flushOutput().addListener(_ -> channel.eventLoop().execute(() -> releaseHeldInput(attempt)));
  }

  private void releaseHeldInput(long attempt) {
    if (attempt == releaseAttemptCount && started.isEmpty() && waiting.isEmpty()) {
      Objects.requireNonNull(closeNotifyDelay).releaseInput();
    }
  }

  /** Completes once the kernel has taken all output. */
  private ChannelFuture flushOutput() {
    output.passBuffer();
    return channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
  }

  private boolean canStartRequest() {
    return !waiting.isEmpty() && canStart(waiting.element());
  }

  private boolean canStart(Exchange exchange) {
    return !exclusiveCallRunning
        && channel.isWritable()
        && started.size() < (exchange.isExclusive() ? 1 : MAX_PIPELINE_DEPTH);
  }

  private void startRequests() {
    while (canStartRequest()) {
      startRequest(waiting.remove());
    }
    if (!waiting.isEmpty()) {
      channel.config().setAutoRead(false);
    }
  }

  private void startRequest(Exchange exchange) {
    started.add(exchange);
    if (exchange.isExclusive()) {
      exclusiveCallRunning = true;
      output.passBuffer();
      workers.execute(
          () -> {
            Reply.Complete reply = new BlockingCall(channel, exchange).run();
            channel.eventLoop().execute(() -> finishExclusiveCall(exchange, reply));
          });
      return;
    }
    exchange.reply =
        exchange.decision instanceof Router.Refused refused
            ? refused.reply()
            : Objects.requireNonNull(scoreHandler).submit(this, exchange);
    exchange.releaseBody();
  }

  /** A null {@code reply} means that the call has written its own. */
  private void finishExclusiveCall(Exchange exchange, Reply.@Nullable Complete reply) {
    exclusiveCallRunning = false;
    exchange.reply = reply;
    if (reply == null) {
      finishReply(started.remove());
    }
    advance();
  }

  /** Writes the replies that are in order. */
  private void writeReplies() {
    while (hasReply()) {
      Exchange exchange = started.remove();
      ReplyEncoder.writeComplete(output, exchange, Objects.requireNonNull(exchange.reply));
      finishReply(exchange);
    }
  }

  private boolean hasReply() {
    return !started.isEmpty() && started.element().reply != null;
  }

  private void finishReply(Exchange exchange) {
    repliedSinceCheck = true;
    if (!exchange.keepAlive) {
      closeConnection(exchange.unread);
    }
  }

  /** With {@code hasUnreadInput}, that is discarded until the client closes, or the timeout. */
  private void closeConnection(boolean hasUnreadInput) {
    stopReading();
    closing = true;
    if (hasUnreadInput) {
      output.closeOutput();
    } else {
      flushOutput().addListener(ChannelFutureListener.CLOSE);
    }
  }

  /** The last reply has {@code connection: close}, so the client knows that no later one ran. */
  @Override
  public void drain() {
    stopReading();
    if (closing) {
      return;
    }
    if (started.isEmpty()) {
      closeConnection(/* hasUnreadInput= */ true);
    } else if (!exclusiveCallRunning) {
      started.getLast().keepAlive = false;
      started.getLast().unread = true;
    }
    advance();
  }

  private void stopReading() {
    reader.discard();
    waiting.forEach(Exchange::releaseBody);
    waiting.clear();
  }

  /** Returns whether the output that waits for the kernel has changed since the last call. */
  private boolean checkSendProgress() {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    long byteCount =
        queued == null ? 0 : queued.totalPendingWriteBytes() - queued.currentProgress();
    int bufferHash = queued == null ? 0 : System.identityHashCode(queued.current());
    boolean changed = byteCount != unsentByteCount || bufferHash != unsentBufferHash;
    unsentByteCount = byteCount;
    unsentBufferHash = bufferHash;
    return changed;
  }

  @Override
  public void checkTimeouts() {
    long now = System.nanoTime();
    boolean sent = checkSendProgress();
    if (sent || unsentByteCount == 0) {
      lastSendNanos = now;
    }
    if (sent || repliedSinceCheck || !started.isEmpty()) {
      repliedSinceCheck = false;
      lastReplyNanos = now;
    }
    long timeoutNanos =
        closing || !channel.isWritable() ? limits.writeTimeoutNanos : limits.idleTimeoutNanos;
    if (now - lastSendNanos > limits.writeTimeoutNanos) {
      BlockingCall.resetConnection(channel);
      return;
    }
    if (now - lastReplyNanos > timeoutNanos) {
      channel.close();
      return;
    }
    reader.checkTimeout(now, !started.isEmpty() || !waiting.isEmpty());
    advance();
  }
}
