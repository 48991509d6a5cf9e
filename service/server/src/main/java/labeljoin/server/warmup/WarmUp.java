package labeljoin.server.warmup;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.util.ByteProcessor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import labeljoin.core.log.LogWriter;
import labeljoin.scoring.ScoringService;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.connection.ServerResources;
import labeljoin.server.grpc.GrpcApi;
import labeljoin.server.http.HttpApi;
import labeljoin.server.security.Authorizer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs generated requests through both protocols until the JIT compiler has seen the scoring path.
 * A cold JVM under full load misses the latency bound for seconds.
 *
 * <p>The servers are the real ones, on in-process channels that nothing else can reach, and with a
 * {@link ScoringService#createDryRun dry run} that logs nothing.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** The optimizing compiler takes a method after about 15,000 calls. */
  private static final int ROUND_COUNT = 6000;

  private static final Duration MAX_DURATION = Duration.ofSeconds(3);

  /** The first compiler takes a method after 200 calls. A slow machine gets more time for these. */
  private static final int MIN_ROUND_COUNT = 400;

  private static final Duration MAX_EXTENDED_DURATION = Duration.ofSeconds(6);
  private static final Duration MAX_LOG_DURATION = Duration.ofSeconds(1);
  private static final long LOG_POLL_MILLIS = 20;
  private static final int SAMPLE_COUNT = 32;
  private static final int HTTP_PIPELINE_DEPTH = 4;
  private static final int GRPC_DEPTH = 4;
  private static final int MAX_BATCH_ROW_COUNT = 24;

  /** The encoded requests that are outstanding together. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Round(byte[] http, List<byte[]> calls, List<byte[]> batches, int requestCount) {}

  private final ScorerApi api;
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("warm-up", true), LocalIoHandler.newFactory());
  private final ServerResources resources =
      new ServerResources(thread, new PrometheusRegistry(), null, Authorizer.DISABLED, "localhost");
  private final BatchScorers batchScorers;
  private final Semaphore replies = new Semaphore(0);
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

  private WarmUp(ScorerApi api) {
    this.api = api;
    batchScorers = new BatchScorers(api.scoring.createDryRun(), thread);
  }

  /** Blocks for a bounded time, and returns the number of requests that were answered. */
  public static int run(ScorerApi api) throws InterruptedException {
    WarmUp warmUp = new WarmUp(api);
    try {
      return warmUp.sendRequests();
    } finally {
      warmUp.closeActions.forEach(Runnable::run);
      warmUp.thread.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Waits until the log is writable, which readiness requires anyway, and then runs its append path
   * on this node and its peers. The first append would otherwise take a request 100 ms.
   */
  public static void exerciseLog(LogWriter log) throws InterruptedException {
    while (!log.isWritable()) {
      Thread.sleep(LOG_POLL_MILLIS);
    }
    long deadlineNanos = System.nanoTime() + MAX_LOG_DURATION.toNanos();
    try {
      for (int round = 0; round < MIN_ROUND_COUNT; round++) {
        log.appendNoOp().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (ExecutionException | TimeoutException e) {
      LOGGER.debug("the warm-up of the log ended early", e);
    }
  }

  private static boolean isRoundDue(int round, long elapsedNanos) {
    Duration limit = round < MIN_ROUND_COUNT ? MAX_EXTENDED_DURATION : MAX_DURATION;
    return round < ROUND_COUNT && elapsedNanos < limit.toNanos();
  }

  private int sendRequests() throws InterruptedException {
    long startNanos = System.nanoTime();
    SamplePayments samples =
        new SamplePayments(
            api.services.state().getSchema(), api.services.context().getClusterClock());
    List<Round> rounds =
        IntStream.range(0, SAMPLE_COUNT).mapToObj(index -> createRound(samples, index)).toList();
    SocketAddress httpAddress = startHttpServer();
    SocketAddress grpcAddress = startGrpcServer();
    long connectedNanos = System.nanoTime();
    int requestCount = 0;
    int roundCount = 0;
    boolean isAnswered = true;
    // Connections come and go, so that compiled code is not discarded when the first real ones do.
    while (isAnswered && isRoundDue(roundCount, System.nanoTime() - connectedNanos)) {
      WarmUpGrpcClient client = new WarmUpGrpcClient(replies::release);
      Channel http = connect(httpAddress, new HttpReplyCounter());
      Channel grpc = connect(grpcAddress, client);
      for (int index = 0; index < SAMPLE_COUNT && isAnswered; index++, roundCount++) {
        Round round = rounds.get(index);
        thread.execute(() -> writeRound(round, http, grpc, client));
        isAnswered =
            replies.tryAcquire(
                HTTP_PIPELINE_DEPTH + round.calls().size() + round.batches().size(),
                MAX_EXTENDED_DURATION.toMillis(),
                TimeUnit.MILLISECONDS);
        requestCount += isAnswered ? round.requestCount() : 0;
      }
      http.close();
      grpc.close();
    }
    if (!isAnswered) {
      LOGGER.warn("round {} of the warm-up was not answered with scores", roundCount);
    }
    LOGGER.info(
        "warmed up on {} requests in {} ms",
        requestCount,
        (System.nanoTime() - startNanos) / 1_000_000);
    return requestCount;
  }

  /** Most batches have one row, as those of a gateway do. */
  private static Round createRound(SamplePayments samples, int index) {
    int rowCount = 1 + index % MAX_BATCH_ROW_COUNT;
    List<byte[]> calls = new ArrayList<>();
    List<byte[]> batches = new ArrayList<>();
    for (int count = 0; count < GRPC_DEPTH; count++) {
      calls.add(WarmUpGrpcClient.encodeMessage(samples.createPayment()));
      batches.add(WarmUpGrpcClient.encodeMessage(samples.createBatch(count == 0 ? rowCount : 1)));
    }
    return new Round(
        samples.createHttpRequests(HTTP_PIPELINE_DEPTH),
        calls,
        batches,
        HTTP_PIPELINE_DEPTH + 2 * GRPC_DEPTH - 1 + rowCount);
  }

  private static void writeRound(Round round, Channel http, Channel grpc, WarmUpGrpcClient client) {
    http.writeAndFlush(http.alloc().directBuffer(round.http().length).writeBytes(round.http()));
    round.calls().forEach(client::writeCall);
    round.batches().forEach(client::writeBatch);
    grpc.flush();
  }

  private SocketAddress startHttpServer() throws InterruptedException {
    Channel server =
        new ServerBootstrap()
            .group(thread)
            .channel(LocalServerChannel.class)
            .childHandler(HttpApi.createForWarmUp(api.services.context(), batchScorers, resources))
            .bind(LocalAddress.ANY)
            .sync()
            .channel();
    closeActions.push(server::close);
    return server.localAddress();
  }

  private SocketAddress startGrpcServer() {
    LocalAddress address = new LocalAddress(WarmUp.class);
    GrpcApi server =
        GrpcApi.start(
            api,
            batchScorers,
            resources,
            LocalServerChannel.class,
            address,
            HttpApi.DEFAULT_REQUEST_TIMEOUT,
            thread);
    closeActions.push(server::close);
    return address;
  }

  private Channel connect(SocketAddress address, ChannelHandler handler)
      throws InterruptedException {
    return new Bootstrap()
        .group(thread)
        .channel(LocalChannel.class)
        .handler(handler)
        .connect(address)
        .sync()
        .channel();
  }

  /** Counts scores by the last bytes of their bodies, which no error has. */
  private final class HttpReplyCounter extends ChannelInboundHandlerAdapter
      implements ByteProcessor {
    private byte previous;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ((ByteBuf) message).forEachByte(this);
      ((ByteBuf) message).release();
    }

    @Override
    public boolean process(byte value) {
      if (value == '}' && previous >= '0' && previous <= '9') {
        replies.release();
      }
      previous = value;
      return true;
    }
  }
}
