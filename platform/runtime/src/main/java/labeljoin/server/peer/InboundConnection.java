package labeljoin.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the requests of one accepted connection to their loops, and stops reading while too many
 * bytes wait there.
 */
final class InboundConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final long REFUSAL_CLOSE_DELAY_MILLIS = 1000;

  /** What a queued request occupies besides its frame. */
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private final PeerNetwork network;
  private final Channel channel;
  private final AtomicLong queuedBytes = new AtomicLong();
  private @Nullable String senderId;
  private int senderGeneration;
  private MetadataHistory senderHistory = MetadataHistory.NONE;
  private volatile long writtenTermId;
  private boolean refused;

  /** The frames that arrived while the channel moves to another thread; null at other times. */
  private @Nullable List<ByteBuf> heldFrames;

  InboundConnection(PeerNetwork network, Channel channel) {
    this.network = network;
    this.channel = channel;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    if (heldFrames != null) {
      heldFrames.add(frame);
      return;
    }
    try {
      int kind = frame.readUnsignedByte();
      long callId = frame.readLong();
      if (refused) {
        return;
      } else if (senderId == null && kind == Frames.HELLO) {
        Frames.Hello hello = Frames.decode(frame, Frames.Hello.class);
        senderId = network.checkHello(hello, getCertificate());
        senderGeneration = hello.senderGeneration();
        if (hello.trafficClass() == Endpoint.TrafficClass.SCORING) {
          moveToScoringThread(context);
        }
      } else if (senderId != null && kind == Frames.HISTORY) {
        senderHistory = senderHistory.mergeWith(Frames.decode(frame, MetadataHistory.class));
      } else if (senderId != null && kind == Frames.PING) {
        send(Frames.encode(Frames.PONG, 0, null));
      } else if (senderId != null && kind == Frames.REQUEST) {
        network.checkSender(senderId, senderGeneration, senderHistory);
        readRequest(senderId, callId, frame);
      } else {
        throw new CorruptDataException("unexpected frame of kind " + kind);
      }
    } catch (ServiceException refusal) {
      refuseConnection(refusal);
    } finally {
      frame.release();
    }
  }

  private @Nullable X509Certificate getCertificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? null
          : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw ServiceException.unavailable("the sender has no certificate");
    }
  }

  /**
   * The sender closes the connection. Closing it here at once could reset it before the reason is
   * read.
   */
  private void refuseConnection(ServiceException refusal) {
    refused = true;
    sendFailure(Frames.CONNECTION_CALL_ID, refusal);
    channel
        .eventLoop()
        .schedule(() -> channel.close(), REFUSAL_CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Serves nothing during the move, so that no reply is written from the old thread after it. */
  private void moveToScoringThread(ChannelHandlerContext context) {
    List<ByteBuf> frames = new ArrayList<>();
    heldFrames = frames;
    channel
        .deregister()
        .addListener(
            _ ->
                network
                    .getScoringThread()
                    .register(channel)
                    .addListener(_ -> readHeldFrames(context, frames)));
  }

  private void readHeldFrames(ChannelHandlerContext context, List<ByteBuf> frames) {
    heldFrames = null;
    for (ByteBuf frame : frames) {
      try {
        channelRead(context, frame);
      } catch (RuntimeException e) {
        exceptionCaught(context, e);
      }
    }
  }

  private void readRequest(String sender, long callId, ByteBuf frame) {
    String name =
        frame.readCharSequence(frame.readUnsignedByte(), StandardCharsets.US_ASCII).toString();
    try {
      dispatch(network.getService(name, frame.readUnsignedByte()), sender, callId, frame);
    } catch (ServiceException e) {
      sendFailure(callId, e);
    }
  }

  private <Q, R> void dispatch(
      PeerNetwork.Service<Q, R> service, String sender, long callId, ByteBuf content) {
    service.loop().checkNotStalled();
    service.requestCounter().accept(1);
    service.byteCounter().accept(content.readableBytes());
    int weight = content.retain().readableBytes() + REQUEST_OVERHEAD_BYTES;
    if (queuedBytes.addAndGet(weight) > MAX_QUEUED_BYTES) {
      updateAutoRead();
    }
    EventLoop loop = service.loop();
    Endpoint<Q, R> endpoint = service.endpoint();
    boolean lendsContent = PackedMessage.Borrowing.class.isAssignableFrom(endpoint.requestType());
    Runnable releaseLentContent = lendsContent ? content::release : () -> {};
    loop.executeOrDiscard(
        () ->
            loop.runHandler(
                () ->
                    service
                        .handler()
                        .handle(sender, dequeue(content, weight, endpoint, lendsContent)),
                reply -> {
                  releaseLentContent.run();
                  sendReply(service, callId, reply);
                },
                failure -> {
                  releaseLentContent.run();
                  sendFailure(callId, failure);
                }),
        content::release);
  }

  /** Releases {@code content} unless the request borrows it. */
  private <Q> Q dequeue(
      ByteBuf content, int weight, Endpoint<Q, ?> endpoint, boolean lendsContent) {
    long before = queuedBytes.getAndAdd(-weight);
    if (before > MAX_QUEUED_BYTES && before - weight <= MAX_QUEUED_BYTES) {
      channel.eventLoop().execute(this::updateAutoRead);
    }
    try {
      return lendsContent
          ? Frames.decodeInPlace(content, endpoint.requestType())
          : Frames.decode(content, endpoint.requestType());
    } catch (CorruptDataException e) {
      throw ServiceException.unavailable(
          "unreadable " + endpoint.name() + " request: " + e.getMessage());
    } finally {
      if (!lendsContent) {
        content.release();
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  /** A caller that does not read its replies is not read either. */
  private void updateAutoRead() {
    channel.config().setAutoRead(queuedBytes.get() <= MAX_QUEUED_BYTES && channel.isWritable());
  }

  private void sendReply(PeerNetwork.Service<?, ?> service, long callId, Object reply) {
    try {
      ByteBuf frame = Frames.encode(Frames.REPLY, callId, reply);
      service.byteCounter().accept(frame.readableBytes());
      writeHistoryIfNew();
      send(frame);
    } catch (ServiceException tooLarge) {
      sendFailure(callId, tooLarge);
    }
  }

  /** Replies come from several threads, so each repeats the history until one has been written. */
  private void writeHistoryIfNew() {
    MetadataHistory history = network.getHistory();
    if (history.getLastTermId() != writtenTermId) {
      channel
          .write(Frames.encode(Frames.HISTORY, 0, history))
          .addListener(_ -> writtenTermId = history.getLastTermId());
    }
  }

  private void sendFailure(long callId, ServiceException failure) {
    send(
        Frames.encode(
            Frames.FAILURE,
            callId,
            new Frames.Failure(
                failure.getCode(), failure.getMessage(), network.getProtocolVersions())));
  }

  private void send(ByteBuf frame) {
    channel.writeAndFlush(frame);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn(
          "closing the peer connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    context.close();
  }
}
