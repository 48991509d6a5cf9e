package labeljoin.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Collects the output of one connection until its {@link FlushQueue} runs. If the channel has
 * nothing queued and no TLS, the bytes go straight to its socket, without a pooled buffer or a
 * queue entry. The channel takes whatever the socket does not. Use it on the channel's event loop.
 */
public final class ChannelOutput {
  /** Further output goes to the channel's queue, where it counts against writability. */
  static final int MAX_BUFFERED_BYTES = 4096;

  private final Channel channel;
  private final long maxUnsentBytes;
  private final @Nullable Socket socket;
  private final ByteWriter buffer = new ByteWriter(256);
  private FlushQueue queue;
  private boolean isScheduled;
  private boolean isClosed;

  /**
   * The pipeline of {@code channel} must already have its TLS handler, if any.
   *
   * @param maxUnsentBytes a flush that leaves more than this closes the channel
   */
  ChannelOutput(Channel channel, long maxUnsentBytes) {
    this.channel = channel;
    queue = FlushQueue.getForLoop(channel.eventLoop());
    this.maxUnsentBytes = maxUnsentBytes;
    socket =
        channel instanceof UnixChannel unix
                && unix.fd() instanceof Socket descriptor
                && channel.pipeline().get(SslHandler.class) == null
            ? descriptor
            : null;
  }

  /** Returns the buffer for a short write, and schedules a flush. */
  public ByteWriter getBuffer() {
    if (buffer.getSize() >= MAX_BUFFERED_BYTES) {
      passBuffer();
    }
    scheduleFlush();
    return buffer;
  }

  /** Appends any number of bytes, and schedules a flush. */
  public void writeBytes(byte[] array, int offset, int length) {
    scheduleFlush();
    if (buffer.getSize() + length <= MAX_BUFFERED_BYTES) {
      buffer.writeBytes(array, offset, length);
    } else {
      channel.write(takeBuffer(0, length).writeBytes(array, offset, length));
    }
  }

  /** Does the same for an array that never changes, which is not copied if it is large. */
  public void writeShared(byte[] array) {
    if (array.length <= MAX_BUFFERED_BYTES) {
      writeBytes(array, 0, array.length);
      return;
    }
    scheduleFlush();
    passBuffer();
    channel.write(Unpooled.wrappedBuffer(array));
  }

  /** Gives the collected bytes to the channel. Call it before writing to the channel directly. */
  public void passBuffer() {
    if (buffer.getSize() > 0) {
      channel.write(takeBuffer(0, 0));
    }
  }

  private void scheduleFlush() {
    if (!isScheduled) {
      isScheduled = true;
      queue.addOutput(this);
    }
  }

  public void flush() {
    if (isClosed) {
      buffer.truncate(0);
      return;
    }
    int sentCount = trySend();
    if (sentCount > 0 && sentCount == buffer.getSize()) {
      buffer.truncate(0);
      return;
    }
    if (buffer.getSize() > 0) {
      channel.write(takeBuffer(sentCount, 0));
    }
    channel.flush();
    if (channel.isActive() && channel.bytesBeforeWritable() > maxUnsentBytes) {
      channel.close();
    }
  }

  /**
   * Sends all output and then its end, and leaves the close to the client. A close with unread
   * input would send a reset, which can destroy the replies. The caller must discard that input.
   */
  public void closeOutput() {
    isClosed = true;
    passBuffer();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> shutDownOutput());
  }

  private void shutDownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      tls.closeOutbound();
    } else if (channel instanceof DuplexChannel duplex) {
      duplex.shutdownOutput();
    } else {
      channel.close();
    }
  }

  /** Returns whether the socket has taken all output. */
  boolean isEmpty() {
    return !isScheduled && !hasQueuedOutput();
  }

  /** Follows the channel to its new event loop. */
  void bindToLoop() {
    queue = FlushQueue.getForLoop(channel.eventLoop());
  }

  void flushScheduled() {
    isScheduled = false;
    flush();
  }

  /** Returns how many bytes of the buffer the socket has taken. */
  private int trySend() {
    if (socket == null || buffer.getSize() == 0 || !socket.isOpen() || hasQueuedOutput()) {
      return 0;
    }
    ByteBuffer bytes = queue.sendBuffer;
    int length = Math.min(buffer.getSize(), bytes.capacity());
    try {
      return socket.send(bytes.put(0, buffer.getArray(), 0, length), 0, length);
    } catch (IOException e) {
      // The channel's write fails in the same way, and closes it.
      return 0;
    }
  }

  /** Is also true once the channel is closed. */
  private boolean hasQueuedOutput() {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    return queued == null || queued.totalPendingWriteBytes() > 0;
  }

  /** Empties the buffer, and returns its bytes from {@code offset} with room for more. */
  private ByteBuf takeBuffer(int offset, int extraBytes) {
    int length = buffer.getSize() - offset;
    ByteBuf bytes =
        channel.alloc().ioBuffer(length + extraBytes).writeBytes(buffer.getArray(), offset, length);
    buffer.truncate(0);
    return bytes;
  }
}
