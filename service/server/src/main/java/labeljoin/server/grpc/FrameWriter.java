package labeljoin.server.grpc;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Bytes;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.server.connection.ChannelOutput;

/**
 * Writes the HTTP/2 frames of one connection. Header blocks use no dynamic table, so the usual ones
 * are constants.
 */
final class FrameWriter {
  /** Every peer accepts frames of this size. */
  static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  /** {@code :status} 200, and the content type with an indexed name. */
  static final byte[] RESPONSE_HEADERS =
      Bytes.concat(new byte[] {(byte) 0x88, 0x0f, 0x10}, encodeString("application/grpc"));

  static final byte[] OK_TRAILERS = encodeHeader("grpc-status", "0");

  /** Data waits for the socket, so only a client that reads nothing causes this much output. */
  static final long MAX_UNSENT_BYTES = 2 << 20;

  /** Keeps a header block within one frame, and within the 8 KiB that clients accept. */
  private static final int MAX_DESCRIPTION_CHARS = 600;

  private static final int EMPTY_TABLE_UPDATE = 0x20;
  private static final Escaper DESCRIPTION_ESCAPER =
      new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}~", false);

  private final Channel channel;
  private final ChannelOutput output;
  private boolean tableUpdateDue;

  FrameWriter(Channel channel, ChannelOutput output) {
    this.channel = channel;
    this.output = output;
  }

  static byte[] encodeTrailers(Status status) {
    if (status.isOk()) {
      return OK_TRAILERS;
    }
    String description = Objects.requireNonNullElse(status.getDescription(), "");
    // Encoding replaces a surrogate that truncation has separated from its pair.
    byte[] utf8 =
        description
            .substring(0, Math.min(description.length(), MAX_DESCRIPTION_CHARS))
            .getBytes(StandardCharsets.UTF_8);
    return Bytes.concat(
        encodeHeader("grpc-status", Integer.toString(status.getCode().value())),
        encodeHeader(
            "grpc-message", DESCRIPTION_ESCAPER.escape(new String(utf8, StandardCharsets.UTF_8))),
        encodeHeader("grpc-accept-encoding", "gzip"),
        status.getCause() instanceof ServiceException refusal && !refusal.getReason().isEmpty()
            ? encodeHeader("labeljoin-reason", refusal.getReason())
            : new byte[0]);
  }

  static byte[] encodeHeader(String name, String value) {
    return Bytes.concat(new byte[1], encodeString(name), encodeString(value));
  }

  /** Returns an HPACK string literal, whose length is an integer with a prefix of 7 bits. */
  private static byte[] encodeString(String ascii) {
    ByteWriter literal = new ByteWriter(ascii.length() + 3);
    literal.writeByte(Math.min(ascii.length(), 127));
    for (int rest = ascii.length() - 127; rest >= 0; rest = rest < 128 ? -1 : rest >> 7) {
      literal.writeByte(rest < 128 ? rest : (rest & 127) | 128);
    }
    literal.writeBytes(ascii.getBytes(StandardCharsets.US_ASCII));
    return literal.toByteArray();
  }

  /** A peer that changes its table's size expects the next header block to acknowledge that. */
  void acknowledgeTableSize() {
    tableUpdateDue = true;
  }

  void writeHeaders(int streamId, byte[] block, boolean endsStream) {
    int flags = Http2Flags.END_HEADERS | (endsStream ? Http2Flags.END_STREAM : 0);
    ByteWriter frame =
        beginFrame(
            Http2FrameTypes.HEADERS, flags, streamId, block.length + (tableUpdateDue ? 1 : 0));
    if (tableUpdateDue) {
      frame.writeByte(EMPTY_TABLE_UPDATE);
      tableUpdateDue = false;
    }
    frame.writeBytes(block);
  }

  void writeData(int streamId, byte[] array, int offset, int length) {
    beginFrame(Http2FrameTypes.DATA, 0, streamId, length);
    output.writeBytes(array, offset, length);
  }

  void writeReset(int streamId, Http2Error error) {
    writeInt(
        beginFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES), (int) error.code());
  }

  void writeWindowUpdate(int streamId, int byteCount) {
    writeInt(beginFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Integer.BYTES), byteCount);
  }

  void writeSettings(Http2Settings settings) {
    ByteWriter frame =
        beginFrame(
            Http2FrameTypes.SETTINGS, 0, 0, Http2CodecUtil.SETTING_ENTRY_LENGTH * settings.size());
    settings.forEach(
        (key, value) -> {
          frame.writeShort(Character.reverseBytes(key));
          writeInt(frame, value.intValue());
        });
  }

  void writeSettingsAck() {
    beginFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  void writePing(long data, boolean isAck) {
    beginFrame(Http2FrameTypes.PING, isAck ? Http2Flags.ACK : 0, 0, Long.BYTES)
        .writeLong(Long.reverseBytes(data));
  }

  void writeGoAway(int lastStreamId, Http2Error error) {
    ByteWriter frame = beginFrame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES);
    writeInt(frame, lastStreamId);
    writeInt(frame, (int) error.code());
  }

  /** Sends what is collected, and closes the connection. */
  void goAway(int lastStreamId, Http2Error error) {
    writeGoAway(lastStreamId, error);
    output.flush();
    channel.close();
  }

  private ByteWriter beginFrame(byte type, int flags, int streamId, int length) {
    ByteWriter frame = output.getBuffer();
    int offset = frame.reserve(Http2CodecUtil.FRAME_HEADER_LENGTH);
    byte[] array = frame.getArray();
    ByteWriter.setInt(array, offset, Integer.reverseBytes(length << Byte.SIZE | type));
    array[offset + 4] = (byte) flags;
    ByteWriter.setInt(array, offset + 5, Integer.reverseBytes(streamId));
    return frame;
  }

  private static void writeInt(ByteWriter frame, int value) {
    frame.writeInt(Integer.reverseBytes(value));
  }
}
