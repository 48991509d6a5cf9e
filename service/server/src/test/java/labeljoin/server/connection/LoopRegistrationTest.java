package labeljoin.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import labeljoin.server.runtime.NettyThreads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopRegistrationTest {
  /** Records whether {@code onMoved} preceded the first input. */
  private static final class RecordingHandler extends ChannelInboundHandlerAdapter
      implements LoopBinding.Handler {
    final CompletableFuture<Boolean> hasMovedAtFirstInput = new CompletableFuture<>();
    private final Channel channel;
    private volatile boolean hasMoved;

    RecordingHandler(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ReferenceCountUtil.release(message);
      hasMovedAtFirstInput.complete(hasMoved);
    }

    @Override
    public boolean isQuiescent() {
      return true;
    }

    @Override
    public void onMoved() {
      hasMoved = true;
    }

    @Override
    public void resumeReading() {
      channel.config().setAutoRead(true);
    }

    @Override
    public void drain() {}

    @Override
    public void checkTimeouts() {}
  }

  /**
   * Netty reads a half-closed socket even while reading is off. The old loop's thread is blocked
   * after it has requested the registration, as if the new loop's thread had preempted it.
   */
  @Test
  void bindsTheHandlerToTheNewLoopBeforeThatLoopReads() throws Exception {
    EventLoopGroup source = NettyThreads.createGroup("test-source", 1);
    EventLoopGroup target = NettyThreads.createGroup("test-target", 1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(source)
              .channel(NettyThreads.getChannelType())
              .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      RecordingHandler handler = new RecordingHandler(channel);
      channel.pipeline().addLast(handler);
      LoopBinding binding =
          source
              .submit(
                  () ->
                      new LoopBinding(
                          channel, handler, new ConnectionBalancer(source), Long.MAX_VALUE))
              .get();
      source.submit(() -> binding.start(TimeUnit.HOURS.toNanos(1))).sync();
      try (Socket peer = server.accept()) {
        EventLoop preemptingLoop =
            Reflection.newProxy(
                EventLoop.class,
                (_, method, arguments) -> {
                  Object result = method.invoke(target.next(), arguments);
                  if (method.getName().equals("register")) {
                    peer.getOutputStream().write(1);
                    peer.shutdownOutput();
                    handler.hasMovedAtFirstInput.get(1, TimeUnit.MINUTES);
                  }
                  return result;
                });

        binding.moveTo(preemptingLoop, /* isUrgent= */ true).get();

        assertThat(handler.hasMovedAtFirstInput.get()).isTrue();
      }
    } finally {
      source.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      target.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
