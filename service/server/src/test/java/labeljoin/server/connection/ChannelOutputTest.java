package labeljoin.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import labeljoin.server.runtime.NettyThreads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ChannelOutputTest {
  /** The small socket buffers fill repeatedly, so that some sends take only a part. */
  @Test
  void keepsTheOrderOfBytesWhileTheSocketFillsAndDrains() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    EventLoopGroup group = NettyThreads.createGroup("test-output", 1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setReceiveBufferSize(32 << 10);
      Channel channel =
          new Bootstrap()
              .group(group)
              .channel(NettyThreads.getChannelType())
              .option(ChannelOption.SO_SNDBUF, 4096)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      ChannelOutput output =
          channel.eventLoop().submit(() -> new ChannelOutput(channel, Long.MAX_VALUE)).get();
      try (Socket peer = server.accept();
          InputStream input = peer.getInputStream()) {
        for (int round = 0; round < 8; round++) {
          byte[] expected = new byte[150_000];
          random.nextBytes(expected);
          for (int offset = 0; offset < expected.length; ) {
            int end = offset + 1 + random.nextInt(random.nextInt(20) == 0 ? 9000 : 3000);
            byte[] part = Arrays.copyOfRange(expected, offset, Math.min(end, expected.length));
            int method = random.nextInt(3);
            channel.eventLoop().submit(() -> writePart(output, method, part)).sync();
            offset = end;
          }
          assertThat(input.readNBytes(expected.length)).isEqualTo(expected);
        }
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static void writePart(ChannelOutput output, int method, byte[] part) {
    switch (method) {
      case 0 -> output.getBuffer().writeBytes(part);
      case 1 -> output.writeBytes(part, 0, part.length);
      default -> output.writeShared(part);
    }
  }
}
