package labeljoin.client;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens channels with the client's TLS settings and token. Thread-safe. */
final class ChannelFactory {
  private static final int MAX_REPLY_BYTES = 64 << 20;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final long TERMINATION_POLL_MILLIS = 20;

  private final @Nullable SslContext tls;
  private final Metadata headers = new Metadata();
  private final Map<ManagedChannel, EventLoopGroup> threadsByChannel = new ConcurrentHashMap<>();

  ChannelFactory(boolean tlsEnabled, @Nullable Path trustedCertificates, @Nullable String token) {
    try {
      tls =
          trustedCertificates != null
              ? GrpcSslContexts.forClient().trustManager(trustedCertificates.toFile()).build()
              : tlsEnabled ? GrpcSslContexts.forClient().build() : null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the certificates in " + trustedCertificates, e);
    }
    if (token != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
  }

  static EventLoopGroup createThread(String name) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  /** Opens a channel whose I/O and callbacks run on {@code thread}. */
  ManagedChannel openChannel(String address, EventLoopGroup thread) {
    return openChannel(address, thread, NioSocketChannel::new);
  }

  ManagedChannel openChannel(
      String address, EventLoopGroup thread, Supplier<Channel> createSocket) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forTarget("dns:///" + address)
            .eventLoopGroup(thread)
            .channelFactory(createSocket::get)
            .executor(thread)
            .disableRetry()
            .disableServiceConfigLookUp()
            .maxInboundMessageSize(MAX_REPLY_BYTES)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(30, TimeUnit.SECONDS)
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    ManagedChannel channel =
        (tls == null ? builder.usePlaintext() : builder.sslContext(tls)).build();
    threadsByChannel.keySet().removeIf(ManagedChannel::isTerminated);
    threadsByChannel.put(channel, thread);
    return channel;
  }

  /**
   * Shuts down the channels of {@code thread}, and then the thread. A channel terminates
   * asynchronously, and submits tasks to its thread until then. Does not block.
   */
  void stopThread(EventLoopGroup thread) {
    List<ManagedChannel> openChannels =
        threadsByChannel.entrySet().stream()
            .filter(entry -> entry.getValue().equals(thread) && !entry.getKey().isTerminated())
            .map(Map.Entry::getKey)
            .toList();
    if (openChannels.isEmpty()) {
      thread.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
      return;
    }
    openChannels.forEach(ManagedChannel::shutdownNow);
    CompletableFuture.delayedExecutor(TERMINATION_POLL_MILLIS, TimeUnit.MILLISECONDS)
        .execute(() -> stopThread(thread));
  }
}
