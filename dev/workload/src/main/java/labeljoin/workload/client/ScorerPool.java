package labeljoin.workload.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import labeljoin.adminclient.Endpoints;
import labeljoin.client.ScorerLatency;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one scorer. A connection is used once the scorer has reported
 * ready on it. The scorer is excluded while it has requests outstanding and has been silent for the
 * hedge delay.
 */
final class ScorerPool {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private static final class Connection {
    final ScorerConnection calls;
    @Nullable Channel channel;
    int outstandingCount;
    long silentSinceNanos = System.nanoTime();

    Connection(ScorerConnection calls) {
      this.calls = calls;
    }
  }

  final ScorerLatency latency = new ScorerLatency();

  private final EventLoop loop;
  private final URI url;
  private final @Nullable String authorization;
  private final @Nullable SslContext tls;
  private final SingleCallClient.Settings settings;
  private final int connectionCount;
  private final Set<Connection> connections = new LinkedHashSet<>();

  /** The ready connections that can carry a further request. */
  private final List<Connection> freeConnections = new ArrayList<>();

  private int outstandingCount;
  private long silentSinceNanos;

  /**
   * The first request of a gateway's pool loses its connection and is retried. That loads the code
   * of a failover before the measurement. All gateways of a thread would otherwise wait for it.
   */
  private boolean dropsNextConnection;

  ScorerPool(
      EventLoop loop,
      URI url,
      Endpoints endpoints,
      SingleCallClient.Settings settings,
      int connectionCount) {
    this.loop = loop;
    this.url = url;
    this.settings = settings;
    this.connectionCount = connectionCount;
    dropsNextConnection = settings.independent();
    authorization = endpoints.token() == null ? null : "Bearer " + endpoints.token();
    tls =
        url.getScheme().equals("https")
            ? endpoints.createTlsContext(settings.protocol() != Protocol.HTTP)
            : null;
  }

  boolean isAvailable(long nowNanos, long hedgeDelayNanos) {
    return !freeConnections.isEmpty() && !isSilent(nowNanos, hedgeDelayNanos);
  }

  boolean isSilent(long nowNanos, long hedgeDelayNanos) {
    return outstandingCount > 0 && nowNanos - silentSinceNanos > hedgeDelayNanos;
  }

  /** Requires {@link #isAvailable}. */
  void send(byte[] request, ScorerConnection.ResponseHandler handler) {
    int index =
        settings.independent()
            ? ThreadLocalRandom.current().nextInt(freeConnections.size())
            : freeConnections.size() - 1;
    Connection connection = freeConnections.get(index);
    if (connection.outstandingCount + 1 == settings.pipelineDepth()) {
      freeConnections.remove(index);
    }
    if (outstandingCount++ == 0) {
      silentSinceNanos = System.nanoTime();
    }
    if (connection.outstandingCount++ == 0) {
      connection.silentSinceNanos = System.nanoTime();
    }
    connection.calls.send(
        request,
        (status, reply, failure) -> {
          outstandingCount--;
          boolean wasFull = connection.outstandingCount-- == settings.pipelineDepth();
          silentSinceNanos = System.nanoTime();
          connection.silentSinceNanos = silentSinceNanos;
          if (wasFull && status != 0 && connections.contains(connection)) {
            freeConnections.add(connection);
          }
          handler.handle(status, reply, failure);
        });
    if (dropsNextConnection) {
      dropsNextConnection = false;
      Objects.requireNonNull(connection.channel).close();
    }
  }

  /** Closes the connections that timed out, and opens missing ones: one, until it is ready. */
  void maintainConnections() {
    long now = System.nanoTime();
    for (Connection connection : List.copyOf(connections)) {
      if (connection.outstandingCount > 0
          && now - connection.silentSinceNanos > settings.timeout().toNanos()) {
        Objects.requireNonNull(connection.channel).close();
      }
    }
    boolean isReady = outstandingCount > 0 || !freeConnections.isEmpty();
    int missingCount = (isReady ? connectionCount : 1) - connections.size();
    // A few at a time: the handshakes of a whole pool would delay the requests on this loop.
    for (int count = 0; count < Math.min(8, missingCount); count++) {
      openConnection();
    }
  }

  private void openConnection() {
    boolean isHttp = settings.protocol() == Protocol.HTTP;
    Connection connection =
        new Connection(
            isHttp
                ? new HttpScorerConnection(url, authorization)
                : new GrpcScorerConnection(
                    url,
                    authorization,
                    settings.protocol() == Protocol.GRPC_UNARY,
                    settings.timeout()));
    connections.add(connection);
    int httpPort = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    // A node's gRPC port follows its HTTP port.
    int port = isHttp ? httpPort : httpPort + 1;
    connection.channel =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(connection, channel, port);
                  }
                })
            .connect(url.getHost(), port)
            .channel();
    connection
        .channel
        .closeFuture()
        .addListener(
            _ -> {
              connections.remove(connection);
              freeConnections.remove(connection);
            });
  }

  private void addHandlers(Connection connection, Channel channel, int port) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
    }
    if (settings.pipelineDepth() > 1 && !settings.independent()) {
      channel.pipeline().addLast(new FlushConsolidationHandler(256, true));
    }
    connection.outstandingCount++;
    connection.calls.attach(
        channel.pipeline(),
        (status, _, _) -> {
          connection.outstandingCount--;
          if (status == 200) {
            freeConnections.add(connection);
          } else {
            channel.close();
          }
        });
  }
}
