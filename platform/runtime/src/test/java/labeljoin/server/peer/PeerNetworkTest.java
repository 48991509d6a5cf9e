package labeljoin.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.ClusterConstants;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.ByteSlices;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.runtime.Endpoint;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.server.runtime.NettyThreads;
import labeljoin.server.runtime.ThreadLoop;
import labeljoin.testkit.Fuzzer;
import labeljoin.testkit.InMemoryMetrics;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

public class PeerNetworkTest {
  private static final long TIMEOUT_MILLIS = 30_000;

  record Payload(byte[] bytes) {}

  public record BorrowedPayload(ByteSlices bytes) implements PackedMessage.Borrowing {
    public static BorrowedPayload readFrom(DataInput input) throws IOException {
      return new BorrowedPayload(ByteSlices.readFrom(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      bytes.writeTo(output);
    }

    @Override
    public int estimateSize() {
      return bytes.getLength();
    }
  }

  private static final Endpoint<Payload, Payload> ECHO =
      new Endpoint<>("test.echo", 1, Payload.class, Payload.class, Endpoint.TrafficClass.BULK);
  private static final Payload SMALL = new Payload(new byte[] {1});

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ThreadLoop clientLoop = new ThreadLoop("client", false, failures::add);
  private final ThreadLoop serverLoop = new ThreadLoop("server", true, failures::add);
  private final List<PeerNetwork> networks = new ArrayList<>();
  private final List<NodeSpec> nodes = List.of(createNode("n1"), createNode("n2"));

  @AfterEach
  void close() {
    networks.forEach(PeerNetwork::close);
    clientLoop.close();
    serverLoop.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheOrderAndContentOfSmallAndLargeRequests(Endpoint.TrafficClass trafficClass)
      throws IOException {
    Endpoint<Payload, Payload> echo =
        new Endpoint<>("test.echo", 1, Payload.class, Payload.class, trafficClass);
    List<Integer> receivedLengths = new CopyOnWriteArrayList<>();
    start("a", 1)
        .serve(
            echo,
            serverLoop,
            (sender, request) -> {
              receivedLengths.add(request.bytes().length);
              return CompletableFuture.completedFuture(request);
            });
    PeerNetwork client = start("a", 0);
    List<Integer> lengths = List.of(0, 1, 12_000_000, 70_000, 3, 9_000_000, 5);
    Map<Payload, CompletableFuture<Payload>> replies = new LinkedHashMap<>();
    for (int length : lengths) {
      Payload request = new Payload(new byte[length]);
      new SplittableRandom(length).nextBytes(request.bytes());
      replies.put(request, client.call("n2", echo, request, TIMEOUT_MILLIS, clientLoop));
    }
    replies.forEach(
        (request, reply) ->
            assertThat(Arrays.mismatch(reply.join().bytes(), request.bytes())).isEqualTo(-1));
    assertThat(receivedLengths).isEqualTo(lengths);
  }

  /** The handlers complete after the last request has arrived, and every second one fails. */
  @Test
  void keepsBorrowedBytesUntilTheirHandlerCompletes() throws IOException {
    Endpoint<BorrowedPayload, Payload> endpoint =
        new Endpoint<>("test.borrow", 1, BorrowedPayload.class, Payload.class, ECHO.trafficClass());
    CompletableFuture<Boolean> allArrived = new CompletableFuture<>();
    PeerNetwork server = start("a", 1);
    server.serve(ECHO, serverLoop, (_, request) -> CompletableFuture.completedFuture(request));
    server.serve(
        endpoint,
        serverLoop,
        (_, request) ->
            allArrived.thenApply(
                _ -> {
                  if (request.bytes().getLength() % 2 == 1) {
                    throw ServiceException.unavailable("odd length");
                  }
                  return new Payload(request.bytes().toByteArray());
                }));
    PeerNetwork client = start("a", 0);
    SplittableRandom random = new SplittableRandom(1);
    Map<Payload, CompletableFuture<Payload>> replies = new LinkedHashMap<>();
    for (int index = 0; index < 100; index++) {
      byte[] bytes = new byte[2 * random.nextInt(1 << random.nextInt(18)) + index % 2];
      random.nextBytes(bytes);
      BorrowedPayload request = new BorrowedPayload(ByteSlices.wrapArray(bytes));
      replies.put(
          new Payload(bytes), client.call("n2", endpoint, request, TIMEOUT_MILLIS, clientLoop));
    }
    client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join();

    allArrived.complete(true);

    replies.forEach(
        (request, reply) -> {
          if (request.bytes().length % 2 == 1) {
            assertFails(reply, ErrorCode.UNAVAILABLE, "odd length");
          } else {
            assertThat(Arrays.mismatch(reply.join().bytes(), request.bytes())).isEqualTo(-1);
          }
        });
  }

  /**
   * {@link labeljoin.testkit.BufferLeakCheck} fails if the request or the reply keeps its buffer.
   */
  @Test
  void releasesTheMessagesOfALoopThatHasEnded() throws IOException {
    ThreadLoop endedLoop = new ThreadLoop("ended", false, failures::add);
    endedLoop.close();
    Endpoint<Payload, Payload> dropped =
        new Endpoint<>("test.dropped", 1, Payload.class, Payload.class, ECHO.trafficClass());
    PeerNetwork server = start("a", 1);
    server.serve(ECHO, serverLoop, (_, request) -> CompletableFuture.completedFuture(request));
    server.serve(dropped, endedLoop, (_, request) -> CompletableFuture.completedFuture(request));
    PeerNetwork client = start("a", 0);

    List<CompletableFuture<Payload>> droppedCalls =
        List.of(
            client.call("n2", dropped, SMALL, TIMEOUT_MILLIS, clientLoop),
            client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, endedLoop));
    client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join();

    assertThat(droppedCalls).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void passesOnTheHandlersErrorAndRefusesAnotherFormatVersion() throws IOException {
    start("a", 1)
        .serve(
            ECHO,
            serverLoop,
            (sender, request) -> {
              throw new ServiceException(ErrorCode.EXPIRED, "expired for " + sender);
            });
    PeerNetwork client = start("a", 0);
    assertFails(
        client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop),
        ErrorCode.EXPIRED,
        "expired for n1");
    Endpoint<Payload, Payload> newer =
        new Endpoint<>(ECHO.name(), 2, Payload.class, Payload.class, ECHO.trafficClass());
    assertFails(
        client.call("n2", newer, SMALL, TIMEOUT_MILLIS, clientLoop),
        ErrorCode.UNAVAILABLE,
        "format version 2");
  }

  @Test
  void failsOnATimeoutAndOnALostConnection() throws IOException {
    PeerNetwork server = start("a", 1);
    server.serve(ECHO, serverLoop, (sender, request) -> new CompletableFuture<>());
    PeerNetwork client = start("a", 0);
    CompletableFuture<Payload> open = client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop);
    assertFails(
        client.call("n2", ECHO, SMALL, 100, clientLoop), ErrorCode.UNAVAILABLE, "timed out");
    server.close();
    assertFails(open, ErrorCode.UNAVAILABLE, "no connection");
  }

  @Test
  void refusesAnOversizedReplyAndKeepsServing() throws IOException {
    start("a", 1)
        .serve(
            ECHO,
            serverLoop,
            (sender, request) ->
                CompletableFuture.completedFuture(new Payload(new byte[request.bytes()[0] << 20])));
    PeerNetwork client = start("a", 0);
    assertFails(
        client.call("n2", ECHO, new Payload(new byte[] {65}), TIMEOUT_MILLIS, clientLoop),
        ErrorCode.TOO_LARGE,
        "exceeds");
    assertThat(client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join().bytes().length)
        .isEqualTo(1 << 20);
  }

  @Test
  void resolvesAHostNameWithoutBlockingTheEventLoop() throws Exception {
    EventLoopGroup thread = NettyThreads.createGroup("test", 1);
    CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    try (BackgroundResolvers resolvers = new BackgroundResolvers(_ -> answer.join())) {
      var resolver = resolvers.getResolver(thread.next());
      var address =
          thread
              .submit(() -> resolver.resolve(InetSocketAddress.createUnresolved("slow", 1)))
              .get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      assertThat(address.isDone()).isFalse();
      answer.complete(InetAddress.getLoopbackAddress());
      assertThat(address.get())
          .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
    } finally {
      thread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  @Test
  void connectsToAHostName() throws IOException {
    start("a", 1)
        .serve(ECHO, serverLoop, (sender, request) -> CompletableFuture.completedFuture(request));
    PeerNetwork client = start("a", 0);
    client.addNode(new NodeSpec("n2", "n2", List.of(), "localhost", nodes.get(1).getHttpPort()));
    assertThat(client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join().bytes())
        .isEqualTo(SMALL.bytes());
  }

  @Test
  void deliversNoDamagedFrame() {
    ByteBuf encoded = Frames.encodeRequest(7, ECHO, new Payload(new byte[40]));
    byte[] frame = ByteBufUtil.getBytes(encoded);
    encoded.release();
    byte[] content = Arrays.copyOfRange(frame, Integer.BYTES, frame.length - Integer.BYTES);
    assertThat(decodeFrames(frame)).containsExactly(content);
    double refusedShare =
        new Fuzzer(List.of(frame))
            .checkInputs(
                5000,
                DecoderException.class,
                input ->
                    assertThat(decodeFrames(input))
                        .allSatisfy(decoded -> assertThat(decoded).isEqualTo(content)));
    assertThat(refusedShare).isGreaterThan(0.3);
  }

  /** Passes {@code input} to the decoder in two reads. */
  private static List<byte[]> decodeFrames(byte[] input) {
    EmbeddedChannel channel = new EmbeddedChannel(Frames.createDecoder());
    int split = input.length / 2;
    try {
      channel.writeInbound(Unpooled.wrappedBuffer(input, 0, split));
      channel.writeInbound(Unpooled.wrappedBuffer(input, split, input.length - split));
      return channel.inboundMessages().stream()
          .map(frame -> ByteBufUtil.getBytes((ByteBuf) frame))
          .toList();
    } finally {
      channel.pipeline().removeFirst();
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void keepsAConnectionOnWhichOneReplyArrivesSlowly() throws Exception {
    NodeSpec peer = nodes.get(1);
    try (ServerSocket server =
        new ServerSocket(peer.getPeerPort(), 1, InetAddress.getByName(peer.host()))) {
      CompletableFuture<Payload> reply =
          start("a", 0).call("n2", ECHO, SMALL, 4 * TIMEOUT_MILLIS, clientLoop);
      ByteBuf frame = Frames.encode(Frames.REPLY, 1, SMALL);
      byte[] bytes = ByteBufUtil.getBytes(frame);
      frame.release();

      try (Socket socket = server.accept()) {
        socket.setTcpNoDelay(true);
        for (byte value : bytes) {
          socket.getOutputStream().write(value);
          Thread.sleep(7000 / bytes.length);
        }
        assertThat(reply.join().bytes()).isEqualTo(SMALL.bytes());
      }
    }
  }

  /** A node exits once most coordinators have refused it with {@code CONFLICT}. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, ProtocolVersions.RELEASE_0_4_1 + 1})
  void refusesAnotherProtocolVersion(int protocolVersion) throws IOException {
    start("a", 1);
    Frames.Hello hello =
        new Frames.Hello(
            protocolVersion,
            protocolVersion,
            "a",
            "n1",
            "n2",
            ECHO.trafficClass(),
            ClusterConstants.compute(createSpec("a")),
            0,
            0);

    assertThatThrownBy(() -> networks.getFirst().checkHello(hello, null))
        .hasMessageContaining("every node must run a release that supports")
        .hasMessageContaining("node n1 has peer protocol version " + protocolVersion)
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void acceptsALaterReleaseThatSupportsItsVersionToo() throws IOException {
    start("a", 1);
    Frames.Hello hello =
        new Frames.Hello(
            5,
            6,
            "a",
            "n1",
            "n2",
            ECHO.trafficClass(),
            ClusterConstants.compute(createSpec("a")),
            0,
            0);

    assertThat(networks.getFirst().checkHello(hello, null)).isEqualTo("n1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAnEarlierReleaseByItsRefusal(boolean expected) throws IOException {
    record FailureOfRelease031(ErrorCode code, String message) {}
    NodeSpec peer = nodes.get(1);
    try (ServerSocket server =
        new ServerSocket(peer.getPeerPort(), 1, InetAddress.getByName(peer.host()))) {
      ByteBuf frame =
          Frames.encode(
              Frames.FAILURE,
              Frames.CONNECTION_CALL_ID,
              expected
                  ? new FailureOfRelease031(ErrorCode.CONFLICT, "refused")
                  : new Frames.Failure(ErrorCode.CONFLICT, "refused", ProtocolVersions.SUPPORTED));
      byte[] bytes = ByteBufUtil.getBytes(frame);
      frame.release();
      CompletableFuture<String> reportedNodeId = new CompletableFuture<>();
      PeerPolicy policy =
          new PeerPolicy() {
            @Override
            public void checkSender(String nodeId) {}

            @Override
            public void onOtherRelease(String nodeId) {
              reportedNodeId.complete(nodeId);
            }
          };
      CompletableFuture<Boolean> result =
          startWithPolicy(0, policy).runsOtherRelease("n2", TIMEOUT_MILLIS, clientLoop);

      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(bytes);
        socket.getInputStream().readAllBytes();
      }
      assertThat(result.join()).isEqualTo(expected);
      assertThat(reportedNodeId.getNow(null)).isEqualTo(expected ? "n2" : null);
    }
  }

  @Test
  void refusesANodeOfAnotherCluster() throws IOException {
    start("a", 1)
        .serve(
            ECHO,
            serverLoop,
            (sender, request) -> {
              throw new AssertionError("served a node of another cluster");
            });
    assertFails(
        start("b", 0).call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop),
        ErrorCode.UNAVAILABLE,
        "no connection");
  }

  private static void assertFails(CompletableFuture<?> future, ErrorCode code, String message) {
    assertThatThrownBy(future::join)
        .cause()
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            ServiceException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  /** Each side's history is a prefix of the other's when the connection opens. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpenConnectionPassesNothingAfterAFork(boolean forksDuringCall) throws IOException {
    MetadataHistory shared = MetadataHistory.NONE.addCommit(1);
    HistoryPolicy clientPolicy = new HistoryPolicy(shared);
    HistoryPolicy serverPolicy = new HistoryPolicy(shared);
    PeerNetwork client = startWithPolicy(0, clientPolicy);
    Runnable fork =
        () -> {
          clientPolicy.history = shared.addCommit(1);
          serverPolicy.history = shared.addCommit(2);
        };
    AtomicInteger callCount = new AtomicInteger();
    startWithPolicy(1, serverPolicy)
        .serve(
            ECHO,
            serverLoop,
            (_, request) -> {
              if (callCount.incrementAndGet() == 2) {
                fork.run();
              }
              return CompletableFuture.completedFuture(request);
            });
    client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join();
    if (!forksDuringCall) {
      fork.run();
    }

    assertThatThrownBy(() -> client.call("n2", ECHO, SMALL, TIMEOUT_MILLIS, clientLoop).join())
        .hasMessageContaining("forked");
    assertThat(callCount).hasValue(forksDuringCall ? 2 : 1);
  }

  @Test
  void failsACallWhoseSocketCannotBeCreated() {
    EventLoopGroup threads = NettyThreads.createGroup("test", 1);
    ChannelFactory<Channel> failingFactory =
        () -> {
          throw new ChannelException("Too many open files");
        };
    // Netty reports the failure on this executor, so the call is sent before that.
    CompletableFuture<Void> sent = new CompletableFuture<>();
    GlobalEventExecutor.INSTANCE.execute(sent::join);
    try {
      OutboundConnection connection =
          new OutboundConnection(
              new Bootstrap().group(threads).channelFactory(failingFactory),
              nodes.get(1),
              new Frames.Hello(5, 5, "a", "n1", "n2", ECHO.trafficClass(), null, 0, 0),
              null,
              PeerPolicy.OPEN,
              1024);
      PendingCall<Payload> call = new PendingCall<>(Payload.class, clientLoop);

      connection.send(ECHO, SMALL, TIMEOUT_MILLIS, call);

      assertFails(call.getResult(), ErrorCode.UNAVAILABLE, "no connection to node n2");
    } finally {
      sent.complete(null);
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static final class HistoryPolicy implements PeerPolicy {
    volatile MetadataHistory history;

    HistoryPolicy(MetadataHistory history) {
      this.history = history;
    }

    @Override
    public void checkSender(String nodeId) {}

    @Override
    public MetadataHistory getHistory() {
      return history;
    }

    @Override
    public void checkHistory(String nodeId, MetadataHistory other) {
      if (other.conflictsWith(history)) {
        throw ServiceException.unavailable("forked");
      }
    }
  }

  private PeerNetwork startWithPolicy(int nodeIndex, PeerPolicy policy) throws IOException {
    PeerNetwork network =
        new PeerNetwork(
            createSpec("a"), nodes.get(nodeIndex), null, 1, new InMemoryMetrics(), policy);
    networks.add(network);
    return network;
  }

  private PeerNetwork start(String clusterId, int nodeIndex) throws IOException {
    PeerNetwork network =
        new PeerNetwork(
            createSpec(clusterId), nodes.get(nodeIndex), null, 1, new InMemoryMetrics());
    networks.add(network);
    return network;
  }

  private ClusterSpec createSpec(String clusterId) {
    return new ClusterSpec(clusterId, 0, 0, TestClusters.createSpec(3).config(), nodes);
  }

  private static NodeSpec createNode(String id) {
    return new NodeSpec(id, id, List.of(), "127.0.0.1", LoopbackPorts.reserveBasePort(1));
  }
}
