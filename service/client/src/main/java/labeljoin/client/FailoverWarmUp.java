package labeljoin.client;

import io.grpc.ManagedChannel;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.ScoreBatch;

/**
 * Opens a spare stream to a scorer, and closes its socket once it is ready. A process loads about
 * 20 classes at its first lost connection, which would otherwise hold every batch for 10 ms or more
 * when a scorer fails. It sends no payment. Used by one event loop.
 */
final class FailoverWarmUp implements ScorerStream.Listener {
  private static final long TIMEOUT_MILLIS = 1000;

  private final List<Channel> sockets = new ArrayList<>();
  private final ScorerStream stream;

  FailoverWarmUp(ChannelFactory channels, String address, EventLoopGroup thread) {
    ManagedChannel channel = channels.openChannel(address, thread, this::createSocket);
    stream = new ScorerStream(address, channel, this, System::nanoTime);
    stream.maintainConnection(System.nanoTime());
    thread.schedule(this::close, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  void close() {
    stream.close(LabeljoinException.createClosed());
  }

  @Override
  public synchronized void onReady() {
    // Bypasses the pipeline, which would end the connection gracefully.
    sockets.forEach(socket -> socket.pipeline().firstContext().close());
  }

  @Override
  public void onFinalReply(
      ScorerStream source, PendingBatch.Send send, ScoreBatch reply, long latencyNanos) {}

  @Override
  public void onSendFailed(PendingBatch.Send send, LabeljoinException failure) {}

  /** The name resolver's thread may call this. */
  private synchronized Channel createSocket() {
    Channel socket = new NioSocketChannel();
    sockets.add(socket);
    return socket;
  }
}
