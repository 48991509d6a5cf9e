package labeljoin.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoopBindingTest {
  /** More than the first read takes, and less than a socket's receive buffer. */
  private static final int INPUT_BYTES = 24 << 10;

  /** A busy loop polls once in each tick, so one read for each poll would cap the throughput. */
  @Test
  @Timeout(60)
  void onePollReadsMoreThanOneBuffer() throws Exception {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel client = SocketChannel.open(listener.getLocalAddress());
        SocketChannel accepted = listener.accept()) {
      client.write(ByteBuffer.allocate(INPUT_BYTES));
      while (accepted.socket().getInputStream().available() < INPUT_BYTES) {
        Thread.sleep(1);
      }
      FirstPoll poll = new FirstPoll(new ConnectionBalancer(group));
      Channel channel = new NioSocketChannel(accepted);
      channel.pipeline().addLast(poll);
      group.register(channel).sync();
      assertThat(poll.result.get()).isEqualTo(INPUT_BYTES);
    } finally {
      group.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  private static final class FirstPoll extends ChannelInboundHandlerAdapter
      implements LoopBinding.Handler {
    final CompletableFuture<Integer> result = new CompletableFuture<>();
    private final ConnectionBalancer balancer;
    private int byteCount;

    FirstPoll(ConnectionBalancer balancer) {
      this.balancer = balancer;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      var _ = new LoopBinding(context.channel(), this, balancer, Long.MAX_VALUE);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf buffer = (ByteBuf) message;
      byteCount += buffer.readableBytes();
      buffer.release();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      result.complete(byteCount);
    }

    @Override
    public boolean isQuiescent() {
      return true;
    }

    @Override
    public void onMoved() {}

    @Override
    public void resumeReading() {}

    @Override
    public void drain() {}

    @Override
    public void checkTimeouts() {}
  }
}
