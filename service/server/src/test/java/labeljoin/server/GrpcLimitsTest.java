package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabeljoinGrpc;
import labeljoin.api.v1.Payment;
import labeljoin.server.security.Authorizer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node-wide limits on gRPC messages that arrive slowly, and on connections. */
@Timeout(60)
class GrpcLimitsTest {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private FakeScorer scorer;
  private ManagedChannel channel;

  @AfterEach
  void stopScorer() {
    channel.shutdownNow();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    scorer.close();
  }

  @Test
  void boundsTheSumOfUnfinishedMessagesAndKeepsScoring() throws Exception {
    startScorer(Duration.ofSeconds(30));
    Channel first = connect();
    CompletableFuture<Status.Code> firstStatus = sendPartialMessage(first, "SendLabels", 12 << 20);
    CompletableFuture<Status.Code> secondStatus =
        sendPartialMessage(connect(), "SendLabels", 12 << 20);

    assertThat(CompletableFuture.anyOf(firstStatus, secondStatus).get())
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(scorePayment()).isEqualTo("a");

    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    FakeScorer.waitUntil("the budget is released", () -> sendLargeLabelBatch() == Status.Code.OK);
    for (int count = 0; count < 3; count++) {
      assertThat(sendLargeLabelBatch()).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void refusesASlowMessageAndReleasesItsBytes() throws Exception {
    startScorer(Duration.ofMillis(500));
    Channel connection = connect();
    CompletableFuture<Status.Code> unary = sendPartialMessage(connection, "SendLabels", 12 << 20);
    CompletableFuture<Status.Code> streaming = sendPartialMessage(connection, "ScoreBatches", 10);

    assertThat(unary.get()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(streaming.get()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    FakeScorer.waitUntil("the budget is released", () -> sendLargeLabelBatch() == Status.Code.OK);
  }

  @Test
  void closesConnectionsBeyondTheLimit() throws Exception {
    startScorer(Duration.ofSeconds(30));
    assertThat(scorePayment()).isEqualTo("a");
    for (int count = 1; count < 256; count++) {
      connect();
    }
    FakeScorer.waitUntil("a further connection is closed", () -> !isConnectionServed());
    assertThat(scorePayment()).isEqualTo("a");

    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    FakeScorer.waitUntil("connections are served again", this::isConnectionServed);
  }

  @Test
  void acceptsSmallMetadata() {
    assertThat(scoreWithMetadata(4000)).isEqualTo(Status.Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {9000, 12_000, 60_000})
  void acceptsLargeMetadata(int valueBytes) {
    assertThat(scoreWithMetadata(valueBytes)).isEqualTo(Status.Code.OK);
  }

  private Status.Code scoreWithMetadata(int valueBytes) {
    startScorer(Duration.ofSeconds(30));
    Metadata metadata = new Metadata();
    metadata.put(
        Metadata.Key.of("x-trace", Metadata.ASCII_STRING_MARSHALLER), "x".repeat(valueBytes));
    try {
      LabeljoinGrpc.newBlockingStub(channel)
          .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(metadata))
          .score(
              Payment.newBuilder()
                  .setRequestId("a")
                  .setMerchantId("m")
                  .setEventTimeMs(System.currentTimeMillis())
                  .build());
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  private void startScorer(Duration requestTimeout) {
    scorer = new FakeScorer(FakeScorer.createSpec(), Authorizer.DISABLED, requestTimeout);
    channel =
        Grpc.newChannelBuilder(scorer.getGrpcAddress(), InsecureChannelCredentials.create())
            .build();
  }

  /** A server opens each connection with its HTTP/2 settings. */
  private boolean isConnectionServed() {
    try (Socket socket = new Socket(scorer.self.host(), scorer.self.getGrpcPort())) {
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String scorePayment() {
    Payment payment =
        Payment.newBuilder()
            .setRequestId("a")
            .setMerchantId("m")
            .setEventTimeMs(System.currentTimeMillis())
            .build();
    return LabeljoinGrpc.newBlockingStub(channel).score(payment).getRequestId();
  }

  /** Sends a valid batch that an unknown field pads to 12 MiB. */
  private Status.Code sendLargeLabelBatch() {
    var padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[12 << 20]))
            .build();
    try {
      LabeljoinGrpc.newBlockingStub(channel)
          .sendLabels(
              LabelBatch.newBuilder()
                  .setSource("issuer")
                  .setUnknownFields(UnknownFieldSet.newBuilder().addField(1000, padding).build())
                  .build());
      return Status.Code.OK;
    } catch (StatusRuntimeException refusal) {
      return refusal.getStatus().getCode();
    }
  }

  private Channel connect() throws InterruptedException {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel connection) {
                connection
                    .pipeline()
                    .addLast(
                        Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(),
                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
              }
            })
        .connect(scorer.self.host(), scorer.self.getGrpcPort())
        .sync()
        .channel();
  }

  /**
   * Announces a message of the maximum size, sends {@code byteCount} bytes of it, and returns the
   * call's status.
   */
  private static CompletableFuture<Status.Code> sendPartialMessage(
      Channel connection, String method, int byteCount) throws Exception {
    CompletableFuture<Status.Code> status = new CompletableFuture<>();
    Channel stream =
        new Http2StreamChannelBootstrap(connection)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void channelRead(ChannelHandlerContext context, Object frame) {
                    if (frame instanceof Http2HeadersFrame trailers && trailers.isEndStream()) {
                      status.complete(
                          Status.fromCodeValue(trailers.headers().getInt("grpc-status")).getCode());
                    }
                    ReferenceCountUtil.release(frame);
                  }
                })
            .open()
            .get();
    stream.write(
        new DefaultHttp2HeadersFrame(
            new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path("/" + LabeljoinGrpc.SERVICE_NAME + "/" + method)
                .set("content-type", "application/grpc")
                .set("te", "trailers")));
    stream.writeAndFlush(
        new DefaultHttp2DataFrame(
            Unpooled.buffer().writeByte(0).writeInt(MAX_MESSAGE_BYTES).writeZero(byteCount)));
    return status;
  }
}
