package labeljoin.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.ClusterConstants;
import labeljoin.core.format.ByteSlices;
import labeljoin.core.format.Codec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.runtime.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The wire format between nodes, big-endian. The connecting side sends a hello and then requests
 * and pings.
 *
 * <pre>
 * length of the rest (i32) | kind (u8) | call id (i64) | content | CRC-32C from the kind on (i32)
 *
 * HELLO, REPLY, FAILURE  a value, by Codec
 * REQUEST                endpoint name (u8 length, ASCII) | endpoint format version (u8) | a value
 * HISTORY                the sender's MetadataHistory, before a request or reply that needs it
 * PING, PONG             nothing
 * </pre>
 */
final class Frames {

  /** The call id of a failure that refuses the whole connection. */
  static final long CONNECTION_CALL_ID = 0;

  static final int HELLO = 1;
  static final int REQUEST = 2;
  static final int REPLY = 3;
  static final int FAILURE = 4;
  static final int PING = 5;
  static final int PONG = 6;
  static final int HISTORY = 7;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int INITIAL_BUFFER_BYTES = 256;
  private static final int MAX_FRAME_BYTES = Codec.MAX_MESSAGE_BYTES + 1024;

  /**
   * Opens a connection.
   *
   * @param protocolVersion the lowest that the sender offers
   * @param maxProtocolVersion the highest; the releases before 0.4 omit it, so it reads as 0
   */
  record Hello(
      int protocolVersion,
      int maxProtocolVersion,
      String clusterId,
      String senderId,
      String receiverId,
      Endpoint.TrafficClass trafficClass,
      @Nullable ClusterConstants constants,
      int senderGeneration,
      int receiverGeneration) {}

  /**
   * A failed call, or a refused connection.
   *
   * @param protocolVersions those that the sender offers; the releases before 0.4 omit them
   */
  record Failure(ErrorCode code, String message, @Nullable ProtocolVersions protocolVersions) {}

  private static final class LendingInput extends ByteBufInputStream implements ByteSlices.Lender {
    private final ByteBuf content;

    LendingInput(ByteBuf content) {
      super(content);
      this.content = content;
    }

    @Override
    public ByteBuffer[] lendBytes(int length) throws IOException {
      if (length < 0 || length > content.readableBytes()) {
        throw new IOException("an array has the invalid length " + length);
      }
      ByteBuffer[] slices = content.nioBuffers(content.readerIndex(), length);
      content.skipBytes(length);
      return slices;
    }
  }

  private Frames() {}

  static ChannelHandler createDecoder() {
    LengthFieldBasedFrameDecoder decoder =
        new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES) {
          @Override
          protected ByteBuf extractFrame(
              ChannelHandlerContext context, ByteBuf input, int index, int length) {
            // TCP's own checksum has 16 bits, and a reply's content has no other.
            int contentLength = length - Integer.BYTES;
            if (contentLength < HEADER_BYTES
                || input.getInt(index + contentLength)
                    != computeChecksum(input, index, contentLength)) {
              throw new CorruptDataException(
                  "checksum mismatch in a frame of " + length + " bytes");
            }
            return input.retainedSlice(index, contentLength);
          }
        };
    // Frames are retained until a loop decodes them, so the merging cumulator would copy the
    // backlog on every read.
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    return decoder;
  }

  static ByteBuf encode(int kind, long callId, @Nullable Object content) {
    return finish(begin(kind, callId, content), content);
  }

  static ByteBuf encodeRequest(long callId, Endpoint<?, ?> endpoint, Object request) {
    ByteBuf frame = begin(REQUEST, callId, request).writeByte(endpoint.name().length());
    frame.writeCharSequence(endpoint.name(), StandardCharsets.US_ASCII);
    return finish(frame.writeByte(endpoint.formatVersion()), request);
  }

  static <T> T decode(ByteBuf content, Class<T> type) {
    return Codec.decode(new ByteBufInputStream(content), type);
  }

  /** Decodes a value that may point into {@code content}, which must outlive its use. */
  static <T> T decodeInPlace(ByteBuf content, Class<T> type) {
    return Codec.decode(new LendingInput(content), type);
  }

  private static int computeChecksum(ByteBuf bytes, int index, int length) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : bytes.nioBuffers(index, length)) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }

  private static ByteBuf begin(int kind, long callId, @Nullable Object content) {
    int contentBytes = content instanceof PackedMessage message ? message.estimateSize() : 0;
    return ByteBufAllocator.DEFAULT
        .ioBuffer(INITIAL_BUFFER_BYTES + contentBytes)
        .writeInt(0)
        .writeByte(kind)
        .writeLong(callId);
  }

  private static ByteBuf finish(ByteBuf frame, @Nullable Object content) {
    if (content != null) {
      Codec.encode(content, new ByteBufOutputStream(frame));
    }
    frame.writeInt(computeChecksum(frame, Integer.BYTES, frame.readableBytes() - Integer.BYTES));
    if (frame.readableBytes() > MAX_FRAME_BYTES) {
      int length = frame.readableBytes();
      frame.release();
      throw new ServiceException(
          ErrorCode.TOO_LARGE,
          "a message of " + length + " bytes exceeds " + Codec.MAX_MESSAGE_BYTES);
    }
    return frame.setInt(0, frame.readableBytes() - Integer.BYTES);
  }
}
