package labeljoin.server.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection to one traffic class of a peer, replaced once it has closed. Thread-safe.
 *
 * <p>A connection that has carried a request and then stays silent is pinged, and closed a few
 * seconds later. Otherwise TCP's retransmission backoff would prolong a healed partition by
 * minutes.
 */
final class OutboundConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(OutboundConnection.class);
  private static final long CHECK_PERIOD_MILLIS = 1000;
  private static final int MAX_SILENT_CHECKS = 4;
  private static final long RECONNECT_DELAY_NANOS = 50_000_000;

  private final NodeSpec peer;
  private final PeerPolicy policy;
  private final long maxBufferedBytes;
  private final Map<Long, PendingCall<?>> calls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicBoolean checkScheduled = new AtomicBoolean();
  private final ChannelFuture connected;
  private final long createdNanos = System.nanoTime();
  private volatile boolean closed;
  private volatile boolean awaitsReply;
  private boolean accepted;
  private volatile @Nullable String refusalReason;
  private volatile boolean hasOtherProtocolVersion;
  private int silentChecks;
  private MetadataHistory sentHistory = MetadataHistory.NONE;
  private MetadataHistory peerHistory = MetadataHistory.NONE;

  OutboundConnection(
      Bootstrap bootstrap,
      NodeSpec peer,
      Frames.Hello hello,
      @Nullable SslContext tls,
      PeerPolicy policy,
      long maxBufferedBytes) {
    this.policy = policy;
    this.peer = peer;
    this.maxBufferedBytes = maxBufferedBytes;
    connected =
        bootstrap
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(
                              tls.newHandler(channel.alloc(), peer.host(), peer.getPeerPort()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new SilenceReset(), Frames.createDecoder(), OutboundConnection.this);
                    // Unflushed writes queue in order until the channel is connected.
                    channel.write(Frames.encode(Frames.HELLO, 0, hello));
                  }
                })
            .connect(peer.host(), peer.getPeerPort());
    connected.addListener(
        future -> {
          if (future.isSuccess()) {
            connected.channel().flush();
          } else {
            failCalls();
          }
        });
  }

  /**
   * Returns whether a new connection should replace this one. Until then, calls on a closed one
   * fail at once.
   */
  boolean isReplaceable() {
    return closed && System.nanoTime() - createdNanos > RECONNECT_DELAY_NANOS;
  }

  /** Returns whether a peer with another protocol version has refused the connection. */
  boolean hasOtherProtocolVersion() {
    return hasOtherProtocolVersion;
  }

  void close() {
    connected.channel().close();
  }

  <Q, R> void send(Endpoint<Q, R> endpoint, Q request, long timeoutMillis, PendingCall<R> call) {
    // Without a free file descriptor, Netty returns a failed channel that has no event loop.
    if (connected.cause() != null) {
      closed = true;
    }
    if (closed || bufferedBytes.get() > maxBufferedBytes) {
      call.fail(
          closed
              ? createDisconnectedFailure()
              : ServiceException.unavailable("the buffer to node " + peer.id() + " is full"));
      return;
    }
    long callId = nextCallId.incrementAndGet();
    ByteBuf frame = Frames.encodeRequest(callId, endpoint, request);
    calls.put(callId, call);
    call.startTimeout(timeoutMillis, endpoint.name(), peer.id(), () -> calls.remove(callId));
    write(frame);
    if (closed) {
      failCalls();
    }
  }

  private void write(ByteBuf frame) {
    Channel channel = connected.channel();
    int length = frame.readableBytes();
    bufferedBytes.addAndGet(length);
    awaitsReply = true;
    channel
        .eventLoop()
        .execute(
            () -> {
              writeHistoryIfNew(channel);
              channel.write(frame).addListener(future -> bufferedBytes.addAndGet(-length));
              if (channel.isActive()) {
                channel.flush();
              }
              scheduleCheck();
            });
  }

  /** Runs on the channel's thread. */
  private void writeHistoryIfNew(Channel channel) {
    MetadataHistory history = policy.getHistory();
    if (history.commitCount() > sentHistory.commitCount()) {
      boolean isSameTerm = history.getLastTermId() == sentHistory.getLastTermId();
      sentHistory = history;
      channel.write(
          Frames.encode(Frames.HISTORY, 0, isSameTerm ? history.keepLastTerms(1) : history));
    }
  }

  private void scheduleCheck() {
    if (!closed && checkScheduled.compareAndSet(false, true)) {
      connected
          .channel()
          .eventLoop()
          .schedule(this::checkSilence, CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Counts checks instead of time, so that a pause of this process closes nothing. */
  private void checkSilence() {
    checkScheduled.set(false);
    if (!awaitsReply && calls.isEmpty()) {
      silentChecks = 0;
    } else if (++silentChecks > MAX_SILENT_CHECKS) {
      close();
    } else if (silentChecks > 1) {
      write(Frames.encode(Frames.PING, 0, null));
    } else {
      scheduleCheck();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    awaitsReply = false;
    ByteBuf frame = (ByteBuf) message;
    try {
      int kind = frame.readUnsignedByte();
      long callId = frame.readLong();
      if (kind == Frames.FAILURE && callId == Frames.CONNECTION_CALL_ID) {
        Frames.Failure refusal = Frames.decode(frame, Frames.Failure.class);
        hasOtherProtocolVersion =
            refusal.protocolVersions() == null
                || !refusal.protocolVersions().overlapsRange(policy.getProtocolVersions());
        refusalReason = refusal.message();
        if (hasOtherProtocolVersion && refusal.code() == ErrorCode.CONFLICT) {
          policy.onOtherRelease(peer.id());
        } else {
          policy.onAnswer(peer.id(), new ServiceException(refusal.code(), refusal.message()));
        }
        close();
        return;
      } else if (!accepted) {
        accepted = true;
        policy.onAnswer(peer.id(), null);
      }
      if (kind == Frames.HISTORY) {
        peerHistory = peerHistory.mergeWith(Frames.decode(frame, MetadataHistory.class));
        return;
      }
      try {
        policy.checkHistory(peer.id(), peerHistory);
      } catch (ServiceException fork) {
        refusalReason = fork.getMessage();
        close();
        return;
      }
      PendingCall<?> call = calls.get(callId);
      if (call != null && kind == Frames.REPLY) {
        call.completeEncoded(frame.retain());
      } else if (call != null) {
        Frames.Failure failure = Frames.decode(frame, Frames.Failure.class);
        call.fail(new ServiceException(failure.code(), failure.message()));
      }
      // After an exception the call stays, and fails with the connection.
      calls.remove(callId);
    } finally {
      frame.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failCalls();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("closing the connection to node {}: {}", peer.id(), cause.toString());
    }
    context.close();
  }

  private void failCalls() {
    closed = true;
    for (Long callId : List.copyOf(calls.keySet())) {
      PendingCall<?> call = calls.remove(callId);
      if (call != null) {
        call.fail(createDisconnectedFailure());
      }
    }
  }

  private ServiceException createDisconnectedFailure() {
    return ServiceException.unavailable(
        "no connection to node " + peer.id() + (refusalReason == null ? "" : ": " + refusalReason));
  }

  /** Any received bytes end a silence, since a large frame may take longer than its timeout. */
  private final class SilenceReset extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      silentChecks = 0;
      context.fireChannelRead(message);
    }
  }
}
