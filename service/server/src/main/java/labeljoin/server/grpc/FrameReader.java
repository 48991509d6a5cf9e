package labeljoin.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.Objects;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input of one HTTP/2 connection into frames. It reads the usual HEADERS and DATA frames
 * in place. Netty reads all others: those with padding, a priority or a continuation, those of the
 * connection, and malformed ones. Use it on the connection's event loop.
 */
abstract class FrameReader extends Http2FrameAdapter {
  /**
   * Netty buffers a block of up to 1.25 times this. A larger one ends the connection, since the
   * HPACK table depends on all of it. Unused fields are skipped, so their decoded size needs no
   * limit.
   */
  static final int MAX_HEADER_BLOCK_BYTES = 64 << 10;

  private static final int HEADER_BYTES = Http2CodecUtil.FRAME_HEADER_LENGTH;
  private static final byte[] PREFACE = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());

  /** Holds an incomplete frame and the following input, for one connection at a time. */
  private static final FastThreadLocal<byte[]> INPUT =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[5 * (HEADER_BYTES + FrameWriter.MAX_FRAME_BYTES)];
        }
      };

  private final CallHeadersDecoder headersDecoder = new CallHeadersDecoder();
  private final DefaultHttp2FrameReader nettyReader =
      new DefaultHttp2FrameReader(new BlockDecoder());

  /** The start of a frame, or of the preface, whose rest has not arrived. */
  private final ByteWriter incomplete = new ByteWriter(0);

  /** Those of the block that Netty has passed to the {@link BlockDecoder} last. */
  private @Nullable CallHeaders assembledHeaders;

  private boolean hasIncomplete;
  private boolean hasPreface;
  private boolean expectsContinuation;
  private boolean closed;

  /** Decodes the header blocks that Netty has assembled. */
  private final class BlockDecoder extends DefaultHttp2HeadersDecoder {
    BlockDecoder() {
      super(/* validateHeaders= */ true, MAX_HEADER_BLOCK_BYTES);
    }

    @Override
    public Http2Headers decodeHeaders(int streamId, ByteBuf block) throws Http2Exception {
      byte[] bytes = ByteBufUtil.getBytes(block);
      assembledHeaders = headersDecoder.decodeBlock(streamId, bytes, 0, bytes.length);
      return EmptyHttp2Headers.INSTANCE;
    }
  }

  abstract void onHeaders(int streamId, CallHeaders headers, boolean endsStream)
      throws Http2Exception;

  /** The bytes are valid only during this call. */
  abstract void onData(
      int streamId, byte[] data, int offset, int length, int padding, boolean endsStream)
      throws Http2Exception;

  /** Later frames are still read. */
  abstract void onStreamError(int streamId, Http2Error error);

  /** Consumes {@code input}. After an exception, the caller must {@link #close} this reader. */
  final void readInput(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
    byte[] array = INPUT.get();
    while (input.isReadable() && !closed) {
      int end = 0;
      if (hasIncomplete) {
        end = incomplete.getSize();
        System.arraycopy(incomplete.getArray(), 0, array, 0, end);
        incomplete.truncate(0);
      }
      int length = Math.min(input.readableBytes(), array.length - end);
      input.readBytes(array, end, length);
      end += length;
      int position = hasPreface ? 0 : readPreface(array, end);
      position = hasPreface ? readFrames(context, array, position, end) : 0;
      hasIncomplete = position < end && !closed;
      if (hasIncomplete) {
        incomplete.writeBytes(array, position, end - position);
      }
    }
  }

  /** Ignores all further input. */
  final void close() {
    closed = true;
    nettyReader.close();
  }

  private int readPreface(byte[] array, int end) throws Http2Exception {
    int length = Math.min(end, PREFACE.length);
    if (!Arrays.equals(array, 0, length, PREFACE, 0, length)) {
      throw Http2Exception.connectionError(
          Http2Error.PROTOCOL_ERROR, "the connection does not start with HTTP/2's preface");
    }
    hasPreface = length == PREFACE.length;
    return length;
  }

  /** Returns the position after the last whole frame. */
  private int readFrames(ChannelHandlerContext context, byte[] array, int start, int end)
      throws Http2Exception {
    int position = start;
    while (end - position >= HEADER_BYTES && !closed) {
      int length = Integer.reverseBytes(ByteReader.getInt(array, position)) >>> Byte.SIZE;
      if (length > FrameWriter.MAX_FRAME_BYTES) {
        throw Http2Exception.connectionError(
            Http2Error.FRAME_SIZE_ERROR, "a frame has %d bytes", length);
      } else if (length > end - position - HEADER_BYTES) {
        break;
      }
      try {
        readFrame(context, array, position, length);
      } catch (Http2Exception.StreamException e) {
        onStreamError(e.streamId(), e.error());
      }
      position += HEADER_BYTES + length;
    }
    return position;
  }

  private void readFrame(ChannelHandlerContext context, byte[] array, int position, int length)
      throws Http2Exception {
    int type = array[position + 3];
    int flags = array[position + 4] & ~Http2Flags.END_STREAM;
    boolean endsStream = (array[position + 4] & Http2Flags.END_STREAM) != 0;
    int streamId = Integer.reverseBytes(ByteReader.getInt(array, position + 5));
    int offset = position + HEADER_BYTES;
    boolean isUsual = streamId > 0 && !expectsContinuation;
    if (isUsual && type == Http2FrameTypes.DATA && flags == 0) {
      onData(streamId, array, offset, length, 0, endsStream);
    } else if (isUsual && type == Http2FrameTypes.HEADERS && flags == Http2Flags.END_HEADERS) {
      onHeaders(streamId, headersDecoder.decodeBlock(streamId, array, offset, length), endsStream);
    } else {
      readUnusualFrame(context, array, position, length);
    }
  }

  private void readUnusualFrame(
      ChannelHandlerContext context, byte[] array, int position, int length) throws Http2Exception {
    int type = array[position + 3];
    if (type == Http2FrameTypes.HEADERS
        || type == Http2FrameTypes.PUSH_PROMISE
        || type == Http2FrameTypes.CONTINUATION) {
      expectsContinuation = (array[position + 4] & Http2Flags.END_HEADERS) == 0;
    }
    nettyReader.readFrame(
        context, Unpooled.wrappedBuffer(array, position, HEADER_BYTES + length), this);
  }

  @Override
  public final void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endsStream)
      throws Http2Exception {
    onHeadersRead(context, streamId, headers, padding, endsStream);
  }

  @Override
  public final void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int padding,
      boolean endsStream)
      throws Http2Exception {
    onHeaders(streamId, Objects.requireNonNull(assembledHeaders), endsStream);
  }

  @Override
  public final int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endsStream)
      throws Http2Exception {
    byte[] bytes = ByteBufUtil.getBytes(data);
    onData(streamId, bytes, 0, bytes.length, padding, endsStream);
    return bytes.length + padding;
  }

  @Override
  public final void onPushPromiseRead(
      ChannelHandlerContext context,
      int streamId,
      int promisedId,
      Http2Headers headers,
      int padding)
      throws Http2Exception {
    throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "a client must not push");
  }
}
