package labeljoin.server.grpc;

import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelMatchers;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.ConnectionLimit;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.connection.ConnectionBalancer;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.connection.TlsHandlers;
import labeljoin.server.security.Authorizer;
import labeljoin.server.security.Credentials;
import org.jspecify.annotations.Nullable;

/** A scorer's gRPC server, on the event loops that also serve HTTP. */
public final class GrpcApi extends ChannelInitializer<Channel> implements AutoCloseable {
  /** The connections may take an eighth of the process's file descriptors. */
  private static final int DESCRIPTOR_DIVISOR = 8;

  private final BatchScorers batchScorers;
  private final MemoryPool.Account unreadReplies;
  private final Authorizer authorizer;
  private final @Nullable Supplier<SslContext> tls;
  private final Duration messageTimeout;
  private final Function<BatchScorer, ScoringCalls> scoringFactory;
  private final Map<BatchScorer, ScoringCalls> scoringByTrafficClass = new ConcurrentHashMap<>();
  private final ConnectionBalancer balancer;
  private final EventLoopGroup clientThreads;
  private final HealthService health;
  private final ImportCalls imports;
  private final WorkerCalls workerCalls;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  private GrpcApi(
      ScorerApi api,
      BatchScorers batchScorers,
      ServerResources resources,
      Duration requestTimeout,
      Executor workers) {
    this.batchScorers = batchScorers;
    unreadReplies = api.scoring.memory.unreadReplies;
    balancer = resources.balancer();
    clientThreads = resources.clientThreads();
    authorizer = resources.authorizer();
    tls = resources.tls() == null ? null : resources.tls().deriveValue(GrpcApi::createTlsContext);
    messageTimeout = requestTimeout.multipliedBy(3);
    scoringFactory =
        batchScorer -> new ScoringCalls(api, batchScorer, api.scoring.memory.scoringInput);
    health =
        new HealthService(
            () -> {
              authorizer.checkReady();
              api.checkReady();
            },
            resources.clientThreads());
    imports = new ImportCalls(api, workers);
    workerCalls =
        new WorkerCalls(
            List.of(
                new LabeljoinService(api, workers).bindService(),
                health.bindService(),
                ProtoReflectionServiceV1.newInstance().bindService(),
                bindAlphaReflection()),
            api.scoring.memory,
            workers);
  }

  /**
   * Binds to {@code address}.
   *
   * @param requestTimeout that of a small HTTP request; a message of any size gets three times it
   * @param workers runs each call other than scoring; its tasks block
   */
  public static GrpcApi start(
      ScorerApi api,
      BatchScorers batchScorers,
      ServerResources resources,
      Class<? extends ServerChannel> channelType,
      SocketAddress address,
      Duration requestTimeout,
      Executor workers) {
    GrpcApi server = new GrpcApi(api, batchScorers, resources, requestTimeout, workers);
    // Each connection may buffer replies of about one window, so their number follows the memory.
    int maxConnectionCount =
        Math.clamp(
            api.services.context().getMemoryBytes() / GrpcConnection.RECEIVE_WINDOW_BYTES,
            256,
            8192);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(resources.clientThreads())
            .channel(channelType)
            .handler(new ConnectionLimit(maxConnectionCount, DESCRIPTOR_DIVISOR))
            .childHandler(server)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen for gRPC on " + address, new IOException(bound.cause()));
    }
    server.channels.add(bound.channel());
    return server;
  }

  /** Stops listening, and tells each client to start its further calls elsewhere. */
  public void beginShutdown() {
    health.close();
    channels.close(ChannelMatchers.isServerChannel()).awaitUninterruptibly();
    listConnections()
        .forEach(connection -> connection.channel.eventLoop().execute(connection::beginShutdown));
  }

  /** Returns whether the calls that clients started before {@link #beginShutdown} have arrived. */
  public boolean hasReadAllRequests() {
    return listConnections().stream()
        .allMatch(
            connection ->
                CompletableFuture.supplyAsync(
                        connection::hasReadAllRequests, connection.channel.eventLoop())
                    .join());
  }

  private List<GrpcConnection> listConnections() {
    return channels.stream()
        .map(channel -> channel.pipeline().get(GrpcConnection.class))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Stops listening, and closes every connection. The workers get no task after it returns. */
  @Override
  public void close() {
    health.close();
    channels.close().awaitUninterruptibly();
    // Netty completes a close before it queues channelInactive, which cancels the calls. The first
    // task follows the close, and the second follows channelInactive.
    for (EventExecutor loop : clientThreads) {
      loop.submit(() -> {}).awaitUninterruptibly();
      loop.submit(() -> {}).awaitUninterruptibly();
    }
  }

  @Override
  protected void initChannel(Channel channel) {
    channels.add(channel);
    if (tls != null) {
      channel.pipeline().addLast(TlsHandlers.createHandler(tls.get(), channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new GrpcConnection(
                channel,
                balancer,
                new CallRouter(authorizer, this::getCurrentScoring, imports, workerCalls),
                messageTimeout,
                unreadReplies));
  }

  private ScoringCalls getCurrentScoring() {
    return scoringByTrafficClass.computeIfAbsent(batchScorers.getCurrentScorer(), scoringFactory);
  }

  @SuppressWarnings("deprecation") // Many tools know only this version.
  private static ServerServiceDefinition bindAlphaReflection() {
    return io.grpc.protobuf.services.ProtoReflectionService.newInstance().bindService();
  }

  private static SslContext createTlsContext(Credentials credentials) throws IOException {
    return GrpcSslContexts.configure(
            SslContextBuilder.forServer(credentials.key(), credentials.chain()))
        .build();
  }
}
