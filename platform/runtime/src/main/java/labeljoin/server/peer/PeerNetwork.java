package labeljoin.server.peer;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.ClusterConstants;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Metrics;
import labeljoin.core.runtime.Network;
import labeljoin.server.runtime.NettyLoop;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.security.NodeCertificates;
import labeljoin.server.security.NodeTls;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} over TCP, with mutual TLS if the node has certificates. Connections open on
 * first use, one per peer and traffic class.
 */
public final class PeerNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

  /** No node serves it, so any answer shows that the node has accepted the connection. */
  private static final Endpoint<Endpoint.Empty, Endpoint.Empty> GREET =
      new Endpoint<>(
          "peer.greet",
          1,
          Endpoint.Empty.class,
          Endpoint.Empty.class,
          Endpoint.TrafficClass.CONTROL);

  private static final int MAX_LOGGED_REFUSAL_COUNT = 4096;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final WriteBufferWaterMark REPLY_BUFFER_BYTES =
      new WriteBufferWaterMark(4 << 20, 8 << 20);

  record Service<Q, R>(
      Endpoint<Q, R> endpoint,
      EventLoop loop,
      Endpoint.Handler<Q, R> handler,
      LongConsumer requestCounter,
      LongConsumer byteCounter) {}

  private record Route(String nodeId, Endpoint.TrafficClass trafficClass) {}

  private final String clusterId;
  private final ClusterConstants constants;
  private final PeerPolicy policy;
  private final NodeSpec self;
  private final Metrics metrics;
  private final EventLoopGroup threads;
  private final EventLoopGroup scoringThreads = NettyThreads.createGroup("peer-scoring", 1);
  private final Bootstrap bootstrap;
  private final @Nullable Supplier<SslContext> clientTls;
  private final Map<String, NodeSpec> nodes = new ConcurrentHashMap<>();
  private final Map<String, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();

  /** The last refusal that was logged, by sender. */
  private final Map<String, String> loggedRefusals = new ConcurrentHashMap<>();

  /** Listens on the node's peer port, and serves every node of the cluster. */
  public PeerNetwork(
      ClusterSpec cluster, NodeSpec self, @Nullable NodeTls tls, int threadCount, Metrics metrics)
      throws IOException {
    this(cluster, self, tls, threadCount, metrics, PeerPolicy.OPEN);
  }

  /** Listens on the peer port, at the host of {@code self}, which peers may know by another. */
  public PeerNetwork(
      ClusterSpec cluster,
      NodeSpec self,
      @Nullable NodeTls tls,
      int threadCount,
      Metrics metrics,
      PeerPolicy policy)
      throws IOException {
    this.policy = policy;
    constants = ClusterConstants.compute(cluster);
    this.clusterId = cluster.clusterId();
    this.self = self;
    this.metrics = metrics;
    cluster.initialNodes().forEach(node -> nodes.put(node.id(), node));
    threads = NettyThreads.createGroup("peer", threadCount);
    bootstrap =
        new Bootstrap()
            .channel(NettyThreads.getChannelType())
            .resolver(new BackgroundResolvers(InetAddress::getByName))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(ChannelOption.SO_REUSEADDR, true);
    clientTls =
        tls == null
            ? null
            : tls.deriveValue(
                credentials ->
                    SslContextBuilder.forClient()
                        .keyManager(credentials.key(), credentials.chain())
                        .trustManager(tls.createPeerTrustManager(credentials))
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build());
    listen(
        tls == null
            ? null
            : tls.deriveValue(
                credentials ->
                    SslContextBuilder.forServer(credentials.key(), credentials.chain())
                        .trustManager(tls.createPeerTrustManager(credentials))
                        .clientAuth(ClientAuth.REQUIRE)
                        .build()));
  }

  private void listen(@Nullable Supplier<SslContext> serverTls) throws IOException {
    Throwable failure =
        new ServerBootstrap()
            .group(threads)
            .channel(NettyThreads.getServerChannelType())
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, REPLY_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (serverTls != null) {
                      channel.pipeline().addLast(serverTls.get().newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            Frames.createDecoder(),
                            new InboundConnection(PeerNetwork.this, channel));
                  }
                })
            .bind(self.host(), self.getPeerPort())
            .awaitUninterruptibly()
            .cause();
    if (failure != null) {
      close();
      throw new IOException(
          "cannot listen on "
              + self.host()
              + ":"
              + self.getPeerPort()
              + ": "
              + failure.getMessage(),
          failure);
    }
  }

  /** Returns the thread of every connection of {@link Endpoint.TrafficClass#SCORING}. */
  public io.netty.channel.EventLoop getScoringThread() {
    return scoringThreads.next();
  }

  @Override
  public <Q, R> void serve(
      Endpoint<Q, R> endpoint, EventLoop loop, Endpoint.Handler<Q, R> handler) {
    if (loop instanceof NettyLoop) {
      // Appends wait for this loop, and some messages are first sent when a peer fails or returns.
      Stream.of(endpoint.requestType(), endpoint.replyType(), Frames.Failure.class)
          .forEach(Codec::prepareType);
    }
    services.put(
        endpoint.name(),
        new Service<>(
            endpoint,
            loop,
            handler,
            metrics.addCounter(
                "peer_requests_total",
                "Requests received from other nodes.",
                "endpoint",
                endpoint.name()),
            metrics.addCounter(
                "peer_bytes_total",
                "Bytes of those requests and their replies.",
                "endpoint",
                endpoint.name())));
  }

  @Override
  public synchronized int getGeneration(String nodeId) {
    NodeSpec node = nodes.get(nodeId);
    return node == null ? 0 : node.generation();
  }

  @Override
  public synchronized void addNode(NodeSpec node) {
    NodeSpec known = nodes.getOrDefault(node.id(), node);
    if (node.generation() >= known.generation()) {
      nodes.put(node.id(), node);
    }
    if (node.generation() > known.generation()) {
      for (Endpoint.TrafficClass trafficClass : Endpoint.TrafficClass.values()) {
        // Unlike a look-up, this waits for a connection that is being opened.
        connections.compute(
            new Route(node.id(), trafficClass),
            (_, connection) -> {
              if (connection != null) {
                connection.close();
              }
              return null;
            });
      }
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String nodeId, Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
    PendingCall<R> call = new PendingCall<>(endpoint.replyType(), replyLoop);
    try {
      if (nodeId.equals(self.id())) {
        callSelf(endpoint, request, timeoutMillis, call);
      } else {
        getConnection(new Route(nodeId, endpoint.trafficClass()))
            .send(endpoint, request, timeoutMillis, call);
      }
    } catch (ServiceException e) {
      call.fail(e);
    }
    return call.getResult();
  }

  @SuppressWarnings("unchecked")
  private <Q, R> void callSelf(
      Endpoint<Q, R> endpoint, Q request, long timeoutMillis, PendingCall<R> call) {
    Service<Q, R> service = (Service<Q, R>) getService(endpoint.name(), endpoint.formatVersion());
    call.startTimeout(timeoutMillis, endpoint.name(), self.id(), () -> {});
    service.loop.serve(
        () -> service.handler.handle(self.id(), request), call::complete, call::fail);
  }

  private OutboundConnection getConnection(Route route) {
    OutboundConnection connection = connections.get(route);
    if (connection != null && !connection.isReplaceable()) {
      return connection;
    }
    return connections.compute(
        route,
        (key, current) -> current != null && !current.isReplaceable() ? current : connect(route));
  }

  private OutboundConnection connect(Route route) {
    NodeSpec peer = nodes.get(route.nodeId);
    if (peer == null || peer.generation() != policy.getGeneration(peer.id())) {
      throw ServiceException.unavailable(
          "the address of node " + route.nodeId + " is not known yet");
    }
    return new OutboundConnection(
        bootstrap.clone(
            route.trafficClass == Endpoint.TrafficClass.SCORING ? scoringThreads : threads),
        peer,
        new Frames.Hello(
            getProtocolVersions().min(),
            getProtocolVersions().max(),
            clusterId,
            self.id(),
            peer.id(),
            route.trafficClass,
            constants,
            self.generation(),
            peer.generation()),
        clientTls == null ? null : clientTls.get(),
        policy,
        MAX_BUFFERED_BYTES);
  }

  /**
   * Contacts a node, so that the policy learns its answer. A node that is down, or does not answer
   * within {@code timeoutMillis}, gives false.
   */
  public CompletableFuture<Boolean> runsOtherRelease(
      String nodeId, long timeoutMillis, EventLoop replyLoop) {
    if (nodeId.equals(self.id())) {
      return CompletableFuture.completedFuture(false);
    }
    OutboundConnection connection = connect(new Route(nodeId, GREET.trafficClass()));
    PendingCall<Endpoint.Empty> call = new PendingCall<>(GREET.replyType(), replyLoop);
    connection.send(GREET, Endpoint.Empty.INSTANCE, timeoutMillis, call);
    return call.getResult()
        .handle(
            (_, _) -> {
              connection.close();
              return connection.hasOtherProtocolVersion();
            });
  }

  Service<?, ?> getService(String name, int formatVersion) {
    Service<?, ?> service = services.get(name);
    if (service == null || service.endpoint.formatVersion() != formatVersion) {
      throw ServiceException.unavailable(
          "node " + self.id() + " does not serve " + name + " in format version " + formatVersion);
    }
    return service;
  }

  /**
   * Returns the sender's id, or throws the {@link ServiceException} that the sender gets.
   *
   * @param certificate the sender's; null without TLS
   */
  String checkHello(Frames.Hello hello, @Nullable X509Certificate certificate) {
    String certifiedId = certificate == null ? null : NodeCertificates.getNodeId(certificate);
    String senderId = Objects.requireNonNull(hello.senderId(), "senderId");
    ProtocolVersions offered =
        new ProtocolVersions(
            hello.protocolVersion(), Math.max(hello.protocolVersion(), hello.maxProtocolVersion()));
    if (!clusterId.equals(hello.clusterId())
        || !self.id().equals(hello.receiverId())
        || hello.receiverGeneration() != self.generation()) {
      throw refuseSender(
          senderId,
          ErrorCode.UNAVAILABLE,
          "node "
              + senderId
              + " expects another cluster or another node at the address of "
              + self.id());
    } else if (certifiedId != null && !certifiedId.equals(senderId)) {
      throw refuseSender(
          certifiedId,
          ErrorCode.UNAVAILABLE,
          "node " + senderId + " has a certificate whose common name is " + certifiedId);
    } else if (certificate != null
        && NodeCertificates.getGeneration(certificate) != hello.senderGeneration()) {
      throw refuseSender(
          senderId,
          ErrorCode.UNAVAILABLE,
          "node %s has generation %d, but a certificate of generation %d"
              .formatted(
                  senderId, hello.senderGeneration(), NodeCertificates.getGeneration(certificate)));
    } else if (!offered.overlapsRange(getProtocolVersions()) || hello.constants() == null) {
      throw refuseSender(
          senderId,
          ErrorCode.CONFLICT,
          "node %s has peer protocol version %s, and node %s has %s; every node must run a release that supports the version of the cluster"
              .formatted(senderId, offered, self.id(), getProtocolVersions()));
    }
    List<String> fields = constants.listDifferences(hello.constants());
    if (!fields.isEmpty()) {
      throw refuseSender(
          senderId,
          ErrorCode.CONFLICT,
          "%s differs between the identity.json of node %s and that of node %s"
              .formatted(String.join(", ", fields), senderId, self.id()));
    }
    return senderId;
  }

  ProtocolVersions getProtocolVersions() {
    return policy.getProtocolVersions();
  }

  MetadataHistory getHistory() {
    return policy.getHistory();
  }

  void checkSender(String senderId, int generation, MetadataHistory history) {
    int expectedGeneration = policy.getGeneration(senderId);
    if (generation < expectedGeneration) {
      throw new ServiceException(ErrorCode.FORBIDDEN, PeerPolicy.describeReplacement(senderId));
    } else if (generation > expectedGeneration) {
      throw ServiceException.unavailable(
          "node " + self.id() + " does not know of the replacement of node " + senderId + " yet");
    }
    policy.checkHistory(senderId, history);
    policy.checkSender(senderId);
  }

  /** A refused node connects again many times a second, so each reason is logged once. */
  private ServiceException refuseSender(String senderId, ErrorCode code, String reason) {
    if (loggedRefusals.size() < MAX_LOGGED_REFUSAL_COUNT
        && !reason.equals(loggedRefusals.put(senderId, reason))) {
      LOG.error("refusing a peer: {}", reason);
    }
    return new ServiceException(code, reason);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    scoringThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
