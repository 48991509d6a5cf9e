package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChannelFactoryTest {
  @Test
  void aThreadStopsOnlyAfterItsConnectingChannelHasTerminated() throws Exception {
    ChannelFactory channels = new ChannelFactory(false, null, null);
    EventLoopGroup thread = ChannelFactory.createThread("test");
    CompletableFuture<Boolean> connectStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> connectResumed = new CompletableFuture<>();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      ManagedChannel channel =
          channels.openChannel(
              "127.0.0.1:" + server.getLocalPort(),
              thread,
              () -> {
                connectStarted.complete(true);
                connectResumed.join();
                return new NioSocketChannel();
              });
      Thread.startVirtualThread(() -> channel.getState(/* requestConnection= */ true));
      connectStarted.get(1, TimeUnit.MINUTES);

      channels.stopThread(thread);
      boolean stoppedDuringConnect = thread.isShuttingDown();
      connectResumed.complete(true);

      assertThat(stoppedDuringConnect).isFalse();
      assertThat(thread.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
      assertThat(channel.isTerminated()).isTrue();
    }
  }
}
