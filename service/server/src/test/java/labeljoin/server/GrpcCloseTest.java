package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import labeljoin.server.api.BatchScorers;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.grpc.GrpcApi;
import labeljoin.server.runtime.NettyThreads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GrpcCloseTest {
  private final AtomicInteger lateTaskCount = new AtomicInteger();
  private volatile boolean isClosed;

  /** The owner shuts the workers down next, and they would then reject a call's cancellation. */
  @Test
  void cancelsOpenCallsBeforeCloseReturns() throws Exception {
    try (FakeScorer scorer = new FakeScorer()) {
      int port = FakeScorer.createSpec().getGrpcPort();
      ScorerApi api = new ScorerApi(scorer.services, false);
      GrpcApi server =
          GrpcApi.start(
              api,
              new BatchScorers(api.scoring, scorer.thread),
              scorer.resources,
              NettyThreads.getServerChannelType(),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              Duration.ofSeconds(30),
              this::startWorker);
      ManagedChannel channel =
          Grpc.newChannelBuilderForAddress("127.0.0.1", port, InsecureChannelCredentials.create())
              .build();
      try {
        var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        call.write(ServerReflectionRequest.newBuilder().setListServices("").build());
        call.read();
        delayTasksUntilClosed(scorer.thread);

        server.close();
        isClosed = true;

        // The second task follows any that the loop has queued while it closed the channel.
        scorer.thread.submit(() -> {}).sync();
        scorer.thread.submit(() -> {}).sync();
        assertThat(lateTaskCount).hasValue(0);
      } finally {
        isClosed = true;
        channel.shutdownNow();
      }
    }
  }

  private void startWorker(Runnable task) {
    if (isClosed) {
      lateTaskCount.incrementAndGet();
    }
    Thread.startVirtualThread(task);
  }

  /** Keeps a slow task in the loop's queue, as a busy loop has. */
  private void delayTasksUntilClosed(EventLoopGroup loop) {
    if (!isClosed) {
      loop.execute(
          () -> {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            delayTasksUntilClosed(loop);
          });
    }
  }
}
