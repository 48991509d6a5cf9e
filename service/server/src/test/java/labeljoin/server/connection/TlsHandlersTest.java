package labeljoin.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class TlsHandlersTest {
  @Test
  void keepsOneBufferOfARecordThatArrivesInSingleBytes() throws SSLException {
    ByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    EmbeddedChannel channel =
        new EmbeddedChannel(
            TlsHandlers.createHandler(SslContextBuilder.forClient().build(), allocator));
    List<ByteBuf> reads = new ArrayList<>();
    // The header of a handshake record of 16,128 bytes.
    reads.add(allocator.ioBuffer(16 << 10).writeBytes(new byte[] {0x16, 3, 3, 0x3f, 0}));
    while (reads.size() < 100) {
      reads.add(allocator.ioBuffer(16 << 10).writeByte(1));
    }

    reads.forEach(channel::writeInbound);

    assertThat(channel.isActive()).isTrue();
    assertThat(reads.stream().filter(read -> read.refCnt() > 0).count()).isLessThanOrEqualTo(1);
    channel.pipeline().removeFirst();
    channel.finishAndReleaseAll();
  }
}
