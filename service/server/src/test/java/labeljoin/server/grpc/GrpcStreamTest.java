package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Exception;
import java.time.Duration;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.connection.ConnectionBalancer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GrpcStreamTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final MemoryPool memory = new MemoryPool(32 << 20);
  private final GrpcStream stream =
      new GrpcStream(
          new GrpcConnection(
              channel,
              new ConnectionBalancer(channel.eventLoop()),
              null,
              Duration.ofSeconds(90),
              memory.unreadReplies),
          1,
          0);

  /** Is busy while its first frame is read, until another thread unloads its scorer. */
  private static final class BrieflyBusyCall implements GrpcCall {
    final boolean unary;
    int checkCount;
    int messageCount;
    boolean halfClosed;

    BrieflyBusyCall(boolean unary) {
      this.unary = unary;
    }

    @Override
    public boolean hasOneRequest() {
      return unary;
    }

    @Override
    public boolean acceptsMessage() {
      return checkCount++ > 1;
    }

    @Override
    public void onMessage(byte[] array, int offset, int length, boolean compressed) {
      messageCount++;
    }

    @Override
    public void onHalfClose() {
      halfClosed = true;
    }
  }

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @Test
  void deliversAMessageThatIsBufferedAtTheHalfClose() throws Http2Exception {
    BrieflyBusyCall call = new BrieflyBusyCall(false);
    stream.setCall(call, memory.scoringInput);
    stream.readData(
        new byte[MessageReader.PREFIX_BYTES],
        0,
        MessageReader.PREFIX_BYTES,
        MessageReader.PREFIX_BYTES,
        true);
    stream.resume();
    assertThat(stream.isOpen()).isTrue();
    assertThat(call.messageCount).isEqualTo(1);
    assertThat(call.halfClosed).isTrue();
  }

  @Test
  void timesOutAUnaryCallThatSendsOnlyHeaders() {
    stream.setCall(new BrieflyBusyCall(true), memory.scoringInput);
    for (long nowNanos = 0; nowNanos < 50; nowNanos += 10) {
      stream.checkTimeout(nowNanos, 5);
    }
    assertThat(stream.isOpen()).isFalse();
  }
}
